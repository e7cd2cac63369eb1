#!/usr/bin/env python3
"""ballast.py MEGABYTES HOSTS   leaves each host's page cache and agent so much together, while the file `racing` exists.

It keeps one host's part of /proc/meminfo in the file `meminfo`, since each agent would otherwise plan with the memory of all.
"""
import mmap
import os
import pathlib
import re
import sys
import time

sys.path.append(str(pathlib.Path(__file__).resolve().parents[2] / "lab/real-kernel"))
from memory import MB, Ballast, read_meminfo, usage


def kept_free_mb():
    """What Linux never gives to the page cache. That is a gigabyte of a large machine's memory."""
    zones = re.findall(r"high +(\d+).*?managed +(\d+).*?protection: \(.*?(\d+)\)", pathlib.Path("/proc/zoneinfo").read_text(), re.S)
    return sum(min(int(managed), int(high) + int(protected)) for high, managed, protected in zones) * mmap.PAGESIZE // MB


host_mb, hosts = map(int, sys.argv[1:])
racing_mb = host_mb * hosts + kept_free_mb()
part = os.open("meminfo", os.O_WRONLY | os.O_CREAT, 0o644)
agents_mb = [0]
ballast = Ballast(agents_mb)
while True:
    try:
        agents_mb[0] = usage(pathlib.Path("racing").read_text().split())[0]
        allowance_mb = racing_mb
    except FileNotFoundError:
        allowance_mb = 8000
    if allowance_mb != ballast.allowance_mb:
        ballast.hold(allowance_mb)
    os.pwrite(part, "".join(f"{name}: {kb // hosts:>12} kB\n" for name, kb in read_meminfo().items()).encode(), 0)
    if ballast.is_settled:
        pathlib.Path("settled").touch()
    time.sleep(0.1)
