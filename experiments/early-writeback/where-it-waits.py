#!/usr/bin/python3
"""where-it-waits.py MAJOR SECONDS: prints what a kind of device is asked for, and where Spark's tasks wait. Needs root."""

import ctypes
import re
import sys
import threading
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

TRACING = Path("/sys/kernel/tracing")
WAITS = "balance_dirty|discard|wbt_wait|writeback|block_bitmap|jbd2|filemap_fault|filemap_get_pages|reclaim"
MEMORY = ("nr_dirty", "nr_writeback", "nr_dirty_background_threshold")

major, period_s = sys.argv[1], float(sys.argv[2])
operations = Counter()


def count_operations():
    for line in open(TRACING / "trace_pipe"):
        if bio := re.search(rf"block_bio_queue: {major},\d+ (\w+) \d+ \+ (\d+)", line):
            kilobytes = int(bio[2]) // 2
            operations[bio[1] + ("" if bio[1][0] == "D" else "<8k" if kilobytes <= 8 else "<300k" if kilobytes < 300 else "+")] += 1
        elif flush := re.search(r"enqueue=(\d+) reason=(\w+)", line):
            operations[f"files flushed for {flush[2]}"] += int(flush[1])


def tasks():
    for name in Path("/proc").glob("[0-9]*/task/*/comm"):
        with suppress(OSError):
            if name.read_text().startswith("Executor task"):
                yield name.parent


for event in ("block/block_bio_queue", "writeback/writeback_queue_io"):
    (TRACING / "events" / event / "enable").write_text("1")
threading.Thread(target=count_operations, daemon=True).start()
ctypes.CDLL(None).mlockall(1)
while True:
    threads, waits, pages, samples = list(tasks()), Counter(), Counter(), round(period_s * 10)
    for _ in range(samples):
        time.sleep(0.1)
        pages.update({key: int(value) for key, value in map(str.split, open("/proc/vmstat")) if key in MEMORY})
        for thread in threads:
            with suppress(OSError):
                stack = (thread / "stack").read_text()
                if wait := re.search(WAITS, stack):
                    waits[":".join(re.findall(r"sys_(\w+)", stack)[:1] + [wait[0]])] += 1
    print("MiB", {key: count // samples // 256 for key, count in pages.items()})
    print("  operations", dict(+operations))
    print("  tasks waiting", {key: round(count / samples, 1) for key, count in waits.most_common(4)}, flush=True)
    operations.clear()
