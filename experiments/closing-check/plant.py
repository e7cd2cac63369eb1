#!/usr/bin/env python3
"""usage: plant.py DIR...  Spoils one event of a record at a time. The judge must notice each, and each must fit some record."""
import collections
import sys

from judge import AFTERMATH, FALLBACK, MS, SECOND, Judge, at, routes, transfers
from record import Fault, Record


def forget(kind, facts):
    """Adds a single fact that was acknowledged, and that no leader knows."""
    def spoil(record):
        before = at(record["leader_knows"][-1])
        starts = {event["who"]: at(event) for event in record["receiver_started"] if at(event) < before}
        event = [event for event in record["acknowledged"]
                 if starts[event["who"]] < at(event) < before and event["term"] < record["leader_knows"][-1]["term"]][-1]
        record[kind].append(event | {transfers: {"sequences": [[10**9, 10**9 + 1]]}, routes: {"destinations": [[10**9, 1]]}}[facts])
    return spoil


def add(record, kind, event):
    record[kind] = sorted([*record[kind], event], key=at)


def follow_the_deposed(record):
    office = record["took_office"][-1]
    add(record, "steered", record["steered"][0] | {"term": office["term"] - 1, "last_us": at(office) + 1})


def stay_late(kind, field):
    def spoil(record):
        event = record[kind][-1]
        agent = "agent" + event.get("host", event["who"])[-1]
        event[field] = Judge(record).leases[agent].asked[-1] + FALLBACK + MS
    return spoil


def renew_without_a_leader(record):
    judge = Judge(record)
    fault = [each for each in record.faults if each.kind == "pause" and each.healed - each.struck > SECOND
             and judge.leader_at(each.began)["who"] in each.victims][0]
    frame = [each for each in record["epoch_accepted"] if at(each) < fault.began][-1]
    for kind in "epoch_accepted", "lease_began":
        add(record, kind, frame | {"at_us": fault.struck + 500 * MS, "nonce_age_us": 0})


def resume_late(record):
    [key for key in Judge(record).figures if key == "failover_max_ms"][0]
    record["lease_began"] = [lease for lease in record["lease_began"] if not any(
        0 < at(lease) - fault.began < fault.struck - fault.began + SECOND for fault in record.faults)]


def never_acknowledge(record):
    leases = Judge(record).leases
    event = [each for each in record["announced"] if leases[each["who"]].term_at(at(each))
             == leases[each["who"]].term_at(at(each) + FALLBACK) is not None][-1]
    event["sequences"] = [[10**9, 10**9 + 1]]


def hold_on(record):
    fault = [each for each in record.faults if each.victims == {"agent0"} and each.kind == "kill"
             and not record.faults_within(each.began, each.healed, "server")][0]
    end = fault.struck + FALLBACK + MS
    add(record, "held", [each for each in record["held"] if each["who"].startswith("server0")][0]
        | {"from_us": fault.began, "awake_us": end, "at_us": end, "thread": 0})


def be_ready_early(record):
    fault = [each for each in record.faults if each.kind == "wipe"][0]
    [status for status in record["status"] if status["who"] in fault.victims and status["from_us"] > fault.healed
     ][0].update(ready=True, applied_index=0)


def rerun_long_after_a_kill(**fields):
    """The server was killed during an earlier job."""
    def spoil(record):
        task = record["task"][-1]
        killed = at(task) + 2 * AFTERMATH
        record.faults.append(Fault("kill", {"server1:7337"}, killed, killed, killed))
        add(record, "sums", record["sums"][0] | {"source": task["source"], "at_us": killed + AFTERMATH + MS})
        add(record, "task", task | fields | {"at_us": killed + AFTERMATH + SECOND})
    return spoil


def mark_while_paused(record):
    stay_late("marked", "sent_us")(record)
    packet = record["marked"][-1]
    record.faults.append(Fault("pause", {f"server{packet['host'][-1]}:7337"}, *[packet["sent_us"]] * 3))


