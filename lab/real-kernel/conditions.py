"""Reads a file of conditions: a cluster's hosts and network, and what befalls them. See conditions/README.md."""

import random
from dataclasses import dataclass, field, replace
from pathlib import Path

import yaml_file
from yaml_file import REQUIRED, Mistake, number, whole

SHIPPED = Path(__file__).resolve().parent / "conditions"
# What kit.sh makes certificates for.
HOSTS_MAX, RACKS_MAX, SPINES_MAX = 32, 16, 8
CONTROLLERS_MAX = 3
RATE_MAX_MBIT_S = 400_000
DAY_S = 86400
ALL = "all"
# The ranges that lab/spindle takes. Its rate is the file's mb_s.
FIRMWARE = {"stream_ahead_kb": (0, 65536), "idle_ahead_kb": (0, 65536), "write_cache_mb": (0, 1024), "depth": (1, 128),
            "segments": (1, 256), "ageing": (0, 1000), "stroke": (0, 1)}
DISK_EVENTS = ("slow-disk", "stalled-disk")
BACKGROUND = ("hdfs-read", "hdfs-write", "hdfs-balance")


@dataclass(frozen=True)
class Disk:
    kind: str  # "spindle" or "flash".
    mb_s: float
    firmware: dict = field(default_factory=dict)


@dataclass(frozen=True)
class Host:
    rack: int
    memory_mb: int
    disks: tuple[Disk, ...]


@dataclass(frozen=True)
class Network:
    spines: int
    nic_mbit_s: float
    uplink_mbit_s: float | None  # None with no spines.


@dataclass(frozen=True)
class Event:
    """A victim that is None is the seed's to pick, or is none of this kind's."""

    kind: str
    at_s: float
    for_s: float | None = None  # None lasts until the night ends.
    host: int | str | None = None
    disk: int | None = None
    rack: int | None = None
    spine: int | None = None
    speed: float = 0  # The share of its own that a disk or an uplink keeps.
    cores: int = 0
    memory_mb: int = 0
    mb_s: float = 0
    executor: int | None = None  # Modulo the number that its host then has.

    def __str__(self):
        values = vars(self)
        shown = [f"{key} {values[key]}" for key in ("host", "disk", "rack", "spine") if values[key] is not None]
        shown += [f"{key} {values[key]:g}" for key in ("speed", "cores", "memory_mb", "mb_s") if values[key]]
        lasting = f" for {self.for_s:g} s" if self.for_s else ""
        return f"{self.kind} at {self.at_s:g} s{lasting}" + (f" ({', '.join(shown)})" if shown else "")


@dataclass(frozen=True)
class Conditions:
    name: str
    replicas: int
    network: Network
    hosts: tuple[Host, ...]
    events: tuple[Event, ...]
    controllers: int = 1

    @property
    def racks(self):
        return 1 + max(host.rack for host in self.hosts)

    def draw_events(self, seed):
        """Gives every event its victims. The seed picks among the hosts that the fewest events have struck."""
        draw = random.Random(f"victims {seed}")
        struck = [event.host for event in self.events]
        drawn = []

        def pick(given, count):
            return draw.randrange(count) if given is None else given

        for event in self.events:
            if event.kind == "weak-uplink":
                rack, spine = pick(event.rack, self.racks), pick(event.spine, self.network.spines)
                drawn.append(replace(event, rack=rack, spine=spine))
                continue
            if event.kind == "killed-leader":
                drawn.append(event)
                continue
            hosts = range(len(self.hosts)) if event.host == ALL else [event.host]
            if event.host is None:
                fit = [n for n, host in enumerate(self.hosts) if can_suffer(host, event)]
                hosts = [min(draw.sample(fit, len(fit)), key=struck.count)]
                struck += hosts
            for host in hosts:
                disk = pick(event.disk, len(self.hosts[host].disks)) if event.kind in DISK_EVENTS else None
                executor = draw.randrange(1000) if event.kind == "killed-executor" else None
                drawn.append(replace(event, host=host, disk=disk, executor=executor))
        return drawn


def can_suffer(host, event):
    return (event.disk or 0) < len(host.disks) and event.memory_mb < host.memory_mb


def read_firmware(value):
    settings = value.section(**{name: number(*limits, None) for name, limits in FIRMWARE.items()})
    return {name: setting for name, setting in settings.items() if setting is not None}


def read_disks(value):
    disks = []
    for entry in value.items():
        disk = entry.section(kind=(lambda kind: kind.choice(["spindle", "flash"]), "spindle"), count=whole(1, 24, 1),
                             mb_s=number(1, 3000), firmware=(read_firmware, {}))
        disks += disk.pop("count") * [Disk(**disk)]
    return tuple(disks)


