"""evenness.py RESULTS says how evenly the last large shuffle of each night lay on the disks, and what tasks did."""
import json
import sys
from collections import Counter
from statistics import mean, pstdev


def end_ms(stage):
    return max(task["to_ms"] for task in stage["done"])


def free_at(host, ms):
    return min(host["samples"], key=lambda sample: abs(sample["ms"] - ms))["each_free"]


for run in map(json.loads, open(sys.argv[1])):
    jobs = {job["name"]: job for job in run["jobs"]}
    maps = max(jobs["training_set"]["stages"], key=lambda stage: stage["written_bytes"])
    hosts = [[before - after for before, after in zip(free_at(host, maps["from_ms"]), free_at(host, end_ms(maps)))]
             for host in run["hosts"]]
    disks = sum(hosts, [])
    seconds = sum((Counter(job["task_seconds"]) for job in run["jobs"]), Counter())
    chain = [round((end_ms(stage) - stage["from_ms"]) / 1000, 1)
             for name in ("clicks_clean", "sessions", "training_set") for stage in jobs[name]["stages"]
             if stage["read_bytes"] + stage["written_bytes"] > 1e9]
    print(run["contender"], f"fullest {max(disks) / mean(disks):.2f}",
          f"spread {mean(pstdev(host) / mean(host) for host in hosts):.2f}", "chain", *chain,
          *(f"{name} {seconds[name]:.0f}" for name in ("table_read", "shuffle_read", "table_write")))
