#!/usr/bin/python3
"""judge.py OUT...: prints what each record shows of the promises. It exits with 1 if a client was failed or misled."""

import json
import re
import sys
from collections import Counter
from datetime import datetime
from math import inf
from pathlib import Path
from statistics import mean, median_low

from hadoop_settings import ADDRESSES, CONTROLLERS, RACKS, WORKERS

LOG_LINES = {
    "MapReduce fetches failed": ("h*/containers/*/*/syslog*", r"Failed to (?:shuffle|connect to|read map header)"),
    "maps run again for that": ("h*/containers/*/*/syslog*", r"Too many fetch-failures"),
    "MapReduce attempts failed": ("h*/containers/*/*/syslog*", r"attempt_\S+ TaskAttempt Transitioned .* to FAILED"),
    "Spark fetches retried": ("h*/containers/*/*/stderr", r"Retrying fetch"),
    "Spark tasks lost": ("master/client-spark.log", r"Lost task"),
    "bad checksums": ("*/client-*.log", r"ChecksumException"),
}


def read(files):
    return [json.loads(line) for file in files for line in file.read_text().splitlines() if line.startswith("{")]


def judge_calls(calls, began):
    for kind in "mapreduce spark answer write append read audit order".split():
        own = [call for call in calls if call["kind"] == kind]
        print(f"  {kind}: {dict(Counter(call['result'] for call in own))},",
              f"{sum(call.get('bytes', 0) for call in own) / 1e6:.0f} MB,",
              f"longest {max((call['got'] - call['sent'] for call in own), default=0) / 1e3:.1f} s")
    bad = [call for call in calls if call["result"] != "ok"]
    for call in bad[:12]:
        print(f"  {call['result'].upper()} from {(call['sent'] - began) / 1e3:.0f} to {(call['got'] - began) / 1e3:.0f} s:",
              call["kind"], call["name"], call["why"][:250])
    return not bad


def judge_placement(out, calls):
    def shape(hosts):
        return f"{len(hosts)} in {len({RACKS[host] for host in hosts})}"

    names = {address: host for host, address in ADDRESSES.items()}
    log = "".join(file.read_text() for file in out.glob("nn*/namenode.log"))
    chosen = [[names[address] for address in re.findall(r"([\d.]+):9866", line)]
              for line in re.findall(r"allocate blk_.* for /(?:plain|coded|output|table)", log)]
    print("  replicas in racks, as chosen:", dict(Counter(map(shape, chosen))),
          "and hosts after the first:", dict(sorted(Counter(host for hosts in chosen for host in hosts[1:]).items())))
    blocks = [block.split() for call in calls for block in call.get("blocks", "").split(",") if block]
    print("  at close:", dict(Counter(map(shape, blocks))))
    fsck = (out / "master/fsck.out").read_text()
    print("  at the end:", dict(Counter(f"{len(racks)} in {len(set(racks))}" for racks in (
        re.findall(r"/rack\d", block) for block in re.findall(r"Live_repl=.*", fsck)))), *re.findall(r"is [A-Z]{7}", fsck))
    print("  replicas in the shortest list of a reply:", dict(Counter(c["fewest"] for c in calls if "fewest" in c)))


def guided_at(log):
    return [round(datetime.fromisoformat(f"{time}+00:00").timestamp() * 1000)
            for time in re.findall(r"(?m)^(\S+) .* Guided ", log.read_text())]


