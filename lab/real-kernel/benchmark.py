#!/usr/bin/python3
"""Races Spark with and without Foreflow, on one idle machine or on several. It needs root. See README.md."""

import argparse
import os
import shutil
import signal
import socket
import sys
from contextlib import ExitStack
from dataclasses import replace
from pathlib import Path
from statistics import mean

import conditions
import master
import one_machine
import worker
from fabric import Fabric
from memory import Allowances, kill_descendants
from programs import CORES
from races import parse_race
from switch import Switch

SCRATCH_MARK = ".foreflow-scratch"
SITE_SCALE, FLAT_SCALE = 6, 8
# What a night with three replicas needs of all disks together, for each unit of scale. With 7,500 it failed.
SITE_MB_PER_SCALE = 11000


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("races", nargs="+", metavar="WORK,.../CONTENDER,...", help="for example night-1/direct,foreflow,alone")
    add("--conditions", metavar="FILE", action="append", dest="files", default=[],
        help="the cluster and what befalls it: a file, or a name such as slow-disk; several take turns")
    add("--hosts", type=int, help="with no conditions, make this many workers, and a master, on this machine")
    add("--master", help="or else the machine for the masters, the drivers and the controller")
    add("--workers", type=lambda names: names.split(","), help="and the other machines, with commas between")
    add("--name", default=socket.gethostname(), help="which of them this one is (default: its host name)")
    add("--disk", required=True, type=Path, help="a directory on the disk to be measured, or to hold the spindles")
    add("--disk-mb-s", type=float, default=150, help="what one disk reads at best, for the floor (default: 150)")
    add("--spindles", type=int, help="emulated spinning disks for each worker (default: 1 with --hosts, or else 0)")
    add("--spindle-mb", type=int, help="the size of a worker's spindles in all (default: its share of the need)")
    add("--room", type=int, default=1, metavar="TIMES", help="makes spindles so much larger, with the same seeks")
    add("--firmware", action="append", default=[], metavar="SETTING=NUMBER", help="a setting of the spindles")
    add("--attribute", action="store_true", help="say which kinds of file the spindles' time goes to")
    add("--another-user", action="store_true", help="run the agents as another user than Spark's")
    add("--tables", type=Path, default=Path("/var/tmp/night"), help="where the master keeps nights' tables and answers")
    add("--scale", type=float, help="the tables' TPC-DS scale factor (default: 6 with conditions, or else 8)")
    add("--more-partitions", type=float, default=1, metavar="TIMES", help="keeps reducers' sizes at a larger scale")
    add("--tables-on-workers", action="store_true", help="for tables too large for the master; `direct` must run first")
    add("--shared", action="store_true", help="leave the machine's memory and settings alone; the times mean nothing")
    add("--check", action="store_true", help="only read the conditions, and print each work's events")
    add("--repeat", type=int, default=3, help="how often to go through the races (default: 3)")
    add("--limit", type=int, default=900, help="seconds after which a run is cut off (default: 900)")
    add("--scratch", type=Path, default=Path("/dev/shm/real-kernel"), help="for settings and logs; it is replaced")
    add("--results", type=Path, default=Path("results.jsonl"), help="where the master appends each run's measurements")
    options = parser.parse_args()
    try:
        sites = [conditions.load(conditions.find(file)) for file in options.files]
        # The cluster that they all have. Each run has its own for the events.
        options.conditions = sites[0] if sites else None
        options.runs = [run for race in options.races for run in parse_race(race, site=bool(options.conditions))]
        options.runs = [replace(run, work=replace(run.work, more_partitions=options.more_partitions))
                        for run in options.runs]
        if options.conditions:
            adopt_conditions(options, sites)
        name_machines(options)
    except ValueError as error:
        parser.exit(2, f"{error}\n")
    if options.scratch.exists() and not (options.scratch / SCRATCH_MARK).exists():
        parser.error(f"{options.scratch} was not made by this benchmark; give another --scratch")
    options.scale = options.scale or (SITE_SCALE if options.conditions else FLAT_SCALE)
    site_mb = round(SITE_MB_PER_SCALE * max(1, options.scale) / len(options.workers))
    options.spindle_mb = options.spindle_mb or (site_mb if options.conditions else 10000)
    options.runs *= options.repeat
    # The number of the run that loads HDFS.
    options.first_night = next((number for number, run in enumerate(options.runs) if run.work.is_night), None)
    options.cores = options.rig_cores = None  # Those of this host's programs and of its spindles, if not all.
    options.allowances = Allowances(options.workers if options.hosts else [options.name])
    site = options.conditions
    network = Fabric if site and site.network.spines else Switch
    options.fabric = site and network(site, options.master, options.workers, is_spread=not options.hosts)
    options.racks = dict(zip(options.workers, options.fabric.racks)) if site else {}
    return options


