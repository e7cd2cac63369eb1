#!/usr/bin/env python3
"""race.py DISK WAY...: times reducers against Spark's own shuffle service, whose files are on DISK.

A WAY is direct, hook or log, perhaps followed by +kill, +shuffled or +observe. Run it from a built checkout, with a loopback of its own.
"""
import json
import os
import random
import socket
import struct
import subprocess
import sys
import tempfile
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

MAPS, REDUCERS, BLOCK, AT_ONCE = 60, 400, 50_000, 8
DISK = Path(sys.argv[1])
STORE = DISK / "blockmgr-0"
SPARK = Path("lab/workloads/spark/target/runtime.classpath").read_text().strip()
LOGGING = "".join(line[4:] for line in open("docs/no-jar.md") if line.startswith(("    appender.", "    logger.")))


def place(name):
    code = 0
    for letter in name:
        code = (code * 31 + ord(letter) + 2**31) % 2**32 - 2**31
    folder = STORE / f"{abs(code) % 64:02x}"
    folder.mkdir(parents=True, exist_ok=True)
    return folder / name


def block(output, partition):
    return struct.pack(">ii", output, partition) * (BLOCK // 8)


def make_cold():
    for output in range(MAPS):
        data = place(f"shuffle_0_{output}_0.data")
        if not data.exists():
            data.write_bytes(b"".join(block(output, partition) for partition in range(REDUCERS)))
            place(f"shuffle_0_{output}_0.index").write_bytes(b"".join(struct.pack(">q", BLOCK * at) for at in range(REDUCERS + 1)))
        with open(data) as file:
            os.fsync(file)
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def text(value):
    return struct.pack(">i", len(value)) + value.encode()


class Client:
    def __init__(self):
        self.link = socket.create_connection(("127.0.0.1", 7337), source_address=("127.0.0.2", 0))
        self.replies = self.link.makefile("rb")

    def reply(self):
        length, = struct.unpack(">q13x", self.replies.read(21))
        return self.replies.read(length - 21)

    def call(self, kind, fields):
        body = bytes([kind]) + text("app") + text("0") + fields
        self.link.sendall(struct.pack(">qbqi", 21 + len(body), 3, 1, len(body)) + body)
        return self.reply()

    def reduce(self, partition):
        handle = self.call(9, struct.pack(f">ii{MAPS}qi", 0, MAPS, *range(MAPS), MAPS) + struct.pack(">ii", 1, partition) * MAPS + b"\0")
        self.link.sendall(b"".join(struct.pack(">qb8si", 21, 0, handle[1:9], chunk) for chunk in range(MAPS)))
        assert all(self.reply() == block(output, partition) for output in range(MAPS))


def until(condition):
    for _ in range(600):
        try:
            if found := condition():
                return found
        except OSError:
            pass
        time.sleep(0.1)
    raise TimeoutError


def status():
    return json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open("http://127.0.0.1:7612/api/status"))


def read_mb():
    device = os.stat(DISK).st_dev
    return int(Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text().split()[2]) * 512 / 1e6


def race(way, twists, work, started):
    def start(*command):
        started.append(subprocess.Popen(command, stdout=open(work / "said", "a"), stderr=subprocess.STDOUT))
        return started[-1]

    (work / "logs/app/0").mkdir(parents=True)
    (work / "logs/app/0/stderr").write_text(f"Created local directory at {STORE}\nStarting executor ID 0 on host a\n")
    (work / "log4j2.properties").write_text(LOGGING.replace("/var/log/spark", str(work)) if way == "log" else "rootLogger.level = warn")
    (work / "topology.yaml").write_text("uplink: 10Gbit/s\nhosts: [{name: a, address: 127.0.0.1, rack: 0}, {name: b, address: 127.0.0.2, rack: 0}]")
    (work / "agent.yaml").write_text(
        f"host: 0\ntopology: topology.yaml\nframework: {{disks: [{DISK}], logs: [logs]}}\nhook: hook\nstate: state\nstatus: 7612\n"
        + "scheduler: {memory: 400MB}\n" + "service_log: sent.log\n" * (way == "log") + "mode: observe\n" * ("observe" in twists))
    start("java", *[f"-javaagent:agent/foreflow-hook.jar={work}/hook"] * (way == "hook"), "-Xmx512m", "-XX:ActiveProcessorCount=4",
          f"-Dlog4j2.configurationFile={work}/log4j2.properties", "-cp", SPARK, "org.apache.spark.deploy.ExternalShuffleService")
    until(Client).call(2, struct.pack(">i", 1) + text(str(STORE)) + struct.pack(">i", 64) + text("sort"))
    settings = ("--config", work / "agent.yaml")
    if way != "direct":
        agent = start("./foreflow", "agent", *settings)
        until(lambda: status()["sight"]["outputs"] == MAPS and status()["hooks"] == (way == "hook"))
        time.sleep(2)
    make_cold()

    def reduce(turn, partition):
        if "kill" in twists and turn == 160:
            agent.kill()
            start("./foreflow", "agent", *settings)
        Client().reduce(partition)

    order = random.Random(1).sample(range(REDUCERS), REDUCERS) if "shuffled" in twists else range(REDUCERS)
    began, before = time.monotonic(), read_mb()
    with ThreadPoolExecutor(AT_ONCE) as pool:
        list(pool.map(reduce, range(REDUCERS), order))
    print(f"{'+'.join([way, *twists]):16} {time.monotonic() - began:6.1f} s {read_mb() - before:6.0f} MB read", flush=True)
    if "observe" in twists:
        for command in ("verdict", "status", "doctor"):
            subprocess.run(["./foreflow", command, *settings])


make_cold()
for way, *twists in (argument.split("+") for argument in sys.argv[2:]):
    processes = []
    with tempfile.TemporaryDirectory() as folder:
        try:
            race(way, twists, Path(folder), processes)
        finally:
            for process in processes:
                process.kill()
                process.wait()