def judge_fallback(strikes, replies, began, guidance):
    """Times count from the signal, to the sending of the last request whose reply was steered, before the first gap."""
    for strike in sorted(strikes, key=lambda strike: strike["sent"]):
        is_agents = strike["hosts"][0] == "agent"
        at = strike["sent"]
        line = f"  {(at - began) / 1e3:.0f} s, {strike['fault']} {' '.join(map(str, strike['victims']))}:"
        if not is_agents and not set(CONTROLLERS) & set(strike["hosts"]):
            if strike["fault"] in ("crash", "freeze", "cut"):
                sent_there = [reply["sent"] - at for reply in replies
                              if at < reply["sent"] < strike["got"] and strike["hosts"][0] in reply.get("to", "")]
                print(line, f"last reply steered to it {max(sent_there, default=None)} ms")
            continue
        ends = [end for leases in strike["leases"].values() for name, end in leases.items()
                if is_agents or name == "cluster"]
        line += f" last lease {max(ends, default=None)} ms"
        if not is_agents:
            guided = (min((ms - at for ms in times if ms > at + 200), default=None) for times in guidance)
            line += f", half guided again {median_low(ms or inf for ms in guided)} ms"
        if strike.get("held"):
            line += f", {strike['held']} held"
        was_steered = any(reply["moved"] for reply in replies if at - 1000 < reply["sent"] < at)
        if was_steered and not set(WORKERS) & set(strike["hosts"]):
            later = [reply for reply in replies if reply["sent"] > at]
            plain = next((n for n in range(len(later)) if not any(reply["moved"] for reply in later[n:n + 3])), 0)
            again = next((reply["got"] - at for reply in later[plain:] if reply["moved"]), None)
            line += f", last steered reply {later[plain - 1]['sent'] - at if plain else 0} ms, steered again {again} ms"
        print(line)


def judge_agents(statuses):
    def most(pattern):
        """Each agent counts afresh when it restarts."""
        lives = {}
        for entry in statuses:
            life = entry["host"], entry["status"].get("incarnation")
            value = sum(value for name, value in entry["metrics"].items() if re.search(pattern, name))
            lives[life] = max(value, lives.get(life, 0))
        return lives.values()

    print(f"  longest hold {max(most('hold_max_seconds')):.1f} s;", ", ".join(
        f"{name} {sum(most(pattern)):.0f}" for name, pattern in {
            "fetches": "fetches_completed", "let go at a time limit": 'let_go.*"limit"',
            "scheduler faults": "scheduler_faults", "steered reads": 'steered.*"reads"',
            "steered replicas": 'steered.*"hosts"', "table bytes": "table_read_bytes"}.items()))
    print("  disks named:", sorted({f"{entry['host']}-{n} {disk['state']}" for entry in statuses
                                    for n, disk in enumerate(entry["status"].get("disk_health", []))
                                    if disk["state"].lower() in ("slow", "hung", "dead")}))


def judge(out):
    rig, calls = read([out / "rig.jsonl"]), read(out.glob("*/client-*.out"))

    def of(kind):
        return [entry for entry in rig if entry["kind"] == kind]

    began = of("began")[0]["sent"]
    print(f"{out.name}, at a load of {mean(entry['load'] for entry in of('disk')):.0f}")
    is_right = judge_calls(calls, began)
    codes, left = of("clients")[0]["codes"], of("left")[0]["files"]
    print("  clients that did not end well:", {name: code for name, code in codes.items() if code != 0})
    print("  files left:", dict(Counter(re.search(r"disks/(\w+)", file)[1] for file in left)))
    print(" ", {name: sum(len(re.findall(pattern, file.read_text(errors="replace"))) for file in out.glob(files))
                for name, (files, pattern) in LOG_LINES.items()})
    judge_placement(out, calls)
    for host in WORKERS:
        looks = [[entry for entry in of("disk") if entry["disk"] == [host, disk]] for disk in range(3)]
        new = [Counter(name == "blk" for entry in disk if entry["sent"] > began for name in entry["new"]) for disk in looks]
        print(f"  {host}: least free {[min(entry['free'] for entry in disk) for disk in looks]},",
              f"new blocks {[count[True] for count in new]}, new outputs {[count[False] for count in new]}")
    for dag in of("dag"):
        stored = {entry["task"] for entry in of("lineage") if entry["is_stored"]}
        print(f"  OpenLineage: {len(of('lineage'))} sent, {len(stored)} stored, lost {stored - set(dag['tasks'])};",
              "priority kept:", dict(Counter(entry["is_kept"] for entry in of("priority"))))
    if of("status"):
        judge_agents(of("status"))
        judge_fallback(of("strike"), [call for call in calls if "moved" in call], began,
                       [guided_at(log) for log in out.glob("*/agent.log")])
    return is_right and not any(code != 0 for code in codes.values())


sys.exit(not all([judge(Path(out)) for out in sys.argv[1:]]))
