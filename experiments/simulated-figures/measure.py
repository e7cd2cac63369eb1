#!/usr/bin/env python3
"""Simulates the nights behind docs/performance, and prints their tables: measure.py DIR PART...

Each run leaves its report in DIR, and is not repeated. JOBS says how many run at once, and THREADS how many threads a night
of 2,400 hosts gets. With JOBS=0 it runs nothing, and prints what DIR has. SEEDS lists the seeds,
FOREFLOW names the command, and TRACE the Facebook trace.
"""
import hashlib
import json
import math
import os
import re
import runpy
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import geometric_mean, mean, median

ROOT = Path(__file__).resolve().parents[2]
FOREFLOW = os.environ.get("FOREFLOW", str(ROOT / "foreflow"))
JOBS = int(os.environ.get("JOBS", 8))
OUT = Path(sys.argv[1]).resolve()
SEEDS = [int(seed) for seed in os.environ.get("SEEDS", "1,2,3").split(",")]
wanted = {}


def scenario(name, memory=None, controller=True):
    text = name if "\n" in name else (ROOT / "scenarios" / f"{name}.yaml").read_text()
    if memory:
        text = text.replace("cluster: {", f"cluster: {{agent_memory: {memory}, ", 1)
    if not controller:  # The events come last in these files.
        text += ("" if "\nevents:" in text else "events:\n") + "  - {at: 0s, kill: controllers}\n"
    return text


class Missing(dict):
    def __missing__(self, key):
        return math.nan


def run(text, policy="foreflow", options="", seed=None, rules=None):
    """The run's report, or else blanks, and then it is wanted."""
    arguments = ["--policy", policy, *options.split(), *(["--seed", str(seed)] if seed else [])]
    directory = OUT / hashlib.sha1(repr((text, arguments, rules)).encode()).hexdigest()[:12]
    if (directory / "seconds").exists():
        report = json.loads((directory / "report.json").read_text())["runs"][0]
        report["failed"] = bool(report["jobs_failed"]) or report["bytes_verified"] != report["bytes_expected"]
        if report["failed"] or report["makespan_s"] < report["bound_s"]:
            print(f"FAILED OR UNDER ITS BOUND: {directory} {arguments}")
        return report | {"seconds": (directory / "seconds").read_text()}
    wanted[directory] = text, arguments, rules
    return Missing()


def simulate(directory):
    text, arguments, rules = wanted[directory]
    directory.mkdir(parents=True, exist_ok=True)
    (directory / "night.yaml").write_text(text)
    if rules:
        (directory / "rules.yaml").write_text(f"jobs: [{rules}]")
        arguments = arguments + ["--job-rules", "rules.yaml"]
    threads = os.environ.get("THREADS", "4") if "name: sim-harrow" in text else "1"
    began = time.time()
    with open(directory / "log", "w") as log:
        process = subprocess.Popen([FOREFLOW, "simulate", "night.yaml", "--out", ".", "--threads", threads, *arguments],
                                   cwd=directory, stdout=log, stderr=log)
        usage = os.wait4(process.pid, 0)[2]
    if (directory / "report.json").exists():
        (directory / "report.html").unlink()
        (directory / "seconds").write_text(f"{time.time() - began:.0f} s, {usage.ru_utime + usage.ru_stime:.0f} s of a processor")


def number(value):
    return f"{value:.1f}" if value < 20 else f"{value:,.0f}"


def over(runs, key, average):
    values = [each[key] for each in runs]
    return math.nan if any(map(math.isnan, values)) else average(values)


def pair(runs, average=median):
    return f"{number(over(runs, 'makespan_s', average))} / {number(over(runs, 'job_mean_s', average))}"


def row(*cells):
    print("| " + " | ".join(map(str, cells)) + " |")


def harrow(policy="foreflow", memory=None):
    it = run(scenario("sim-harrow", memory), policy)
    row(policy, memory, pair([it]), number(it["fetch_wait_max_s"]), it["fetch_timeouts"], it["bound_s"], it["seconds"])


def harrow_local():
    harrow("local")


def harrow_16gb():
    harrow(memory="16GB")


def makespan():
    for name in ("sim-240 sim-240-2-disks sim-240-12-disks sim-240-gentle-disks sim-240-1gbit sim-240-degraded sim-storm lab-night "
                 "lab-degraded flash tiny-jobs early-reducers small-rule-table slow-disks knee-2 knee-8 few-slots shifting-load").split():
        local, adaptive, varys, ours = ([run(scenario(name), policy, seed=seed) for seed in SEEDS]
                                        for policy in ("local", "local-adaptive", "varys", "foreflow"))
        saved = (f"{1 - over(ours, key, median) / over(local, key, median):.0%}" for key in ("makespan_s", "job_mean_s"))
        row(f"`{name}`", number(over(ours, "bound_s", median)), pair(local), pair(adaptive), pair(varys), f"**{pair(ours)}**",
            number(over(ours, "makespan_s", max)), " / ".join(saved),
            f"{number(over(ours, 'fetch_wait_max_s', max))} ({number(over(local, 'fetch_wait_max_s', max))})")


