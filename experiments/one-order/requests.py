#!/usr/bin/python3
"""Prints each second's requests to the block layer, by kind and by thread: their number and their kB."""

import re
import time
from collections import Counter
from pathlib import Path

TRACING = Path("/sys/kernel/tracing")
(TRACING / "events/block/block_bio_queue/enable").write_text("1")
counts, sectors, second = Counter(), Counter(), int(time.time())
for line in open(TRACING / "trace_pipe"):
    if found := re.search(r"queue: \S+ (\S+) \d+ \+ (\d+) .*\[(.*)\]", line):
        if int(time.time()) != second:
            print(second, *(f"{key}={count}/{sectors[key] // 2}" for key, count in counts.items()), flush=True)
            counts, sectors, second = Counter(), Counter(), int(time.time())
        key = found[1][0] + "M" * ("M" in found[1]) + ":" + re.sub(r"[^a-zA-Z]", "", found[3])[:10]
        counts[key] += 1
        sectors[key] += int(found[2])
