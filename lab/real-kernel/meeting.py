"""Keeps the machines in step. Each has the list of runs from its own command line, so only measurements travel."""

import json
import socket
import time

PORT = 7070
CONNECT_LIMIT_S = 300


def open_link(connection):
    """It fails after a minute and a half of silence, since a machine that stops takes its routers with it."""
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    for option in socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL, socket.TCP_KEEPCNT:
        connection.setsockopt(socket.IPPROTO_TCP, option, 9)
    return connection.makefile("rw")


class Chair:
    """The master's end."""

    def __init__(self, address, workers):
        with socket.create_server((address, PORT)) as server:
            server.settimeout(CONNECT_LIMIT_S)
            self.links = [open_link(server.accept()[0]) for _ in range(workers)]
        self.met_at = time.monotonic()
        self.steps_s = {}  # How long it last took to come to each step from the one before.

    def meet(self, step):
        """Waits until every worker has come to this step, lets them all go on, and returns what they brought."""
        lines = [link.readline() for link in self.links]
        if not all(lines):
            raise SystemExit("A worker has stopped. Its own output says why.")
        steps, brought = zip(*map(json.loads, lines))
        if set(steps) != {step}:
            raise SystemExit(f"The master is at '{step}', and workers at {set(steps)}. Give all the same command.")
        for link in self.links:
            print(file=link, flush=True)
        before, self.met_at = self.met_at, time.monotonic()
        self.steps_s[step] = round(self.met_at - before, 1)
        return brought


class Member:
    """A worker's end."""

    def __init__(self, master):
        deadline = time.monotonic() + CONNECT_LIMIT_S
        while True:
            try:
                self.link = open_link(socket.create_connection((master, PORT)))
                return
            except OSError:
                if time.monotonic() > deadline:
                    raise
                time.sleep(0.3)

    def meet(self, step, bringing=None):
        print(json.dumps([step, bringing]), file=self.link, flush=True)
        if not self.link.readline():
            raise SystemExit("The master has stopped. Its own output says why.")
