"""evict.py HOME KEEP empties the cache of three spindles, and with `true` then reads what keeping footers would have left."""
import os
import subprocess
import sys
from pathlib import Path

for mount in Path(sys.argv[1]).glob("d?/mnt"):
    (mount.parent / "speed").write_text("20\n")
    subprocess.run(["sync", "-f", mount])
    for output in mount.glob("out*"):
        output.unlink()
    for block in mount.rglob("blk_*"):
        file, size = os.open(block, os.O_RDONLY), block.stat().st_size
        os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED)
        os.posix_fadvise(file, 0, 0, os.POSIX_FADV_RANDOM)
        if sys.argv[2] == "true":
            for start, length in [(0, 1), (size - 4096, 4096)] if block.suffix else [(size - 65536, 65536)]:
                os.pread(file, length, start)
        os.close(file)
    subprocess.run(["sync", "-f", mount])
    (mount.parent / "speed").write_text("0.4\n")
