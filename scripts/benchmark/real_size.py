#!/usr/bin/env python3
"""Measures CPU, copies and connections with ranks of real size, and prints two tables.

Unknown options, such as --rank-bytes, go to every run of epochstore-rank-benchmark.
"""

import argparse
import os
import shutil
import subprocess
import sys
from pathlib import Path

from runner import BINARY_DIRECTORY, Column, Report, ResultTable, merge_options, run_benchmark

ROOT = Path(__file__).resolve().parents[2]
RANK_BENCHMARK = "epochstore-rank-benchmark"
SERVER_BENCHMARK = "epochstore-server-benchmark"

RANK_RUNS = {
    "random": "",
    "ocean": "--payload ocean",
    # Three copies of the state are in tmpfs.
    "restart": "--payload ocean --storage files --rank-bytes 1000000000 --epochs 1",
}
RANK_COLUMNS = [
    Column("memcpy GB/s", "memcpy.bytes_per_second", 1e-9),
    Column("TCP GB/s", "tcp.bytes_per_second", 1e-9),
    Column("stored TCP GB/s", "stored_tcp.bytes_per_second", 1e-9),
    Column("its receivers s/GB", "stored_tcp.receiver_cpu_seconds_per_gb"),
    Column("write GB/s", "write.bytes_per_second", 1e-9),
    Column("% of TCP/3", "write.roofline_share", 100),
    Column("blocked, memcpys", "write.blocked_memcpy_count"),
    Column("first", "first_write.blocked_memcpy_count"),
    Column("rank s/GB", "write.cpu_seconds_per_gb.ranks"),
    Column("agent", "write.cpu_seconds_per_gb.agent"),
    Column("servers", "write.cpu_seconds_per_gb.servers"),
    Column("copies", "write.min_copy_count"),
    Column("restart GB/s", "restart.bytes_per_second", 1e-9),
    Column("restart s/GB", "restart.cpu_seconds_per_gb.total"),
]
SERVER_RUNS = {
    "16-connections": "--senders 8 --connections 2",
    "1600-connections": "--senders 8 --connections 200",
}
SERVER_COLUMNS = [
    Column("GB/s", "bytes_per_second", 1e-9),
    Column("s/GB", "cpu_seconds_per_gb"),
    Column("loop s/GB", "loop_cpu_seconds_per_gb"),
    Column("pieces", "piece_count"),
]


def build_revision(revision: str) -> Path:
    """Builds `revision` with this checkout's rank benchmark, and returns its binary directory."""
    directory = ROOT / "build" / f"revision-{revision}"
    if not directory.exists():
        archive = subprocess.check_output(["git", "archive", revision], cwd=ROOT)
        directory.mkdir(parents=True)
        subprocess.run(["tar", "-x"], input=archive, cwd=directory, check=True)
    sources = "benchmarks/real_size"
    shutil.copytree(ROOT / sources, directory / sources, dirs_exist_ok=True)
    null_disk = "benchmarks/server/null_disk.h"
    shutil.copyfile(ROOT / null_disk, directory / null_disk)
    command = [directory / "scripts/build.sh", RANK_BENCHMARK, SERVER_BENCHMARK]
    subprocess.run(command, stdout=sys.stderr, check=True)
    return directory / "build/release/bin"


def measure_run(directory: Path, name: str, rank_options: list[str]) -> Report:
    workload = name.removesuffix("-tls")
    os.environ["EPOCHSTORE_ENCRYPT_LOOPBACK"] = str(int(workload != name))
    if workload in SERVER_RUNS:
        return run_benchmark(directory / SERVER_BENCHMARK, *SERVER_RUNS[workload].split(), flags=())
    options = merge_options(RANK_RUNS[workload].split(), rank_options)
    return run_benchmark(directory / RANK_BENCHMARK, *options)


def main() -> int:
    all_names = [name + suffix for suffix in ("", "-tls") for name in RANK_RUNS | SERVER_RUNS]
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--runs", default=",".join(all_names), help="default: %(default)s")
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument("--baseline", help="a Git revision to build, and to run alternately")
    parser.add_argument("--output", type=Path, help="appends each run's JSON as one line")
    arguments, rank_options = parser.parse_known_args()
    names = arguments.runs.split(",")
    if not set(names) <= set(all_names):
        parser.error(f"--runs {arguments.runs}: expected some of {','.join(all_names)}")
    builds = {"": BINARY_DIRECTORY}
    if arguments.baseline:
        builds[f" at {arguments.baseline}"] = build_revision(arguments.baseline)
    rank_table = ResultTable(RANK_COLUMNS, arguments.output)
    server_table = ResultTable(SERVER_COLUMNS, arguments.output)
    try:
        for name in names * arguments.repeats:
            table = server_table if name.removesuffix("-tls") in SERVER_RUNS else rank_table
            for label, directory in builds.items():
                table.add_report(name + label, measure_run(directory, name, rank_options))
    finally:
        for table in (rank_table, server_table):
            if table.rows:
                table.print_rows()
                print()
    return int(rank_table.has_error or server_table.has_error)


if __name__ == "__main__":
    sys.exit(main())
