"""Builds the routers in a user namespace, where this file runs as a program and prints what it saw."""

import json
import multiprocessing
import os
import shutil
import socket
import subprocess
import sys
import tempfile
import unittest
from dataclasses import replace
from pathlib import Path

import fabric
import namespaces
from conditions import find, load
from disks import difference
from routers import Routers
from switch import Switch, bridge

UNSHARE = ["unshare", "--map-root-user", "--net", "--mount"]
ENVIRONMENT = {"PATH": os.environ["PATH"] + ":/usr/sbin:/sbin", "PYTHONPATH": str(Path(fabric.__file__).parent)}
PORT, CONNECTIONS, SENT_BYTES = 5000, 100, 4000


def send(routers, sender, receiver, connections=CONNECTIONS):
    """Returns the uplinks that carried it."""
    before = routers.counters()
    namespaces.enter(receiver)
    with socket.create_server((receiver, PORT)) as server:
        namespaces.enter(sender)
        for _ in range(connections):
            with socket.create_connection((receiver, PORT), 30) as client, server.accept()[0] as served:
                client.sendall(bytes(SENT_BYTES))
                served.recv(SENT_BYTES, socket.MSG_WAITALL)
    return {link: size for link, size in difference(routers.counters(), before).items() if size >= SENT_BYTES}


def connect_to_closed_port(host):
    try:
        socket.create_connection((host, PORT + 1), 1).close()
    except OSError as error:
        return type(error).__name__


def rates_mbit_s(router):
    queues = json.loads(subprocess.check_output(["tc", "-n", router, "-j", "qdisc", "show"]))
    return {queue["dev"]: queue["options"]["rate"] * 8 / 1e6 for queue in queues if queue["kind"] == "tbf"}


def observe(scratch):
    network = fabric.Fabric(load(find("healthy")), "master", [f"worker{number}" for number in range(6)])
    namespaces.isolate(network.addresses, scratch)
    network.build_on_one_machine()
    routers = Routers(network, "master")
    routers.limit(is_timed=True)
    routers.set_uplink_speed(1, 2, 0.25)
    seen = {"rates": {router: rates_mbit_s(router) for router in ("leaf1", "spine2")}}
    seen["in a rack"] = send(routers, "worker0", "worker1", 5)
    seen["from the master"] = send(routers, "master", "worker4", 5)
    seen["between racks"] = send(routers, "worker0", "worker5")
    namespaces.enter("worker3")
    with fabric.silence():
        namespaces.enter("worker0")
        seen["crashed"] = connect_to_closed_port("worker3")
        namespaces.enter("worker3")
    namespaces.enter("worker0")
    return seen | {"returned": connect_to_closed_port("worker3")}


def observe_three_machines(scratch, kind=fabric.Fabric):
    """Each machine is a namespace on a bridge, and joins the fabric in a process of its own."""
    machines = {"master": "192.0.2.1", "worker0": "192.0.2.2", "worker1": "192.0.2.3"}
    site = load(find("healthy"))
    site = replace(site, hosts=site.hosts[1:3], network=replace(site.network, spines=2))
    namespaces.isolate(machines, scratch)
    bridge(machines)
    context = multiprocessing.get_context("fork")
    everyone, seen = context.Barrier(len(machines), timeout=60), context.SimpleQueue()

    def play(name):
        namespaces.enter(name)
        network = kind(site, "master", ["worker0", "worker1"], is_spread=True)
        (scratch / name).mkdir()
        network.join(name, scratch / name)
        routers = Routers(network, name)
        routers.limit(is_timed=True)
        with socket.create_server((name, PORT), backlog=CONNECTIONS):
            everyone.wait()
            for _ in range(CONNECTIONS if name == "worker0" else 0):
                socket.create_connection(("worker1", PORT), 30).close()
            everyone.wait()
        seen.put((name, routers.counters()))
        network.leave(name)

    players = [context.Process(target=play, args=[name]) for name in machines]
    for player in players:
        player.start()
    for player in players:
        player.join()
    return dict(seen.get() for player in players if not player.exitcode)


def observe_a_switch(scratch):
    return observe_three_machines(scratch, Switch)


def run_apart(observation):
    with tempfile.TemporaryDirectory() as scratch:
        command = [*UNSHARE, sys.executable, "-B", __file__, observation.__name__, scratch]
        return json.loads(subprocess.check_output(command, env=ENVIRONMENT))


def can_build_routers():
    has_programs = all(shutil.which(name, path=ENVIRONMENT["PATH"]) for name in ("unshare", "ip", "tc", "nft", "ss"))
    trial = [*UNSHARE, "sh", "-c", "mount -t tmpfs tmpfs /run && ip netns add a && ip netns exec a nft add table ip a"]
    return has_programs and not subprocess.run(trial, env=ENVIRONMENT, capture_output=True).returncode


@unittest.skipUnless(can_build_routers(), "it needs user namespaces, iproute2 and nftables")
class FabricTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.seen = run_apart(observe)

    def test_on_separate_machines_a_switch_connects_hosts_with_no_router(self):
        self.assertEqual(run_apart(observe_a_switch), {"master": {}, "worker0": {}, "worker1": {}})

    def test_on_separate_machines_each_counts_the_routers_that_it_keeps(self):
        used = {machine: {link for link, size in counters.items() if ">" in link and size > 1000}
                for machine, counters in run_apart(observe_three_machines).items()}
        self.assertEqual(used, {
            "worker0": {"leaf0>spine0", "leaf0>spine1"},
            "worker1": {"leaf1>spine0", "leaf1>spine1"},
            "master": {"spine0>leaf0", "spine0>leaf1", "spine1>leaf0", "spine1>leaf1"}})

    def test_connections_between_racks_are_hashed_over_every_spine(self):
        up = [self.seen["between racks"].get(f"leaf0>spine{spine}", 0) for spine in range(4)]
        self.assertTrue(all(up), up)
        self.assertGreater(sum(up), CONNECTIONS * SENT_BYTES)

    def test_traffic_in_a_rack_or_from_the_master_takes_no_uplink(self):
        self.assertEqual((self.seen["in a rack"], self.seen["from the master"]), ({}, {}))

    def test_a_weak_uplink_is_weak_both_ways_and_the_others_keep_their_rates(self):
        self.assertEqual(self.seen["rates"], {
            "leaf1": {"spine0": 333, "spine1": 333, "spine2": 83.25, "spine3": 333, "host2": 2000, "host3": 2000},
            "spine2": {"leaf0": 333, "leaf1": 83.25, "leaf2": 333}})

    def test_a_crashed_host_does_not_even_refuse_until_it_returns(self):
        self.assertEqual((self.seen["crashed"], self.seen["returned"]), ("TimeoutError", "ConnectionRefusedError"))


class KeepersTest(unittest.TestCase):
    def test_no_machine_of_the_site_keeps_two_routers_and_each_leaf_is_in_its_rack(self):
        workers = [f"worker{number}" for number in range(6)]
        keepers = fabric.Fabric(load(find("healthy")), "master", workers, is_spread=True).keepers
        self.assertCountEqual(keepers.values(), ["master", *workers])
        self.assertEqual([keepers[f"leaf{rack}"] for rack in range(3)], workers[::2])


if __name__ == "__main__":
    print(json.dumps(globals()[sys.argv[1]](Path(sys.argv[2]))))
