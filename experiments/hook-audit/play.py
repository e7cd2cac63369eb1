#!/usr/bin/env python3
"""usage: play.py OUT ARCHIVE KEY[=VALUE]..., as root. Strikes a hooked cluster under load, and keeps the record in OUT."""
import glob
import itertools
import os
import random
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from hooked import CONTROLLERS, LIGHT, Hooked, background, now_us, sh, until

numbers = itertools.count()


class Play:
    def __init__(self, cluster):
        self.cluster, self.options, self.running = cluster, cluster.options, cluster.running
        self.real = "spark" in self.options

    def fault(self, kind, nodes, strike, seconds=0, heal=lambda: None, **fields):
        number, began = next(numbers), now_us()
        strike()
        self.cluster.note("fault_began", fault=number, kind=kind, target=nodes[0], nodes=nodes, from_us=began, **fields)
        time.sleep(seconds)
        self.cluster.note("fault_ended", fault=number)
        heal()

    def stop(self, kind, names, seconds, start=None, **fields):
        """Pauses processes, or ends and starts them."""
        processes = [self.running[name] for name in names]
        send = lambda number: lambda: [process.send_signal(number) for process in processes]
        if kind == "pause":
            self.fault(kind, names, send(signal.SIGSTOP), seconds, send(signal.SIGCONT), **fields)
        else:
            self.fault(kind, names, send(signal.SIGTERM if kind == "term" else signal.SIGKILL), seconds,
                       lambda: ([process.wait() for process in processes], start()), **fields)

    def server(self, n, port=7337):
        if self.real:
            service = "" if "executors" in self.options else f"{self.cluster.hook[n]} -Dspark.shuffle.service.enabled=true"
            self.cluster.spark(f"server{n}:{port}", n, f"{service} org.apache.spark.deploy.worker.Worker -h worker{n} -c 4 -m 8g "
                               f"-d $PWD/spark{n}/work spark://master:7077")
        else:
            self.cluster.spark(f"server{n}:{port}", n, f"{self.cluster.hook[n]} Server server{n}:{port} {port}")

    def strike_host(self, n, kind, dice):
        cluster, agent, port, seconds = self.cluster, [f"agent{n}"], 7337 if self.real else dice.choice([7337, 7338]), dice.uniform(0.5, 4)
        kind, _, length = kind.partition(":")
        seconds = float(length or seconds)
        patience = time.time() + 20
        while cluster.hooked and not (held := cluster.status(n).get("held_requests")) and time.time() < patience:
            time.sleep(0.05)
        cluster.note("striking", held=cluster.hooked and held)
        if kind in ("kill", "pause", "term"):
            self.stop(kind, agent, seconds, lambda: cluster.agent(n))
        elif kind == "isolate":
            route = lambda verb: lambda: sh(f"ip -n worker{n} route {verb} blackhole 192.0.2.96/28")
            self.fault(kind, agent, route("add"), seconds, route("del"))
        elif kind == "mode":
            mode = lambda name: lambda: cluster.agents(f"mode {name} --host worker{n}")
            self.fault(kind, agent, mode(dice.choice(["observe", "pass-through"])), seconds, mode("active"))
        elif kind in ("kill_server", "pause_server"):
            self.stop(kind.split("_")[0], [f"server{n}:{port}"], seconds, lambda: self.server(n, port))
        elif kind == "cut_clients":
            rule = lambda verb: lambda: sh(f"ip -n worker{n} rule {verb} ipproto tcp sport {port} blackhole")
            self.fault(kind, [f"server{n}:{port}"], rule("add"), seconds, rule("del"))
        elif kind == "kill_amid_hang":
            hang = background(self.strike_host, n, f"hang:{seconds}", random.Random(dice.random()))
            time.sleep(3)
            self.stop("kill", agent, 0, lambda: cluster.agent(n))
            hang.join()
        elif kind == "delete":
            files = glob.glob(f"{cluster.disk}/{n}?/mnt/local/*/executor-{dice.randrange(6)}/*/*/shuffle*.[di]*[ax]")
            self.fault(kind, [f"worker{n}"], lambda: sh("rm -f " + " ".join(files)), shuffles=[int(Path(file).name.split("_")[1]) for file in files])
        elif kind == "hang":
            d = dice.randrange(2)
            self.fault(kind, [f"worker{n}"], lambda: cluster.signal_disk(n, d, signal.SIGSTOP), seconds,
                       lambda: cluster.signal_disk(n, d, signal.SIGCONT), disk=d)
        else:
            command = {"remove_door": f"rm -rf run/{n}", "replace_door": f"mv run/{n} run/old{now_us()} && mkdir run/{n}",
                       "copy_door": f"cp -a run/{n} run/new{n} && rm -rf run/{n} && mv run/new{n} run/{n}"}[kind]
            self.fault(kind, [f"door{n}"], lambda: subprocess.call(command, shell=True))

    def strike_controllers(self, _, kind, dice):
        cluster, seconds = self.cluster, dice.uniform(0.3, 3)
        until(lambda: all(cluster.get(name + ":7602/health") for name in CONTROLLERS))
        leader = until(lambda: (n := cluster.leader()) is not None and [n])
        kind, _, whom = kind.partition("_")
        victims = {"": leader, "follower": [(leader[0] + 1) % 3]}.get(whom, range(3))
        names = [f"controller{n}" for n in victims]
        each = lambda command: lambda: [sh(command.format(n=n)) for n in victims]
        if kind == "rewind":
            # A backup of paused processes is what a disk would hold after a power cut.
            self.fault("pause", names, lambda: [self.running[name].send_signal(signal.SIGSTOP) for name in names], 0, lambda: (
                each("cp -a state/controller{n} state/backup{n}")(), [self.running[name].send_signal(signal.SIGCONT) for name in names]))
            time.sleep(6)
        if whom == "unseen":
            # The agent that could show the loss is out of reach when the next leader takes office.
            background(self.strike_host, 0, "isolate:25", random.Random(0))
            time.sleep(2)
        if kind == "isolate":
            self.fault(kind, names, each("ip link set ctl{n} nomaster"), seconds, each("ip link set ctl{n} master switch"))
        else:
            restore = {"wipe": "rm -r state/controller{n}", "rewind": "rm -r state/controller{n} && mv state/backup{n} state/controller{n}"}
            self.stop(kind, names, seconds, lambda: (each(restore.get(kind, "true"))(), [cluster.controller(n) for n in victims]))

    def load(self, going):
        cluster = self.cluster
        if not self.real:
            for n, port in itertools.product(range(2), (7337, 7338)):
                self.server(n, port)
            lines = [cluster.spark(f"fetchers{n}", 1 - n, f"Fetchers {n} {' '.join(cluster.disks(n))}") for n in range(2)]
            until(lambda: subprocess.getoutput("grep -ls '\"got\"' records/fetchers*").count("jsonl") == 2, int(self.options.get("patience", 200)))
            return [background(lambda line: cluster.note("application_exited", name="fetchers", status=line.wait()), line) for line in lines]
        cluster.spark("master", None, "org.apache.spark.deploy.master.Master -h master")
        self.server(0), self.server(1)
        until(lambda: os.path.exists("logs/master.log") and Path("logs/master.log").read_text().count("Registering worker") >= 2)
        background(cluster.evict)
        settings = {"shuffle.compress": "true", "cores.max": 4}
        if "timeout" in self.options:
            settings |= {"executor.heartbeatInterval": "2s", "storage.blockManagerHeartbeatTimeoutMs": "120s", "network.timeoutInterval": "5s",
                         "rpc.askTimeout": "120s", "rpc.io.connectionTimeout": "120s"}
        if "executors" in self.options:
            settings |= {"shuffle.service.enabled": "false", "executor.extraJavaOptions": f"{LIGHT} {cluster.hook[0].replace('/run/0', '/mine')}"}

        def line(name, jobs):
            while going():
                cluster.application(name, jobs, **settings)
        return [background(line, "first", ["middle", "sql", "large", "sql"]), background(line, "second", ["sql", "small", "middle"])]

    def run(self):
        end = [float("inf")]
        going = lambda: time.time() < end[0]
        lines = self.load(going)
        end[0] = time.time() + int(self.options.get("seconds", 180))

        def strikes(strike, n, key):
            dice, kinds = random.Random(f"{self.options.get('seed')}{key}{n}"), self.options[key].split(",")
            for kind in itertools.takewhile(lambda _: going(), itertools.cycle(kinds[n:] + kinds[:n])):
                time.sleep(dice.uniform(3, 8))
                strike(n, kind, dice)
            self.cluster.note("strikes_ended")

        strikers = [background(strikes, self.strike_host, n, "hosts") for n in range(2) if "hosts" in self.options]
        strikers += [background(strikes, self.strike_controllers, 0, "controllers")] if "controllers" in self.options else []
        until(lambda: not going(), 3600)
        [striker.join() for striker in strikers]
        self.cluster.note("calm", strikers=len(strikers))
        time.sleep(10)
        sh("touch stop")
        patience = time.time() + 240
        [line.join(max(0, patience - time.time())) for line in lines]
        time.sleep(5)
        agents = [f"/proc/{process.pid}/fd" for name, process in self.running.items() if name.startswith("agent")]
        deleted = subprocess.getoutput(f"find {' '.join(agents)} -lname '*shuffle_*(deleted)'").count("/proc/") if agents else 0
        failed = [path for n in range(2) for path in self.cluster.disks(n) if subprocess.call(f"touch {path}/test && sync {path}/test", shell=True)]
        self.cluster.note("idle", failed_disks=failed, deleted_files_open=deleted, stuck=sum(line.is_alive() for line in lines),
                          servers=0 if "executors" in self.options else 1 if self.real or "load" in self.options else 2,
                          dead=[name for name, process in self.running.items() if process.poll() is not None and not name.startswith(("driver", "fetchers"))])
        time.sleep(2)


