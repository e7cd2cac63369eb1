#!/usr/bin/env python3
"""
cool.py DIR MEGABYTES   imitates a host whose shuffles are far larger than its memory. It writes out each finished output and
drops it from the cache. Of what is read back it leaves so much, and drops what was read longest ago. It needs Linux 6.5.
"""
import ctypes
import glob
import os
import sys
import threading
import time

CHUNK, CACHESTAT = 2 << 20, 451
libc, files = ctypes.CDLL(None), {}


def cached(file, offset):
    counts = (ctypes.c_long * 5)()
    libc.syscall(CACHESTAT, file, (ctypes.c_long * 2)(offset, CHUNK), counts, 0)
    return counts[0] * 4096


def cool():
    """It passes over spills, whose names end in a shorter number, since Tez renames or merges them."""
    while True:
        for index in set(glob.glob(sys.argv[1] + "/usercache/*/appcache/*/output/*_[0-9][0-9][0-9][0-9][0-9]/file.out.index")) - set(files):
            try:
                file = os.open(index.removesuffix(".index"), os.O_RDONLY)
            except FileNotFoundError:
                continue
            # A later stage's tiny outputs would stay cached on any host.
            if os.fstat(file).st_size > CHUNK:
                os.fdatasync(file)
                os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED)
            files[index] = file
        time.sleep(0.05)


threading.Thread(target=cool, daemon=True).start()
sizes = {}
while True:
    for file in list(files.values()):
        for offset in range(0, os.fstat(file).st_size, CHUNK):
            size = cached(file, offset)
            if size > sizes.get((file, offset), 0):
                sizes.pop((file, offset), None)
            sizes[file, offset] = size
    excess = sum(sizes.values()) - int(sys.argv[2]) * 1e6
    for (file, offset), size in sizes.items():
        if excess > 0 and size:
            os.posix_fadvise(file, offset, CHUNK, os.POSIX_FADV_DONTNEED)
            excess -= size
    time.sleep(0.1)
