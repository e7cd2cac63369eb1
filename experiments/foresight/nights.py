"""Writes a warehouse night as it recurs: python3 nights.py BASE.yaml DIR [COUNT].

DIR/0.yaml to 3.yaml, or COUNT files, each have other task placements, sizes that drift by 10 to 20%, and a tenth of the jobs missing or
new. DIR/rewired.yaml is the last night with its names dealt out afresh, and half of them changed.
"""
import random, re, sys
text = open(sys.argv[1]).read()
head, jobs = text[:text.index("jobs:\n") + 6], re.findall(r"(?m)^  - (\{.*\})$", text)
name = lambda job: re.search(r"name: (\w+)", job)[1]
def after(job):
    found = re.search(r"after: \[(.*?)\]", job)
    return found[1].split(", ") if found else []
for night in range(int(sys.argv[3]) if len(sys.argv) > 3 else 4):
    d = random.Random(f"{head}{night}")
    gone = {name(job): after(job) for job in d.sample(jobs, len(jobs) // 20)}
    new = {name(job): f"new{night}x{name(job)}" for job in d.sample(jobs, len(jobs) // 20)}
    standing = lambda names: sorted({kept for n in names for kept in (standing(gone[n]) if n in gone else [n])})
    lines = []
    for job in jobs:
        if name(job) in gone: continue
        drift = 1 + d.choice([-1, 1]) * d.uniform(0.1, 0.2)
        line = re.sub(r"shuffle: (\d+)MB", lambda m: f"shuffle: {int(int(m[1]) * drift)}MB", job)
        line = re.sub(r"after: \[.*?\]", "after: [" + ", ".join(standing(after(job))) + "]", line)
        lines.append("  - " + re.sub(r"job\d+", lambda m: new.get(m[0], m[0]), line) + "\n")
    out = re.sub(r"seed: \d+", f"seed: {d.randrange(1 << 30)}", head) + "".join(lines)
    open(f"{sys.argv[2]}/{night}.yaml", "w").write(out)
names = sorted(set(re.findall(r"\bjob\d+", out)))
dealt = {old: (other if d.random() < 0.5 else "renamed" + other) for old, other in zip(names, d.sample(names, len(names)))}
open(f"{sys.argv[2]}/rewired.yaml", "w").write(re.sub(r"\bjob\d+", lambda m: dealt[m[0]], out))
