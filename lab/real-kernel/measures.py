"""Works a run's figures out from its record."""

from collections import Counter
from statistics import mean

from bounds import needed_bytes, night_bounds_s, total
from works import Mishap

MEMORY_TOLERANCE = 0.1
# The share of a run by which the spindles' backing files may have answered late, on each worker.
LATENESS_MAX = 0.5
# Events after which Spark rightly runs tasks again.
FAIL_TASKS = ("crash", "killed-executor", "stalled-disk")
SCHEDULER_FAILURE = "The scheduler has failed"
BLOCK_SIZES = {"under 40 kB": 40e3, "to 200 kB": 200e3, "to 1 MB": 1e6, "larger": float("inf")}


def is_night(record):
    return "night_ms" in record["jobs"][0]


def last_end_ms(jobs):
    return max(job["end_ms"] for job in jobs if not job.get("is_tiny"))


def shuffle_floor_s(record):
    """A host serves the share of a job's reads that it wrote, and its disks must read that once."""
    served_bytes = Counter()
    for job in record["jobs"]:
        for host, written in job["written_bytes"].items():
            served_bytes[host] += total([job], "read_bytes") * written / max(1, sum(job["written_bytes"].values()))
    return max(served_bytes.values(), default=0) / record["host_mb_s"] / 1e6


def live_bytes(jobs, at_ms):
    """Shuffle data that has been written and not yet read, if each stage goes at an even pace."""
    def done(stage):
        return min(1, max(0, (at_ms - stage["from_ms"]) / max(1, stage["to_ms"] - stage["from_ms"])))

    running = [job for job in jobs if at_ms < job["end_ms"]]
    return sum(max(0, sum(done(s) * (s["written_bytes"] - s["read_bytes"]) for s in job["stages"])) for job in running)


def is_memory_held(samples, memory_mb):
    allowed_mb = mean(sample.get("allowed_mb", memory_mb) for sample in samples)
    return abs(mean(sample["given_mb"] for sample in samples) / allowed_mb - 1) <= MEMORY_TOLERANCE


def find_faults(record, spans, seconds):
    jobs, hosts, events = record["jobs"], record["hosts"], record.get("events", [])
    faults = sorted({job["answer"] for job in jobs} - {"right"})
    if record.get("mishap") == Mishap.WORKER_LOST:
        spans = [span for span, host in zip(spans, hosts) if not host["lost_ms"]]
    elif any(job["failed_tasks"] for job in jobs) and not any(event["kind"] in FAIL_TASKS for event in events):
        faults.append("tasks failed")
    if record["memory_mb"] and not all(is_memory_held(span, record["memory_mb"]) for span in spans):
        faults.append("memory was not held")
    if any(host["spindles"].get("late_s", 0) > LATENESS_MAX * seconds for host in hosts):
        faults.append("spindles were late")
    if record["settings"].get("spark.network.crypto.enabled") == "true":
        if any(host["wire"]["plain_blocks"] or host["wire"]["bytes"] < 1e5 for host in hosts):
            faults.append("not seen to be encrypted")
    if any(host["agent"] or host["lost_ms"] > last_end_ms(jobs) for host in hosts if host.get("lost_ms")):
        faults.append("the mishap missed")
    faults += [f"{event['kind']} failed: {event['error']}" for event in events if "error" in event]
    if record["settings"].get("spark.shuffle.push.enabled") == "true" and not total(jobs, "merged_read_bytes"):
        faults.append("nothing was merged")
    if record.get("has_lost_reporter"):
        faults.append("the routers' reporter ended")
    if record.get("has_agents", not record["contender"].startswith("direct")):
        agents = [host["agent"] for host in hosts if not host.get("lost_ms") and not host.get("is_down")]
        if not all(agents):
            faults.append("an agent did not answer")
        elif record["has_hook"] and not all(agent["hooks"] for agent in agents):
            faults.append("an agent had no hook")
    if any(SCHEDULER_FAILURE in line["text"] for host in hosts for line in host.get("agent_log", [])):
        faults.append("a scheduler failed")
    return faults


