"""A worker's disks, and the kernel's settings for them."""

import os
import re
import shutil
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from conditions import Disk
from programs import KIT, SPARK_USER, on_cores

SPINDLE_MB_S = 150
# Nothing need wait for the spindles while tables are loaded and answers are checked.
UNTIMED_SPEED = 20


def override(stack, setting, value):
    """Changes one of the kernel's settings until the stack closes."""
    # A list of choices has the present one in brackets.
    stack.callback(setting.write_text, re.sub(r"(?s).*\[(.*)].*", r"\1", setting.read_text()))
    setting.write_text(str(value))


def device_of(directory):
    number = directory.stat().st_dev
    device = Path(f"/sys/dev/block/{os.major(number)}:{os.minor(number)}").resolve(strict=True)
    return device.parent if (device / "partition").exists() else device


def make_spindle(directory, size_mb, disk, options):
    settings = disk.firmware | {"flash": int(disk.kind == "flash")}
    if options.room > 1:
        settings["span_mb"] = size_mb
    up = [*on_cores(options.rig_cores), KIT / "spindle/device.sh", "up", directory, f"{size_mb * options.room}M"]
    up += options.firmware
    up += [f"{name}={value}" for name, value in settings.items()]
    # In a session of its own, or a signal to the benchmark's group would end it while it is mounted.
    made = subprocess.run(up, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True, start_new_session=True)
    if made.returncode:
        raise SystemExit(f"Could not make a spindle in {options.disk}: {made.stderr}")


def difference(now, before):
    return {name: count - before[name] for name, count in now.items()}


class Disks:
    def __init__(self, options, stack):
        options.disk.mkdir(parents=True, exist_ok=True)
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=options.disk)))
        directory.chmod(0o755)
        self.models = [Disk("spindle", SPINDLE_MB_S)] * options.spindles
        if options.conditions:
            self.models = options.conditions.hosts[options.workers.index(options.name)].disks
        self.spindles = [directory / str(number) for number in range(len(self.models))]
        for spindle in self.spindles:
            # First, since a spindle that is half made must go too.
            stack.callback(subprocess.run, [KIT / "spindle/device.sh", "down", spindle])
        with ThreadPoolExecutor() as threads:
            size_mb = options.spindle_mb // max(1, len(self.spindles))
            list(threads.map(lambda at, disk: make_spindle(at, size_mb, disk, options), self.spindles, self.models))
        self.limit(is_timed=False)
        self.mounts = [spindle / "mnt" for spindle in self.spindles] or [directory]
        self.devices = [device_of(mount) for mount in self.mounts]
        self.tunable = self.devices if self.spindles or not options.shared else []
        self.for_hdfs = [mount / "hdfs" for mount in self.mounts]
        self.for_spark = [mount / "spark" for mount in self.mounts]

    def prepare(self, run, stack):
        """Sets the disks up for one run, which ends when the stack closes."""
        for key, value in run.settings("queue.").items():
            for device in self.tunable:
                override(stack, device / key.replace(".", "/"), value)
        for directory in self.for_spark:
            directory.mkdir()
            shutil.chown(directory, SPARK_USER)
            stack.callback(shutil.rmtree, directory)

    def servers(self):
        """The IDs of the spindles' processes."""
        return [int((spindle / "pid").read_text()) for spindle in self.spindles]

    def sync(self):
        subprocess.run(["sync", "--file-system", *self.mounts], check=True)

    def limit(self, is_timed):
        for disk, model in enumerate(self.models):
            self.set_speed(disk, 1 if is_timed else max(1, UNTIMED_SPEED * SPINDLE_MB_S / model.mb_s))

    def set_speed(self, disk, speed):
        """As a share of the disk's own."""
        (self.spindles[disk] / "speed").write_text(f"{speed * self.models[disk].mb_s / SPINDLE_MB_S}\n")

    def forget_cache(self):
        """Drops the pages of these disks' files, and of no other worker's."""
        for mount in self.mounts:
            for file in filter(Path.is_file, mount.rglob("*")):
                with open(file, "rb") as opened:
                    os.posix_fadvise(opened.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def counters(self):
        """Those of each spindle."""
        texts = [(spindle / "fuse/stats").read_text() for spindle in self.spindles]
        return [{name: float(value) for name, value in map(str.split, text.splitlines())} for text in texts]
