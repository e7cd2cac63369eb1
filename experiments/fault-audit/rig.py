#!/usr/bin/env python3
"""usage: rig.py OUT STORY SEED ARCHIVE [OLD_ARCHIVE], as root. Runs real Spark under faults, and keeps the record in OUT."""
import functools
import itertools
import json
import os
import random
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from cluster import CONTROLLERS, HERE, HOSTS, STATUS, Cluster, background, now_us, sh, until

NIGHT_S = 72
fault_numbers = itertools.count()


def fault(cluster, kind, nodes, strike, seconds=0, heal=lambda: None, removes_controller=False):
    number, began = next(fault_numbers), now_us()
    strike()
    cluster.note("fault_began", fault=number, kind=kind, target=nodes[0], nodes=nodes, from_us=began, removes_controller=removes_controller)
    time.sleep(seconds)
    cluster.note("fault_ended", fault=number)
    heal()


def strike_host(cluster, n, kind, seconds):
    supervisor, agent = cluster.running[f"supervisor{n}"], [f"agent{n}"]
    if kind == "kill":
        fault(cluster, kind, agent, lambda: os.kill(cluster.agent_pid(n), signal.SIGKILL))
    elif kind == "pause":
        fault(cluster, kind, agent, lambda: os.kill(cluster.agent_pid(n), signal.SIGSTOP), 2)
    elif kind == "drain":
        fault(cluster, kind, agent, lambda: cluster.agents(f"drain --host worker{n} --gap 0s"))
    elif kind == "modes":
        for mode in "pass-through", "observe", "active":
            cluster.agents(f"mode {mode} --host worker{n}")
    elif kind == "pause_supervisor":
        fault(cluster, kind, [f"supervisor{n}"], lambda: supervisor.send_signal(signal.SIGSTOP), 3 * seconds, lambda: supervisor.send_signal(signal.SIGCONT))
    else:
        fault(cluster, "kill_supervisor", agent, supervisor.kill, 0.2, lambda: cluster.supervisor(n))


def strike_controllers(cluster, kind, seconds):
    until(lambda: all(cluster.get(name + ":7602/health") for name in CONTROLLERS))
    leader = until(lambda: (n := cluster.leader()) is not None and [n])
    victims = range(3) if kind.endswith("_all") else leader
    each = lambda act: lambda: [act(n) for n in victims]
    process = lambda n: cluster.running[f"controller{n}"]
    kind = kind.removesuffix("_all")
    strike, heal = {
        "kill": (lambda n: process(n).kill(), lambda n: (process(n).wait(), cluster.controller(n))),
        "wipe": (lambda n: process(n).kill(), lambda n: (process(n).wait(), sh(f"rm -r state/controller{n}"), cluster.controller(n))),
        "pause": (lambda n: process(n).send_signal(signal.SIGSTOP), lambda n: process(n).send_signal(signal.SIGCONT)),
        "isolate": (lambda n: sh(f"ip link set ctl{n} nomaster"), lambda n: sh(f"ip link set ctl{n} master switch")),
    }[kind]
    fault(cluster, kind, [f"controller{n}" for n in victims], each(strike), seconds, each(heal), removes_controller=True)


def load(cluster, going, first="middle", **second):
    """Two lines of applications. The second fetches to disk, and has two executors on each host."""
    def line(name, jobs, **settings):
        while going():
            cluster.application(name, jobs, **settings)
    cluster.watch()
    return [background(line, "memory", ["small", "large", "sql", "middle", "small", "sql", "large"]),
            background(lambda: line("streams", [first, "large", "small", "sql"],
                                    **{"executor.cores": 1, "network.maxRemoteBlockSizeFetchToMem": "200k", **second}))]


def short_load(cluster, going):
    """Short applications, whose new executors each make the call that Spark never repeats."""
    def line(name):
        while going():
            cluster.application(name, [name], **{"executor.cores": 1})
    cluster.watch()
    return [background(line, name) for name in ("small", "large")]


def report(cluster):
    cluster.agents("status --all")
    for host in HOSTS:
        Path(f"logs/{host}.metrics").write_text(cluster.get(host + ":7612/metrics") or "")


