"""What can befall controllers, relays and agents."""
import contextlib
import os
import subprocess
import time
from signal import SIGCONT, SIGKILL, SIGSTOP

from machines import HOSTS, now_us, sh, until


class Faults:
    def __init__(self, machines, dice):
        self.machines, self.dice = machines, dice

    @contextlib.contextmanager
    def during(self, kind, names, strike, heal):
        began = now_us()
        strike()
        struck = now_us()
        try:
            yield
        finally:
            self.machines.note("fault", kind=kind, targets=names, from_us=began, struck_us=struck,
                               load=round(os.getloadavg()[0]))
            heal()

    def killed(self, *names, disk="true", kind="kill"):
        def heal():
            [sh(disk.format(name)) for name in names]
            self.machines.start(*names)
        return self.during(kind, names, lambda: self.machines.kill(*names), heal)

    def wiped(self, *names):
        return self.killed(*names, disk="rm -r state/{0}", kind="wipe")

    def rewound(self, *names):
        return self.killed(*names, disk="rm -r state/{0} && mv state/{0}.old state/{0}", kind="rewind")

    def back_up(self, *names):
        """A copy of a paused process's directory is what its disk would hold after a power cut."""
        with self.paused(*names):
            [sh(f"rm -rf state/{name}.old && cp -a state/{name} state/{name}.old") for name in names]

    def paused(self, *names):
        return self.during("pause", names, lambda: self.machines.signal(SIGSTOP, *names),
                           lambda: self.machines.signal(SIGCONT, *names))

    def cut(self, kind, names, **rules):
        chains = " ".join(f"chain {hook} {{ type filter hook {hook} priority 0; {rule}; }};"
                          for hook, rule in rules.items())

        def each(command):
            return lambda: [sh(f"ip netns exec {name} nft '{command}'") for name in names]
        return self.during(kind, names, each(f"table ip {kind} {{ {chains} }}"), each(f"delete table ip {kind}"))

    def isolated(self, *names):
        return self.cut("isolate", names, input="drop", output="drop")

    def deafened(self, *names):
        return self.cut("deafen", names, input="drop")

    def muted(self, *names):
        return self.cut("mute", names, output="drop")

    def parted(self, *names):
        """From the other replicas, while agents still reach it."""
        rule = "tcp dport 7601 drop; tcp sport 7601 drop"
        return self.cut("part", names, input=rule, output=rule)

    def wait(self):
        time.sleep(self.dice.choice([self.dice.uniform(0.1, 0.5), self.dice.uniform(1.2, 3), self.dice.uniform(1.2, 3)]))

    def followers(self):
        leader = self.machines.leader()
        others = [name for name in self.machines.controllers if name != leader]
        return self.dice.sample(others, len(others))

    def of_leader(self):
        fault = self.dice.choice([self.killed, self.wiped, self.paused, self.paused, self.isolated, self.deafened,
                                  self.muted, self.parted, self.parted])
        with fault(self.machines.leader()):
            self.wait()

    def of_two_leaders(self):
        """The successor is paused as soon as it is seen, and the first wakes."""
        others = self.followers()
        with self.paused(*set(self.machines.controllers) - set(others)):
            successor = until(lambda: [name for name in others if self.machines.get(name).get("role") == "leader"])
        with self.paused(successor[0]):
            self.wait()

    def of_witnesses(self):
        """Some replicas miss entries. The others but the leader then forget them, and the leader falls silent."""
        others = self.followers()
        behind, forgetful = others[::2], others[1::2]
        self.back_up(*forgetful)
        with contextlib.ExitStack() as silence:
            with self.isolated(*behind):
                time.sleep(2)
                with self.dice.choice([self.wiped, self.rewound])(*forgetful):
                    silence.enter_context(self.paused(*set(self.machines.controllers) - set(others)))
            until(lambda: all(self.machines.get(name) for name in forgetful))
            time.sleep(2)

    def of_all(self):
        with self.dice.choice([self.killed, self.paused, self.parted])(*self.machines.controllers):
            self.wait()

    def of_agent(self):
        with self.dice.choice([self.killed, self.paused, self.isolated, self.deafened])(self.dice.choice(HOSTS)):
            self.wait()

    def of_relay(self):
        relays = [(host, int(pid)) for host in HOSTS if host in self.machines.running
                  for pid in subprocess.getoutput(f"pgrep -x java -P {self.machines.running[host].pid}").split()]
        (host, pid), number = self.dice.choice(relays), self.dice.choice([SIGKILL, SIGSTOP])
        with self.during(f"relay_{number.name}", [f"relay of {host}"], lambda: os.kill(pid, number),
                         lambda: number == SIGSTOP and os.kill(pid, SIGCONT)):
            self.wait()
