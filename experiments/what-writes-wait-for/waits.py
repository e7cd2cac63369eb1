#!/usr/bin/python3
"""waits.py KIT RESULTS [STAGE...]: what tasks and DataNodes wait for, from the records of a kit with probe.patch."""

import json
import re
import sys
from collections import Counter

sys.path.insert(0, sys.argv[1])
from time_table import stages_of  # noqa: E402

DULL = re.compile(r"\b(entry_SYSCALL\w+|do_syscall_64|__x64_\w+|ksys_\w+|vfs_\w+|do_\w+|__wait_on_bit\w*) ?")


def show(title, counts, scale, most):
    print(f"  {title}: {counts.total() * scale:.0f} s")
    for name, count in counts.most_common(most):
        print(f"    {count * scale:6.1f} {name}")


def describe(record, name, from_ms, to_ms, places):
    print(f"{name}: {(to_ms - from_ms) / 1000:.1f} s")
    show("tasks wait", Counter(f"{place[2]} {' '.join(place[3].split()[:2])}" for place in places), 0.5, 9)
    rows = [[row for row in host["sleepers"] if from_ms <= row["ms"] <= to_ms] for host in record["hosts"]]
    asleep = Counter(f"{program} {thread}: {' '.join(DULL.sub('', stack).split()[:5])}"
                     for host in rows for row in host for program, thread, stack in row["asleep"])
    show("asleep in the kernel", asleep, 0.25, 7)
    print("  tcp:", {key: sum(host[-1]["tcp"][key] - host[0]["tcp"][key] for host in rows)
                     for key in rows[0][0]["tcp"]})
    rate = record["conditions"]["network"]["uplink_mbit_s"] * 125
    uses = [(b[key] - a[key]) / (b["ms"] - a["ms"]) / rate
            for host in record["hosts"] for a, b in zip(host["links"], host["links"][1:])
            for key in a if ">" in key and from_ms <= a["ms"] <= to_ms]
    print(f"  uplinks: mean {sum(uses) / len(uses):.0%}, full {sum(use > 0.85 for use in uses) / len(uses):.0%},"
          f" idle {sum(use < 0.1 for use in uses) / len(uses):.0%} of the time")


for record in map(json.loads, open(sys.argv[2])):
    jobs = [job for job in record["jobs"] if not job["is_tiny"]]
    print("==", record["contender"], record["uplinks"]["drops"], "drops")
    describe(record, "night", jobs[0]["night_ms"], max(job["end_ms"] for job in jobs),
             [place for job in jobs for place in job["task_places"]])
    for job in jobs:
        for stage in stages_of(job):
            if stage.name in sys.argv[3:]:
                ids = {task["id"] for task in stage.tasks}
                describe(record, f"{stage.name} ({len(ids)} tasks)", stage.from_ms, stage.ends_ms[-1],
                         [place for place in job["task_places"] if place[0] in ids])
