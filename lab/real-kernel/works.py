"""What the benchmark can run, and the settings that it runs with. README.md says what each prefix of a setting is."""

from dataclasses import dataclass, field, replace
from enum import Enum

from site_settings import DROP_BEHIND


class Mishap(str, Enum):
    AGENTS_RESTARTED = "agents-restarted"  # Every agent is killed, and started again at once.
    FOREFLOW_LOST = "foreflow-lost"  # Every agent and the controller are killed for good.
    WORKER_LOST = "worker-lost"  # Every program of the last worker is killed for good.


@dataclass(frozen=True)
class Executor:
    cores: int
    heap_mb: int
    count: int = 1  # For each application, on each worker.


@dataclass(frozen=True)
class Work:
    jobs: list[str]  # One application each, as BenchmarkJob.parse takes them.
    settings: dict = field(default_factory=dict)  # For every contender.
    timed: str = "whole"  # Or "reduce": all maps end first, and the figure is the time after that.
    rival_read_ahead_kb: int = 1024  # What is best for direct Spark, if it differs from the others'.
    rival_settings: dict = field(default_factory=dict)  # Likewise.
    stagger_s: float = 0
    memory_mb: int | None = 650  # For the page cache and the contender together. None leaves them all of it.
    executor: Executor = Executor(4, 2800)
    mishap: Mishap | None = None
    mishap_at_s: float = 0  # From the start of the timed part.
    rehearsals: int = 0  # How often another application first runs the job, to warm up the servers and agents.
    seed: int | None = None  # Of a warehouse night, whose jobs night_plan.py draws.
    is_deep: bool = False  # That night's other shape.
    is_site: bool = False  # It runs under a file of conditions, with the settings of site_settings.py.
    replicas: int = 2  # Of each block in HDFS.
    on_flash: bool = False  # The site has no spinning disk.
    more_partitions: float = 1  # Its shuffles have so many times the partitions.

    @property
    def is_night(self):
        return self.seed is not None

    @property
    def demand(self):
        """What decides how much memory its programs take."""
        return len(self.jobs), self.executor, self.memory_mb


def with_more_partitions(settings, factor):
    return {key: round(value * factor) if key == "spark.sql.shuffle.partitions" else value
            for key, value in settings.items()}


# Linux's defaults, whatever the machine has, and enough threads that the shuffle service keeps the disk's queue full.
EVERY_WORK = {
    "queue.read_ahead_kb": 128,
    "vm.dirty_ratio": 20,
    "vm.dirty_background_ratio": 10,
    "vm.dirty_expire_centisecs": 3000,
    "spark.shuffle.io.serverThreads": 32,
}
TUNED_SQL = {"spark.shuffle.sort.bypassMergeThreshold": 0}
TUNED_RDD = TUNED_SQL | {"spark.serializer": "org.apache.spark.serializer.KryoSerializer"}
SPECULATION = {"spark.speculation": "true", "spark.speculation.quantile": 0.5, "spark.speculation.multiplier": 1.1}
# On uneven machines Spark keeps slots idle for 3 s at a time, which would drown a difference of a few percent.
NO_IDLE_SLOTS = {"spark.locality.wait": 0}
ENCRYPTED = {"spark.network.crypto.enabled": "true", "spark.network.crypto.saslFallback": "false"}
NO_SERVICE = {"spark.shuffle.service.enabled": "false"}

# A night is a model of one about a hundred times its size. Its tasks are smaller than Spark's defaults make them, so
# that its blocks are as small as that night's would be. These are part of the work, and no contender should tune them.
SCALED_DOWN = {
    "spark.sql.files.maxPartitionBytes": "32m",
    "spark.sql.shuffle.partitions": 400,
    "spark.sql.adaptive.advisoryPartitionSizeInBytes": "16m",
    "spark.sql.adaptive.skewJoin.skewedPartitionThresholdInBytes": "32m",
    "spark.sql.autoBroadcastJoinThreshold": "4m",
    "spark.scheduler.mode": "FAIR",
    "spark.sql.classic.shuffleDependency.fileCleanup.enabled": "true",
}
# The best that journal/warehouse-night.md has found for direct Spark. Every contender gets them.
TUNED_NIGHT = TUNED_SQL | NO_IDLE_SLOTS | {
    "queue.read_ahead_kb": 1024,
    "queue.scheduler": "none",
    "spark.shuffle.io.serverThreads": 128,
    "spark.shuffle.io.numConnectionsPerPeer": 4,
    "spark.shuffle.file.buffer": "1m",
    "spark.shuffle.localDisk.file.output.buffer": "1m",
    "spark.reducer.maxSizeInFlight": "96m",
}
NIGHT = Work([], SCALED_DOWN | TUNED_NIGHT, "whole", 2048, DROP_BEHIND, memory_mb=800, executor=Executor(3, 1100))
# An open Parquet file reserves a row group, 128 MB by default, at each replica. That would fill a site's small disks.
SMALL_DISKS = {"spark.hadoop.parquet.block.size": 64 << 20}
SITE_NIGHT = replace(NIGHT, settings=NIGHT.settings | SMALL_DISKS, is_site=True, replicas=3, rival_settings={})
TINY_EXECUTOR = Executor(1, 600)
# About when a night has the most shuffle data that is written and not yet read.
PEAK_S = 30

