"""Plays a wide map stage on six hosts of three disks that each serve first come, first served."""
import heapq
import random
from collections import Counter
from statistics import mean

READ_S, WRITE_S, COUNTED_S, OTHER_S = 0.24, 0.4, 0.2, 0.15


def play(seed, reads, writes, other_load, applications):
    draw = random.Random(seed)
    free, counted, events = [0.0] * 18, [0.0] * 18, []

    def serve(disk, now, seconds):
        free[disk] = max(free[disk], now) + seconds
        return free[disk]

    def new_file():
        first = draw.randrange(6)
        rack = draw.choice([rack for rack in range(3) if rack != first // 2])
        return [3 * host + draw.randrange(3) for host in (first, 2 * rack, 2 * rack + 1)]

    def choose(replicas, host, now):
        def way_s(disk):
            return 0 if disk // 3 == host else 0.05 if disk // 6 == host // 2 else 0.1

        def expected_s(disk):
            return COUNTED_S + max(0, (free if reads == "exact" else counted)[disk] - now) + way_s(disk)

        first = disk = min(replicas, key=lambda each: way_s(each) + draw.random() / 100)
        best = min(replicas, key=expected_s)
        if reads != "nearest" and expected_s(first) > draw.uniform(1.25, 2) * expected_s(best):
            disk = best
        counted[disk] = max(counted[disk], now) + COUNTED_S
        return disk, way_s(disk)

    def deal(host, shuffle):
        own = range(3 * host, 3 * host + 3)
        waits = [0.15 + queues[disk] for disk in own]
        shares = [1 if "even" in writes else min(1, 1.25 * min(waits) / wait) ** 2 for wait in waits]
        parts = [share / sum(shares) for share in shares]
        if "fewest" in writes and shuffle:
            disk = draw.choices(own, parts)[0]
            good = [each for each, share in zip(own, shares) if share > 0.5]
            if disk in good and (min(shares) < 1 or writes != "fewest"):
                disk = min(good, key=lambda each: owed[shuffle, each] + draw.random() / 2 - (each == disk) / 2)
            owed[shuffle, disk] += 1
            return disk
        if "golden" in writes and shuffle:
            owed[shuffle, host] = at = (owed.get((shuffle, host), draw.random()) + 0.618) % 1
            return own[(at > parts[0]) + (at > parts[0] + parts[1])]
        if "owed" in writes and shuffle:
            for disk, part in zip(own, parts):
                owed[shuffle, disk] += part
            if min(shares) == 1:
                disk = draw.choice(own)
            else:
                disk = max(own, key=lambda each: owed[shuffle, each] + draw.random() / 100)
            owed[shuffle, disk] -= 1
            return disk
        return draw.choices(own, parts)[0]

    def looks():
        now = yield 0
        while len(ends) < 18 * applications:
            gain = 0.05 if "lasting" in writes else 0.4
            queues[:] = [queue + gain * (max(0, until - now) - queue) for queue, until in zip(queues, free)]
            now = yield now + 0.25

    def slot(host, tasks):
        now = yield draw.random() / 10
        while tasks:
            task = next((task for task in tasks if any(disk // 3 == host for disk in task[0])), tasks[0])
            tasks.remove(task)
            early = deal(host, id(tasks))
            for replicas in task:
                disk, way_s = choose(replicas, host, now)
                now = yield serve(disk, now, 0.04)
                now = yield serve(disk, now + 0.01, READ_S - 0.04) + way_s + 0.1
            own = range(3 * host, 3 * host + 3)
            disk = {"at end": deal(host, None), "exact": min(own, key=free.__getitem__)}.get(writes, early)
            outputs[id(tasks), disk] += 1
            serve(disk, now, WRITE_S)
        ends.append(now)

    def others():
        now = yield 0
        while len(ends) < 18 * applications:
            serve(draw.randrange(18), now, OTHER_S)
            now = yield now + draw.expovariate(18 * other_load / OTHER_S)

    ends, queues, owed, outputs = [], [0.0] * 18, Counter(), Counter()
    stages = [[[new_file(), new_file()] for _ in range(100)] for _ in range(applications)]
    actors = [slot(host % 6, tasks) for tasks in stages for host in range(18)]
    actors += [looks()] + [others()] * (other_load > 0)
    for number, actor in enumerate(actors):
        heapq.heappush(events, (next(actor), number))
    while events:
        now, number = heapq.heappop(events)
        try:
            heapq.heappush(events, (actors[number].send(now), number))
        except StopIteration:
            pass
    return max(ends), mean(max(outputs[id(tasks), disk] for disk in range(18)) for tasks in stages)


WRITES = ["even", "shares", "fewest", "golden", "owed", "lasting fewest", "even fewest", "at end", "exact"]
for reads, writes in [*(("nearest", way) for way in WRITES), ("counted", "shares"), ("exact", "shares")]:
    cells = [[play(seed, reads, writes, *load) for seed in range(60)] for load in [(0, 1), (0.4, 1), (0, 2), (0.3, 2)]]
    print(reads, writes, *(f"{mean(s for s, _ in runs):.1f} ({mean(m for _, m in runs):.1f})" for runs in cells))
