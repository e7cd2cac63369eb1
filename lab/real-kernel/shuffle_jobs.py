"""Takes the applications of a work other than the night through their jobs, as BenchmarkDriver expects."""

import json
import time
from concurrent.futures import ThreadPoolExecutor
from threading import Barrier


def hear(driver):
    line = driver.stdout.readline()
    if not line:
        raise SystemExit("A job has failed. See its driver's log in the scratch directory.")
    return line


class ShuffleJobs:
    def __init__(self, work, limit_s):
        self.work = work
        self.limit_s = limit_s
        self.drivers = []
        self.results = []

    def driver(self, spark, name, job):
        return spark.driver(name, self.work.executor, "realkernel.BenchmarkDriver", [job, self.limit_s])

    def warm_up(self, spark, running):
        for number in range(self.work.rehearsals):
            with self.driver(spark, f"rehearsal{number}", self.work.jobs[0]) as driver:
                print("\n", file=driver.stdin, flush=True)
                while not hear(driver).startswith("{"):
                    pass
        for number, job in enumerate(self.work.jobs):
            self.drivers.append(running.enter_context(self.driver(spark, f"job{number}", job)))
        for driver in self.drivers:
            hear(driver)

    def run(self, on_timing):
        """Calls on_timing as the timed part begins."""
        together = Barrier(len(self.drivers), on_timing)

        def conduct(number):
            driver = self.drivers[number]
            try:
                if self.work.timed != "reduce":
                    together.wait()
                time.sleep(0.5 + number * self.work.stagger_s)
                print(file=driver.stdin, flush=True)
                hear(driver)
                if self.work.timed == "reduce":
                    together.wait()
                print(file=driver.stdin, flush=True)
                return json.loads(hear(driver))
            except SystemExit:
                together.abort()
                raise

        self.results = list(ThreadPoolExecutor(len(self.drivers)).map(conduct, range(len(self.drivers))))

    def check(self):
        """Each driver has checked its own answer."""
        return self.results
