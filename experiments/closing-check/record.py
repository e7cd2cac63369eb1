"""Reads what any of the rigs or the lab has recorded into one form."""
import calendar
import collections
import dataclasses
import json
import re
import time
from pathlib import Path

NEVER = 2**62

# A framework hides a failed fetch by asking again, and then only its logs show it.
MISHAP = re.compile(r"Retrying fetch|FetchFailed|Failed while starting block fetches|Failed to shuffle|Fetch Failure"
                    r"|Failed to (connect|verify reply)|Shuffle output from .* failed|Failed to read data"
                    r"|TASK_ATTEMPT_FINISHED.*status=(FAILED|KILLED)")
DISK = re.compile(r"/\d(\d)/mnt/")
STAMP = re.compile(r"(\d\d)[-/](\d\d)[-/](\d\d)[ T](\d\d):(\d\d):(\d\d)")


@dataclasses.dataclass
class Fault:
    """It took hold between `began` and `struck`, and was undone from `healed` on. All times are in microseconds."""
    kind: str
    victims: set
    began: int
    struck: int
    healed: int


class Record(collections.defaultdict):
    """Events by their kind, in order of time. An event's `who` names its node as the faults do."""

    def __init__(self, directory):
        super().__init__(list)
        for file in Path(directory).rglob("*.jsonl"):
            machine = file.parent.name if file.parent.parent.name == "history" else None
            for line in open(file):
                if line.endswith("\n"):
                    event = json.loads(line)
                    self[event["event"]].append(event | {"who": machine or event.get("node"), "source": file.name})
        for file in Path(directory).glob("logs/**/*"):
            if file.is_file():
                self.read_log(file)
        for events in self.values():
            events.sort(key=lambda event: event["at_us"])
        files = {(event["source"], event["request"]): event["file"] for event in self["located"]}
        for hold in self["held"]:
            disk = DISK.search(hold.get("file") or files.get((hold["source"], hold.get("request")), ""))
            hold["disk"] = int(disk[1]) if disk else None
            hold.setdefault("connection", hold["thread"])  # The raw rig has a witness for each connection.
        ends = {event["fault"]: event["at_us"] for event in self["fault_ended"]}
        self.faults = [Fault(each["kind"], set(each["targets"]), each["from_us"], each["struck_us"], each["at_us"])
                       for each in self["fault"]]
        self.faults += [Fault(each["kind"], set(each["nodes"]), each["from_us"], each["at_us"],
                              ends.get(each["fault"], NEVER)) for each in self["fault_began"]]
        self["status"] = [each | {"who": each["target"]} for each in self["status"]] + [
            each | each["status"] | {"who": f"controller{each['controller']}"} for each in self["controller_status"]]

    def read_log(self, file):
        is_ours = re.match(r"(ctl|host|agent|controller)\d", file.name)
        is_task = re.match("stderr|syslog", file.name)
        for line in open(file, errors="replace"):
            if is_ours and re.search(r"\bERROR\b|^Exception in", line):
                self["error"].append({"at_us": 0, "line": f"{file.stem}: {line.strip()[:200]}"})
            elif is_task and (copy := re.search(r"we are speculating task_(\w+)_m_", line)):
                self["speculated"].append({"at_us": 0, "job": f"job_{copy[1]}"})
            elif is_task and MISHAP.search(line) and (stamp := STAMP.search(line)):
                second = calendar.timegm(time.strptime(" ".join(stamp.groups()), "%y %m %d %H %M %S"))
                self["mishap"].append({"at_us": (second + 1) * 10**6, "line": line.strip()[:200]})

    def by(self, kind):
        grouped = collections.defaultdict(list)
        for event in self[kind]:
            grouped[event["who"]].append(event)
        return grouped

    def faults_within(self, start, end, victim=""):
        """The victim is a pattern for the start of a name."""
        return [fault for fault in self.faults if fault.began <= end and fault.healed >= start
                and any(re.match(victim, name) for name in fault.victims)]
