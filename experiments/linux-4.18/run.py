#!/usr/bin/python3
"""run.py KIT: runs Spark through a traced agent on this machine, and prints the calls and kernel files that it used."""

import re
import shutil
import sys
import tempfile
from pathlib import Path
from types import SimpleNamespace

kit = Path(sys.argv[1]).resolve()
sys.path.insert(0, str(kit))
from benchmark import race
from programs import SERVICE_PORT, Programs, await_true, is_listening
from works import Contender, Run, Work

(kit / "traced").mkdir(exist_ok=True)
shutil.copy(Path(__file__).with_name("traced.sh"), kit / "traced/foreflow")
with tempfile.TemporaryDirectory() as directory:
    home = Path(directory)
    home.chmod(0o755)
    (home / "disk").mkdir()
    host = "localhost"
    options = SimpleNamespace(scratch=home / "s", name=host, master=host, workers=[host], another_user=False, limit=240)
    programs = Programs(options, [home / "disk"])
    # Two small executors, which spill and fetch from each other.
    conf = {"spark.executor.cores": 2, "spark.shuffle.readHostLocalDisk": "false", "spark.memory.fraction": 0.03}
    run = Run("traced", Work(["repartition:4:40:800"], conf), Contender.parse("alone@traced"))
    with programs.spark_master(), programs.spark_worker(), programs.agent(run.contender):
        await_true(lambda: is_listening(host, SERVICE_PORT) and programs.status("/health"), "the agent")
        with programs.driver(run.work.jobs[0], run) as driver:
            print("The answer is", race([driver], run.work)[0]["answer"])
            driver.communicate("\n")
    trace = "".join(path.read_text(errors="replace") for path in home.glob("s/tmp/trace.*"))
print("Calls:", *sorted(set(re.findall(r"^\d+ +(\w+)\(", trace, re.M))))
print("Refused as too new:", *sorted(set(re.findall(r"^\d+ +(?:<\.\.\. )?(\w+).*INJECTED", trace, re.M))))
print("Files:", *sorted({re.sub(r"\d+", "N", path) for path in re.findall(r'"(/(?:proc|sys)/[^"]*)"', trace)}))
print("Flags:", *sorted(set(re.findall(r"\b(?:SO|TCP|IP|IPV6|F|MADV|POSIX_FADV|PR|MAP|EPOLL|IN|SPLICE_F|O)_[A-Z_]+", trace))))
