"""Makes the nights' tables and right answers once, and keeps them."""

import hashlib
import json
import os
import shutil
import subprocess
from copy import copy

from hdfs import ARCHIVE, TABLES
from night_plan import plan
from programs import SPARK_USER, WORKLOAD, Programs

# Change it whenever Tables.java makes other rows.
TABLES_VERSION = 1
HEAP_MB_PER_CORE = 1000


def directory_of(options):
    directory = options.tables / f"v{TABLES_VERSION}-scale-{options.scale:g}"
    directory.mkdir(parents=True, exist_ok=True)
    shutil.chown(directory, SPARK_USER)
    return directory


def describe_jobs(options, seed):
    # A deep night has all of the other's jobs.
    is_deep = any(run.work.is_deep and run.work.seed == seed for run in options.runs)
    return json.dumps([job.for_driver() for job in plan(seed, is_deep=is_deep)])


def answers_file(options, seed, prefix="answers"):
    digest = hashlib.sha256(describe_jobs(options, seed).encode()).hexdigest()
    return directory_of(options) / f"{prefix}-{digest[:16]}.json"


class Tables:
    """All of them, or one of so many shares of each one's files."""

    def __init__(self, options, share=0, shares=1):
        # Nothing is timed yet, so this may use every core.
        unpinned = copy(options)
        unpinned.cores = None
        self.programs = Programs(unpinned, "prepare")
        self.share = [share, shares]
        self.tables = directory_of(options) / ("tables" if shares == 1 else f"share-{share}-of-{shares}")
        self.scratch = self.tables.with_name(f"{self.tables.name}-scratch")
        if not self.tables.exists():
            print(f"Making the tables in {self.tables}", flush=True)
            self.prepare(["tables", self.scratch / "made", options.scale, *self.share], keep=self.tables)

    def load(self, hdfs, work):
        hdfs.upload(self.tables, TABLES, work.replicas, *self.share)
        if work.is_site and (self.tables / "clicks").exists():
            hdfs.upload(self.tables / "clicks", ARCHIVE, 1, *self.share)

    def prepare(self, arguments, text=None, keep=None):
        scratch = self.scratch
        shutil.rmtree(scratch, ignore_errors=True)
        cores = len(os.sched_getaffinity(0))
        settings = {
            "master": f"local[{cores}]",
            "ui.enabled": "false",
            "driver.host": "127.0.0.1",
            "local.dir": scratch / "local",
            "sql.classic.shuffleDependency.fileCleanup.enabled": "true",
            "sql.files.maxPartitionBytes": "32m",
            "shuffle.sort.bypassMergeThreshold": 0,
        }
        java = ["-XX:+UseParallelGC", *(f"-Dspark.{key}={value}" for key, value in settings.items())]
        java += ["io.foreflow.lab.spark.night.Prepare", *arguments]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        program = self.programs.java("prepare", HEAP_MB_PER_CORE * cores, [WORKLOAD], java, **pipes)
        printed = self.programs.finish("prepare", program, text)
        if keep:
            (scratch / "made").rename(keep)
        shutil.rmtree(scratch)
        return printed


class NightData(Tables):
    """The master has the tables, and works out the answers in one process."""

    def __init__(self, options, seeds):
        super().__init__(options)
        self.answers = {seed: self.find_answers(seed) for seed in sorted(seeds)}
        self.programs.tidy()

    def right_answers(self, work, _):
        return self.answers[work.seed]

    def find_answers(self, seed):
        options = self.programs.options
        file = answers_file(options, seed)
        if not file.exists():
            print(f"Working out the answers of night {seed}", flush=True)
            file.write_text(self.prepare(["answers", self.tables, self.scratch / "made"], describe_jobs(options, seed)))
        return json.loads(file.read_text())


class AnswersOfFirstRun:
    """The workers have the tables. What Spark alone first answered on them is kept, and counts as right."""

    def __init__(self, options, seeds):
        self.files = {seed: answers_file(options, seed, "first-answers") for seed in seeds}
        for seed, file in self.files.items():
            first = next(run for run in options.runs if run.work.seed == seed)
            if not file.exists() and first.contender.kind != "direct":
                raise SystemExit(f"{first.name} has no right answers yet, so its first contender must be direct.")

    def load(self, hdfs, work):
        """The workers load their shares meanwhile."""

    def right_answers(self, work, given):
        file = self.files[work.seed]
        if not file.exists():
            if None in given.values():
                raise SystemExit("Spark alone did not answer every job, so there are no right answers. See its logs.")
            file.write_text(json.dumps(given))
        return json.loads(file.read_text())
