#!/usr/bin/python3
"""threads.py OUT: appends, every 2 s, the processor seconds of each kind of thread since the last line. Ends on SIGTERM."""
import json, os, re, sys, time
from collections import Counter

PROGRAMS = {"CoarseGrainedExecutorBackend": "executor", "datanode.DataNode": "datanode", "worker.Worker": "service",
            "agent.yaml": "agent", "SparkSubmit": "driver", "namenode": "master", "master.Master": "master",
            "controller.yaml": "controller", "/spindle\0": "spindle", "benchmark.py": "benchmark"}
THREADS = {"C1 Comp|C2 Comp": "jit", "GC Thread|G1 |VM Thread": "gc", "Executor task": "task", "shuffle-": "netty"}


def read(path):
    try:
        with open(path) as file:
            return file.read()
    except OSError:
        return ""


def times(stat):
    fields = stat.rsplit(")", 1)[1].split()
    return int(fields[11]) / 100, int(fields[12]) / 100


last = {}
while True:
    used, blocked = Counter(), Counter()

    def charge(key, stat, kind):
        now, before = times(stat), last.get(key, (0, 0))
        last[key] = now
        used[kind + " user"] += now[0] - before[0]
        used[kind + " system"] += now[1] - before[1]

    for pid in filter(str.isdigit, os.listdir("/proc")):
        command, stat = read(f"/proc/{pid}/cmdline"), read(f"/proc/{pid}/stat")
        program = next((name for text, name in PROGRAMS.items() if text in command and "kit/" in command), None)
        if stat and stat.rsplit(")", 1)[1].split()[1] == "2":
            charge(pid, stat, "kernel " + re.match(r"\d+ \(([a-z]*)", stat)[1])
        elif stat and program:
            charge(pid, stat, program + " all")
            try:
                threads = os.listdir(f"/proc/{pid}/task") if program in ("executor", "agent", "datanode") else []
            except OSError:
                continue
            for thread in threads:
                if stat := read(f"/proc/{pid}/task/{thread}/stat"):
                    name = stat[stat.index("(") + 1:stat.rindex(")")]
                    other = re.sub(r"[-#\d]+$", "", name).replace(" ", "_") if program == "agent" else "other"
                    kind = next((kind for text, kind in THREADS.items() if re.match(text, name)), other)
                    charge((pid, thread), stat, f"{program} {kind}")
                    if ") D " in stat and program != "agent":
                        calls = re.findall(r"] (\w+)", read(f"/proc/{pid}/task/{thread}/stack"))
                        calls = [call for call in calls if not re.match(r"entry_|do_syscall|x64_sys_call", call)] or ["?"]
                        cause = next((call for call in calls if re.search(r"ext4|jbd|dirty|transaction|filemap", call)), calls[0])
                        blocked[f"{program[0]}:{calls[-1].removeprefix('__x64_sys_')}:{cause}"] += 1
    with open(sys.argv[1], "a") as out:
        print(json.dumps([time.time(), +used, blocked]), file=out)
    time.sleep(2)
