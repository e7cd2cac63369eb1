#!/usr/bin/python3
"""Prints each run that the benchmark recorded, and a table of them all. It exits with 1 if any had a fault."""

import argparse
import json
import re
import sys
from collections import Counter, defaultdict
from pathlib import Path
from statistics import median

import slow_fetches
import time_table
from bounds import total
from conditions import Event
from measures import activities, is_night, measure, seconds_of

SHUFFLE = "{seconds:.1f} s, whole {whole:.1f}, floor {floor:.1f}"
NIGHT = """makespan {seconds:.1f} s, mean job {mean_job:.1f}, tiny jobs {tiny:.1f} (slowest {slowest_tiny:.1f})
  bound {floor:.0f} s, from the {binding}: disks {bounds_s[disks]:.0f}, cores {bounds_s[cores]:.0f}, \
uplinks {bounds_s[uplinks]:.0f}, longest chain {bounds_s[chain]:.0f}
  shuffle blocks: {blocks}; {merged:.0%} read merged
  live shuffles {live_per_cache:.1f} times the cache; spilled {spilled_gb:.1f} GB; tasks: {doing}
  {fetches} fetches: median {median_fetch:.2f} s, slowest 1% from {slow_fetch:.2f} to {slowest_fetch:.2f}; \
{failed_fetches} failed, and {failed_tasks} tasks"""
HOSTS = """
  read {read_gb:.1f} GB for {needed_read_gb:.1f} in {kb_per_read:.0f} kB, wrote {written_gb:.1f} for \
{needed_written_gb:.1f}; disks busy {disks_busy:.0%} (at most {busiest_disk:.0%}), seeking {seeking_s:.0f} s
  cores busy {cpu:.0%} ({stolen:.0%} stolen); memory {given_mb:.0f} MB, cache {cache_mb:.0f}, agent {own_mb:.0f} and \
{own_cpu_s:.1f} s"""
SEEK_FIGURES = ("bytes", "seeks", "seek_s")


def name_shares(shares):
    return ", ".join(f"{name.replace('_', ' ')} {share:.0%}" for name, share in shares.items() if share >= 0.01)


def each_disk(host):
    return zip(host["disks"], host["seeks"]) if host.get("seeks") else []


def list_seeks(hosts):
    """Each line has the mean of the workers, and the disk that was busiest."""
    disks = [(counts["busy_s"], kinds) for host in hosts for counts, kinds in each_disk(host)]
    busiest = max(disks, key=lambda disk: disk[0], default=(0, {}))[1]

    def add_up(each, kind, parts):
        size, seeks, seek_s = (sum(kinds.get(kind, {}).get(key, 0) for kinds in each) / parts for key in SEEK_FIGURES)
        return f"{size / 1e6:.0f} MB, {seeks:.0f} seeks in {seek_s:.1f} s"

    every = [kinds for _, kinds in disks]
    for kind in sorted({kind for kinds in every for kind in kinds}):
        yield f"\n  {kind}: {add_up(every, kind, len(hosts))}; the busiest disk {add_up([busiest], kind, 1)}"


def name_failure(fetch, job):
    """Causes that differ only in their numbers get one name."""
    if fetch["to_ms"] > job["end_ms"]:
        # A killed copy of a task had asked for a shuffle that Spark has since deleted.
        return "after the job had ended"
    innermost = fetch["failure"].splitlines()[0].rpartition("]: ")[2]
    return "with " + re.sub(r"\d+", "N", innermost)[:100]


def list_failed_fetches(jobs):
    """The two commonest causes."""
    causes = Counter(name_failure(fetch, job) for job in jobs for fetch in job.get("fetches", [])
                     if fetch.get("failure"))
    return (f"\n  {count} failed {cause}" for cause, count in causes.most_common(2))


def conditions_of(record):
    return record["conditions"]["name"] if record.get("conditions") else None


def name_work(record):
    return " under ".join(filter(None, [record["work"], conditions_of(record)]))


def describe_uplinks(record, seconds):
    uplinks = record["uplinks"]
    full_bytes = record["conditions"]["network"]["uplink_mbit_s"] * 1e6 / 8 * seconds
    sent = [size for name, size in uplinks.items() if ">" in name]
    # Each byte goes up one link and down another.
    crossed = max(1, sum(sent) / 2)
    return (f"\n  uplinks carried {crossed / 1e9:.1f} GB, {uplinks['steered_bytes'] / crossed:.0%} of it steered, at"
            f" {min(sent) / full_bytes:.0%} to {max(sent) / full_bytes:.0%} of their rate; {uplinks['drops']} drops")


