#!/usr/bin/env python3
"""Runs a named set of epochstore-bench checkpoint runs, and prints a table.

Unknown options, such as --epoch-bytes or --config, go to every run and replace the suite's.
"""

import argparse
import sys
from pathlib import Path
from typing import NamedTuple

from runner import (
    BINARY_DIRECTORY,
    STANDARD_SHAPE,
    Column,
    PooledColumn,
    ResultTable,
    merge_options,
    run_benchmark,
)


class Suite(NamedTuple):
    options: str
    runs: dict[str, str]  # The further options of each run, by name.
    columns: list[Column | PooledColumn]


def make_aging_column(heading: str, field: str, fraction: float) -> PooledColumn:
    early_path, late_path = (f"aging.{window}.samples.{field}" for window in ("early", "late"))
    return PooledColumn(heading, early_path, late_path, fraction)


# A p99.9 needs several thousand reads within one fault.
FREQUENT_READS = "--reads-per-second 100"
# The other ranks must finish two epochs before the abort.
WRITER_FAULT = "--ready-successor --writer-timeout-ms 5000 --epoch-bytes 500000000"
FAULTS = Suite(
    f"{STANDARD_SHAPE} --pattern tiles --epochs 9 --epoch-bytes 1000000000 --timeout-seconds 120",
    {
        "idle-rebuild": "--measure-rebuild",
        "kill-server": "--fault kill-server",
        "kill-server-at-commit": "--fault kill-server-at-commit",
        "pause-server": "--fault pause-server",
        "kill-leader": "--fault kill-leader",
        "pause-writer": f"--fault pause-writer {WRITER_FAULT}",
        "kill-writer": f"--fault kill-writer {WRITER_FAULT}",
        "lose-server": "--fault lose-server --epochs 30",
        "tail-zipf": FREQUENT_READS,
        "tail-hot": f"{FREQUENT_READS} --hot-positions 4",
        "tail-slow-server": f"{FREQUENT_READS} --fault slow-server",
        "tail-rebuild": f"{FREQUENT_READS} --fault lose-server",
    },
    [
        Column("checkpoint s", "checkpoint_seconds.median"),
        Column("worst s", "checkpoint_seconds.max"),
        Column("added s", "fault.added_seconds"),
        Column("added %", "fault.added_fraction", 100),
        Column("aborts", "aborted_epoch_count"),
        Column("abort - timeout s", "fault.abort_delay_seconds"),
        Column("successor ms", "fault.successor_commit_seconds", 1e3),
        Column("rebuild MB/s", "rebuild.bytes_per_second", 1e-6),
        Column("rebuild s", "fault.rebuild_seconds"),
        Column("read p99 ms", "read_p99_seconds", 1e3),
        Column("p99.9", "read_p999_seconds", 1e3),
        Column("reads in fault", "fault.read_count"),
        Column("p99", "fault.read_p99_seconds", 1e3),
        Column("p99.9", "fault.read_p999_seconds", 1e3),
    ],
)

AGING = Suite(
    f"--epochs 96 --holding-readers 4 --fault kill-server-in-aggregation {FREQUENT_READS}"
    " --timeout-seconds 120",
    {
        "tiles": "--pattern tiles --epoch-bytes 100000000",
        "partial": "--pattern partial --epoch-bytes 200000000",
        "keys": "--pattern keys --epoch-bytes 30000000",
        "append": "--pattern append --epoch-bytes 10000000",
        "append-3-steps": "--pattern append --epoch-bytes 10000000 --series-steps 3",
    },
    [
        make_aging_column("checkpoint ms, late/early", "checkpoint_seconds", 0.5),
        make_aging_column("read median ms", "read_seconds", 0.5),
        make_aging_column("read p99 ms", "read_seconds", 0.99),
        Column("early reads", "aging.early.read_count"),
        Column("write amp.", "write_amplification"),
        Column("space amp.", "space_amplification"),
        Column("peak", "peak_space_amplification"),
        Column("RSS MB", "servers.peak_resident_bytes", 1e-6),
        Column("server restart s", "server_restart_seconds"),
        Column("aborts", "aborted_epoch_count"),
    ],
)

# A record has a 14-byte key and an 8-byte value.
RECORDS = Suite(
    "--pattern records --value-bytes 8 --epochs 30 --writers 2000 --writer-processes 16"
    f" --readers 8 {FREQUENT_READS} --idle-read-seconds 10 --timeout-seconds 1800",
    {
        "30-million": f"--epoch-bytes {22 * 1_000_000}",
        "300-million": f"--epoch-bytes {22 * 10_000_000}",
    },
    [
        Column("load s", "total_checkpoint_seconds"),
        Column("disk GB", "servers.used_bytes", 1e-9),
        Column("total RSS MB", "servers.total_peak_resident_bytes", 1e-6),
        Column("server restart s", "server_restart_seconds"),
        Column("aggregated M records/s", "aggregated_records_per_second", 1e-6),
        Column("drain s", "aggregation_drain_seconds"),
        Column("write amp.", "write_amplification"),
        Column("read p99 in load ms", "read_p99_seconds", 1e3),
        Column("idle median ms", "idle.read_median_seconds", 1e3),
        Column("idle p99 ms", "idle.read_p99_seconds", 1e3),
        Column("read all s", "restart_seconds"),
    ],
)

SUITES = {"faults": FAULTS, "aging": AGING, "records": RECORDS}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("suite", choices=SUITES)
    parser.add_argument("--runs", help="comma-separated names; default: all runs of the suite")
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument("--executable", type=Path, default=BINARY_DIRECTORY / "epochstore-bench")
    parser.add_argument("--output", type=Path, help="appends each run's JSON as one line")
    arguments, user_options = parser.parse_known_args()
    suite = SUITES[arguments.suite]
    names = arguments.runs.split(",") if arguments.runs else list(suite.runs)
    if not set(names) <= set(suite.runs):
        parser.error(f"--runs {arguments.runs}: expected some of {','.join(suite.runs)}")
    table = ResultTable([*suite.columns, Column("run s", "run_seconds")], arguments.output)
    try:
        for seed in range(1, arguments.repeats + 1):
            for name in names:
                suite_options = f"{suite.options} {suite.runs[name]} --seed {seed}".split()
                options = merge_options(suite_options, user_options)
                table.add_report(name, run_benchmark(arguments.executable, "checkpoint", *options))
    finally:
        table.print_rows()
    return int(table.has_error)


if __name__ == "__main__":
    sys.exit(main())