def faults(archive, disk, variant):
    settings = {"marks": ["marks: paths-and-classes\n", "relay: {from_hosts: 2}\n"], "bounded": ["", "scheduler: {memory: 24MB}\n"]}
    cluster = Cluster(archive, disk, *settings.get(variant, []))
    end = time.time() + 240
    going = lambda: time.time() < end
    spills = {"shuffle.sort.bypassMergeThreshold": 0, "shuffle.spill.numElementsForceSpillThreshold": 800} if variant in ("scarce", "spills") else {}
    if variant == "marks":
        background(cluster.sniff)
    elif variant == "cached":
        cluster.evicting = lambda: (end - time.time()) % 60 < 3
    elif variant == "scarce":
        cluster.evicting = lambda: False
        cluster.start("squeeze", f"{sys.executable} {HERE}/squeeze.py 900 900 4500")
    elif variant == "spills":
        background(cluster.evict_spills)
    lines = load(cluster, going, "slow" if variant == "spills" else "middle", **spills)
    time.sleep(20)

    def host(n, dice):
        # Three failures in 30 s give way to plain forwarding, which would test less.
        kinds = ["kill", "pause", "drain", "kill_supervisor", "pause_supervisor", "modes", "kill"]
        time.sleep(dice.uniform(0, 20))
        for kind in itertools.takewhile(lambda _: going(), itertools.cycle(dice.sample(kinds, len(kinds)))):
            strike_host(cluster, n, kind, dice.uniform(1, 4))
            time.sleep(dice.uniform(16, 30))

    def grow_and_shrink():
        hosts = Path("etc/topology.yaml").read_text()
        for retired in "false", "true":
            time.sleep(60)
            Path("topology.next").write_text(hosts + f"  - {{name: worker4, address: 192.0.2.30, rack: 2, retired: {retired}}}\n")
            os.rename("topology.next", "etc/topology.yaml")
            cluster.note("topology_changed")

    background(grow_and_shrink)
    lines += [background(host, n, random.Random(random.random())) for n in range(4)]
    kinds = ["kill", "pause", "isolate", "wipe", "pause_all", "pause", "isolate_all", "kill_all"]
    for kind in itertools.takewhile(lambda _: going(), itertools.cycle(random.sample(kinds, len(kinds)))):
        strike_controllers(cluster, kind, random.uniform(0.3, 3))
        time.sleep(random.uniform(2, 6))
    [line.join() for line in lines]
    report(cluster)
    time.sleep(10)
    cluster.note("idle")
    for n, kind in enumerate(["kill", "pause", "drain", "kill_supervisor"]):
        strike_host(cluster, n, kind, 0)
        time.sleep(4)


def restarts(archive, disk):
    """Short applications under every kind of planned restart, and the deaths of supervisors."""
    cluster = Cluster(archive, disk)
    end = time.time() + 240
    going = lambda: time.time() < end

    def host(n, dice):
        kinds = ["kill_supervisor", "stop_supervisor", "drain", "upgrade"]
        for kind in itertools.takewhile(lambda _: going(), itertools.cycle(dice.sample(kinds, len(kinds)))):
            time.sleep(dice.uniform(8, 20))
            supervisor = cluster.running[f"supervisor{n}"]
            if kind == "upgrade":
                cluster.install(archive, f"version{next(fault_numbers)}")
                strike_host(cluster, n, "drain", 0)
            elif kind == "stop_supervisor":
                fault(cluster, "kill_supervisor", [f"agent{n}"], lambda: (supervisor.terminate(), supervisor.wait()), 2, lambda: cluster.supervisor(n))
            else:
                strike_host(cluster, n, kind, 0)

    lines = short_load(cluster, going) + [background(host, n, random.Random(random.random())) for n in range(4)]
    [line.join() for line in lines]
    report(cluster)


def nights(archive, disk):
    """Extract, transform and publish run in a chain each night, and audit beside them."""
    cluster = Cluster(archive, disk, controller=f"jobs: {{sources: ['http://master:8080/json/'], nights: {{period: {NIGHT_S}s}}}}\n")
    cluster.watch()
    small = {"cores.max": 4, "executor.cores": 1}

    def ask(why):
        until(lambda: cluster.leader() is not None)
        for page in "forecast", "jobs", "night?back=0", "night?back=1":
            answer = cluster.get(f"ctl{cluster.leader()}.example.com:7602/api/{page}")
            cluster.note("asked", why=why, page=page, answer=answer and json.loads(answer))
        print("==", why)
        for command in "forecast", "jobs", "night":
            cluster.controllers(command)

    def chain(night):
        for name, jobs in ("extract", ["middle"]), ("transform", ["large"]), ("publish", ["small"]):
            cluster.application(f"{name}-2027-01-{night + 10}", jobs, **small)

    for night in range(5):
        time.sleep(NIGHT_S - time.time() % NIGHT_S + 1)
        lines = [background(chain, night), background(lambda: cluster.application(f"audit-{night + 20270110}", ["small"], **small))]
        time.sleep(random.uniform(8, 22))
        if night:
            strike_controllers(cluster, ["kill", "wipe", "pause", "kill"][night - 1], 1)
            time.sleep(3)
        ask(f"during night {night}")
        if night == 3:
            Path("logs/page.log").write_text(photograph(cluster))
        [line.join() for line in lines]
        time.sleep(3)
        strike_controllers(cluster, "kill_all" if night == 2 else "kill", 0.5)
        ask(f"after night {night}")
    cluster.controllers("night --back 2 --all")
    for name in "transform*", "*":
        cluster.controllers(f"jobs --forget '{name}'")
        time.sleep(5)
        ask(f"forgot {name}")
        strike_controllers(cluster, "kill_all", 0.5)
        until(lambda: cluster.leader() is not None)
        time.sleep(5)
        ask(f"restarted after forgetting {name}")


