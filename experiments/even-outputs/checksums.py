"""checksums.py SPINDLE counts the seeks to write blocks and read their footers, by when checksums are written."""
import ctypes
import os
import sys
import time
from pathlib import Path

spindle = Path(sys.argv[1])
libc = ctypes.CDLL(None)


def write_out(path, flags):
    with open(path) as file:
        libc.sync_file_range(file.fileno(), ctypes.c_long(0), ctypes.c_long(0), flags)


def counters():
    return {name: float(value) for name, value in map(str.split, (spindle / "fuse/stats").read_text().splitlines())}


for way in ["later", "after", "before"] * 2:
    directory = spindle / "mnt" / str(time.time())
    directory.mkdir()
    before = counters()
    blocks = [(directory / f"blk_{number}", directory / f"blk_{number}.meta") for number in range(24)]
    for number, (data, checksums) in enumerate(blocks):
        data.write_bytes(bytes(11_500_000))
        checksums.write_bytes(bytes(90_000))
        for path in {"later": [data], "after": [data, checksums], "before": [checksums, data]}[way]:
            write_out(path, 2)
        write_out(data, 7)
        # As Linux would, when a tenth of the memory is dirty.
        if number % 3 == 2:
            for _, path in blocks[number - 2:number + 1]:
                write_out(path, 2)
    os.system(f"sync -f {directory}")
    for paths in blocks[::2] + blocks[1::2]:
        files = [os.open(path, os.O_RDONLY) for path in paths]
        for file in files:
            os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED)
            os.posix_fadvise(file, 0, 0, os.POSIX_FADV_RANDOM)
        os.posix_fadvise(files[1], 0, 0, os.POSIX_FADV_WILLNEED)
        os.pread(files[0], 65536, 11_500_000 - 65536)
        os.pread(files[1], 90_000, 0)
        for file in files:
            os.close(file)
    print(way, {name: round(count - before[name], 2) for name, count in counters().items() if "seek" in name})
