#!/usr/bin/python3
"""report.py RESULTS...: prints each run that the benchmark recorded, and a table of them all."""

import json
import sys
from collections import defaultdict
from statistics import mean, median

MEMORY_TOLERANCE = 0.1


def measure(record):
    jobs = record["jobs"]
    start_ms, end_ms = min(job["start_ms"] for job in jobs), max(job["end_ms"] for job in jobs)
    from_ms = min(job["middle_ms"] for job in jobs) if record["timed"] == "reduce" else start_ms
    spans = [[s for s in host["samples"] if from_ms <= s["ms"] <= end_ms + 100] for host in record["hosts"]]

    def growth(key):
        return [span[-1][key] - span[0][key] for span in spans]

    # A host serves the share of a job's reads that it wrote, and a disk must read that at least once.
    served_bytes = defaultdict(float)
    for job in jobs:
        for host, written in job["written_bytes"].items():
            served_bytes[host] += job["read_bytes"] * written / sum(job["written_bytes"].values())
    given_mb = [mean(s["given_mb"] for s in span) for span in spans]
    allowed_mb = record["memory_mb"]
    faults = [job["answer"] for job in jobs if job["answer"] != "right"]
    if any(job["failed_tasks"] for job in jobs):
        faults.append("tasks failed")
    if allowed_mb and max(abs(mb / allowed_mb - 1) for mb in given_mb) > MEMORY_TOLERANCE:
        faults.append("memory was not held")
    return {
        "seconds": (end_ms - from_ms) / 1000,
        "whole": (end_ms - start_ms) / 1000,
        "floor": max(served_bytes.values(), default=0) / record["host_mb_s"] / 1e6,
        "read_per_served": sum(growth("read_bytes")) / max(1, sum(served_bytes.values())),
        "kb_per_read": sum(growth("read_bytes")) / max(1, sum(growth("reads"))) / 1000,
        "cpu": max(1 - idle / ticks for idle, ticks in zip(growth("idle_ticks"), growth("ticks"))),
        "given_mb": mean(given_mb),
        "own_mb": mean(s["own_mb"] for span in spans for s in span),
        "own_cpu_s": mean(growth("own_cpu_s")),
        "faults": ", ".join(faults),
    }


def describe(record):
    return (
        "{work} {contender}: {seconds:.1f} s, whole {whole:.1f}, floor {floor:.1f}; read {read_per_served:.2f} times"
        " in {kb_per_read:.0f} kB; cpu {cpu:.0%}; memory {given_mb:.0f} MB, agent {own_mb:.0f} MB {own_cpu_s:.1f} s"
        " {faults}".format(**record | measure(record))
    )


def tabulate(records):
    rows = defaultdict(list)
    for record in records:
        rows[record["work"], record["contender"]].append(measure(record))
    yield "| Work | Contender | Each run | Median | Whole job | Floor |\n|---|---|---|---|---|---|"
    for (work, contender), runs in rows.items():
        each = ", ".join(f"{run['seconds']:.1f}" + (f" ({run['faults']})" if run["faults"] else "") for run in runs)
        medians = " | ".join(f"{median(run[key] for run in runs):.1f}" for key in ("seconds", "whole", "floor"))
        yield f"| {work} | {contender} | {each} | {medians} |"


def main(names):
    records = []
    for name in names:
        with open(name) as lines:
            records += map(json.loads, lines)
    print(*map(describe, records), "", *tabulate(records), sep="\n")
    return any(measure(record)["faults"] for record in records)


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]) if sys.argv[1:] else __doc__)
