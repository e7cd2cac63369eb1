"""How soon a night could have ended on its hardware, as its events left that."""

from statistics import mean

from conditions import DISK_EVENTS


def total(jobs, key):
    return sum(stage.get(key, 0) for job in jobs for stage in job["stages"])


def needed_bytes(jobs, replicas):
    """What the disks must read and write, if each byte of a table or a shuffle goes once and nothing spills."""
    read = total(jobs, "table_read_bytes") + total(jobs, "read_bytes")
    return read, total(jobs, "table_written_bytes") * replicas + total(jobs, "written_bytes")


class Capacities:
    """What the cluster can do in a second, at each time from the night's start."""

    def __init__(self, record):
        self.record = record
        self.site = record.get("conditions")
        # As planned and not as they happened, so that contenders that end at different times have the same bound.
        self.events = record.get("planned_events", [])
        self.changes = sorted({e["at_s"] + after_s for e in self.events for after_s in (0, e["for_s"] or 0)})

    def holding(self, at_s, kinds, **victim):
        return [event for event in self.events if event["kind"] in kinds and victim.items() <= event.items()
                and event["at_s"] <= at_s and (not event["for_s"] or at_s < event["at_s"] + event["for_s"])]

    def speed(self, at_s, kinds, **victim):
        return min((event["speed"] for event in self.holding(at_s, kinds, **victim)), default=1)

    def hosts_up(self, at_s):
        return [host for host in range(len(self.record["hosts"])) if not self.holding(at_s, ["crash"], host=host)]

    def disks(self, at_s):
        """Bytes, with no seek."""
        if not self.site:
            return len(self.record["hosts"]) * self.record["host_mb_s"] * 1e6
        return sum(disk["mb_s"] * 1e6 * self.speed(at_s, DISK_EVENTS, host=host, disk=number)
                   for host in self.hosts_up(at_s) for number, disk in enumerate(self.site["hosts"][host]["disks"]))

    def cores(self, at_s):
        taken = [sum(e["cores"] for e in self.holding(at_s, ["neighbour"], host=host)) for host in self.hosts_up(at_s)]
        return sum(max(0, self.record["host_cores"] - cores) for cores in taken)

    def uplinks(self, at_s):
        """Bytes out of all racks."""
        network, racks = self.site["network"], {host["rack"] for host in self.site["hosts"]}
        return sum(network["uplink_mbit_s"] * 1e6 / 8 * self.speed(at_s, ["weak-uplink"], rack=rack, spine=spine)
                   for rack in racks for spine in range(network["spines"]))

    def done_at(self, amount, capacity, from_s=0):
        """If nothing is left of a capacity for good, this is when it ran out."""
        for until_s in (change for change in self.changes if change > from_s):
            if amount <= capacity(from_s) * (until_s - from_s):
                break
            amount, from_s = amount - capacity(from_s) * (until_s - from_s), until_s
        return from_s + (amount / capacity(from_s) if capacity(from_s) else 0)


def crossing_bytes(jobs, record):
    """Shuffles are spread evenly over the hosts. A table leaves its rack once when written, and not when read."""
    racks = [host["rack"] for host in record["conditions"]["hosts"]]
    written = total(jobs, "table_written_bytes") if record["replicas"] > 1 and len(set(racks)) > 1 else 0
    return written + total(jobs, "read_bytes") * mean(one != other for one in racks for other in racks)


def night_bounds_s(record, moved_bytes):
    """By what sets each. Where the page cache left the disks less to move than the tasks needed, only that counts."""
    capacities = Capacities(record)
    on_disk = min(1, moved_bytes / max(1, sum(needed_bytes(record["jobs"], record["replicas"]))))

    def ends_s(jobs, from_s):
        demands = {"disks": (on_disk * sum(needed_bytes(jobs, record["replicas"])), capacities.disks),
                   "cores": (total(jobs, "cpu_ms") / 1000, capacities.cores)}
        if capacities.site and capacities.site["network"]["spines"]:
            demands["uplinks"] = crossing_bytes(jobs, record), capacities.uplinks
        return {"uplinks": 0} | {name: capacities.done_at(*demand, from_s) for name, demand in demands.items()}

    # Each job of a chain has the whole cluster to itself.
    jobs = [job for job in record["jobs"] if not job["is_tiny"]]
    chained_s = {}
    for job in jobs:
        arrival_s = (job["start_ms"] - job["night_ms"]) / 1000
        ready_s = max((chained_s[name] for name in job.get("waits_for", [])), default=arrival_s)
        chained_s[job["name"]] = max(ends_s([job], ready_s).values())
    return ends_s(jobs, 0) | {"chain": max(chained_s.values())}
