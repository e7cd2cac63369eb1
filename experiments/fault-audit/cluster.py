"""Four Spark hosts and three controllers, each in a network namespace, installed from an archive's own example files."""
import contextlib
import glob
import json
import os
import re
import socket
import ssl
import struct
import subprocess
import threading
import time
import urllib.request
from pathlib import Path

HOSTS = {"worker0": "192.0.2.10", "worker1": "192.0.2.11", "worker2": "192.0.2.20", "worker3": "192.0.2.21"}
CONTROLLERS = {f"ctl{n}.example.com": f"192.0.2.10{n}" for n in range(3)}
STATUS = ",".join(name + ":7602" for name in CONTROLLERS)
LIGHT = "-XX:+UseSerialGC -XX:TieredStopAtLevel=1 -XX:-UsePerfData"
OPENS = " ".join(f"--add-opens=java.base/{p}=ALL-UNNAMED" for p in "java.lang java.lang.invoke java.nio java.util sun.nio.ch".split())
COUNTERS = "early_writes_total|spill_read_ahead_bytes_total|read_ahead_bytes_total|read_ahead_lost_bytes_total"
HERE = Path(__file__).resolve().parent


def sh(command):
    subprocess.run(command, shell=True, check=True)


def now_us():
    return time.time_ns() // 1000


def until(condition, seconds=120):
    end = time.time() + seconds
    while not (result := condition()):
        if time.time() > end:
            raise TimeoutError(f"line {condition.__code__.co_firstlineno} of {condition.__code__.co_filename}")
        time.sleep(0.05)
    return result


def background(task, *arguments):
    thread = threading.Thread(target=task, args=arguments, daemon=True)
    thread.start()
    return thread


