"""The faults, and the plans that say when each strikes. A fault lasts as long as its context."""

import json
import os
import signal
import struct
import subprocess
import threading
import time
from contextlib import contextmanager, suppress

from cluster import each, files_under, pids_on, send
from hadoop_settings import CONTROLLERS, NAME_NODES, WORKERS
from memory import descendants
from programs import now_ms

SECONDS = 100
# The table's first replicas are on h1, and so is the client that watches their order.
SLOW = [(0, SECONDS, "slow", "h1", disk, 0.2) for disk in range(3)] + [(0, SECONDS, "slow", "h4", 0, 0.1)]
# When, for how long, the fault, and its victims.
PLANS = {
    "agents": [
        *((0, SECONDS, "slow", host, disk, 0.1 if disk else 0.04) for host in WORKERS for disk in range(3)),
        *((at_s, 2, "pause", "agent", "holder") for at_s in range(5, 95, 12)),
        *((at_s, 0, "kill", "agent", "holder") for at_s in range(11, 95, 12)),
        (50, 3, "pause", "agent", *WORKERS), (80, 0, "kill", "agent", *WORKERS)],
    "controllers": [
        *SLOW, (20, 3, "pause", "agent", "active"), (27, 2, "kill", "controller", "leader"),
        (40, 3, "pause", "controller", *CONTROLLERS), (48, 4, "cut", "leader"), (56, 3, "pause", "controller", "leader"),
        (64, 3, "cut", *CONTROLLERS), (72, 2, "kill", "agent", "active"), (88, 3, "kill", "controller", *CONTROLLERS)],
    "namenodes": [
        *SLOW, (15, 3, "failover", "kill"), (17, 2, "kill", "controller", "leader"), (45, 5, "failover", "pause"),
        (50, 0, "kill", "agent", *NAME_NODES), (80, 5, "kill", "namenode", *NAME_NODES), (86, 0, "failover", "none")],
    "disks": [
        *SLOW, (0, SECONDS, "fill", "h4", 1, 0.3), (0, SECONDS, "fill", "h4", 2, 0.2), (0, SECONDS, "fill", "h5", 0, 0.13),
        (0, SECONDS, "fill", "h1", 1, 0.2), (20, 35, "slow", "h2", 1, 0), (35, 0, "kill", "agent", "h2"),
        (15, 3, "slow", "h0", 0, 0), (30, 4, "slow", "h0", 2, 0), (50, 45, "dead", "h3", 0), (70, 13, "slow", "h5", 2, 0),
        (60, 2, "kill", "controller", "leader")],
    "hang": [*SLOW, (10, 125, "slow", "h2", 1, 0), (25, 70, "slow", "h5", 0, 0), (60, 2, "pause", "agent", "h2")],
    "outputs": [
        *((0, 12, "slow", host, disk, 0.1) for host in WORKERS for disk in range(3)),
        (13, 120, "under_outputs", "hang", "file.out"), (14, 40, "under_outputs", "dead", "file.out"),
        (15, 110, "under_outputs", "hang", "shuffle_*.data"), (16, 40, "under_outputs", "dead", "shuffle_*.data")],
    "hosts": [
        *SLOW, (15, 20, "crash", "h2"), (16, 2, "kill", "controller", "leader"), (50, 12, "freeze", "h5"),
        (75, 15, "cut", "h3"), (76, 3, "pause", "controller", "leader")],
}


