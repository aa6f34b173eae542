"""Shows that the checker accepts a correct history and reports each kind of violation."""

import json
import tempfile
import unittest
from pathlib import Path

import check_history
from check_history import HistoryChecker, load_events


def make_write(epoch, rank):
    """Rank 1 overlaps rank 0 in element 1. Stamps are 10 * epoch + rank."""
    operations = [
        ["box", "array", [0, rank], [1, 2], [1, 1], 10 * epoch + rank],
        ["put", "table", f"rank/{rank}", f"{epoch}"],
        ["put", "log", f"epoch/{epoch}", ""],
    ]
    if (epoch, rank) == (2, 0):
        operations += [["put", "table", "shared", "2"], ["points", "array", [3], 29]]
        operations += [["resize", "series", 2], ["box", "series", [0, 0], [2, 2], [1, 2], 28]]
        operations.append(["put_range", "records", 0, 3, "2#"])
    if (epoch, rank) == (6, 1):
        operations += [["delete", "table", "shared"], ["delete_range", "records", 1, 2]]
        operations += [["resize", "series", 1], ["resize", "series", 2]]
    return {"type": "write", "epoch": epoch, "first_rank": rank, "operations": [operations]}


def make_history():
    """Epochs 2 and 6 commit, and epoch 4 aborts. Events are in time order, by label."""
    setup = {"rank_count": 2, "row_counts": {"array": 1, "series": 0}, "column_count": 4}
    events = {"setup": {"type": "setup"} | setup}
    for epoch in (2, 4, 6):
        for rank in (0, 1):
            events[f"write {epoch}/{rank}"] = make_write(epoch, rank)
            finish = {"type": "finish", "epoch": epoch, "first_rank": rank, "dependency": 0}
            events[f"finish {epoch}/{rank}"] = finish
        events[f"commit {epoch}"] = {"type": "commit", "epoch": epoch, "copy_count": 3}
    events["commit 4"]["status"] = "epoch_aborted"
    box = {"type": "read", "kind": "box", "start": [0, 0], "count": [1, 4], "step": [1, 1]}
    box |= {"object": "array", "shape": [1, 4]}
    points = {"type": "read", "kind": "points", "object": "series", "indexes": [2, 1, 6]}
    get = {"type": "read", "kind": "get", "object": "table", "keys": ["rank/0", "shared"]}
    listing = {"type": "read", "kind": "list", "epoch": 6, "prefix": ""}
    observe = {"type": "observe", "epoch": 6}
    events |= {
        "stale": {"type": "stale_write", "epoch": 5, "status": "epoch_closed"},
        "name": {"type": "name", "epoch": 2},
        "pin": {"type": "pin", "epoch": 4, "status": "not_found"},
        "observe": observe | {"source": "get_committed_epoch", "process": "reader"},
        "wait": observe | {"source": "wait_for_epoch", "process": "reader"},
        "box 2": box | {"epoch": 2, "result": [20, 1, 21, 2, 29, 1]},
        "box 6": box | {"epoch": 6, "result": [60, 1, 61, 2, 29, 1]},
        "points": points | {"epoch": 6, "shape": [2, 4], "result": [28, 1, 0, 2]},
        "records": listing | {"object": "records", "result": [["record/0000000", "2#0"]]},
        "get 6": get | {"epoch": 6, "result": ["6", None]},
        "list": listing | {"object": "table", "result": [["rank/0", "6"], ["rank/1", "6"]]},
        "log": listing | {"object": "log", "result": [["epoch/2", ""], ["epoch/6", ""]]},
        "audit": {"type": "audit", "epoch": 6, "retained_epochs": [6, 2], "process": "audit"},
    }
    events["log"]["process"] = "audit"
    defaults = {"process": "writer", "clock": "host", "message": ""}
    return {
        label: defaults | {"line": index, "start_time": 2 * index, "time": 2 * index + 1} | event
        for index, (label, event) in enumerate(events.items())
    }


def make_fault(action, may_abort, time=1000):
    return {"type": "fault", "action": action, "may_abort": may_abort, "time": time}


def find_broken_promises(changes):
    """`changes` maps labels to new fields, or to None for an event that is removed."""
    events = [
        event | changes.get(label, {})
        for label, event in make_history().items()
        if changes.get(label, {}) is not None
    ]
    return {violation.promise for violation in HistoryChecker(events).find_violations()}


DRIVER = {"process": "driver"}

