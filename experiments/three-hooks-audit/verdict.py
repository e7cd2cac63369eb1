#!/usr/bin/env python3
"""usage: verdict.py [--plant] DIR...  Judges each record of strike.py, and exits with 1 if a promise was broken.

With --plant it spoils a record of jobs in one way at a time, and must notice each. It shares no code with Foreflow."""
import collections
import copy
import json
import re
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parent.parent / "hook-audit"))
from judge import MS, S, Judge, grouped, read  # noqa: E402

SIGNS = {
    "retry": r"Retrying (fetch|transfer)|Exception while beginning fetch|Failed while starting block|FetchFailed"
             r"|Failed to get block|Still have \d+ requests outstanding|is corrupt|WARN \[fetcher|ERROR \[fetcher",
    "table_retry": r"Could not obtain|Failed to connect to .* for (block|file)|Exception while reading from"
                   r"|Checksum error|I/O error constructing remote block reader",
    "map_undone": r"_m_\d+ Task Transitioned from SUCCEEDED",
    "speculated": r"we are speculating task_\w+_m_",
    "fetch_logged": r"Started [1-9]\d* remote fetches|freed by fetcher",
}


def load(directory):
    """The record, with what the jobs' own logs say."""
    events, logs = read(directory), Path(directory, "logs")
    for file in [*logs.glob("yarn?/*/*/*"), *logs.glob("spark?/*/*/stderr"), *logs.glob("driver*")]:
        for line in open(file, errors="replace"):
            for sign in (sign for sign, pattern in SIGNS.items() if re.search(pattern, line)):
                events[sign].append(f"{file.relative_to(logs)}: {line[:200].strip()}")
    return events


class Verdict(Judge):
    """Raw fetches, the ledger, epochs, leases and marks are judged as in the earlier audits."""

    def fetches(self):
        events = self.events
        if "load" not in self.options:
            return super().fetches()
        tables = {table["table"]: table for table in events["table"]}
        self.figures.update(answers=len(events["sums"]), tasks=len(events["task"]),
                            speculated=len(events["speculated"]), fetches=len(events["fetch_logged"]))
        self.require(grouped(events["sums"], "table").keys() == tables.keys(), "evidence: a table has no answer")
        self.require(events["fetch_logged"], "evidence: the jobs' logs show no fetch")
        self.require(bool(events["handshake"]) == ("tls" in self.options), "evidence: TLS is not as asked")
        for sign in "retry", "table_retry", "map_undone":
            for line in events[sign]:
                self.require(False, f"{sign}: {line}")
        for answer in events["sums"]:
            copies = answer.get("copies", 1)
            due = [[key, count * copies, crcs * copies] for key, count, crcs in tables[answer["table"]]["rows"]]
            self.require(sorted(answer["rows"]) == due, f"answer: at {answer['at_us']}")
        for task in events["task"]:
            self.require(task["good"] and not task["attempt"] and not task["stage_attempt"], f"task: {task}")
        jobs = [answer for answer in events["sums"] if "job" in answer]
        for job in jobs:
            for counter in "FAILED_SHUFFLE", "NUM_FAILED_MAPS", "NUM_FAILED_REDUCES":
                self.require(not job[counter], f"job: {job['job']} has {job[counter]} of {counter}")
        # By default MapReduce starts a second attempt at a slow map, and logs each.
        extra = sum(job["TOTAL_LAUNCHED_MAPS"] - job["maps"] for job in jobs)
        self.require(extra <= len(events["speculated"]), f"job: {extra} more maps ran")

    def stalled(self, node, start, end):
        covered = 0
        for stall in sorted((stall for stall in self.stalls[node] if stall["at_us"] > start and stall["from_us"] < end),
                            key=lambda stall: stall["from_us"]):
            covered += max(0, min(end, stall["at_us"]) - max(start, stall["from_us"]))
            start = max(start, stall["at_us"])
        return covered

    def holds(self):
        """A hold's thread may not be free for 200 ms of a fault, less the stalls that its server's witness saw."""
        self.stalls = grouped(self.events["stall"], "node")
        for end in self.events["last_look"]:
            self.require(not end["holding"], f"hold: {end['holding']} never let one go")
        self.figures["holds"] = len(self.events["held"])
        for hold in self.events["held"]:
            self.worst("hold_ms", hold["at_us"] - hold["from_us"])
            self.require(hold["awake_us"] - hold["from_us"] < 102 * S, "hold: one outlasted the limit")
        for fault in self.faults:
            self.figures[f"{fault['kind']}_{fault['target'][:-1]}{'s' * (len(fault['nodes']) > 1)}"] += 1
            if fault["target"].startswith("agent") and fault["kind"] in ("kill", "term", "pause"):
                self.figures["agent_faults"] += 1
                for kind in "shuffle", "table":
                    self.let_go(fault, kind, [
                        hold for hold in self.events["held"]
                        if hold["from_us"] < fault["end_us"] and hold["at_us"] > fault["from_us"]
                        and hold["node"][6] == fault["target"][-1] and ("9866" in hold["node"]) == (kind == "table")])
        self.require(self.figures["amid_shuffle"] or not self.figures["agent_faults"], "evidence: no fault met a hold")

    def awake(self, hold, by):
        """When the hold's thread was last free to let it go, as of that time."""
        if hold["at_us"] <= by:
            return hold["awake_us"]
        return next((tick["awake_us"] for tick in self.events["late_tick"] if tick["from_us"] <= by < tick["at_us"]
                     and (tick["node"], tick["thread"]) == (hold["node"], hold["thread"])), min(hold["awake_us"], by))

    def let_go(self, fault, kind, holds):
        at = fault["at_us"]
        # A request that only met a stall was not held.
        caught = sum(fault["from_us"] - hold["from_us"] - self.stalled(hold["node"], hold["from_us"], fault["from_us"])
                     >= 20 * MS for hold in holds)
        self.figures.update({f"amid_{kind}": int(caught > 0), f"caught_{kind}": caught})
        if fault["kind"] == "term":
            # An agent that is asked to stop goes on working for a moment.
            return
        spans = {(hold["node"], max(at, hold["from_us"]), self.awake(hold, fault["end_us"])) for hold in holds}
        whole = max((min(hold["at_us"], fault["end_us"]) - max(at, hold["from_us"]) for hold in holds), default=0)
        free = max((end - start for _, start, end in spans), default=0)
        late = max((end - start - self.stalled(node, start, end) for node, start, end in spans), default=0)
        self.worst(f"{kind}_after_{fault['kind']}_ms", late)
        self.worst(f"{kind}_with_stalls_ms", free)
        self.worst(f"{kind}_with_disk_waits_ms", whole)
        self.figures[f"{kind}_over_200_with_disk_waits"] += whole > 200 * MS
        self.require(late <= 200 * MS, f"lease: a {kind} read was held {late // MS} ms into fault {fault['fault']}")

    def fallback(self):
        super().fallback()
        self.figures["relay_faults_amid_relaying"] = sum(bool(fault.get("relayed")) for fault in self.faults)

    def agents(self):
        super().agents()
        for host, statuses in self.statuses.items():
            self.require(statuses[-1]["servers"] == 2, f"recovery: one of {host}'s two servers has not come back")
        self.require(self.figures["acknowledged"] and self.figures["accepted"], "evidence: no leader was heard")


