"""Foreflow's programs on one host, set up as its manual says."""

import json
import os
import shutil
import socket
import ssl
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from functools import cache
from http.client import HTTPSConnection

from memory import kill_descendants
from namespaces import shell
from programs import AS_SPARK, KIT, SPARK_USER, on_cores
from spark import SERVICE_PORT

CONTROL_PORT, PEER_PORT, STATUS_PORT = 7600, 7601, 7612
# Each further controller has ports that are so much higher.
PORT_STEP = 100
# On the master, the controller has the other.
NAME_NODE_AGENT_PORT = 7622
ADVICE_PERIOD_S = 3
# Where the shuffle service goes when a proxy takes its port.
BEHIND_PROXY_PORT = 7338
ANOTHER_USER = "daemon"
# Neither HDFS nor standalone Spark lets another user into its directories.
READS_ALL = ["--inh-caps=+dac_read_search", "--ambient-caps=+dac_read_search"]
# What systemd's Restart=always does.
RESTARTED = ["sh", "-c", 'while :; do "$@"; sleep 0.1; done', "sh"]


@cache
def print_hook_options(command, directory):
    """Nothing, if the build is one whose agent is a proxy."""
    environment = os.environ | {"JAVA_HOME": str(KIT / "java")}
    asked = subprocess.run([command, "hook", "--dir", directory], env=environment, capture_output=True, text=True)
    return asked.stdout.split() if asked.returncode == 0 else []


@cache
def can_advise_name_node(command):
    environment = os.environ | {"JAVA_HOME": str(KIT / "java")}
    settings = subprocess.run([command, "settings"], env=environment, capture_output=True, text=True).stdout
    return "runs no tasks" in settings


def nest(settings):
    """From agent.a.b=1 to {"a": {"b": 1}}. The values are YAML, of which JSON's quotes would make text."""
    nested = {}
    for key, value in settings.items():
        *sections, last = key.split(".")[1:]
        inner = nested
        for section in sections:
            inner = inner.setdefault(section, {})
        inner[last] = value
        with suppress(ValueError):
            inner[last] = json.loads(value)
    return nested