def adopt_conditions(options, sites):
    site = sites[0]
    for other in sites:
        if (other.hosts, other.network, other.replicas) != (site.hosts, site.network, site.replicas):
            raise ValueError(f"{site.name} and {other.name} cannot take turns, since their clusters differ.")
    if options.hosts or options.spindles is not None:
        raise ValueError("The conditions give the hosts and their disks; leave out --hosts and --spindles.")
    if not (options.master or options.workers):
        options.hosts = len(site.hosts)
    elif len(options.workers or []) != len(site.hosts):
        raise ValueError(f"{site.name} has {len(site.hosts)} hosts; name as many with --workers.")
    options.runs = [replace(run, conditions=each) for each in sites for run in options.runs]
    for run in options.runs:
        if run.work.mishap:
            raise ValueError(f"{run.name} has a mishap; with conditions, make that an event.")
        if not run.work.is_night and any(event.kind in conditions.BACKGROUND for event in run.conditions.events):
            raise ValueError(f"{run.name} runs no HDFS, which the events of {run.conditions.name} need.")
    hardware = {"replicas": site.replicas, "memory_mb": round(mean(host.memory_mb for host in site.hosts)),
                "on_flash": all(disk.kind == "flash" for host in site.hosts for disk in host.disks)}
    options.runs = [replace(run, work=replace(run.work, **hardware)) for run in options.runs]


def name_machines(options):
    if options.hosts and not (options.master or options.workers):
        options.master, options.workers = one_machine.names(options.hosts)
    elif options.hosts or not (options.master and options.workers):
        raise ValueError("Give --conditions or --hosts for one machine, and --master and --workers for several.")
    elif options.name not in [options.master, *options.workers]:
        raise ValueError(f"{options.name} is neither the master nor a worker; give --name.")
    if options.spindles is None:
        options.spindles = 1 if options.hosts else 0


def print_events(options):
    lines = (f"{run.name}: {'; '.join(map(str, run.draw_events())) or 'no events'}" for run in options.runs)
    print(*dict.fromkeys(lines), sep="\n")


def play(options):
    """Plays the part of the host that options.name names."""
    with ExitStack() as stack:
        # A program that a thread started would outlive a failure, and keep this host's namespaces and tunnels in use.
        stack.callback(kill_descendants, os.getpid())
        try:
            (master.lead if options.name == options.master else worker.serve)(options, stack)
        finally:
            # Nothing may cut the removal of the spindles short.
            signal.signal(signal.SIGTERM, signal.SIG_IGN)


def play_through_tunnels(options):
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) > CORES and options.name != options.master and not options.shared:
        options.cores, options.rig_cores = cores[:CORES], cores[CORES:]
    options.fabric.join(options.name, options.scratch)
    try:
        play(options)
    finally:
        options.fabric.leave(options.name)


def main():
    options = parse_options()
    if options.check:
        return print_events(options)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("Stopped."))
    os.umask(0o022)
    shutil.rmtree(options.scratch, ignore_errors=True)
    options.scratch.mkdir(parents=True, exist_ok=True)
    (options.scratch / SCRATCH_MARK).touch()
    if options.hosts:
        one_machine.run(options, play)
    elif options.fabric:
        play_through_tunnels(options)
    else:
        play(options)


if __name__ == "__main__":
    main()
