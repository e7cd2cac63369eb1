#!/usr/bin/env python3
"""usage: judge.py DIR...  Judges each record by the manual alone, and exits with 1 if a promise was broken.

A breach of a limit on time begins with `late`. No stall of the machine excuses one."""
import bisect
import collections
import itertools
import json
import sys

from record import NEVER, Record

MS, SECOND = 1000, 10**6
LEASE, FALLBACK = 160 * MS, 200 * MS
DEATHS = {"kill", "wipe", "rewind", "tear", "power"}
REMOVALS = DEATHS | {"pause", "isolate", "mute", "deafen", "part"}
SITE = "server|worker"
AFTERMATH = 30 * SECOND  # Spark goes on retrying for 15 s.


def at(event):
    return event["at_us"]


def next_after(events, moment):
    place = bisect.bisect_left(events, moment, key=at)
    return at(events[place]) if place < len(events) else NEVER


def longest_gap(spans):
    starts, ends = zip(*sorted(spans))
    return max(start - end for start, end in zip(starts[1:], itertools.accumulate(ends, max)))


def transfers(node, event):
    return [(node, event["incarnation"], n) for first, end in event["sequences"] for n in range(first, end)]


def routes(node, event):
    return [(node, event["incarnation"], n, host) for n, host in event.get("destinations", [])]


class Leases:
    """What one agent or switch was allowed to follow, and when."""

    def __init__(self, accepted, began, ends):
        self.frames, self.asked = accepted, []
        for frame in accepted:
            self.asked.append(max([at(frame) - frame["nonce_age_us"], *self.asked[-1:]]))
        self.spans = [(at(start), next_after(ends, at(start)), start["term"]) for start in began]

    def last_asked(self, moment):
        """When it had sent the newest nonce that a leader had echoed by then."""
        place = bisect.bisect_right(self.frames, moment, key=at)
        return self.asked[place - 1] if place else 0

    def term_at(self, moment):
        place = bisect.bisect_right(self.spans, (moment,))
        if place and moment < min(self.spans[place - 1][1], self.last_asked(moment) + LEASE):
            return self.spans[place - 1][2]


