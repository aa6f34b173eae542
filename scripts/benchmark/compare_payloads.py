#!/usr/bin/env python3
"""Compares EpochStore and Ceph on limited links, with random bits and two payloads of real state.

It needs root, `scripts/compare.sh --help` to have installed Ceph, and the output of
generate_payloads.py. Unknown options go to limited_links.py.
"""

import argparse
import itertools
import json
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from limited_links import COLUMNS
from runner import Report, ResultTable, merge_options

PAYLOADS = ["random", "ocean", "restart"]
SYSTEMS = {
    "epochstore": "",
    "epochstore-deferred": "--replication deferred",
    "epochstore-4+2": "--erasure-code 4+2",
    "epochstore-8+2": "--erasure-code 8+2",
    "ceph-rank-objects": "--system ceph --rank-objects",
    "ceph-blosc-lz4": "--system ceph --rank-objects --blosc lz4",
    "ceph-blosc-zstd": "--system ceph --rank-objects --blosc zstd",
    "ceph-blosc-zstd-2+1": "--system ceph --rank-objects --blosc zstd --erasure-code 2+1",
    "ceph-blosc-zstd-4+2": "--system ceph --rank-objects --blosc zstd --erasure-code 4+2",
    "ceph-blosc-zstd-8+2": "--system ceph --rank-objects --blosc zstd --erasure-code 8+2",
}


def run_on_limited_links(options: list[str]) -> Report:
    with tempfile.NamedTemporaryFile() as output:
        command = [sys.executable, "-B", str(Path(__file__).with_name("limited_links.py"))]
        exit_code = subprocess.call(
            [*command, *options, "--output", output.name], stdout=sys.stderr
        )
        report: Report = json.loads(output.read() or "{}")
    return report or {"error": f"exit code {exit_code}"}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    add = parser.add_argument
    add("payload_root", type=Path, help="the output directory of generate_payloads.py")
    add("--payloads", nargs="+", choices=PAYLOADS, default=PAYLOADS)
    add("--systems", nargs="+", choices=SYSTEMS, default=list(SYSTEMS))
    add("--seeds", nargs="+", type=int, default=[1, 2, 3], help="one run each")
    add("--jobs", type=int, default=1, help="runs at a time; at most 2 with Ceph, 25 GB each")
    add("--output", type=Path, help="appends each run's JSON as one line")
    arguments, options = parser.parse_known_args()

    def measure_run(run: tuple[int, str, str]) -> tuple[str, Report]:
        seed, system, payload = run
        defaults = f"--fields 100 --seed {seed} {SYSTEMS[system]}".split()
        if payload != "random":
            defaults += ["--payload-directory", str(arguments.payload_root / payload)]
        return f"{system} {payload}", run_on_limited_links(merge_options(defaults, options))

    table = ResultTable(COLUMNS, arguments.output)
    runs = itertools.product(arguments.seeds, arguments.systems, arguments.payloads)
    with ThreadPoolExecutor(arguments.jobs) as executor:
        for name, report in executor.map(measure_run, runs):
            table.add_report(name, report)
    table.print_rows()
    return int(table.has_error)


if __name__ == "__main__":
    sys.exit(main())
