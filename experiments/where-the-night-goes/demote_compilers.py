#!/usr/bin/python3
"""demote_compilers.py PID...: gives the optimising compiler's threads in these executors a niceness of 10."""

import os
import sys
from pathlib import Path

for pid in sys.argv[1:]:
    for thread in Path("/proc", pid, "task").iterdir():
        if (thread / "comm").read_text().startswith("C2"):
            os.setpriority(os.PRIO_PROCESS, int(thread.name), 10)
