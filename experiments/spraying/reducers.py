#!/usr/bin/python3
"""
reducers.py TASK_MB COMPUTE_S: the traffic of a reduce stage alone, on the benchmark's routers on one machine. It needs root.
Each of three slots on each host fetches from all other hosts, waits, and writes as much to a host of another rack.
"""

import random
import socket
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import mean

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "lab/real-kernel"))
import conditions  # noqa: E402
import namespaces  # noqa: E402
from fabric import Fabric  # noqa: E402
from routers import Routers  # noqa: E402

SIZE, COMPUTE_S, SECONDS = int(float(sys.argv[1]) * 1e6), float(sys.argv[2]), 8
HOSTS = [f"w{n}" for n in range(6)]
ZEROS = memoryview(bytes(SIZE))
fabric = Fabric(conditions.load(conditions.find("healthy")), "m", HOSTS)


def take(connection, size):
    buffer = bytearray(1 << 18)
    while size:
        size -= connection.recv_into(buffer, min(size, len(buffer)))


def answer(connection):
    while kind := connection.recv(1):
        if kind == b"w":
            take(connection, SIZE)
        connection.sendall(ZEROS[:1 if kind == b"w" else SIZE // 6])


def serve(host):
    namespaces.enter(host)
    fabric.limit_host(is_timed=True)
    server = socket.create_server(("", 9866))
    while True:
        threading.Thread(target=answer, args=[server.accept()[0]], daemon=True).start()


def fetch(connection):
    connection.sendall(b"f")
    take(connection, SIZE // 6)


def slot(host):
    namespaces.enter(host)
    peers = [socket.create_connection((fabric.addresses[peer], 9866)) for peer in HOSTS if peer != host]
    far = [peer for peer in HOSTS if HOSTS.index(peer) // 2 != HOSTS.index(host) // 2]
    threads, times, end = ThreadPoolExecutor(5), [], time.monotonic() + SECONDS
    time.sleep(random.uniform(0, 2 * COMPUTE_S))
    while (began := time.monotonic()) < end:
        list(threads.map(fetch, peers))
        fetch_s = time.monotonic() - began
        time.sleep(random.uniform(0, 2 * COMPUTE_S))
        began = time.monotonic()
        with socket.create_connection((fabric.addresses[random.choice(far)], 9866)) as pipeline:
            pipeline.sendall(b"w")
            pipeline.sendall(ZEROS)
            take(pipeline, 1)
        times.append((fetch_s, time.monotonic() - began))
    return times


def race(name):
    times = sum(ThreadPoolExecutor(18).map(slot, HOSTS * 3), [])
    fetch_s, write_s = map(mean, zip(*times))
    print(f"{name}: fetch {fetch_s:.2f} s, write {write_s:.2f}, task {fetch_s + write_s + COMPUTE_S:.2f}", flush=True)


def spray(is_on):
    for leaf in fabric.leaves:
        namespaces.shell("nft flush ruleset" + is_on * """
            nft 'add table ip s; add chain ip s p { type filter hook prerouting priority 0; }'
            nft 'add rule ip s p iifname "host*" ip daddr != %s meta length > 1000 meta mark set numgen inc mod 4 offset 1'
            """ % ((f"10.{1 + fabric.leaves.index(leaf)}.0.0/16",) * is_on), leaf)


namespaces.isolate(fabric.addresses, Path(tempfile.mkdtemp()))
fabric.build_on_one_machine()
routers = Routers(fabric, "m")
for leaf in fabric.leaves:
    for mark, hop in enumerate(fabric.next_hops(leaf), 1):
        namespaces.shell(f"ip rule add fwmark {mark} table {mark}; ip route add default via {hop} table {mark}", leaf)
for host in HOSTS:
    threading.Thread(target=serve, args=[host], daemon=True).start()
for _ in range(2):
    routers.limit(is_timed=True)
    race("hashed")
    spray(True)
    race("each packet to the next spine")
    spray(False)
    for rack in range(3):
        for spine in range(4):
            routers.set_uplink_speed(rack, spine, 6)
    race("uplinks as fast as a host's link")
