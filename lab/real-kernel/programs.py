"""Starts one host's programs, never as root."""

import os
import shutil
import signal
import socket
import subprocess
import time
from contextlib import contextmanager, suppress
from pathlib import Path

KIT = Path(__file__).resolve().parent
WORKLOAD = KIT / "foreflow-spark.jar"
CORES = 4
SPARK_USER = "nobody"
AS_SPARK = [f"--reuid={SPARK_USER}"]
OPENED_PACKAGES = """java.lang java.lang.invoke java.lang.reflect java.io java.net java.nio java.util
    java.util.concurrent java.util.concurrent.atomic jdk.internal.ref sun.nio.ch sun.nio.cs sun.security.action
    sun.util.calendar""".split()


def now_ms():
    return round(time.time() * 1000)


def await_true(condition, what, limit_s=120):
    deadline = time.monotonic() + limit_s
    while not condition():
        if time.monotonic() > deadline:
            raise SystemExit(f"Gave up waiting for {what}.")
        time.sleep(0.1)


def is_listening(host, port):
    with socket.socket() as probe:
        return probe.connect_ex((host, port)) == 0


def on_cores(cores):
    """What to put before a command to keep it on those cores, if any are given."""
    return ["taskset", "-c", ",".join(map(str, cores))] if cores else []


def kill_group(leader):
    """Returns whether any of the group was left."""
    with suppress(ProcessLookupError):
        os.killpg(leader.pid, signal.SIGKILL)
        return True
    return False


class Programs:
    """The programs of one run on one host. Their settings and logs are in `home`, which outlasts the run."""

    def __init__(self, options, directory):
        self.options = options
        self.home = options.scratch / directory
        self.tmp = self.directory("tmp")
        self.environment = {"PATH": os.environ["PATH"], "JAVA_HOME": str(KIT / "java")}
        self.java_options = ["-XX:-UsePerfData", f"-Djava.io.tmpdir={self.tmp}", "-Duser.timezone=UTC"]

    def directory(self, name):
        directory = self.home / name
        directory.mkdir(parents=True, exist_ok=True)
        directory.chmod(0o777)
        return directory

    def name_log(self, log):
        """As the user finds it. On one machine, a host sees its own folder in the place of the whole scratch."""
        options = self.options
        own = options.scratch / options.name if options.hosts else options.scratch
        return own / self.home.name / f"{log}.log"

    def has_logged(self, log, text):
        return text in (self.home / f"{log}.log").read_text(errors="replace")

    @contextmanager
    def running(self, log, user, command, within=(), **pipes):
        """`within` is a command that runs as root, and then runs the rest."""
        cores = on_cores(self.options.cores)
        with open(self.home / f"{log}.log", "a") as output:
            process = subprocess.Popen(
                list(map(str, [*cores, *within, "setpriv", *user, "--regid=nogroup", "--clear-groups", *command])),
                cwd=self.tmp,
                env=self.environment,
                start_new_session=True,
                text=True,
                **{"stdin": subprocess.DEVNULL, "stdout": output, "stderr": output} | pipes,
            )
        try:
            yield process
        finally:
            # Nothing that a run leaves is needed, and a JVM takes seconds to end politely.
            kill_group(process)
            process.wait()
            # One that waits for a disk dies later, and keeps it from being unmounted until then.
            await_true(lambda: not kill_group(process), f"the programs of {log} to end")

    def java(self, log, heap_mb, class_path, arguments, user=AS_SPARK, **pipes):
        opens = [f"--add-opens=java.base/{package}=ALL-UNNAMED" for package in OPENED_PACKAGES]
        java = [KIT / "java/bin/java", f"-Xmx{heap_mb}m", f"-Duser.home={self.tmp}", *self.java_options, *opens]
        paths = ":".join(map(str, [*class_path, KIT / "jars/*"]))
        return self.running(log, user, [*java, "-cp", paths, *arguments], **pipes)

    def finish(self, log, program, text=None):
        """Runs a program to its end, and returns what it printed to its pipe."""
        with program as process:
            printed = process.communicate(text)[0]
        if process.returncode:
            raise SystemExit(f"See {self.name_log(log)} for why that program failed.")
        return printed

    def tidy(self):
        """Libraries unpack themselves there, and it is in memory."""
        shutil.rmtree(self.tmp, ignore_errors=True)
