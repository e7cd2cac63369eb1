"""The master's part in each run. The steps between its meetings are those of worker.py."""

import json
import socket
import threading
from contextlib import ExitStack
from dataclasses import asdict

import report
from agents import Agents
from controllers import Controllers
from events import Timeline
from hdfs import Hdfs
from history import Listing
from meeting import Chair
from night import Night
from night_data import AnswersOfFirstRun, NightData
from processor_time import ProcessorTime
from programs import CORES, Programs
from routers import Routers, add_up
from shuffle_jobs import ShuffleJobs
from spark import cluster
from works import Mishap


def lead(options, stack):
    workers = Chair(socket.gethostbyname(options.name), len(options.workers))
    data = None
    if nights := {run.work.seed for run in options.runs if run.work.is_night}:
        data = (AnswersOfFirstRun if options.tables_on_workers else NightData)(options, nights)
    workers.meet("answers are known")
    workers.meet("prepared")
    for number, run in enumerate(options.runs):
        programs = Programs(options, f"run{number}")
        with ExitStack() as running:
            running.callback(programs.tidy)
            record = conduct(run, programs, data, workers, running, number == options.first_night)
        with open(options.results, "a") as results:
            print(json.dumps(record), file=results)
        print(report.describe(record), flush=True)
        workers.meet("stopped")


def conduct(run, programs, data, workers, running, loads_tables):
    options = programs.options
    routers = Routers(options.fabric, options.name)
    agents = Agents(programs, run)
    spark = cluster(programs, run, [programs.tmp], agents)
    listing = Listing(programs.home, run, options.results)
    running.enter_context(spark.master())
    if run.work.is_night:
        hdfs = Hdfs(programs, run)
        hdfs.start_name_node(running, agents.hook_options() if agents.advises_name_node else [])
    if agents.advises_name_node:
        running.enter_context(agents.name_node_agent())
    controllers = Controllers(agents, listing.settings(), running)
    spark.await_master()
    workers.meet("masters are up")
    reporter = running.enter_context(agents.steering(routers))
    if loads_tables:
        workers.meet("data nodes are up")
        data.load(hdfs, run.work)
        workers.meet("loaded")

    workers.meet("workers are up")
    if run.work.is_night:
        jobs = Night(run.work, data, hdfs, listing, options.limit)
    else:
        jobs = ShuffleJobs(run.work, options.limit)
    jobs.warm_up(spark, running)
    workers.meet("warm")
    workers.meet("synced")

    routers.limit(is_timed=True)
    before = routers.counters()
    events = run.draw_events()
    timeline = routers.timeline(events)
    leader_timeline = Timeline([e for e in events if e.kind == "killed-leader"], controllers.kill_leader)
    processor = ProcessorTime(options.cores)
    timed = running.enter_context(ExitStack())

    def on_timing():
        workers.meet("timing")
        timed.enter_context(timeline)
        timed.enter_context(leader_timeline)
        timed.enter_context(agents.watching_advice())
        timed.enter_context(processor)
        if run.work.mishap is Mishap.FOREFLOW_LOST:
            timer = threading.Timer(run.work.mishap_at_s, controllers.kill_all)
            running.callback(timer.cancel)
            timer.start()

    workers.meet("ready")
    jobs.run(on_timing)
    workers.meet("over")
    timed.close()
    own_routers = routers.measure(before, timeline, reporter)
    routers.limit(is_timed=False)

    hosts = sorted(workers.meet("measured"), key=lambda host: options.workers.index(host["name"]))
    fabric = add_up([own_routers, *(host.pop("routers") for host in hosts)])
    on_hosts = [event for host in hosts for event in host.pop("events")]
    record = fabric | {
        "work": run.name,
        "contender": run.contender.name,
        "conditions": run.conditions and asdict(run.conditions),
        "planned_events": list(map(asdict, events)),
        "events": fabric["events"] + leader_timeline.happened + on_hosts,
        "settings": run.settings(""),
        "has_hook": bool(agents.hook_options()),
        "has_agents": run.contender.has_agents,
        "mishap": run.work.mishap,
        "timed": run.work.timed,
        "memory_mb": None if options.shared else run.work.memory_mb,
        "host_mb_s": options.disk_mb_s * max(1, options.spindles),
        "host_cores": CORES,
        "replicas": run.work.replicas,
        "jobs": jobs.check(),
        "hosts": hosts,
        "master_processor": processor.result(),
        "advice": agents.advice,
        "nights_known": listing.nights_known,
        "learnt": controllers.ask_leader("/api/runs.txt") if run.work.is_night else None,
        "controllers": controllers.statuses(),
    }
    workers.meet("checked")
    return record | {"steps_s": dict(workers.steps_s)}
