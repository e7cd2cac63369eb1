#!/usr/bin/env python3
"""usage: scenarios.py OUT NAME...  Plays and checks the lab's fault scenarios, and notes the machine's stalls."""
import subprocess
import sys
import time
from pathlib import Path

COMMANDS = {"faults": "run", "relay-faults": "run", "spark-faults": "demo", "hadoop-faults": "demo --framework hadoop"}

out = Path(sys.argv[1])
out.mkdir(parents=True, exist_ok=True)
for name in sys.argv[2:]:
    script = (f"ip link set lo up; ./foreflow {COMMANDS[name]} scenarios/{name}.yaml --policy foreflow"
              f" --out {out / name}; played=$?; ./foreflow check {out / name} && exit $played")
    with open(out / f"{name}.log", "w") as log, open(out / f"{name}.stalls", "w") as stalls:
        lab = subprocess.Popen(["unshare", "--net", "sh", "-c", script], stdout=log, stderr=log)
        before = time.time()
        while lab.poll() is None:
            time.sleep(0.005)
            if (now := time.time()) - before > 0.02:
                print(f"{before:.3f} {now - before:.3f}", file=stalls)
            before = now
    print(name, "exited with", lab.returncode, flush=True)
