"""Writes random nights: python3 nights.py DIR PREFIX FIRST COUNT."""
import math
import random
import sys

HARDWARE = [
    "disks_per_host: 4",
    "disks_per_host: 2",
    "disks_per_host: 12",
    "disks_per_host: 4, reduce_slots: 3",
    "disks_per_host: 2, disk: {rate: 2GB/s, knee: 64, collapsed: 1500MB/s, seek: 0.1ms}",
    "disks_per_host: 6, disk: {rate: 120MB/s, knee: 2, collapsed: 30MB/s}",
    "disks_per_host: 6, oversubscription: 8",
    "disks_per_host: 4, nic: 2Gbit/s",
]


def night(name, number):
    draw = random.Random(number)
    racks, hosts = draw.choice([(4, 12), (6, 16), (5, 24), (8, 12)])
    count = draw.choice([30, 50, 70])
    block_mb = draw.choice([20, 40, 40, 80])
    total_mb = racks * hosts * draw.choice([40, 80, 160]) * 1000
    window_s = total_mb / (racks * hosts) / draw.choice([400, 800, 2000])
    sigma = draw.choice([1.2, 1.6, 2.0])
    dependent = draw.choice([0, 0.3, 0.3, 0.5])
    weights = [min(draw.lognormvariate(0, sigma), math.exp(1.8 * sigma)) for _ in range(count)]
    lines = [
        f"name: {name}",
        f"seed: {number}",
        f"cluster: {{racks: {racks}, hosts_per_rack: {hosts}, {HARDWARE[number % len(HARDWARE)]}}}",
        f"framework: {{parallel_fetches: {draw.choice([5, 5, 5, 10])}, slowstart: {draw.choice([1, 1, 1, 0.1])}}}",
        "jobs:",
    ]
    for job, weight in enumerate(weights):
        size_mb = max(100, int(total_mb * weight / sum(weights)))
        maps = max(2, int(math.sqrt(size_mb / block_mb * draw.uniform(1.5, 3.5))))
        keys = (
            f"name: job{job}, maps: {maps}, reducers: {max(1, size_mb // block_mb // maps)}, shuffle: {size_mb}MB, "
            f"submit: {draw.uniform(0, window_s):.1f}s, map_time: 8s, reduce_time: 2s, "
            f"partition_skew: {draw.choice([0, 0.2, 0.2, 0.7])}, map_skew: {draw.choice([0, 0.2, 0.2, 0.4])}"
        )
        if job and draw.random() < dependent:
            keys += f", after: [job{draw.randrange(job)}]"
        if draw.random() < 0.35:
            keys += f", map_racks: {sorted(draw.sample(range(racks), racks // 2))}"
        lines.append(f"  - {{{keys}}}")
    return "\n".join(lines) + "\n"


if __name__ == "__main__":
    folder, prefix, first, count = sys.argv[1], sys.argv[2], int(sys.argv[3]), int(sys.argv[4])
    for number in range(first, first + count):
        with open(f"{folder}/{prefix}{number}.yaml", "w") as out:
            out.write(night(f"{prefix}{number}", number))
