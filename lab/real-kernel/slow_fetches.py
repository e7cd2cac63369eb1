"""Says what is known of a night's slowest fetch: whose it was, which host served it, and what its agent logged."""

import re
from datetime import datetime

LINE = re.compile(r"(\d{4}-\S+) \[.*?\] (INFO|WARN|ERROR) \S+ - (.*)")
LONG_WAIT = "A fetch has waited"
LINES_MAX = 200
# An agent names a fetch that has waited this long.
SLOW_S = 10


def read_agent_log(file):
    """Its warnings, its errors and its long waits."""
    lines = file.read_text(errors="replace").splitlines() if file.exists() else []
    found = (match.groups() for match in map(LINE.match, lines) if match)
    return [{"ms": round(1000 * datetime.fromisoformat(time).timestamp()), "level": level, "text": text}
            for time, level, text in found if level != "INFO" or text.startswith(LONG_WAIT)][-LINES_MAX:]


def describe_disks(samples):
    first, last = samples[0], samples[-1]
    busy = ((after - before) / (last["ms"] - first["ms"])
            for before, after in zip(first["each_busy_ms"], last["each_busy_ms"]))
    shares = ("/".join(f"{share:.0%}" for share in each) for each in (busy, last["each_free"]))
    return "its disks were {} busy, and {} free".format(*shares)


def lines(record):
    fetches = [(fetch, job) for job in record["jobs"] for fetch in job.get("fetches", [])
               if "host" in fetch and not fetch["failed"] and fetch["to_ms"] - fetch["from_ms"] >= 1000 * SLOW_S]
    if not fetches:
        return
    fetch, job = max(fetches, key=lambda pair: pair[0]["to_ms"] - pair[0]["from_ms"])
    from_s, to_s = ((fetch[key] - job["night_ms"]) / 1000 for key in ("from_ms", "to_ms"))
    lost = "".join(f", which ended as {task['reason']}" for task in job["lost_tasks"] if task["id"] == fetch["task"])
    yield (f"slowest fetch: {fetch['block']} from {fetch['host']}, from {from_s:.0f} to {to_s:.0f} s,"
           f" for task {fetch['task']} of {job['name']}{lost}")
    for host in record["hosts"]:
        if host["name"] == fetch["host"]:
            samples, log = ([each for each in host.get(key, []) if fetch["from_ms"] <= each["ms"] <= fetch["to_ms"]]
                            for key in ("samples", "agent_log"))
            yield from [f"  {describe_disks(samples)}"] if len(samples) > 1 else []
            yield from (f"  its agent, at {(line['ms'] - job['night_ms']) / 1000:.0f} s: {line['text']}"
                        for line in log[-2:])
