#!/usr/bin/env python3
"""usage: squeeze.py MB...  Takes all of the machine's available memory but the given amounts, each for 30 s in turn."""
import itertools
import mmap
import re
import sys
import time
from pathlib import Path

STEP_MB = 16
Path("/proc/self/oom_score_adj").write_text("1000")
taken = []
for left_mb in itertools.cycle(map(int, sys.argv[1:])):
    end = time.time() + 30
    while time.time() < end:
        excess = int(re.search(r"MemAvailable: +(\d+)", Path("/proc/meminfo").read_text())[1]) // 1024 - left_mb
        if excess > 2 * STEP_MB:
            taken.append(mmap.mmap(-1, STEP_MB << 20, mmap.MAP_PRIVATE | mmap.MAP_POPULATE))
        else:
            del taken[max(0, len(taken) + min(0, excess // STEP_MB)):]
            time.sleep(0.005)
