import tempfile
import unittest
from pathlib import Path

import slow_fetches

LOG = """2027-01-10T08:00:00.000 [main] INFO Agent - Started
2027-01-10T08:00:20.500 [agent-1-1] INFO Session - A fetch has waited 10 s: 40 kB
2027-01-10T08:00:21.000 [agent-1-1] ERROR SchedulerGuard - The scheduler has failed
\tat io.foreflow.Somewhere
"""


def fetch(task, from_s, to_s, failed=False):
    return {"task": task, "host": "w2", "block": "shuffle_1_2_3", "from_ms": 1000 * from_s, "to_ms": 1000 * to_s,
            "failed": failed}


def night(*fetches):
    samples = [{"ms": 1000 * s, "each_busy_ms": [1000 * s, 250 * s], "each_free": [0.5, 0.2]} for s in range(99)]
    log = [{"ms": 1000 * s, "level": "INFO", "text": f"line {s}"} for s in (5, 25, 50)]
    job = {"name": "sessions", "night_ms": 0, "fetches": fetches, "lost_tasks": [{"id": 7, "reason": "TaskKilled"}]}
    return {"jobs": [job], "hosts": [{"name": "w1"}, {"name": "w2", "samples": samples, "agent_log": log}]}


class SlowFetchesTest(unittest.TestCase):
    def test_long_waits_and_errors_are_kept_of_an_agents_log(self):
        with tempfile.TemporaryDirectory() as directory:
            file = Path(directory, "agent.log")
            self.assertEqual(slow_fetches.read_agent_log(file), [])
            file.write_text(LOG)
            wait, error = slow_fetches.read_agent_log(file)
        self.assertEqual(wait["text"], "A fetch has waited 10 s: 40 kB")
        self.assertEqual((error["level"], error["ms"] - wait["ms"]), ("ERROR", 500))

    def test_the_slowest_fetch_that_succeeded_is_shown_with_its_hosts_disks_and_log(self):
        record = night(fetch(6, 0, 12), fetch(7, 10, 40), fetch(8, 0, 90, failed=True))
        self.assertEqual(list(slow_fetches.lines(record)), [
            "slowest fetch: shuffle_1_2_3 from w2, from 10 to 40 s, for task 7 of sessions, which ended as TaskKilled",
            "  its disks were 100%/25% busy, and 50%/20% free",
            "  its agent, at 25 s: line 25"])

    def test_nothing_is_said_of_fetches_under_ten_seconds(self):
        self.assertEqual(list(slow_fetches.lines(night(fetch(6, 0, 9)))), [])
