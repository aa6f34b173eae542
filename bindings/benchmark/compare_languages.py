"""Times the workload of workload.h in C++, C, Fortran and Python, and prints a Markdown table.

Run scripts/build.sh --tests first. The languages alternate on one local cluster.
"""

import argparse
import os
import statistics
import sys
import tempfile
from collections import defaultdict
from pathlib import Path

from workload import ROW_COUNT, ROW_LENGTH, SMALL_READ_COUNT, SMALL_WRITE_COUNT

import epochstore

SOURCE_DIRECTORY = Path(__file__).resolve().parent
sys.path.append(str(SOURCE_DIRECTORY.parents[1] / "tests/support"))
from harness import BUILD_DIRECTORY, compile_program, run_command, start_cluster  # noqa: E402

BULK_GIGABYTES = ROW_COUNT * ROW_LENGTH * 8 / 1e9
# The unit of each phase, and the factor that converts seconds to it.
PHASE_UNITS = {
    "bulk_write": ("s/GB", 1 / BULK_GIGABYTES),
    "bulk_read": ("s/GB", 1 / BULK_GIGABYTES),
    "small_write": ("µs/call", 1e6 / SMALL_WRITE_COUNT),
    "small_read": ("µs/call", 1e6 / SMALL_READ_COUNT),
}
Samples = dict[tuple[str, str, str], list[float]]  # By phase, clock and language.


def build_commands(directory: Path) -> dict[str, list[Path | str]]:
    prefix = directory / "prefix"
    run_command("cmake", "--install", BUILD_DIRECTORY, "--prefix", prefix)
    commands: dict[str, list[Path | str]] = {}
    for language, compiler, suffix, package, standard in [
        ("C++", "clang++-19", "cc", "epochstore", "c++20"),
        ("C", "clang-19", "c", "epochstore", "gnu11"),
        ("Fortran", "gfortran", "f90", "epochstore-fortran", "f2018"),
    ]:
        output_directory = directory / suffix
        output_directory.mkdir()
        source = SOURCE_DIRECTORY / f"workload.{suffix}"
        options = ["-O2", f"-std={standard}"]
        program = compile_program(compiler, source, package, prefix, output_directory, *options)
        commands[language] = [program]
    return commands | {"Python": [sys.executable, SOURCE_DIRECTORY / "workload.py"]}


def measure_commands(commands: dict[str, list[Path | str]], repeat_count: int) -> Samples:
    client = epochstore.connect()
    samples: Samples = defaultdict(list)
    languages = list(commands)
    for _ in range(repeat_count):
        for language in languages:
            client.create_container("benchmark")
            for line in run_command(*commands[language], "benchmark").splitlines():
                phase, *seconds = line.split()
                for clock, value in zip(("wall", "client CPU"), seconds, strict=True):
                    samples[phase, clock, language].append(float(value) * PHASE_UNITS[phase][1])
            client.delete_container("benchmark")
        languages.append(languages.pop(0))
    return samples


def print_table(samples: Samples, languages: list[str]) -> None:
    print("| Median (range) |", " | ".join(languages), "|")
    print("|---" * (len(languages) + 1) + "|")
    for phase, (unit, _) in PHASE_UNITS.items():
        for clock in "wall", "client CPU":
            cells = [
                f"{statistics.median(values):.3g} ({min(values):.3g} to {max(values):.3g})"
                for values in (samples[phase, clock, language] for language in languages)
            ]
            print(f"| {phase}, {clock}, {unit} |", " | ".join(cells), "|")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--repeat-count", type=int, default=8)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="epochstore-languages-") as directory:
        commands = build_commands(Path(directory))
        with start_cluster(Path(directory) / "cluster") as config_path:
            os.environ["EPOCHSTORE_CONFIG"] = str(config_path)
            print_table(measure_commands(commands, arguments.repeat_count), list(commands))


if __name__ == "__main__":
    main()