def plant(events):
    fault = next(fault for fault in Verdict(events).faults if fault["target"].startswith("agent")
                 and fault["kind"] == "pause" and fault["end_us"] > fault["at_us"] + S)
    hold = {"from_us": fault["at_us"] - S, "at_us": fault["at_us"] + S, "awake_us": fault["at_us"] + 201 * MS}

    def late(port):
        return lambda e: e.update(stall=[], held=e["held"] + [hold | {"node": f"server{fault['target'][-1]}:{port}"}])
    breaches = {
        "a wrong sum": lambda e: e["sums"][0]["rows"][0].__setitem__(2, 1),
        "a lost key": lambda e: e["sums"][0]["rows"].pop(),
        "a second attempt": lambda e: e["task"].append({"good": True, "attempt": 0, "stage_attempt": 1}),
        "a late fetch": late(7337),
        "a late read of a table": late(9866),
        "an old epoch": lambda e: e["epoch_accepted"][-1].update(term=0),
        "a hook that stays away": lambda e: e["agent_status"][-1].update(servers=1),
    }
    before = set(Verdict(events).broken)
    for name, breach in breaches.items():
        spoilt = copy.deepcopy(events)
        breach(spoilt)
        if not set(Verdict(spoilt).broken) - before:
            yield f"the judge missed {name}"


if __name__ == "__main__":
    failed = False
    for run in filter(lambda argument: argument != "--plant", sys.argv[1:]):
        verdict = Verdict(load(run))
        broken = collections.Counter(plant(verdict.events) if "--plant" in sys.argv else verdict.broken)
        lines = [f"{count} x {line}" for line, count in broken.items()]
        kinds = collections.Counter(line.split(":")[0] for line in broken)
        print(run, json.dumps(verdict.figures), *lines[:14], f"{len(broken)} broken {dict(kinds)}", sep="\n  ")
        failed |= bool(broken)
    sys.exit(failed)
