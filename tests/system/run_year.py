"""A compressed year: 35,040 small checkpoints through a rack's loss and rebuild, maintenance, 25%
growth and an upgrade. Fails if a checkpoint is missed, lost or wrong, or if resource use grows.

Usage: scripts/python.sh tests/system/run_year.py [--checkpoints N] [--event-interval-seconds S]
"""

import argparse
import concurrent.futures
import json
import os
import statistics
import tempfile
import threading
import time
from pathlib import Path

import numpy as np
from harness import wait_until
from year_cluster import YearCluster

import epochstore

SHAPE = (8, 1024)
CODES = {"replicated": "1+2", "coded": "4+2"}
# A checkpoint that takes longer, with its retries, is missed.
DEADLINE_SECONDS = 10
AGE_RULES = [(1, 10), (10, 120)]
# Each event starts after this fraction of the checkpoints.
EVENTS = [
    (0.1, YearCluster.lose_rack),
    (0.2, YearCluster.maintain_rack),
    (0.3, YearCluster.grow),
    (0.4, YearCluster.upgrade),
]
# The upgrade restarts every node, so growth shows only between two later periods.
EARLY_PERIOD = (0.55, 0.7)
LATE_PERIOD = (0.85, 1)
MAX_GROWTH = {"node_resident_bytes": 1.2, "client_resident_bytes": 1.2, "disk_bytes": 1.3}
MAX_LATENCY_GROWTH = 1.5
SAMPLE_COUNT = 200


def make_state(step):
    return np.random.default_rng(step).random(SHAPE)


def verify_snapshot(snapshot):
    step = int(snapshot.attrs["step"])
    assert np.array_equal(snapshot.open_array("state")[...], make_state(step)), snapshot.epoch
    return step


