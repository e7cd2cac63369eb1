"""Samples a worker's memory, disks and cores while a run lasts."""

import os
import threading
from pathlib import Path

from memory import PERIOD_S, descendants, read_meminfo, spare_mb, usage
from processor_time import count_ticks
from programs import now_ms


def sent_bytes():
    """To other hosts."""
    lines = Path("/proc/thread-self/net/dev").read_text().splitlines()[2:]
    return sum(int(counts.split()[8]) for name, counts in (line.split(":") for line in lines) if name.strip() != "lo")


class Sampler(threading.Thread):
    """
    Workers on one machine share its page cache, so each counts a part of it, in proportion to its allowance. That part
    is also written to the file `meminfo`, for an agent that would otherwise plan with all of it.
    """

    def __init__(self, options, disks, meminfo):
        super().__init__(daemon=True)
        self.worker = options.name
        self.allowances = options.allowances
        self.agents_mb = options.allowances.agents_mb
        self.place = options.allowances.workers.index(options.name)
        self.cores = options.cores
        self.disks = disks
        self.meminfo = os.open(meminfo, os.O_WRONLY | os.O_CREAT, 0o644)
        self.agent = None  # Its Server.
        self.agents = []
        self.samples = []
        self.stopped = threading.Event()
        self.sample()

    def __enter__(self):
        self.start()
        return self

    def __exit__(self, *_):
        self.stopped.set()
        self.join()
        os.close(self.meminfo)
        self.agents_mb[self.place] = 0

    def run(self):
        while not self.stopped.wait(PERIOD_S):
            if self.agent and len(self.samples) % 5 == 0:
                self.agents = [self.agent.process.pid, *descendants(self.agent.process.pid)]
            self.sample()

    def sample(self):
        allowed_mb, total_mb = self.allowances.of(self.worker), self.allowances.total_mb()
        memory = {name: kb * allowed_mb // total_mb for name, kb in read_meminfo().items()}
        # In place and at a fixed width, since the agent may be reading.
        os.pwrite(self.meminfo, "".join(f"{name}: {kb:>12} kB\n" for name, kb in memory.items()).encode(), 0)
        own_mb, own_cpu_s = usage(self.agents)
        self.agents_mb[self.place] = own_mb
        disks = [[int(n) for n in (device / "stat").read_text().split()] for device in self.disks.devices]
        free = [round(space.f_bavail / space.f_blocks, 3) for space in map(os.statvfs, self.disks.mounts)]
        self.samples.append({
            "ms": now_ms(),
            "allowed_mb": allowed_mb,
            "given_mb": spare_mb(memory) + own_mb,
            "cache_mb": (memory["Active(file)"] + memory["Inactive(file)"]) // 1024,
            "active_mb": memory["Active(file)"] // 1024,
            "dirty_mb": (memory["Dirty"] + memory["Writeback"]) // 1024,
            "own_mb": own_mb,
            "own_cpu_s": own_cpu_s,
            "reads": sum(disk[0] for disk in disks),
            "read_bytes": sum(disk[2] for disk in disks) * 512,
            "writes": sum(disk[4] for disk in disks),
            "written_bytes": sum(disk[6] for disk in disks) * 512,
            "busy_ms": sum(disk[9] for disk in disks) // len(disks),
            "each_busy_ms": [disk[9] for disk in disks],
            "least_free": min(free),
            "each_free": free,
            "sent_bytes": sent_bytes(),
        } | count_ticks(self.cores))
