"""Controllers and agents, each in a network namespace of its own, with TLS and a stand-in for systemd."""
import json
import os
import socket
import ssl
import subprocess
import sys
import threading
import time
import urllib.request
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parent.parent / "fault-audit"))
from cluster import background, now_us, sh, until  # noqa: E402

HOSTS = [f"host{n}" for n in range(6)]
SPARES = [f"host{n}" for n in range(6, 14)]
MASTER = "'http://192.0.2.1:8080/json/'"


def address_of(name):
    return f"192.0.2.{int(name[3:]) + 100 if name.startswith('ctl') else int(name[4:]) + 10}"


def rack_of(host):
    return int(host[4:]) % 2


def context_of(authority, pair):
    context = ssl.create_default_context(cafile=authority)
    context.check_hostname = False
    context.load_cert_chain(f"{pair}.pem", f"{pair}.key")
    return context


class Machines:
    def __init__(self, command, controllers, relays):
        self.command, self.relays, self.controllers = command, relays, [f"ctl{n}" for n in range(controllers)]
        self.running, self.lock, self.names = {}, threading.RLock(), {}
        sh("mkdir -p history logs state")
        self.record = open("history/rig.jsonl", "a", buffering=1)
        everyone = self.controllers + HOSTS + SPARES
        Path("hosts").write_text(f"127.0.0.1 localhost {socket.gethostname()}\n"
                                 + "".join(f"{address_of(name)} {name}\n" for name in everyone))
        sh("mount --bind hosts /etc/hosts && mkdir -p /run/netns && mount -t tmpfs none /run/netns")
        sh("ip link set lo up && ip link add switch up type bridge && ip address add 192.0.2.1/24 dev switch")
        for name in everyone:
            sh(f"ip netns add {name} && ip link add {name} up master switch type veth peer eth0 netns {name}"
               f" && ip -n {name} address add {address_of(name)}/24 dev eth0 && ip -n {name} link set eth0 up"
               f" && ip -n {name} link set lo up && mkdir -p {name}/disk {name}/work")
        background(self.supervise)
        background(self.watch_machine)

    def note(self, event, **fields):
        self.record.write(json.dumps({"at_us": now_us(), "event": event, **fields}) + "\n")

    def at_port(self, port):
        return json.dumps([f"{name}:{port}" for name in self.controllers])

    def set_up_joining(self):
        sh(f"{self.command} init site --controllers {','.join(self.controllers)} --framework-conf /none >/dev/null")
        for name in self.controllers + HOSTS + SPARES:
            kind = "controller" if name in self.controllers else "agent"
            sh(f"rm -rf {name}/etc && cp -r site/{kind} {name}/etc")
            text = Path(f"{name}/etc/{kind}.yaml").read_text().replace('framework_conf: "/none"\n', "")
            self.configure(name, text.replace(f"/var/lib/foreflow-{kind}", f"{Path.cwd()}/state/{name}"))
        self.operator = context_of("site/authority.pem", "site/operator0")

    def set_up_topology(self, more=""):
        lines = [f"  - {{name: {name}, address: {address_of(name)}, rack: {rack_of(name)}}}\n" for name in HOSTS]
        Path("topology.yaml").write_text("spines: 4\nuplink: 33Gbit/s\nhosts:\n" + "".join(lines))
        sh(f"{self.command} certs topology.yaml --out certs --controllers {len(self.controllers)} >/dev/null")
        for name in self.controllers + HOSTS:
            sh(f"mkdir -p {name}/etc && cp certs/*.* topology.yaml {name}/etc")
            state, n = f"{Path.cwd()}/state/{name}", name[-1]
            if name in HOSTS:
                node, text = f"agent{n}", (f"host: {n}\ncontrollers: {self.at_port(7600)}\nstate: {state}\n"
                                           f"status: 0.0.0.0:7612\n{more}")
            else:
                node, text = f"controller{n}", ("listen: 0.0.0.0:7600\nstatus: 0.0.0.0:7602\nreplica: "
                                                f"{{id: {n}, peers: {self.at_port(7601)}, directory: {state}}}\n")
            self.configure(name, f"{text}topology: topology.yaml\n"
                           f"tls: {{authority: authority.pem, certificate: {node}.pem, key: {node}.key}}\n")
        self.operator = context_of("certs/authority.pem", "certs/operator0")

    def configure(self, name, text):
        home = Path.cwd() / name
        if name not in self.controllers:
            text += f"framework: {{disks: [{home}/disk], logs: [{home}/work]}}\n"
            text += f"hook: {home}/hook\n" * ("gateway" not in text) + "relay: {from_hosts: 4}\n" * self.relays
        elif "jobs:" in text:
            text = text.replace("sources: []", f"sources: [{MASTER}]")
        else:
            text += f"jobs: {{sources: [{MASTER}]}}\n"
        (home / "etc/node.yaml").write_text(f"{text}history: {Path.cwd()}/history/{name}\n")

    def start(self, *names):
        for name in names:
            kind, variables = "controller", {}
            if name not in self.controllers:
                kind, variables = "agent", {"FOREFLOW_NAME": self.names.get(name, name),
                                            "FOREFLOW_ADDRESS": address_of(name), "FOREFLOW_RACK": f"/{rack_of(name)}"}
            with self.lock, open(f"logs/{name}.log", "a") as log:
                self.note("started", target=name)
                self.running[name] = subprocess.Popen(
                    ["ip", "netns", "exec", name, self.command, kind, "--config", f"{name}/etc/node.yaml"],
                    stdout=log, stderr=log, start_new_session=True,
                    env={**os.environ, **variables, "FOREFLOW_JAVA_OPTS": "-XX:ActiveProcessorCount=4"})

    def kill(self, *names):
        with self.lock:
            processes = {name: self.running.pop(name) for name in names if name in self.running}
        for name, process in processes.items():
            process.kill()
            self.note("killed", target=name)
        [process.wait() for process in processes.values()]

    def signal(self, number, *names):
        for name in names:
            self.running[name].send_signal(number)

    def supervise(self):
        while True:
            time.sleep(0.5)
            with self.lock:
                for name, process in list(self.running.items()):
                    if process.poll() is not None:
                        self.note("exited", target=name, status=self.running.pop(name).returncode)
                        if process.returncode != 2:
                            self.start(name)

    def get(self, name, path="status", context=None):
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context or self.operator))
        try:
            port = 7602 if name in self.controllers else 7612
            return json.load(opener.open(f"https://{name}:{port}/api/{path}", timeout=2))
        except (OSError, ValueError):
            return {}

    def leader(self, agents=0, seconds=120):
        """Waits until every controller is ready, and one leads so many agents."""
        def find():
            statuses = {name: self.get(name) for name in self.controllers}
            return all(status.get("ready") for status in statuses.values()) and next((
                name for name, status in statuses.items()
                if status["role"] == "leader" and status["agents_leased"] >= agents), None)
        return until(find, seconds)

    def sample(self, name):
        while True:
            began = now_us()
            if status := self.get(name):
                self.note("status", target=name, from_us=began, **status)
            time.sleep(0.2)

    def watch_machine(self):
        before = now_us()
        while True:
            time.sleep(0.005)
            if (now := now_us()) - before > 30_000:
                self.note("stall", from_us=before + 5000)
            before = now
