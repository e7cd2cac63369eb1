"""A worker's servers, and what the events of a night do to them and to its hardware."""

import os
import signal
import threading
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from pathlib import Path

import fabric
from conditions import BACKGROUND, DISK_EVENTS
from events import Speed
from memory import descendants
from programs import AS_SPARK, kill_group, now_ms

# At the highest priority, both within its session and among sessions, so that it really takes a core.
FIRST_IN_LINE = ["sh", "-c", 'echo -20 > /proc/self/autogroup; exec nice -n -20 "$@"', "sh"]
BUSY_LOOP = ["sh", "-c", "while :; do :; done"]


class Server:
    """A program that starts again when its host returns. `launch` gives a context in which it runs."""

    def __init__(self, launch):
        self.launch = launch
        self.stack = ExitStack()
        self.process = None

    def start(self):
        self.process = self.stack.enter_context(self.launch())

    def stop(self):
        self.stack.close()


def is_executor(pid):
    with suppress(FileNotFoundError, ProcessLookupError):
        arguments = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
        return arguments[0].endswith("java") and any(a.endswith("CoarseGrainedExecutorBackend") for a in arguments)


class Host:
    def __init__(self, programs, disks, hdfs):
        self.programs = programs
        self.disks = disks
        self.hdfs = hdfs
        self.speeds = [Speed(partial(disks.set_speed, disk)) for disk in range(len(disks.spindles))]
        self.over = threading.Event()
        # It guards what follows, since each event has a thread.
        self.lock = threading.Lock()
        self.servers = []
        self.agent = None  # One of those, if the contender has agents.
        self.agent_lost_ms = None
        self.crashes = 0  # Those that now hold.
        self.silence = ExitStack()
        self.is_down = self.has_returned = False

    @contextmanager
    def serving(self, launch):
        server = Server(launch)
        with self.lock:
            if not self.is_down:
                server.start()
            self.servers.append(server)
        try:
            yield server
        finally:
            with self.lock:
                self.servers.remove(server)
                server.stop()

    def impose(self, event):
        if event.kind in DISK_EVENTS:
            return self.speeds[event.disk].lowered(event.speed)
        if event.kind in BACKGROUND:
            return self.background(event)
        others = {"neighbour": self.neighbour, "killed-executor": self.kill_executor, "killed-agent": self.kill_agent,
                  "crash": self.crash}
        return others[event.kind](event)

    @contextmanager
    def background(self, event):
        with self.serving(partial(self.hdfs.background, event.kind.removeprefix("hdfs-"), event.mb_s)) as server:
            yield
            with self.lock:
                if not self.is_down and server.process.poll() is not None:
                    raise RuntimeError(f"its program ended early; see the logs in {self.programs.home}")

    @contextmanager
    def neighbour(self, event):
        """Its memory comes out of the host's allowance, as it would out of the page cache."""
        options = self.programs.options
        with ExitStack() as stack:
            for _ in range(event.cores):
                stack.enter_context(self.programs.running("neighbour", AS_SPARK, BUSY_LOOP, FIRST_IN_LINE))
            stack.enter_context(options.allowances.reduced(options.name, event.memory_mb))
            yield

    @contextmanager
    def kill_executor(self, event):
        with self.lock:
            executors = sorted(filter(is_executor, descendants(os.getpid())))
            if not executors and not self.is_down:
                raise RuntimeError("its host had no executor")
            if executors:
                os.kill(executors[event.executor % len(executors)], signal.SIGKILL)
        yield

    @contextmanager
    def kill_agent(self, _):
        """A host that returns meanwhile does so without it. If it is still away when the night ends, it stays so."""
        agents, killed_ms = [self.agent] if self.agent else [], now_ms()
        with self.lock:
            for agent in agents:
                self.servers.remove(agent)
                agent.stop()
        yield
        with self.lock:
            for agent in agents:
                self.servers.append(agent)
                if self.over.is_set():
                    self.agent_lost_ms = killed_ms
                elif not self.is_down:
                    self.has_returned = True
                    agent.start()

    @contextmanager
    def crash(self, _):
        """A host that is still down when the night ends refuses its peers from then on, so the check need not wait."""
        with self.lock:
            self.crashes += 1
            if not self.is_down:
                self.is_down = True
                self.silence.enter_context(fabric.silence())
                for server in self.servers:
                    kill_group(server.process)
                for server in self.servers:
                    server.stop()
        self.disks.forget_cache()
        yield
        with self.lock:
            self.crashes -= 1
            if not self.crashes:
                self.silence.close()
                self.is_down = self.over.is_set()
                if not self.is_down:
                    self.has_returned = True
                    for server in self.servers:
                        server.start()
        self.keep_servers_up()

    def keep_servers_up(self):
        """As systemd would. Spark's master turns a worker away until it has given up the last one of that address."""
        while not self.over.wait(1):
            with self.lock:
                for server in self.servers:
                    if not self.is_down and server.process.poll() is not None:
                        server.stop()
                        server.start()
