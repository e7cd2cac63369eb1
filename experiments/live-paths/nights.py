#!/usr/bin/env python3
"""Writes nights of few, fast flows: nights.py DIR. Those named tune-* were for trying designs, the rest for judging."""
import pathlib
import random
import sys

# name: racks, hosts a rack, spines, NIC in Gbit/s, oversubscription, reduce slots, open fetches, mean block in MB, weak links
NIGHTS = {
    "tune-a": (4, 8, 4, 25, 2, 1, 1, 1000, 0),
    "tune-b": (6, 8, 4, 100, 2, 2, 2, 1500, 0),
    "tune-c": (4, 12, 4, 25, 3, 2, 5, 300, 2),
    "fast-25g": (6, 12, 4, 25, 3, 2, 2, 500, 0),
    "fast-100g": (4, 8, 8, 100, 1, 1, 1, 2000, 0),
    "fast-40g-weak": (5, 8, 4, 40, 2, 2, 3, 800, 3),
}

for name, (racks, hosts, spines, nic, over, slots, fetches, block, weak) in NIGHTS.items():
    draw = random.Random(name)
    lines = [
        "# Flash disks, fast NICs and few large blocks, so that a handful of flows share each uplink.",
        f"name: {name}",
        "seed: 1",
        f"cluster: {{racks: {racks}, hosts_per_rack: {hosts}, spines: {spines}, nic: {nic}Gbit/s, oversubscription: {over},"
        f" reduce_slots: {slots}, disks_per_host: 2, disk: {{rate: {nic // 8 + 1}GB/s, knee: 64, collapsed: {nic // 8}GB/s, seek: 0.05ms}}}}",
        f"framework: {{parallel_fetches: {fetches}}}",
        "jobs:",
    ]
    for job in range(8):
        maps = draw.randint(racks * hosts // 2, racks * hosts)
        reducers = draw.randint(racks * hosts // 3, racks * hosts)
        size = int(maps * reducers * block * draw.uniform(0.5, 1.5))
        after = f", after: [job{draw.randrange(job)}]" if job and draw.random() < 0.25 else ""
        lines.append(
            f"  - {{name: job{job}, maps: {maps}, reducers: {reducers}, shuffle: {size}MB, submit: {draw.uniform(0, 10):.1f}s,"
            f" map_time: 2s, reduce_time: 500ms, partition_skew: {draw.choice([0.1, 0.3, 0.5])}, map_skew: {draw.choice([0, 0.2, 0.4])}{after}}}")
    if weak:
        lines.append("events:")
        lines += [f"  - {{at: 0s, link: rack{i}/spine{i}, capacity: 25%}}" for i in range(weak)]
    pathlib.Path(sys.argv[1], name + ".yaml").write_text("\n".join(lines) + "\n")
