"""Prints how long each reducer of a replay waited after its last large block had left the serving agent.

Usage: last-bytes.py DIR, after `foreflow run FILE --policy foreflow --out DIR`.
"""

import json
import sys
from pathlib import Path

out = Path(sys.argv[1])
events = [json.loads(line) for file in out.glob("*/history/*.jsonl") for line in file.open()]
job_of_key = {event["shuffle"]: event["job"] for event in events if event["event"] == "job_started"}
jobs = [job["name"] for job in json.loads((out / "report.json").read_text())["runs"][0]["jobs"]]

served_us = {}
for event in events:
    if event["event"] == "served" and "warm-up" not in event["shuffle"]:
        # A replayed job's shuffle is named after app-replay-NNNN.
        reducer = (jobs[int(event["shuffle"].split("-")[2][:4])], event["first_partition"])
        served_us[reducer] = max(served_us.get(reducer, 0), event["at_us"])

waits = sorted(
    (event["at_us"] - served_us[reducer]) / 1e6
    for event in events
    if event["event"] == "fetched" and (reducer := (job_of_key[event["shuffle"]], event["partition"])) in served_us
)
for share in (0.5, 0.95, 0.99, 1):
    print(f"{share:4.0%} of {len(waits)} reducers: {waits[int(share * (len(waits) - 1))]:.2f} s")