def read_hosts(value):
    hosts = []
    for entry in value.items():
        host = entry.section(count=whole(1, HOSTS_MAX, 1), rack=whole(0, RACKS_MAX - 1), memory_mb=whole(100, 999_999),
                             disks=(read_disks, REQUIRED))
        hosts += host.pop("count") * [Host(**host)]
    if len(hosts) > HOSTS_MAX:
        value.fail(f"there are {len(hosts)} hosts, and the benchmark takes {HOSTS_MAX} at most")
    racks = {host.rack for host in hosts}
    if empty := set(range(max(racks))) - racks:
        value.fail(f"rack {min(empty)} has no host; number the racks from 0, with no gap")
    return tuple(hosts)


def read_network(value):
    network = Network(**value.section(spines=whole(0, SPINES_MAX), nic_mbit_s=number(1, RATE_MAX_MBIT_S),
                                      uplink_mbit_s=number(1, RATE_MAX_MBIT_S, None)))
    if bool(network.spines) != bool(network.uplink_mbit_s):
        value.fail("give uplink_mbit_s if there are spines, and only then")
    return network


def read_event(value, cluster):
    def read_host(host):
        return ALL if host.node.value == ALL else host.number(0, len(cluster.hosts) - 1, int)

    lasting = {"for_s": number(0.1, DAY_S, None)}
    on_host = {"host": (read_host, None)}
    on_disk = on_host | lasting | {"disk": whole(0, max(len(host.disks) for host in cluster.hosts) - 1, None)}
    speed = {"speed": number(0.001, 1)}
    uplink = {"rack": whole(0, cluster.racks - 1, None), "spine": whole(0, cluster.network.spines - 1, None)}
    kinds = {
        "slow-disk": on_disk | speed,
        "stalled-disk": on_disk | {"for_s": number(0.1, DAY_S)},
        "weak-uplink": lasting | uplink | speed,
        "neighbour": on_host | lasting | {"cores": whole(0, 64, 0), "memory_mb": whole(0, 999_999, 0)},
        "killed-executor": on_host,
        "killed-agent": on_host | lasting,
        "killed-leader": {},
        "crash": on_host | lasting,
    } | dict.fromkeys(BACKGROUND, on_host | lasting | {"mb_s": number(0.1, 3000)})
    if "kind" not in value.entries():
        value.fail(f"an event needs a kind: {', '.join(kinds)}")
    kind = value.entries()["kind"][1].choice(kinds)
    if kind == "weak-uplink" and not cluster.network.spines:
        value.fail("a network with no spines has no uplink")
    value.name = f"an event of kind {kind}"
    event = Event(**value.section(kind=(yaml_file.Value.text, REQUIRED), at_s=number(0, DAY_S), **kinds[kind]))

    if kind == "neighbour" and not (event.cores or event.memory_mb):
        value.fail("a neighbour needs cores, memory_mb or both")
    fit = [can_suffer(host, event) for n, host in enumerate(cluster.hosts) if event.host in (n, ALL, None)]
    if not (any if event.host is None else all)(fit):
        value.fail(f"its host has no disk {event.disk}" if event.disk else "a neighbour must leave some of the memory")
    return event


def find(name, directory=Path()):
    """A file, or else the shipped conditions of that name."""
    for path in directory / name, SHIPPED / f"{name}.yaml":
        if path.is_file():
            return path
    shipped = ", ".join(sorted(path.stem for path in SHIPPED.glob("*.yaml")))
    raise Mistake(f"{name} is neither a file nor one of {shipped}")


def load(path, within=()):
    """`within` has the files that this one is the base of."""
    file = yaml_file.read(path)
    given = {name: value for name, (_, value) in file.entries().items()}
    base = Conditions("", 3, REQUIRED, REQUIRED, ())
    if "base" in given:
        name = given["base"].text()
        try:
            base_path = find(name, path.parent)
        except Mistake as mistake:
            given["base"].fail(mistake)
        if base_path.resolve() in (*within, path.resolve()):
            given["base"].fail(f"{name} would be its own base")
        base = load(base_path, (*within, path.resolve()))
    read = file.section(base=(yaml_file.Value.text, None), replicas=whole(1, HOSTS_MAX, base.replicas),
                        network=(read_network, base.network), hosts=(read_hosts, base.hosts),
                        controllers=whole(1, CONTROLLERS_MAX, base.controllers),
                        events=(lambda events: events.items(may_be_empty=True), []))
    cluster = Conditions(path.stem, read["replicas"], read["network"], read["hosts"], (), read["controllers"])
    if cluster.controllers % 2 == 0:
        given["controllers"].fail("there must be one controller or three")
    if cluster.replicas > len(cluster.hosts):
        (given.get("replicas") or given["hosts"]).fail(
            f"{cluster.replicas} replicas need as many hosts, and there are {len(cluster.hosts)}")
    return replace(cluster, events=tuple(read_event(event, cluster) for event in read["events"]))
