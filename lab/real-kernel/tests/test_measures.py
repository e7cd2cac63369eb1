import json
import unittest
from dataclasses import asdict

import report
from conditions import Event
from measures import measure

GB = 10 ** 9


def stage(from_s, to_s, **counts):
    keys = "table_read_bytes table_written_bytes read_bytes read_blocks written_bytes spilled_bytes cpu_ms".split()
    return dict.fromkeys(keys, 0) | {"from_ms": 1000 * from_s, "to_ms": 1000 * to_s} | counts


def job(name, from_s, to_s, stages, is_tiny=False):
    return {"name": name, "application": name, "is_tiny": is_tiny, "night_ms": 0, "start_ms": 1000 * from_s,
            "end_ms": 1000 * to_s, "answer": "right", "failed_tasks": 0, "stages": stages,
            "written_bytes": {"w0": 3, "w1": 1}, "task_seconds": {"compute": 1, "table_read": 3}}


def host():
    growing = "reads read_bytes written_bytes busy_ms idle_ticks stolen_ticks ticks own_cpu_s".split()
    steady = {"given_mb": 1000, "cache_mb": 1000, "own_mb": 0}
    samples = [dict.fromkeys(growing, 500 * s) | steady | {"ms": 1000 * s, "read_bytes": GB * s} for s in range(300)]
    return {"samples": samples, "spindles": {}, "wire": {"bytes": GB, "plain_blocks": 0}, "agent": None}


def night():
    """Two hosts of 100 MB/s and 4 cores. Two shuffles of 4 GB, which overlap, and a tiny job that ends last."""
    def etl(name, from_s):
        maps = stage(from_s, from_s + 40, table_read_bytes=2 * GB, written_bytes=4 * GB, cpu_ms=100_000)
        reducers = stage(from_s + 40, from_s + 80, read_bytes=4 * GB, table_written_bytes=GB, cpu_ms=60_000)
        return job(name, from_s, from_s + 80, [maps, reducers])

    return {"work": "night-1", "contender": "direct", "settings": {}, "timed": "whole", "memory_mb": 1000,
            "host_mb_s": 100, "host_cores": 4, "replicas": 2, "nights_known": 0, "has_hook": False,
            "hosts": [host(), host()],
            "jobs": [etl("a", 5), etl("b", 25), job("tiny", 200, 203, [], is_tiny=True)]}


def site_night(*events, uplink_mbit_s=8000):
    """That night, with each host in a rack of its own, and two disks and two uplinks for each."""
    hosts = [{"rack": rack, "disks": [{"mb_s": 50}] * 2} for rack in range(2)]
    conditions = {"name": "site", "hosts": hosts, "network": {"spines": 2, "uplink_mbit_s": uplink_mbit_s}}
    events = list(map(asdict, events))
    return night() | {"conditions": conditions, "planned_events": events, "events": events}


class BoundsTest(unittest.TestCase):
    def bound(self, record, name):
        return measure(record)["bounds_s"][name]

    def test_a_slow_disk_counts_for_less_while_it_is_slow(self):
        slow = Event("slow-disk", 20, 40, host=0, disk=1, speed=0.5)
        self.assertEqual(self.bound(site_night(), "disks"), 120)
        self.assertEqual(self.bound(site_night(slow), "disks"), 120 + 40 * 25 / 200)
        self.assertEqual(self.bound(site_night(Event("slow-disk", 50, host=0, disk=1, speed=0.5)), "disks"), 50 + 80)
        self.assertEqual(self.bound(site_night(Event("slow-disk", 500, host=0, disk=1, speed=0.5)), "disks"), 120)

    def test_a_crashed_host_gives_neither_disks_nor_cores(self):
        record = site_night(Event("crash", 10, 20, host=1), Event("stalled-disk", 10, 20, host=1, disk=0))
        self.assertEqual([self.bound(record, name) for name in ("disks", "cores")], [130, 50])

    def test_a_neighbour_takes_no_more_cores_than_its_host_has(self):
        self.assertEqual(self.bound(site_night(Event("neighbour", 0, host=0, cores=9)), "cores"), 80)

    def test_weak_uplinks_bind_when_they_are_slow_enough(self):
        # Half of 8 GB of shuffles, and 2 GB of tables, over 3.5 uplinks of 10 MB/s.
        figures = measure(site_night(Event("weak-uplink", 0, rack=0, spine=1, speed=0.5), uplink_mbit_s=80))
        self.assertEqual(figures["binding"], "uplinks")
        self.assertAlmostEqual(figures["floor"], 6000 / 35)

    def test_a_chain_adds_up_its_jobs_from_the_first_ones_arrival(self):
        record = site_night()
        self.assertEqual(self.bound(record, "chain"), 25 + 60)
        record["jobs"][1]["waits_for"] = ["a"]
        self.assertEqual((measure(record)["floor"], measure(record)["binding"]), (5 + 60 + 60, "chain"))

    def test_bytes_that_never_left_the_page_cache_do_not_count(self):
        record = site_night()
        for sample in (sample for host in record["hosts"] for sample in host["samples"]):
            sample |= {"read_bytes": 0, "written_bytes": sample["ms"] * 1000}
        self.assertAlmostEqual(self.bound(record, "disks"), 2 * 105 / 200)