def waves():
    # This is `local-readahead` with another length, which only the policy `foreflow` takes from the command line.
    fixed = "--scheduler streams_per_disk={},announce=nothing,alone=plain,read_ahead=false,fixed_read_ahead=32MB"
    columns = [[], [], [], []]
    for name in (f"waves-{letter}" for letter in "abcdef"):
        knee = re.search(r"knee: (\d+)", scenario(name))
        cells = [[run(*way, seed=seed) for seed in SEEDS] for way in (
            (scenario(name), "local"), (scenario(name),),
            (scenario(name, "16GB", controller=False), "foreflow", fixed.format(knee[1] if knee else 4)), (scenario(name, "16GB"),))]
        row(f"`{name}`", number(over(cells[0], "bound_s", geometric_mean)), *(pair(cell, geometric_mean) for cell in cells))
        columns = [column + cell for column, cell in zip(columns, cells)]
    row("All", number(over(columns[0], "bound_s", geometric_mean)), *(f"**{pair(cell, geometric_mean)}**" for cell in columns))
    print("Makespans:", *(f"{over(column, 'makespan_s', geometric_mean):.1f}" for column in columns))
    print(f"Read in vain at 1 GB: {over(columns[1], 'read_ahead_unused_bytes', sum) / over(columns[1], 'bytes_expected', sum):.1%}")


def large():
    subprocess.run([ROOT / "experiments/gang-order/nights.py", OUT], check=True)
    for file in sorted(OUT.glob("large-*.yaml")):
        runs = run(file.read_text(), "local"), run(file.read_text()), run(scenario(file.read_text(), "16GB"))
        row(f"`{file.stem}`", number(runs[0]["bound_s"]), *(pair([each]) for each in runs))


def twelve():
    for name in "sim-tiny-blocks", "sim-many-jobs":
        runs = [run(scenario(name), policy) for policy in ("stock", "local", "local-readahead", "foreflow")]
        row(f"`{name}`", number(runs[0]["bound_s"]), *(pair([each]) for each in runs))


def warehouse():
    for policy in "stock", "foreflow":
        runs = [run(scenario("sim-warehouse"), policy, seed=seed) for seed in (1, 2, 3)]
        keys = "makespan_s", "job_mean_s", "disk_read_bytes", "disk_written_bytes", "disk_seeking_s"
        row(policy, *(f"{key} {over(runs, key, mean):.4g}" for key in keys))


def small():
    for name, memory in (("lab-small-blocks", None), ("lab-small-blocks", "256MB"), ("lab-small-blocks", "64MB"),
                         ("small-blocks-mixed", None), ("sim-240-small-blocks", None), ("lab-waves", None)):
        runs = [run(scenario(name, memory), policy) for policy in ("local", "local-readahead", "foreflow")]
        row(f"`{name}`", memory or "1GB", *(f"{each['makespan_s']:.1f}" for each in runs), runs[2]["seconds"])


def single():
    draw = runpy.run_path(str(ROOT / "experiments/single-jobs/sweep.py"))["scenario"]
    ratios = {}
    for seed in range(1000, 1200):
        *baselines, ours = (run(draw(seed), policy) for policy in ("stock", "local", "local-readahead", "foreflow"))
        if all([*baselines, ours]):
            ratios[seed] = ours["makespan_s"] / min(each["makespan_s"] for each in baselines if not each["failed"])
    if ratios:
        print(f"{len(ratios)} jobs: geometric mean {geometric_mean(ratios.values()):.3f}, worst {max(ratios.values()):.3f}; over 3% behind:",
              [seed for seed, ratio in ratios.items() if ratio > 1.03])


