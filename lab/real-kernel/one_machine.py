"""Makes one machine into a master and workers, each with a name, an address and cores of its own."""

import multiprocessing
import os
import socket
import subprocess
import sys
from multiprocessing.connection import wait

import namespaces
from namespaces import NEW_MOUNTS, NEW_NAME, NEW_NETWORK, call
from programs import CORES
from switch import bridge, flat_addresses

# For the spindles and the benchmark itself, which must not take a host's time.
RIG_CORES_MIN = 2


def names(workers):
    return "master", [f"worker{number}" for number in range(workers)]


def connect(hosts, options):
    flat = flat_addresses(hosts)
    namespaces.isolate(options.fabric.addresses if options.fabric else flat, options.scratch)
    call("unshare", NEW_NETWORK)
    if options.fabric:
        options.fabric.build_on_one_machine()
    else:
        bridge(flat)


def share_cores(hosts):
    cores = sorted(os.sched_getaffinity(0))
    needed = CORES * len(hosts) + RIG_CORES_MIN
    if len(cores) < needed:
        sys.exit(f"{len(hosts) - 1} workers and a master need {needed} cores, and this machine has {len(cores)}.")
    shares = {host: cores[CORES * number:CORES * (number + 1)] for number, host in enumerate(hosts)}
    return shares, cores[CORES * len(hosts):]


def run(options, play):
    hosts = [options.master, *options.workers]
    shares, rig_cores = ({}, None) if options.shared else share_cores(hosts)
    connect(hosts, options)

    def become(host):
        namespaces.enter(host)
        call("unshare", NEW_NAME | NEW_MOUNTS)
        socket.sethostname(host)
        # Executors get their paths from the master, so each host must find its own files under the same ones.
        (options.scratch / host).mkdir()
        subprocess.run(["mount", "--bind", options.scratch / host, options.scratch], check=True)
        options.name, options.cores, options.rig_cores = host, shares.get(host), rig_cores
        play(options)

    players = [multiprocessing.get_context("fork").Process(target=become, args=[host]) for host in hosts]
    for player in players:
        player.start()
    try:
        playing = players
        while playing and not any(player.exitcode for player in players):
            wait([player.sentinel for player in playing])
            playing = [player for player in players if player.is_alive()]
    finally:
        for player in players:
            player.terminate()
        for player in players:
            player.join()
    sys.exit(any(player.exitcode for player in players))