def hold_beside_a_busy_disk(record):
    hold = [each for each in record["held"] if each["disk"] is not None][0]
    add(record, "held", hold | {"from_us": SECOND, "awake_us": 7 * SECOND, "at_us": 7 * SECOND})
    for second in range(8):
        add(record, "sectors" if record["sectors"] else "disk",
            {"at_us": second * SECOND, "host": "worker" + hold["who"][6], "disk": 1 - hold["disk"], "idle": False})


PLANTS = [
    ("a wrong sum", "answers", lambda record: record["sums"][0]["rows"][0].__setitem__(2, 1)),
    ("a wrong byte", "blocks", lambda record: record["got"][0].update(checksum=1)),
    ("a block twice", "endings", lambda record: record["got"].append(record["got"][0])),
    ("a block that never comes", "endings", lambda record: record["got"].pop(0)),
    ("a reducer that lacks a block", "reducers", lambda record: record["fetched"][0]["maps"].pop()),
    ("two blocks swapped", "reducers", lambda record: record["fetched"][0]["checksums"].reverse()),
    ("a failed fetch", "failures", lambda record: record["failed"].append(record["got"].pop(0) | {"why": "planted"})),
    ("a task run again", "failures", lambda record: record["task"][0].update(attempt=1)),
    ("a task that fails long after a kill", "failures", rerun_long_after_a_kill(good=False)),
    ("a rerun in a job after a kill", "failures", rerun_long_after_a_kill(good=True, attempt=1)),
    ("a failed job", "jobs", lambda record: record["application_exited"][0].update(status=1)),
    ("a lost transfer", "ledgers", forget("acknowledged", transfers)),
    ("a lost destination", "ledgers", forget("binding_acknowledged", routes)),
    ("an emptied replica that is ready", "returns", be_ready_early),
    ("a ledger of the wrong size", "counts", lambda record: record["counted"][0].update(found=1)),
    ("a guided outcast", "shut_out", lambda record: add(record, "barred", {"at_us": 0, "target": record["lease_began"][0]["who"]})),
    ("an older epoch", "epochs", lambda record: record["epoch_accepted"][-1].update(sequence=-1)),
    ("an old nonce", "epochs", lambda record: record["epoch_accepted"][-1].update(nonce_age_us=161 * MS)),
    ("two leaders", "terms", lambda record: add(record, "took_office", record["took_office"][-1] | {"who": "another"})),
    ("steering by a deposed leader", "handovers", follow_the_deposed),
    ("rules that outlast a lease", "rules", lambda record: record.update(
        rules=[table for table in record["rules"] if table["held"]] or record["rules"][0])),
    ("a lease with no leader", "late lease", renew_without_a_leader),
    ("a lease with no acknowledgement", "late acknowledgement", never_acknowledge),
    ("steering at 201 ms", "late steering", stay_late("steered", "last_us")),
    ("a mark at 201 ms", "late mark", stay_late("marked", "sent_us")),
    ("a paused server's mark at 201 ms", "late mark", mark_while_paused),
    ("a failover of over 1 s", "late failover", resume_late),
    ("a release at 201 ms", "late release", hold_on),
    ("a hold at idle disks", "late idle_disk", lambda record: add(record, "held", record["held"][0] | {
        "from_us": SECOND, "awake_us": 7 * SECOND, "at_us": 7 * SECOND})),
    ("a hold at an idle disk beside a busy one", "late idle_disk", hold_beside_a_busy_disk),
    ("a hold of 61 s", "late hold", lambda record: record["held"][0].update(from_us=record["held"][0]["awake_us"] - 61 * SECOND)),
]

if __name__ == "__main__":
    caught, missed = collections.Counter(), collections.Counter()
    for directory in sys.argv[1:]:
        before = set(Judge(Record(directory)).broken)
        for name, complaint, spoil in PLANTS:
            try:
                spoil(record := Record(directory))
            except IndexError:
                continue  # This record has no such event.
            noticed = any(line.startswith(complaint) for line in set(Judge(record).broken) - before)
            (caught if noticed else missed)[name] += 1
    for name, _, _ in PLANTS:
        print(f"{name}: caught {caught[name]}, missed {missed[name]}")
    sys.exit(bool(missed) or len(caught) < len(PLANTS))
