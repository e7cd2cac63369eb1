"""Prints Harrow's night on a sixth of its hosts, with blocks six times as large. Needs PyYAML."""
import pathlib

import yaml

night = yaml.safe_load((pathlib.Path(__file__).parent / "../../scenarios/sim-harrow.yaml").read_text())
night.update(name="crowded", cluster={"racks": 10, "hosts_per_rack": 40})
for job in night["jobs"]:
    job["maps"] = max(2, round(job["maps"] / 6))
    job["reducers"] = max(1, round(job["reducers"] / 6))
    job["shuffle"] = f"{int(job['shuffle'][:-2]) // 6}MB"
    if job["partition_skew"] > 0.5:
        # Keeps the largest reducer about as large as it was.
        job["partition_skew"] = 1.1
    if "map_racks" in job:
        first = next(rack for rack in job["map_racks"] if (rack - 1) % 60 not in job["map_racks"])
        job["map_racks"] = sorted((first // 6 + i) % 10 for i in range(5))
print(yaml.dump(night, default_flow_style=None), end="")