def parts(names="sim-240 sim-240-1gbit sim-240-degraded waves-c fast-25g fast-100g fast-40g-weak", seeds=SEEDS):
    """All but the classes, which need a patch: see experiments/what-each-part-earns."""
    def means(options="", controller=True):
        nights = ([run(scenario(name, controller=controller), options=options, seed=seed) for seed in seeds] for name in names.split())
        return [(over(runs, "makespan_s", mean), over(runs, "job_mean_s", mean)) for runs in nights]

    whole = means()
    row("None, in seconds", *(f"{night:,.0f} / {job:.0f}" for night, job in whole))
    for part, without in (("The controller", means(controller=False)), ("Prediction", means("--scheduler announce=arrivals")),
                          ("Assignments", means("--scheduler assignments=false")), ("Paths", means("--planner paths=false"))):
        row(part, *(re.sub(r"[+-]0%", "0%", f"{off[0] / on[0] - 1:+.0%} / {off[1] / on[1] - 1:+.0%}") for on, off in zip(whole, without)))


def harrow_parts():
    parts("sim-harrow", [None])


def rules():
    job = "  - {{name: {}, maps: {}, reducers: {}, shuffle: {}, map_time: 1s, reduce_time: 0s{}}}\n".format
    cluster = "cluster: {{racks: {}, hosts_per_rack: 2, disks_per_host: {}, map_slots: 400, reduce_slots: 200}}\njobs:\n".format
    alone = cluster(2, 2) + job("big", 64, 8, "16GB", "")
    rivals = alone + job("other", 64, 8, "14GB", ", count: 8")
    flood, trickle = (alone + job("other", 32, 4, "2500MB", f", count: 60, every: {every}") for every in ("0s", "2s"))
    fine = cluster(1, 1) + job("big", 60, 40, "1GB", ", submit: 1s")
    crowd = fine + job("other", 60, 40, "900MB", ", count: 8")
    tenant = "{{match: other*, tenant: flood, {}}}".format
    for label, night, rule in (
            ("alone", alone, None), ("rivals", rivals, None), ("", rivals, "{match: big, priority: 1}"),
            ("", rivals, "{match: big, deadline: 30s}"), ("", rivals, "{match: big, deadline: 100s}"),
            ("at once", flood, None), ("", flood, tenant("priority: 100")),
            ("every 2 s", trickle, None), ("", trickle, tenant("priority: 100")), ("", trickle, tenant("deadline: 1s")),
            ("small blocks", fine, None), ("beside eight", crowd, None), ("", crowd, "{match: big, priority: 1}")):
        runs = [run(night, seed=seed, rules=rule) for seed in range(1, 7)]
        row(label, rule, ", ".join(f"{each['jobs'][0]['end_s']:.0f}" for each in runs if each),
            ", ".join(f"{each['makespan_s']:.1f}" for each in runs))


def approximations():
    for name in "sim-240-1gbit", "sim-240-12-disks":
        for policy in "stock", "local", "varys", "foreflow":
            runs = [run(scenario(name), policy, options, 1) for options in ("", "--tolerance 0.1ms", "--zones 6")]
            row(f"`{name}`", f"`{policy}`", *(f"{each['makespan_s']:,.0f} / {each['job_mean_s']:.1f}" for each in runs))
    print("sim-240:", run(scenario("sim-240"), seed=1)["seconds"])


def replayed():
    for name, policies in (("lab-night", "stock local foreflow"), ("lab-degraded", "local local-adaptive foreflow")):
        row(name, *(f"{policy} {run(scenario(name), policy, seed=1)['makespan_s']:.1f}" for policy in policies.split()))
    ends = [run(scenario("lab-degraded"), options=f"--controller-latency {latency}ms --tolerance {tolerance}ms", seed=1)["makespan_s"]
            for latency in (8, 9, 10, 11, 12, 13) for tolerance in (.8, .9, 1, 1.1)]
    print(f"lab-degraded, 24 runs: median {median(ends):.1f}, from {min(ends):.1f} to {max(ends):.1f}")
    healthy = re.sub(r"(?ms)^events:.*?(?=^\w|\Z)", "", scenario("two-hundred-hosts"))
    row("two-hundred-hosts", *(pair([run(healthy, policy)]) for policy in ("local", "foreflow")))


def trace():
    night = subprocess.check_output([FOREFLOW, "import", os.environ["TRACE"]], text=True, stderr=subprocess.DEVNULL)
    for policy in "stock", "varys", "foreflow":
        it = run(night, policy)
        row(policy, *(f"{it[key]:,.1f}" for key in ("job_mean_s", "makespan_s", "fetch_wait_max_s", "fetch_timeouts", "maps_rerun", "bound_s")),
            it["seconds"])


def show():
    for part in sys.argv[2:]:
        print(f"\n{part}")
        globals()[part]()


OUT.mkdir(parents=True, exist_ok=True)
show()
if JOBS and wanted:
    print(f"\nSimulating {len(wanted)} runs", flush=True)
    with ThreadPoolExecutor(JOBS) as pool:
        list(pool.map(simulate, list(wanted)))
    show()
