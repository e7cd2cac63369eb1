#!/usr/bin/env python3
"""usage: check.py [--plant] DIR...  Judges each run's record by docs/guarantees.md, and shares no code with Foreflow.

It exits with 1 if a promise was broken. With --plant it spoils the record in one way at a time, and must notice each."""
import bisect
import collections
import copy
import functools
import hashlib
import json
import sys
import zlib
from pathlib import Path

MS = 1000
FOREVER = 2**62
CUTS = {"isolate", "mute", "deafen"}
STOPS = CUTS | {"kill", "pause", "wipe", "rewind", "tear"}


def read(directory):
    events = collections.defaultdict(list)
    for file in Path(directory).rglob("*.jsonl"):
        # A killed process may leave half a line.
        for line in filter(lambda line: line.endswith("\n"), open(file)):
            event = json.loads(line)
            events[event["event"]].append(event)
    for kind in events.values():
        kind.sort(key=lambda event: event["at_us"])
    return events


def grouped(events, key):
    groups = collections.defaultdict(list)
    for event in events:
        groups[event[key]].append(event)
    return groups


def transfers(host, book):
    return [(host, book["incarnation"], n) for first, end in book["sequences"] for n in range(first, end)]


def own(event):
    return transfers(int(event["node"].removeprefix("agent")), event)


def first_times(events, names):
    return {name: event["at_us"] for event in reversed(events) for name in names(event)}


@functools.cache
def sql_answer(salt):
    rows = [[group, 0, 0] for group in range(11)]
    for n in range(800_000):
        row = rows[(7 if n % 3 == 0 else n * 7919 % 50_000) % 11]
        row[1] += 1
        row[2] += zlib.crc32(f"{hashlib.sha512(f'{salt}{n}'.encode()).hexdigest()}{row[0]}".encode())
    return rows


