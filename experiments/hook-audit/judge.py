#!/usr/bin/env python3
"""usage: judge.py [--plant] DIR...  Judges each record of play.py by the promises in the journal, and exits with 1 if one was broken.

With --plant it spoils the record in one way at a time, and must notice each. It shares no code with Foreflow."""
import bisect
import collections
import copy
import json
import re
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parent.parent / "fault-audit"))
from check import FOREVER, MS, Audit, first_times, grouped, own, read, transfers  # noqa: E402

S = 1000 * MS


def key(fetch):
    return fetch["host"], fetch["block"], fetch["from_us"]


def server_of(fetch):
    return f"server{fetch['host'][-1]}:{fetch['port']}"


class Judge(Audit):
    """Epochs, leases and the jobs' answers are judged as in the earlier audit."""

    def __init__(self, events):
        self.events, self.broken, self.figures = events, [], collections.Counter()
        self.options, ends = events["options"][0], first_times(events["fault_ended"], lambda event: [event["fault"]])
        self.faults = [{**fault, "end_us": ends.get(fault["fault"], FOREVER)} for fault in events["fault_began"]]
        self.guidance = events["steered"] + events["capped"] + events["ordered"]
        self.accepted, self.statuses = grouped(events["epoch_accepted"], "node"), grouped(events["agent_status"], "host")
        self.figures.update(faults=len(self.faults), leaders=len(grouped(events["took_office"], "term")))
        self.require(events["idle"] and events["calm"][0]["strikers"] == len(events["strikes_ended"]), "evidence: the rig did not finish")
        promises = [self.blocks, self.applications] if "spark" in self.options else [self.fetches, self.progress, self.holds]
        if "plain" not in self.options:
            promises += [self.ledger, self.epochs, self.marks, self.leases, self.fallback, self.failovers, self.agents]
        for promise in promises + [self.endings]:
            promise()

    def during(self, start, end, kinds, node):
        return [fault for fault in self.struck(node, start, end) if fault["kind"] in kinds]

    def fetches(self):
        """Each block comes once and whole, unless its own server died or its own shuffle was deleted."""
        wanted = {key(fetch): fetch["checksum"] for fetch in self.events["wanted"]}
        got, deletions = collections.Counter(map(key, self.events["got"])), [fault for fault in self.faults if fault["kind"] == "delete"]
        self.figures.update(blocks=got.total(), megabytes=sum(fetch["checksum"] >> 32 for fetch in self.events["got"]) // 10**6)
        self.require(got and max(got.values()) == 1, "bytes: a block came twice, or none came")
        for fetch in self.events["got"]:
            self.require(fetch["checksum"] == wanted[key(fetch)], f"bytes: wrong bytes for {key(fetch)}")
            self.worst("fetch_ms", fetch["at_us"] - fetch["from_us"])
        failures = {key(fetch): fetch for fetch in reversed(self.events["failed"]) if key(fetch) not in got}
        self.require(not wanted.keys() - got.keys() - failures.keys(), "fetch: some were never answered")
        deaths = [(fault["nodes"][0], fault["from_us"], fault["end_us"] + 30 * S) for fault in self.faults if fault["kind"] == "kill"]
        self.figures["refused_by_hook"] = sum("FileNotFoundException" in fetch["why"] for fetch in failures.values())
        self.require(not self.events["answer_without_file"], "deletion: a held request's answer began though its file was gone")
        for fetch in failures.values():
            if any(fault["nodes"] == [fetch["host"]] and fetch["shuffle"] in fault["shuffles"] for fault in deletions):
                self.figures["failed_deleted"] += 1
            elif any(node == server_of(fetch) and fetch["at_us"] > start and fetch["from_us"] < end for node, start, end in deaths):
                self.figures["failed_server_died"] += 1
            elif any(self.cut(fetch, close, deletions) for close in self.events["closed_for_file"]):
                # Spark closes a connection if a file is gone when its answer's turn comes. The hook answers only for what it holds.
                self.figures["failed_beside_deleted"] += 1
            else:
                self.figures["failed_otherwise"] += 1
                self.require(False, f"fetch: {server_of(fetch)} failed others at {fetch['at_us'] // S}: {fetch['why'][:70]}")

    def cut(self, fetch, close, deletions):
        """Whether the fetch ended with a connection that Spark closed for a file which the rig had deleted.
        A client has one connection to a server at a time, so a fetch that began after the next one was not on it."""
        if close["node"] != server_of(fetch) or abs(close["at_us"] - fetch["at_us"]) >= 2 * S:
            return False
        shuffle = int(re.search(r"shuffle_(\d+)_", close["why"])[1])
        reopened = min((each["at_us"] for each in self.events["fetching"]
                        if each["node"] == close["node"] and each["at_us"] > close["at_us"]), default=FOREVER)
        return (fetch["from_us"] < reopened and re.search("(?i)closed|reset|Failed to send", fetch["why"])
                and any(fault["nodes"] == [fetch["host"]] and shuffle in fault["shuffles"]
                        and fault["from_us"] <= close["at_us"] for fault in deletions))

    def holding(self, server, disk, at):
        """A hold whose answer named no file counts for both disks."""
        return any(hold["node"] == server and hold["from_us"] < at < hold["awake_us"]
                   and f"/{server[6]}{1 - disk}/mnt/" not in hold["file"] for hold in self.events["held"])

    def progress(self):
        """No client waits 5 s at an idle disk, unless its connection is not free: its server or network is out, or
        requests for the other disk went unscheduled or met a hang. Those waits, which plain Spark has too, are only a figure,
        but never while a request for the idle disk is held."""
        samples = collections.defaultdict(list)
        for sample in self.events["disk"]:
            samples[sample["host"], sample["disk"]].append(sample)
        ended = first_times(sorted(self.events["got"] + self.events["failed"], key=lambda event: event["at_us"]), lambda fetch: [key(fetch)])
        waits = collections.defaultdict(set)
        for fetch in self.events["wanted"]:
            waits[fetch["host"], fetch["disk"], server_of(fetch)].add((fetch["from_us"], ended.get(key(fetch), FOREVER)))
        for (host, disk, server), spans in waits.items():
            idle_since = None
            for sample, other in zip(samples[host, disk], samples[host, 1 - disk]):
                at = sample["at_us"]
                starts = [start for start, end in spans if start < at < end] if sample["idle"] else []
                if not starts or self.struck(server, at, at):
                    idle_since = None
                    continue
                idle_since = idle_since or at
                since = max([idle_since] + [end for _, end in spans if end < at])
                beside = self.during(since, at, ["hang"], host)
                beside = beside or "plain" in self.options or not other["idle"] and self.during(
                    min(start for (_, _, each), all_spans in waits.items() if each == server for start, end in all_spans if end >= at),
                    at, ["kill", "term", "pause", "mode"], "agent" + host[-1])
                beside = beside and not self.holding(server, disk, at)
                beside = beside or self.during(since - 15 * S, at, ["cut_clients"], server)
                self.worst("idle_wait_excused_ms" if beside else "idle_wait_ms", at - since)
                self.require(beside or at - since < 5 * S, f"stall: {server} waited at idle disk {disk} from {since // S}")

    def holds(self):
        """The witnesses in the servers say what was held, and until when a server's thread could have let it go."""
        holds = self.events["held"]
        self.figures["holds"] = len(holds)
        self.require(bool(holds) != ("plain" in self.options), "evidence: the witnesses saw no hold, or one without a hook")
        for hold in holds:
            self.worst("hold_ms", hold["at_us"] - hold["from_us"])
            self.require(hold["awake_us"] - hold["from_us"] < 102 * S, "hold: one outlasted the limit")
        for fault in self.faults:
            host = fault["nodes"][0].split(":")[0][-1]
            if fault["nodes"][0].startswith("controller"):
                continue
            caught = [hold for hold in holds if hold["node"][6] == host and hold["from_us"] < fault["at_us"] and fault["from_us"] < hold["at_us"]]
            self.figures.update(host_faults=1, host_faults_amid_holds=bool(caught), holds_caught=len(caught))
            if fault["nodes"] == [f"agent{host}"] and fault["kind"] in ("kill", "pause"):
                for hold in holds:
                    if hold["node"][6] == host and hold["from_us"] < fault["end_us"] and hold["at_us"] > fault["at_us"]:
                        late = min(hold["awake_us"], fault["end_us"]) - max(fault["at_us"], hold["from_us"])
                        self.worst(f"held_after_{fault['kind']}_ms", late)
                        self.worst("held_after_fault_with_disk_waits_ms", min(hold["at_us"], fault["end_us"]) - fault["at_us"])
                        self.require(late <= 200 * MS, f"lease: {hold['node']} held on for {late // MS} ms after fault {fault['fault']}")

    def marks(self):
        """On the wire, with 50 ms for packets that the shaper already had. A paused server cannot take its marks off."""
        self.events["marked"] = [mark for mark in self.events["marked"] if not self.during(
            mark["sent_us"] - 200 * MS, mark["sent_us"], ["pause"], f"server{mark['host'][-1]}:{mark['port']}")]
        sent = {host: [mark["sent_us"] for mark in marks] for host, marks in grouped(self.events["marked"], "host").items()}
        for fault in self.faults:
            if fault["nodes"][0].startswith("agent") and fault["kind"] in ("kill", "pause", "isolate"):
                times = sent.get("worker" + fault["nodes"][0][-1], [])
                last = max(times[:bisect.bisect(times, fault["end_us"])], default=0)
                self.figures["faults_amid_marks"] += last > fault["from_us"] - 200 * MS
                self.worst("marked_after_fault_ms", last - fault["at_us"])
                self.require(last - fault["at_us"] <= 250 * MS, f"marks: {(last - fault['at_us']) // MS} ms after fault {fault['fault']}")

    def ledger(self):
        """Only when most disks went back may a leader lack a transfer. It must then not call its ledger complete before the agent is back."""
        events = self.events
        lost_at = min((fault["from_us"] for fault in self.faults if fault["kind"] == "rewind" and len(fault["nodes"]) > 1), default=FOREVER)
        acknowledged = first_times(events["acknowledged"], own)
        gone = first_times(sorted(events["ended"] + events["cancelled"], key=lambda event: event["at_us"]),
                           lambda event: transfers(event["book"]["host"], event["book"]) if "book" in event else own(event))
        self.figures["acknowledged"] = len(acknowledged)
        for leader in events["leader_knows"]:
            at = leader["at_us"]
            owed = {name for name, since in acknowledged.items() if since < at < gone.get(name, FOREVER)}
            missing = owed - {name for book in leader["books"] for name in transfers(book["host"], book)}
            self.figures.update(owed=len(owed), lacked=len(missing))
            self.require(not missing or at > lost_at, f"durability: term {leader['term']} lacks {len(missing)} transfers")
            claims = [sample for sample in events["controller_status"] if sample["at_us"] > at and sample["status"]["ledger"] == "complete"]
            for host, incarnation in {name[:2] for name in missing} if claims else []:
                back = next((message["at_us"] for message in self.accepted[f"agent{host}"] if message["at_us"] > at), FOREVER)
                lived = not any(start["node"] == f"agent{host}" and start["incarnation"] != incarnation and lost_at - 30 * S < start["at_us"] < back
                                and start["at_us"] > min(acknowledged[name] for name in missing if name[:2] == (host, incarnation)) for start in events["receiver_started"])
                self.figures["losses_judged"] += lived
                self.require(claims[0]["at_us"] >= min(back, at + 120 * S), f"roll call: complete before agent{host} was back, in term {leader['term']}")
                self.require(not lived or claims[0]["status"]["ledger_went_back"], f"roll call: the loss in term {leader['term']} was not reported")
        for sample in events["controller_status"]:
            self.require(not sample["status"]["ledger_went_back"] or sample["at_us"] > lost_at, "roll call: a false alarm")
        self.require(any(sample["status"]["ledger"] == "complete" for sample in events["controller_status"][-9:]), "roll call: it never ended")

    def failovers(self):
        """Only a figure, since the promised second is for a machine with spare cores."""
        for fault in self.faults:
            if len(fault["nodes"]) == 1 and (term := self.removed_leader(fault)) and fault["end_us"] - fault["at_us"] > S:
                self.worst("failover_ms", min(office["at_us"] for office in self.events["took_office"] if office["term"] > term) - fault["from_us"])

    def agents(self):
        """After the faults each agent has its hooks again, and once the load has ended it has nothing left over."""
        for host, statuses in self.statuses.items():
            last = statuses[-1]
            self.require(not self.events["idle"] or last["hooks"] == self.events["idle"][0]["servers"], f"recovery: {host} ends with {last['hooks']} hooks, and the problem '{last['problem']}'")
            self.require(not last["held_requests"] and not last["queued"], f"recovery: {host} is left with {last['held_requests']} held and {last['queued']} at its disks")
            self.require(not any(status["aside"] or status["refused"] for status in statuses), f"hook: {host} stood aside, or refused a stream")
            self.require(any(status["held_requests"] for status in statuses), f"evidence: {host} held nothing")
        for strike in self.events["striking"] if "spark" in self.options else []:
            self.figures.update(host_faults=1, host_faults_amid_holds=bool(strike["held"]))

    def applications(self):
        """A task may fail only if a worker was killed during its application."""
        began, finished = {event["id"]: event["at_us"] for event in self.events["application_began"]}, grouped(self.events["job_finished"], "job")
        self.figures.update(jobs=len(finished), tasks=len(self.events["task"]), readable_packets=sum(sample["readable"] for sample in self.events["wire"]))
        self.require(finished and finished.keys() == grouped(self.events["job_started"], "job").keys(), "jobs: one did not finish")
        self.require(self.events["wire"] and bool(self.figures["readable_packets"]) != ("aes" in self.options), "evidence: encryption is not as asked")
        self.require(not self.figures["maps_rerun"] or any(fault["target"].startswith("server") for fault in self.faults), "jobs: maps ran again")
        for task in self.events["task"]:
            self.figures["tasks_failed"] += bool(task["failure"])
            self.worst("task_wait_ms", task["waited_ms"] * MS)
            excused = any(self.during(began[task["id"]] - 20 * S, task["at_us"], ["kill"], f"server{n}:7337") for n in range(2))
            self.require(not task["failure"] or excused, f"jobs: a task of {task['id']} failed: {task['failure'][:150]}")

    def endings(self):
        for application in self.events["application_exited"]:
            self.require(application["status"] == 0, f"jobs: {application['name']} failed")
        for idle in self.events["idle"]:
            self.require(not idle["stuck"] and not idle["dead"], f"end: {idle['stuck']} lines are stuck, and {idle['dead']} have died")
            self.require(not idle.get("failed_disks"), "evidence: one of the rig's disks has failed")
            self.require(not idle.get("deleted_files_open"), "end: an agent keeps deleted files open")


def plant(events):
    agent_fault = next(fault for fault in events["fault_began"] if fault["target"].startswith("agent") and fault["kind"] in ("kill", "pause"))
    at, n = agent_fault["at_us"], agent_fault["target"][-1]
    last_of = lambda e, kind, test: next(event for event in reversed(e[kind]) if test(event))
    breaches = {
        "a changed byte": lambda e: e["got"][9].update(checksum=e["got"][9]["checksum"] ^ 1),
        "a repeated block": lambda e: e["got"].append(e["got"][9]),
        "a block that never came": lambda e: e["got"].pop(),
        "a failed fetch": lambda e: e["failed"].append({**e["got"].pop(), "why": "planted"}),
        "an answer for a deleted file": lambda e: e["answer_without_file"].append({}),
        "a wait at an idle disk": lambda e: (e["got"][9].update(at_us=FOREVER), e["got"].__delitem__(slice(10, None)), [d.update(idle=True) for d in e["disk"]]),
        "a hold past the lease": lambda e: e["held"].append({"node": f"server{n}:7337", "from_us": at - S, "at_us": at + S, "awake_us": at + 201 * MS}),
        "a hold past the limit": lambda e: e["held"][0].update(from_us=e["held"][0]["awake_us"] - 103 * S),
        "a mark past the lease": lambda e: e.update(marked=[{"host": f"worker{n}", "port": 7337, "sent_us": at + 251 * MS}]),
        "empty ledgers": lambda e: [leader.update(books=[]) for leader in e["leader_knows"]],
        "a false alarm": lambda e: e["controller_status"][0]["status"].update(ledger_went_back=1),
        "a loss that nobody reports": lambda e: ([leader.update(books=[]) for leader in e["leader_knows"]], [s["status"].update(ledger_went_back=0) for s in e["controller_status"]]),
        "an old epoch": lambda e: e["epoch_accepted"][-1].update(term=0),
        "a hook that stays away": lambda e: last_of(e, "agent_status", bool).update(hooks=0),
        "a place that is never freed": lambda e: last_of(e, "agent_status", bool).update(queued=1),
    }
    before = set(Judge(events).broken)
    for name, breach in breaches.items():
        spoilt = copy.deepcopy(events)
        breach(spoilt)
        kinds = sorted({line.split(":")[0] for line in set(Judge(spoilt).broken) - before})
        print(f"  {name}: {', '.join(kinds) or 'MISSED'}")
        if not kinds:
            yield f"the judge missed {name}"


if __name__ == "__main__":
    failed = False
    for run in filter(lambda argument: argument != "--plant", sys.argv[1:]):
        judge = Judge(read(run))
        broken = collections.Counter(plant(judge.events) if "--plant" in sys.argv else judge.broken)
        print(run, json.dumps(judge.figures), *[f"{count} x {line}" for line, count in broken.items()][:14], f"{len(broken)} broken", sep="\n  ")
        failed |= bool(broken)
    sys.exit(failed)
