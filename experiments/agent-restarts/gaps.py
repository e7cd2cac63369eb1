#!/usr/bin/env python3
"""usage: gaps.py ARCHIVE ROUNDS BUSY_LOOPS [SUPERVISOR_OPTION...], as root.

Installs one agent with TLS before an echo server, on a loopback of its own. A new client comes every 20 ms, while the agent and
its supervisor are struck in each way. Prints each fault's longest waits for an answer, and how many clients failed."""
import collections
import json
import os
import signal
import socket
import socketserver
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

if os.getpid() != 1:
    sys.exit(subprocess.call("unshare --net --pid --fork --mount-proc --kill-child".split() + [sys.executable, *sys.argv]))
archive, rounds, busy_loops, *options = sys.argv[1:]
archive, work = Path(archive).resolve(), tempfile.TemporaryDirectory(dir="/dev/shm")
os.chdir(work.name)
sh = lambda command: subprocess.run(command, shell=True, stdout=subprocess.DEVNULL)
sh(f"ip link set lo up && mkdir disk history && tar xzf {archive} --strip-components 1")
Path("topology.yaml").write_text("{uplink: 10Gbit/s, hosts: [{name: h0, address: 127.0.0.1, rack: 0}]}")
Path("agent.yaml").write_text("""{host: 0, topology: topology.yaml, framework: {name: spark, disks: [disk]}, state: state, history: history,
  gateway: {services: [{port: 7339, listen: "0.0.0.0:7339", server: 7337}]}, controllers: [7600], status: 7612,
  tls: {authority: authority.pem, certificate: agent0.pem, key: agent0.key}}""")
sh("./foreflow certs topology.yaml --out .")
probes = []


class Echo(socketserver.BaseRequestHandler):
    def handle(self):
        try:
            self.request.sendall(self.request.recv(100))
        except OSError:
            pass


def probe():
    waiting_since = None
    while True:
        since, outcome = waiting_since or time.time(), "answered"
        try:
            with socket.create_connection(("127.0.0.1", 7339), timeout=30) as client:
                client.sendall(b"neither a frame nor the start of one")
                outcome = outcome if client.recv(100) else "cut"
        except OSError as error:
            outcome = "refused" if isinstance(error, ConnectionRefusedError) else "cut"
        probes.append((time.time() - since, outcome))
        waiting_since = None if outcome == "answered" else since
        time.sleep(0.02)


def agent():
    lines = [json.loads(line) for file in Path("history").glob("supervisor0.*") for line in open(file)]
    return max((line for line in lines if line["event"] == "worker_serving"), key=lambda line: line["at_us"])["pid"]


def supervise():
    global supervisor
    supervisor = subprocess.Popen(["./foreflow", "supervisor", "--config", "agent.yaml", *options], stderr=open("log", "a"))


def restart(by):
    supervisor.send_signal(by)
    supervisor.wait()
    time.sleep(0.2)
    supervise()


def memory_mb():
    sizes = [line.split()[1] for file in sorted(Path("/proc").glob("[0-9]*"), key=lambda file: int(file.name))
             if (file / "comm").read_text() == "java\n" and "zombie" not in (file / "status").read_text()
             for line in open(file / "smaps_rollup") if line.startswith("Pss_Anon:")]
    return [int(size) // 1000 for size in sizes]


faults = {"kill": lambda: os.kill(agent(), signal.SIGKILL),
          "hang": lambda: os.kill(agent(), signal.SIGSTOP),
          "drain": lambda: sh("./foreflow drain --config agent.yaml --certs . --limit 1s"),
          "kill supervisor": lambda: restart(signal.SIGKILL),
          "restart supervisor": lambda: restart(signal.SIGTERM)}
threading.Thread(target=socketserver.ThreadingTCPServer(("127.0.0.1", 7337), Echo).serve_forever, daemon=True).start()
supervise()
time.sleep(15)
print("anonymous memory of each process, MB:", memory_mb(), flush=True)
for _ in range(int(busy_loops)):
    subprocess.Popen(["sh", "-c", "while :; do :; done"])
threading.Thread(target=probe, daemon=True).start()
waits, failures = collections.defaultdict(list), collections.defaultdict(collections.Counter)
for name, strike in list(faults.items()) * int(rounds):
    probes.clear()
    strike()
    time.sleep(float(os.environ.get("REST_S", 16)))
    waits[name].append(round(max(wait for wait, _ in probes), 2))
    failures[name].update(outcome for _, outcome in probes if outcome != "answered")
for name in faults:
    print(f"{name:20}{waits[name]} s {dict(failures[name])}")
Path(os.environ.get("LOG", os.devnull)).write_text(Path("log").read_text())
