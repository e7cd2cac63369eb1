"""Gives every contender the same memory, and samples the machine while it does."""

import ctypes
import mmap
import os
import threading
import time
from contextlib import suppress
from pathlib import Path

MB = 1 << 20
STEP_MB = 8
SAMPLE_S = 0.1


def read_meminfo():
    with open("/proc/meminfo") as lines:
        return {line.split(":")[0]: int(line.split()[1]) // 1024 for line in lines}


def descendants(pid):
    found = []
    with suppress(FileNotFoundError, ProcessLookupError):
        for thread in os.listdir(f"/proc/{pid}/task"):
            with suppress(FileNotFoundError, ProcessLookupError):
                for child in Path(f"/proc/{pid}/task/{thread}/children").read_text().split():
                    found += [int(child), *descendants(child)]
    return found


def usage(pids):
    """The processes' own memory in MB, and their processor time in seconds."""
    memory_mb = cpu_s = 0
    for pid in pids:
        pages = Path(f"/proc/{pid}/statm").read_text().split()
        ticks = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
        memory_mb += (int(pages[1]) - int(pages[2])) * mmap.PAGESIZE // MB
        cpu_s += (int(ticks[11]) + int(ticks[12])) / os.sysconf("SC_CLK_TCK")
    return memory_mb, cpu_s


class Ballast(threading.Thread):
    """
    Holds as much memory as keeps free memory, the page cache and the contender's own memory together at the allowance.
    It never evicts: the kernel decides what stays cached.
    """

    def __init__(self, devices, spark_worker):
        super().__init__(daemon=True)
        self.devices = devices
        self.spark_worker = spark_worker
        self.contender = None
        self.allowance_mb = None
        self.heaps_mb = 0  # Left free until executors have taken it.
        self.is_settled = False
        self.samples = []
        self.held = []
        self.executors = []
        self.contenders = []
        # This program must not wait for the disk that it measures.
        ctypes.CDLL(None).mlockall(1)

    def run(self):
        for turn in range(1 << 62):
            try:
                if turn % 5 == 0:
                    self.executors = descendants(self.spark_worker.pid)
                    contender = self.contender
                    self.contenders = [contender.pid, *descendants(contender.pid)] if contender else []
                self.adjust()
            except (FileNotFoundError, ProcessLookupError):
                pass  # A process has just ended.
            time.sleep(SAMPLE_S)

    def adjust(self):
        info = read_meminfo()
        own_mb, cpu_s = usage(self.contenders)
        cache_mb = info["Active(file)"] + info["Inactive(file)"]
        given_mb = info["MemFree"] + cache_mb + own_mb
        self.sample(given_mb=given_mb, cache_mb=cache_mb, active_mb=info["Active(file)"], own_mb=own_mb, own_cpu_s=cpu_s)
        if self.allowance_mb is None:
            self.held.clear()
            self.is_settled = True
            return
        surplus_mb = given_mb - self.allowance_mb - max(0, self.heaps_mb - usage(self.executors)[0])
        self.is_settled = abs(surplus_mb) <= 4 * STEP_MB
        if surplus_mb > 2 * STEP_MB:
            flags = mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS | mmap.MAP_POPULATE
            self.held += [mmap.mmap(-1, STEP_MB * MB, flags) for _ in range(min(surplus_mb // STEP_MB // 2, 256))]
        elif surplus_mb < -2 * STEP_MB:
            del self.held[surplus_mb // STEP_MB :]

    def sample(self, **memory):
        disks = [[int(n) for n in Path(f"/sys/block/{name}/stat").read_text().split()] for name in self.devices]
        ticks = [int(n) for n in Path("/proc/stat").read_text().split(maxsplit=9)[1:9]]
        self.samples.append(
            memory
            | {
                "ms": round(time.time() * 1000),
                "reads": sum(disk[0] for disk in disks),
                "read_bytes": sum(disk[2] for disk in disks) * 512,
                "written_bytes": sum(disk[6] for disk in disks) * 512,
                "idle_ticks": ticks[3] + ticks[4],
                "ticks": sum(ticks),
            }
        )
