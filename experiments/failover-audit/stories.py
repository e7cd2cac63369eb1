#!/usr/bin/env python3
"""usage: stories.py OUT ARCHIVE STORY [KEY=VALUE]..., as root. Plays a story, and keeps its record in OUT."""
import os
import random
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from faults import Faults
from machines import HOSTS, SPARES, Machines, background, context_of, now_us, sh, until
from shuffles import MAPS, PARTITIONS, Application, Shuffles

HERE = Path(__file__).resolve().parent
GATEWAY = "gateway: {services: [{port: 7339, listen: '0.0.0.0:7339', server: 7337}]}\n"


class Stories:
    def __init__(self, options):
        self.options, self.seed = options, options.get("seed", "1")
        self.machines = Machines(f"{Path.cwd()}/release/foreflow", int(options.get("controllers", 3)),
                                 "direct" not in options)
        self.faults, self.load = Faults(self.machines, random.Random(self.seed)), Shuffles(self.seed)

    def begin(self, set_up=None):
        machines = self.machines
        (set_up or machines.set_up_joining)()
        machines.start(*machines.controllers, *HOSTS)
        [background(machines.sample, name) for name in machines.controllers]
        machines.leader(len(HOSTS))
        self.load.start()
        time.sleep(8)

    def count(self):
        """With no fault, the ledger must come to hold exactly what the rig has written."""
        def expect(transfers):
            end = time.time() + 20
            while (status := self.machines.get(self.machines.leader(len(HOSTS)))).get("live_transfers") != transfers \
                    and time.time() < end:
                time.sleep(0.2)
            self.machines.note("counted", due=transfers, found=status.get("live_transfers"), ledger=status.get("ledger"))
        self.load.stop()
        expect(0)
        application = Application(self.seed)
        time.sleep(1)
        application.map()
        expect(len(HOSTS) * MAPS * PARTITIONS)
        application.reduce()
        expect((len(HOSTS) - 1) * MAPS * PARTITIONS)
        with self.faults.killed(self.machines.leader()):
            time.sleep(2)
        expect((len(HOSTS) - 1) * MAPS * PARTITIONS)
        application.end()
        expect(0)

    def hosts(self, order=""):
        began = now_us()
        status, text = subprocess.getstatusoutput(
            f"{self.machines.command} hosts --config site/agent/agent.yaml --certs site {order}")
        rows = [line.split()[:4] for line in text.splitlines() if line[:1].isdigit()]
        self.machines.note("roster", order=order, from_us=began, status=status, rows=rows, text=text * bool(status))
        return {} if status else {row[1]: row[3] for row in rows}

    def failovers(self):
        """One fault of the leader at a time, so that each failover can be timed."""
        self.begin(self.machines.set_up_topology if "topology" in self.options else None)
        for _ in range(int(self.options.get("faults", 30))):
            self.faults.of_leader()
            self.machines.leader(len(HOSTS))
            time.sleep(1.5)

    def crowd(self):
        """Leaders die while they hold a large cluster's connections for the roster."""
        self.begin()
        subprocess.Popen([HERE / "crowd.py", self.options.get("hosts", "2400")], start_new_session=True)
        for _ in range(8):
            time.sleep(20)
            leader = self.machines.leader(len(HOSTS))
            sockets = subprocess.getoutput(f"ip netns exec {leader} ss -Ht state established sport = 7600")
            print(f"{leader} has {len(sockets.splitlines())} connections", flush=True)
            with self.faults.killed(leader):
                time.sleep(1.5)

    def snapshot(self):
        """A shuffle lives on while the log grows and is trimmed. Each replica then rebuilds it from a snapshot."""
        machines = self.machines
        self.begin()
        self.load.haste = 8
        until(lambda: machines.get("ctl0").get("last_index", 0) > 45_000, 900)
        time.sleep(1)
        (lasting := Application(self.seed)).map()
        lasting.reduce()
        until(lambda: all(machines.get(name).get("snapshot_index") for name in machines.controllers), 300)
        self.load.haste = 1
        for name in machines.controllers:
            with self.faults.wiped(name):
                time.sleep(1)
            machines.leader(len(HOSTS))
        with self.faults.killed(*machines.controllers):
            pass
        machines.leader(len(HOSTS))
        lasting.end()

    def chaos(self):
        self.begin()
        end = time.time() + int(self.options.get("seconds", 240))

        def strike(*kinds):
            faults = Faults(self.machines, random.Random(f"{self.seed}{kinds}"))
            while time.time() < end:
                time.sleep(faults.dice.uniform(0.3, 3))
                getattr(faults, faults.dice.choice(kinds))()
        with ThreadPoolExecutor() as pool:
            for line in [pool.submit(strike, *["of_leader"] * 4, "of_two_leaders", "of_witnesses", "of_all"),
                         pool.submit(strike, "of_agent", *["of_relay"] * self.machines.relays)]:
                line.result()

    def enrolment(self):
        """Hosts join while leaders and they themselves die. Two more have no right to join."""
        machines, faults, (*newcomers, late, twin) = self.machines, self.faults, SPARES
        self.begin()
        sh(f"FAKETIME_DONT_FAKE_MONOTONIC=1 faketime -f -2d {machines.command} token --certs site --days 1"
           f" >{late}/etc/token.pem")
        machines.names[twin] = HOSTS[5]
        for name in late, twin:
            machines.note("barred", target=name)
        machines.start(late, twin)
        for n, name in enumerate(newcomers):
            leader = machines.leader()
            machines.start(name)
            sign = [lambda: Path(f"state/{name}/host-{name}.key").exists(),
                    lambda: f", {name}, is serving" in "".join(Path(f"logs/{each}.log").read_text()
                                                               for each in machines.controllers),
                    lambda: Path(f"state/{name}/roster").exists()][n % 3]
            end = time.time() + 120
            while not sign() and time.time() < end:
                time.sleep(0.0005)
            if n < 3:
                with faults.killed(name):
                    machines.note("caught", target=name, files=sorted(os.listdir(f"state/{name}")))
            with [faults.killed, faults.paused, faults.wiped][n % 3](leader):
                time.sleep(2)
            machines.leader(len(HOSTS) + n + 1)
            self.hosts()
        with faults.wiped(newcomers[0]):
            machines.note("reinstalled", target=newcomers[0])
            until(lambda: self.hosts(f"--retire {newcomers[0]}"))
        machines.leader(len(HOSTS + newcomers))
        self.hosts()

    def shut_out(self):
        """A host that is shut out runs on, and tries its key at each port while leaders and disks go back."""
        machines, faults, outcast = self.machines, self.faults, SPARES[0]
        self.begin()
        machines.start(outcast)
        machines.leader(len(HOSTS) + 1)
        key = context_of("site/authority.pem", f"state/{outcast}/host-{outcast}")

        def knock(name):
            while True:
                began = now_us()
                machines.note("knocked", target=name, from_us=began, admitted=bool(machines.get(name, context=key)))
                time.sleep(0.2)
        [background(knock, name) for name in machines.controllers + HOSTS[4:]]
        faults.back_up(*machines.controllers, *HOSTS[4:])
        until(lambda: self.hosts(f"--shut-out {outcast}"))
        time.sleep(3)
        machines.note("barred", target=outcast)
        with faults.rewound(machines.leader(), HOSTS[4]):
            time.sleep(1)
        machines.leader(len(HOSTS))
        with faults.killed(*machines.controllers):
            with faults.rewound(HOSTS[5]):
                time.sleep(1)
            time.sleep(8)
        for fault in faults.of_witnesses, faults.of_two_leaders, faults.of_leader, faults.of_leader:
            fault()
            self.hosts()

    def sleeper(self):
        """A leader sleeps through a change of the roster, and wakes cut off, with agents' questions waiting."""
        machines, faults = self.machines, self.faults
        self.begin()
        for n, name in enumerate(SPARES[:3]):
            # An agent that starts asks the first controller first.
            while (leader := machines.leader()) != "ctl0":
                with faults.paused(leader):
                    time.sleep(1)
            with faults.paused(leader):
                machines.start(name)
                until(lambda: Path(f"state/{name}/roster").exists())
                until(lambda: all(name.encode() in Path(f"state/{host}/roster").read_bytes() for host in HOSTS[4:]))
                with faults.killed(*HOSTS[4:]):
                    pass
                until(lambda: all(machines.get(host) for host in HOSTS[4:]))
                (parted := faults.parted(leader)).__enter__()
            time.sleep(3)
            parted.__exit__(None, None, None)
            machines.leader(len(HOSTS) + n + 1)

    def amnesia(self):
        """Every controller's disk goes back, and then every one is emptied."""
        machines, faults = self.machines, self.faults
        self.begin()
        faults.back_up(*machines.controllers)
        machines.start(*SPARES[:2])
        machines.leader(len(HOSTS) + 2)
        sh("rm host*/etc/token.pem")
        for fault in faults.rewound, faults.wiped:
            self.hosts()
            with fault(*machines.controllers):
                time.sleep(1)
            machines.leader(len(HOSTS) + 2)
            machines.note("recovered")
            time.sleep(10)
        self.hosts()

    def upgrade(self):
        """An earlier release's cluster is upgraded, and then has its hosts join by themselves."""
        machines, new = self.machines, self.machines.command

        def list_runs():
            time.sleep(3)
            night = machines.get(machines.leader(), "night?back=0") or {}
            machines.note("runs", ids=[run["id"] for run in night.get("timeline", []) if run["end_millis"]])
        machines.command = self.options["old"]
        self.begin(lambda: machines.set_up_topology(GATEWAY))
        time.sleep(25)
        list_runs()
        machines.kill(*HOSTS)
        machines.command = new
        for name in machines.controllers:
            with self.faults.killed(name):
                pass
            until(lambda: machines.get(name).get("role") in ("leader", "follower"))
        list_runs()
        with self.faults.killed(*machines.controllers):
            machines.set_up_topology()
        list_runs()
        machines.start(*HOSTS)
        machines.leader(len(HOSTS))
        time.sleep(8)
        machines.kill(*HOSTS, *machines.controllers)
        machines.set_up_joining()
        machines.start(*machines.controllers)
        list_runs()
        for n, host in enumerate(reversed(HOSTS)):
            machines.start(host)
            machines.leader(n + 1)
        self.hosts()


def main():
    if os.getpid() != 1:
        with tempfile.TemporaryDirectory() as scratch:
            # Every process ends with these namespaces.
            sys.exit(subprocess.call([*"unshare --net --pid --fork --mount-proc --kill-child".split(), sys.executable,
                                      *sys.argv], env={**os.environ, "SCRATCH": scratch}))
    out, archive = map(os.path.abspath, sys.argv[1:3])
    # This namespace's copies of other runs' slow disks would keep those from being taken down.
    sh("awk '$1 ~ /loop|spindle/ || $2 ~ /fuse$/ {print $2}' /proc/mounts | xargs -r umount --lazy")
    sh(f"mkdir -p {out} && mount -t tmpfs -o mode=755 none $SCRATCH && mount -t tmpfs none /dev/shm")
    os.chdir(os.environ["SCRATCH"])
    sh(f"mkdir release && tar xzf {archive} -C release --strip-components 1")
    stories = Stories(dict(argument.partition("=")[::2] for argument in sys.argv[4:]))
    try:
        getattr(stories, sys.argv[3])()
        stories.count()
        stories.machines.note("finished")
    finally:
        sh(f"cp -r history logs {out}")


if __name__ == "__main__":
    main()