class MeasuresTest(unittest.TestCase):
    def test_the_makespan_runs_from_the_nights_start_to_the_last_job_that_is_not_tiny(self):
        figures = measure(night())
        self.assertEqual([figures[key] for key in ("seconds", "mean_job", "tiny", "faults")], [105, 80, 3, []])

    def test_the_floor_counts_each_byte_once_and_each_replica(self):
        figures = measure(night())
        self.assertEqual(figures["bounds_s"]["disks"], 2 * (2 + 4 + 4 + 2 * 1) * 1000 / 200)
        self.assertEqual(figures["bounds_s"]["cores"], 2 * 160 / 8)
        self.assertEqual(figures["floor"], 120)

    def test_cores_set_the_floor_when_disks_are_fast(self):
        figures = measure(night() | {"host_mb_s": 1000, "host_cores": 1})
        self.assertEqual((figures["floor"], figures["binding"]), (160, "cores"))

    def test_a_shuffles_floor_is_that_of_its_busiest_host(self):
        record = night()
        record["jobs"] = record["jobs"][:1]
        del record["jobs"][0]["night_ms"]
        self.assertEqual(measure(record)["floor"], 30)

    def test_only_unread_shuffle_data_is_live(self):
        self.assertAlmostEqual(measure(night())["live_per_cache"], 6 * GB / (2000 * 2 ** 20))

    def test_every_fault_is_named(self):
        record = night() | {"contender": "foreflow", "memory_mb": 800}
        record["settings"] = {"spark.network.crypto.enabled": "true"}
        record["jobs"][2] |= {"answer": "wrong", "failed_tasks": 1}
        record["hosts"][1] |= {"wire": {"bytes": GB, "plain_blocks": 1}, "spindles": {"late_s": 1000}}
        faults = ("wrong, tasks failed, memory was not held, spindles were late, not seen to be encrypted,"
                  " an agent did not answer")
        self.assertIn(f"FAULTS: {faults}", report.describe(record))

    def test_an_agent_whose_hook_never_came_is_a_fault(self):
        record = night() | {"contender": "alone", "has_hook": True}
        record["hosts"] = [host() | {"agent": {"hooks": hooks}} for hooks in (1, 0)]
        self.assertEqual(measure(record)["faults"], ["an agent had no hook"])

    def test_a_scheduler_that_failed_and_let_fetches_pass_is_a_fault(self):
        for text, faults in ("A fetch has waited", []), ("The scheduler has failed, so", ["a scheduler failed"]):
            record = night() | {"hosts": [host() | {"agent_log": [{"text": text}]}]}
            self.assertEqual(measure(record)["faults"], faults)

    def test_silence_on_the_wire_does_not_pass_for_encryption(self):
        record = night() | {"settings": {"spark.network.crypto.enabled": "true"}}
        self.assertEqual(measure(record)["faults"], [])
        record["hosts"][0]["wire"]["bytes"] = 0
        self.assertEqual(measure(record)["faults"], ["not seen to be encrypted"])

    def test_the_list_of_jobs_shows_their_waits(self):
        self.assertIn("| b | b | 25.0 | 80.0 | 2.00 | 4.00 | 1.00 |", list(report.list_jobs(night()))[3])
        self.assertIn("table read 75%, compute 25%", list(report.list_jobs(night()))[3])

    def test_the_slowest_fetches_are_of_all_jobs_and_leave_out_those_that_failed(self):
        record = night()
        fetches = [{"from_ms": 7, "to_ms": 7 + ms, "failed": False} for ms in range(1000, 0, -1)]
        record["jobs"][0]["fetches"] = fetches[:5] + [{"from_ms": 0, "to_ms": 15000, "failed": True}]
        record["jobs"][2]["fetches"] = fetches[5:]
        figures = measure(record)
        self.assertEqual([figures[key] for key in ("slow_fetch", "slowest_fetch", "failed_fetches")], [0.991, 1, 1])

    def test_failed_fetches_are_listed_by_cause(self):
        record = night()
        record["jobs"][0]["fetches"] = [{"from_ms": 0, "to_ms": 1, "failed": bool(cause), "failure": cause}
                                        for cause in ("", "No route to w1:7337", "No route to w2:7337")]
        record["jobs"][1]["fetches"] = [{"from_ms": 0, "to_ms": 106_000, "failed": True, "failure": "No such file"}]
        self.assertEqual(report.describe(record).splitlines()[-2:],
                         ["  2 failed with No route to wN:N", "  1 failed after the job had ended"])

    def test_only_a_lost_worker_excuses_failed_tasks_and_nothing_excuses_a_wrong_answer(self):
        record = night() | {"has_agents": True, "mishap": "worker-lost"}
        record["hosts"] = [host() | {"agent": {"hooks": 1}, "lost_ms": None}, host() | {"lost_ms": 30_000}]
        record["jobs"][0]["failed_tasks"] = 3
        self.assertEqual(measure(record)["faults"], [])
        self.assertEqual(measure(record | {"mishap": "foreflow-lost"})["faults"], ["tasks failed"])
        record["jobs"][1]["answer"] = "wrong"
        record["hosts"][0]["agent"] = None
        self.assertEqual(measure(record)["faults"], ["wrong", "an agent did not answer"])

    def test_a_mishap_that_comes_late_or_leaves_its_agent_alive_is_a_fault(self):
        for missed in {"lost_ms": 106_000}, {"lost_ms": 30_000, "agent": {"hooks": 1}}:
            record = night() | {"mishap": "foreflow-lost", "hosts": [host() | missed]}
            self.assertEqual(measure(record)["faults"], ["the mishap missed"])

    def test_only_events_that_kill_or_stall_excuse_failed_tasks(self):
        for kind, faults in ("crash", []), ("killed-executor", []), ("slow-disk", ["tasks failed"]):
            record = site_night(Event(kind, 1, host=0))
            record["jobs"][0]["failed_tasks"] = 1
            self.assertEqual(measure(record)["faults"], faults)

    def test_an_event_that_could_not_be_imposed_is_a_fault(self):
        record = site_night(Event("killed-executor", 1, host=0))
        record["events"][0]["error"] = "its host had no executor"
        self.assertEqual(measure(record)["faults"], ["killed-executor failed: its host had no executor"])

    def test_pushed_shuffles_that_were_never_merged_are_a_fault(self):
        record = night() | {"settings": {"spark.shuffle.push.enabled": "true"}}
        self.assertEqual(measure(record)["faults"], ["nothing was merged"])

    def test_a_run_in_json_has_its_main_figures(self):
        self.assertEqual(json.loads(json.dumps(report.summarize(site_night()))), {
            "work": "night-1", "conditions": "site", "contender": "direct", "makespan_s": 105, "mean_job_s": 80,
            "tiny_jobs_s": 3, "bound_s": 120, "faults": []})
        self.assertIsNone(report.summarize(night())["conditions"])