SMALL_BLOCKS = Work(["repartition:480:200:9600"], TUNED_RDD, "reduce", 512)
SQL = Work(["join-aggregate-sort:192:200:9600"], TUNED_SQL | NO_IDLE_SLOTS)
THREE = ["repartition:160:200:3200"] * 3
WORKS = {
    "small-blocks": SMALL_BLOCKS,
    "medium-blocks": Work(["repartition:48:72:9600"], TUNED_RDD, "reduce", 4096),
    "large-blocks": Work(["repartition:24:24:17280"], TUNED_RDD, "reduce", 2048),
    "out-of-order": Work(["out-of-order:480:200:9600"], TUNED_RDD, "reduce"),
    "encrypted": replace(SMALL_BLOCKS, settings=TUNED_RDD | ENCRYPTED),
    "encrypted-sql": replace(SQL, settings=SQL.settings | ENCRYPTED),
    "no-service": replace(SMALL_BLOCKS, settings=TUNED_RDD | NO_SERVICE),
    "killed": replace(SMALL_BLOCKS, mishap=Mishap.AGENTS_RESTARTED, mishap_at_s=2),
    "three-at-once": Work(THREE, TUNED_RDD, "reduce", 2048),
    "three-staggered": Work(THREE, TUNED_RDD, stagger_s=6),
    "join-aggregate-sort": SQL,
    "join-aggregate-sort-defaults": replace(SQL, settings={}),
    "skewed-join": Work(["skewed-join:192:200:9600"], TUNED_SQL),
    "skewed-join-defaults": Work(["skewed-join:192:200:9600"]),
    "window": Work(["window:240:300:8000"]),
    "two-joins": Work(["two-joins:144:400:5000"]),
    "read-twice": Work(["read-twice:300:256:7000"]),
    "tiny-blocks": Work(["repartition:900:800:8000"], TUNED_RDD, "reduce"),
    "mixed": Work(["window:120:240:4000", "repartition:24:48:3000", "skewed-join:96:300:3000"], stagger_s=4),
    "roomy": Work(["repartition:720:400:20000"], TUNED_RDD, "reduce", memory_mb=2000),
    "roomy-tiny-blocks": Work(["repartition:1500:1200:20000"], TUNED_RDD, "reduce", memory_mb=2000),
    "self-join": Work(["self-join:240:360:6000"]),
    "star": Work(["star:180:500:7000"]),
    "wide-join": Work(["skewed-join:360:1500:7000"]),
    "speculation": Work(["repartition:360:240:8000"], TUNED_RDD | SPECULATION, "reduce"),
    "two-executors": Work(["repartition:360:300:9000"], TUNED_RDD, "reduce", executor=Executor(2, 1400, count=2)),
    "tiny-shuffles": Work(["tiny-shuffles:6:3:1000", "repartition:360:240:8000"], TUNED_RDD, stagger_s=10),
    "short-queries": Work(["session:24:200:100"], NO_IDLE_SLOTS, memory_mb=None),
    "cached": Work(SMALL_BLOCKS.jobs, TUNED_RDD | NO_IDLE_SLOTS, memory_mb=None),
    "cached-warm": Work(SMALL_BLOCKS.jobs, TUNED_RDD | NO_IDLE_SLOTS, memory_mb=None, rehearsals=2),
    "cached-sql": Work(SQL.jobs, SQL.settings, memory_mb=None),
}
