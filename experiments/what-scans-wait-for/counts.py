"""trace.py SCRATCH sums the READ lines of a night's DataNodes and the LOAD lines of its agents."""
import sys
from collections import Counter, defaultdict
from pathlib import Path


def lines(name, word):
    for log in Path(sys.argv[1]).rglob(name):
        yield from (line.split()[1:] for line in log.read_text().splitlines() if line.startswith(word))


def kind(size, start, end):
    if size <= 1 << 20:
        return "small file"
    if end == size:
        return "footer" if start >= size - 65536 else "stream"
    return "long" if end - start > 4 << 20 else "short" if end - start >= 128 << 10 else "tiny"


totals = defaultdict(Counter)
for _, file, size, start, end, at, ms, own, told, _ in lines("datanode.log", "READ "):
    size, start, end = int(size), int(start), int(end)
    asked = min(end, int(at) + 65536) - start
    totals[kind(size, start, end), "told" if told == "true" else "untold"].update(
        reads=1, sent_kb=asked >> 10, own_kb=int(own) >> 10, own_cold=int(own) > 0, ms=int(ms))
for _, file, size, start, end, low, high, disk, how in lines("agent.log", "LOAD "):
    totals[kind(int(size), int(start), int(end)), how].update(
        loads=1, cold=int(disk) > 0, range_kb=int(high) - int(low) >> 10, disk_kb=int(disk) >> 10)
for key, counts in sorted(totals.items()):
    print(*key, dict(counts))

reads = [(int(at), file, int(start), int(end)) for at, file, size, start, end, *_ in lines("datanode.log", "READ ")
         if end != size]
guesses = Counter()
for at, file, _, _, _, low, high, _, how in lines("agent.log", "LOAD "):
    if how == "guess":
        low, high = int(low), int(high)
        later = {(start, end) for when, name, start, end in reads if name == file and -500 < when - int(at) < 10_000}
        guesses.update(loads=1, kb=high - low >> 10, spared=sum(low <= start and end <= high for start, end in later),
                       used_kb=sum(max(0, min(high, end) - max(low, start)) for start, end in later) >> 10)
print("guesses", dict(guesses))