class Audit:
    def __init__(self, events):
        self.events, self.broken, self.figures = events, [], collections.Counter()
        ends = {event["fault"]: event["at_us"] for event in events["fault_ended"]}
        self.faults = [{**fault, "end_us": ends.get(fault["fault"], FOREVER)} for fault in events["fault_began"]]
        self.guidance = events["steered"] + events["capped"] + events["ordered"]
        self.accepted = grouped(events["epoch_accepted"], "node")
        self.figures.update(faults=len(self.faults), leaders=len(grouped(events["took_office"], "term")))
        for promise in self.durability, self.epochs, self.blocks, self.leases, self.fallback, self.jobs, self.recovery, self.ports, self.runs:
            promise()
        # Before a real service with idle disks and no marks, a leader may have nothing to guide.
        for figure in "acknowledged", "accepted", "blocks", "jobs", "probes" if events["probe"] else "guidance":
            self.require(self.figures[figure], f"evidence: no {figure}")

    def require(self, held, breach):
        if not held:
            self.broken.append(breach)

    def worst(self, figure, microseconds):
        self.figures[figure] = max(self.figures[figure], round(microseconds / MS))

    def struck(self, node, start, end):
        return [fault for fault in self.faults if node in fault["nodes"] and fault["from_us"] <= end and fault["end_us"] >= start]

    def durability(self):
        events = self.events
        acknowledged = {name: event["term"] for event in reversed(events["acknowledged"]) for name in own(event)}
        ended = first_times(events["ended"], own)
        cancelled = first_times(events["cancelled"], lambda event: transfers(event["book"]["host"], event["book"]))
        self.figures.update(acknowledged=len(acknowledged), cancelled=len(cancelled))
        for leader in events["leader_knows"]:
            known = {name for book in leader["books"] for name in transfers(book["host"], book)}
            owed = {name for name, term in acknowledged.items() if term < leader["term"]
                    and min(ended.get(name, FOREVER), cancelled.get(name, FOREVER)) > leader["at_us"]}
            self.figures["owed"] += len(owed)
            self.require(owed <= known, f"durability: term {leader['term']} lacks {len(owed - known)} acknowledged transfers")
        for office in events["took_office"]:
            self.require(office["term"] in grouped(events["leader_knows"], "term"), f"evidence: no ledger for term {office['term']}")
        for event in events["cancelled"]:
            node, incarnation = f"agent{event['book']['host']}", event["book"]["incarnation"]
            if event["cause"] == "agent_restarted":
                starts = [start for start in events["receiver_started"] if start["node"] == node and start["at_us"] < event["at_us"]]
                justified = any(start["incarnation"] != incarnation for start in starts[1:])
            else:
                justified = any(silence["incarnation"] == incarnation and not any(
                    0 < silence["at_us"] - heard["at_us"] < 119_000 * MS for heard in self.accepted[node]) for silence in events["agent_silent"])
            self.require(justified, f"durability: {node}'s transfers were cancelled as {event['cause']} without that cause")

    def epochs(self):
        offices = self.events["took_office"]
        # A leader takes office again, in the same term, when the topology changes.
        self.require(len(grouped(offices, "term")) == len({(office["term"], office["node"]) for office in offices}), "epochs: a term had two leaders")
        successor = functools.cache(lambda kind, term: min((e["at_us"] for e in self.events[kind] if e["term"] > term), default=FOREVER))
        for node, messages in self.accepted.items():
            self.figures["accepted"] += len(messages)
            held = (0, 0)
            for message in messages:
                epoch = message["term"], message["sequence"]
                self.require(epoch >= held, f"epochs: {node} accepted {epoch} after {held}")
                self.require(message["nonce_age_us"] <= 160 * MS, f"epochs: {node} accepted an expired nonce in {epoch}")
                self.require(message["at_us"] - message["nonce_age_us"] < successor("leader_knows", epoch[0]),
                             f"epochs: {node}'s nonce was echoed in {epoch}, though it was sent after a later election")
                # A node can be paused between accepting a message and recording it.
                self.require(message["at_us"] <= successor("took_office", epoch[0]) or self.struck(node, message["at_us"] - 50 * MS, message["at_us"]),
                             f"epochs: {node} accepted {epoch} from a deposed leader")
                held = max(held, epoch)
        for event in self.guidance:
            self.require(event["last_us"] <= successor("took_office", event["term"]), f"epochs: {event['node']} obeyed deposed term {event['term']}")

    def blocks(self):
        sent = collections.defaultdict(dict)
        for output in self.events["map_output"]:
            blocks = list(zip(output["sizes"], output["checksums"]))
            # A map that was running on a machine when that was killed starts over, as it would without Foreflow.
            killed = any(fault["kind"] == "kill" and fault["target"].count("/") == 1
                         for fault in self.struck(output["node"].replace("host", "agent"), output["at_us"] - 10_000 * MS, output["at_us"]))
            self.figures["maps_rerun"] += output["map"] in sent[output["shuffle"]] and not killed
            self.require(sent[output["shuffle"]].setdefault(output["map"], blocks) == blocks, f"bytes: a map of {output['shuffle']} wrote two outputs")
        served = set()
        for reducer in self.events["fetched"]:
            shuffle, partition = reducer["shuffle"], reducer["partition"]
            due = collections.Counter((n, *blocks[partition]) for n, blocks in sent[shuffle].items() if blocks[partition][0])
            got = collections.Counter(zip(reducer["maps"], reducer["sizes"], reducer["checksums"]))
            self.require(got == due if reducer["whole"] else got <= due, f"bytes: partition {partition} of {shuffle} got {got - due}, not {due - got}")
            self.figures["blocks"] += got.total()
            served.add((shuffle, partition, reducer["whole"]))
        for job in self.events["job_finished"]:
            for partition in range(max(map(len, sent[job["shuffle"]].values()), default=0)):
                self.require((job["shuffle"], partition, True) in served, f"bytes: {job['job']} finished without partition {partition}")
        for answer in self.events["answer"]:
            self.figures["sql_answers"] += 1
            self.require(answer["rows"] == sql_answer(answer["salt"]), f"bytes: {answer['job']} gave a wrong answer")

    def leases(self):
        """Nobody obeys for 200 ms beyond the last nonce that was answered, or beyond an announcement that was not."""
        times = {node: [message["at_us"] for message in messages] for node, messages in self.accepted.items()}

        def since_nonce(node, at):
            end = bisect.bisect_right(times.get(node, []), at)
            return at - max((message["at_us"] - message["nonce_age_us"] for message in self.accepted[node][max(0, end - 5):end]), default=0)

        for event in self.guidance:
            self.figures["guidance"] += 1
            age = since_nonce(event["node"], event["last_us"])
            self.worst("obeyed_after_nonce_ms", age)
            self.require(age <= 200 * MS, f"fallback: {event['node']} {event['event']} {age // MS} ms after its last nonce, at {event['last_us']}")
        on_wire = [("agent" + event["host"][-1], event["sent_us"]) for event in self.events["marked"]]
        for node, at in on_wire:
            if not self.struck(node, at - 3000 * MS, at):  # A dead or paused agent cannot take a mark off.
                self.figures["marks_seen"] += 1
                self.worst("marked_after_nonce_ms", since_nonce(node, at))
                self.require(since_nonce(node, at) <= 200 * MS, f"fallback: {node} marked a packet {since_nonce(node, at) // MS} ms after its last nonce, at {at}")
        answered = first_times(sorted(self.events["acknowledged"] + self.events["ended"], key=lambda event: event["at_us"]), own)
        obeyed = {node: sorted(event["last_us"] for event in events) for node, events in grouped(self.guidance, "node").items()}
        restarts = grouped(self.events["report_refused"] + self.events["lease_began"], "node")
        for event in self.events["announced"]:
            node, at = event["node"], event["at_us"]
            end = max(answered.get(name, FOREVER) for name in own(event))
            end = min([end] + [restart["at_us"] for restart in restarts[node] if restart["at_us"] > at])
            late = bisect.bisect_right(obeyed.get(node, []), at + 200 * MS) < bisect.bisect_left(obeyed.get(node, []), end)
            self.require(not late or self.struck(node, at, at + 200 * MS), f"fallback: {node} obeyed 200 ms after an unanswered announcement at {at}")

    def removed_leader(self, fault):
        """The term whose leader this fault struck, if any."""
        office = max((e for e in self.events["took_office"] if e["at_us"] < fault["from_us"]), key=lambda e: e["term"], default=None)
        return office["term"] if office and fault["kind"] in STOPS and office["node"] in fault["nodes"] else None

    def fallback(self):
        for fault in self.faults:
            if term := self.removed_leader(fault):
                bound = [event for event in self.guidance if event["term"] <= term]
            elif fault["kind"] in CUTS and fault["nodes"][0].startswith("agent"):
                bound = [event for event in self.guidance if event["node"] in fault["nodes"]]
            else:
                continue
            last = max((event["last_us"] for event in bound if event["last_us"] < fault["end_us"]), default=0)
            self.figures["fallbacks"] += last > fault["from_us"] - 200 * MS
            self.worst("fallback_ms", last - fault["from_us"])
            self.require(last - fault["at_us"] <= 200 * MS, f"fallback: {(last - fault['at_us']) // MS} ms after fault {fault['fault']}")

    def jobs(self):
        events = self.events
        finished = {job["job"] for job in events["job_finished"]}
        self.figures["jobs"] = len(finished)
        for job in events["job_started"] + events["job_failed"]:
            self.require(job["job"] in finished, f"jobs: {job['job']} did not finish")
        for application in events["application_exited"]:
            self.require(application["status"] == 0, f"jobs: {application['name']} failed")
        for task in events["task"]:
            self.worst("task_wait_ms", task["waited_ms"] * MS)
            self.require(not task["failure"], f"jobs: a task of {task['id']} failed at {task['at_us']}: {task['failure'][:200]}")
        for event in events["waiting"]:
            self.worst("hold_ms", event["at_us"] - event["since_us"])
        idle = grouped(events["disk_idle"], "node")
        for event in filter(lambda event: event["at_us"] - event["since_us"] > 1000 * MS, events["waiting"]):
            spells = idle[event["node"].replace("agent", "disks")]
            wasted = min(max((min(spell["at_us"], event["at_us"]) - max(spell["since_us"], event["since_us"])
                              for spell in spells if spell["disk"] == disk), default=0) for disk in event["disks"])
            self.worst("hold_at_idle_disk_ms", wasted)
            self.require(wasted <= 5000 * MS or self.struck(event["node"], event["at_us"] - wasted, event["at_us"]),
                         f"jobs: {event['node']} held a fetch for {wasted // MS} ms at an idle disk, until {event['at_us']}")
        for event in events["counters"]:
            for name, value in event["values"].items():
                self.figures[name] = max(self.figures[name], value)
        self.require(self.figures["hold_ms"] < 60_000, "jobs: a fetch was held for a minute")
        self.require(not self.figures["maps_rerun"], "jobs: maps ran again")

    def recovery(self):
        """Times placement's return where the leader's loss was the only fault among the controllers and relays for 10 s."""
        leases = grouped(self.events["lease_began"], "node")
        last = max((job["at_us"] for job in self.events["job_finished"]), default=0)
        for fault in self.faults:
            term, at = self.removed_leader(fault), fault["from_us"]
            alone = not any(other is not fault and other["nodes"][0].startswith(("controller", "relay")) and other["from_us"] < at + 1000 * MS
                            and other["end_us"] > at - (10_000 if other["kind"] not in CUTS | {"pause"} else 1000) * MS for other in self.faults)
            if term and alone and len(fault["nodes"]) == 1 and fault["end_us"] - at > 400 * MS and at < last - 2000 * MS:
                gap = max((min((lease["at_us"] for lease in began if lease["at_us"] > at), default=FOREVER) - at for node, began in leases.items()
                           if node.startswith("agent") and not self.struck(node, at - 6000 * MS, at + 2000 * MS)), default=0)
                self.figures["failovers"] += 1
                self.worst("failover_ms", gap)
                self.require(gap <= 1000 * MS, f"recovery: placement resumed {gap // MS} ms after fault {fault['fault']}")

    def ports(self):
        """A new client is refused only under a supervisor of the previous release. Otherwise it waits 2 s at most for an agent."""
        idle = min((event["at_us"] for event in self.events["idle"]), default=FOREVER)
        for probe in self.events["direct_probe"]:
            self.worst("service_silent_ms", probe["at_us"] - probe["from_us"])
        for host, probes in grouped(self.events["probe"], "host").items():
            node, waiting_since = "agent" + host[-1], None
            for probe in probes:
                self.figures["probes"] += 1
                since = waiting_since or probe["from_us"]
                waiting_since = None if probe["outcome"] == "answered" else since
                kinds = {fault["kind"] for fault in self.struck(node, since - 200 * MS, probe["at_us"])}
                closed = kinds & {"restart_old_supervisor", "drain_under_old_supervisor"}
                self.worst(("idle_" if since > idle else "") + ("port_closed_ms" if closed else "port_silent_ms"), probe["at_us"] - since)
                self.require(closed or probe["outcome"] == "answered" or kinds and probe["outcome"] != "ConnectionRefusedError",
                             f"ports: {host} gave {probe['outcome']} at {probe['at_us']}")
                self.require(closed or probe["at_us"] - since <= 2000 * MS, f"restart: {host} was not back within 2 s of {since}, {kinds}")
                self.require(probe["at_us"] - since <= 15_000 * MS, f"ports: {host} was silent for {(probe['at_us'] - since) // MS} ms from {since}, {kinds}")

    def runs(self):
        """What leaders said of the nights, against the applications that really ran. Each name ends with its night's date."""
        exits = {event["name"]: event for event in self.events["application_exited"]}
        ids = {event["name"]: event["id"] for event in self.events["application_began"]}
        for asked in self.events["asked"]:
            at, answer, page = asked["at_us"], asked["answer"], asked["page"]
            forgotten = tuple(command["arguments"].split("'")[1].rstrip("*") for command in self.events["command"]
                              if "--forget" in command["arguments"] and command["at_us"] < at)
            ran = {name for name, exit in exits.items() if exit["at_us"] < at - 3000 * MS and not name.startswith(forgotten)}
            self.require(answer is not None or page.startswith("night"), f"runs: no answer for {page} {asked['why']}")
            self.require(answer or page != "night?back=0" or not ran, f"runs: no night {asked['why']}")
            if answer and page.startswith("night"):
                listed = {run["name"]: run for run in answer["timeline"]}
                night = min(listed)[-2:]
                for name in listed.keys() | {name for name in ran if name.endswith(night)}:
                    run, exit = listed.get(name), exits[name]
                    self.figures["runs_compared"] += 1
                    self.require(run and not name.startswith(forgotten) and run["id"] == ids[name] and not run["failed"]
                                 and exit["from_us"] < run["start_millis"] * MS < exit["at_us"]
                                 and (abs(exit["at_us"] - run["end_millis"] * MS) < 2000 * MS or not run["end_millis"] and name not in ran),
                                 f"runs: {name} is given as {run} {asked['why']}")
            elif answer and page == "jobs":
                after = {job["name"]: job["after"] for job in answer}
                self.require(not any(name.startswith(forgotten) for name in after), f"runs: a forgotten job is listed {asked['why']}")
                self.require(forgotten or "extract-#" in after["transform-#"] and "transform-#" in after["publish-#"], f"runs: the chain is {after}")
            elif answer and page == "forecast" and answer["nights_learnt"] and asked["why"].startswith("during"):
                end = min(exit["at_us"] for name, exit in exits.items() if name.startswith("publish") and exit["at_us"] > at - 20_000 * MS)
                self.worst("forecast_error_ms", abs(answer["expected_end_millis"] * MS - end))
                self.figures.update(forecasts=1, forecasts_in_range=answer["earliest_end_millis"] * MS <= end <= answer["latest_end_millis"] * MS)


