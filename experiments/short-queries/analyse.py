"""Splits each query's time by Spark's event log. Arguments: the first and last trial to count."""
import collections, glob, json, os, sys
import numpy as np
here = os.path.dirname(os.path.abspath(__file__))
first, last = (int(a) for a in (sys.argv[1:] + ["1", "999"][len(sys.argv) - 1:])[:2])
passes = os.environ.get("PASSES", "pabcdefghij")
snaps = [json.loads(line) for line in open(here + "/cpu.jsonl")]
trials = list(zip(snaps[::2], snaps[1::2]))
def trial_at(ms):
    return next((i + 1 for i, (b, e) in enumerate(trials) if b["at"] <= ms / 1e3 <= e["at"]), 0)
def covered(spans):
    total = end = 0
    for a, b in sorted(spans):
        total += max(0, b - max(a, end)); end = max(end, b)
    return total
runs, of_stage, of_sql = collections.defaultdict(lambda: collections.defaultdict(list)), {}, {}
for line in open(glob.glob(here + "/events/*")[0]):
    if not line.endswith("\n") or "AdaptiveExec" in line[:99] or "TaskStart" in line[:50]:
        continue
    e = json.loads(line); kind = e["Event"]
    if kind.endswith("SQLExecutionStart"):
        of_sql[e["executionId"]] = run = runs[trial_at(e["time"]), e.get("jobGroupId")]
        run["sql"].append(e["time"])
    elif kind.endswith("SQLExecutionEnd"):
        of_sql[e["executionId"]]["sql"].append(e["time"])
    elif kind.endswith("JobStart"):
        run = of_sql.get(int(e["Properties"].get("spark.sql.execution.id", -1)), runs[0, None])
        of_stage.update({stage: run for stage in e["Stage IDs"]})
    elif kind.endswith("TaskEnd") and "Task Metrics" in e:
        run, info, m = of_stage[e["Stage ID"]], e["Task Info"], e["Task Metrics"]
        r = m["Shuffle Read Metrics"]; span = info["Launch Time"], info["Finish Time"]
        run["tasks"].append(span)
        if r["Remote Blocks Fetched"] + r["Local Blocks Fetched"]:
            run["reduce"].append(span)
        run["wait"].append(r["Fetch Wait Time"]); run["blocks"].append(r["Remote Blocks Fetched"])
        run["kB"].append(r["Remote Bytes Read"] / 1e3)
        run["cpu"].append((m["Executor CPU Time"] + m["Executor Deserialize CPU Time"]) / 1e6)
rows = collections.defaultdict(lambda: collections.defaultdict(list))
for (trial, group), r in runs.items():
    if first <= trial <= last and group and group[-1] in passes:
        total, tasks, reduce = max(r["sql"]) - min(r["sql"]), covered(r["tasks"]), covered(r["reduce"])
        row = [total, total - tasks, tasks - reduce, reduce] + [sum(r[k]) for k in ("wait", "cpu", "blocks", "kB")]
        rows["first" if "warm" in group else group.split("-")[1], trials[trial - 1][0]["variant"]][trial].append(row)
for (query, variant), by in list(rows.items()):
    for trial, found in by.items() if query != "first" else []:
        four = rows["sum", variant][trial]
        four[:] = [sum(four) + np.mean(found, 0)]
print(" " * 29 + "trials  median    se    mean  driver   scans  reduce    wait     cpu  blocks      kB")
for (query, variant), by in sorted(rows.items()):
    every = np.array(sum(by.values(), [])); means = [np.mean([r[0] for r in v]) for v in by.values()]
    print(f"{query:6}{variant:24}{len(by):5}{np.median(every[:, 0]):8.0f}{np.std(means) / max(1, len(by) - 1) ** .5:6.0f}"
          + "".join(f"{x:8.0f}" for x in every.mean(0)))
cpu = collections.defaultdict(list)
for b, e in trials[first - 1:last]:
    used = collections.Counter(seconds=e["at"] - b["at"])
    for tid, (process, name, ran, waited) in e["threads"].items():
        before = b["threads"].get(tid, [0] * 4)
        used[process] += (ran - before[2]) / 1e9
        used["executors waiting"] += (waited - before[3]) / 1e9 * (process == "CoarseGrainedExecutor")
        used[process + "/" + name] += (ran - before[2]) / 1e9 * (process in ("Worker", "controller", "forwarder"))
    cpu[b["variant"]].append(used)
for variant, all in cpu.items():
    mean = {k: np.mean([u[k] for u in all]) for k in all[0]}
    print(variant, [round(u["seconds"], 1) for u in all], {k: round(float(v), 1) for k, v in sorted(mean.items()) if v > .15})
