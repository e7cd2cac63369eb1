"""A run's controllers, which are all on the master. A contender may have none."""

import json
from contextlib import contextmanager

from agents import PORT_STEP, STATUS_PORT
from programs import await_true, kill_group


class Controllers:
    def __init__(self, agents, jobs, stack):
        self.agents = agents
        self.processes = [stack.enter_context(agents.controller(number, jobs)) for number in agents.controller_numbers]
        if self.processes:
            await_true(lambda: self.leader() is not None, "a controller to lead")

    def ask(self, number, path):
        return self.agents.status(path, STATUS_PORT + PORT_STEP * number)

    def statuses(self):
        """None for one that does not answer."""
        return [json.loads(self.ask(number, "/api/status") or "null") for number in range(len(self.processes))]

    def leader(self):
        leads = [bool(status) and status["role"] == "leader" and status["ready"] for status in self.statuses()]
        return leads.index(True) if any(leads) else None

    def ask_leader(self, path):
        leader = self.leader()
        return None if leader is None else self.ask(leader, path)

    @contextmanager
    def kill_leader(self, _):
        if self.processes:
            leader = self.leader()
            if leader is None:
                raise RuntimeError("no controller led")
            kill_group(self.processes[leader])
        yield

    def kill_all(self):
        for process in self.processes:
            kill_group(process)
