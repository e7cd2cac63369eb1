"""ceiling.py RESULTS.jsonl.gz LINE: searches for the best fixed shares of one recorded night, and plays it with a lighter `ads`."""

import gzip
import itertools
import json
import sys

import fluid

weights = {}


def share(stages, gb_per_s):
    def weight(stage):
        return stage["slots"] * weights.get(stage["app"], 1)

    total = sum(map(weight, stages))
    for s in sorted(stages, key=lambda s: s["wants"] / weight(s)):
        got = min(s["wants"], gb_per_s * weight(s) / total)
        s["done"] += got * fluid.STEP_S / s["gb"]
        s["wants"] -= got
        gb_per_s -= got
        total -= weight(s)
    return gb_per_s


def makespan(rate, order="None", leak=0, trace=None):
    return round(max(fluid.play(record, rate, fluid.ORDERS[order], leak, trace).values()), 1)


fluid.share = share
record = json.loads(gzip.open(sys.argv[1]).readlines()[int(sys.argv[2])])
for rate in (0.46, 0.65, 0.9):
    results = {}
    for tried in itertools.product((1, 1.3, 1.7, 2.5), (0.6, 0.8, 1, 1.5), (0.7, 1, 1.5, 3)):
        weights.update(zip(("clicks", "sales", "marts"), tried))
        results[tried] = makespan(rate)
    print(rate, "GB/s: equal", results[1, 1, 1], "best", min(results.values()))
weights.clear()
record["jobs"] = [job for job in record["jobs"] if job["name"] != "attribution"]
for rate in (0.46, 0.65):
    fluid.HISTORY.clear()
    print(rate, "GB/s without attribution: no order", makespan(rate, trace=fluid.HISTORY),
          "longest chain", [makespan(rate, "Longest chain, by last night's times", leak) for leak in (0, 0.5)])
