"""Replays a recorded warehouse night as a fluid, to see what an order among its applications could gain.

    fluid.py RESULTS.jsonl[.gz]

All disks are one resource. A stage needs its bytes of that, and can take them no faster than its application's task slots
compute. The disks' rate is fitted so that no order gives the recorded makespan.
"""

import gzip
import json
import sys
from bisect import bisect_left
from collections import Counter
from statistics import mean

STEP_S = 0.1
SLOTS = 18
# What a task spends for each second of processor time, and for each GB, on disks that it has to itself.
CPU_FACTOR = 3
SECONDS_PER_GB = 15
STAGE_OVERHEAD_S = 0.4
SHARPNESS = 2


def stages_of(record):
    stages = []
    for job in sorted(record["jobs"], key=lambda job: job["start_ms"]):
        before = [s for s in stages if s["job"] in job["waits_for"]]
        own = []
        for s in sorted(job["stages"], key=lambda s: s["from_ms"]):
            gb = sum(s[key] for key in s if key.endswith("_bytes")) / 1e9
            own.append({
                "job": job["name"], "app": job["application"], "gb": gb + 0.0005 * s["tasks"], "tasks": s["tasks"],
                "task_s": CPU_FACTOR * s["cpu_ms"] / 1e3 + SECONDS_PER_GB * gb, "to_ms": s["to_ms"], "done": 0,
                "shuffled": (s["written_bytes"] - s["read_bytes"]) / 1e9, "fetches": s["read_bytes"] > 0,
                "at_s": 0 if before else (job["start_ms"] - job["night_ms"]) / 1e3,
                "after": before + [o for o in own if o["to_ms"] <= s["from_ms"]]})
        stages += own
    return stages


def play(record, gb_per_s, rank, leak=0.0, trace=None):
    """`leak` is the part of the disks that goes by no order. Returns when each application ends."""
    stages, now, ends = stages_of(record), 0, {}
    left, trace = list(stages), {} if trace is None else trace
    while left:
        running = [s for s in left if s["at_s"] <= now and all(o["done"] >= 1 for o in s["after"])]
        tasks = Counter()
        for s in running:
            tasks[s["app"]] += min(SLOTS, s["tasks"])
        for s in running:
            s["slots"] = min(SLOTS, s["tasks"]) * min(1, SLOTS / tasks[s["app"]])
            s["wants"] = s["gb"] / (STAGE_OVERHEAD_S + s["task_s"] / s["slots"])
        for app in tasks:
            trace.setdefault(app, []).append((now, progress([s for s in stages if s["app"] == app])))
        ranks = {app: -1e9 if app == "analysts" else rank(app, [s for s in stages if s["app"] == app]) for app in tasks}
        # Tasks meet at some disks and leave others idle, so the disks are full only under much more demand than they can serve.
        served = (gb_per_s ** -SHARPNESS + (1e-9 + sum(s["wants"] for s in running)) ** -SHARPNESS) ** (-1 / SHARPNESS)
        spare = (1 - leak) * served + share(running, leak * served)
        for level in sorted(set(ranks.values())):
            spare = share([s for s in running if ranks[s["app"]] == level], spare)
        now += STEP_S
        ends |= {s["app"]: now for s in running}
        left = [s for s in left if s["done"] < 1]
    return ends


def share(stages, gb_per_s):
    slots = sum(s["slots"] for s in stages)
    for s in sorted(stages, key=lambda s: s["wants"] / s["slots"]):
        got = min(s["wants"], gb_per_s * s["slots"] / slots)
        s["done"] += got * STEP_S / s["gb"]
        s["wants"] -= got
        gb_per_s -= got
        slots -= s["slots"]
    return gb_per_s


def progress(stages):
    """All that a controller sees of it: the shuffle bytes written and fetched."""
    return sum(abs(s["shuffled"]) * min(1, s["done"]) for s in stages)


HISTORY = {}


def longest_chain(own_weight, left=lambda app, stages: seconds_left(app, progress(stages))):
    def rank(app, stages):
        return -own_weight * left(app, stages) - (seconds_left("marts", 0) if app in ("clicks", "sales") else 0)
    return rank


def seconds_left(app, done):
    trace = HISTORY[app]
    return trace[-1][0] - trace[min(len(trace) - 1, bisect_left(trace, done, key=lambda point: point[1]))][0]


def in_proportion(app, stages):
    return seconds_left(app, 0) * (1 - progress(stages) / HISTORY[app][-1][1])


def fixed(*order):
    return lambda app, stages: order.index(app)


ORDERS = {
    "None": lambda app, stages: 0,
    "clicks, sales, marts, ads": fixed("clicks", "sales", "marts", "ads"),
    "clicks, sales, ads, marts": fixed("clicks", "sales", "ads", "marts"),
    "clicks, ads, sales, marts": fixed("clicks", "ads", "sales", "marts"),
    "ads, clicks, sales, marts": fixed("ads", "clicks", "sales", "marts"),
    "Longest chain, by last night's times": longest_chain(1),
    "Longest chain, by the share of bytes left": longest_chain(1, in_proportion),
    "The same, with its own time halved": longest_chain(0.5, in_proportion),
    "Most live shuffle bytes": lambda app, stages: -sum(s["shuffled"] * min(1, s["done"]) for s in stages),
    "Fewest bytes shuffled so far": lambda app, stages: sum(max(0, s["shuffled"]) * min(1, s["done"]) for s in stages),
    "Fewest live shuffle bytes": lambda app, stages: sum(s["shuffled"] * min(1, s["done"]) for s in stages),
    "Fewest stages under way": lambda app, stages: sum(0 < s["done"] < 1 for s in stages),
}


def main(file):
    records = [r for r in map(json.loads, (gzip.open if file.endswith(".gz") else open)(file)) if r["work"].startswith("night")]
    rows = {name: [] for name in ORDERS}
    for record in [r for r in records if r["contender"] == "foreflow"]:
        makespan = max(job["end_ms"] - job["night_ms"] for job in record["jobs"]) / 1e3
        low, high = 0.1, 2.0
        for _ in range(9):
            rate = (low + high) / 2
            low, high = (rate, high) if max(play(record, rate, ORDERS["None"]).values()) > makespan else (low, rate)
        HISTORY.clear()
        print(f"{makespan:.0f} s at {rate:.2f} GB/s:", {a: round(s) for a, s in play(record, rate, ORDERS["None"], 0, HISTORY).items()})
        for name, rank in ORDERS.items():
            rows[name].append([max(play(record, rate * times, rank, leak).values()) for times, leak in ((1, 0), (1, 0.5), (1.4, 0))])
    print("| Order | Strict | Half of the disks go by no order | Strict, on disks 1.4 times as fast |")
    for name, runs in rows.items():
        print("|", name, "|", " | ".join(f"{mean(column):.0f}" for column in zip(*runs)), "|")


if __name__ == "__main__":
    main(sys.argv[1])
