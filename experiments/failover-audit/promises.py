#!/usr/bin/env python3
"""usage: promises.py [--plant] DIR...  Judges each record of stories.py, and exits with 1 if a promise was broken.

With --plant it spoils a record in one way at a time, and must notice each. It shares no code with Foreflow."""
import collections
import json
import re
import statistics
import sys
from pathlib import Path

MS, NEVER = 1000, 2**62
LEASE = 160 * MS


def read(directory):
    events = collections.defaultdict(list)
    for file in Path(directory).rglob("*.jsonl"):
        for line in filter(lambda line: line.endswith("\n"), open(file)):
            event = json.loads(line) | {"machine": file.parent.name}
            events[event["event"]].append(event)
    for kind in events.values():
        kind.sort(key=lambda event: event["at_us"])
    events["error"] = [f"{file.stem}: {line.strip()[:160]}" for file in Path(directory).glob("logs/*")
                       for line in open(file) if re.search(r"\bERROR\b|^Exception in", line)]
    return events


def names_in(event, node=None):
    return [(node or event["node"], event["incarnation"], n) for run in event["sequences"] for n in range(*run)]


def first(events, after=0, **fields):
    return next((event["at_us"] for event in events if event["at_us"] >= after and fields.items() <= event.items()), NEVER)


class Promises:
    def __init__(self, events):
        self.events, self.broken, self.figures = events, [], collections.Counter()
        self.faults, self.offices = events["fault"], events["took_office"]
        self.replicas = {status["target"] for status in events["status"]}
        self.lost_disks = [fault for fault in self.faults if fault["kind"] in ("wipe", "rewind")]
        self.amnesias = [fault["struck_us"] for fault in self.lost_disks if self.replicas <= set(fault["targets"])]
        self.accepted = collections.defaultdict(list)
        for message in events["epoch_accepted"]:
            self.accepted[message["machine"], message["term"]].append(message)
        loads = [fault["load"] for fault in self.faults] or [0]
        self.figures.update(faults=len(self.faults), leaders=len(events["leader_knows"]))
        self.figures["load"] = [min(loads), max(loads)]
        for promise in self.durability, self.epochs, self.fallback, self.catching_up, self.roster, self.ending:
            promise()

    def require(self, kept, breach):
        if not kept:
            self.broken.append(breach)

    def era(self, at):
        return sum(at > amnesia for amnesia in self.amnesias)

    def durability(self):
        """Only its agent's own word, or a successor of that agent, excuses a transfer. No cancellation does."""
        events, starts = self.events, collections.defaultdict(list)
        ended = {name: event["at_us"] for event in reversed(events["ended"]) for name in names_in(event)}
        for start in events["receiver_started"]:
            starts[start["node"]].append(start)
        owed = [(event, [(name, None) for name in names_in(event)]) for event in events["acknowledged"]]
        owed += [(event, [((event["node"], event["incarnation"], n), host) for n, host in event["destinations"]])
                 for event in events["binding_acknowledged"]]
        owed = [(event, facts, min(first(starts[event["node"]], event["at_us"]),
                                   max(ended.get(name, NEVER) for name, _ in facts))) for event, facts in owed if facts]
        self.figures["acknowledged"] = sum(len(facts) for event, facts, _ in owed if "sequences" in event)
        for leader in events["leader_knows"]:
            at, known, lacking = leader["at_us"], set(), collections.Counter()
            for book in leader["books"]:
                node = f"agent{book['host']}"
                known |= {(name, None) for name in names_in(book, node)}
                known |= {((node, book["incarnation"], n), host) for n, host in book.get("destinations", [])}
            for event, facts, over in owed:
                if event["term"] < leader["term"] and at < over and self.era(at) == self.era(event["at_us"]):
                    for fact in (fact for fact in facts if at < ended.get(fact[0], NEVER)):
                        kind = "transfers" if fact[1] is None else "destinations"
                        self.figures[f"owed_{kind}"] += 1
                        lacking[kind] += fact not in known
            self.require(not lacking.total(), f"durability: term {leader['term']} lacks {dict(lacking)}")
        self.require(self.figures["owed_transfers"] and self.figures["owed_destinations"], "evidence: nothing was owed")

    def lease_end(self, machine, term):
        """When that host's last lease of the term was over, by its own clock or because it let go."""
        messages = self.accepted[machine, term]
        last = messages[-1]["at_us"]
        return min(max(message["at_us"] - message["nonce_age_us"] for message in messages) + LEASE,
                   first(self.events["lease_ended"], last, machine=machine),
                   first(self.events["killed"], last, target=machine),
                   *(later[0]["at_us"] for (each, number), later in self.accepted.items()
                     if each == machine and number > term))

    def holds_lease(self, machine, term, at):
        began = max((event["at_us"] for event in self.events["lease_began"]
                     if (event["machine"], event["term"]) == (machine, term) and event["at_us"] < at), default=None)
        return began and first(self.events["lease_ended"], began, machine=machine) >= at

    def epochs(self):
        leaders, held = {}, {}
        for office in self.offices:
            self.require(leaders.setdefault((self.era(office["at_us"]), office["term"]), office["node"]) == office["node"],
                         f"epochs: term {office['term']} had two leaders")
        for message in self.events["epoch_accepted"]:
            machine, epoch = message["machine"], (message["term"], message["sequence"])
            self.figures["accepted"] += 1
            self.require(epoch >= held.get(machine, epoch), f"epochs: {machine} went back to term {epoch[0]}")
            self.require(message["nonce_age_us"] <= LEASE, f"epochs: {machine} took an old nonce in {epoch}")
            held[machine] = max(epoch, held.get(machine, epoch))
        for (machine, term), messages in self.accepted.items():
            deposed = first([office for office in self.offices if office["term"] > term
                             and self.era(office["at_us"]) >= self.era(messages[-1]["at_us"])])
            end = self.lease_end(machine, term)
            self.require(messages[-1]["at_us"] <= deposed and (end <= deposed or not self.holds_lease(machine, term, end)),
                         f"deposed: {machine} followed term {term} for {(end - deposed) / MS} ms of its successor's office")

    def fallback(self):
        """Also times the return of guidance, where nothing else was amiss and the fault outlasted a second."""
        gaps = collections.defaultdict(list)
        for fault in self.faults:
            office = next((each for each in reversed(self.offices) if each["at_us"] < fault["from_us"]), None)
            hits_leader = office and office["machine"] in fault["targets"]
            for (machine, term), messages in self.accepted.items():
                if machine in fault["targets"] or hits_leader and term == office["term"]:
                    late = max((message["at_us"] - message["nonce_age_us"] for message in messages
                                if message["at_us"] < fault["at_us"]), default=0) + LEASE - fault["struck_us"]
                    self.figures["lease_after_fault_ms"] = max(self.figures["lease_after_fault_ms"], late // MS)
                    self.require(late <= 200 * MS, f"fallback: {machine} had a lease {late // MS} ms into {fault}")
            alone = not any(other is not fault and other["from_us"] < fault["from_us"] + 1500 * MS
                            and other["at_us"] > fault["from_us"] - (8000 if "host" in other["targets"][0] else 1000) * MS
                            for other in self.faults)
            if hits_leader and alone and len(fault["targets"]) == 1 and fault["at_us"] - fault["struck_us"] > 1000 * MS:
                later = [lease for lease in self.events["lease_began"] if lease["term"] > office["term"]]
                ended = fault["kind"] in ("kill", "wipe", "rewind")
                gaps["kill" if ended else fault["kind"]] += [max(
                    first(later, fault["from_us"], machine=f"host{n}") - fault["from_us" if ended else "struck_us"]
                    for n in range(6)) // MS]
        self.figures["failover_ms"] = {kind: [len(each), round(statistics.median(each)), max(each)]
                                       for kind, each in gaps.items()}

    def catching_up(self):
        """A replica that has lost its disk is not ready until it has all that any had applied before the loss."""
        statuses = self.events["status"]
        for fault in self.lost_disks:
            era = self.era(fault["at_us"])
            due = max((status["applied_index"] for status in statuses
                       if status["at_us"] < fault["from_us"] and self.era(status["from_us"]) == era), default=0)
            for name in self.replicas & set(fault["targets"]):
                ready = next((status for status in statuses if status["target"] == name and status["ready"]
                              and status["from_us"] > fault["at_us"]), {"applied_index": -1})
                self.figures["disks_lost"] += 1
                self.require(ready["applied_index"] >= due, f"catching up: {name} was ready before entry {due}, or never")
        for status in statuses:
            self.require(not status.get("ledger_went_back") or self.era(status["at_us"]), "roll call: a false alarm")
        for era in range(1, len(self.amnesias) + 1):
            self.require(any(status["ledger_went_back"] for status in statuses if self.era(status["from_us"]) == era),
                         f"roll call: loss {era} was not reported")

    def roster(self):
        events = self.events
        for barred in events["barred"]:
            self.require(first(events["epoch_accepted"], barred["at_us"], machine=barred["target"]) == NEVER,
                         f"roster: {barred['target']} was guided")
        for knock in events["knocked"]:
            barred = knock["from_us"] > first(events["barred"])
            self.figures["knocks_barred" if barred else "knocks_admitted_before"] += barred or knock["admitted"]
            self.require(not (barred and knock["admitted"]), f"roster: {knock['target']} admitted a host that is shut out")
        self.require(not events["knocked"] or self.figures["knocks_admitted_before"], "evidence: the key never worked")
        lists = [answer for answer in events["roster"] if not answer["status"]]
        for before, after in zip(lists, lists[1:]):
            kept = slice(0 if self.era(before["at_us"]) == self.era(after["at_us"]) else 1, 3)
            self.require({tuple(row[kept]) for row in before["rows"]} <= {tuple(row[kept]) for row in after["rows"]},
                         f"roster: {before['rows']} became {after['rows']}")
            self.require(len({row[1] for row in after["rows"]}) == len(after["rows"]), "roster: a name has two numbers")

    def ending(self):
        self.require(self.events["finished"], "evidence: the story did not finish")
        for count in self.events["counted"]:
            self.require(count["due"] == count["found"], f"count: the ledger has {count['found']}, not {count['due']}")
        for before, after in zip(self.events["runs"], self.events["runs"][1:]):
            self.require(before["ids"] and set(before["ids"]) <= set(after["ids"]), "runs: a stored run is gone")
        for end in self.events["exited"]:
            # A host that is given another number starts again.
            self.require(end["status"] == 75 and self.era(end["at_us"]), f"exit: {end['target']} with {end['status']}")
        for line in self.events["error"]:
            self.require(self.amnesias and "gone back" in line, f"error: {line}")


BREACHES = {
    "durability": lambda e: [book["sequences"].clear() for leader in e["leader_knows"][-1:] for book in leader["books"]],
    "durability: term": lambda e: [book["destinations"].clear() for book in e["leader_knows"][-1]["books"]],
    "epochs: host": lambda e: e["epoch_accepted"][-1].update(sequence=0),
    "epochs: term": lambda e: e["took_office"].append(e["took_office"][-1] | {"node": "controller9"}),
    "deposed": lambda e: [office.update(at_us=office["at_us"] - 300 * MS) for office in e["took_office"]],
    "fallback": lambda e: [fault.update(struck_us=fault["from_us"] - 100 * MS) for fault in e["fault"]],
    "catching up": lambda e: [status.update(ready=True) for status in e["status"]],
    "roster": lambda e: e["barred"].append({"at_us": 0, "target": "host0"}),
    "count": lambda e: e["counted"][-1].update(found=1),
}


def plant(run):
    before = set(Promises(read(run)).broken)
    for name, breach in BREACHES.items():
        breach(spoilt := read(run))
        if not any(line.startswith(name) for line in set(Promises(spoilt).broken) - before):
            yield f"the judge missed '{name}'"


if __name__ == "__main__":
    failed = False
    for run in (argument for argument in sys.argv[1:] if argument != "--plant"):
        verdict = Promises(read(run))
        broken = collections.Counter(plant(run) if "--plant" in sys.argv else verdict.broken)
        print(run, json.dumps(verdict.figures), *[f"{count} x {line}" for line, count in broken.items()][:14],
              f"{len(broken)} broken", sep="\n  ")
        failed |= bool(broken)
    sys.exit(failed)
