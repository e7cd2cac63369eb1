#!/usr/bin/env python3
"""Has agents join three controllers, kills a third of them, and counts what that cost the others.

    churn.py DIRECTORY [NEW_HOSTS]

Run it from a built checkout. Every node is a process on a loopback address of its own.
"""
import os
import re
import subprocess
import sys
import time
from pathlib import Path

FOREFLOW = str(Path(__file__).resolve().parents[2] / "foreflow")
CONTROLLERS = ["127.77.0.1", "127.77.0.2", "127.77.0.3"]
FIRST_HOSTS = 3
work = Path(sys.argv[1]).resolve()
new_hosts = int(sys.argv[2]) if len(sys.argv) > 2 else 100
site = work / "site"
nodes = {}


def foreflow(*arguments):
    return subprocess.run([FOREFLOW, *map(str, arguments)], check=True, text=True, stdout=subprocess.PIPE).stdout


def start(kind, name, address):
    """One machine forces the addresses and directories apart. Nothing else differs."""
    text = (site / kind / f"{kind}.yaml").read_text().replace("0.0.0.0", address)
    text = text.replace(f"/var/lib/foreflow-{kind}", str(work / name))
    if kind == "agent":
        text += f"hook: {work / name}-hook\n"
    else:
        text = text.replace("replica:", f"replica:\n  id: {CONTROLLERS.index(address)}")
        text = text.replace("authority.key}", "authority.key, retire_after: 15s}")
    settings = site / kind / f"{name}.yaml"
    settings.write_text(text)
    with open(work / f"{name}.log", "a") as log:
        # Linux shares the processor by session, so a controller in this one would wait behind every agent.
        nodes[name] = subprocess.Popen([FOREFLOW, kind, "--config", settings], stdout=log, stderr=log,
                                       start_new_session=kind == "controller",
                                       env=dict(os.environ, FOREFLOW_NAME=name, FOREFLOW_ADDRESS=address))


def count(name, words):
    return (work / f"{name}.log").read_text().count(words)


def until(condition):
    deadline = time.time() + 120
    while not condition():
        if time.time() > deadline:
            sys.exit(f"Timed out; see {work}")
        time.sleep(0.2)


def join(numbers):
    began = time.time()
    for number in numbers:
        start("agent", f"h{number}", f"127.77.1.{number + 1}")
    until(lambda: all(count(f"h{number}", "Guided by") for number in numbers))
    return time.time() - began


def megabytes():
    files = [Path(f"/proc/{nodes[address].pid}/smaps_rollup").read_text() for address in CONTROLLERS]
    return [int(re.search(r"Pss: +(\d+)", text)[1]) * 1024 // 1000000 for text in files]


def run():
    for address in CONTROLLERS:
        start("controller", address, address)
    until(lambda: all(count(address, "takes agents") for address in CONTROLLERS))
    join(range(FIRST_HOSTS))
    time.sleep(5)
    small = megabytes()
    gone, waits, began = [], [], time.time()
    for first in range(FIRST_HOSTS, FIRST_HOSTS + new_hosts, 3):
        wave = range(first, min(first + 3, FIRST_HOSTS + new_hosts))
        waits.append(join(wave))
        for number in wave[2:]:
            gone.append(f"h{number}")
            nodes[gone[-1]].kill()
    until(lambda: sum(count(address, "is retired") for address in CONTROLLERS) >= len(gone))
    others = [name for name in nodes if name not in gone + CONTROLLERS]
    roster = foreflow("hosts", "--config", site / "agent/agent.yaml", "--certs", site)
    lapses = sum(count(name, "has lapsed") for name in others)
    seconds = time.time() - began
    # A busy machine ends leases by itself, so the same is counted while no host comes or goes.
    time.sleep(seconds / 2)
    later = sum(count(name, "has lapsed") for name in others) - lapses
    print(f"serving {roster.count('serving')}, retired {roster.count('retired')},",
          f"lapses {lapses} in {seconds:.0f} s and {later} in half as long at rest,",
          f"second sessions {sum(count(name, 'Guided by') - 1 for name in others)},",
          f"start to lease {sorted(waits)[len(waits) // 2]:.1f} s (at most {max(waits):.1f}),",
          f"controllers' MB {small} and then {megabytes()}")


if __name__ == "__main__":
    for folder in ("conf", "disk", "work"):
        (work / folder).mkdir(parents=True)
    (work / "conf/spark-env.sh").write_text(f"SPARK_LOCAL_DIRS={work}/disk\n")
    foreflow("init", site, "--controllers", ",".join(CONTROLLERS), "--framework-conf", work / "conf")
    try:
        run()
    finally:
        for node in nodes.values():
            node.kill()
