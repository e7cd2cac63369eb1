"""Appends the run and wait time of each of the parent's descendants' threads to cpu.jsonl."""
import collections, json, os, re, sys, time
at = time.time()
def read(path):
    try:
        return open(path).read()
    except OSError:
        return ""
children = collections.defaultdict(list)
for pid in filter(str.isdigit, os.listdir("/proc")):
    if stat := read(f"/proc/{pid}/stat"):
        children[stat.rsplit(")")[-1].split()[1]].append(pid)
threads, todo = {}, [str(os.getppid())]
for pid in todo:
    todo += children[pid]
    found = re.search(r"cli\.Main\0(\w+)|\.(CoarseGrainedExecutor|Worker|Master|SparkSubmit)", read(f"/proc/{pid}/cmdline"))
    for tid in os.listdir(f"/proc/{pid}/task") if found else []:
        if times := read(f"/proc/{pid}/task/{tid}/schedstat").split():
            name = re.sub(r"[-\d#]+$", "", read(f"/proc/{pid}/task/{tid}/comm").strip())
            threads[tid] = [found[1] or found[2], name, int(times[0]), int(times[1])]
with open(os.path.join(os.path.dirname(__file__), "cpu.jsonl"), "a") as out:
    print(json.dumps({"when": sys.argv[1], "variant": sys.argv[2], "at": at, "threads": threads}), file=out)
