import re
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

import conditions
from conditions import Disk, Event, find, load
from yaml_file import Mistake

CLUSTER = """\
replicas: 2
network: {spines: 2, nic_mbit_s: 1000, uplink_mbit_s: 100}
hosts:
  - {rack: 0, memory_mb: 500, disks: [{mb_s: 60}]}
  - rack: 1
    count: 2
    memory_mb: 900
    disks:
      - {count: 2, mb_s: 50, firmware: {stream_ahead_kb: 0}}
      - {kind: flash, mb_s: 400}
"""


def with_events(*events):
    """The first is on line 12."""
    return CLUSTER + "events:\n" + "".join(f"  - {{{event}}}\n" for event in events)


class ConditionsTest(unittest.TestCase):
    def setUp(self):
        directory = tempfile.TemporaryDirectory()
        self.addCleanup(directory.cleanup)
        self.file = Path(directory.name, "site.yaml")

    def read(self, text, encoding="utf-8"):
        self.file.write_bytes(text.encode(encoding))
        return load(self.file)

    def test_each_host_has_its_own_rack_memory_and_disks(self):
        site = self.read(CLUSTER)
        self.assertEqual([(host.rack, host.memory_mb) for host in site.hosts], [(0, 500), (1, 900), (1, 900)])
        collapsing = Disk("spindle", 50, {"stream_ahead_kb": 0})
        self.assertEqual(site.hosts[2].disks, (collapsing, collapsing, Disk("flash", 400)))
        self.assertEqual((site.name, site.racks, site.replicas, site.events), ("site", 2, 2, ()))

    def test_a_killed_leader_strikes_no_host(self):
        site = self.read(with_events("kind: killed-leader, at_s: 5") + "controllers: 3")
        self.assertEqual((site.controllers, site.draw_events(1)), (3, [Event("killed-leader", 5)]))

    def test_a_file_reads_the_same_however_an_editor_saved_it(self):
        text = with_events("kind: crash, at_s: 5") + "# Café\n"
        for encoding in "utf-8-sig", "utf-16":
            self.assertEqual(self.read("---\n" + text.replace("\n", " \r\n"), encoding), self.read(text))
        with self.assertRaisesRegex(Mistake, "line 13: .*save the file as UTF-8"):
            self.read(text, "latin-1")

    def test_each_mistake_is_named_with_its_line(self):
        mistakes = {
            "line 1: the file is empty": "",
            "line 11: there must be one controller or three": CLUSTER + "controllers: 2",
            "line 1: the file must be a section": "- 1",
            "line 1: the file needs network": "replicas: 1",
            "line 1: 4 replicas need as many hosts": CLUSTER.replace("replicas: 2", "replicas: 4"),
            "line 1: missing is neither a file nor one of 32-hosts": "base: missing",
            "line 1: site.yaml would be its own base": "base: site.yaml",
            "line 4: rack 1 has no host": CLUSTER.replace("rack: 1", "rack: 2"),
            "line 6: found character '\\t'": CLUSTER.replace("    count", "\tcount", 1),
            "line 6: rack is given twice": CLUSTER.replace("count: 2\n", "rack: 1\n"),
            "line 7: memory is no key of an entry of hosts": CLUSTER.replace("memory_mb: 900", "memory: 900"),
            "line 7: memory_mb must be a whole number from 100 to 999999, and is '1G'": CLUSTER.replace("900", "1G"),
            "line 9: stream_ahead_kb must be a number": CLUSTER.replace("kb: 0", "kb: -1"),
            "line 10: kind must be one of spindle, flash, and is 'ssd'": CLUSTER.replace("flash", "ssd"),
            "line 12: an event needs a kind": with_events("at_s: 1"),
            "line 12: an event of kind slow-disk needs speed": with_events("kind: slow-disk, at_s: 1"),
            "line 12: speed is no key of an event of kind crash": with_events("kind: crash, at_s: 1, speed: 1"),
            "line 12: at_s must be a number from 0 to 86400, and is 'nan'": with_events("kind: crash, at_s: nan"),
            "line 12: host must be a whole number from 0 to 2": with_events("kind: crash, at_s: 1, host: 3"),
            "line 12: its host has no disk 2": with_events("kind: slow-disk, at_s: 1, speed: .5, host: all, disk: 2"),
            "line 12: a neighbour needs cores": with_events("kind: neighbour, at_s: 1"),
            "line 12: a neighbour must leave": with_events("kind: neighbour, at_s: 1, memory_mb: 900"),
            "line 12: spine must be": with_events("kind: weak-uplink, at_s: 1, speed: .5, spine: 2"),
        }
        for message, text in mistakes.items():
            with self.subTest(message), self.assertRaisesRegex(Mistake, re.escape(f"site.yaml, {message}")):
                self.read(text)

    def test_a_base_gives_its_cluster_and_not_its_events(self):
        site = self.read("base: bad-night\nreplicas: 2\nevents:\n")
        self.assertEqual((site.hosts, site.replicas, site.events), (load(find("healthy")).hosts, 2, ()))

    def test_the_seed_picks_only_the_victims_that_the_file_leaves_open(self):
        site = self.read(with_events("kind: slow-disk, at_s: 1, speed: 0.5, host: 1, disk: 2",
                                     "kind: weak-uplink, at_s: 2, speed: 0.5, spine: 0",
                                     "kind: stalled-disk, at_s: 3, for_s: 1, disk: 1"))
        draws = [site.draw_events(seed) for seed in range(30)]
        self.assertEqual(draws[7], site.draw_events(7))
        self.assertEqual({events[0] for events in draws}, {Event("slow-disk", 1, host=1, disk=2, speed=0.5)})
        self.assertEqual({(events[1].rack, events[1].spine) for events in draws}, {(0, 0), (1, 0)})
        # Host 0 has no such disk, and host 1 has been struck.
        self.assertEqual({events[2].host for events in draws}, {2})

    def test_any_disk_can_be_the_slow_one(self):
        site = load(find("slow-disk"))
        self.assertEqual(len({(e.host, e.disk) for seed in range(200) for e in site.draw_events(seed)}), 18)

    def test_an_event_of_all_hosts_happens_on_each(self):
        site = self.read(with_events("kind: hdfs-balance, at_s: 0, host: all, mb_s: 5"))
        self.assertEqual([event.host for event in site.draw_events(1)], [0, 1, 2])

    def test_shipped_uplinks_are_oversubscribed_three_to_one(self):
        for name in "healthy", "slow-disk", "weak-uplink", "bad-night", "nothing-to-gain":
            site = load(find(name))
            rack_mbit_s = len(site.hosts) / site.racks * site.network.nic_mbit_s
            self.assertAlmostEqual(rack_mbit_s / (4 * site.network.uplink_mbit_s), 3, delta=0.01)
            self.assertEqual((site.replicas, site.network.spines), (3, 4))

    def test_the_manuals_example_is_right(self):
        example = re.search(r"(?s)```yaml\n(.*?)```", (conditions.SHIPPED / "README.md").read_text())[1]
        self.assertEqual(len({event.kind for event in self.read(example).events}), 9)

    def test_the_command_checks_a_file_without_running_it(self):
        def check(*arguments):
            command = [sys.executable, "-B", conditions.SHIPPED.parent / "benchmark.py", "--check", "--disk", "unused"]
            return subprocess.run([*command, "--conditions", self.file, *arguments], capture_output=True, text=True)

        self.read(with_events("kind: crash, at_s: 5, for_s: 9, host: 1"))
        self.assertEqual(check("night-1/direct").stdout, "night-1: crash at 5 s for 9 s (host 1)\n")
        self.assertIn("site has 3 hosts", check("night-1/direct", "--master", "m", "--workers", "a,b").stderr)
        self.assertIn("their clusters differ", check("night-1/direct", "--conditions", "healthy").stderr)
        other = self.file.with_name("other.yaml")
        other.write_text(CLUSTER)
        self.assertEqual(check("night-1/direct", "--conditions", other).stdout,
                         "night-1: crash at 5 s for 9 s (host 1)\nnight-1: no events\n")
        self.file.write_text(CLUSTER + "event: []")
        refused = check("night-1/direct")
        self.assertEqual(refused.returncode, 2)
        self.assertRegex(refused.stderr, r"^\S+site.yaml, line 11: event is no key")
