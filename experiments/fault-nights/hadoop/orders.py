"""What an operator and a scheduler ask of the controllers during a night, and what later leaders remember of it."""

import json
import uuid
from datetime import datetime, timezone
from itertools import count

from cluster import each
from hadoop_settings import CONTROLLERS

PRIORITY = 7


def event(number):
    upstream = [{"job": {"namespace": "night", "name": "first"}}]
    return json.dumps({
        "eventType": "START", "eventTime": datetime.now(timezone.utc).isoformat(),
        "job": {"namespace": "night", "name": f"task{number}"},
        "run": {"runId": str(uuid.uuid4()), "facets": {"jobDependencies": {"upstream": upstream}}}}).encode()


def ask_all(cluster, path, body=None):
    """The answers that came with status 200."""
    return [answer for answer in each(lambda host: cluster.ask(host, path, body, None), CONTROLLERS) if answer is not None]


def send_events(cluster, record, ended):
    for number in count():
        record("lineage", task=f"task{number}", is_stored=bool(ask_all(cluster, "/api/v1/lineage", event(number))))
        if ended.wait(0.3) or (cluster.out / "over").exists():
            return


def watch_priority(cluster, record, ended):
    """While Spark's application has the priority, a job that is put first would get one more."""
    while not ask_all(cluster, f"/api/jobs/priority?job=sorts&to={PRIORITY}", b"") and not ended.wait(1):
        pass
    while not ended.wait(1) and not (cluster.out / "over").exists():
        for answer in ask_all(cluster, "/api/jobs/what-if?job=b-*&to=first"):
            record("priority", is_kept=json.loads(answer)["priority"] == PRIORITY + 1)


def known_tasks(cluster):
    return [task["name"] for answer in ask_all(cluster, "/api/dag") for task in json.loads(answer)]