def plant(events):
    middle = lambda events, kind: events[kind][len(events[kind]) // 2]
    whole = lambda events: next(reducer for reducer in events["fetched"] if reducer["whole"] and reducer["maps"])
    guidance = lambda events: (events["steered"] or events["ordered"])[-1]
    breaches = {
        "empty ledgers": lambda e: [leader.update(books=[]) for leader in e["leader_knows"]],
        "a false cancellation": lambda e: e["cancelled"].append({"at_us": 1, "cause": "agent_restarted", "book": {**e["acknowledged"][0], "host": 0}}),
        "an old epoch": lambda e: middle(e, "epoch_accepted").update(term=0),
        "an old nonce": lambda e: middle(e, "epoch_accepted").update(nonce_age_us=161 * MS),
        "a term led twice": lambda e: e["took_office"].append({**e["took_office"][0], "node": "controller9"}),
        "a changed byte": lambda e: whole(e)["checksums"].__setitem__(0, 1),
        "a repeated block": lambda e: [whole(e)[key].append(whole(e)[key][0]) for key in ("maps", "sizes", "checksums")],
        "a missing block": lambda e: [whole(e)[key].pop() for key in ("sizes", "checksums")],
        "late guidance": lambda e: guidance(e).update(last_us=e["epoch_accepted"][-1]["at_us"] + 201 * MS),
        "no answers": lambda e: [answer.update(at_us=answer["at_us"] + 1000 * MS) for answer in e["acknowledged"] + e["ended"]],
        "an unfinished job": lambda e: e["job_finished"].pop(),
    }
    before = set(Audit(events).broken)
    for name, breach in breaches.items():
        spoilt = copy.deepcopy(events)
        breach(spoilt)
        if not set(Audit(spoilt).broken) - before:
            yield f"the checker missed {name}"


if __name__ == "__main__":
    failed = False
    for run in filter(lambda argument: argument != "--plant", sys.argv[1:]):
        audit = Audit(read(run))
        broken = list(plant(audit.events)) if "--plant" in sys.argv else audit.broken
        print(run, json.dumps(audit.figures), *broken[:12], f"{len(broken)} broken", sep="\n  ")
        failed |= bool(broken)
    sys.exit(failed)