def measure(record):
    jobs, hosts = record["jobs"], record["hosts"]
    start_ms = min(job.get("night_ms", job["start_ms"]) for job in jobs)
    end_ms = last_end_ms(jobs)
    from_ms = min(job["middle_ms"] for job in jobs) if record["timed"] == "reduce" else start_ms
    spans = [[s for s in host["samples"] if start_ms <= s["ms"] <= end_ms + 200] for host in hosts]
    whole_ms = end_ms - start_ms

    def growth(key):
        return [span[-1][key] - span[0][key] for span in spans]

    def level(key):
        return mean(sample[key] for span in spans for sample in span)

    needed_read, needed_written = needed_bytes(jobs, record["replicas"])
    figures = {
        "seconds": (end_ms - from_ms) / 1000,
        "whole": whole_ms / 1000,
        "floor": shuffle_floor_s(record),
        "read_gb": sum(growth("read_bytes")) / 1e9,
        "written_gb": sum(growth("written_bytes")) / 1e9,
        "needed_read_gb": needed_read / 1e9,
        "needed_written_gb": needed_written / 1e9,
        "kb_per_read": sum(growth("read_bytes")) / max(1, sum(growth("reads"))) / 1000,
        "disks_busy": mean(growth("busy_ms")) / whole_ms,
        "busiest_disk": max(growth("busy_ms")) / whole_ms,
        "seeking_s": mean(sum(host["spindles"].get(f"{way}_seek_s", 0) for way in ("read", "write")) for host in hosts),
        "cpu": 1 - sum(growth("idle_ticks")) / sum(growth("ticks")),
        "stolen": sum(growth("stolen_ticks")) / sum(growth("ticks")),
        "given_mb": level("given_mb"),
        "cache_mb": level("cache_mb"),
        "own_mb": level("own_mb"),
        "own_cpu_s": mean(max(sample["own_cpu_s"] for sample in span) - span[0]["own_cpu_s"] for span in spans),
        "faults": find_faults(record, spans, whole_ms / 1000),
    }
    return figures | measure_night(record, figures) if is_night(record) else figures


def measure_night(record, figures):
    jobs = record["jobs"]
    bounds_s = night_bounds_s(record, (figures["read_gb"] + figures["written_gb"]) * 1e9)
    tiny_s = [seconds_of(job) for job in jobs if job["is_tiny"]]
    live = max((live_bytes(jobs, stage["to_ms"]) for job in jobs for stage in job["stages"]), default=0)
    return {
        "floor": max(bounds_s.values()),
        "binding": max(bounds_s, key=bounds_s.get),
        "bounds_s": bounds_s,
        "mean_job": mean(seconds_of(job) for job in jobs if not job["is_tiny"]),
        "tiny": mean(tiny_s),
        "slowest_tiny": max(tiny_s),
        "live_per_cache": live / len(record["hosts"]) / (figures["cache_mb"] * 2 ** 20),
        "spilled_gb": total(jobs, "spilled_bytes") / 1e9,
        "activities": activities(jobs),
        "block_sizes": block_sizes(jobs),
        "merged": total(jobs, "merged_read_bytes") / max(1, total(jobs, "read_bytes")),
        "failed_tasks": sum(job["failed_tasks"] for job in jobs),
    } | measure_fetches([fetch for job in jobs for fetch in job.get("fetches", [])])


def measure_fetches(fetches):
    """The times are of those that succeeded. One that fails takes as long as Spark's retries are set to."""
    seconds = sorted((fetch["to_ms"] - fetch["from_ms"]) / 1000 for fetch in fetches if not fetch["failed"]) or [0]
    return {
        "fetches": len(fetches),
        "failed_fetches": sum(fetch["failed"] for fetch in fetches),
        "median_fetch": seconds[len(seconds) // 2],
        "slow_fetch": seconds[len(seconds) * 99 // 100],
        "slowest_fetch": seconds[-1],
    }


def block_sizes(jobs):
    """The share of the shuffles' bytes that stages read in blocks of each mean size."""
    shares = dict.fromkeys(BLOCK_SIZES, 0)
    for stage in (stage for job in jobs for stage in job["stages"] if stage["read_blocks"]):
        size = next(name for name, limit in BLOCK_SIZES.items() if stage["read_bytes"] / stage["read_blocks"] < limit)
        shares[size] += stage["read_bytes"] / max(1, total(jobs, "read_bytes"))
    return shares


def seconds_of(job):
    return (job["end_ms"] - job["start_ms"]) / 1000


def activities(jobs):
    """The share of the tasks' time that went into each, largest first."""
    seconds = sum((Counter(job["task_seconds"]) for job in jobs), Counter())
    return {activity: spent / seconds.total() for activity, spent in seconds.most_common()}
