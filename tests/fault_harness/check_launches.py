"""Checks the history that run_launches.py recorded against the promises about launches.

Usage: check_launches.py DIRECTORY    Exits with 1 if there is a violation.

`items` maps each item to the tag of its value; see launch_contents.py. The events are:

    start, exit     the driver starts a model's process, or finds it ended
    takeover        start_checkpointer() returned, and then the `committed_epoch`
    pin             the model acquired a pin of its own
    restart         what one rank loaded from the restart `epoch`
    finish_restart  the model released that epoch
    checkpoint      the model joined `epoch`, to store the `items` that it has in memory, of which
                    it writes the `written_tags`
    error           a model's `step` failed, and the model exits
    tool            the `items` that a put-files, import or rollback is about to commit
    tool_failure    a process of a tool failed or hung, although all its ranks ran
    outcome         what one rank was told about its `epoch`
    damage          every copy of the value with this `tag` is about to be damaged
    epoch_loss      servers are about to lose these `epochs`, which the driver does not read again;
                    the container may be coded (`is_coded`)
    choice          the operator has chosen to restart from `epoch`, at this `committed_epoch`
    log_loss        the coordinators have lost their disks
    read            the contents of a committed `epoch`; the driver reads each at least once
    policy          the `retain_count` and the age `rule` that are now in force
    audit           the `retained_epochs`, the `held_epochs`, and the process of each pin
"""

import json
import sys
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from pathlib import Path

from check_history import Violation, load_events
from check_retention import find_retention_problems
from model import Event

ONE_LAUNCH = "an epoch holds the state of one launch"
OWN_DECISION = "a decision belongs to one launch"
NEWEST_RESTART = "a restart uses the highest committed epoch, after the copy of a chosen one"
FENCING = "a takeover fences earlier launches"
RESTART_PIN = "a takeover ends no pin of a live launch"
LOSS = "only damaged data is lost"
RETENTION = "a container retains what its policy selects"
PROGRESS = "progress"
COVERAGE = "coverage"

Items = dict[str, str]


def get_object(item: str) -> str:
    return item.split("/")[0]


def select_items(items: Items, is_tree: bool) -> Items:
    return {item: tag for item, tag in items.items() if (get_object(item) == "tree") == is_tree}


def describe_difference(expected: Items, contents: Event) -> str:
    """Ignores the lost objects. Returns an empty string if the other items are equal."""
    items = contents["items"]
    return ", ".join(
        f"{item} is {items.get(item)}, expected {expected.get(item)}"
        for item in sorted(expected.keys() | items.keys())
        if items.get(item) != expected.get(item)
        and get_object(item) not in contents["lost_objects"]
    )


