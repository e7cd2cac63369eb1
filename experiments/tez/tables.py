#!/usr/bin/env python3
"""tables.py DIR SEED MAPS MEGABYTES   writes two uneven tables, and prints the answer of query.sql on them."""
import base64
import collections
import pathlib
import random
import sys
import zlib

root, (seed, maps, megabytes) = pathlib.Path(sys.argv[1]), map(int, sys.argv[2:])
random.seed(seed)


def text(size):
    return base64.b64encode(random.randbytes(size * 3 // 4))


def write(table, part, lines):
    (root / table).mkdir(parents=True, exist_ok=True)
    (root / table / str(part)).write_bytes(b"".join(lines))


users = [(random.randrange(20), text(1000)) for _ in range(megabytes * 200)]
parts = maps // 5
for part in range(parts):
    write("users", part, (b"%d,%d,%s\n" % (user, *users[user]) for user in range(part, len(users), parts)))
counts, sums = collections.Counter(), collections.Counter()
for part in range(maps - parts):
    rows = int(megabytes * 400 / (maps - parts) * random.uniform(0.5, 1.5))
    events = [(int(len(users) * random.random() ** 2), text(random.randrange(500, 3500))) for _ in range(rows)]
    write("events", part, (b"%d,%s\n" % event for event in events))
    for user, body in events:
        segment, profile = users[user]
        counts[segment] += 1
        sums[segment] += zlib.crc32(body + profile)
for segment in sorted(counts):
    print(segment, counts[segment], sums[segment], sep="\t")