def drop(file):
    with contextlib.suppress(FileNotFoundError), open(file) as data:
        os.fdatasync(data)
        os.posix_fadvise(data.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


class Cluster:
    """Runs in the current directory, which is in memory. Only `disk` is on a disk."""

    def __init__(self, archive, disk, topology="", agent="", controller=""):
        self.disk, self.running, self.evicting = disk, {}, lambda: True
        sh("mkdir -p history records logs jars classes etc && touch RELEASE")
        self.record = open("records/rig.jsonl", "a", buffering=1)
        self.install(archive, "first")
        self.wire()
        self.configure(topology, agent, controller)
        sh(f"tr : '\\n' <{HERE}/../../lab/workloads/spark/target/runtime.classpath | xargs ln -sf -t jars")
        sh(f"javac -nowarn -proc:none -cp 'jars/*' -d classes {HERE}/Jobs.java && jar cf job.jar -C classes .")
        self.spark("master", None, "org.apache.spark.deploy.master.Master -h master --webui-port 8080")
        for n in range(3):
            self.controller(n)
        for n in range(4):
            self.spark(f"worker{n}", n, f"-Dspark.shuffle.service.enabled=true -Dspark.shuffle.service.port={self.server_port} "
                       f"org.apache.spark.deploy.worker.Worker -h worker{n} -c 4 -m 8g -d $PWD/spark{n}/work spark://master:7077")
            self.supervisor(n)
        until(lambda: all(self.get(host + ":7612/health") for host in HOSTS) and self.leader() is not None)
        until(lambda: Path("logs/master.log").read_text().count("Registering worker") >= 4)
        self.agents("mode active --all")

    def install(self, archive, name):
        sh(f"mkdir {name} && tar xzf {archive} -C {name} --strip-components 1 && ln -sfn {name} foreflow")

    def wire(self):
        names = {**HOSTS, **CONTROLLERS}
        Path("hosts").write_text(f"127.0.0.1 localhost {socket.gethostname()}\n192.0.2.1 master\n"
                                 + "".join(f"{address} {name}\n" for name, address in names.items()))
        sh("mount --bind hosts /etc/hosts && mkdir -p /run/netns && mount -t tmpfs none /run/netns && ip link set lo up")
        sh("ip link add switch type bridge && ip addr add 192.0.2.1/24 dev switch && ip link set switch up")
        for name, address in names.items():
            name = name.split(".")[0]
            sh(f"ip netns add {name} && ip link add {name} type veth peer name eth0 netns {name} && ip link set {name} master switch up"
               f" && ip -n {name} addr add {address}/24 dev eth0 && ip -n {name} link set eth0 up && ip -n {name} link set lo up")
        for name in HOSTS:
            sh(f"tc qdisc add dev {name} root tbf rate 400mbit burst 256kb latency 10ms")

    def configure(self, topology, agent, controller):
        example = lambda name: Path("foreflow/examples", name).read_text()
        here = Path.cwd()
        self.port, self.server_port = (7339, 7337) if "7339" in example("agent.yaml") else (7337, 7338)
        Path("etc/topology.yaml").write_text(topology + example("topology.yaml"))
        sh("foreflow/foreflow certs etc/topology.yaml --out etc >/dev/null")
        for n in range(3):
            Path(f"etc/controller{n}.yaml").write_text(
                example("controller.yaml").replace("id: 0", f"id: {n}").replace("controller0", f"controller{n}")
                .replace("/var/lib/foreflow-controller", f"{here}/state/controller{n}") + f"history: {here}/history\n" + controller)
        for n in range(4):
            sh(f"mkdir -p spark{n}/conf spark{n}/work state/agent{n} {self.disk}/{n}")
            Path(f"spark{n}/conf/spark-env.sh").write_text(
                f"SPARK_LOCAL_DIRS={self.disk}/{n}\n"
                f'SPARK_WORKER_OPTS="-Dspark.shuffle.service.enabled=true -Dspark.shuffle.service.port={self.server_port}"\n')
            Path(f"spark{n}/conf/spark-defaults.conf").write_text(f"spark.shuffle.service.enabled true\nspark.shuffle.service.port {self.port}\n")
            Path(f"etc/agent{n}.yaml").write_text(
                example("agent.yaml").replace("host: 0", f"host: {n}").replace("agent0", f"agent{n}").replace("/opt/spark", f"{here}/spark{n}")
                .replace("/var/lib/foreflow-agent", f"{here}/state/agent{n}") + f"history: {here}/history\n" + agent)
        self.tls = ssl.create_default_context(cafile="etc/authority.pem")
        self.tls.check_hostname = False
        self.tls.load_cert_chain("etc/operator0.pem", "etc/operator0.key")

    def start(self, name, command):
        self.running[name] = subprocess.Popen(["bash", "-c", f"exec {command} >>logs/{name}.log 2>&1"])
        return self.running[name]

    def controller(self, n):
        self.start(f"controller{n}", f"ip netns exec ctl{n} $PWD/foreflow/foreflow controller --config etc/controller{n}.yaml")

    def supervisor(self, n):
        self.start(f"supervisor{n}", f"ip netns exec worker{n} $PWD/foreflow/foreflow supervisor --config etc/agent{n}.yaml")

    def spark(self, name, host, arguments):
        place, local = ("", "master") if host is None else (f"ip netns exec worker{host}", f"worker{host}")
        return self.start(name, f"{place} nice -n 10 env SPARK_HOME=$PWD SPARK_SCALA_VERSION=2.13 SPARK_LOCAL_IP={local} SPARK_LOCAL_HOSTNAME={local} "
                          f"SPARK_LOCAL_DIRS={self.disk}/{host} java -Xmx768m {LIGHT} {OPENS} $SPARK_OPTIONS -cp \"$PWD/jars/*:$PWD/job.jar\" {arguments}")

    def application(self, name, jobs, **settings):
        """Runs one to its end. Spark's retries and timeouts are its defaults."""
        settings = {"master": "spark://master:7077", "app.name": name, "jars": Path("job.jar").resolve(), "ui.enabled": "false",
                    "shuffle.service.enabled": "true", "shuffle.service.port": self.port,
                    "executor.memory": "700m", "cores.max": 8,
                    "executor.cores": 2, "executor.extraJavaOptions": LIGHT, "scheduler.minRegisteredResourcesRatio": 1,
                    "shuffle.compress": "false", "sql.autoBroadcastJoinThreshold": -1, "sql.adaptive.advisoryPartitionSizeInBytes": "4m",
                    "sql.adaptive.skewJoin.skewedPartitionThresholdInBytes": "4m", **settings}
        began = now_us()
        options = " ".join(f'"-Dspark.{key}={value}"' for key, value in settings.items())
        status = self.spark("driver-" + name, None, f"{options} $SPARK_OPTIONS Jobs $PWD/records {' '.join(jobs)}").wait()
        self.note("application_exited", name=name, status=status, from_us=began)

    def note(self, event, **fields):
        self.record.write(json.dumps({"at_us": now_us(), "node": "rig", "event": event, **fields}) + "\n")

    def command(self, arguments, place=""):
        began = now_us()
        done = subprocess.run(f"{place} foreflow/foreflow {arguments}", shell=True, text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        self.note("command", arguments=arguments, status=done.returncode, from_us=began)
        print(f"{time.strftime('%T')} $ foreflow {arguments}\n{done.stdout}[{done.returncode}]", flush=True)
        return done.returncode

    def agents(self, arguments):
        return self.command(arguments + " --config etc/agent0.yaml --certs etc")

    def controllers(self, arguments):
        return self.command(f"{arguments} --controllers {STATUS} --certs etc")

    def get(self, url):
        try:
            return urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=self.tls)).open(
                "https://" + url, timeout=2).read().decode() or "empty"
        except OSError:
            return None

    def leader(self):
        for n, name in enumerate(CONTROLLERS):
            if "\nforeflow_controller_leader 1" in (self.get(name + ":7602/metrics") or ""):
                return n

    def agent_pid(self, n):
        lines = [json.loads(line) for file in glob.glob(f"history/supervisor{n}.*") for line in open(file)]
        return max((line for line in lines if line["event"] == "worker_serving"), key=lambda line: line["at_us"])["pid"]

    def watch(self):
        for host in HOSTS:
            background(self.probe, "probe", host, self.port)
            background(self.probe, "direct_probe", host, self.server_port)
        background(self.evict)
        background(self.count)

    def count(self):
        """Records the counters that show which of an agent's paths a story has reached. A restart resets them."""
        while True:
            for host in HOSTS:
                values = re.findall(rf"^foreflow_agent_({COUNTERS})\S* (\S+)$", self.get(host + ":7612/metrics") or "", re.MULTILINE)
                self.note("counters", host=host, values={name: int(float(value)) for name, value in values})
            time.sleep(3)

    def probe(self, event, host, port):
        """Asks the shuffle port for a stream that does not exist, as a new client, and records how long the answer takes."""
        while True:
            began, outcome = now_us(), "answered"
            try:
                with socket.create_connection((host, port), timeout=30) as connection:
                    connection.sendall(struct.pack(">qbi", 16, 6, 3) + b"0_0")
                    outcome = outcome if connection.recv(1000) else "closed"
            except OSError as error:
                outcome = type(error).__name__
            self.note(event, host=host, outcome=outcome, from_us=began)
            time.sleep(0.1)

    def evict(self):
        """Drops each map output from the page cache once, as on a host whose shuffles outgrow its memory."""
        seen = set()
        while True:
            for file in set(glob.glob(f"{self.disk}/*/*/*/blockmgr*/*/shuffle*.data")) - seen if self.evicting() else []:
                seen.add(file)
                drop(file)
            time.sleep(0.05)

    def evict_spills(self):
        """Drops each spill from the page cache once, when it has stopped growing."""
        sizes, seen = {}, set()
        while True:
            for file in set(glob.glob(f"{self.disk}/*/*/*/blockmgr*/*/temp_shuffle*")) - seen:
                with contextlib.suppress(FileNotFoundError):
                    before, sizes[file] = sizes.get(file), os.path.getsize(file)
                    if before == sizes[file] > 4 << 20:
                        seen.add(file)
                        drop(file)
            time.sleep(0.2)

    def sniff(self):
        """Records, for each host's port, a packet with a DSCP mark every 20 ms."""
        wire = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(3))
        wire.setsockopt(socket.SOL_SOCKET, 35, 1)  # SO_TIMESTAMPNS
        last = {}
        while True:
            packet, stamps, _, (port, protocol, direction, *_) = wire.recvmsg(48, 64)
            if port in HOSTS and protocol == 0x800 and direction != socket.PACKET_OUTGOING and packet[15] >> 2 & 1:
                seconds, nanos = struct.unpack("qq", stamps[0][2])
                source = int.from_bytes(packet[34:36], "big")
                if packet[47] & 4 and source >= 32768:
                    # A client's kernel resets a closed connection with the mark of the packet that it answers.
                    self.note("echoed_mark", host=port, port=source)
                elif (at := seconds * 10**6 + nanos // 1000) > last.get((port, source), 0) + 20_000:
                    last[port, source] = at
                    self.note("marked", host=port, port=source, sent_us=at)
