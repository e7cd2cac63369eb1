#!/usr/bin/env python3
"""Simulates random single jobs, and prints Foreflow's time over the best baseline's: sweep.py FIRST_SEED COUNT."""
import json
import math
import random
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path

DISKS = ["{}"] * 4 + ["{knee: 1, collapsed: 80MB/s, seek: 3.5ms}", "{knee: 1, collapsed: 95MB/s, seek: 3.5ms}",
                      "{knee: 2}", "{collapsed: 120MB/s, seek: 2ms}", "{rate: 2GB/s, collapsed: 2GB/s, seek: 0.05ms}"]


def scenario(seed):
    draw = random.Random(seed)
    pick = draw.choice

    def between(low, high):
        return math.exp(draw.uniform(math.log(low), math.log(high)))

    racks, hosts, disks = pick([1, 1, 2, 4]), pick([2, 4, 4, 8]), pick([1, 2, 4, 4, 12])
    block = between(.02, 200)
    blocks = min(60000, max(8, racks * hosts * min(disks, 4) * between(3, 60) / (.008 + block / 150)))
    maps = max(2, round(min(1200, blocks ** draw.uniform(.35, .75))))
    reducers = max(2, round(blocks / maps))
    disk = pick(DISKS)
    return (f"seed: {seed}\n"
            f"cluster: {{racks: {racks}, hosts_per_rack: {hosts}, disks_per_host: {disks}, "
            f"reduce_slots: {pick([1, 2, 8, 8, 24])}, map_slots: 40, nic: {pick([1, 10, 10, 10, 25])}Gbit/s, "
            f"agent_memory: {pick(['256MB', '1GB', '1GB', '1GB', '8GB'])}, disk: {disk}}}\n"
            f"framework: {{fetcher: {pick(['spark'] * 5 + ['hadoop'])}}}\n"
            f"jobs: [{{name: j, maps: {maps}, reducers: {reducers}, shuffle: {max(1, maps * reducers * block):.0f}MB, "
            f"map_time: 1s, reduce_time: 1s, partition_skew: {pick([0, 0, .3, .7])}, map_skew: {pick([0, .2])}}}]\n")


def ratio(seed):
    with tempfile.TemporaryDirectory() as out:
        night = Path(out, "night.yaml")
        night.write_text(scenario(seed))
        # A baseline may time out, which the exit code says.
        subprocess.run(["./foreflow", "simulate", night, "--policy", "stock,local,local-readahead,foreflow", "--out", out],
                       capture_output=True)
        *baselines, ours = json.loads(Path(out, "report.json").read_text())["runs"]
    best = min((run for run in baselines if not run["jobs_failed"]), key=lambda run: run["makespan_s"])
    print(f"{seed}: {ours['makespan_s']:.1f} s, {best['policy']} {best['makespan_s']:.1f} s", flush=True)
    return math.inf if ours["jobs_failed"] else ours["makespan_s"] / best["makespan_s"]


if __name__ == "__main__":
    first, count = map(int, sys.argv[1:])
    ratios = [ratio(seed) for seed in range(first, first + count)]
    print(f"geometric mean {statistics.geometric_mean(ratios):.3f}, worst {max(ratios):.3f}, "
          f"{sum(each > 1.03 for each in ratios)} of {count} over 3% behind")