def main(cluster_type, play_type):
    if os.getpid() != 1:
        with tempfile.TemporaryDirectory() as disk:
            sys.exit(subprocess.call("unshare --net --pid --fork --mount-proc".split() + [sys.executable, *sys.argv], env={**os.environ, "AUDIT_DISK": disk}))
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    out, archive, disk = Path(sys.argv[1]).resolve(), Path(sys.argv[2]).resolve(), os.environ["AUDIT_DISK"]
    # This namespace's copies of other people's slow disks would keep those from being taken down.
    sh("awk '$1 ~ /loop|spindle/ || $2 ~ /fuse$/ {print $2}' /proc/mounts | xargs -r umount --lazy")
    sh(f"mkdir -p {out} {disk}/memory && mount -t tmpfs -o mode=755 none {disk}/memory && mount -t tmpfs none /dev/shm")
    os.chdir(f"{disk}/memory")
    cluster = cluster_type(archive, disk, dict(argument.partition("=")[::2] for argument in sys.argv[3:]))
    try:
        cluster.begin()
        play_type(cluster).run()
    finally:
        subprocess.call(f"cp -r history records logs {out}; cat spark?/work/*/*/stderr 2>&1 | grep -E 'WARN|ERROR|Retrying|foreflow' >{out}/logs/executors.log", shell=True)
        cluster.end()


if __name__ == "__main__":
    main(Hooked, Play)
