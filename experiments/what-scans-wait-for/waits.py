"""waits.py LOGS FROM_MS TO_MS sums the TRACE lines of LOGS/*/datanode.log by the kind of read."""

import sys
from collections import Counter, defaultdict
from pathlib import Path

reads = {}
for log in Path(sys.argv[1]).glob("*/datanode.log"):
    for line in log.read_text(errors="replace").splitlines():
        if line.startswith("TRACE"):
            _, at, opening, held, total, _, block, size, start, end, _, client, _ = line.split()
            if int(sys.argv[2]) <= int(at) <= int(sys.argv[3]):
                # A read that its client cuts short is printed twice.
                reads.setdefault((at, block, start, client), map(int, (opening, held, total, size, start, end)))

kinds = defaultdict(Counter)
for opening, held, total, size, start, end in reads.values():
    kind = "footer" if size - start <= 65536 else "stream" if end == size else "short" if end - start <= 4 << 20 else "long"
    kinds[kind].update(reads=1, over_100_ms=total > 100, opening_s=opening / 1e3, held_s=held / 1e3, total_s=total / 1e3)
for kind, sums in sorted(kinds.items()):
    print(kind, {name: round(value) for name, value in sums.items()})