class LaunchChecker:
    def __init__(self, events: Iterable[Event]) -> None:
        self.events: dict[str, list[Event]] = defaultdict(list)  # By type, in time order.
        for event in sorted(events, key=lambda event: event["time"]):
            self.events[event["type"]].append(event)
        self.first_reads = {read["epoch"]: read for read in reversed(self.events["read"])}
        self.states: dict[int, Items] = {0: {}}  # Of each committed epoch, with its lost items.
        self.authors: dict[
            int, Event
        ] = {}  # Its checkpoint or tool, or the start of a copying model.

    def list_events(self, event_type: str, launch: str) -> list[Event]:
        return [event for event in self.events[event_type] if event["launch"] == launch]

    def find_violations(self) -> list[Violation]:
        return [
            *self.find_authors(),
            *self.check_outcomes(),
            *self.check_reads(),
            *self.check_restarts(),
            *self.check_fencing(),
            *self.check_pins(),
            *self.check_retention(),
            *self.check_progress(),
        ]

    def find_chosen_epoch(self, committed_epoch: int, time: int) -> int | None:
        """Returns the choice that was pending at `time`, if `committed_epoch` was the highest."""
        epochs = [
            choice["epoch"]
            for choice in self.events["choice"]
            if choice["committed_epoch"] == committed_epoch and choice["time"] < time
        ]
        return epochs[-1] if epochs else None

    def has_lost_data(self, epoch: int, time: int) -> bool:
        """Whether the driver had found that out before `time`."""
        return any(
            read["epoch"] == epoch and read["lost_objects"] and read["time"] < time
            for read in self.events["read"]
        ) or any(
            epoch in loss["epochs"] and loss["time"] < time for loss in self.events["epoch_loss"]
        )

    def list_candidates(self, epoch: int, previous_epoch: int) -> Iterator[tuple[Event, Items]]:
        """Yields each launch that may have committed `epoch`, with the state that it would have."""
        previous = self.states[previous_epoch]
        for checkpoint in self.events["checkpoint"]:
            if checkpoint["epoch"] == epoch:
                yield checkpoint, checkpoint["items"] | select_items(previous, is_tree=True)
        for tool in reversed(self.events["tool"]):
            epochs = {outcome["epoch"] for outcome in self.list_events("outcome", tool["launch"])}
            is_unused = all(author is not tool for author in self.authors.values())
            if is_unused and epochs <= {epoch} and tool["time"] < self.first_reads[epoch]["time"]:
                kept = select_items(previous, is_tree=False) if tool["tool"] == "put-files" else {}
                yield tool, tool["items"] | kept
        # A launch that is killed during its takeover can commit the copy, and record nothing.
        previous_time = self.first_reads.get(previous_epoch, {}).get("time", 0)
        for start in self.events["start"]:
            if previous_time < start["time"] < self.first_reads[epoch]["time"]:
                source = self.find_chosen_epoch(previous_epoch, start["time"])
                if source is not None:
                    yield start, self.states[source]

    def find_authors(self) -> Iterator[Violation]:
        previous_epoch = 0
        for epoch, read in sorted(self.first_reads.items()):
            self.states[epoch] = read["items"]
            differences = []
            for author, state in self.list_candidates(epoch, previous_epoch):
                if not (difference := describe_difference(state, read)):
                    self.authors[epoch], self.states[epoch] = author, state
                    break
                differences.append(f"unlike {author['launch']}: {difference}")
            else:
                closest = min(differences, key=len, default="no launch wrote it")
                yield Violation(ONE_LAUNCH, f"epoch {epoch}: {closest}")
            previous_epoch = epoch

    def check_outcomes(self) -> Iterator[Violation]:
        launches = defaultdict(set)
        for event in self.events["checkpoint"] + self.events["outcome"]:
            launches[event["epoch"]].add(event["launch"])
        for epoch, names in launches.items():
            if len(names) > 1:
                yield Violation(OWN_DECISION, f"epoch {epoch} was granted to {sorted(names)}")
        outcomes = {
            (event["launch"], event["epoch"], event["is_committed"])
            for event in self.events["outcome"]
        }
        for launch, epoch, is_committed in sorted(outcomes):
            if is_committed != (self.authors.get(epoch, {}).get("launch") == launch):
                claim = "committed, but it lacks" if is_committed else "aborted, but it has"
                yield Violation(
                    OWN_DECISION, f"{launch} was told that epoch {epoch} {claim} its state"
                )

    def list_lost_tags(self, read: Event) -> set[str]:
        """A coded container keeps the names of a lost epoch, so its other objects stay readable."""
        tags = {event["tag"] for event in self.events["damage"] if event["time"] < read["time"]}
        for loss in self.events["epoch_loss"]:
            for epoch in loss["epochs"] if loss["is_coded"] else []:
                if loss["time"] < read["time"] and epoch <= read["epoch"] <= max(loss["epochs"]):
                    tags.update(self.authors.get(epoch, {}).get("written_tags", []))
        return tags

    def check_reads(self) -> Iterator[Violation]:
        for read in self.events["read"] + self.events["restart"]:
            state = self.states.get(read["epoch"], {})
            if read["type"] == "restart":
                state = select_items(state, is_tree=False)
            if difference := describe_difference(state, read):
                yield Violation(
                    ONE_LAUNCH, f"{read['type']} of epoch {read['epoch']}: {difference}"
                )
            tags = self.list_lost_tags(read)
            damaged_objects = {get_object(item) for item, tag in state.items() if tag in tags}
            if names := set(read["lost_objects"]) - damaged_objects:
                yield Violation(LOSS, f"epoch {read['epoch']} has lost {sorted(names)}")

    def check_restarts(self) -> Iterator[Violation]:
        for restart in self.events["restart"]:
            launch, epoch = restart["launch"], restart["epoch"]
            start_time = self.list_events("start", launch)[0]["time"]
            audits = [audit for audit in self.events["audit"] if audit["time"] < start_time]
            # A checkpoint that was in flight at the audit can make the restart epoch higher.
            committed_epoch = max(audits[-1]["retained_epochs"] if audits else [], default=0)
            problem = f"{launch} restarted from epoch {epoch}"
            if epoch < committed_epoch:
                yield Violation(NEWEST_RESTART, f"{problem}; epoch {committed_epoch} was committed")
            elif (chosen_epoch := self.find_chosen_epoch(epoch, start_time)) is not None:
                yield Violation(NEWEST_RESTART, f"{problem}; epoch {chosen_epoch} was chosen")
            elif restart["lost_objects"] and not self.has_lost_data(epoch, start_time):
                yield Violation(NEWEST_RESTART, f"{problem}, which had lost no data at its start")

    def check_fencing(self) -> Iterator[Violation]:
        """Between a model's takeover and its checkpoint, only put-files may commit."""
        for takeover in self.events["takeover"]:
            launch, successor = takeover["launch"], None
            for epoch, author in self.authors.items():
                if epoch <= takeover["committed_epoch"] or author.get("tool") == "put-files":
                    continue
                if author["launch"] != launch:
                    successor = author["launch"]
                elif successor:
                    yield Violation(FENCING, f"{launch} committed epoch {epoch} after {successor}")

    def list_fence_times(self, takeover: Event) -> list[int]:
        """Returns when later launches were known to have taken over, or the log was lost."""
        tools = {tool["launch"] for tool in self.events["tool"] if tool["tool"] != "put-files"}
        outcomes = [outcome for outcome in self.events["outcome"] if outcome["launch"] in tools]
        events = self.events["takeover"] + outcomes + self.events["log_loss"]
        return [event["time"] for event in events if event["time"] > takeover["time"]]

    def check_pins(self) -> Iterator[Violation]:
        for takeover in self.events["takeover"]:
            launch = takeover["launch"]
            pid = self.list_events("start", launch)[0]["pid"]
            end_events = self.events["log_loss"] + self.list_events("finish_restart", launch)
            restart_end_times = [
                event["time"] for event in end_events if event["time"] > takeover["time"]
            ]
            for audit in self.events["audit"]:
                time = audit["time"]
                if time < takeover["time"] or any(
                    event["time"] < time for event in self.list_events("exit", launch)
                ):
                    continue
                loss_time = max(
                    (event["time"] for event in self.events["log_loss"] if event["time"] < time),
                    default=0,
                )
                expected_count = sum(
                    loss_time < pin["time"] < time for pin in self.list_events("pin", launch)
                )
                expected_count += time < min(restart_end_times, default=time + 1)
                if (count := audit["pin_pids"].count(pid)) != expected_count:
                    yield Violation(
                        RESTART_PIN, f"{launch} has {count} pins; expected {expected_count}"
                    )

    def check_retention(self) -> Iterator[Violation]:
        events = self.events["policy"] + self.events["audit"] + self.events["log_loss"]
        events.sort(key=lambda event: event["time"])
        commit_times = {
            epoch: (self.authors.get(epoch, {}).get("time", 0), read["time"])
            for epoch, read in self.first_reads.items()
        }
        for problem in find_retention_problems(events, commit_times):
            yield Violation(RETENTION, problem)

    def check_progress(self) -> Iterator[Violation]:
        for failure in self.events["tool_failure"]:
            yield Violation(PROGRESS, f"{failure['launch']}: {failure['message']}")
        aborts = [outcome for outcome in self.events["outcome"] if not outcome["is_committed"]]
        for event in self.events["error"] + aborts:
            takeovers = self.list_events("takeover", event["launch"])
            is_fenced = any(
                time < event["time"]
                for takeover in takeovers
                for time in self.list_fence_times(takeover)
            )
            error = event.get("error", "EpochAbortedError")
            if error == "DataLostError" and any(
                self.has_lost_data(takeover["committed_epoch"], takeover["time"])
                for takeover in takeovers
            ):
                continue  # The launch stops until the operator chooses an epoch.
            if not is_fenced or error not in (
                "FencedError",
                "EpochAbortedError",
                "SnapshotReleasedError",
            ):
                yield Violation(PROGRESS, f"{event['launch']}: {error}: {event.get('message')}")
        if not self.authors or not self.events["restart"]:
            yield Violation(COVERAGE, "the history needs a committed epoch and a restart")

    def count_operations(self) -> dict[str, int]:
        counts = Counter({name: len(events) for name, events in self.events.items()})
        counts.update(
            f"epoch_of_{author.get('tool', author['type'])}" for author in self.authors.values()
        )
        return dict(sorted(counts.items()))


def report_violations(directory: Path) -> int:
    """Prints the violations and a summary. Returns the violation count."""
    checker = LaunchChecker(load_events([directory]))
    violations = list(dict.fromkeys(checker.find_violations()))
    for violation in violations:
        print(f"VIOLATION [{violation.promise}] {violation.message[:400]}")
    print(json.dumps({"violation_count": len(violations), "counts": checker.count_operations()}))
    return len(violations)


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    sys.exit(1 if report_violations(Path(sys.argv[1])) else 0)
