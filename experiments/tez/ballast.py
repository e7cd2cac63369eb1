#!/usr/bin/env python3
"""ballast.py MEGABYTES   leaves the page cache and the agents so much memory together, while the file `racing` exists."""
import pathlib
import sys
import time

sys.path.append(str(pathlib.Path(__file__).resolve().parents[2] / "lab/real-kernel"))
from memory import Ballast, usage

agents_mb = [0]
ballast = Ballast(agents_mb)
while True:
    try:
        agents_mb[0] = usage(pathlib.Path("racing").read_text().split())[0]
        allowance_mb = int(sys.argv[1])
    except FileNotFoundError:
        allowance_mb = 8000
    if allowance_mb != ballast.allowance_mb:
        ballast.hold(allowance_mb)
    if ballast.is_settled:
        pathlib.Path("settled").touch()
    time.sleep(0.1)
