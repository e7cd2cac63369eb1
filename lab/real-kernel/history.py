"""Stands in for the resource manager whose list of applications a controller reads, and for earlier nights."""

import json
import re
import time

from programs import now_ms

DAY_MS = 86_400_000
NIGHTS_KNOWN = 2
# A controller reads its sources every 2 s.
READ_WITHIN_S = 3


def earlier_nights(results, kind, is_deep=False):
    """The records of the last nights of that shape that a controller saw to their end, newest first, of any seed."""
    records = map(json.loads, results.read_text().splitlines()) if results.exists() else []
    records = [record for record in records if record["work"].startswith("deep-") == is_deep]
    whole = [r for r in records if r.get("learnt") and all(job["answer"] == "right" for job in r["jobs"])]
    return whole[::-1][:NIGHTS_KNOWN if kind == "learned" else 0]


def own_runs(record, start_ms):
    """The runs that the controller saved of a record's own night, as if that had begun at start_ms."""
    began_ms = record["jobs"][0]["night_ms"]
    runs = re.findall(r"(?ms)^runs \{$.*?^}$", record["learnt"])
    own = [run for run in runs if int(re.search(r"start_millis: (\d+)", run)[1]) >= began_ms]
    return re.sub(r"(?<=_millis: )\d+", lambda ms: str(int(ms[0]) - began_ms + start_ms), "\n".join(own) + "\n")


def list_applications(ids, jobs, times):
    """As YARN would, if each application began with its first job and ended with its last."""
    listed = []
    for name, identity in ids.items():
        own = [times.get(job.name, {}) for job in jobs if job.application == name]
        if any(own):
            has_ended = all("end_ms" in job for job in own)
            listed.append({
                "id": identity,
                "name": name,
                "startedTime": min(job["start_ms"] for job in own if job),
                "finishedTime": max(job["end_ms"] for job in own) if has_ended else 0,
                "finalStatus": "SUCCEEDED" if has_ended else "UNDEFINED",
            })
    return {"apps": {"app": listed}}


def replace(file, text):
    """At one stroke, since the controller may be reading."""
    file.with_suffix(".new").write_text(text)
    file.with_suffix(".new").replace(file)


class Listing:
    def __init__(self, home, run, results):
        self.tonight = home / "applications.json"
        self.earlier = home / "runs.txt"
        self.nights = earlier_nights(results, run.contender.kind, run.work.is_deep)
        self.nights_known = len(self.nights)
        self.show({}, [], {})
        replace(self.earlier, "")

    def settings(self):
        """The controller's section `jobs`. Its night began a little while ago, so that it does not end in the run."""
        start = time.strftime("%H:00", time.gmtime(time.time() - 2 * 3600))
        return {"sources": [self.tonight.as_uri(), self.earlier.as_uri()], "nights": {"start": start}}

    def recall(self):
        """Dates the earlier nights yesterday and the day before, at the time of day at which this returns."""
        if self.nights:
            start_ms = now_ms() + 1000 * READ_WITHIN_S
            dated = [own_runs(night, start_ms - (back + 1) * DAY_MS) for back, night in enumerate(self.nights)]
            replace(self.earlier, "".join(reversed(dated)))
            time.sleep(READ_WITHIN_S)

    def show(self, ids, jobs, times):
        replace(self.tonight, json.dumps(list_applications(ids, jobs, times)))
