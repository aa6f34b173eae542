"""Shows that the checker of launches accepts a correct history and reports each violation."""

import unittest
from typing import Any

import check_launches as promises
from check_launches import LaunchChecker
from check_retention import find_retention_problems

Events = dict[str, dict[str, Any]]
TREE = {"tree/file": "files"}


def make_history() -> Events:
    """Events are in time order, by label.

    Model a commits epochs 1 and 3, around a put-files. Epoch 3 is lost, which stops model s. The
    operator chooses epoch 2, so model b restarts from a copy of it. Model c fences it during its
    restart. A rollback restores epoch 1.
    """
    events: Events = {}

    def add_event(event_type: str, label: object, **fields: object) -> None:
        events[f"{event_type} {label}"] = {"type": event_type} | fields

    def add_read(epoch: int, items: dict[str, str]) -> None:
        add_event("read", epoch, epoch=epoch, items=items, lost_objects=[])

    def add_restart(launch: str, epoch: int, items: dict[str, str]) -> None:
        add_event("start", launch, launch=launch, pid=ord(launch))
        add_event("takeover", launch, launch=launch, committed_epoch=epoch)
        add_event("pin", launch, launch=launch)
        add_event("restart", launch, launch=launch, epoch=epoch, items=items, lost_objects=[])

    def add_checkpoint(launch: str, epoch: int, items: dict[str, str]) -> None:
        add_event("checkpoint", epoch, launch=launch, epoch=epoch, items=items)
        add_event("outcome", epoch, launch=launch, epoch=epoch, is_committed=True)
        add_read(epoch, items | (TREE if epoch > 1 else {}))

    def add_tool(tool: str, epoch: int, items: dict[str, str], kept_items: dict[str, str]) -> None:
        add_event("tool", epoch, launch=tool, tool=tool, items=items)
        add_event("outcome", epoch, launch=tool, epoch=epoch, is_committed=True)
        add_read(epoch, items | kept_items)

    first_state = {"state/0": "a.1"}
    add_restart("a", 0, {})
    add_event("finish_restart", "a", launch="a")
    add_checkpoint("a", 1, first_state)
    add_tool("put-files", 2, TREE, first_state)
    add_checkpoint("a", 3, {"state/0": "a.2", "mean/0": "a.mean"})
    add_event("exit", "a", launch="a")
    add_event("damage", 3, tag="a.2")
    add_event("read", "lost", epoch=3, items={"mean/0": "a.mean"} | TREE, lost_objects=["state"])
    add_event("audit", "a", retained_epochs=[1, 2, 3], pin_pids=[])
    add_restart("s", 3, {"mean/0": "a.mean"})
    events["restart s"]["lost_objects"] = ["state"]
    add_event("error", "s", launch="s", error="DataLostError")
    add_event("exit", "s", launch="s")
    add_event("choice", 2, epoch=2, committed_epoch=3)
    add_restart("b", 4, first_state)
    add_read(4, first_state | TREE)
    add_event("audit", "b", retained_epochs=[2, 3, 4], pin_pids=[ord("b")] * 2)
    add_restart("c", 4, first_state)
    add_event("finish_restart", "c", launch="c")
    add_checkpoint("c", 5, {"state/0": "c.1"})
    add_event("audit", "c", retained_epochs=[4, 5], pin_pids=[ord("b"), ord("b"), ord("c")])
    add_event("error", "b", launch="b", error="FencedError")
    add_tool("rollback", 6, first_state, {})
    return events


def find_broken_promises(events: Events) -> set[str]:
    timed_events = [event | {"time": time} for time, event in enumerate(events.values(), 1)]
    return {violation.promise for violation in LaunchChecker(timed_events).find_violations()}


