"""Prints where the time of each checkpoint and of the restart went, as Markdown tables.

Combines a report of `epochstore-bench checkpoint --json` with one output of `sample_host.py` per
host. The hosts' clocks must agree to within the sampling interval.
"""

import argparse
import json
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np

# Heartbeats and reads continue, so a host has finished once it has moved this share of its bytes.
FINISHED_BYTE_FRACTION = 0.99
# A resource limits a host during an interval in which it is at least this busy.
SATURATED_FRACTION = 0.85
STATES = ("link", "CPU", "disk", "waiting for the first bytes", "waiting for peers", "finished")
LAST_HOST_COUNT = 3


@dataclass
class Phase:
    name: str
    start_time: float  # Unix time.
    seconds: float
    is_write: bool


@dataclass
class HostPhase:
    """One host's counters in one phase, as increases over each sampling interval."""

    name: str
    end_seconds: np.ndarray  # Of each interval, from the start of the phase.
    moved_bytes: np.ndarray  # In the direction of the payload.
    cpu_fraction: np.ndarray
    disk_seconds: np.ndarray
    retransmission_count: int

    def get_durations(self) -> np.ndarray:
        return np.diff(self.end_seconds, prepend=0)

    def find_time_of_fraction(self, fraction: float) -> float:
        totals = np.cumsum(self.moved_bytes)
        return float(np.interp(fraction * totals[-1], [0, *totals], [0, *self.end_seconds]))

    def get_finish_seconds(self) -> float:
        return self.find_time_of_fraction(FINISHED_BYTE_FRACTION)

    def sum_state_seconds(self, link_rate: float, limit_seconds: float) -> np.ndarray:
        """Returns the time in each of STATES before `limit_seconds`. The first match counts."""
        durations = self.get_durations()
        middle_seconds = self.end_seconds - durations / 2
        conditions = [
            self.moved_bytes / durations >= SATURATED_FRACTION * link_rate,
            self.cpu_fraction >= SATURATED_FRACTION,
            self.disk_seconds / durations >= SATURATED_FRACTION,
            middle_seconds < self.find_time_of_fraction(1 - FINISHED_BYTE_FRACTION),
            middle_seconds < self.get_finish_seconds(),
        ]
        states = np.select(conditions, range(len(conditions)), len(conditions))
        return np.bincount(states, durations * (middle_seconds < limit_seconds), len(STATES))

    def get_busy_cpu_fraction(self) -> float:
        is_active = self.end_seconds - self.get_durations() < self.get_finish_seconds()
        return float(np.average(self.cpu_fraction, weights=self.get_durations() * is_active))


def list_phases(report: dict[str, Any]) -> Iterator[Phase]:
    origin = report["start_unix_time"]
    for epoch in report["epochs"]:
        start_time = origin + epoch["start_time"]
        yield Phase(f"epoch {epoch['epoch']}", start_time, epoch["checkpoint_seconds"], True)
    if report["restart_seconds"] is not None:
        start_time = origin + report["restart_start_time"]
        yield Phase("restart", start_time, report["restart_seconds"], False)


def select_phase(name: str, samples: np.ndarray, phase: Phase, is_server: bool) -> HostPhase | None:
    """Returns None if the samples do not cover the phase, as after a power loss."""
    times = samples["unix_ms"] / 1000 - phase.start_time
    if times[0] > 0 or times[-1] < phase.seconds:
        return None
    bounds = np.array([0, *times[(times > 0) & (times < phase.seconds)], phase.seconds])

    def get_increases(column: str) -> np.ndarray:
        return np.diff(np.interp(bounds, times, samples[column]))

    return HostPhase(
        name,
        bounds[1:],
        1024 * get_increases("received_kib" if is_server == phase.is_write else "sent_kib"),
        get_increases("busy_ticks") / np.maximum(get_increases("total_ticks"), 1e-9),
        get_increases("disk_busy_ms") / 1000,
        round(get_increases("retransmitted_segments").sum()),
    )


def format_row(*cells: object) -> str:
    return f"| {' | '.join(map(str, cells))} |"


def format_header(*cells: str) -> list[str]:
    return [format_row(*cells), format_row(*["---"] * len(cells))]


def format_summary(title: str, hosts: list[HostPhase], link_rate: float) -> str:
    finish_seconds = np.percentile(
        [host.get_finish_seconds() for host in hosts], [50, 90, 100], method="inverted_cdf"
    )
    state_seconds = sum(host.sum_state_seconds(link_rate, finish_seconds[1]) for host in hosts)
    return format_row(
        title,
        " / ".join(f"{seconds:.1f}" for seconds in finish_seconds),
        f"{np.median([host.moved_bytes.sum() for host in hosts]) / 1e6:.0f}",
        f"{np.median([host.get_busy_cpu_fraction() for host in hosts]):.0%}",
        *(f"{seconds / np.sum(state_seconds):.0%}" for seconds in state_seconds),
    )


def format_last_hosts(title: str, hosts: list[HostPhase]) -> Iterator[str]:
    median_bytes = np.median([host.moved_bytes.sum() for host in hosts])
    for host in sorted(hosts, key=HostPhase.get_finish_seconds, reverse=True)[:LAST_HOST_COUNT]:
        yield format_row(
            title,
            host.name,
            f"{host.get_finish_seconds():.1f}",
            f"{host.moved_bytes.sum() / median_bytes:.2f}",
            f"{host.get_busy_cpu_fraction():.0%}",
            f"{host.disk_seconds.sum():.1f}",
            host.retransmission_count,
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", type=Path)
    for role in ("server", "client"):
        parser.add_argument(f"--{role}-samples", type=Path, nargs="+", required=True)
        parser.add_argument(f"--{role}-mbit", type=float, required=True, help="its link's rate")
    arguments = parser.parse_args()
    report = json.loads(arguments.report.read_text())
    summary = format_header(
        "Phase", "Finished: 50% / 90% / last, s", "Median MB", "Median CPU", *STATES
    )
    last_hosts = format_header(
        "Phase", "Last hosts", "Finished, s", "Bytes / median", "CPU", "Disk, s", "Retransmissions"
    )
    for role in ("server", "client"):
        samples_by_name = {
            path.stem: np.genfromtxt(path, delimiter=",", names=True, invalid_raise=False)
            for path in getattr(arguments, f"{role}_samples")
        }
        link_rate = getattr(arguments, f"{role}_mbit") * 1e6 / 8
        for phase in list_phases(report):
            hosts = [
                host
                for name, samples in samples_by_name.items()
                if (host := select_phase(name, samples, phase, role == "server"))
            ]
            title = f"{phase.name} ({phase.seconds:.1f} s), {len(hosts)} {role} hosts"
            summary.append(format_summary(title, hosts, link_rate))
            last_hosts.extend(format_last_hosts(f"{phase.name}, {role}s", hosts))
    print(*summary, "", *last_hosts, sep="\n")


if __name__ == "__main__":
    main()
