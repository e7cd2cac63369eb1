"""A Hadoop cluster in namespaces of its own: HDFS with two NameNodes, YARN, and Foreflow unless it is the twin."""

import json
import os
import shutil
import signal
import ssl
import subprocess
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from http.client import HTTPException
from pathlib import Path

import hadoop_settings
from hadoop_settings import ADDRESSES, CONTROLLERS, NAME_NODES, RACKS, SMALL_JVM, WORKERS
from programs import KIT, OPENED_PACKAGES, await_true, is_listening

DISKS, DISK_MB, USUAL_SPEED = 3, 600, 0.4
HDFS, YARN = "org.apache.hadoop.hdfs", "org.apache.hadoop.yarn.server"
FOREFLOW = KIT / "builds/foreflow/foreflow"


def each(work, items):
    with ThreadPoolExecutor(64) as threads:
        return list(threads.map(work, items))


def send(number, pids):
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, number)


def files_under(directory):
    return [Path(top, name) for top, _, names in os.walk(directory) for name in names]


def pids_on(host):
    return list(map(int, subprocess.check_output(["ip", "netns", "pids", host]).split()))


class Cluster:
    def __init__(self, out, has_foreflow, stack):
        self.out, self.has_foreflow = out, has_foreflow
        self.commands, self.processes = {}, {}
        self.down = set()  # The hosts, and the pairs of host and server, that are not started again for now.
        self.lock, self.ended = threading.Lock(), threading.Event()
        self.active = NAME_NODES[0]
        self.spindles = {(host, disk): out / "disks" / f"{host}-{disk}" for host in WORKERS for disk in range(DISKS)}
        stack.callback(each, lambda at: subprocess.run([KIT / "spindle/device.sh", "down", at]), self.spindles.values())
        each(self.make_disk, self.spindles)
        stack.callback(self.end)
        for host in ADDRESSES:
            for directory in out / host, out / host / "tmp", self.hooks(host), Path("/run/containers", host):
                directory.mkdir(parents=True)
                shutil.chown(directory, "nobody")
            hadoop_settings.write(KIT, host, out / host, self.mounts(host))

    def make_disk(self, disk):
        subprocess.run([KIT / "spindle/device.sh", "up", self.spindles[disk], f"{DISK_MB}M", "write_cache_mb=8"],
                       check=True, capture_output=True, start_new_session=True)
        shutil.chown(self.spindles[disk] / "mnt", "nobody")
        self.set_speed(disk, 1)

    def set_speed(self, disk, share):
        (self.spindles[disk] / "speed").write_text(f"{share * USUAL_SPEED}\n")

    def mounts(self, host):
        return [spindle / "mnt" for (owner, _), spindle in self.spindles.items() if owner == host]

    @staticmethod
    def hooks(host):
        return Path("/run/hooks") / host

    def start(self, host, name, command):
        home = self.out / host
        environment = {"PATH": os.environ["PATH"], "JAVA_HOME": KIT / "java", "HADOOP_CONF_DIR": home / "conf"}
        inside = ["nsenter", f"--net=/run/netns/{host}", "unshare", "--uts", "sh", "-c", 'hostname $0; exec "$@"', host]
        user = ["setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups"]
        with open(home / f"{name}.out", "a") as output, open(home / f"{name}.log", "a") as log:
            return subprocess.Popen([*inside, *user, *command], cwd=home / "tmp", env=environment, stdout=output,
                                    stderr=log, stdin=subprocess.DEVNULL, start_new_session=True)

    def java(self, host, *arguments, jars="yarn"):
        home = self.out / host
        opens = [f"--add-opens=java.base/{package}=ALL-UNNAMED" for package in OPENED_PACKAGES]
        return [KIT / "java/bin/java", "-Xmx768m", *SMALL_JVM.split(), *opens, f"-Djava.io.tmpdir={home}/tmp",
                "-Dio.netty.tryReflectionSetAccessible=true", f"-Dover={self.out}/over",
                "-cp", f"{home}/conf:{KIT}/clients:{KIT}/{jars}/*", *arguments]

    def tool(self, host, name, *arguments):
        return self.start(host, name, self.java(host, *arguments)).wait() == 0

    def serve(self, host, name, command):
        with self.lock:
            self.commands[host, name] = command
            self.processes[host, name] = self.start(host, name, command)

    def serve_hooked(self, host, name, *arguments):
        hook = [f"-javaagent:{FOREFLOW.parent}/agent/foreflow-hook.jar={self.hooks(host)}"] * self.has_foreflow
        self.serve(host, name, self.java(host, *hook, *arguments))

    def restart_the_dead(self):
        while not self.ended.wait(0.5):
            with self.lock:
                for key, process in self.processes.items():
                    if process.poll() is not None and not {key, key[0]} & self.down and not self.ended.is_set():
                        print(f"{time.time():.1f} starting {key} again, after {process.returncode}", flush=True)
                        self.processes[key] = self.start(*key, self.commands[key])

    def start_foreflow(self):
        hosts = [{"name": host, "address": ADDRESSES[host], "rack": rack} for host, rack in RACKS.items()]
        topology, certs = self.out / "topology.yaml", self.out / "certs"
        topology.write_text(json.dumps({"uplink": "10Gbit/s", "hosts": hosts}))
        subprocess.run([FOREFLOW, "certs", topology, "--out", certs, "--controllers", "3"], check=True,
                       capture_output=True)
        subprocess.run(["chown", "-R", "nobody", certs], check=True)
        self.tls = ssl.create_default_context(cafile=certs / "authority.pem")
        self.tls.check_hostname = False
        self.tls.load_cert_chain(certs / "operator0.pem", certs / "operator0.key")

        def serve(host, kind, number, settings):
            tls = {"authority": "authority.pem", "certificate": f"{kind}{number}.pem", "key": f"{kind}{number}.key"}
            settings |= {"topology": topology, "status": "0.0.0.0:7612", "tls": {k: certs / v for k, v in tls.items()}}
            file = self.out / host / f"{kind}.yaml"
            file.write_text(json.dumps(settings, default=str))
            self.serve(host, kind, [FOREFLOW, kind, "--config", file])

        for number, host in enumerate(CONTROLLERS):
            replica = {"id": number, "peers": [f"{peer}:7601" for peer in CONTROLLERS], "directory": "tmp/controller"}
            jobs = {"sources": ["http://master:8088/ws/v1/cluster/apps"]}
            serve(host, "controller", number, {"listen": "0.0.0.0:7600", "replica": replica, "jobs": jobs})
        for number, host in enumerate(RACKS):
            own = {"framework_conf": "conf", "scheduler": {"memory": "100MB"}}
            serve(host, "agent", number, (own if host in WORKERS else {"framework": {"disks": []}}) | {
                "host": number, "controllers": [f"{peer}:7600" for peer in CONTROLLERS], "state": "tmp/agent",
                "hook": self.hooks(host)})

    def start_all(self):
        self.serve("master", "journal", self.java("master", f"{HDFS}.qjournal.server.JournalNode"))
        self.serve("master", "manager", self.java("master", f"{YARN}.resourcemanager.ResourceManager"))
        for host in WORKERS:
            self.serve_hooked(host, "nodemanager", "-Dforeflow.hook.tasks=true", f"{YARN}.nodemanager.NodeManager")
        await_true(lambda: is_listening("master", 8485), "the JournalNode")
        if not self.tool("nn0", "format", f"{HDFS}.server.namenode.NameNode", "-format", "-force"):
            raise SystemExit("Could not format the NameNode.")
        subprocess.run(["cp", "-a", self.out / "nn0/names", self.out / "nn1"], check=True)
        for host in NAME_NODES:
            self.serve_hooked(host, "namenode", f"{HDFS}.server.namenode.NameNode")
        for host in WORKERS:
            self.serve_hooked(host, "datanode", f"{HDFS}.server.datanode.DataNode")
        await_true(lambda: all((self.out / host / "datanode.log").read_text().count("sent block report") > 1
                               for host in WORKERS), "the DataNodes", 240)
        if self.has_foreflow:
            self.start_foreflow()
        self.activate(self.active)
        threading.Thread(target=self.restart_the_dead, daemon=True).start()

    def activate(self, host):
        """The JournalNode fences the other one."""
        command = [f"{HDFS}.tools.DFSHAAdmin", "-transitionToActive", "--forceactive", host]
        await_true(lambda: self.tool("master", "failover", *command), f"{host} to be active")
        self.active = host

    def ask(self, host, path="/api/status", body=None, otherwise="{}"):
        headers = {"Content-Type": "application/json", "Authorization": "Bearer any"}
        request = urllib.request.Request(f"https://{host}:7612{path}", body, headers)
        with suppress(OSError, HTTPException), urllib.request.urlopen(request, timeout=3, context=self.tls) as got:
            if got.status == 200:
                return got.read().decode()
        return otherwise

    def leader(self):
        deadline = time.monotonic() + 20
        while time.monotonic() < deadline:
            for host in CONTROLLERS:
                if json.loads(self.ask(host)).get("role") == "leader":
                    return host
        raise RuntimeError("no controller led")

    def end(self):
        with self.lock:
            self.ended.set()
        for disk in self.spindles:
            self.set_speed(disk, 50)
        while pids := [pid for host in ADDRESSES for pid in pids_on(host)]:
            send(signal.SIGKILL, pids)
            time.sleep(0.3)
        for host in WORKERS:
            shutil.copytree(f"/run/containers/{host}", self.out / host / "containers")
