import subprocess
import unittest
from contextlib import ExitStack, contextmanager, nullcontext
from unittest.mock import Mock, patch

from conditions import Event
from host import Host
from programs import kill_group

CRASH = Event("crash", 0)


@contextmanager
def sleeper(*_):
    with subprocess.Popen(["sleep", "600"], start_new_session=True) as process:
        try:
            yield process
        finally:
            kill_group(process)


class HostTest(unittest.TestCase):
    def setUp(self):
        self.stack = ExitStack()
        self.addCleanup(self.stack.close)
        self.stack.enter_context(patch("fabric.silence", nullcontext))
        self.host = Host(Mock(), Mock(spindles=[0, 1]), Mock(background=sleeper))
        self.host.keep_servers_up = Mock()
        self.server = self.stack.enter_context(self.host.serving(sleeper))

    def is_running(self):
        return self.server.process.poll() is None

    def test_servers_start_again_only_when_the_last_crash_ends(self):
        with self.host.impose(CRASH):
            with self.host.impose(CRASH):
                self.assertFalse(self.is_running())
            self.assertFalse(self.is_running())
        self.assertTrue(self.is_running())

    def test_a_host_that_is_down_when_the_night_ends_stays_down(self):
        with self.host.impose(CRASH):
            self.host.over.set()
        self.assertEqual((self.is_running(), self.host.is_down), (False, True))

    def test_a_killed_agent_stays_away_until_its_event_ends_though_its_host_returns(self):
        self.host.agent = self.server
        with self.host.impose(Event("killed-agent", 0)):
            self.assertFalse(self.is_running())
            with self.host.impose(CRASH):
                pass
            self.assertFalse(self.is_running())
        self.assertTrue(self.is_running())

    def test_an_agent_that_is_away_when_the_night_ends_is_lost(self):
        self.host.agent = self.server
        with self.host.impose(Event("killed-agent", 0)):
            self.host.over.set()
        self.assertFalse(self.is_running())
        self.assertIsNotNone(self.host.agent_lost_ms)

    def test_background_traffic_that_is_due_during_a_crash_begins_when_the_host_returns(self):
        with self.host.impose(CRASH):
            self.stack.enter_context(self.host.impose(Event("hdfs-read", 0, mb_s=1)))
            self.assertIsNone(self.host.servers[1].process)
        self.assertIsNone(self.host.servers[1].process.poll())

    def test_background_traffic_that_ends_by_itself_is_an_error(self):
        with self.assertRaisesRegex(RuntimeError, "ended early"), self.host.impose(Event("hdfs-write", 0, mb_s=1)):
            self.host.servers[1].process.kill()
            self.host.servers[1].process.wait()

    def test_a_stall_stops_only_its_own_disk_and_then_restores_it(self):
        with self.host.impose(Event("stalled-disk", 0, 5, disk=1)):
            pass
        self.assertEqual([call.args for call in self.host.disks.set_speed.mock_calls], [(1, 0), (1, 1)])
