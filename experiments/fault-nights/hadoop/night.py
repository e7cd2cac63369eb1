#!/usr/bin/python3
"""night.py PLAN foreflow|twin OUT: runs the clients under a plan's faults, and leaves the record in a new directory."""

import json
import os
import re
import signal
import subprocess
import sys
import threading
import time
from contextlib import ExitStack, suppress
from pathlib import Path

import hadoop_settings
import namespaces
import orders
from cluster import HDFS, Cluster, each, files_under
from hadoop_settings import ADDRESSES, CONTROLLERS, RACKS, WORKERS
from programs import KIT, await_true, now_ms
from strikes import PLANS, SECONDS, Strikes
from switch import bridge

LAST_JOB_S = 240
plan, side, out = sys.argv[1], sys.argv[2], Path(sys.argv[3]).resolve()
lock, ended = threading.Lock(), threading.Event()


def record(kind, **fields):
    with lock, open(out / "rig.jsonl", "a") as file:
        print(json.dumps({"kind": kind, "sent": now_ms()} | fields), file=file)


def watch_disk(disk, mount):
    """Also drops files' pages when they are new and every 10 s, or the machine's cache would leave nothing to read."""
    seen, looks = set(), 0
    while not ended.wait(1):
        looks, new = looks + 1, []
        for file in files_under(mount):
            if re.fullmatch(r"blk_-?\d+|file\.out|shuffle_.*\.data", file.name):
                with suppress(OSError), open(file, "rb") as opened:
                    facts = os.fstat(opened.fileno())
                    if (facts.st_ino, file.name) not in seen:
                        seen.add((facts.st_ino, file.name))
                        new.append(file.name[:3])
                    if looks % 10 == 1 or time.time() - facts.st_mtime < 3:
                        os.posix_fadvise(opened.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        space = os.statvfs(mount)
        record("disk", disk=disk, free=round(space.f_bavail / space.f_blocks, 3), new=new, load=os.getloadavg()[0])


def watch_node(cluster, host):
    while not ended.wait(2):
        metrics = re.findall(r"(?m)^foreflow_(\S+) (\S+)$", cluster.ask(host, "/metrics"))
        record("status", host=host, status=json.loads(cluster.ask(host)),
               metrics={name: float(value) for name, value in metrics if "bucket" not in name})


def shuffle_files(cluster):
    return [str(file) for host in WORKERS for mount in cluster.mounts(host)
            for file in files_under(mount / "yarn") if "/appcache/" in str(file)]


def run(cluster):
    cluster.start_all()
    if not cluster.tool("h1", "table", "Table"):
        raise SystemExit("Could not write the table.")
    watchers = [(watch_disk, disk, spindle / "mnt") for disk, spindle in cluster.spindles.items()]
    watchers += [(watch_node, cluster, host) for host in [*RACKS, *CONTROLLERS] if cluster.has_foreflow]
    watchers += [(watch, cluster, record, ended) for watch in (orders.send_events, orders.watch_priority)
                 if cluster.has_foreflow]
    for watch, *arguments in watchers:
        threading.Thread(target=watch, args=arguments, daemon=True).start()
    commands = {
        ("master", "mapreduce0"): cluster.java("master", "MapReduceSorts", "a", "4"),
        ("master", "mapreduce1"): cluster.java("master", "MapReduceSorts", "b", "16"),
        ("master", "spark"): cluster.java("master", *hadoop_settings.spark(KIT), "SparkSorts", jars="jars"),
        ("master", "hdfs"): cluster.java("master", "HdfsClient", "master"),
        ("h0", "hdfs"): cluster.java("h0", "HdfsClient", "h0"),
        ("h1", "hdfs"): cluster.java("h1", "HdfsClient", "h1", "watch"),
    }
    clients = {f"{host}/{name}": cluster.start(host, f"client-{name}", command)
               for (host, name), command in commands.items()}
    await_true(lambda: re.search(r"map [1-9]", (out / "master/client-mapreduce0.log").read_text()), "a first map")
    record("began", plan=plan, side=side)
    strikes, began_s = Strikes(cluster, record), time.monotonic()
    each(lambda event: strikes.strike(began_s, *event), PLANS[plan])
    time.sleep(max(0, began_s + SECONDS - time.monotonic()))
    (out / "over").touch()
    record("over")
    deadline = time.monotonic() + LAST_JOB_S
    for client in clients.values():
        with suppress(subprocess.TimeoutExpired):
            client.wait(max(0, deadline - time.monotonic()))
    record("clients", codes={name: client.poll() for name, client in clients.items()})
    cluster.tool("master", "fsck", f"{HDFS}.tools.DFSck", "/", "-files", "-blocks", "-racks")
    deadline = time.monotonic() + 20
    while shuffle_files(cluster) and time.monotonic() < deadline:
        time.sleep(1)
    if cluster.has_foreflow:
        cluster.leader()
        record("dag", tasks=orders.known_tasks(cluster))
    record("left", files=shuffle_files(cluster))


signal.signal(signal.SIGTERM, lambda *_: sys.exit("Stopped."))
out.mkdir(parents=True)
namespaces.isolate(ADDRESSES, out)
namespaces.call("unshare", namespaces.NEW_NETWORK)
bridge(ADDRESSES)
namespaces.shell("ip link set lo up\nip address add 10.0.0.254/24 dev switch")
with ExitStack() as stack:
    made = Cluster(out, side == "foreflow", stack)
    stack.callback(time.sleep, 1)
    stack.callback(ended.set)
    run(made)
