"""Prints when each application ended, for each night in the benchmark's results."""

import json
import sys

for record in map(json.loads, open(sys.argv[1])):
    ends = {}
    for job in record["jobs"]:
        seconds = round((job["end_ms"] - job["night_ms"]) / 1000)
        ends[job["application"]] = max(ends.get(job["application"], 0), seconds)
    print(record["work"], record["contender"], ends)
