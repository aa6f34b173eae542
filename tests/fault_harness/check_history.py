"""Checks the histories that epochstore-workload recorded against the store's promises.

Usage: check_history.py DIRECTORY...    Exits with 1 if there is a violation.

Each *.jsonl file below a DIRECTORY holds one process's events, in order:

    process      first line; `clock` identifies the host's monotonic clock
    setup        the job's rank count and array shapes
    join         open_epochs() for this process's ranks
    write        the operations of each of those ranks
    abort        abort()
    finish       precedes commit(); `dependency` is an epoch whose outcome was not yet observed
    commit       the outcome of commit()
    stale_write  a write to an epoch known to be at or below the highest committed epoch
    observe      a call that returns the highest committed epoch
    name, pin    create_named_snapshot(), and acquire_snapshot() by epoch number
    read         a read through a held snapshot, with its result; `is_borrowed`: without a pin
    audit        the end of a pass over all retained epochs, after the writers have stopped
    disks_full   from the driver: until disks_freed, two or more servers may be full
    fault        from the driver, before it injects one; `may_abort`: even without another fault
    recovered    from the driver: `epoch` was opened and committed after all earlier faults
"""

import gc
import json
import sys
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from itertools import accumulate
from pathlib import Path
from typing import NamedTuple

from check_aborts import UNEXPLAINED, AbortClassifier
from model import Event, Model, Operation

DURABILITY = "1 durability"
ATOMICITY = "2 atomic reads"
MONOTONICITY = "3 monotonic committed epoch"
CLOSED_EPOCHS = "4 closed epochs and lost writers"
SNAPSHOTS = "5 snapshots"
AVAILABILITY = "availability"
INTERFACE = "interface"
COVERAGE = "coverage"

MIN_COPY_COUNT = 2
RETAIN_COUNT = 2
# Faults are shorter than the client's unreachable_timeout, so they explain no other error.
EXPECTED_ERRORS = {
    "join": {"epoch_aborted", "epoch_closed", "conflict"},
    "write": {"epoch_aborted"},
    "abort": {"epoch_aborted"},
    "commit": {"epoch_aborted"},
    "stale_write": {"epoch_aborted", "epoch_closed"},
    "pin": {"epoch_aborted", "not_found", "snapshot_released"},
}


class Violation(NamedTuple):
    promise: str
    message: str


def load_events(directories: Iterable[Path]) -> Iterator[Event]:
    for path in sorted(path for directory in directories for path in directory.rglob("*.jsonl")):
        clock = None
        with path.open() as lines:
            for line_number, line in enumerate(lines, 1):
                # SIGKILL can interrupt the last write.
                if line.endswith("\n"):
                    event = json.loads(line)
                    clock = event.get("clock", clock)
                    yield event | {"process": str(path), "line": line_number, "clock": clock}


def make_violation(promise: str, event: Event, problem: str) -> Violation:
    location = f"{event['process']}:{event['line']}"
    return Violation(promise, f"{event['type']} at epoch {event['epoch']}: {problem} ({location})")


