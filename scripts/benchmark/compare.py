"""Alternates the roofline, EpochStore and Ceph on the same workloads, and prints a table.

Unknown options, such as --writers or --epoch-bytes, go to every checkpoint run.
"""

import argparse
import sys
import tempfile
from pathlib import Path

from ceph import CephCluster
from runner import (
    BINARY_DIRECTORY,
    STANDARD_SHAPE,
    Column,
    Report,
    ResultTable,
    merge_options,
    run_benchmark,
)

# From the third epoch on, each commit also removes an old one.
WORKLOAD = (
    f"{STANDARD_SHAPE} --epochs 3 --epoch-bytes 1000000000 --value-bytes 256 --timeout-seconds 120"
)
# One 1 GB epoch of these patterns would take Ceph minutes or fill its OSDs. The small array of
# `scatter` needs smaller objects to reach all OSDs.
CEPH_OPTIONS = {
    "scatter": "--epoch-bytes 10000000 --chunk-bytes 65536",
    "keys": "--epoch-bytes 200000000",
}
COLUMNS = [
    Column("epochs", "committed_epoch_count"),
    Column("MB each", "mean_epoch_bytes", 1e-6),
    Column("measured s", "total_checkpoint_seconds"),
    Column("write MB/s", "write_bytes_per_second", 1e-6),
    Column("% roofline", "roofline_fraction", 100),
    Column("checkpoint s", "checkpoint_seconds.median"),
    Column("worst s", "checkpoint_seconds.max"),
    Column("commit ms", "commit_seconds.median", 1e3),
    Column("CPU s/GB", "server_cpu_seconds_per_gb"),
    Column("read p99 ms", "read_p99_seconds", 1e3),
    Column("restart MB/s", "restart_bytes_per_second", 1e-6),
    Column("% disk", "restart_fraction", 100),
    Column("write amp.", "write_amplification"),
    Column("space amp.", "space_amplification"),
    Column("RSS MB", "servers.peak_resident_bytes", 1e-6),
    Column("copies", "min_copy_count"),
]


def parse_arguments() -> tuple[argparse.Namespace, list[str]]:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--patterns", default="tiles,blocks,interleaved,scatter,keys")
    parser.add_argument("--systems", default="roofline,epochstore,ceph,ceph-rank-objects")
    parser.add_argument("--baseline", type=Path, help="another version's epochstore-bench")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument(
        "--seconds", type=float, default=30, help="minimum measured time of each run"
    )
    parser.add_argument("--servers", type=int, default=12)
    parser.add_argument("--osd-bytes", type=int, default=3 << 30)
    parser.add_argument("--roofline-bytes", type=int, default=8 << 30)
    parser.add_argument("--directory", type=Path, default=Path("/var/tmp"))
    parser.add_argument("--ceph-directory", type=Path, help="keeps Ceph's block files for reuse")
    parser.add_argument(
        "--ceph-setting", nargs=2, action="append", default=[], metavar=("NAME", "VALUE")
    )
    parser.add_argument("--output", type=Path, help="appends each run's JSON as one line")
    return parser.parse_known_args()


def measure_roofline(arguments: argparse.Namespace) -> Report:
    report = run_benchmark(
        BINARY_DIRECTORY / "epochstore-bench",
        *("roofline", "--directory", arguments.directory),
        *("--disk-bytes", arguments.roofline_bytes, "--disk-seconds", arguments.seconds / 2),
    )
    report["write_bytes_per_second"] = report.get("roofline_bytes_per_second")
    report["restart_bytes_per_second"] = report.get("disk_read_bytes_per_second")
    return report


def run_system(
    system: str, pattern: str, arguments: argparse.Namespace, options: list[str], ceph: CephCluster
) -> Report:
    workload = f"{WORKLOAD} --pattern {pattern}"
    if system == "ceph":
        workload += " " + CEPH_OPTIONS.get(pattern, "")
    if system == "ceph-rank-objects":
        workload += " --rank-objects"
    # Versions that predate this option need --seconds 0.
    if arguments.seconds:
        workload += f" --min-checkpoint-seconds {arguments.seconds}"
    options = merge_options(workload.split(), options)
    if system.startswith("ceph"):
        with ceph.run_daemons():
            paths = ["--config", ceph.config_path, "--pid-directory", ceph.state_directory]
            return run_benchmark(BINARY_DIRECTORY / "epochstore-bench-rados", *paths, *options)
    executables = {
        "epochstore": BINARY_DIRECTORY / "epochstore-bench",
        "baseline": arguments.baseline,
    }
    cluster = ["--directory", arguments.directory, "--servers", arguments.servers]
    return run_benchmark(executables[system], "checkpoint", *cluster, *options)


def add_derived_fields(report: Report, roofline: Report) -> None:
    if not report.get("committed_epoch_count"):
        return
    report["mean_epoch_bytes"] = report["user_bytes"] / report["committed_epoch_count"]
    if roofline_rate := roofline.get("write_bytes_per_second"):
        report["roofline_fraction"] = report["write_bytes_per_second"] / roofline_rate
    if roofline.get("restart_bytes_per_second") and report.get("restart_bytes_per_second"):
        report["restart_fraction"] = (
            report["restart_bytes_per_second"] / roofline["restart_bytes_per_second"]
        )


def run_repeat(
    arguments: argparse.Namespace, options: list[str], ceph: CephCluster, table: ResultTable
) -> None:
    systems = arguments.systems.split(",") + (["baseline"] if arguments.baseline else [])
    should_measure_roofline = "roofline" in systems
    systems = [system for system in systems if system != "roofline"]
    for pattern in arguments.patterns.split(","):
        roofline: Report = {}
        # A virtual disk's bandwidth drifts by a third within minutes.
        if should_measure_roofline:
            roofline = measure_roofline(arguments)
            table.add_report("roofline", roofline)
        for system in systems:
            if system == "ceph-rank-objects" and pattern != "tiles":
                continue
            report = run_system(system, pattern, arguments, options, ceph)
            add_derived_fields(report, roofline)
            table.add_report(f"{pattern} {system}", report)


def main() -> int:
    arguments, options = parse_arguments()
    table = ResultTable(COLUMNS, arguments.output)
    with tempfile.TemporaryDirectory(prefix="ceph-", dir=arguments.directory) as directory:
        ceph_directory = (arguments.ceph_directory or Path(directory)).resolve()
        settings = dict(arguments.ceph_setting)
        ceph = CephCluster(ceph_directory, arguments.servers, arguments.osd_bytes, settings)
        try:
            for seed in range(1, arguments.repeats + 1):
                run_repeat(arguments, merge_options(["--seed", str(seed)], options), ceph, table)
        finally:
            table.print_rows()
    return int(table.has_error)


if __name__ == "__main__":
    sys.exit(main())