class Year:
    def __init__(self, cluster, checkpoint_count, event_interval_seconds):
        self.cluster = cluster
        self.checkpoint_count = checkpoint_count
        self.event_interval_seconds = event_interval_seconds
        client = epochstore.connect(cluster.config_path)
        self.containers = [client.create_container(name, code=code) for name, code in CODES.items()]
        for container in self.containers:
            container.set_retention(2, AGE_RULES)
        self.durations = []  # Of each committed step.
        self.steps_by_epoch = {name: {} for name in CODES}
        self.samples = []
        self.retry_count = 0
        self.read_count = 0
        self.has_ended = threading.Event()

    def write_checkpoint(self, name, container, step):
        deadline = time.monotonic() + DEADLINE_SECONDS
        while True:
            number = container.get_next_epoch()
            try:
                with container.open_epoch(number) as epoch:
                    array = epoch.require_array("state", SHAPE, chunk_shape=(1, SHAPE[1]))
                    array[...] = make_state(step)
                    epoch.attrs["step"] = step
                break
            except epochstore.EpochAbortedError:
                self.retry_count += 1
                if time.monotonic() > deadline:
                    raise
        assert time.monotonic() <= deadline, f"step {step} of {name} is missed"
        self.steps_by_epoch[name][number] = step

    def run_step(self):
        step = len(self.durations)
        start_time = time.monotonic()
        for name, container in zip(CODES, self.containers, strict=True):
            self.write_checkpoint(name, container, step)
        self.durations.append(time.monotonic() - start_time)
        if step % max(self.checkpoint_count // SAMPLE_COUNT, 1) == 0:
            self.samples.append((step, self.cluster.measure_usage()))

    def wait_for_step(self):
        """Returns once a whole step has run since the call."""
        step_count = len(self.durations) + 2
        wait_until(lambda: len(self.durations) >= step_count)

    def run_event(self, executor, event):
        """Steps are event_interval_seconds apart meanwhile."""
        first_step = len(self.durations)
        operator = executor.submit(event, self.cluster, self.wait_for_step)
        while not operator.done():
            self.run_step()
            time.sleep(self.event_interval_seconds)
        operator.result()
        durations = self.durations[first_step:]
        return {"step_count": len(durations), "max_seconds": max(durations)}

    def read_repeatedly(self, name):
        """The newest epoch never lacks a confirmed step, and retained epochs stay intact."""
        container = epochstore.connect(self.cluster.config_path).open_container(name)
        generator = np.random.default_rng(0)
        while not self.has_ended.wait(0.05):
            confirmed_step = len(self.durations) - 1
            with container.acquire_snapshot() as snapshot:
                assert verify_snapshot(snapshot) >= confirmed_step
            epoch = int(generator.choice([item.epoch for item in container.list_retained_epochs()]))
            try:
                snapshot = container.acquire_snapshot(epoch)
            except epochstore.SnapshotReleasedError:
                assert all(item.epoch != epoch for item in container.list_retained_epochs())
                continue
            with snapshot:
                verify_snapshot(snapshot)
            self.read_count += 2

    def verify_history(self):
        for name, container in zip(CODES, self.containers, strict=True):
            epochs = [item.epoch for item in container.list_retained_epochs()]
            steps = self.steps_by_epoch[name]
            # The first epoch is a named snapshot, and the age rules keep further ones.
            assert {min(steps), max(steps)} <= set(epochs)
            assert 3 < len(epochs) <= 3 + sum(age // interval + 1 for interval, age in AGE_RULES)
            for epoch in epochs:
                with container.acquire_snapshot(epoch) as snapshot:
                    assert verify_snapshot(snapshot) == steps[epoch]
            self.cluster.run_command("verify", name)

    def run(self):
        self.run_step()
        for name in CODES:
            self.cluster.run_command("snapshot", "create", name, "first")
        events = {}
        with concurrent.futures.ThreadPoolExecutor() as executor:
            readers = [executor.submit(self.read_repeatedly, name) for name in CODES]
            try:
                for fraction, event in [*EVENTS, (1, None)]:
                    while len(self.durations) < fraction * self.checkpoint_count:
                        self.run_step()
                    if event:
                        events[event.__name__] = self.run_event(executor, event)
            finally:
                self.has_ended.set()
            for reader in readers:
                reader.result()
        self.verify_history()
        return {
            "checkpoint_count": len(self.durations),
            "retry_count": self.retry_count,
            "read_count": self.read_count,
            "events": events,
            "first": self.summarize_period(0, EVENTS[0][0]),
            "early": self.summarize_period(*EARLY_PERIOD),
            "late": self.summarize_period(*LATE_PERIOD),
        }

    def summarize_period(self, start_fraction, end_fraction):
        steps = range(*(int(x * len(self.durations)) for x in (start_fraction, end_fraction)))
        samples = [sample for step, sample in self.samples if step in steps]
        durations = self.durations[steps.start : steps.stop]
        return {name: max(sample[name] for sample in samples) for name in MAX_GROWTH} | {
            "median_seconds": statistics.median(durations),
            "p99_seconds": float(np.percentile(durations, 99)),
        }


def run_year(directory, checkpoint_count, event_interval_seconds):
    with YearCluster(directory) as cluster:
        return Year(cluster, checkpoint_count, event_interval_seconds).run()


def list_growing_quantities(report):
    limits = MAX_GROWTH | {"median_seconds": MAX_LATENCY_GROWTH}
    return [name for name in limits if report["late"][name] > limits[name] * report["early"][name]]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--checkpoints", type=int, default=35_040)
    parser.add_argument("--event-interval-seconds", type=float, default=10)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=os.environ.get("TMPDIR", "/var/tmp")) as directory:
        report = run_year(Path(directory), arguments.checkpoints, arguments.event_interval_seconds)
    print(json.dumps(report, indent=2))
    if names := list_growing_quantities(report):
        raise SystemExit(f"these quantities grew: {names}")


if __name__ == "__main__":
    main()
