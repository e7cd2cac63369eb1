"""Plays a warehouse night: starts each job when its time has come and those that it waits for have ended."""

import json
import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor, wait
from dataclasses import replace

from hdfs import OUTPUT, TABLES
from night_plan import Job, plan, read_sql
from programs import now_ms
from works import TINY_EXECUTOR, with_more_partitions

# For each step that is not timed.
UNTIMED_LIMIT_S = 240


class Application:
    """A running NightDriver."""

    def __init__(self, driver):
        self.driver = driver
        self.lock = threading.Lock()
        self.asked = {}
        self.id = Future()
        threading.Thread(target=self.listen, daemon=True).start()

    def listen(self):
        for reply in map(json.loads, self.driver.stdout):
            if "id" in reply:
                self.id.set_result(reply["id"])
            else:
                self.asked.pop(reply["name"]).set_result(reply)
        for waiting in [self.id, *self.asked.values()]:
            if not waiting.done():
                waiting.set_exception(SystemExit("A driver has ended. See its log in the scratch directory."))

    def ask(self, name, request):
        reply = self.asked[name] = Future()
        with self.lock:
            print(json.dumps(request), file=self.driver.stdin, flush=True)
        return reply

    def start(self, job):
        return self.ask(job.name, job.for_driver())


def play(jobs, start, limit_s, on_change):
    """
    `start` gives a future of a job's reply. Returns the times of each job that started, and the error of each that did
    not end well. `on_change` sees those times whenever they change.
    """
    began_ms = now_ms()
    times, errors, running = {}, {}, {}
    waiting = list(jobs)
    while waiting or running:
        elapsed_s = (now_ms() - began_ms) / 1000
        if elapsed_s > limit_s or errors:
            break
        for job in list(waiting):
            if job.at_s <= elapsed_s and all("end_ms" in times.get(name, {}) for name in job.waits_for):
                waiting.remove(job)
                times[job.name] = {"start_ms": now_ms()}
                running[start(job)] = job
                on_change(times)
        time.sleep(0.02)
        for reply in [reply for reply in running if reply.done()]:
            job = running.pop(reply)
            times[job.name]["end_ms"] = now_ms()
            if "error" in reply.result():
                errors[job.name] = "failed"
            on_change(times)
    for job in [*waiting, *running.values()]:
        times[job.name] = {"start_ms": now_ms(), "end_ms": now_ms()} | times.get(job.name, {})
        errors[job.name] = "cut off"
    return began_ms, times, errors


def executors(work):
    """What each application has on each worker."""
    jobs = plan(work.seed, is_deep=work.is_deep)
    return {job.application: TINY_EXECUTOR if job.is_tiny else work.executor for job in jobs}


class Night:
    def __init__(self, work, data, hdfs, listing, limit_s):
        self.work = work
        self.jobs = [replace(job, settings=with_more_partitions(job.settings, work.more_partitions))
                     for job in plan(work.seed, is_deep=work.is_deep, is_site=work.is_site)]
        self.data = data
        self.hdfs = hdfs
        self.listing = listing
        self.limit_s = limit_s
        self.applications = {}

    def warm_up(self, spark, running):
        """A real application outlasts its JVMs' start and compiling by far. These would not, so that is not timed."""
        for name, executor in executors(self.work).items():
            driver = spark.driver(name, executor, "night.NightDriver", [TABLES, OUTPUT])
            self.applications[name] = Application(running.enter_context(driver))
        # What the last run left. The DataNodes delete it during the warm-up.
        self.hdfs.remove(OUTPUT)
        for reply in ThreadPoolExecutor(len(self.applications)).map(self.warm_up_one, self.applications):
            if "error" in reply:
                raise SystemExit(f"The warm-up has failed: {reply['error']}")

    def warm_up_one(self, name):
        application = self.applications[name]
        application.id.result(UNTIMED_LIMIT_S)
        # Analysts' sessions have run such queries before.
        queries = [job.sql for job in self.jobs if job.application == name and job.is_tiny][:3]
        for sql in queries or [read_sql("warm_up")]:
            reply = application.start(Job(f"warm_up_{name}", name, sql)).result(UNTIMED_LIMIT_S)
        return reply

    def run(self, on_timing):
        ids = {name: application.id.result() for name, application in self.applications.items()}
        self.listing.recall()
        on_timing()
        self.began_ms, self.times, self.errors = play(
            self.jobs,
            lambda job: self.applications[job.application].start(job),
            self.limit_s,
            lambda times: self.listing.show(ids, self.jobs, times))

    def check(self):
        """Reads every table that the night wrote, and compares all answers with the right ones."""
        ended = [job for job in self.jobs if job.name not in self.errors]
        replies = {job.name: self.applications[job.application].ask(job.name, job.name) for job in ended}
        wait(replies.values(), UNTIMED_LIMIT_S)
        replies = {name: reply.result() for name, reply in replies.items() if reply.done()}
        right = self.data.right_answers(self.work, {job.name: replies.get(job.name, {}).get("answer")
                                                    for job in self.jobs})
        results = []
        for job in self.jobs:
            reply = replies.get(job.name, {})
            verdict = "right" if reply.get("answer") == right[job.name] else "wrong"
            results.append({"stages": [], "failed_tasks": 0, "written_bytes": {}, "task_seconds": {}} | reply | {
                "name": job.name,
                "application": job.application,
                "is_tiny": job.is_tiny,
                "waits_for": job.waits_for,
                "night_ms": self.began_ms,
                "answer": self.errors.get(job.name, verdict if "answer" in reply else "unchecked"),
            } | self.times[job.name])
        return results
