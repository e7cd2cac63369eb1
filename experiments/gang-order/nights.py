#!/usr/bin/env python3
"""Writes ten random nights with large blocks and few slots into a directory: nights.py DIR [AGENT_MEMORY]."""
import math
import random
import sys

# Seed, cluster, jobs, terabytes, and the ranges of the block size and the reducer size in MB.
NIGHTS = [
    (101, "racks: 6, hosts_per_rack: 15, disks_per_host: 3, reduce_slots: 2", 45, 4, (5, 80), (500, 5000)),
    (102, "racks: 4, hosts_per_rack: 25, disks_per_host: 6, reduce_slots: 3", 50, 6, (8, 120), (1000, 6000)),
    (103, "racks: 5, hosts_per_rack: 10, disks_per_host: 2, reduce_slots: 2", 30, 1.5, (2, 30), (300, 2500)),
    (104, "racks: 3, hosts_per_rack: 20, disks_per_host: 4, reduce_slots: 4, nic: 2Gbit/s", 35, 2, (4, 60), (400, 4000)),
    (105, "racks: 4, hosts_per_rack: 12, disks_per_host: 4, reduce_slots: 3, "
          "disk: {knee: 1, collapsed: 80MB/s, seek: 3.5ms}", 35, 2.5, (2, 50), (400, 3000)),
    (201, "racks: 5, hosts_per_rack: 16, disks_per_host: 4, reduce_slots: 2", 40, 4, (4, 70), (500, 5000)),
    (202, "racks: 4, hosts_per_rack: 12, disks_per_host: 6, reduce_slots: 3", 35, 3, (1, 25), (300, 3000)),
    (203, "racks: 6, hosts_per_rack: 10, disks_per_host: 2, reduce_slots: 4, "
          "disk: {knee: 1, collapsed: 95MB/s, seek: 3.5ms}", 35, 2, (.5, 30), (200, 2500)),
    (204, "racks: 4, hosts_per_rack: 20, disks_per_host: 3", 35, 2.5, (.2, 15), (200, 2000)),
    (205, "racks: 3, hosts_per_rack: 20, disks_per_host: 8, reduce_slots: 6", 35, 3, (.3, 10), (200, 2000)),
]


def jobs(seed, count, terabytes, blocks, reducers):
    draw = random.Random(seed)

    def between(low, high):
        return math.exp(draw.uniform(math.log(low), math.log(high)))

    weights = [min(draw.paretovariate(1.3), 25) for _ in range(count)]
    for number, weight in enumerate(weights):
        size = weight * (terabytes * 1e6 / sum(weights))
        reducer, block = between(*reducers), between(*blocks)
        line = (f"name: job{number}, maps: {max(4, min(1500, round(reducer / block)))}, "
                f"reducers: {max(2, round(size / reducer))}, shuffle: {size:.0f}MB, submit: {draw.uniform(0, 50):.1f}s, "
                f"map_time: 4s, reduce_time: 2s, partition_skew: {draw.choice([0, .1, .2, .2, .4])}, "
                f"map_skew: {draw.choice([0, .1, .2])}")
        if number > 3 and draw.random() < .12:
            line += f", after: [job{draw.randrange(number)}]"
        yield f"  - {{{line}}}\n"


memory = f", agent_memory: {sys.argv[2]}" if len(sys.argv) > 2 else ""
for seed, cluster, *shape in NIGHTS:
    with open(f"{sys.argv[1]}/large-{seed}.yaml", "w") as night:
        night.write(f"name: large-{seed}\nseed: {seed}\ncluster: {{{cluster}{memory}}}\njobs:\n")
        night.writelines(jobs(seed, *shape))
