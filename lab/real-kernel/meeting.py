"""Keeps the machines in step. Each has the list of runs from its own command line, so only measurements travel."""

import json
import socket
import time

PORT = 7070
CONNECT_LIMIT_S = 300


class Chair:
    """The master's end."""

    def __init__(self, address, workers):
        with socket.create_server((address, PORT)) as server:
            server.settimeout(CONNECT_LIMIT_S)
            self.links = [server.accept()[0].makefile("rw") for _ in range(workers)]

    def meet(self):
        """Waits until every worker has come here, lets them all go on, and returns what they brought."""
        brought = [link.readline() for link in self.links]
        if not all(brought):
            raise SystemExit("A worker has stopped. Its own output says why.")
        for link in self.links:
            print(file=link, flush=True)
        return [json.loads(line) for line in brought]


class Member:
    """A worker's end."""

    def __init__(self, master):
        deadline = time.monotonic() + CONNECT_LIMIT_S
        while True:
            try:
                self.link = socket.create_connection((master, PORT)).makefile("rw")
                return
            except ConnectionRefusedError:
                if time.monotonic() > deadline:
                    raise
                time.sleep(0.3)

    def meet(self, bringing=None):
        print(json.dumps(bringing), file=self.link, flush=True)
        if not self.link.readline():
            raise SystemExit("The master has stopped. Its own output says why.")
