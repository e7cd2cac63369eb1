#!/usr/bin/env python3
"""usage: control.py OUT ARCHIVE STORY [KEY=VALUE]..., as root. The failover rig, with a real disk under each log."""
import atexit
import contextlib
import itertools
import os
import random
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from signal import SIGCONT, SIGSTOP

HERE = Path(__file__).resolve().parent
sys.path.append(str(HERE.parent / "failover-audit"))
import stories  # noqa: E402
from faults import Faults  # noqa: E402
from machines import HOSTS, sh  # noqa: E402

DEVICE = HERE / "../../lab/spindle/device.sh"
QUICK = "rate_mb=1000 rpm=20000 seek_ms=0.2 settle_ms=0.1"
EMPTY = "find state/{0} -mindepth 1 -delete"


def disk_pid(name):
    return int(Path(f"disks/{name}/pid").read_text())


def send(number, pids):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


class DiskFaults(Faults):
    def wiped(self, *names):
        return self.killed(*names, disk=EMPTY, kind="wipe")

    def rewound(self, *names):
        return self.killed(*names, disk=EMPTY + " && cp -a state/{0}.old/. state/{0}", kind="rewind")

    def powered_off(self, *names):
        """Each disk stops, and comes back with only what had reached it. No connection is closed."""
        machines, disks = self.machines, [disk_pid(name) for name in names]

        def strike():
            send(SIGSTOP, disks)
            try:
                # A controller that answered before its sync had ended would do so now.
                time.sleep(self.dice.choice([0, 0.05, 0.3]))
                silence.enter_context(self.isolated(*names))
                with machines.lock:
                    processes = [machines.running.pop(name) for name in names]
                [process.kill() for process in processes]
                [sh(f"cp disks/{name}/backing disks/{name}/image") for name in names]
            finally:
                send(SIGCONT, disks)
            [process.wait() for process in processes]

        def heal():
            for name in names:
                sh(f"umount state/{name} && cd disks/{name} && dd if=image of=backing bs=4M conv=notrunc status=none"
                   f" && rm image && blockdev --flushbufs /dev/$(cat name) && mount /dev/$(cat name) ../../state/{name}")
            silence.close()
            machines.start(*names)
        silence = contextlib.ExitStack()
        return self.during("power", names, strike, heal)

    def hung(self, *names):
        def each(option):
            return lambda: [sh(f"fsfreeze {option} state/{name}") for name in names]
        return self.during("hung_disk", names, each("--freeze"), each("--unfreeze"))

    def stuttering(self, kind, names, pids, gap):
        """The processes run for 10 ms after each gap."""
        over = threading.Event()

        def stutter():
            while not over.wait(0.01):
                send(SIGSTOP, pids)
                over.wait(gap)
                send(SIGCONT, pids)
        thread = threading.Thread(target=stutter)
        return self.during(kind, names, thread.start, lambda: (over.set(), thread.join()))

    def victims(self):
        """The leader, a bare majority with it, all its followers, or all."""
        others = self.followers()
        leader = list(set(self.machines.controllers) - set(others))
        return self.dice.choice([leader, leader + others[::2], others, leader + others])

    def of_power(self):
        with self.powered_off(*self.victims()):
            self.wait()

    def of_all_power(self):
        self.machines.leader()
        with self.powered_off(*self.machines.controllers):
            pass

    def of_slow_disks(self):
        names = self.victims()
        with self.stuttering("slow_disk", names, [disk_pid(name) for name in names], self.dice.choice([0.05, 0.2, 0.6])):
            time.sleep(4)

    def of_hung_disks(self):
        with self.hung(*self.victims()):
            time.sleep(self.dice.uniform(1, 6))

    def of_slow_leader(self):
        name = self.machines.leader()
        with self.stuttering("slow", [name], [self.machines.running[name].pid], self.dice.choice([0.1, 0.15])):
            time.sleep(7)

    def of_bad_relay(self):
        relays = [(host, int(pid)) for host in HOSTS if host in self.machines.running
                  for pid in subprocess.getoutput(f"pgrep -x java -P {self.machines.running[host].pid}").split()]
        host, pid = self.dice.choice(relays)
        with self.dice.choice([
                self.stuttering("slow_relay", [f"relay of {host}"], [pid], 0.2),
                self.cut("cut_relay", [host], input="tcp dport 7613 drop"),
                self.cut("lossy_relay", [host], input="tcp dport 7613 ip id & 7 == 0 drop")]):
            time.sleep(self.dice.uniform(3, 8))

    def of_host(self):
        host = self.dice.choice(HOSTS)
        with self.isolated(host), self.killed(host):
            self.wait()


class DiskStories(stories.Stories):
    def __init__(self, options):
        # Each node has a copy of these mounts, and an unmount must reach those.
        sh("mount --make-shared .")
        super().__init__(options)
        self.faults = DiskFaults(self.machines, self.faults.dice)
        for name in self.machines.controllers:
            sh(f"FS=none {DEVICE} up disks/{name} 200M {QUICK} >/dev/null 2>&1 && mkdir state/{name}")
            atexit.register(self.take_down, name)
            device = f"/dev/$(cat disks/{name}/name)"
            sh(f"mkfs.ext4 -q -E nodiscard {device} && mount {device} state/{name} && {EMPTY.format(name)}")
        if "unsynced" in options:
            sh("echo 'int fsync(){return 0;} int fdatasync(){return 0;}' | gcc -shared -fPIC -xc -o unsynced.so -")
            os.environ["LD_PRELOAD"] = os.path.abspath("unsynced.so")

    def take_down(self, name):
        self.machines.kill(*list(self.machines.running))
        sh(f"umount state/{name}; {DEVICE} down disks/{name}")

    def power(self):
        self.begin()
        for _ in range(int(self.options.get("faults", 4))):
            self.faults.of_all_power()
            self.machines.leader(len(HOSTS))
            time.sleep(3)

    def restore(self):
        """Every directory is put back from an exact copy, and the power fails before the kernel has written that."""
        self.begin()
        for fault in "true", f"cp -a state/{{0}} copy{{0}} && {EMPTY} && cp -a copy{{0}}/. state/{{0}}":
            with self.faults.killed(*self.machines.controllers, disk=fault):
                pass
            self.machines.leader(len(HOSTS))
        self.faults.of_all_power()

    def snapshot(self):
        super().snapshot()
        self.faults.of_all_power()

    def dead_disk(self):
        """The leader's disk hangs for longer than a replica waits for it."""
        self.begin()
        with self.faults.hung(self.machines.leader()):
            time.sleep(25)

    def everything(self):
        self.begin()
        end = time.time() + int(self.options.get("seconds", 240))

        def strike(*kinds):
            faults = DiskFaults(self.machines, random.Random(f"{self.seed}{kinds}"))
            for kind in itertools.cycle(faults.dice.sample(kinds, len(kinds))):
                time.sleep(faults.dice.uniform(0.3, 3))
                if time.time() > end:
                    return
                getattr(faults, "of_" + kind)()
        with ThreadPoolExecutor() as pool:
            lines = [pool.submit(strike, "leader", "leader", "two_leaders", "witnesses", "all", "power", "all_power",
                                 "slow_disks", "hung_disks", "slow_leader"),
                     pool.submit(strike, "agent", "host", *["relay", "bad_relay"] * self.machines.relays)]
            [line.result() for line in lines]


if __name__ == "__main__":
    stories.Stories = DiskStories
    stories.main()