class HistoryChecker:
    def __init__(self, events: Iterable[Event]) -> None:
        self.successes: dict[str, list[Event]] = defaultdict(list)  # By type.
        self.failures: list[Event] = []
        events = list(events)
        for event in events:
            is_success = event.get("status", "ok") == "ok"
            (self.successes[event["type"]] if is_success else self.failures).append(event)
        if len(self.successes["setup"]) != 1:
            raise ValueError(f"{len(self.successes['setup'])} setup events; expected 1")
        self.setup = self.successes["setup"][0]
        self.writes = self.group_by_epoch("write")
        self.committed = self.find_committed_epochs()
        abort_reports = [event for event in self.failures if event["status"] == "epoch_aborted"]
        self.aborted = {event["epoch"]: event for event in abort_reports + self.successes["abort"]}
        self.abort_causes = AbortClassifier(events, self.committed).classify_aborts()

    def group_by_epoch(self, event_type: str) -> dict[int, list[Event]]:
        groups = defaultdict(list)
        for event in self.successes[event_type]:
            groups[event["epoch"]].append(event)
        return groups

    def find_committed_epochs(self) -> dict[int, Event]:
        """Maps each epoch that any client saw as committed to the evidence."""
        committed: dict[int, Event] = {}
        for read in self.successes["read"]:
            if read.get("object") == "log":
                committed |= {int(key.split("/")[1]): read for key, _ in read["result"]}
        for event_type in ("name", "pin", "observe", "commit"):
            committed |= {event["epoch"]: event for event in self.successes[event_type]}
        committed.pop(0, None)
        return committed

    def find_violations(self) -> list[Violation]:
        return [
            *self.check_errors(),
            *self.check_outcomes(),
            *self.check_aborts(),
            *self.check_reads(),
            *self.check_monotonicity(),
            *self.check_audits(),
        ]

    def is_explained_by_full_disks(self, event: Event) -> bool:
        """Full disks may refuse a pin or a name, but never a read."""
        full_count, freed_count = (
            sum(marker["time"] <= event["time"] for marker in self.successes[event_type])
            for event_type in ("disks_full", "disks_freed")
        )
        return event["type"] in ("observe", "pin", "name") and full_count > freed_count

    def check_errors(self) -> Iterator[Violation]:
        for event in self.failures:
            if event.get("is_borrowed") and event["status"] == "snapshot_released":
                continue
            if event["status"] == "no_space" and self.is_explained_by_full_disks(event):
                continue
            if event["status"] not in EXPECTED_ERRORS.get(event["type"], ()):
                promise = SNAPSHOTS if event["type"] == "read" else INTERFACE
                yield make_violation(promise, event, f"{event['status']}: {event['message']}")
        for event in self.successes["stale_write"]:
            yield make_violation(CLOSED_EPOCHS, event, "accepted")
        for event in self.successes["commit"]:
            if event["copy_count"] < MIN_COPY_COUNT:
                yield make_violation(DURABILITY, event, f"only {event['copy_count']} copies")

    def check_outcomes(self) -> Iterator[Violation]:
        finishes = self.group_by_epoch("finish")
        for epoch, evidence in self.committed.items():
            if epoch in self.aborted:
                problem = f"epoch {epoch} is both aborted and committed"
                yield make_violation(ATOMICITY, self.aborted[epoch], problem)
            finished = {(event["process"], event["first_rank"]) for event in finishes[epoch]}
            joined_ranks: list[int] = []
            finished_ranks: list[int] = []
            for write in self.writes[epoch]:
                ranks = range(write["first_rank"], write["first_rank"] + len(write["operations"]))
                joined_ranks += ranks
                if (write["process"], write["first_rank"]) in finished:
                    finished_ranks += ranks
            all_ranks = list(range(self.setup["rank_count"]))
            if not sorted(joined_ranks) == sorted(finished_ranks) == all_ranks:
                problem = (
                    f"epoch {epoch} committed with {len(joined_ranks)} joined and "
                    f"{len(finished_ranks)} finished ranks; expected each of {len(all_ranks)} once"
                )
                yield make_violation(CLOSED_EPOCHS, evidence, problem)
            for finish in finishes[epoch]:
                if finish["dependency"] and finish["dependency"] not in self.committed:
                    problem = f"committed without its dependency {finish['dependency']}"
                    yield make_violation(INTERFACE, finish, problem)

    def check_aborts(self) -> Iterator[Violation]:
        for report, cause in self.abort_causes:
            if cause == UNEXPLAINED:
                yield make_violation(
                    AVAILABILITY, report, f"no fault explains: {report['message']}"
                )

    def list_operations(self, epoch: int) -> list[Operation]:
        writes = sorted(self.writes[epoch], key=lambda write: write["first_rank"])
        return [item for write in writes for rank in write["operations"] for item in rank]

    def check_reads(self) -> Iterator[Violation]:
        model = Model(self.setup["row_counts"], self.setup["column_count"])
        reads = self.group_by_epoch("read")
        audit_processes = {audit["process"] for audit in self.successes["audit"]}
        for epoch in sorted(self.committed.keys() | reads.keys()):
            if epoch in self.committed:
                model.apply_epoch(self.list_operations(epoch))
            for read in reads[epoch]:
                if difference := model.compare_read(read):
                    promise = DURABILITY if read["process"] in audit_processes else ATOMICITY
                    yield make_violation(promise, read, f"{read['object']}: {difference}")

    def check_monotonicity(self) -> Iterator[Violation]:
        """No call returns less than one that ended before it began.

        wait_for_epoch() is compared within its process, and the linearizable calls with all
        processes of their host.
        """
        events = self.successes["observe"] + self.successes["commit"] + self.successes["name"]
        for scope in ("process", "clock"):
            groups = defaultdict(list)
            for event in sorted(events, key=lambda event: event["time"]):
                groups[event[scope]].append(event)
            for group in groups.values():
                end_times = [event["time"] for event in group]
                maximums = [0, *accumulate((event["epoch"] for event in group), max)]
                for event in group:
                    if event["type"] != "observe":
                        continue
                    is_linearizable = event["source"] != "wait_for_epoch"
                    maximum = maximums[bisect_left(end_times, event["start_time"])]
                    if is_linearizable == (scope == "clock") and event["epoch"] < maximum:
                        problem = f"{event['source']} follows an observation of epoch {maximum}"
                        yield make_violation(MONOTONICITY, event, problem)

    def check_audits(self) -> Iterator[Violation]:
        if not self.successes["audit"] or not self.successes["commit"]:
            yield Violation(COVERAGE, "the history needs a successful commit and a complete audit")
            return
        acknowledged_epoch = max(event["epoch"] for event in self.successes["commit"])
        named_epochs = {event["epoch"] for event in self.successes["name"]}
        for audit in self.successes["audit"]:
            if audit["epoch"] < acknowledged_epoch:
                yield make_violation(DURABILITY, audit, f"epoch {acknowledged_epoch} is lost")
            epochs = sorted(epoch for epoch in self.committed if epoch <= audit["epoch"])
            required_epochs = named_epochs | set(epochs[-RETAIN_COUNT:])
            if missing_epochs := required_epochs - set(audit["retained_epochs"]):
                problem = f"epochs {sorted(missing_epochs)} are not retained"
                yield make_violation(SNAPSHOTS, audit, problem)

    def count_operations(self) -> dict[str, int]:
        counts = Counter(f"{event['type']}_{event['status']}" for event in self.failures)
        for event_type in ("process", "observe", "pin", "name", "read", "audit"):
            counts[event_type] = len(self.successes[event_type])
        counts["committed_epoch"] = len(self.committed)
        counts["aborted_epoch"] = len(self.aborted)
        counts.update(f"abort_{cause}" for _, cause in self.abort_causes)
        counts["two_copy_epoch"] = len(
            {event["epoch"] for event in self.successes["commit"] if event["copy_count"] == 2}
        )
        counts["write_operation"] = sum(
            len(rank) for write in self.successes["write"] for rank in write["operations"]
        )
        return dict(sorted(counts.items()))


def report_violations(directories: Iterable[Path]) -> int:
    """Prints the first violations of each promise and a summary. Returns the violation count."""
    gc.disable()  # Events have no cycles, and collections would scan millions of them repeatedly.
    checker = HistoryChecker(load_events(directories))
    counts: Counter[str] = Counter()
    for violation in checker.find_violations():
        counts[violation.promise] += 1
        if counts[violation.promise] <= 10:
            print(f"VIOLATION [{violation.promise}] {violation.message}")
    print(json.dumps({"violation_count": counts.total(), "counts": checker.count_operations()}))
    return counts.total()


if __name__ == "__main__":
    if len(sys.argv) < 2:
        sys.exit(__doc__)
    sys.exit(1 if report_violations(map(Path, sys.argv[1:])) else 0)
