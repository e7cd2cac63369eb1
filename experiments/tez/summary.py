#!/usr/bin/env python3
"""summary.py LOG_DIRECTORY...   prints the last DAG's times and counters, from its application master's log."""
import glob
import re
import sys

text = open(max(log for root in sys.argv[1:] for log in glob.glob(root + "/*/*/syslog_dag_*[0-9]"))).read()


def events(kind):
    return [dict(re.findall(r"(\w+)=([^,\n]*)", line)) for line in re.findall(rf"Event:{kind}\].*", text)]


dag, vertices = events("DAG_FINISHED")[-1], events("VERTEX_FINISHED")
maps_end = max(int(vertex["finishTime"]) for vertex in vertices if vertex["vertexName"].startswith("Map"))
counters = {}
for root in sys.argv[1:]:
    for log in glob.glob(root + "/*/*/syslog_attempt_*"):
        for name, value in dict(re.findall(r"(\w+)=(\d+)", "".join(re.findall("Final Counters.*", open(log).read())))[::-1]).items():
            counters[name] = counters.get(name, 0) + int(value)
failed = sum(counters.get(name, 0) for name in ("NUM_FAILED_SHUFFLE_INPUTS", "IO_ERROR", "CONNECTION"))
lost = sum(attempt["status"] != "SUCCEEDED" for attempt in events("TASK_ATTEMPT_FINISHED"))
print(f"{int(dag['timeTaken']) / 1e3:.1f} s, {(int(dag['finishTime']) - maps_end) / 1e3:.1f} after the maps,",
      f"{counters['SHUFFLE_BYTES'] / 1e6:.0f} MB shuffled, {counters['SHUFFLE_BYTES_DISK_DIRECT'] / 1e6:.0f} local,",
      f"{failed} fetches failed, {lost} tasks lost", end="")
