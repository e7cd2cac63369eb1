#!/usr/bin/env python3
"""usage: strike.py OUT ARCHIVE KEY[=VALUE]..., as root. Strikes a cluster under load, and keeps the record in OUT."""
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

from warehouse import Warehouse, sh, until
from play import Play, main


def holding(n, tables):
    """Whether the witness in that host's DataNode, or in its shuffle server, sees a hold."""
    return sum(sum(file.read_bytes()) for file in Path("holding").glob(f"server{n}:*")
               if file.name.endswith("9866") == tables)


def relay_of(agent):
    return next(map(int, subprocess.getoutput(f"pgrep -x java -P {agent.pid}").split()), None)


class Strike(Play):
    def load(self, going):
        if "load" not in self.options:
            return super().load(going)
        return self.cluster.run_spark() if self.options["load"] == "spark" else self.cluster.run_hadoop()

    def strike_host(self, n, kind, dice):
        if kind == "agents":
            self.strike_agent(n, dice)
        elif kind.endswith("_relay"):
            self.strike_relay(n, kind.split("_")[0], dice.uniform(0.5, 6))
        elif kind.startswith("isolate"):
            # An agent that only cannot reach the controllers would go round by its neighbour's relay.
            seconds = float(kind.partition(":")[2] or dice.uniform(0.5, 4))
            self.cut("isolate", f"agent{n}", "output", "{ 7600, 7613 } drop", seconds)
        elif kind == "reset":
            # A control, which the judge must fail.
            until(lambda: holding(n, False), 240)
            self.cut(kind, f"worker{n}", "input", "{ 7337, 13562 } reject with tcp reset", 3)
        else:
            super().strike_host(n, kind, dice)

    def strike_agent(self, n, dice):
        """Each fault waits until a witness sees a hold."""
        end = time.time() + int(self.options.get("patience", 1200))
        for _ in range(int(self.options["faults"]) // 2):
            kind, seconds = dice.choice([("kill", 0.3), ("pause", dice.uniform(0.05, 0.5)),
                                         ("pause", dice.uniform(0.5, 3)),
                                         (dice.choice(["kill", "term"]), dice.uniform(1, 6))])
            seconds = 25 if dice.random() < 0.02 else seconds
            time.sleep(dice.uniform(0.1, 0.6))
            while not holding(n, "tables" in self.options):
                if time.time() > end:
                    return
                time.sleep(0.02)
            self.stop(kind, [f"agent{n}"], seconds, lambda: self.cluster.agent(n))

    def strike_relay(self, n, kind, seconds):
        pid = until(lambda: relay_of(self.running[f"agent{n}"]))
        relayed = sum("\nforeflow_lease_relayed 1" in (self.cluster.get(f"worker{host}:7612/metrics") or "")
                      for host in range(2))
        if kind == "isolate":
            self.cut(kind, f"relay{n}", "input", "7613 drop", seconds, relayed=relayed)
        elif kind == "pause":
            self.fault(kind, [f"relay{n}"], lambda: os.kill(pid, signal.SIGSTOP), seconds,
                       lambda: os.kill(pid, signal.SIGCONT), relayed=relayed)
        else:
            self.fault(kind, [f"relay{n}"], lambda: os.kill(pid, signal.SIGKILL), seconds, relayed=relayed)

    def cut(self, kind, node, hook, rule, seconds, **fields):
        nft = f"ip netns exec worker{node[-1]} nft"
        table = f"table ip cut {{ chain cut {{ type filter hook {hook} priority 0; tcp dport {rule}; }}; }}"
        self.fault(kind, [node], lambda: sh(f"{nft} '{table}'"), seconds, lambda: sh(f"{nft} delete table ip cut"),
                   **fields)


if __name__ == "__main__":
    os.environ["AUDIT_OUT"] = os.path.abspath(sys.argv[1])
    main(Warehouse, Strike)
