#!/usr/bin/env python3
"""Simulates nights under variants: sweep.py SEEDS NIGHT.yaml,... VARIANT...

A variant is a list of JVM properties and options of `simulate`, such as "-Dlive=1 --scheduler assignments=false".
Prints each seed's makespan, their mean, the mean job time and the moves, and fails unless every byte arrived.
"""
import concurrent.futures
import json
import os
import pathlib
import statistics
import subprocess
import sys
import tempfile


def simulate(night, variant, seed):
    properties = [word for word in variant.split() if word.startswith("-D")]
    options = [word for word in variant.split() if word not in properties]
    if "--policy" not in options:
        options += ["--policy", "foreflow"]
    java = " ".join([os.environ.get("FOREFLOW_JAVA_OPTS", ""), *properties])
    with tempfile.TemporaryDirectory() as out:
        subprocess.run(
            [os.environ.get("FOREFLOW", "./foreflow"), "simulate", night, "--seed", seed, "--threads", "1", "--out", out, *options],
            env=os.environ | {"FOREFLOW_JAVA_OPTS": java}, stdout=subprocess.DEVNULL, check=True)
        run = json.loads(pathlib.Path(out, "report.json").read_text())["runs"][0]
    assert run["bytes_verified"] == run["bytes_expected"] and not run["jobs_failed"], (night, variant, seed)
    return run


seeds, nights, variants = sys.argv[1].split(","), sys.argv[2].split(","), sys.argv[3:]
with concurrent.futures.ThreadPoolExecutor(int(os.environ.get("JOBS", 8))) as pool:
    cells = [(night, variant, [pool.submit(simulate, night, variant, seed) for seed in seeds]) for night in nights for variant in variants]
    for night, variant, futures in cells:
        runs = [future.result() for future in futures]
        makespan, job, moves = (statistics.mean(run[key] for run in runs) for key in ("makespan_s", "job_mean_s", "moves"))
        each = " ".join(f"{run['makespan_s']:.1f}" for run in runs)
        print(f"{pathlib.Path(night).stem} | {variant} | {each} | {makespan:.1f} | job {job:.1f} | moves {moves:.0f}", flush=True)
