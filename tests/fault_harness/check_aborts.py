"""Attributes each abort in a history to the workload, to an injected fault, or to overload."""

import re
from collections import defaultdict
from collections.abc import Container, Iterable
from dataclasses import dataclass, field
from math import inf

from model import Event

UNEXPLAINED = "unexplained"


@dataclass
class Episode:
    """Can affect the epochs from its first fault to the first commit that began after its last.
    The end is an epoch number, so it does not depend on the machine's speed."""

    faults: list[Event] = field(default_factory=list)
    end_epoch: float = inf


class AbortClassifier:
    def __init__(self, events: Iterable[Event], committed_epochs: Container[int]) -> None:
        """`events` has each process's events in order."""
        self.committed_epochs = committed_epochs
        self.episodes = [Episode()]
        self.reports: dict[int, list[Event]] = defaultdict(list)
        self.deliberate_epochs: set[int] = set()
        self.min_open_times: dict[int, float] = defaultdict(lambda: inf)
        previous_times: dict[str, int] = defaultdict(int)
        for event in events:
            if event["type"] == "fault":
                self.episodes[-1].faults.append(event)
            elif event["type"] == "recovered":
                self.episodes[-1].end_epoch = event["epoch"]
                self.episodes.append(Episode())
            elif event["type"] == "abort":
                self.deliberate_epochs.add(event["epoch"])
            elif event["type"] == "join":
                epoch, start_time = event["epoch"], previous_times[event["process"]]
                self.min_open_times[epoch] = min(self.min_open_times[epoch], start_time)
            if event.get("status") == "epoch_aborted":
                self.reports[event["epoch"]].append(event)
            previous_times[event.get("process", "")] = event["time"]

    def classify_aborts(self) -> list[tuple[Event, str]]:
        """Returns the first report of each abort, with its cause. Returns nothing for a history
        without the driver's events, whose faults are unknown."""
        if not self.episodes[0].faults:
            return []
        reports = [min(group, key=lambda event: event["time"]) for group in self.reports.values()]
        return [(report, self.find_cause(report)) for report in reports]

    def list_active_faults(self, report: Event) -> list[Event]:
        return [
            fault
            for episode in self.episodes
            if report["epoch"] < episode.end_epoch
            for fault in episode.faults
            if fault["time"] <= report["time"]
        ]

    def find_cause(self, report: Event) -> str:
        epoch, message = report["epoch"], report["message"]
        faults = self.list_active_faults(report)
        if epoch in self.deliberate_epochs and "abort() was called" in message:
            return "deliberate"
        if re.search(r'aborted: conflict: .*"series"', message):
            return "resize_conflict"
        if dependency := re.search(r"it depends on epoch (\d+), which", message):
            return UNEXPLAINED if int(dependency[1]) in self.committed_epochs else "dependency"
        if "the reason is no longer recorded" in message:
            return "forgotten"
        if "no_space" in message:
            is_explained = any(fault["action"] == "full_disk" for fault in faults)
            return "full_disk" if is_explained else UNEXPLAINED
        if len(faults) > 1 or any(fault["may_abort"] for fault in faults):
            return "fault"
        # One server has lost a batch to the fault, and the other has been silent for stall_timeout.
        if faults and "without unreachable servers" in message:
            return "overload"
        # An overloaded machine pauses writers too, but it never makes a timeout expire early. A new
        # leader continues the timers from an estimate, so only half of the timeout is required.
        timeout = re.search(r"_timeout of (\d+) ms passed", message)
        open_ms = (report["time"] - self.min_open_times[epoch]) / 1e6
        return "overload" if timeout and open_ms >= int(timeout[1]) / 2 else UNEXPLAINED
