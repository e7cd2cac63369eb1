#!/usr/bin/env python3
"""usage: mapreduce.py SEED --out OUT. Runs MapReduce jobs under `foreflow up` for three minutes, with Hadoop's default retries,
while agents are killed and paused and leaders are paused. It keeps the record in OUT."""
import itertools
import json
import os
import random
import re
import signal
import subprocess
import sys
import time
from pathlib import Path

from cluster import HERE, background, now_us, sh, until

DEFAULTS = {"connect.timeout": 180_000, "fetch.retry.enabled": "false", "retry-delay.max.ms": 60_000}
seed, _, out = sys.argv[1:]
random.seed(seed)
sh(f"mkdir -p {out}/records {out}/classes")
os.chdir(out)
record, numbers = open("records/rig.jsonl", "a", buffering=1), itertools.count()


def note(event, **fields):
    record.write(json.dumps({"at_us": now_us(), "node": "rig", "event": event, **fields}) + "\n")


def latest(nodes, event):
    """The last such event, and the process that wrote it."""
    found = [(json.loads(line), int(file.name.split(".")[1])) for file in history.glob(nodes + ".*") for line in open(file)
             if f'"{event}"' in line and line.endswith("\n")]
    return max(found, key=lambda pair: pair[0]["at_us"])


def fault(kind, node, pid, seconds):
    number, began = next(numbers), now_us()
    os.kill(pid, signal.SIGKILL if kind == "kill" else signal.SIGSTOP)
    note("fault_began", fault=number, kind=kind, target=node, nodes=[node], from_us=began)
    time.sleep(seconds)
    note("fault_ended", fault=number)


def host(n, dice):
    time.sleep(dice.uniform(10, 25))
    while time.time() < end:
        kind = dice.choice(["kill", "kill", "pause"])
        fault(kind, f"agent{n}", latest(f"supervisor{n}", "worker_serving")[0]["pid"], 2 if kind == "pause" else 0)
        time.sleep(dice.uniform(16, 22))


def leaders(dice):
    while time.time() < end:
        time.sleep(dice.uniform(3, 8))
        office, pid = latest("controller*", "took_office")
        fault("pause", office["node"], pid, dice.uniform(0.3, 3))
        os.kill(pid, signal.SIGCONT)


def line(name, shape):
    for n in itertools.takewhile(lambda _: time.time() < end, itertools.count()):
        status = subprocess.call(f"{submit} job.jar MapReduceJob {Path.cwd()}/records {name}-{seed}-{n} {shape} 2>>clients.log", shell=True)
        note("application_exited", name=f"{name}-{seed}-{n}", status=status)


options = [f"--conf=mapreduce.reduce.shuffle.{key}={value}" for key, value in DEFAULTS.items()]
lab = subprocess.Popen([HERE / "../../foreflow", "up", HERE / "nights/mapreduce.yaml", "--foreground", "--framework=hadoop", "--state=state", *options],
                       stdout=open("up.log", "w"))
try:
    submit = until(lambda: re.search(r"\S+/hadoop-jar", Path("up.log").read_text()))[0]
    scratch = Path(submit).parents[1]
    history = next(scratch.glob("*/history"))
    sh(f"javac -nowarn -proc:none -cp '{scratch}/hadoop/jars/*' -d classes {HERE}/MapReduceJob.java && jar cf job.jar -C classes .")
    end = time.time() + 180
    threads = [background(line, "large", "8 6 6000000"), background(line, "small", "12 6 500000"), background(leaders, random.Random(random.random()))]
    threads += [background(host, n, random.Random(random.random())) for n in range(4)]
    [thread.join() for thread in threads]
    sh(f"cp -r {history} {scratch}/logs .")
finally:
    lab.terminate()
    lab.wait()