class Judge:
    def __init__(self, record):
        self.record, self.broken, self.figures = record, [], collections.Counter()
        replicas = {status["who"] for status in record["status"]}
        self.amnesias = [fault.struck for fault in record.faults
                         if fault.kind in ("wipe", "rewind") and replicas and replicas <= fault.victims]
        began, ended = record.by("lease_began"), record.by("lease_ended")
        for fault in record.faults:
            for name in fault.victims if fault.kind in DEATHS else []:
                bisect.insort(ended[name], {"at_us": fault.struck}, key=at)
        for start in record["receiver_started"]:
            bisect.insort(ended[start["who"]], start, key=at)
        self.leases = {who: Leases(frames, began[who], ended[who]) for who, frames in record.by("epoch_accepted").items()}
        self.figures["faults"] = len(record.faults)
        for check in (self.answers, self.blocks, self.no_failures, self.durability, self.catching_up, self.epochs,
                      self.deposed, self.rules, self.lapses, self.unanswered, self.obedience, self.resumption, self.holds,
                      self.idle_disks, self.shut_outs, self.evidence):
            check()

    def check(self, figure, kept, breach):
        self.figures[figure] += 1
        if not kept:
            self.broken.append(f"{figure}: {breach}")

    def time(self, figure, micros, limit, what):
        self.figures[f"{figure}_max_ms"] = max(self.figures[f"{figure}_max_ms"], min(micros // MS, 10**9))
        if micros > limit:
            self.broken.append(f"late {figure}: {micros // MS} ms, {what}")

    def same_era(self, one, other):
        return not any(min(one, other) < amnesia < max(one, other) for amnesia in self.amnesias)

    def answers(self):
        tables = {table["table"]: table["rows"] for table in self.record["table"]}
        for answer in self.record["sums"]:
            copies = answer.get("copies", 1)
            due = [[key, count * copies, crcs * copies] for key, count, crcs in tables[answer["table"]]]
            self.check("answers", sorted(answer["rows"]) == due, f"wrong at {at(answer)}")

    def blocks(self):
        """Each block that was asked for ends once, and any that arrives has the bytes that were written."""
        record = self.record

        def key(event):
            return event["host"], event["port"], event["block"]
        wanted = {key(event): event["checksum"] for event in record["wanted"]}
        for got in record["got"]:
            self.check("blocks", wanted.get(key(got)) == got["checksum"], f"{key(got)} differs")
        # Spark tells of a block's failure again for each earlier one of its stream.
        arrivals, failed = collections.Counter(map(key, record["got"])), set(map(key, record["failed"]))
        for block in wanted:
            self.check("endings", (arrivals[block] or block in failed) == 1, f"{block} came {arrivals[block]} times")
        outputs = {(output["shuffle"], output["map"]): output for output in record["map_output"]}
        for reducer in record["fetched"]:
            partition, got = reducer["partition"], list(zip(reducer["maps"], reducer["sizes"], reducer["checksums"]))
            due = {(n, output["sizes"][partition], output["checksums"][partition]) for (shuffle, n), output in outputs.items()
                   if shuffle == reducer["shuffle"] and output["sizes"][partition]}
            self.check("reducers", len(due & set(got)) == len(got) and (len(got) == len(due) or not reducer["whole"]),
                       f"partition {partition} of {reducer['shuffle']} differs")

    def no_failures(self):
        """Only a recent fault of a server or its host excuses a failed fetch, or reruns in the job that it met. Nothing excuses a failed job."""
        record = self.record
        for event in record["failed"]:
            faults = record.faults_within(event["from_us"] - AFTERMATH, at(event), f"server{event['host'][-1]}:{event['port']}")
            self.check("failures", any(fault.kind == "kill" for fault in faults), event["why"])
        reruns = [task for task in record["task"] if not task["good"] or task["attempt"] or task["stage_attempt"]]
        copies = collections.Counter(copy["job"] for copy in record["speculated"])
        reruns += [job for job in record["sums"] if "maps" in job and (
            job["FAILED_SHUFFLE"] or job["NUM_FAILED_REDUCES"] or job["NUM_FAILED_MAPS"]
            or job["TOTAL_LAUNCHED_MAPS"] > job["maps"] + copies[job["job"]])]
        for event in reruns + record["mishap"]:
            is_failure = "line" in event or not event.get("good", True)
            since = (at(event) if is_failure else self.start_of_job(event)) - AFTERMATH
            self.check("failures", any(fault.kind in ("kill", "isolate") for fault in record.faults_within(since, at(event), SITE)),
                       str({key: value for key, value in event.items() if key != "rows"}))
        for end in record["application_exited"] + record["job_finished"] + record["job_failed"]:
            self.check("jobs", not end.get("status") and end["event"] != "job_failed", f"one failed at {at(end)}")
        if len(record["job_started"]) != len(record["job_finished"]) or any(end["stuck"] for end in record["idle"]):
            self.check("jobs", False, "one never ended")
        for name in [name for end in record["idle"] for name in end["dead"]]:
            self.check("exits", False, f"{name} has died")
        for end in record["exited"]:
            hung = any(fault.kind == "hung_disk" and fault.healed - fault.struck > 19 * SECOND
                       for fault in record.faults_within(at(end) - 10 * SECOND, at(end), end["target"]))
            renumbered = end["status"] == 75 and not self.same_era(0, at(end))
            self.check("exits", hung and end["status"] == 1 or renumbered, f"{end['target']} with {end['status']}")
        for error in record["error"]:
            self.check("errors", self.amnesias and "gone back" in error["line"]
                       or any(error["line"].startswith(end["target"]) for end in record["exited"]), error["line"])

    def start_of_job(self, event):
        """A table's jobs run in turn, so each begins with the answer of the last."""
        return max([at(answer) for answer in self.record["sums"] if at(answer) < at(event)
                    and (answer["source"] == event["source"] or answer["table"] == event.get("table"))], default=0)

    def durability(self):
        """Only its agent's own ending or restart excuses a transfer. No run has a host away for 120 s."""
        record, over, owed = self.record, {}, {}
        starts = record.by("receiver_started")
        for kind, facts in ("acknowledged", transfers), ("binding_acknowledged", routes):
            for event in reversed(record[kind]):
                owed |= dict.fromkeys(facts(event["node"], event), (event, next_after(starts[event["who"]], at(event))))
        for event in reversed(record["ended"]):
            over |= dict.fromkeys(transfers(event["node"], event), at(event))
        for leader in record["leader_knows"]:
            known = {fact for book in leader["books"] for facts in (transfers, routes)
                     for fact in facts(f"agent{book['host']}", book)}
            owed = {fact: debt for fact, debt in owed.items() if min(debt[1], over.get(fact[:3], NEVER)) > at(leader)}
            due = {fact for fact, (event, _) in owed.items()
                   if event["term"] < leader["term"] and self.same_era(at(event), at(leader))}
            self.figures["owed"] += len(due)
            self.check("ledgers", due <= known, f"term {leader['term']} lacks {len(due - known)} of {len(due)}")
        for count in record["counted"]:
            self.check("counts", count["found"] == count["due"], f"the ledger has {count['found']} of {count['due']}")

    def shut_outs(self):
        for ban in self.record["barred"]:
            self.check("shut_out", next_after(self.record.by("epoch_accepted")[ban["target"]], at(ban)) == NEVER, "it was guided")
            for knock in self.record["knocked"]:
                self.check("shut_out", knock["from_us"] < at(ban) or not knock["admitted"], f"{knock['target']} admitted it")

    def catching_up(self):
        statuses = self.record["status"]
        for fault in self.record.faults:
            due = max([status["applied_index"] for status in statuses
                       if at(status) < fault.began and self.same_era(at(status), fault.healed + 1)], default=0)
            for name in fault.victims if fault.kind in DEATHS else []:
                ready = next((status for status in statuses
                              if status["who"] == name and status["ready"] and status["from_us"] > fault.healed), None)
                if ready:
                    self.check("returns", ready["applied_index"] >= due, f"{name} was ready before entry {due}")
        alarms = [at(status) for status in statuses if status.get("ledger_went_back")]
        if alarms or self.amnesias:
            self.check("alarms", alarms and self.amnesias and alarms[0] > self.amnesias[0] and alarms[-1] > self.amnesias[-1],
                       "one is false or missing")

    def epochs(self):
        for who, leases in self.leases.items():
            held = (0, 0)
            for frame in leases.frames:
                epoch = frame["term"], frame["sequence"]
                self.check("epochs", epoch >= held and frame["nonce_age_us"] <= LEASE,
                           f"{who} took {epoch} after {held}, with a nonce of {frame['nonce_age_us']} us")
                held = max(held, epoch)
        leaders = {}
        for claim in self.record["leader_knows"] + self.record["took_office"]:
            first = leaders.setdefault((claim["term"], bisect.bisect(self.amnesias, at(claim))), claim["who"])
            self.check("terms", first == claim["who"], f"{claim['term']} had two leaders")

    def deposed(self):
        used = [(event["last_us"], event) for event in self.record["steered"] + self.record["ordered"]]
        last = {}
        for moment, event in used + [(at(event), event) for event in self.record["epoch_accepted"]]:
            last[event["who"], event["term"]] = max(moment, last.get((event["who"], event["term"]), 0))
        for office in self.record["took_office"]:
            for (who, term), moment in last.items():
                if term < office["term"] and (moment < at(office) or self.same_era(moment, at(office))):
                    self.check("handovers", moment <= at(office) and self.leases[who].term_at(at(office)) != term,
                               f"{who} followed term {term} once {office['term']} was active")

    def rules(self):
        for who, tables in self.record.by("rules").items():
            for start, _, _ in self.leases[who].spans:
                before = [table for table in tables if at(table) < start][-1:]
                restart = before and next_after(self.record.by("receiver_started")[who], at(before[0])) < start
                self.check("rules", not before or restart or not before[0]["held"], f"{who} kept rules between leases")
            self.check("rules", all(table["held"] == table["offered"] for table in tables), f"{who} overflowed")

    def leader_at(self, moment):
        return max((office for office in self.record["took_office"] if at(office) < moment), key=at, default={"who": None})

    def lapses(self):
        """No lease of a term may last 200 ms into a fault that has removed its leader, or cut its holder off."""
        for fault in self.record.faults:
            leader = self.leader_at(fault.began)
            for who, leases in self.leases.items() if fault.kind in REMOVALS else []:
                for start, end, term in leases.spans:
                    if start < fault.healed and (who in fault.victims or leader["who"] in fault.victims and term == leader["term"]):
                        end = min(end, fault.healed)
                        end = min(end, leases.last_asked(end) + LEASE)
                        self.time("lease", end - fault.struck, FALLBACK, f"{who} in {fault}")

    def unanswered(self):
        """Nor may one be in force once a live transfer has waited that long for its acknowledgement, as on a slow disk."""
        record, answered = self.record, {}
        for event in sorted(record["acknowledged"] + record["ended"], key=at, reverse=True):
            answered |= dict.fromkeys(transfers(event["node"], event), at(event))
        sessions = record.by("session_began")
        for event in record["announced"]:
            due = at(event) + FALLBACK
            if due < min(max(answered.get(name, NEVER) for name in transfers(event["node"], event)),
                         next_after(sessions[event["who"]], at(event))) and event["who"] in self.leases:
                self.figures["unanswered"] += 1
                if self.leases[event["who"]].term_at(due) and not record.faults_within(due, due, event["who"] + "$"):
                    self.broken.append(f"late acknowledgement: {event['who']} kept its lease at {due}")

    def obedience(self):
        """What an agent does, and what leaves its host, must rest on a nonce of the last 200 ms."""
        record = self.record
        acts = [("steering", event["who"], event["last_us"]) for event in record["steered"] + record["ordered"]]
        acts += [("mark", event["who"].replace("forwarder", "agent"), event["last_us"]) for event in record["sent_marked"]]
        acts += [("mark", event["host"].replace("worker", "agent"), event["sent_us"]) for event in record["marked"]]
        for figure, who, moment in acts:
            self.figures[figure] += 1
            self.time(figure, moment - self.leases[who].last_asked(moment), FALLBACK, f"{who} at {moment}")

    def resumption(self):
        """Only where the leader's fault is the only one, since the promise needs a healthy quorum."""
        for fault in self.record.faults:
            leader = self.leader_at(fault.began)
            if (fault.kind in REMOVALS and fault.victims == {leader["who"]}
                    and (fault.kind in DEATHS or fault.healed - fault.struck > SECOND)
                    and self.record.faults_within(fault.began - SECOND, fault.struck + SECOND) == [fault]):
                self.figures["failovers"] += 1
                for who, leases in self.leases.items():
                    if leases.term_at(fault.began) == leader["term"]:
                        back = next((start for start, _, term in leases.spans if term > leader["term"]), NEVER)
                        self.time("failover", back - fault.began, SECOND + (fault.struck - fault.began) * (fault.kind != "kill"),
                                  f"{who} in {fault}")

    def holds(self):
        """A server's thread that waits for a disk is excused, so a hold is timed to when its thread was last seen free."""
        stuck = collections.defaultdict(list)
        for tick in self.record["late_tick"]:
            stuck[tick["source"], tick["thread"]].append(tick)

        def last_free(hold, moment):
            ticks = stuck[hold["source"], hold["thread"]]
            return min([moment, hold["awake_us"]] + [tick["awake_us"] for tick in ticks[bisect.bisect(ticks, moment, key=at):][:1]])
        for hold in self.record["held"]:
            agent, port = "agent" + hold["who"][6], hold["who"].split(":")[1]
            self.figures["holds"] += 1
            if self.record.faults_within(hold["from_us"], at(hold), hold["who"]):
                continue
            limit = 4 * SECOND + FALLBACK if port == "9866" else 60 * SECOND
            self.time("hold", hold["awake_us"] - hold["from_us"], limit, f"{hold['who']} at {at(hold)}")
            for fault in self.record.faults_within(hold["from_us"], at(hold), agent):
                if fault.kind in ("kill", "pause"):
                    self.figures["table_releases" if port == "9866" else "releases"] += 1
                    back = fault.healed if fault.kind == "pause" else at(hold)  # A successor inherits no hold.
                    self.time("release", last_free(hold, back) - max(fault.struck, hold["from_us"]), FALLBACK,
                              f"{hold['who']} in {fault}")

    def idle_disks(self):
        """A hold is timed against its own disk, and those of the holds ahead of it on its connection. An unknown disk may be either."""
        work, moved, connections = collections.defaultdict(list), {}, collections.defaultdict(list)
        # The rig of jobs flushes each disk every second, which is no work.
        for sample in self.record["sectors"] or self.record["disk"]:
            disk, sectors = (sample["host"][-1], sample["disk"]), (sample.get("read"), sample.get("written"))
            if not sample.get("idle", moved.get(disk) == sectors):
                work[disk].append(at(sample))
                work[disk[0], None].append(at(sample))
            moved[disk] = sectors
        for hold in self.record["held"]:
            connections[hold["source"], hold["connection"]].append(hold)
            self.figures["holds_of_known_disks"] += hold["disk"] is not None

        def working(host, disk, start, end):
            times = work[host, disk]
            return [(time, time) for time in times[bisect.bisect(times, start):bisect.bisect(times, end)]]
        for hold in self.record["held"]:
            start, end, host = hold["from_us"], at(hold), hold["who"][6]
            busy = [(start, start), (end, end), *working(host, hold["disk"], start, end)]
            busy += [(fault.began, fault.healed) for fault in self.record.faults_within(start, end, f"({SITE}){host}")]
            if longest_gap(busy) > SECOND:
                ahead = {each["disk"]: at(each) for each in connections[hold["source"], hold["connection"]]
                         if each["from_us"] <= start and at(each) <= end}
                busy += [span for disk, until in ahead.items() for span in working(host, disk, start, until)]
            self.time("idle_disk", longest_gap(busy), 5 * SECOND, f"{hold['who']} at {end}")

    def evidence(self):
        record = self.record
        needed = ["faults", "owed", "epochs", "handovers"] + ["answers", "releases", "jobs"] * bool(record["table"])
        missing = [figure for figure in needed if not self.figures[figure]]
        missing += ["end"] * (not record["finished"] + record["idle"] + record["night_ended"])
        missing += ["handshake"] * any("tls" in options and not record["handshake"] for options in record["options"])
        self.broken += [f"evidence: no {figure}" for figure in missing]


if __name__ == "__main__":
    failed = False
    for directory in sys.argv[1:]:
        verdict = Judge(Record(directory))
        print(directory, json.dumps(verdict.figures))
        for kind, count in collections.Counter(line.split(":")[0] for line in verdict.broken).items():
            print(f"  {count} x", *[line for line in dict.fromkeys(verdict.broken) if line.startswith(kind)][:3], sep="\n    ")
        print("  BROKEN" if verdict.broken else "  kept")
        failed |= bool(verdict.broken)
    sys.exit(failed)
