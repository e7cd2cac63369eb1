"""What a run does with the routers that one host keeps. Without conditions there are none."""

import json
import subprocess
from collections import Counter
from functools import partial

from disks import difference
from events import Speed, Timeline
from fabric import UNLIMITED_MBIT_S, rate
from namespaces import shell


class Routers:
    def __init__(self, fabric, keeper):
        self.fabric = fabric
        self.names = fabric.kept_by(keeper) if fabric else []
        self.leaves = [name for name in self.names if name in fabric.leaves]

    def limit(self, is_timed):
        for router in self.names:
            network = self.fabric.network
            rates = dict.fromkeys(self.fabric.ports()[router], network.uplink_mbit_s)
            rates |= {f"host{host}": network.nic_mbit_s for host in self.fabric.hosts_of(router)}
            shell("".join(rate(name, rates[name] if is_timed else UNLIMITED_MBIT_S) for name in rates), router)

    def own_ends(self, rack, spine):
        """The routers and ports at those ends of an uplink that are here."""
        ends = self.fabric.leaves[rack], self.fabric.spines[spine]
        return [(router, name) for router, name in (ends, ends[::-1]) if router in self.names]

    def set_uplink_speed(self, rack, spine, speed):
        for router, name in self.own_ends(rack, spine):
            shell(rate(name, self.fabric.network.uplink_mbit_s * speed), router)

    def timeline(self, events):
        events = [event for event in events if event.kind == "weak-uplink" and self.own_ends(event.rack, event.spine)]
        speeds = {(e.rack, e.spine): Speed(partial(self.set_uplink_speed, e.rack, e.spine)) for e in events}
        return Timeline(events, lambda event: speeds[event.rack, event.spine].lowered(event.speed))

    def counters(self):
        """The bytes that each port towards a router has sent, the packets that those dropped, and the bytes steered."""
        counters = Counter()
        for leaf in self.leaves:
            listing = ["ip", "netns", "exec", leaf, "nft", "--json", "list", "counter", "ip", "lab", "steered"]
            steered = json.loads(subprocess.check_output(listing))["nftables"][-1]["counter"]
            counters["steered_bytes"] += steered["bytes"]
        for router in self.names:
            for queue in json.loads(subprocess.check_output(["tc", "-n", router, "-s", "-j", "qdisc", "show"])):
                if queue["dev"] in self.fabric.ports()[router]:
                    counters[f"{router}>{queue['dev']}"] = queue["bytes"]
                    counters["drops"] += queue["drops"]
        return counters

    def measure(self, counters_before, timeline, reporter):
        """This keeper's part of a run's record."""
        return {
            "uplinks": difference(self.counters(), counters_before),
            # The leaf's keeper tells of an event. The spine's does only if it could not impose its half.
            "events": [e for e in timeline.happened if self.fabric.leaves[e["rack"]] in self.names or "error" in e],
            "has_lost_reporter": bool(reporter) and reporter.poll() is not None,
        }


def add_up(parts):
    """The whole fabric's record, from what its keepers have measured."""
    uplinks = Counter()
    for part in parts:
        uplinks.update(part["uplinks"])
    return {
        "uplinks": dict(uplinks),
        "events": [event for part in parts for event in part["events"]],
        "has_lost_reporter": any(part["has_lost_reporter"] for part in parts),
    }
