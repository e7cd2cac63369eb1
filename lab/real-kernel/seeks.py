"""Says which kinds of file a spindle's bytes and seeks belong to, from its trace and the places of its files."""

import fcntl
import os
import re
import struct
import threading
from collections import Counter, defaultdict
from contextlib import suppress

PERIOD_S = 1
BLOCK_BYTES = 4096
# By a file's name. The first kind is also that of what no file holds, such as the journal and the inodes.
KINDS = {
    "file system": r"",
    "table": r"blk_\d+",
    "table checksum": r"blk_.*\.meta",
    "shuffle": r"shuffle_.*\.data.*",
    "shuffle index": r"shuffle_.*\.(index|checksum).*",
    "spill": r"temp_.*",
}
VISIT, VISITS_MAX = struct.Struct("qiid"), 16384
FIEMAP, FIEMAP_HEAD, FIEMAP_EXTENT = 0xC020660B, struct.Struct("QQIIII"), struct.Struct("QQQ16xI12x")
EXTENTS_MAX, EXTENT_HAS_NO_PLACE = 256, 2


def kind_of(name):
    return next((kind for kind, pattern in enumerate(KINDS.values()) if re.fullmatch(pattern, name)), 0)


def extents_of(path):
    """The offset on the device and the length of each. The offset is None while the bytes are only in memory."""
    reply = bytearray(FIEMAP_HEAD.pack(0, 1 << 62, 0, 0, EXTENTS_MAX, 0)) + bytes(EXTENTS_MAX * FIEMAP_EXTENT.size)
    with open(path, "rb", buffering=0) as file:
        fcntl.ioctl(file, FIEMAP, reply)
    found = reply[FIEMAP_HEAD.size:][:FIEMAP_HEAD.unpack_from(reply)[3] * FIEMAP_EXTENT.size]
    extents = FIEMAP_EXTENT.iter_unpack(found)
    return [(None if flags & EXTENT_HAS_NO_PLACE else at, size) for _, at, size, flags in extents]


class Layout:
    """The kind of file that last held each block of a device. A file that lives for under a period may be missed."""

    def __init__(self, size_bytes):
        self.kinds = bytearray(size_bytes // BLOCK_BYTES)
        self.placed = set()

    def mark(self, name, offset, size):
        first, count = offset // BLOCK_BYTES, size // BLOCK_BYTES
        self.kinds[first:first + count] = bytes([kind_of(name)]) * count

    def survey(self, directory):
        with suppress(FileNotFoundError):
            for entry in list(os.scandir(directory)):
                if entry.is_dir(follow_symlinks=False):
                    self.survey(entry.path)
                elif entry.is_file(follow_symlinks=False):
                    self.place(entry)

    def place(self, entry):
        with suppress(FileNotFoundError):
            version = entry.path, entry.stat().st_size
            if version not in self.placed:
                extents = extents_of(entry.path)
                for offset, size in extents:
                    if offset is not None:
                        self.mark(entry.name, offset, size)
                if all(offset is not None for offset, _ in extents):
                    self.placed.add(version)

    def charge(self, trace, totals):
        for offset, size, is_write, seek_s in VISIT.iter_unpack(trace):
            kind = list(KINDS)[self.kinds[offset // BLOCK_BYTES]]
            totals[f"{'write' if is_write else 'read'} {kind}"].update(bytes=size, seeks=int(seek_s > 0), seek_s=seek_s)


class Attribution(threading.Thread):
    def __init__(self, spindles):
        super().__init__(daemon=True)
        self.layouts = {spindle: Layout((spindle / "backing").stat().st_size) for spindle in spindles}
        self.totals = {spindle: defaultdict(Counter) for spindle in spindles}
        self.stopped = threading.Event()

    def __enter__(self):
        self.collect()
        for totals in self.totals.values():
            totals.clear()
        self.start()
        return self

    def __exit__(self, *_):
        self.finish()

    def finish(self):
        """The totals of each spindle."""
        self.stopped.set()
        self.join()
        return list(self.totals.values())

    def run(self):
        while not self.stopped.wait(PERIOD_S):
            self.collect()
        self.collect()

    def collect(self):
        for spindle, layout in self.layouts.items():
            # First, since a file gets its place only when it is written.
            with open(spindle / "fuse/trace", "rb", buffering=0) as file:
                trace = file.read(VISITS_MAX * VISIT.size)
            layout.survey(spindle / "mnt")
            layout.charge(trace, self.totals[spindle])