VIOLATIONS = {
    check_history.DURABILITY: {
        "one copy": {"commit 6": {"copy_count": 1}},
        "lost newest epoch": {"audit": {"epoch": 2}},
        "lost earlier write": {"log": {"result": [["epoch/6", ""]]}},
    },
    check_history.ATOMICITY: {
        "missing rank": {"box 6": {"result": [60, 2, 21, 1, 29, 1]}},
        "wrong overlap order": {"box 2": {"result": [20, 2, 21, 1, 29, 1]}},
        "aborted write": {"box 6": {"result": [40, 1, 61, 2, 29, 1]}},
        "later write": {"box 2": {"result": [60, 1, 21, 2, 29, 1]}},
        "aggregated version": {"box 6": {"result": [60, 1, 61, 2, 0, 1]}},
        "wrong shape": {"points": {"shape": [1, 4]}},
        "truncated row": {"points": {"result": [28, 1, 0, 1, 28, 1]}},
        "wrong borrowed read": {"points": {"result": [0, 3], "is_borrowed": True}},
        "missing record": {"records": {"result": []}},
        "deleted key": {"get 6": {"result": ["6", "2"]}},
        "missing key": {"get 6": {"result": [None, None]}},
        "short listing": {"list": {"result": [["rank/0", "6"]]}},
        "unordered listing": {"list": {"result": [["rank/1", "6"], ["rank/0", "6"]]}},
        "pinned aborted epoch": {"pin": {"status": "ok"}},
        "false abort": {"commit 2": {"status": "epoch_aborted"}},
    },
    check_history.MONOTONICITY: {
        "below another process's commit": {"observe": {"epoch": 2}},
        "below its own observation": {"wait": {"epoch": 2}},
    },
    check_history.CLOSED_EPOCHS: {
        "accepted stale write": {"stale": {"status": "ok"}},
        "unfinished rank": {"finish 6/1": None},
        "absent rank": {"write 6/1": None, "finish 6/1": None},
        "duplicate rank": {"write 4/0": {"epoch": 6}},
    },
    check_history.SNAPSHOTS: {
        "released pin": {"box 2": {"status": "snapshot_released"}},
        "unreadable pin": {"box 2": {"status": "timeout"}},
        "failed borrowed read": {"box 2": {"status": "corruption", "is_borrowed": True}},
        "dropped named snapshot": {"audit": {"retained_epochs": [6]}},
    },
    check_history.INTERFACE: {
        "aborted dependency": {"finish 6/0": {"dependency": 4}},
        "unexpected error": {"commit 4": {"status": "io_error"}},
    },
    check_history.COVERAGE: {"no audit": {"audit": None}},
}

CORRECT_CHANGES = {
    "unchanged": {},
    "released borrowed epoch": {"box 2": {"status": "snapshot_released", "is_borrowed": True}},
    "commit known only from the log": {"commit 2": None, "name": None},
    "unknown outcome that was an abort": {"commit 4": None},
    "observation concurrent with the commit": {"observe": {"epoch": 2, "start_time": 0}},
    "observation on another clock": {"observe": {"epoch": 2, "clock": "other"}},
}


class CheckHistoryTest(unittest.TestCase):
    def test_accepts_correct_histories(self):
        for name, changes in CORRECT_CHANGES.items():
            with self.subTest(name):
                self.assertEqual(find_broken_promises(changes), set())

    def test_reports_each_violation(self):
        for promise, cases in VIOLATIONS.items():
            for name, changes in cases.items():
                with self.subTest(name):
                    self.assertIn(promise, find_broken_promises(changes))

    def test_ignores_only_an_unterminated_last_line(self):
        with tempfile.TemporaryDirectory() as directory:
            path = Path(directory, "writer.jsonl")
            path.write_text(json.dumps({"type": "process", "clock": "host"}) + '\n{"type":')
            self.assertEqual(len(list(load_events([path.parent]))), 1)
            path.write_text('{"type":\n')
            self.assertRaises(ValueError, list, load_events([path.parent]))


class FullDiskTest(unittest.TestCase):
    def test_only_pins_are_refused_and_only_while_disks_are_full(self):
        markers = [{"type": "disks_full", "time": 10}, {"type": "disks_freed", "time": 20}]
        history = make_history()
        for label, time, expected_count in [("pin", 15, 0), ("pin", 25, 1), ("get 6", 15, 1)]:
            refusal = history[label] | {"status": "no_space", "time": time}
            checker = HistoryChecker([*history.values(), *markers, refusal])
            self.assertEqual(len(checker.find_violations()), expected_count)


class AbortTest(unittest.TestCase):
    def find_abort_cause(self, reason, driver_events, open_ms=0):
        """Epoch 4 opens at time 1,000, after an episode that ended with epoch 2."""
        history = make_history()
        history["commit 4"] |= {
            "message": f"epoch 4 was aborted: {reason}",
            "time": 1001 + open_ms * 10**6,
        }
        events = [make_fault("kill", True, 0), {"type": "recovered", "epoch": 2, "time": 1000}]
        events += [{"type": "join", "epoch": 4, "time": 1000}, *driver_events]
        checker = HistoryChecker([*history.values(), *(DRIVER | event for event in events)])
        [(_, cause)] = checker.abort_causes
        promises = [violation.promise for violation in checker.find_violations()]
        self.assertEqual(promises, [check_history.AVAILABILITY] * (cause == "unexplained"))
        return cause

    def test_attributes_each_abort_or_reports_it(self):
        loss = "the digests differ"
        timeout = "writer_timeout of 2000 ms passed without a heartbeat"
        recovery = {"type": "recovered", "epoch": 6, "time": 1000}
        for expected, *arguments in [
            ("unexplained", loss, []),
            ("unexplained", loss, [], 5000),
            ("unexplained", loss, [make_fault("kill", False)]),
            ("unexplained", loss, [make_fault("kill", True, 2000)]),
            ("fault", loss, [make_fault("kill", False)] * 2),
            ("fault", loss, [make_fault("kill", True), recovery], 5000),
            ("unexplained", "no_space: full", [make_fault("kill", True)]),
            ("full_disk", "no_space: full", [make_fault("full_disk", False)]),
            ("unexplained", timeout, [], 500),
            ("overload", f"{loss}, without unreachable servers [1]", [make_fault("kill", False)]),
            ("overload", timeout, [], 2000),
            ("unexplained", "abort() was called", []),
            ("deliberate", "abort() was called", [{"type": "abort", "epoch": 4, "time": 1000}]),
            ("unexplained", "it depends on epoch 2, which was aborted", []),
            ("dependency", "it depends on epoch 3, which was aborted", []),
            ("unexplained", 'conflict: rank 0 used object "table"', []),
            ("resize_conflict", 'conflict: rank 0 used object "series"', []),
        ]:
            with self.subTest(arguments):
                self.assertEqual(self.find_abort_cause(*arguments), expected)


if __name__ == "__main__":
    unittest.main()
