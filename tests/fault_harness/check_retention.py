"""Checks the audits of check_launches.py against the retention policy in force.

Age rules count the log's uptime, which clients cannot read. The checks use only what holds under
any load: uptime never runs faster than real time, and each commit takes a millisecond of it.
"""

import itertools
import math
from collections.abc import Iterator

from model import Event

MILLISECOND_NS = 1_000_000

# By committed epoch, the times between which it committed.
CommitTimes = dict[int, tuple[int, int]]


def find_retention_problems(events: list[Event], commit_times: CommitTimes) -> Iterator[str]:
    """`events` are the `policy`, `audit` and `log_loss` events, in time order."""
    policy: Event | None = None
    previous: Event | None = None
    for event in events:
        if event["type"] == "policy":
            policy = event
        elif event["type"] == "log_loss":
            previous = None  # The rebuilt log retains what the servers still have.
        elif policy:
            epochs = [epoch for epoch in commit_times if commit_times[epoch][0] > policy["time"]]
            for problem in check_audit(event, previous, policy, sorted(epochs), commit_times):
                yield f"{problem}; the retained epochs are {event['retained_epochs']}"
            previous = event


def check_audit(
    audit: Event, previous: Event | None, policy: Event, epochs: list[int], times: CommitTimes
) -> Iterator[str]:
    """`epochs` are those that committed under `policy`."""
    retained = set(audit["retained_epochs"])
    newest = max(retained, default=0)
    if previous:
        earlier = set(previous["retained_epochs"])
        if returned := {epoch for epoch in retained - earlier if epoch < max(earlier, default=0)}:
            yield f"the released epochs {sorted(returned)} have returned"
        is_unchanged = newest in earlier and previous["time"] > policy["time"]
        if is_unchanged and (released := earlier - retained - set(previous["held_epochs"])):
            yield f"epochs {sorted(released)} were released without a commit"
    if not policy["rule"]:
        return

    interval_ms, duration_ms = policy["rule"]
    epochs = [epoch for epoch in epochs if epoch <= newest]
    if missing := set(epochs[-policy["retain_count"] :]) - retained:
        yield f"the newest epochs {sorted(missing)} are missing"

    def get_max_age_ms(older: int, newer: int) -> float:
        return (times[newer][1] - times[older][0]) / MILLISECOND_NS + 1

    for epoch in epochs:
        first = max((other for other in retained if other <= epoch), default=0)
        min_age_ms = sum(first < other <= epoch for other in times)
        if get_max_age_ms(epoch, newest) <= duration_ms and (
            not first or min_age_ms >= interval_ms
        ):
            yield f"no epoch of the interval of epoch {epoch} is retained"

    aged = sorted(set(sorted(retained)[: -policy["retain_count"]]) - set(audit["held_epochs"]))
    if len(aged) > math.ceil(duration_ms / interval_ms) + 1:
        yield f"{len(aged)} epochs are retained by the rule {policy['rule']}"
    # Three epochs of different intervals span more than one interval.
    for first, second, third in itertools.combinations(sorted(set(aged) & set(epochs)), 3):
        if get_max_age_ms(first, third) <= interval_ms:
            yield f"epoch {second} shares its interval with epoch {first} or {third}"
            return