class LaunchCheckerTest(unittest.TestCase):
    def test_accepts_a_correct_history(self) -> None:
        self.assertEqual(find_broken_promises(make_history()), set())

    def test_reports_each_changed_event(self) -> None:
        abandoned_items = {"state/0": "c.1", "mean/0": "a.mean"} | TREE
        cases: list[tuple[str, dict[str, Any], str]] = [
            ("read 5", {"items": abandoned_items}, promises.ONE_LAUNCH),
            ("read 4", {"items": {"state/0": "a.1"}}, promises.ONE_LAUNCH),
            ("read 2", {"items": TREE}, promises.ONE_LAUNCH),
            ("read 6", {"items": {"state/0": "a.1"} | TREE}, promises.ONE_LAUNCH),
            ("read lost", {"items": TREE}, promises.ONE_LAUNCH),
            ("restart c", {"items": {"state/0": "a.2"}}, promises.ONE_LAUNCH),
            ("outcome 5", {"is_committed": False}, promises.OWN_DECISION),
            ("outcome 5", {"launch": "b"}, promises.OWN_DECISION),
            ("outcome 5", {"epoch": 7}, promises.OWN_DECISION),
            ("restart b", {"epoch": 1}, promises.NEWEST_RESTART),
            ("restart b", {"epoch": 3, "lost_objects": ["state"]}, promises.NEWEST_RESTART),
            ("restart c", {"lost_objects": ["state"]}, promises.NEWEST_RESTART),
            ("restart s", {"epoch": 2}, promises.NEWEST_RESTART),
            ("choice 2", {"epoch": 1}, promises.ONE_LAUNCH),
            ("choice 2", {"committed_epoch": 2}, promises.ONE_LAUNCH),
            ("error b", {"error": "DataLostError"}, promises.PROGRESS),
            ("checkpoint 5", {"launch": "a"}, promises.FENCING),
            ("audit b", {"pin_pids": [ord("b")]}, promises.RESTART_PIN),
            ("audit c", {"pin_pids": [ord("b"), ord("c")]}, promises.RESTART_PIN),
            ("audit c", {"pin_pids": [ord("c")]}, promises.RESTART_PIN),
            ("damage 3", {"tag": "a.mean"}, promises.LOSS),
            ("error b", {"launch": "c"}, promises.PROGRESS),
            ("error b", {"error": "UnavailableError"}, promises.PROGRESS),
            ("error b", {"type": "tool_failure", "message": "hung"}, promises.PROGRESS),
        ]
        for label, fields, promise in cases:
            with self.subTest(label=label, fields=fields):
                events = make_history()
                events[label] |= fields
                self.assertIn(promise, find_broken_promises(events))

    def test_excuses_objects_of_a_lost_epoch_only_in_a_coded_container(self) -> None:
        for is_coded, broken_promises in (True, set()), (False, {promises.LOSS}):
            events = make_history()
            events["checkpoint 3"]["written_tags"] = ["a.2", "a.mean"]
            events["damage 3"] = {"type": "epoch_loss", "epochs": [3], "is_coded": is_coded}
            self.assertEqual(find_broken_promises(events), broken_promises)

    def test_reports_a_listing_that_violates_the_policy(self) -> None:
        events = {"policy": {"type": "policy", "retain_count": 2, "rule": (1, 10)}} | make_history()
        for label in "a", "b", "c":
            events[f"audit {label}"]["held_epochs"] = []
        self.assertEqual(find_broken_promises(events), {promises.RETENTION})

    def test_reports_an_empty_history(self) -> None:
        self.assertEqual(find_broken_promises({}), {promises.COVERAGE})


class RetentionCheckerTest(unittest.TestCase):
    def find_problems(self, rule_ms: tuple[int, int], *listings: list[int]) -> str:
        """Epoch N commits at 10 N ms. Epoch 2 is pinned."""
        times = {epoch: (epoch * 10_000_000, epoch * 10_000_000 + 1) for epoch in range(1, 10)}
        events = [{"type": "policy", "time": 0, "retain_count": 2, "rule": rule_ms}]
        events += [
            {"type": "audit", "time": 1, "retained_epochs": epochs, "held_epochs": [2]}
            for epochs in listings
        ]
        return "\n".join(find_retention_problems(events, times))

    def test_accepts_correct_listings(self) -> None:
        self.assertEqual(self.find_problems((1, 35), [2, 5, 6, 7, 8], [6, 7, 8, 9]), "")
        self.assertEqual(self.find_problems((30, 60), [2, 3, 6, 8, 9], [3, 6, 8, 9]), "")

    def test_reports_each_wrong_listing(self) -> None:
        cases = [
            ((30, 60), [[3, 6, 7, 8], [3, 4, 6, 8, 9]], "have returned"),
            ((30, 30), [[3, 6, 8, 9], [6, 8, 9]], "without a commit"),
            ((30, 60), [[3, 6, 9]], "newest epochs [8] are missing"),
            ((1, 35), [[6, 8, 9]], "interval of epoch 7"),
            ((30, 60), [[6, 8, 9]], "interval of epoch 4"),
            ((10, 10), [[1, 4, 7, 8, 9]], "3 epochs are retained"),
            ((30, 90), [[1, 4, 5, 6, 8, 9]], "epoch 5 shares its interval"),
        ]
        for rule_ms, listings, problem in cases:
            with self.subTest(problem):
                self.assertIn(problem, self.find_problems(rule_ms, *listings))


if __name__ == "__main__":
    unittest.main()
