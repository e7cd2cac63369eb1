#!/usr/bin/env python3
"""Prints a scenario's jobs, from the first direct run of a warehouse night in the results on standard input.

It takes sizes, processor times and the drivers' own times, and nothing of how long any task waited.
"""

import json
import sys

SLOTS, TINY_SLOTS = 3, 1
TICK_MS = 10


def driver_ms(job):
    """The time in which none of the job's stages ran."""
    idle, at = 0, job["start_ms"]
    for stage in sorted(job["stages"], key=lambda stage: stage["from_ms"]):
        idle += max(0, stage["from_ms"] - at)
        at = max(at, stage["to_ms"])
    return idle + job["end_ms"] - at


def total(stages, key):
    return sum(stage[key] for stage in stages)


def compute_factor(night):
    """All of the workers' processor time over the tasks' own, which leaves out the collector, HDFS and the kernel."""
    def busy(sample):
        return sample["ticks"] - sample["idle_ticks"] - sample["stolen_ticks"]

    ticks = sum(busy(host["samples"][-1]) - busy(host["samples"][0]) for host in night["hosts"])
    return ticks * TICK_MS / sum(total(job["stages"], "cpu_ms") for job in night["jobs"])


def describe(job, factor):
    """A query becomes one shuffle: the stages that read none are its maps, and the others its reducers."""
    stages = job["stages"]
    maps = [stage for stage in stages if not stage["read_blocks"]]
    reducers = [stage for stage in stages if stage["read_blocks"]]
    keys = {
        "name": job["name"],
        "maps": total(maps, "tasks"),
        "reducers": total(reducers, "tasks"),
        "map_time": f"{factor * total(maps, 'cpu_ms') / total(maps, 'tasks'):.0f}ms",
        "reduce_time": f"{factor * total(reducers, 'cpu_ms') / total(reducers, 'tasks'):.0f}ms",
        "driver_time": f"{driver_ms(job)}ms",
        "shuffle": f"{max(1, total(stages, 'written_bytes') // 1000)}kB",
    }
    for key, measure in ("scan", "table_read_bytes"), ("spill", "spilled_bytes"), ("output", "table_written_bytes"):
        if total(stages, measure) >= 1000:
            keys[key] = f"{total(stages, measure) // 1000}kB"
    if job["waits_for"]:
        keys["after"] = f"[{', '.join(dict.fromkeys(job['waits_for']))}]"
    else:
        keys["submit"] = f"{job['start_ms'] - job['night_ms']}ms"
    keys["executors"] = f"{{application: {job['application']}, slots: {TINY_SLOTS if job['is_tiny'] else SLOTS}}}"
    return "  - {" + ", ".join(f"{key}: {value}" for key, value in keys.items()) + "}"


if __name__ == "__main__":
    runs = (json.loads(line) for line in sys.stdin)
    night = next((run for run in runs if run["work"].startswith("night") and run["contender"] == "direct"), None)
    if night is None:
        sys.exit("these results have no night that `direct` ran")
    print("jobs:", *(describe(job, compute_factor(night)) for job in night["jobs"]), sep="\n")
