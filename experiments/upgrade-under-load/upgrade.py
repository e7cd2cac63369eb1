#!/usr/bin/env python3
"""usage: upgrade.py OUT OLD_ARCHIVE NEW_ARCHIVE, as root. Upgrades 0.2.0 by the manual's steps while Spark jobs run."""
import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import threading
from contextlib import suppress
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
sys.path += [str(ROOT / "experiments/fault-audit"), str(ROOT / "lab/real-kernel")]
from check import Audit, read
from cluster import CONTROLLERS, HOSTS, Cluster, background, sh, until
from memory import descendants

LIMIT_S = 900
# Each host has its own /run/foreflow, so that no setting has to name the hooks' directory.
ON_HOST = """#!/bin/sh
exec ip netns exec "$1" sh -c 'mount --bind "/run/$1" /run && shift && exec "$@"' sh "$@"
"""


class Site(Cluster):
    def __init__(self, archive, disk):
        Path("on").write_text(ON_HOST)
        sh(f"chmod +x on && mount -t tmpfs none /run && cd /run && mkdir {' '.join(HOSTS)}")
        super().__init__(archive, disk, controller="jobs: {sources: ['http://master:8080/json/']}\n")

    def start(self, name, command):
        return super().start(name, command.replace("ip netns exec worker", "./on worker"))

    def stop(self, name):
        """As systemd stops a unit: every process of it. 0.2.0's agent would outlive its supervisor."""
        unit = [self.running[name].pid, *descendants(self.running[name].pid)]
        for pid in unit:
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGTERM)
        self.running[name].wait()
        for orphan in unit[1:]:
            with suppress(ChildProcessError):
                os.waitpid(orphan, 0)

    def status(self, host):
        return json.loads(self.get(host + ":7612/api/status") or "{}")

    def runs(self):
        leader, = until(lambda: (n := self.leader()) is not None and [n])
        return set(re.findall(r"(?m)^  start_millis: (\d+)", self.get(f"ctl{leader}.example.com:7602/api/runs.txt") or ""))

    def doctor(self, n):
        return self.command(f"doctor --config etc/agent{n}.yaml", f"./on worker{n}")


class Load:
    """A line of short applications, whose executors keep registering, and one of long ones, which outlast the steps."""

    def __init__(self, site):
        self.site, self.is_over, self.ended = site, threading.Event(), {"short": 0, "long": 0}
        self.lines = [background(self.line, "short", ["small"]), background(self.line, "long", ["middle", "sql", "small"] * 2)]
        background(site.evict)

    def line(self, name, jobs):
        while not self.is_over.is_set():
            self.site.application(name, jobs, **{"cores.max": 4, "executor.cores": 1})
            self.ended[name] += 1

    def await_those_that_run(self):
        before = dict(self.ended)
        until(lambda: all(self.ended[name] > before[name] for name in before), LIMIT_S)

    def finish(self):
        self.is_over.set()
        for line in self.lines:
            line.join()


def delete(pattern, file):
    text, count = re.subn(pattern, "", Path(file).read_text(), flags=re.MULTILINE)
    assert count == 1, file
    Path(file).write_text(text)


def upgrade(site, load, archive):
    """The steps of "Upgrading from 0.2.0" in the manual."""
    print("1. Send new jobs straight to the shuffle service")
    site.port = site.server_port
    for n in range(4):
        delete(r"^spark.shuffle.service.port .*\n", f"spark{n}/conf/spark-defaults.conf")
    print("2. Wait until the older applications have ended")
    load.await_those_that_run()
    maps = len(read("records")["map_output"])
    until(lambda: len(read("records")["map_output"]) > maps, LIMIT_S)
    print("3. Replace the agents")
    site.install(archive, "second")
    for n in range(4):
        delete(r"^gateway:\n( .*\n)+", f"etc/agent{n}.yaml")
        site.stop(f"supervisor{n}")
        sh(f"mkdir /run/worker{n}/foreflow")
        site.start(f"agent{n}", f"./on worker{n} $PWD/foreflow/foreflow agent --config etc/agent{n}.yaml")
        until(lambda: "hooks" in site.status(f"worker{n}"))
    print("4. Load the hook")
    option = subprocess.check_output([Path.cwd() / "foreflow/foreflow", "hook"], text=True).strip()
    for n in range(4):
        with open(f"spark{n}/conf/spark-env.sh", "a") as script:
            print(f'SPARK_WORKER_OPTS="$SPARK_WORKER_OPTS {option}"', file=script)
        assert site.command(f"hook --attach {site.running[f'worker{n}'].pid}", f"./on worker{n}") == 0
    assert site.doctor(0) != 0
    print("5. Replace the controllers")
    for n, name in enumerate(CONTROLLERS):
        site.stop(f"controller{n}")
        site.controller(n)
        until(lambda: site.get(name + ":7602/health"))


class JobsAudit(Audit):
    """Its other judges know only the proxy's history."""
    durability = epochs = leases = fallback = recovery = ports = runs = lambda self: None


def main(old, new, disk):
    site = Site(old, disk)
    load = Load(site)
    load.await_those_that_run()
    assert all(site.status(host)["fetches_completed"] for host in HOSTS), "No fetch went through the proxy."
    runs = until(site.runs)
    upgrade(site, load, new)
    load.await_those_that_run()
    until(lambda: all(site.status(host).get("fetches_completed") for host in HOSTS), LIMIT_S)
    load.finish()

    audit = JobsAudit(read("records"))
    broken = [breach for breach in audit.broken if not re.fullmatch("evidence: no (acknowledged|accepted|guidance)", breach)]
    broken += [f"doctor fails on worker{n}" for n in range(4) if site.doctor(n)]
    broken += [f"{host} has lost its mode" for host in HOSTS if site.status(host)["mode"] != "active"]
    broken += [f"the run of {start} is forgotten" for start in runs - site.runs()]
    broken += [f"a fetch was retried in {log}" for log in Path().glob("spark?/work/*/*/stderr") if "Retrying fetch" in log.read_text()]
    site.agents("status --all")
    print(f"{sum(load.ended.values())} applications, {len(runs)} stored runs kept, {dict(audit.figures)}", *broken, sep="\n")
    return bool(broken)


if __name__ == "__main__":
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    if os.getpid() != 1:
        with tempfile.TemporaryDirectory() as disk:
            apart = "unshare --net --pid --fork --mount-proc --kill-child".split()
            sys.exit(subprocess.call([*apart, sys.executable, "-Bu", *sys.argv], env=os.environ | {"UPGRADE_DISK": disk}))
    out, old, new = (Path(argument).resolve() for argument in sys.argv[1:])
    disk = os.environ["UPGRADE_DISK"]
    sh(f"mkdir -p {out} {disk}/memory && mount -t tmpfs none {disk}/memory")
    os.chdir(f"{disk}/memory")
    try:
        sys.exit(main(old, new, disk))
    finally:
        sh(f"cp -r records logs {out}")