def photograph(cluster):
    """Chromium gets the leader's page through a loopback port that adds the operator's certificate."""
    from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
    leader = f"ctl{cluster.leader()}.example.com:7602"

    class Page(BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(200)
            self.send_header("Content-Type", {".js": "text/javascript", ".css": "text/css"}.get(Path(self.path).suffix, "text/html") + "; charset=utf-8")
            self.end_headers()
            self.wfile.write((cluster.get(leader + self.path) or "").encode())

    background(ThreadingHTTPServer(("127.0.0.1", 8000), Page).serve_forever)
    return subprocess.getoutput("timeout 30 chromium --headless --no-sandbox --disable-background-networking --user-data-dir=browser "
                                "--virtual-time-budget=2500 --window-size=1300,1500 --screenshot=logs/page.png http://127.0.0.1:8000/")


def upgrade(archive, disk, old, load=load):
    """Installs the old archive by its own examples, and follows its manual's upgrade under load."""
    cluster = Cluster(old, disk)
    done = []
    lines = load(cluster, lambda: not done)

    def manual(version):
        for node in "worker0:7612", f"ctl{cluster.leader()}.example.com:7602":
            for page in "metrics", "api/status", "api/plan", "api/shuffles":
                Path(f"logs/{version}-{node[:3]}-{page.split('/')[-1]}").write_text(cluster.get(f"{node}/{page}") or "")
        cluster.command("doctor --config etc/agent0.yaml", "ip netns exec worker0")
        cluster.command(f"replica list --peers {STATUS.replace('7602', '7601')} --certs etc")
        cluster.command("certs etc/topology.yaml --out etc")
        cluster.controllers("explain app")

    time.sleep(50)
    manual("old")
    cluster.install(archive, "second")
    cluster.command("doctor --config etc/agent0.yaml", "ip netns exec worker0")
    cluster.agents("status --all")
    fault(cluster, "drain_under_old_supervisor", [f"agent{n}" for n in range(4)], lambda: cluster.agents("drain --all"))
    for n in random.sample(range(3), 3):
        process = cluster.running[f"controller{n}"]
        fault(cluster, "restart", [f"controller{n}"], lambda: (process.terminate(), process.wait()), 0, lambda: cluster.controller(n))
        until(lambda: cluster.get(f"ctl{n}.example.com:7602/health"))
        time.sleep(5)
    for n in range(4):
        process = cluster.running[f"supervisor{n}"]
        fault(cluster, "restart_old_supervisor", [f"agent{n}"], lambda: (process.terminate(), process.wait()), 0, lambda: cluster.supervisor(n))
        time.sleep(10)
    strike_controllers(cluster, "kill_all", 1)
    time.sleep(15)
    manual("new")
    done.append(True)
    [line.join() for line in lines]
    report(cluster)


if __name__ == "__main__":
    if os.getpid() != 1:
        with tempfile.TemporaryDirectory() as disk:
            sys.exit(subprocess.call("unshare --net --pid --fork --mount-proc --kill-child".split() + [sys.executable, *sys.argv], env={**os.environ, "AUDIT_DISK": disk}))
    out, story, seed, *archives = sys.argv[1:]
    out, archives, disk = Path(out).resolve(), [Path(archive).resolve() for archive in archives], os.environ["AUDIT_DISK"]
    random.seed(seed)
    sh(f"mkdir -p {out} {disk}/memory && mount -t tmpfs none {disk}/memory")
    os.chdir(f"{disk}/memory")
    try:
        stories = {variant: functools.partial(faults, variant=variant) for variant in ("faults", "marks", "cached", "bounded", "scarce", "spills")}
        stories |= {"nights": nights, "restarts": restarts, "upgrade": upgrade, "upgrade-short": functools.partial(upgrade, load=short_load)}
        stories[story](archives[0], disk, *archives[1:])
    finally:
        sh(f"cp -r history records logs {out}; cat spark?/work/*/*/stderr | grep -E 'WARN|ERROR|Retrying' >{out}/logs/executors.log || true")