def list_site(record, seconds):
    each = ("/".join(f"{disk['busy_s'] / seconds:.0%}" for disk in host["disks"]) for host in record["hosts"])
    free = min(sample.get("least_free", 1) for host in record["hosts"] for sample in host["samples"])
    yield f"\n  each disk busy: {' '.join(each)}; the fullest had {free:.0%} free"
    if record["uplinks"]:
        yield describe_uplinks(record, seconds)
    for planned in record["planned_events"]:
        has_happened = any(planned.items() <= event.items() for event in record["events"])
        yield f"\n  {Event(**planned)}{'' if has_happened else ' did not happen, since the run was over'}"


def describe(record):
    figures = measure(record)
    doing, blocks = (name_shares(figures.get(key, {})) for key in ("activities", "block_sizes"))
    text = ((NIGHT if is_night(record) else SHUFFLE) + HOSTS).format(doing=doing, blocks=blocks, **figures)
    known = f" (knows {record['nights_known']} nights)" if record["nights_known"] else ""
    site = "".join(list_site(record, figures["whole"])) if record.get("conditions") else ""
    faults = f"\n  FAULTS: {', '.join(figures['faults'])}" if figures["faults"] else ""
    seeks = "".join(list_seeks(record["hosts"]))
    failures = "".join(list_failed_fetches(record["jobs"]))
    failures += "".join(f"\n  {line}" for line in slow_fetches.lines(record))
    return f"{name_work(record)} {record['contender']}{known}: {text}{site}{seeks}{failures}{faults}"


def summarize(record):
    """What --json prints."""
    figures = measure(record)
    seconds = {"makespan_s": "seconds", "mean_job_s": "mean_job", "tiny_jobs_s": "tiny", "bound_s": "floor"}
    return {
        "work": record["work"],
        "conditions": conditions_of(record),
        "contender": record["contender"],
        **{key: round(figures[name], 2) if name in figures else None for key, name in seconds.items()},
        "faults": figures["faults"],
    }


def list_jobs(record):
    yield "| Job | Application | From | Seconds | Tables read, GB | Shuffled | Written | Blocks, kB | Tasks' time |"
    yield "|---" * 9 + "|"
    for job in sorted(record["jobs"], key=lambda job: job["start_ms"]):
        sizes = [f"{total([job], key) / 1e9:.2f}" for key in ("table_read_bytes", "read_bytes", "table_written_bytes")]
        block_kb = total([job], "read_bytes") / max(1, total([job], "read_blocks")) / 1000
        times = [f"{(job['start_ms'] - job['night_ms']) / 1000:.1f}", f"{seconds_of(job):.1f}"]
        name = job["name"] if job["answer"] == "right" else f"{job['name']} ({job['answer']})"
        cells = [name, job["application"], *times, *sizes, f"{block_kb:.0f}", name_shares(activities([job]))]
        yield f"| {' | '.join(cells)} |"


def tabulate(records, columns):
    rows = defaultdict(list)
    for record in records:
        rows[name_work(record), record["contender"]].append(measure(record))
    yield f"\n| Work | Contender | Each run | {' | '.join(columns)} |\n" + "|---" * (3 + len(columns)) + "|"
    for (work, contender), runs in rows.items():
        each = ", ".join(f"{run['seconds']:.1f}" + "".join(f" ({fault})" for fault in run["faults"]) for run in runs)
        medians = " | ".join(f"{median(run[key] for run in runs):.1f}" for key in columns.values())
        yield f"| {work} | {contender} | {each} | {medians} |"


def print_all(records, with_jobs):
    for record in records:
        print(describe(record))
        if with_jobs and is_night(record):
            print("", *list_jobs(record), "", sep="\n")
    if nights := [record for record in records if is_night(record)]:
        columns = {"Median": "seconds", "Mean job": "mean_job", "Tiny jobs": "tiny", "Slowest 1%": "slow_fetch"}
        print(*tabulate(nights, columns | {"Bound": "floor"}), sep="\n")
    if others := [record for record in records if not is_night(record)]:
        print(*tabulate(others, {"Median": "seconds", "Whole job": "whole", "Floor": "floor"}), sep="\n")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results", nargs="*", type=Path, default=[Path("results.jsonl")], help="default: results.jsonl")
    form = parser.add_mutually_exclusive_group()
    form.add_argument("--jobs", action="store_true", help="also list each night's jobs")
    form.add_argument("--time", action="store_true", help="print only where each night's time went")
    form.add_argument("--json", action="store_true", help="print only each run's main figures, one object a line")
    options = parser.parse_args()
    try:
        records = [json.loads(line) for file in options.results for line in file.read_text().splitlines()]
    except (OSError, ValueError) as error:
        parser.exit(2, f"Could not read the results: {error}\n")
    if options.json:
        for record in records:
            print(json.dumps(summarize(record)))
    elif options.time:
        for record in filter(is_night, records):
            print(f"{name_work(record)}, {record['contender']}", *time_table.lines(record), "", sep="\n")
    else:
        print_all(records, options.jobs)
    return any(measure(record)["faults"] for record in records)


if __name__ == "__main__":
    sys.exit(main())
