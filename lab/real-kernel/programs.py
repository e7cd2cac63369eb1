"""Starts Spark and Foreflow on one machine, as their manuals say and never as root."""

import json
import os
import shutil
import signal
import socket
import ssl
import subprocess
import time
from contextlib import contextmanager
from http.client import HTTPSConnection
from pathlib import Path

KIT = Path(__file__).resolve().parent
CORES = 4
HEAP_MB = 2800
AGENT_PORT, SERVICE_PORT, STATUS_PORT = 7337, 7338, 7612
SPARK_USER = "nobody"
AS_SPARK = [f"--reuid={SPARK_USER}"]
# Standalone Spark lets no group into its directories, so another user needs this capability to read them.
AS_ANOTHER_USER = ["--reuid=daemon", "--inh-caps=+dac_read_search", "--ambient-caps=+dac_read_search"]
OPENED_PACKAGES = """java.lang java.lang.invoke java.lang.reflect java.io java.net java.nio java.util java.util.concurrent
    java.util.concurrent.atomic jdk.internal.ref sun.nio.ch sun.nio.cs sun.security.action sun.util.calendar""".split()


def await_true(condition, what, limit_s=120):
    deadline = time.monotonic() + limit_s
    while not condition():
        if time.monotonic() > deadline:
            raise SystemExit(f"Gave up waiting for {what}.")
        time.sleep(0.2)


def is_listening(host, port):
    with socket.socket() as probe:
        return probe.connect_ex((host, port)) == 0


