#!/usr/bin/env python3
"""Writes out each finished output and drops it from the cache, since the machine has memory for every file."""
import glob
import os
import sys
import time

cooled = set()
while True:
    for index in set(glob.glob(sys.argv[1] + "/usercache/*/appcache/*/output/*/file.out.index")) - cooled:
        try:
            with open(index.removesuffix(".index")) as data:
                os.fdatasync(data.fileno())
                os.posix_fadvise(data.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            cooled.add(index)
        except FileNotFoundError:
            pass
    time.sleep(0.05)
