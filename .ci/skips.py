#!/usr/bin/env python3
"""Fails if the test reports below this folder show a skip that neither a known issue nor the machine explains."""
import os
import shutil
import sys
from pathlib import Path
from xml.etree import ElementTree

# What CI cannot install or choose, as the tests' assumptions word it.
EXCUSES = ["only where Linux has cachestat", "a kernel that has Btrfs"] + ["root"] * (os.geteuid() != 0)
EXCUSES += ["the machine stalled until the leader changed"]
EXCUSES += ["kube-apiserver"] * (shutil.which("micromamba") is None)


def is_expected(skip):
    said = f"{skip.get('message', '')} {skip.text or ''}".split("\tat ")
    is_known_issue = len(said) > 1 and "ExpectedToFailExtension.invokeAndInvertResult" in said[1]
    return is_known_issue or any(excuse in said[0] for excuse in EXCUSES)


reports = Path().glob("**/target/*-reports/TEST-*.xml")
cases = [case for report in reports for case in ElementTree.parse(report).iter("testcase")]
skips = [(case, skip) for case in cases for skip in case.iter("skipped")]
unexpected = [(case, skip) for case, skip in skips if not is_expected(skip)]
for case, skip in unexpected:
    reason = skip.get("message") or (skip.text or "").partition("\n")[0]
    print(f"Skipped unexpectedly: {case.get('classname')}.{case.get('name')}: {reason}", file=sys.stderr)
print(f"Tests run: {len(cases)}, Skipped: {len(skips)}, of which unexpectedly: {len(unexpected)}")
sys.exit(bool(unexpected) or not cases)
