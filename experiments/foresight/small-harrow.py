"""Writes a night of Harrow's shape for 7 of its 60 racks: python3 small-harrow.py sim-harrow.yaml SEED > FILE.

It draws whole pipelines until each host has its usual load. Each job keeps a third of its tasks and bytes, with a steeper
skew that keeps its largest reducer as large. A twenty-fifth of the fetches is left to simulate.
"""
import random, re, sys
PARTS, RACKS = 3, 7
number = lambda job, key: float(re.search(rf"\b{key}: ([\d.]+)", job)[1])
top_share = lambda tasks, skew: 1 / sum(rank ** -skew for rank in range(1, tasks + 1))
def shrink(job):
    values = {key: max(2, round(number(job, key) / PARTS)) for key in ("shuffle", "maps", "reducers")}
    wanted = PARTS * top_share(int(number(job, "reducers")), number(job, "partition_skew"))
    values["partition_skew"] = min((step / 50 for step in range(100)), key=lambda s: abs(top_share(values["reducers"], s) - wanted))
    for key, value in values.items(): job = re.sub(rf"\b{key}: [\d.]+", f"{key}: {value}", job)
    return re.sub(r"_racks: \[(.*?)\]", lambda m: f"_racks: {[r for r in range(RACKS) if str(r * 60 // RACKS) in m[1].split(', ')]}", job)
jobs = [line for line in open(sys.argv[1]) if line.startswith("  - {")]
pipelines, roots = {}, {}
for job in jobs:
    name, *after = re.findall(r"job\d+", job)
    roots[name] = roots[after[0]] if after else name
    pipelines.setdefault(roots[name], []).append(job)
print(f"name: small-harrow\nseed: {sys.argv[2]}\ncluster: {{racks: {RACKS}, hosts_per_rack: 40}}\njobs:")
room = sum(number(job, "shuffle") for job in jobs) * PARTS * RACKS / 60
for pipeline in random.Random(sys.argv[2]).sample(list(pipelines.values()), len(pipelines)):
    if room > 0: print(*map(shrink, pipeline), sep="", end="")
    room -= sum(number(job, "shuffle") for job in pipeline)