class Strikes:
    def __init__(self, cluster, record):
        self.cluster, self.record, self.held = cluster, record, 0
        self.struck, self.choosing = set(), threading.Lock()

    def strike(self, began_s, at_s, for_s, fault, *victims):
        time.sleep(max(0, began_s + at_s - time.monotonic()))
        if not self.cluster.has_foreflow and {"agent", "controller", "leader", *CONTROLLERS} & set(victims):
            return
        named = {"leader": self.cluster.leader, "active": lambda: self.cluster.active, "holder": self.holder}
        hosts = [named[victim]() if victim in named else victim for victim in victims]
        held = self.held if "holder" in victims else 0
        with getattr(self, fault)(*hosts):
            sent = now_ms()
            time.sleep(0.2)
            leases = {host: {name: end - sent for name, end in self.leases(host).items()}
                      for host in (hosts[1:] if hosts[:1] == ["agent"] else NAME_NODES)}
            time.sleep(max(0, for_s - 0.2))
            self.record("strike", fault=fault, victims=victims, hosts=hosts, sent=sent, got=now_ms(), leases=leases,
                        held=held)

    def holder(self):
        """The worker whose agent holds the most requests. It waits up to 5 s for one to hold any."""
        deadline = time.monotonic() + 5
        while True:
            counts = each(lambda host: json.loads(self.cluster.ask(host)).get("held_requests", -1), WORKERS)
            self.held, host = max(zip(counts, WORKERS))
            if self.held > 0 or time.monotonic() > deadline:
                return host
            time.sleep(0.1)

    def leases(self, host):
        ends = {}
        for file in self.cluster.hooks(host).glob("door/[ctv]*"):
            with suppress(OSError, struct.error), open(file, "rb") as opened:
                ends[file.name] = struct.unpack(">q", opened.read(8))[0]
        return ends

    def pids(self, server, hosts):
        tops = [self.cluster.processes[host, server].pid for host in hosts]
        return tops + [pid for top in tops for pid in descendants(top)]

    @contextmanager
    def none(self, *_):
        yield

    @contextmanager
    def kill(self, server, *hosts):
        keys = {(host, server) for host in hosts}
        self.cluster.down |= keys
        send(signal.SIGKILL, self.pids(server, hosts))
        yield
        self.cluster.down -= keys

    @contextmanager
    def pause(self, server, *hosts):
        pids = self.pids(server, hosts)
        send(signal.SIGSTOP, pids)
        yield
        send(signal.SIGCONT, pids)

    @contextmanager
    def failover(self, how):
        other, = set(NAME_NODES) - {self.cluster.active}
        with getattr(self, how)("namenode", self.cluster.active):
            yield
            self.cluster.activate(other)

    @contextmanager
    def cut(self, *hosts):
        subprocess.run(["ip", "-batch", "-"], input="".join(f"link set {h} nomaster\n" for h in hosts), text=True,
                       check=True)
        yield
        for host in hosts:
            subprocess.run(["ip", "link", "set", host, "master", "switch"], check=True)

    @contextmanager
    def freeze(self, host):
        with self.cut(host):
            send(signal.SIGSTOP, pids_on(host))
            yield
        send(signal.SIGCONT, pids_on(host))

    @contextmanager
    def crash(self, host):
        self.cluster.down.add(host)
        with self.cut(host):
            for _ in range(2):
                send(signal.SIGKILL, pids_on(host))
            yield
        self.cluster.down.remove(host)

    @contextmanager
    def slow(self, host, disk, share):
        self.cluster.set_speed((host, disk), share)
        yield
        self.cluster.set_speed((host, disk), 1)

    @contextmanager
    def dead(self, host, disk):
        """Its reads fail."""
        pid = int((self.cluster.spindles[host, disk] / "pid").read_text())
        os.kill(pid, signal.SIGUSR1)
        yield
        os.kill(pid, signal.SIGUSR2)

    @contextmanager
    def under_outputs(self, how, pattern):
        """Strikes the disk that has the newest such map output, on a host that has not been struck yet."""
        def outputs(disk):
            return [file for file in files_under(self.cluster.spindles[disk] / "mnt/yarn") if file.match(pattern)]

        def find():
            with suppress(FileNotFoundError, ValueError):
                return max((file.stat().st_mtime, disk) for disk in self.cluster.spindles
                           if disk[0] not in self.struck for file in outputs(disk))[1]

        with self.choosing:
            while not (disk := find()):
                time.sleep(0.2)
            self.struck.add(disk[0])
        self.record("victim", how=how, pattern=pattern, disk=disk)
        for file in outputs(disk):
            with suppress(FileNotFoundError), open(file, "rb") as opened:
                os.fdatasync(opened.fileno())
                os.posix_fadvise(opened.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        with self.dead(*disk) if how == "dead" else self.slow(*disk, 0):
            yield

    @contextmanager
    def fill(self, host, disk, free):
        file = self.cluster.spindles[host, disk] / "mnt/filler"
        space = os.statvfs(file.parent)
        with open(file, "wb") as filler:
            os.posix_fallocate(filler.fileno(), 0, int((space.f_bavail - free * space.f_blocks) * space.f_frsize))
        yield
        file.unlink()
