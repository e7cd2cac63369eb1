"""A standalone Spark cluster's programs on one host."""

import socket
import subprocess

from class_archive import ARCHIVED_PATH, USE_ARCHIVE
from programs import KIT, WORKLOAD, await_true, is_listening

MASTER_PORT, SERVICE_PORT, EXECUTOR_PORT = 7077, 7337, 7400
DRIVER_MB_PER_WORKER = 128


def cluster(programs, run, directories, agents):
    """Spark under the resource manager that the run's contender has."""
    from yarn import Yarn  # It builds on this module.
    return (Yarn if run.contender.is_on_yarn else Spark)(programs, run, directories, agents)


class Spark:
    def __init__(self, programs, run, directories, agents):
        self.programs = programs
        self.agents = agents
        # Half of a driver's processor time would go to the second compiler, for code that a night hardly repeats.
        self.driver_options = ["-XX:TieredStopAtLevel=1"] if run.work.is_site else []
        options = programs.options
        self.name = options.name
        self.url = f"spark://{options.master}:{MASTER_PORT}"
        self.conf = programs.directory("spark/conf")
        home = self.conf.parent
        programs.directory("spark/work")
        (home / "jars").symlink_to(KIT / "jars")
        (home / "RELEASE").touch()
        local = ",".join(map(str, directories))
        (self.conf / "spark-env.sh").write_text(f"SPARK_LOCAL_DIRS={local}\n")
        programs.environment |= {
            "SPARK_HOME": str(home),
            "SPARK_SCALA_VERSION": "2.13",
            "SPARK_LOCAL_HOSTNAME": self.name,
            "SPARK_LOCAL_IP": socket.gethostbyname(self.name),
            "SPARK_LOCAL_DIRS": local,
        }
        # The master and the shuffle service read these too. A job that alone asked for encryption would get plain text.
        self.settings = {}
        self.write_settings({
            "spark.master": self.url,
            "spark.authenticate": "true",
            "spark.authenticate.secret": (KIT / "secret").read_text().strip(),
            "spark.master.rest.enabled": "false",
            "spark.ui.enabled": "false",
            "spark.shuffle.service.enabled": "true",
            "spark.shuffle.service.db.enabled": "false",
            "spark.scheduler.minRegisteredResourcesRatio": 1,
            "spark.executor.extraClassPath": ":".join(map(str, ARCHIVED_PATH)),
            # Drivers start together, and Spark tries no other port if another has begun to listen on its own.
            "spark.driver.blockManager.port": 0,
            "spark.blockManager.port": EXECUTOR_PORT,
        } | run.settings("spark."))
        self.has_service = self.settings["spark.shuffle.service.enabled"] == "true"

    def write_settings(self, more):
        self.settings |= more
        (self.conf / "spark-defaults.conf").write_text("".join(f"{k} {v}\n" for k, v in self.settings.items()))

    def java(self, log, arguments, heap_mb=1024, **pipes):
        arguments = [*USE_ARCHIVE, "-Dio.netty.tryReflectionSetAccessible=true", *arguments]
        return self.programs.java(log, heap_mb, [*ARCHIVED_PATH, self.conf], arguments, **pipes)

    def master(self):
        return self.java("master", ["org.apache.spark.deploy.master.Master", "--host", self.name])

    def await_master(self):
        await_true(lambda: is_listening(self.name, MASTER_PORT), "Spark's master")

    def worker(self, slots):
        server = self.agents.server_options() if self.has_service else []
        offer = ["--host", self.name, "--port", 7078, "--cores", slots, "--memory", "64g"]
        return self.java("worker", [*server, "org.apache.spark.deploy.worker.Worker", *offer, self.url])

    def await_worker(self):
        await_true(lambda: self.programs.has_logged("worker", "Successfully registered with master"), "Spark's worker")

    def placement(self, name, executor):
        """The settings that give an application its executors on every worker."""
        return {"spark.cores.max": executor.cores * executor.count * len(self.programs.options.workers)}

    def driver(self, name, executor, main, arguments):
        """An application with its executors on every worker. It talks through its standard input and output."""
        java = [f"-Xms{executor.heap_mb}m", "-XX:+AlwaysPreTouch", *USE_ARCHIVE, *self.programs.java_options]
        if not self.has_service:
            java += self.agents.hook_options()
        settings = self.placement(name, executor) | {
            "spark.app.name": name,
            "spark.executor.cores": executor.cores,
            "spark.executor.memory": f"{executor.heap_mb}m",
            "spark.executor.extraJavaOptions": " ".join(java),
        }
        conf = [f"--conf={key}={value}" for key, value in settings.items()]
        submit = [*self.driver_options, "org.apache.spark.deploy.SparkSubmit", *conf]
        submit += ["--class", f"io.foreflow.lab.spark.{main}", WORKLOAD]
        heap_mb = max(1024, DRIVER_MB_PER_WORKER * len(self.programs.options.workers))
        return self.java("driver-" + name, submit + arguments, heap_mb, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
