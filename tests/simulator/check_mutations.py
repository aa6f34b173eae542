#!/usr/bin/env python3
"""Removes each safeguard in a scratch copy of the sources, and reports which check notices.

Needs the dependencies that scripts/build.sh --tests installs. Prints a Markdown table, and exits
with status 1 if a mutation passes the simulator, the unit tests of the edited modules and
tests/client_faults.
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from mutations import MUTATIONS, Edit

REPOSITORY = Path(__file__).resolve().parents[2]
BINARY_DIRECTORY = Path("build/release/bin")
TEST_TIMEOUT_SECONDS = 1800


def run_command(directory: Path, *arguments: str | Path) -> subprocess.CompletedProcess[str]:
    return subprocess.run(
        arguments,
        cwd=directory,
        env={**os.environ, "RC_PARAMS": "seed=1"},  # As under ctest.
        capture_output=True,
        text=True,
        errors="replace",
        timeout=TEST_TIMEOUT_SECONDS,
        check=False,
    )


def require_success(result: subprocess.CompletedProcess[str]) -> str:
    if result.returncode != 0:
        sys.exit(f"{result.args} failed:\n{result.stdout[-4000:]}{result.stderr[-4000:]}")
    return result.stdout


def copy_sources(directory: Path) -> None:
    """Leaves unchanged files untouched, so that a reused directory builds incrementally."""
    listing = run_command(REPOSITORY, "git", "ls-files", "-co", "--exclude-standard")
    for name in require_success(listing).splitlines():
        source, target = REPOSITORY / name, directory / name
        if source.is_file() and not (
            target.exists() and target.read_bytes() == source.read_bytes()
        ):
            target.parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(source, target)
    dependencies = Path("build/dependencies")
    if (REPOSITORY / dependencies).exists() and not (directory / dependencies).exists():
        shutil.copytree(REPOSITORY / dependencies, directory / dependencies, symlinks=True)


def apply_edit(source: str, edit: Edit) -> str:
    pattern = r"\s+".join(re.escape(word) for word in edit.original.split())
    mutated, match_count = re.subn(pattern, lambda _: edit.replacement, source)
    if match_count != 1:
        sys.exit(f"{edit.path} has {match_count} matches of {edit.original!r}; expected 1")
    return mutated


def check_patterns(names: list[str]) -> None:
    for name in names:
        sources = {edit.path: (REPOSITORY / edit.path).read_text() for edit in MUTATIONS[name]}
        for edit in MUTATIONS[name]:
            sources[edit.path] = apply_edit(sources[edit.path], edit)


@contextmanager
def apply_mutation(directory: Path, edits: list[Edit]) -> Iterator[None]:
    originals = {edit.path: (directory / edit.path).read_text() for edit in edits}
    try:
        for edit in edits:
            path = directory / edit.path
            path.write_text(apply_edit(path.read_text(), edit))
        yield
    finally:
        for name, text in originals.items():
            (directory / name).write_text(text)


def build_target(directory: Path, target: str, job_count: int) -> Path:
    require_success(
        run_command(directory, "ninja", "-C", "build/release", f"-j{job_count}", target)
    )
    return directory / BINARY_DIRECTORY / target


def run_simulator(directory: Path, seed_count: int, job_count: int) -> str | None:
    """Returns the violation of the lowest failing seed."""
    simulator = build_target(directory, "epochstore-simulator", job_count)
    options = (f"--seed-count={seed_count}", f"--workers={job_count}", "--max-failures=1")
    result = run_command(directory, simulator, *options)
    failures = re.findall(r"^seed (\d+): (.*)", result.stdout, re.MULTILINE)
    if not failures:
        require_success(result)
        return None
    seed, violation = min(failures, key=lambda failure: int(failure[0]))
    return f"simulator, seed {seed}: {violation[:110]}"


def run_unit_tests(directory: Path, edits: list[Edit], job_count: int) -> str | None:
    """Returns the first failing test of the edited modules, or of tests/client_faults."""
    for module in [*sorted({Path(edit.path).parts[1] for edit in edits}), "client_faults"]:
        test = build_target(directory, f"{module}_test", job_count)
        result = run_command(directory, test, "--gtest_fail_fast")
        if result.returncode != 0:
            # A test that crashes is the last one started.
            failed_names = re.findall(r"^\[ +FAILED +\] (\S+)", result.stdout, re.MULTILINE)
            started_names = re.findall(r"^\[ RUN +\] (\S+)", result.stdout, re.MULTILINE)
            return f"{module}_test: {(failed_names or started_names[-1:])[0]}"
    return None


def run_checks(directory: Path, edits: list[Edit], seed_count: int, job_count: int) -> str | None:
    failure = run_simulator(directory, seed_count, job_count)
    return failure or run_unit_tests(directory, edits, job_count)


def check_mutations(directory: Path, names: list[str], seed_count: int, job_count: int) -> bool:
    copy_sources(directory)
    require_success(run_command(directory, "cmake", "--preset", "release"))
    all_edits = [edit for name in names for edit in MUTATIONS[name]]
    if failure := run_checks(directory, all_edits, seed_count, job_count):
        sys.exit(f"the unmodified sources fail: {failure}")

    print("| Safeguard removed | Caught by |\n|---|---|", flush=True)
    survivor_count = 0
    for name in names:
        with apply_mutation(directory, MUTATIONS[name]):
            failure = run_checks(directory, MUTATIONS[name], seed_count, job_count)
        survivor_count += failure is None
        print(f"| `{name}` | {(failure or 'NOTHING').replace('|', '/')} |", flush=True)
    return survivor_count == 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", metavar="MUTATION", help="default: all")
    parser.add_argument("--seed-count", type=int, default=2000)
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("--scratch-directory", type=Path, help="kept for the next run")
    parser.add_argument(
        "--patterns-only", action="store_true", help="only check that each pattern matches once"
    )
    options = parser.parse_args()
    if unknown_names := set(options.names) - set(MUTATIONS):
        parser.error(f"unknown mutations {sorted(unknown_names)}; expected {sorted(MUTATIONS)}")
    names = options.names or list(MUTATIONS)
    check_patterns(names)
    if options.patterns_only:
        return 0
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = (options.scratch_directory or Path(temporary_directory)).resolve()
        if directory == REPOSITORY:
            parser.error("--scratch-directory must not be the repository")
        return 0 if check_mutations(directory, names, options.seed_count, options.jobs) else 1


if __name__ == "__main__":
    sys.exit(main())
