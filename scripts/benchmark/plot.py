"""Plots reports of `epochstore-bench checkpoint --json`. Requires matplotlib."""

import argparse
import json
from itertools import pairwise
from pathlib import Path
from typing import Any

from matplotlib.figure import Figure

Report = dict[str, Any]


def plot_timeline(reports: list[Report], epoch_margin: int) -> Figure:
    """One panel per report: the servers' write rate, the commits and the fault."""
    figure = Figure(figsize=(9, 2.6 * len(reports)), layout="constrained")
    panels = figure.subplots(len(reports), squeeze=False)[:, 0]
    for axes, report in zip(panels, reports, strict=True):
        samples = report["timeline"]
        rates = [
            (after["written_bytes"] - before["written_bytes"]) / (after["time"] - before["time"])
            for before, after in pairwise(samples)
        ]
        axes.stairs(
            [rate / 1e9 for rate in rates], [sample["time"] for sample in samples], fill=True
        )
        epochs = report["epochs"]
        commit_times = [epoch["start_time"] + epoch["checkpoint_seconds"] for epoch in epochs]
        axes.vlines(commit_times, 0, max(rates, default=0) / 1e9, "black", ":", label="commit")
        if "time" in report["fault"]:
            axes.axvline(report["fault"]["time"], color="red", label=report["fault"]["name"])
            middle = len(epochs) // 2
            axes.set_xlim(
                epochs[max(middle - epoch_margin, 0)]["start_time"],
                commit_times[min(middle + epoch_margin, len(epochs) - 1)],
            )
        axes.set(xlabel="seconds", ylabel="GB/s to all disks")
        axes.set_title(f"{report['pattern']}, {report['servers']['count']} servers", loc="left")
        axes.legend(loc="lower left")
    return figure


def plot_scaling(reports: list[Report], axis: str) -> Figure:
    """Cost per epoch against the number of servers or of ranks."""

    def get_size(report: Report) -> int:
        return int(report["servers"]["count"] if axis == "servers" else report["writer_count"])

    def list_values(report: Report) -> dict[str, float]:
        coordinators = report["coordinators"]
        epoch_count = report["committed_epoch_count"]
        return {
            "checkpoint time (s)": report["checkpoint_seconds"]["median"],
            "commit time (s)": report["commit_seconds"]["median"],
            "coordinator CPU per epoch (s)": coordinators["cpu_seconds"] / epoch_count,
            "coordinator messages per epoch": coordinators["message_count"] / epoch_count,
            "coordinator peak RSS (MB)": coordinators["peak_resident_bytes"] / 1e6,
            "server peak RSS (MB)": report["servers"]["peak_resident_bytes"] / 1e6,
        }

    reports = sorted(reports, key=get_size)
    figure = Figure(figsize=(11, 6), layout="constrained")
    for axes, title in zip(figure.subplots(2, 3).flat, list_values(reports[0]), strict=True):
        for pattern in sorted({report["pattern"] for report in reports}):
            runs = [report for report in reports if report["pattern"] == pattern]
            values = [list_values(report)[title] for report in runs]
            axes.plot([get_size(report) for report in runs], values, "o-", label=pattern)
        axes.set(title=title, xlabel=axis, xscale="log", ylim=(0, None))
        axes.legend()
    return figure


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kind", choices=["timeline", "servers", "ranks"])
    parser.add_argument("reports", nargs="+", type=Path, help="files with one report per line")
    parser.add_argument("--output", required=True, type=Path, help="a .png or .svg file")
    parser.add_argument("--epoch-margin", type=int, default=2, help="epochs shown around a fault")
    arguments = parser.parse_args()
    lines = [line for path in arguments.reports for line in path.read_text().splitlines()]
    reports = [report for report in map(json.loads, lines) if "servers" in report]
    if arguments.kind == "timeline":
        figure = plot_timeline(reports, arguments.epoch_margin)
    else:
        figure = plot_scaling(reports, arguments.kind)
    figure.savefig(arguments.output)


if __name__ == "__main__":
    main()
