"""What the benchmark can run, and who can run it."""

import re
from dataclasses import dataclass, field

TUNED_SQL = {"spark.shuffle.sort.bypassMergeThreshold": "0"}
TUNED_RDD = TUNED_SQL | {"spark.serializer": "org.apache.spark.serializer.KryoSerializer"}
SPECULATION = {"spark.speculation": "true", "spark.speculation.quantile": "0.5", "spark.speculation.multiplier": "1.1"}
TWO_EXECUTORS = {
    "spark.executor.cores": "2",
    "spark.executor.memory": "1400m",
    "spark.executor.extraJavaOptions": "-Xms1400m -XX:+AlwaysPreTouch -XX:-UsePerfData",
}
# On uneven machines Spark keeps slots idle for 3 s at a time, which would drown a difference of a few percent.
NO_IDLE_SLOTS = {"spark.locality.wait": "0"}
ENCRYPTED = {"spark.network.crypto.enabled": "true"}


@dataclass(frozen=True)
class Work:
    jobs: list[str]  # One application each, as BenchmarkJob.parse takes them.
    conf: dict[str, str] = field(default_factory=dict)
    timed: str = "whole"  # Or "reduce": all maps end first, and the figure is the time after that.
    stagger_s: float = 0
    memory_mb: int | None = 650  # For the page cache and the contender together. None leaves them all of it.


THREE = ["repartition:160:200:3200"] * 3
WORKS = {
    "small-blocks": Work(["repartition:480:200:9600"], TUNED_RDD, "reduce"),
    "medium-blocks": Work(["repartition:48:72:9600"], TUNED_RDD, "reduce"),
    "large-blocks": Work(["repartition:24:24:17280"], TUNED_RDD, "reduce"),
    "out-of-order": Work(["out-of-order:480:200:9600"], TUNED_RDD, "reduce"),
    "encrypted": Work(["repartition:480:200:9600"], TUNED_RDD | ENCRYPTED, "reduce"),
    "three-at-once": Work(THREE, TUNED_RDD, "reduce"),
    "three-staggered": Work(THREE, TUNED_RDD, stagger_s=6),
    "join-aggregate-sort": Work(["join-aggregate-sort:192:200:9600"], TUNED_SQL),
    "join-aggregate-sort-defaults": Work(["join-aggregate-sort:192:200:9600"]),
    "skewed-join": Work(["skewed-join:192:200:9600"], TUNED_SQL),
    "skewed-join-defaults": Work(["skewed-join:192:200:9600"]),
    "window": Work(["window:240:300:8000"]),
    "two-joins": Work(["two-joins:144:400:5000"]),
    "read-twice": Work(["read-twice:300:256:7000"]),
    "tiny-blocks": Work(["repartition:900:800:8000"], TUNED_RDD, "reduce"),
    "mixed": Work(["window:120:240:4000", "repartition:24:48:3000", "skewed-join:96:300:3000"], stagger_s=4),
    "roomy": Work(["repartition:720:400:20000"], TUNED_RDD, "reduce", memory_mb=2000),
    "self-join": Work(["self-join:240:360:6000"]),
    "star": Work(["star:180:500:7000"]),
    "wide-join": Work(["skewed-join:360:1500:7000"]),
    "speculation": Work(["repartition:360:240:8000"], TUNED_RDD | SPECULATION, "reduce"),
    "two-executors": Work(["repartition:360:300:9000"], TUNED_RDD | TWO_EXECUTORS, "reduce"),
    "tiny-shuffles": Work(["tiny-shuffles:6:3:1000", "repartition:360:240:8000"], TUNED_RDD, stagger_s=10),
    "short-queries": Work(["session:24:200:100"], NO_IDLE_SLOTS, memory_mb=None),
    "cached": Work(["repartition:480:200:9600"], TUNED_RDD | NO_IDLE_SLOTS, memory_mb=None),
    "cached-sql": Work(["join-aggregate-sort:192:200:9600"], TUNED_SQL | NO_IDLE_SLOTS, memory_mb=None),
}


@dataclass(frozen=True)
class Contender:
    name: str
    kind: str  # See the table in README.md.
    read_ahead_kb: int
    build: str  # The directory in the kit that holds Foreflow.

    @property
    def has_controller(self):
        return self.kind == "foreflow"

    @staticmethod
    def parse(name):
        match = re.fullmatch(r"(direct|foreflow|alone)(?:-(\d+))?(?:@([\w.-]+))?", name)
        if not match:
            raise ValueError(f"{name}: a contender is direct, foreflow or alone, with an optional -READ_AHEAD_KB")
        return Contender(name, match[1], int(match[2] or 128), match[3] or "foreflow")


@dataclass(frozen=True)
class Run:
    name: str
    work: Work
    contender: Contender


def parse_race(text):
    """The runs of WORK[,WORK...]/CONTENDER[,CONTENDER...], in which the contenders take turns."""
    names, _, contenders = text.partition("/")
    for name in names.split(","):
        if name not in WORKS:
            raise ValueError(f"{name}: the works are {', '.join(WORKS)}")
    return [Run(name, WORKS[name], Contender.parse(c)) for name in names.split(",") for c in contenders.split(",")]
