"""Prints the half seconds in which a lease lapsed or a thread was late, from the files of lateness.patch."""

import sys
from collections import Counter, defaultdict
from pathlib import Path

LATE_MS = 40

rows = defaultdict(Counter)
for file in Path(sys.argv[1]).glob("*.diag"):
    for line in file.read_text().splitlines():
        if line.startswith("#"):
            print(line)
            continue
        slot, *pairs = line.split()
        row = rows[int(slot)]
        for key, value in (pair.split("=") for pair in pairs):
            row[key] = row[key] + int(value) if key == "lapses" else max(row[key], int(value))
for slot, row in sorted(rows.items()):
    if row["lapses"] or max(row["lag"], row["planLate"], row["orderLate"]) > LATE_MS:
        print((slot - min(rows)) / 2, *(f"{key}={value}" for key, value in row.items() if value))
