"""Runs the benchmark executables, and prints their reports as a table."""

import json
import math
import random
import signal
import statistics
import subprocess
import sys
import time
from collections import defaultdict
from collections.abc import Sequence
from pathlib import Path
from typing import Any, NamedTuple

Report = dict[str, Any]

BINARY_DIRECTORY = Path(__file__).resolve().parents[2] / "build/release/bin"
STANDARD_SHAPE = "--writers 2000 --writer-processes 50 --readers 30"
MIN_BOOTSTRAP_REPORT_COUNT = 5


class Host(NamedTuple):
    namespace: str | None  # None: this process's network namespace.
    address: str

    def make_command(self, *words: object) -> list[str]:
        prefix = ["ip", "netns", "exec", self.namespace] if self.namespace else []
        return [*prefix, *map(str, words)]


class Column(NamedTuple):
    heading: str
    path: str  # Of the field in a report, with dots between the names.
    factor: float = 1


class PooledColumn(NamedTuple):
    """Compares a percentile of two sets of samples, each pooled over all reports of a row."""

    heading: str
    reference_path: str  # Both paths name lists of samples.
    path: str
    fraction: float


def merge_options(*option_lists: Sequence[str]) -> list[str]:
    """Joins command-line options. An option replaces an earlier one of the same name."""
    options: dict[str, list[str]] = {}
    for words in option_lists:
        name = ""
        for word in words:
            if word.startswith("--"):
                name = word.partition("=")[0]
                options[name] = []
            options.setdefault(name, []).append(word)
    return [word for words in options.values() for word in words]


def run_benchmark(
    executable: Path, *arguments: object, flags: Sequence[str] = ("--json",)
) -> Report:
    """Returns the report, which has the field `error` if the run failed."""
    command = [str(executable.absolute()), *map(str, arguments), *flags]
    print(" ".join(command), file=sys.stderr)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    start_time = time.monotonic()
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        try:
            output = process.communicate()[0]
        finally:
            process.terminate()  # Unlike SIGKILL, this lets it remove its data.
    report: Report = json.loads(output) if output else {}
    report["run_seconds"] = time.monotonic() - start_time
    if process.returncode != 0:
        violations = report.get("violations") or [f"exit code {process.returncode}"]
        report.setdefault("error", violations[0])
    return report


def get_field(report: Report, path: str) -> Any:
    value: Any = report
    for name in path.split("."):
        value = (value or {}).get(name)
    return value


def format_number(value: float) -> str:
    return f"{value:.0f}" if abs(value) >= 100 else f"{value:.3g}"


def find_pooled_percentile(reports: list[Report], path: str, fraction: float) -> float:
    samples: list[float] = sorted(value for report in reports for value in get_field(report, path))
    return samples[math.ceil(fraction * len(samples)) - 1]


def format_pooled_cell(reports: list[Report], column: PooledColumn) -> str:
    """Returns both percentiles in milliseconds, their ratio and its 90% confidence interval."""
    paths = column.path, column.reference_path
    reports = [report for report in reports if all(get_field(report, path) for path in paths)]
    if not reports:
        return ""

    def find_percentiles(selected_reports: list[Report]) -> list[float]:
        return [find_pooled_percentile(selected_reports, path, column.fraction) for path in paths]

    value, reference = find_percentiles(reports)
    cell = f"{format_number(1e3 * value)}/{format_number(1e3 * reference)}"
    cell += f" = {value / reference:.2f}"
    if len(reports) < MIN_BOOTSTRAP_REPORT_COUNT:
        return cell
    # The samples of one run are correlated, so the bootstrap draws whole runs.
    generator = random.Random(0)
    draws = (find_percentiles(generator.choices(reports, k=len(reports))) for _ in range(500))
    quantiles = statistics.quantiles([draw[0] / draw[1] for draw in draws], n=20)
    return f"{cell} ({quantiles[0]:.2f}-{quantiles[-1]:.2f})"


def format_cell(reports: list[Report], column: Column | PooledColumn) -> str:
    if isinstance(column, PooledColumn):
        return format_pooled_cell(reports, column)
    fields = (get_field(report, column.path) for report in reports)
    values = [field * column.factor for field in fields if field is not None]
    if not values:
        return ""
    median = format_number(statistics.median(values))
    if min(values) == max(values):
        return median
    return f"{median} ({format_number(min(values))}-{format_number(max(values))})"


class ResultTable:
    """Has one row per name, with the median and range of that name's reports."""

    def __init__(self, columns: Sequence[Column | PooledColumn], output_path: Path | None) -> None:
        self.columns = [*columns, Column("violations", "violation_count")]
        self.output_path = output_path
        self.rows: dict[str, list[Report]] = defaultdict(list)
        self.warnings: list[str] = []
        self.has_error = False

    def add_report(self, name: str, report: Report) -> None:
        self.rows[name].append(report)
        if "error" in report:
            self.has_error = True
            self.warnings.append(f"{name} FAILED: {report['error'][:150]}")
        if report.get("is_aggregation_idle") is False:
            self.warnings.append(f"{name}: aggregation did not become idle")
        if get_field(report, "fault.is_successor_ready") is False:
            self.warnings.append(f"{name}: the successor was not ready; raise --writer-timeout-ms")
        if self.output_path:
            with self.output_path.open("a") as output:
                print(json.dumps({**report, "name": name}), file=output)

    def print_rows(self) -> None:
        print("|run|" + "|".join(column.heading for column in self.columns) + "|")
        print("|-" * (len(self.columns) + 1) + "|")
        for name, reports in self.rows.items():
            cells = (format_cell(reports, column) for column in self.columns)
            print(f"|{name}|" + "|".join(cells) + "|")
        for warning in self.warnings:
            print(warning)
