"""Alternates the roofline, EpochStore and Ceph on the same workloads, and prints a table.

Unknown options, such as --writers or --epochs, go to every checkpoint run.
"""

import argparse
import json
import signal
import statistics
import subprocess
import sys
import tempfile
from collections import defaultdict
from pathlib import Path
from typing import Any

from ceph import CephCluster

Report = dict[str, Any]

BINARY_DIRECTORY = Path(__file__).resolve().parents[2] / "build/release/bin"
WORKLOAD = {
    "--writers": "2000",
    "--writer-processes": "50",
    "--readers": "30",
    "--epochs": "5",
    "--epoch-bytes": "1000000000",
}
# Heading, path in the report, factor.
COLUMNS = [
    ("write MB/s", "write_bytes_per_second", 1e-6),
    ("checkpoint s", "checkpoint_seconds.median", 1),
    ("server CPU s/GB", "server_cpu_seconds_per_gb", 1),
    ("read p99 ms", "read_p99_seconds", 1e3),
    ("restart MB/s", "restart_bytes_per_second", 1e-6),
    ("write amplification", "write_amplification", 1),
    ("server RSS MB", "servers.peak_resident_bytes", 1e-6),
]


def parse_arguments() -> tuple[argparse.Namespace, list[str]]:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--patterns", default="tiles,blocks,interleaved,scatter,keys")
    parser.add_argument("--systems", default="roofline,epochstore,ceph")
    parser.add_argument("--baseline", type=Path, help="another version's epochstore-bench")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--servers", type=int, default=12)
    parser.add_argument("--osd-bytes", type=int, default=3 << 30)
    parser.add_argument("--roofline-bytes", type=int, default=8 << 30)
    parser.add_argument("--directory", type=Path, default=Path("/var/tmp"))
    parser.add_argument("--ceph-directory", type=Path, help="keeps Ceph's block files for reuse")
    parser.add_argument("--output", type=Path, help="appends each run's JSON as one line")
    arguments, workload = parser.parse_known_args()
    given_names = {word.partition("=")[0] for word in workload}
    for name, value in WORKLOAD.items():
        if name not in given_names:
            workload += [name, value]
    return arguments, workload


def run_benchmark(executable: Path, *arguments: object) -> Report:
    command = [str(executable), *map(str, arguments), "--json"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        try:
            output = process.communicate()[0]
        finally:
            process.terminate()  # Unlike SIGKILL, this lets it remove its data.
    if process.returncode != 0:
        raise RuntimeError(f"exit code {process.returncode} from {' '.join(command)}")
    report: Report = json.loads(output)
    if report.get("min_copy_count", 3) != 3:
        print(f"warning: an epoch had fewer than 3 copies: {' '.join(command)}", file=sys.stderr)
    return report


def run_system(
    system: str, pattern: str, arguments: argparse.Namespace, workload: list[str], ceph: CephCluster
) -> Report:
    executable = BINARY_DIRECTORY / "epochstore-bench"
    location = ["--directory", arguments.directory]
    if system == "roofline":
        report = run_benchmark(
            executable, "roofline", *location, "--disk-bytes", arguments.roofline_bytes
        )
        report["write_bytes_per_second"] = report["roofline_bytes_per_second"]
        report["restart_bytes_per_second"] = report["disk_read_bytes_per_second"]
        return report
    workload = [*workload, "--pattern", pattern, "--value-bytes", "256"]
    if system == "ceph":
        with ceph.run_daemons():
            paths = ["--config", ceph.config_path, "--pid-directory", ceph.state_directory]
            return run_benchmark(BINARY_DIRECTORY / "epochstore-bench-rados", *paths, *workload)
    executable = {"epochstore": executable, "baseline": arguments.baseline}[system]
    return run_benchmark(
        executable, "checkpoint", *location, "--servers", arguments.servers, *workload
    )


def format_cell(reports: list[Report], path: str, factor: float) -> str:
    values = []
    for report in reports:
        value: Any = report
        for name in path.split("."):
            value = (value or {}).get(name)
        if value is not None:
            values.append(value * factor)
    if not values:
        return ""
    median, lowest, highest = (
        f"{value:.{0 if value >= 100 else 2}f}"
        for value in (statistics.median(values), min(values), max(values))
    )
    return median if len(values) == 1 else f"{median} ({lowest}-{highest})"


def print_table(reports: dict[tuple[str, str], list[Report]]) -> None:
    print("| pattern | system |", " | ".join(heading for heading, _, _ in COLUMNS), "|")
    print("|---" * (len(COLUMNS) + 2) + "|")
    for (pattern, system), runs in reports.items():
        cells = (format_cell(runs, path, factor) for _, path, factor in COLUMNS)
        print(f"| {pattern} | {system} |", " | ".join(cells), "|")


def main() -> None:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    arguments, workload = parse_arguments()
    systems = arguments.systems.split(",") + (["baseline"] if arguments.baseline else [])
    reports: dict[tuple[str, str], list[Report]] = defaultdict(list)
    with tempfile.TemporaryDirectory(prefix="ceph-", dir=arguments.directory) as directory:
        ceph_directory = (arguments.ceph_directory or Path(directory)).resolve()
        ceph = CephCluster(ceph_directory, arguments.servers, arguments.osd_bytes)
        for repeat in range(arguments.repeats):
            seed = [] if "--seed" in workload else ["--seed", str(repeat + 1)]
            for pattern in arguments.patterns.split(","):
                for system in systems:
                    print(f"run {repeat + 1}: {pattern}, {system}", file=sys.stderr)
                    report = run_system(system, pattern, arguments, workload + seed, ceph)
                    reports[pattern, system].append(report)
                    if arguments.output:
                        with arguments.output.open("a") as output:
                            print(json.dumps({**report, "system": system}), file=output)
    print_table(reports)


if __name__ == "__main__":
    main()
