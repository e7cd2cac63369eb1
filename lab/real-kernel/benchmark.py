#!/usr/bin/python3
"""Races Spark with and without Foreflow, on one idle machine or on several. It needs root. See README.md."""

import argparse
import os
import shutil
import signal
import socket
import sys
from contextlib import ExitStack
from pathlib import Path

import master
import one_machine
import worker
from races import parse_race

SCRATCH_MARK = ".foreflow-scratch"


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("races", nargs="+", metavar="WORK,.../CONTENDER,...", help="for example night-1/direct,foreflow,alone")
    add("--hosts", type=int, help="make this many workers, and a master, on this machine")
    add("--master", help="or else the machine for the masters, the drivers and the controller")
    add("--workers", type=lambda names: names.split(","), help="and the other machines, with commas between")
    add("--name", default=socket.gethostname(), help="which of them this one is (default: its host name)")
    add("--disk", required=True, type=Path, help="a directory on the disk to be measured, or to hold the spindles")
    add("--disk-mb-s", type=float, default=150, help="what one disk reads at best, for the floor (default: 150)")
    add("--spindles", type=int, help="emulated spinning disks for each worker (default: 1 with --hosts, or else 0)")
    add("--spindle-mb", type=int, default=10000, help="the size of a worker's spindles in all (default: 10000)")
    add("--firmware", action="append", default=[], metavar="SETTING=NUMBER", help="a setting of the spindles")
    add("--attribute", action="store_true", help="say which kinds of file the spindles' time goes to")
    add("--another-user", action="store_true", help="run the agents as another user than Spark's")
    add("--tables", type=Path, default=Path("/var/tmp/night"), help="where the master keeps nights' tables and answers")
    add("--scale", type=float, default=8, help="the size of a night's tables, as TPC-DS's scale factor (default: 8)")
    add("--shared", action="store_true", help="leave the machine's memory and settings alone; the times mean nothing")
    add("--repeat", type=int, default=3, help="how often to go through the races (default: 3)")
    add("--limit", type=int, default=400, help="seconds after which a run is cut off (default: 400)")
    add("--scratch", type=Path, default=Path("/dev/shm/real-kernel"), help="for settings and logs; it is replaced")
    add("--results", type=Path, default=Path("results.jsonl"), help="where the master appends each run's measurements")
    options = parser.parse_args()
    if options.hosts and not (options.master or options.workers):
        options.master, options.workers = one_machine.names(options.hosts)
    elif options.hosts or not (options.master and options.workers):
        parser.error("give either --hosts, or --master and --workers")
    elif options.name not in [options.master, *options.workers]:
        parser.error(f"{options.name} is neither the master nor a worker; give --name")
    if options.spindles is None:
        options.spindles = 1 if options.hosts else 0
    if options.scratch.exists() and not (options.scratch / SCRATCH_MARK).exists():
        parser.error(f"{options.scratch} was not made by this benchmark; give another --scratch")
    try:
        options.runs = [run for race in options.races for run in parse_race(race)] * options.repeat
    except ValueError as error:
        parser.error(str(error))
    options.cores = options.rig_cores = None  # Those of this host's programs and of its spindles, if not all.
    options.agents_mb = [0]  # The memory of each agent on this machine.
    return options


def play(options):
    """Plays the part of the host that options.name names."""
    with ExitStack() as stack:
        try:
            (master.lead if options.name == options.master else worker.serve)(options, stack)
        finally:
            # Nothing may cut the removal of the spindles short.
            signal.signal(signal.SIGTERM, signal.SIG_IGN)


def main():
    options = parse_options()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("Stopped."))
    os.umask(0o022)
    shutil.rmtree(options.scratch, ignore_errors=True)
    options.scratch.mkdir(parents=True, exist_ok=True)
    (options.scratch / SCRATCH_MARK).touch()
    if options.hosts:
        one_machine.run(options, play)
    else:
        play(options)


if __name__ == "__main__":
    main()
