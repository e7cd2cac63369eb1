"""Reads a race from the command line: which works, and who runs them."""

import re
from dataclasses import dataclass, replace
from itertools import product

import site_settings
from conditions import Conditions
from works import EVERY_WORK, NIGHT, PEAK_S, SITE_NIGHT, WORKS, Mishap, Work, with_more_partitions

KINDS = ("direct", "foreflow", "alone", "learned", "hooks", "push")
PREFIXES = ("spark.", "dfs.", "queue.", "vm.", "agent.", "controller.", "topology.", "env.", "hook.")


@dataclass(frozen=True)
class Contender:
    name: str
    kind: str  # See the table in README.md.
    build: str  # Which of the kit's builds of Foreflow.
    settings: dict

    @property
    def has_hooks(self):
        return self.kind not in ("direct", "push")

    @property
    def has_agents(self):
        return self.kind not in ("direct", "hooks", "push")

    @property
    def is_on_yarn(self):
        return self.kind == "push"

    @property
    def has_controller(self):
        return self.kind in ("foreflow", "learned")


@dataclass(frozen=True)
class Run:
    name: str
    work: Work
    contender: Contender
    conditions: Conditions | None = None

    def __post_init__(self):
        if self.contender.is_on_yarn and not self.work.is_night:
            raise ValueError(f"{self.name}: push runs only nights, since YARN needs their HDFS")

    def draw_events(self):
        return self.conditions.draw_events(self.work.seed) if self.conditions else []

    def settings(self, prefix):
        settings = EVERY_WORK | with_more_partitions(self.work.settings, self.work.more_partitions)
        if self.work.is_site:
            settings |= site_settings.for_hardware(self.work.memory_mb, self.work.on_flash)
        elif not self.contender.has_agents:
            settings |= {"queue.read_ahead_kb": self.work.rival_read_ahead_kb} | self.work.rival_settings
        if self.contender.is_on_yarn:
            settings |= site_settings.PUSH
        return {key: value for key, value in (settings | self.contender.settings).items() if key.startswith(prefix)}


def parse_contender(name):
    match = re.fullmatch(r"([a-z]+)(?:-(\d+))?(?:@([\w.-]+))?((?:\+[^+=]+=[^+]+)*)", name)
    if not match or match[1] not in KINDS:
        raise ValueError(f"{name}: a contender is one of {', '.join(KINDS)}, and [-KB][@BUILD][+KEY=VALUE...]")
    settings = {"queue.read_ahead_kb": int(match[2])} if match[2] else {}
    for key, value in (setting.split("=", 1) for setting in match[4].split("+")[1:]):
        if not key.startswith(PREFIXES):
            raise ValueError(f"{key}: a setting begins with one of {' '.join(PREFIXES)}")
        settings[key] = value
    return Contender(name, match[1], match[3] or "foreflow", settings)


def parse_work(name, site=False):
    if night := re.fullmatch(rf"(deep-)?night-(\d+)(?:-({'|'.join(Mishap)})(?:-(\d+))?)?", name):
        work = replace(SITE_NIGHT if site else NIGHT, seed=int(night[2]), is_deep=bool(night[1]))
        return replace(work, mishap=Mishap(night[3]), mishap_at_s=int(night[4] or PEAK_S)) if night[3] else work
    if name not in WORKS:
        raise ValueError(f"{name}: the works are [deep-]night-SEED[-MISHAP[-SECOND]], {', '.join(WORKS)}")
    return WORKS[name]


def parse_race(text, site=False):
    """The runs of WORK[,WORK...]/CONTENDER[,CONTENDER...], in which the contenders take turns."""
    works, _, contenders = text.partition("/")
    runs = product(works.split(","), re.split(r",(?![^\[]*])", contenders))  # A setting may be a list.
    return [Run(work, parse_work(work, site), parse_contender(contender)) for work, contender in runs]
