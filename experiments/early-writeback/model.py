#!/usr/bin/python3
"""Prints how long one worker's maps take under each order of writing scratch files, on a disk of 150 operations a second."""

import random
from collections import deque
from dataclasses import dataclass
from multiprocessing import Pool
from statistics import mean

FILES, CHUNK_KB, SLOTS, TOTAL_MB, OPERATION_S, STEP_S = 200, 32, 4, 1600, 1 / 150, 0.001

# What a kilobyte of a file is worth writing. `age` is its map's, and `hit` the part of that map's files that has been written.
ORDERS = {
    "largest": lambda written, age, hit: 1,
    "written x2": lambda written, age, hit: 2 if written else 1,
    "written x4": lambda written, age, hit: 4 if written else 1,
    "written x2, oldest": lambda written, age, hit: (2 if written else 1) * (age + 0.1),
    "written x2, map most hit": lambda written, age, hit: (2 if written else 1) * (1 + 3 * hit),
}
CASES = [(22, 8), (22, 17), (22, 33), (22, 100), (35, 33)]  # The MB that may be dirty, and a map's MB.


@dataclass
class File:
    size_kb: int = 0
    dirty_kb: int = 0
    extents: int = 0
    written_s: float = 0  # When its last write ends.
    is_copied: bool = False


class Worker:
    def __init__(self, order, dirty_mb, map_mb, seed):
        self.order, self.limit_kb, self.map_mb, self.random = ORDERS[order], dirty_mb * 1000, map_mb, random.Random(seed)
        self.now = self.free_s = self.dirty_kb = self.writeback_kb = 0
        self.queue = deque()

    def run(self):
        maps, left = [Map(self) for _ in range(SLOTS)], TOTAL_MB // self.map_mb - SLOTS
        while maps:
            self.now += STEP_S
            while self.queue and self.queue[0][0] <= self.now:
                self.writeback_kb -= self.queue.popleft()[1]
            maps = [task for task in maps if task.until > self.now or task.step()]
            while len(maps) < SLOTS and left:
                maps, left = [*maps, Map(self)], left - 1
            if self.dirty_kb > self.limit_kb:
                self.write_scratch(maps)
        return self.now

    def is_throttled(self):
        return self.dirty_kb + self.writeback_kb > 2.1 * self.limit_kb

    def operate(self, kilobytes):
        self.free_s = max(self.free_s, self.now) + OPERATION_S
        self.queue.append((self.free_s, kilobytes))
        self.dirty_kb -= kilobytes
        self.writeback_kb += kilobytes
        return self.free_s

    def write_scratch(self, maps):
        def worth(task, file):
            return file.dirty_kb * self.order(file.written_s, self.now - task.born, task.hit / FILES), self.random.random()

        dirty = [(task, file) for task in maps for file in task.files if file.dirty_kb]
        for task, file in sorted(dirty, key=lambda pair: worth(*pair), reverse=True):
            if self.dirty_kb <= 0.95 * self.limit_kb:
                return
            task.hit += not file.written_s
            file.extents += not file.written_s or self.random.random() < 0.5
            file.written_s, file.dirty_kb = self.operate(file.dirty_kb), 0


class Map:
    def __init__(self, worker):
        self.worker, self.born, self.until = worker, worker.now, worker.now + 0.03
        self.files = deque(File() for _ in range(FILES))
        self.turns = worker.random.sample(self.files, FILES)
        self.chunks, self.output_kb, self.hit = worker.map_mb * 1000 // CHUNK_KB, 0, 0

    def step(self):
        """Fills at about 100 MB/s, or copies. Returns whether there is more to do."""
        work = self.fill if self.chunks else self.copy
        for _ in range(3 if self.chunks else 5):
            if self.files and self.until <= self.worker.now and not self.worker.is_throttled():
                work()
        if not self.files:
            self.worker.operate(self.output_kb)
        return bool(self.files)

    def fill(self):
        if self.chunks:
            chance = self.worker.random
            file = self.turns[self.chunks % FILES] if chance.random() < 0.8 else chance.choice(self.turns)
            file.size_kb += CHUNK_KB
            file.dirty_kb += CHUNK_KB
            self.worker.dirty_kb += CHUNK_KB
            self.chunks -= 1
            self.until = file.written_s if chance.random() < 0.3 else 0

    def copy(self):
        file = self.files[0]
        if not file.is_copied:
            self.output_kb += file.size_kb
            self.worker.dirty_kb += file.size_kb - file.dirty_kb
            file.is_copied, file.dirty_kb = True, 0
        if self.output_kb >= 2000:
            self.worker.operate(self.output_kb)
            self.output_kb = 0
        if file.written_s > self.worker.now:
            self.until = file.written_s
        elif file.extents:
            file.extents -= 1
            self.until = self.worker.operate(0)
        else:
            self.files.popleft()


def seconds(*arguments):
    return Worker(*arguments).run()


if __name__ == "__main__":
    with Pool(4) as pool:
        for name in ORDERS:
            print(name, [round(mean(pool.starmap(seconds, [(name, *case, seed) for seed in range(8)]))) for case in CASES])