class Agents:
    def __init__(self, programs, run):
        self.programs = programs
        self.options = programs.options
        self.run = run
        self.command = KIT / "builds" / run.contender.build / "foreflow"
        if not self.command.exists():
            raise SystemExit(f"The kit has no build called {run.contender.build}. Give its archive to kit.sh.")
        self.user = ANOTHER_USER if self.options.another_user else SPARK_USER
        self.advises_name_node = (run.work.is_night and run.contender.has_controller
                                  and can_advise_name_node(self.command))
        self.advice = []
        controllers = run.conditions.controllers if run.conditions else 1
        self.controller_numbers = range(controllers if run.contender.has_controller else 0)
        self.topology = self.describe_topology()
        self.is_steering = run.contender.has_controller and self.topology.get("marks", "none") != "none"
        (programs.home / "topology.yaml").write_text(json.dumps(self.topology))
        self.hook_directory = programs.home / "hook"
        self.hook_directory.mkdir()
        shutil.chown(self.hook_directory, self.user)

    def describe_topology(self):
        options = self.options
        racks = {name: options.racks.get(name, 0) for name in options.workers}
        if self.advises_name_node:
            racks[options.master] = 0
        hosts = [{"name": name, "address": socket.gethostbyname(name), "rack": rack} for name, rack in racks.items()]
        links = {"uplink": "10Gbit/s"}
        if options.fabric and options.fabric.spines:
            network = options.fabric.network
            links = {"spines": network.spines, "marks": "paths" if self.run.contender.has_controller else "none",
                     "nic": f"{network.nic_mbit_s:g}Mbit/s", "uplink": f"{network.uplink_mbit_s:g}Mbit/s"}
        return links | {"hosts": hosts} | nest(self.run.settings("topology."))

    @contextmanager
    def steering(self, routers):
        """Gives each leaf what `foreflow rules` prints, and yields the process that reports the routers' counters."""
        if not (self.is_steering and routers.names):
            yield None
            return
        fabric, home = self.options.fabric, self.programs.home

        def set_up(leaf):
            hops = ",".join(fabric.next_hops(leaf))
            rules = [self.command, "rules", home / "topology.yaml", leaf, "--next-hops", hops]
            shell(subprocess.check_output(rules, env=self.programs.environment, text=True), leaf)

        reporter = [self.command, "reporter"]
        for router in routers.names:
            settings = {"name": router, "namespace": router, "ports": fabric.ports()[router],
                        "topology": "topology.yaml", "controllers": self.controllers(),
                        "tls": self.certify(router)}
            (home / f"{router}.yaml").write_text(json.dumps(settings))
            reporter += ["--config", home / f"{router}.yaml"]
        # It is no part of the host that keeps the routers, so it takes neither that host's cores nor its cable.
        spare_cores = self.options.rig_cores if self.options.name != self.options.master else None
        apart = [*on_cores(spare_cores), "ip", "netns", "exec", routers.names[0]]
        try:
            # Only root may look into another namespace.
            with self.programs.running("reporter", ["--reuid=root"], reporter, apart) as process:
                with ThreadPoolExecutor() as threads:
                    list(threads.map(set_up, routers.leaves))
                yield process
        finally:
            for leaf in routers.leaves:
                shell("nft add table inet foreflow_paths\nnft delete table inet foreflow_paths", leaf)

    @contextmanager
    def expiring_marks(self):
        """The rules that the agent's unit would load."""
        subprocess.run([self.command.parent / "agent/expire-marks", self.user], check=True)
        try:
            yield
        finally:
            shell("nft delete table inet foreflow_marks")

    def hook_options(self):
        return print_hook_options(self.command, self.hook_directory) if self.run.contender.has_hooks else []

    def server_options(self):
        if not self.run.contender.has_hooks:
            return []
        if not self.hook_options():
            return [f"-Dspark.shuffle.service.port={BEHIND_PROXY_PORT}"]
        # What `install --steer-tasks` adds. A build that has no hook for tasks ignores it.
        steers_tasks = self.run.settings("hook.").get("hook.tasks", "true")
        return [*self.hook_options(), f"-Dforeflow.hook.tasks={steers_tasks}"]

    def controllers(self, port=CONTROL_PORT):
        return [f"{self.options.master}:{port + PORT_STEP * number}" for number in self.controller_numbers]

    def controller(self, number, jobs):
        name, step = f"controller{number}", PORT_STEP * number
        replica = {"id": number, "peers": self.controllers(PEER_PORT), "directory": f"tmp/{name}"}
        settings = {"listen": f"0.0.0.0:{CONTROL_PORT + step}", "replica": replica, "jobs": jobs}
        settings |= nest(self.run.settings("controller."))
        return self.programs.running(name, AS_SPARK, self.configure("controller", name, settings, STATUS_PORT + step))

    def agent(self, meminfo):
        """The agent sees `meminfo` as /proc/meminfo, if that is given."""
        host = self.options.workers.index(self.options.name)
        settings = {
            "host": host,
            "framework_conf": "spark/conf",
            "controllers": self.controllers(),
            "state": "tmp/agent",
        } | nest(self.run.settings("agent."))
        if self.hook_options():
            command = RESTARTED + self.configure("agent", f"agent{host}", settings | {"hook": str(self.hook_directory)})
        else:
            service = {"port": SERVICE_PORT, "listen": f"0.0.0.0:{SERVICE_PORT}", "server": BEHIND_PROXY_PORT}
            command = self.configure("supervisor", f"agent{host}", settings | {"gateway": {"services": [service]}})
        view = ["unshare", "--mount", "sh", "-c", 'mount --bind "$0" /proc/meminfo && exec "$@"', meminfo]
        variables = [f"{key.removeprefix('env.')}={value}" for key, value in self.run.settings("env.").items()]
        command = ["env", *variables, *command]
        return self.programs.running("agent", [f"--reuid={self.user}", *READS_ALL], command, view if meminfo else [])

    def name_node_agent(self):
        """The master's, which has no disks, and passes the controller's advice on to the NameNode's hook."""
        host = len(self.options.workers)
        settings = {"host": host, "controllers": self.controllers(), "state": "tmp/agent"}
        settings |= nest(self.run.settings("agent."))
        settings |= {"framework": {"disks": []}, "hook": str(self.hook_directory)}
        command = self.configure("agent", f"agent{host}", settings, NAME_NODE_AGENT_PORT)
        return self.programs.running("agent", [f"--reuid={self.user}"], command)

    @contextmanager
    def watching_advice(self):
        """Meanwhile `advice` gets what the master's agent says of its advice to the NameNode, every few seconds."""
        started, stopped = time.monotonic(), threading.Event()

        def watch():
            while self.advises_name_node and not stopped.wait(ADVICE_PERIOD_S):
                answer = json.loads(self.status("/api/status", NAME_NODE_AGENT_PORT) or "{}")
                self.advice.append({"at_s": round(time.monotonic() - started)} | answer.get("name_node", {}))

        threading.Thread(target=watch, daemon=True).start()
        try:
            yield
        finally:
            stopped.set()

    @staticmethod
    def kill(agent):
        """Kills the agent, but not what restarts it."""
        kill_descendants(agent.pid)

    def certify(self, node):
        files = {"authority": "authority.pem", "certificate": f"{node}.pem", "key": f"{node}.key"}
        for name in files.values():
            shutil.copyfile(KIT / "certs" / name, self.programs.home / name)
        return files

    def configure(self, command, node, settings, port=STATUS_PORT):
        home = self.programs.home
        common = {"topology": "topology.yaml", "status": f"0.0.0.0:{port}", "tls": self.certify(node)}
        file = home / f"{node}-{command}.yaml"
        file.write_text(json.dumps(settings | common))
        return [self.command, command, "--config", file]

    @staticmethod
    def status(path, port=STATUS_PORT):
        """What this host's agent or controller answers, or None unless it is up and content."""
        context = ssl.create_default_context(cafile=KIT / "certs/authority.pem")
        context.check_hostname = False
        context.load_cert_chain(KIT / "certs/operator0.pem", KIT / "certs/operator0.key")
        connection = HTTPSConnection("127.0.0.1", port, timeout=5, context=context)
        try:
            connection.request("GET", path)
            response = connection.getresponse()
            return response.read().decode() if response.status == 200 else None
        except OSError:
            return None
        finally:
            connection.close()
