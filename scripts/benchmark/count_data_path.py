"""Counts copies, system calls, allocations, messages and network bytes per user byte.

Runs `epochstore-bench checkpoint` without readers under call_counter.c, and prints a Markdown
table. Arguments that are not listed here go to the benchmark.
"""

import argparse
import json
import os
import struct
import subprocess
import tempfile
from collections import Counter
from pathlib import Path

SCRIPT_DIRECTORY = Path(__file__).resolve().parent
ROLES = {1: "clients", 2: "servers"}
# The fields of `struct Row` after `role`, each with its label and its unit in user bytes.
FIELDS = {
    "heap allocations per MB": 1e6,
    "bytes copied in user space per byte": 1,
    "bytes sent per byte": 1,
    "bytes received per byte": 1,
    "`sendmsg` and `readv` per MB": 1e6,
    "`epoll_wait` per MB": 1e6,
    "`epoll_ctl` and `setsockopt` per MB": 1e6,
}
ROW = struct.Struct(f"={1 + len(FIELDS)}Q")
MAX_ROW_COUNT = 1 << 16


def count_calls(command: list[str], library: Path) -> dict[str, float]:
    """Returns the table's column for one run of `command`."""
    counter_file = library.with_name("rows")
    counter_file.write_bytes(bytes(ROW.size * MAX_ROW_COUNT))
    environment = os.environ | {"LD_PRELOAD": str(library), "CALL_COUNTER_FILE": str(counter_file)}
    report = json.loads(subprocess.check_output(command, env=environment))

    totals: dict[int, Counter[str]] = {role: Counter() for role in ROLES}
    for role, *counts in ROW.iter_unpack(counter_file.read_bytes()[ROW.size :]):
        if role in totals:
            totals[role].update(dict(zip(FIELDS, counts, strict=True)))
    user_bytes = report["user_bytes"]
    column = {
        f"{name}: {label}": totals[role][label] * unit_bytes / user_bytes
        for role, name in ROLES.items()
        for label, unit_bytes in FIELDS.items()
    }
    column["servers: messages per MB"] = report["servers"]["message_count"] * 1e6 / user_bytes
    column["servers: bytes written to disk per byte"] = 3 * report["write_amplification"]
    return column


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--patterns", default="blocks,tiles,keys")
    parser.add_argument(
        "--benchmark", default=SCRIPT_DIRECTORY / "../../build/release/bin/epochstore-bench"
    )
    options, benchmark_arguments = parser.parse_known_args()
    command = [str(options.benchmark), "checkpoint", "--readers", "0", "--skip-restart", "--json"]

    with tempfile.TemporaryDirectory() as directory:
        library = Path(directory, "call_counter.so")
        source = SCRIPT_DIRECTORY / "call_counter.c"
        compiler_options = ["-O2", "-fno-builtin", "-shared", "-fPIC"]
        subprocess.check_call(["cc", *compiler_options, "-o", library, source])
        columns = {
            pattern: count_calls([*command, "--pattern", pattern, *benchmark_arguments], library)
            for pattern in options.patterns.split(",")
        }

    print("| |", " | ".join(f"`{pattern}`" for pattern in columns), "|")
    print("|---" * (1 + len(columns)) + "|")
    for label in next(iter(columns.values())):
        print(f"| {label} |", " | ".join(f"{c[label]:,.2f}" for c in columns.values()), "|")


if __name__ == "__main__":
    main()
