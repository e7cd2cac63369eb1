"""A worker's disks, and the kernel's settings for them."""

import os
import re
import shutil
import subprocess
import tempfile
from pathlib import Path

from programs import KIT, SPARK_USER


def override(stack, setting, value):
    """Changes one of the kernel's settings until the stack closes."""
    # A list of choices has the present one in brackets.
    stack.callback(setting.write_text, re.sub(r"(?s).*\[(.*)].*", r"\1", setting.read_text()))
    setting.write_text(str(value))


def device_of(directory):
    number = directory.stat().st_dev
    device = Path(f"/sys/dev/block/{os.major(number)}:{os.minor(number)}").resolve(strict=True)
    return device.parent if (device / "partition").exists() else device


class Disks:
    def __init__(self, options, stack):
        options.disk.mkdir(parents=True, exist_ok=True)
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=options.disk)))
        directory.chmod(0o755)
        self.spindles = [directory / str(number) for number in range(options.spindles)]
        script = KIT / "spindle/device.sh"
        cores = ["taskset", "-c", ",".join(map(str, options.rig_cores))] if options.rig_cores else []
        for spindle in self.spindles:
            # First, since a spindle that is half made must go too.
            stack.callback(subprocess.run, [script, "down", spindle])
            up = [*cores, script, "up", spindle, f"{options.spindle_mb // options.spindles}M", *options.firmware]
            made = subprocess.run(up, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
            if made.returncode:
                raise SystemExit(f"Could not make a spindle in {options.disk}: {made.stderr}")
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

    def sync(self):
        subprocess.run(["sync", "--file-system", *self.mounts], check=True)

    def counters(self):
        """Those of the spindles, added up."""
        totals = {}
        for spindle in self.spindles:
            for name, value in map(str.split, (spindle / "fuse/stats").read_text().splitlines()):
                totals[name] = totals.get(name, 0) + float(value)
        return totals
