"""A worker's part in each run. The steps between its meetings are those of master.py."""

import ctypes
import json
import time
from contextlib import ExitStack
from functools import partial
from pathlib import Path

from agents import Agents
from disks import Disks, difference, override
from events import Timeline
from hdfs import Hdfs
from host import Host
from meeting import Member
from memory import Ballast
from night import executors
from night_data import Tables
from processor_time import ProcessorTime
from programs import Programs, await_true, kill_group, now_ms
from routers import Routers
from samples import Sampler
from seeks import Attribution
from slow_fetches import read_agent_log
from spark import cluster
from wire import Wiretap
from works import Mishap

# For each worker. It covers what differs between contenders, such as a controller on the same machine.
ROOM_BETWEEN_RUNS_MB = 1500


def is_first(options):
    """One worker looks after each machine."""
    return not options.hosts or options.name == options.workers[0]


def serve(options, stack):
    master = Member(options.master)
    # Working them out takes room that the spindles may need.
    master.meet("answers are known")
    disks = Disks(options, stack)
    tables = None
    if options.tables_on_workers and options.first_night is not None:
        tables = Tables(options, options.workers.index(options.name), len(options.workers))
    master.meet("prepared")
    ballast = Ballast(options.allowances) if is_first(options) and not options.shared else None
    if ballast:
        stack.callback(ballast.let_go, 0)
    if not options.shared:
        # This program must not wait for the disk that it measures.
        ctypes.CDLL(None).mlockall(1)
    for number, run in enumerate(options.runs):
        # Taking memory is slow, so the ballast stays for a run that needs about as much as the last.
        if ballast and run.work.demand != options.runs[number - 1].work.demand:
            ballast.let_go(ballast.held_mb)
        programs = Programs(options, f"run{number}")
        with ExitStack() as running:
            running.callback(programs.tidy)
            take_part(run, programs, disks, ballast, master, running, number == options.first_night, tables)
        master.meet("stopped")


def slots(work):
    """A night's workers have none to spare, or Spark would start a lost worker's executors beside the others."""
    return sum(executor.cores * executor.count for executor in executors(work).values()) if work.is_night else 64


def strike(mishap, agent, servers, is_last_worker):
    """Returns the time, if this worker has lost a program for good."""
    agents = [agent] if agent else []
    lost = []
    if mishap is Mishap.AGENTS_RESTARTED and agent:
        Agents.kill(agent.process)
    elif mishap is Mishap.FOREFLOW_LOST:
        lost = agents
    elif mishap is Mishap.WORKER_LOST and is_last_worker:
        lost = agents + servers
    for server in lost:
        kill_group(server.process)
    return now_ms() if lost else None


def limit_hardware(options, disks, routers, is_timed):
    disks.limit(is_timed)
    routers.limit(is_timed)
    if options.fabric:
        options.fabric.limit_host(is_timed)


def take_part(run, programs, disks, ballast, master, running, loads_tables, tables):
    options = programs.options
    number = options.workers.index(options.name)
    site = options.conditions
    options.allowances.allow(options.name, site.hosts[number].memory_mb if site else run.work.memory_mb or 0)
    disks.prepare(run, running)
    if ballast:
        for key, value in run.settings("vm.").items():
            override(running, Path("/proc/sys", *key.split(".")), value)
    meminfo = programs.home / "meminfo"
    sampler = running.enter_context(Sampler(options, disks, meminfo))
    agents = Agents(programs, run)
    if agents.is_steering:
        running.enter_context(agents.expiring_marks())
    spark = cluster(programs, run, disks.for_spark, agents)
    hdfs = Hdfs(programs, run, disks.for_hdfs) if run.work.is_night else None
    host = Host(programs, disks, hdfs)
    routers = Routers(options.fabric, options.name)

    def start(launch, *arguments):
        return running.enter_context(host.serving(partial(launch, *arguments)))

    master.meet("masters are up")
    reporter = running.enter_context(agents.steering(routers))
    servers = [start(hdfs.data_node, agents.hook_options())] if hdfs else []
    if loads_tables:
        hdfs.await_data_node()
        master.meet("data nodes are up")
        if tables:
            tables.load(hdfs, run.work)
        master.meet("loaded")
    if hdfs:
        # An agent that had seen the disks go faster would rightly call them slow all night.
        disks.sync()
        disks.limit(is_timed=True)
    if run.contender.has_agents:
        sampler.agent = host.agent = start(agents.agent, meminfo if options.hosts else None)
    servers.append(start(spark.worker, slots(run.work)))
    spark.await_worker()
    if sampler.agent:
        await_true(lambda: agents.status("/health" if spark.has_service else "/api/status"), "the agent")
    if hdfs:
        hdfs.await_data_node()

    with Wiretap() as wire:
        master.meet("workers are up")
        master.meet("warm")
    disks.sync()
    master.meet("synced")
    limit_hardware(options, disks, routers, is_timed=True)
    if ballast and run.work.memory_mb:
        # Every run begins with the same empty cache, whatever ran before it.
        Path("/proc/sys/vm/drop_caches").write_text("1")
        ballast.hold()
        await_true(lambda: ballast.is_settled, "the memory to be taken")
    sampler.samples = []
    attribution = running.enter_context(Attribution(disks.spindles if options.attribute else []))
    before, routers_before = disks.counters(), routers.counters()
    master.meet("ready")
    master.meet("timing")
    lost_ms = None
    events = run.draw_events()
    timeline = Timeline([event for event in events if event.host == number], host.impose, host.over)
    processor = ProcessorTime(options.cores, disks.servers(), counts_kernel=is_first(options))
    with processor, timeline, routers.timeline(events) as uplink_timeline:
        if run.work.mishap:
            time.sleep(run.work.mishap_at_s)
            lost_ms = strike(run.work.mishap, sampler.agent, servers, options.name == options.workers[-1])
        master.meet("over")

    each_disk = list(map(difference, disks.counters(), before))
    own_routers = routers.measure(routers_before, uplink_timeline, reporter)
    seeks = attribution.finish()
    time.sleep(0.3)
    samples = list(sampler.samples)
    limit_hardware(options, disks, routers, is_timed=False)
    if sampler.agent and host.has_returned and not (host.is_down or host.agent_lost_ms):
        await_true(lambda: agents.status("/health" if spark.has_service else "/api/status"), "the agent to return")
    agent = json.loads(agents.status("/api/status") or "null")
    if ballast:
        ballast.let_go(ROOM_BETWEEN_RUNS_MB * len(options.allowances.workers))
    master.meet("measured", {
        "name": options.name,
        "samples": samples,
        "spindles": {name: sum(disk[name] for disk in each_disk) for name in each_disk[0]} if each_disk else {},
        "disks": each_disk,
        "routers": own_routers,
        "processor": processor.result(),
        "wire": wire,
        "agent": agent,
        "agent_log": read_agent_log(programs.home / "agent.log"),
        "seeks": seeks,
        "lost_ms": lost_ms or host.agent_lost_ms,
        "is_down": host.is_down,
        "events": timeline.happened,
    })
    master.meet("checked")