class Programs:
    def __init__(self, options, disks):
        self.options = options
        self.home = options.scratch
        self.spark_home = self.home / "spark"
        self.environment = {
            "PATH": os.environ["PATH"],
            "JAVA_HOME": str(KIT / "java"),
            "SPARK_HOME": str(self.spark_home),
            "SPARK_SCALA_VERSION": "2.13",
            "SPARK_LOCAL_HOSTNAME": options.name,
            "SPARK_LOCAL_IP": socket.gethostbyname(options.name),
            "SPARK_LOCAL_DIRS": ",".join(map(str, disks)),
        }
        self.java_options = ["-XX:-UsePerfData", f"-Djava.io.tmpdir={self.home}/tmp"]
        self.install(disks)

    def install(self, disks):
        for directory in ("tmp", "spark/conf", "spark/work"):
            (self.home / directory).mkdir(parents=True)
            (self.home / directory).chmod(0o777)
        for disk in disks:
            shutil.chown(disk, SPARK_USER)
        (self.spark_home / "jars").symlink_to(KIT / "jars")
        (self.spark_home / "RELEASE").touch()
        (self.spark_home / "conf/spark-env.sh").write_text(f"SPARK_LOCAL_DIRS={self.environment['SPARK_LOCAL_DIRS']}\n")
        conf = {
            "master": f"spark://{self.options.master}:7077",
            "authenticate": "true",
            "authenticate.secret": (KIT / "secret").read_text().strip(),
            "master.rest.enabled": "false",
            "ui.enabled": "false",
            "shuffle.service.enabled": "true",
            "shuffle.service.db.enabled": "false",
            "cores.max": CORES * len(self.options.workers),
            "scheduler.minRegisteredResourcesRatio": 1,
            "executor.cores": CORES,
            "executor.memory": f"{HEAP_MB}m",
            "executor.extraClassPath": KIT / "foreflow-spark.jar",
            "executor.extraJavaOptions": " ".join([f"-Xms{HEAP_MB}m", "-XX:+AlwaysPreTouch", *self.java_options]),
            "driver.port": 7100,
            "blockManager.port": 7400,
        }
        (self.spark_home / "conf/spark-defaults.conf").write_text("".join(f"spark.{k} {v}\n" for k, v in conf.items()))
        hosts = [{"name": name, "address": socket.gethostbyname(name), "rack": 0} for name in self.options.workers]
        (self.home / "topology.yaml").write_text(json.dumps({"uplink": "10Gbit/s", "hosts": hosts}))

    @contextmanager
    def running(self, log, user, command, **pipes):
        with open(self.home / f"{log}.log", "a") as output:
            process = subprocess.Popen(
                ["setpriv", *user, "--regid=nogroup", "--clear-groups", *map(str, command)],
                cwd=self.home / "tmp",
                env=self.environment,
                start_new_session=True,
                text=True,
                **{"stdin": subprocess.DEVNULL, "stdout": output, "stderr": output} | pipes,
            )
        try:
            yield process
        finally:
            if process.poll() is None:
                os.killpg(process.pid, signal.SIGTERM)
                process.wait()

    def spark(self, log, arguments, **pipes):
        opens = [f"--add-opens=java.base/{package}=ALL-UNNAMED" for package in OPENED_PACKAGES]
        java = [KIT / "java/bin/java", "-Xmx1g", f"-Duser.home={self.home}/tmp", *self.java_options, *opens]
        java += ["-Dio.netty.tryReflectionSetAccessible=true", "-cp", f"{self.spark_home}/conf:{self.spark_home}/jars/*"]
        return self.running(log, AS_SPARK, java + arguments, **pipes)

    def spark_master(self):
        return self.spark("master", ["org.apache.spark.deploy.master.Master", "--host", self.options.name])

    def spark_worker(self):
        worker = [f"-Dspark.shuffle.service.port={SERVICE_PORT}", "org.apache.spark.deploy.worker.Worker"]
        offer = ["--host", self.options.name, "--port", 7078, "--cores", 4 * CORES, "--memory", f"{4 * HEAP_MB}m"]
        return self.spark("worker", [*worker, *offer, f"spark://{self.options.master}:7077"])

    def driver(self, job, run):
        port = SERVICE_PORT if run.contender.kind == "direct" else AGENT_PORT
        settings = run.work.conf | {"spark.shuffle.service.port": port}
        conf = [f"--conf={key}={value}" for key, value in settings.items()]
        main = ["--class", "io.foreflow.lab.spark.realkernel.BenchmarkDriver", KIT / "foreflow-spark.jar"]
        arguments = ["org.apache.spark.deploy.SparkSubmit", *conf, *main, job, self.options.limit]
        return self.spark("driver", arguments, stdin=subprocess.PIPE, stdout=subprocess.PIPE)

    def controller(self, contender):
        master = self.options.master
        replica = {"id": 0, "peers": [f"{master}:7601"], "directory": f"tmp/controller-{time.time_ns()}"}
        settings = {"listen": "0.0.0.0:7600", "replica": replica}
        return self.foreflow(contender, "controller", "controller0", AS_SPARK, settings)

    def agent(self, contender):
        host = self.options.workers.index(self.options.name)
        settings = {
            "host": host,
            "framework_conf": "spark/conf",
            "gateway": {"services": [{"port": AGENT_PORT, "listen": f"0.0.0.0:{AGENT_PORT}", "server": SERVICE_PORT}]},
            "controllers": [f"{self.options.master}:7600"] if contender.has_controller else [],
            "state": f"tmp/agent-{time.time_ns()}",
        }
        user = AS_ANOTHER_USER if self.options.another_user else AS_SPARK
        return self.foreflow(contender, "supervisor", f"agent{host}", user, settings)

    def foreflow(self, contender, command, node, user, settings):
        files = {"authority": "authority.pem", "certificate": f"{node}.pem", "key": f"{node}.key"}
        tls = {key: shutil.copyfile(KIT / "certs" / name, self.home / name).name for key, name in files.items()}
        config = self.home / f"{command}.yaml"
        config.write_text(json.dumps(settings | {"topology": "topology.yaml", "status": f"0.0.0.0:{STATUS_PORT}", "tls": tls}))
        return self.running(command, user, [KIT / contender.build / "foreflow", command, "--config", config])

    def status(self, path):
        """What this machine's agent or controller answers, or None unless it is up and content."""
        context = ssl.create_default_context(cafile=KIT / "certs/authority.pem")
        context.check_hostname = False
        context.load_cert_chain(KIT / "certs/operator0.pem", KIT / "certs/operator0.key")
        connection = HTTPSConnection("127.0.0.1", STATUS_PORT, timeout=5, context=context)
        try:
            connection.request("GET", path)
            response = connection.getresponse()
            return response.read().decode() if response.status == 200 else None
        except OSError:
            return None
        finally:
            connection.close()
