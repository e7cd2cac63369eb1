"""Writes the files and log lines of Spark's executors, so that real agents announce real transfers. No byte moves."""
import http.server
import itertools
import json
import random
import struct
import threading
import time
from pathlib import Path

from machines import HOSTS, background

MAPS, PARTITIONS = 6, 60


def subdirectory_of(name):
    code = 0
    for letter in name.encode():
        code = (31 * code + letter + 2**31) % 2**32 - 2**31
    return f"{abs(code) % 64:02x}"


class Application:
    """One shuffle, with an executor on each host."""
    numbers = itertools.count()

    def __init__(self, seed, haste=1):
        self.haste = haste
        self.id = f"app-20270101000000-{next(self.numbers):04}"
        self.dice, self.files, self.running = random.Random(f"{seed}{self.id}"), [], []
        for n, host in enumerate(HOSTS):
            self.directory(host).mkdir(parents=True)
            Path(f"{host}/work/{self.id}/{n}").mkdir(parents=True)
            self.log(host, f"Created local directory at {self.directory(host)}")
            self.log(host, f"Starting executor ID {n} on host {host}")

    def directory(self, host):
        return Path(f"{host}/disk/spark-{self.id[-4:]}/executor-0/blockmgr-{self.id[-4:]}").resolve()

    def log(self, host, line):
        with open(f"{host}/work/{self.id}/{HOSTS.index(host)}/stderr", "a") as log:
            log.write(f"27/01/01 00:00:00 INFO Executor: {line}\n")

    def map(self):
        for number, host in enumerate(HOSTS * MAPS):
            offsets = [0, *itertools.accumulate(self.dice.randrange(2**21, 2**23) for _ in range(PARTITIONS))]
            for kind in "data", "index":
                name = f"shuffle_0_{number}_0.{kind}"
                file = self.directory(host) / subdirectory_of(name) / name
                file.parent.mkdir(exist_ok=True)
                with open(f"{file}.tmp", "wb") as out:
                    out.truncate(offsets[-1]) if kind == "data" else out.write(struct.pack(f">{len(offsets)}q", *offsets))
                self.files.append(Path(f"{file}.tmp").rename(file))
            time.sleep(0.04 / self.haste)

    def reduce(self):
        for partition in range(PARTITIONS):
            host, task = self.dice.choice(HOSTS), f"task {partition}.0 in stage 1.0 (TID {1000 + partition})"
            self.log(host, f"Running {task}")
            if host not in dict(self.running):
                self.log(host, "Don't have map outputs for shuffle 0, fetching them")
            self.running.append((host, task))
            time.sleep(0.06 / self.haste)

    def end(self):
        for host, task in self.running:
            self.log(host, f"Finished {task}. 1 bytes result sent to driver")
            time.sleep(0.02 / self.haste)
        [file.unlink() for file in self.files]


class Shuffles:
    """Four lines of applications, and a Spark master's list of them."""

    def __init__(self, seed):
        self.seed, self.listed, self.stopping, self.haste = seed, {}, threading.Event(), 1
        listed = self.listed

        class Master(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                applications = list(listed.values())
                self.send_response_only(200)
                self.end_headers()
                self.wfile.write(json.dumps({"status": "ALIVE", **{
                    key: [each for each in applications if each["state"] == state]
                    for key, state in (("activeapps", "RUNNING"), ("completedapps", "FINISHED"))}}).encode())
        background(http.server.ThreadingHTTPServer(("192.0.2.1", 8080), Master).serve_forever)

    def start(self):
        self.stopping.clear()
        self.lines = [background(self.line, name) for name in ("orders", "clicks", "stock", "bills")]

    def stop(self):
        self.stopping.set()
        [line.join() for line in self.lines]

    def line(self, name):
        while not self.stopping.is_set():
            application, began = Application(self.seed, self.haste), int(time.time() * 1000)
            entry = {"id": application.id, "name": name, "user": "etl", "starttime": began, "duration": 0}
            self.listed[application.id] = entry | {"state": "RUNNING"}
            for step in application.map, application.reduce, application.end:
                time.sleep(application.dice.uniform(0.3, 3) / self.haste)
                step()
            self.listed[application.id] = entry | {"state": "FINISHED", "duration": int(time.time() * 1000) - began}
