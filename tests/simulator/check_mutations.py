#!/usr/bin/env python3
"""Removes each safeguard in a scratch copy of the sources, and reports which check notices.

Needs the dependencies that scripts/build.sh --tests installs. Prints a Markdown table, and exits
with status 1 if a mutation passes all checks. The scratch directory keeps the build, and the check
that noticed each mutation, which the next run tries first.
"""

import argparse
import json
import os
import re
import shutil
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from mutation_checks import PYTEST, Check, CheckRunner, Failure, make_seed_check, require_success
from mutations import MUTATIONS, PROCESS_TESTS, Edit

REPOSITORY = Path(__file__).resolve().parents[2]
# The seeds that ctest runs. The first ones notice most of what the simulator can notice.
FIRST_SEED_COUNT, SEED_COUNT, MEMBERSHIP_SEED_COUNT = 100, 2000, 500
SYSTEM_TESTS = ["client_faults", "log_loss", "server", "scale", "flow_control"]


def copy_sources(directory: Path) -> None:
    """Leaves unchanged files untouched, so that a reused directory builds incrementally."""
    command = ["git", "ls-files", "--cached", "--others", "--exclude-standard"]
    names = set(subprocess.check_output(command, cwd=REPOSITORY, text=True).splitlines())
    names = {name for name in names if (REPOSITORY / name).is_file()}
    listing = directory / "copied_files.txt"
    for name in set(listing.read_text().splitlines() if listing.exists() else []) - names:
        (directory / name).unlink(missing_ok=True)
    directory.mkdir(parents=True, exist_ok=True)
    listing.write_text("\n".join(sorted(names)))
    for name in names:
        source, target = REPOSITORY / name, directory / name
        if not (target.exists() and target.read_bytes() == source.read_bytes()):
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


def list_checks(name: str) -> list[Check]:
    """The cheap checks come first."""
    if name in PROCESS_TESTS:
        return [Check(PYTEST, [PROCESS_TESTS[name]])]
    modules = sorted({Path(edit.path).parts[1] for edit in MUTATIONS[name]})
    tested_modules = [m for m in modules if any((REPOSITORY / "src" / m).rglob("*_test.cc"))]
    return [
        make_seed_check("general", 1, FIRST_SEED_COUNT),
        *(Check(f"{module}_test") for module in dict.fromkeys(tested_modules + SYSTEM_TESTS)),
        make_seed_check("general", 1 + FIRST_SEED_COUNT, SEED_COUNT - FIRST_SEED_COUNT),
        make_seed_check("membership", 1, MEMBERSHIP_SEED_COUNT),
    ]


def find_failure(runner: CheckRunner, name: str, checks: list[Check]) -> Failure | None:
    """Returns the first failure that the mutation `name` causes."""
    with apply_mutation(runner.directory, MUTATIONS[name]):
        failure = next(filter(None, map(runner.run_check, checks)), None)
    if failure and runner.run_check(failure.check):
        sys.exit(f"the unmodified sources fail too: {failure.description}")
    return failure


def check_mutations(runner: CheckRunner, names: list[str]) -> bool:
    path = runner.directory / "failed_checks.json"
    failed_checks = json.loads(path.read_text()) if path.exists() else {}
    print("| Safeguard removed | Caught by |\n|---|---|", flush=True)
    survivor_count = 0
    for name in names:
        known_checks = [Check(*failed_checks[name])] if name in failed_checks else []
        failure = find_failure(runner, name, known_checks + list_checks(name))
        if failure:
            failed_checks[name] = failure.check
            path.write_text(json.dumps(failed_checks))
        survivor_count += failure is None
        description = failure.description.replace("|", "/") if failure else "NOTHING"
        print(f"| `{name}` | {description} |", flush=True)
    return survivor_count == 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", metavar="MUTATION", help="default: all")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--scratch-directory", type=Path, default=REPOSITORY / "build/mutations")
    parser.add_argument(
        "-D",
        action="append",
        default=[],
        dest="definitions",
        metavar="NAME=VALUE",
        help="a CMake variable of the scratch build, such as CCACHE_PROGRAM",
    )
    parser.add_argument(
        "--patterns-only", action="store_true", help="only check that each pattern matches once"
    )
    options = parser.parse_args()
    if unknown_names := {*options.names, *PROCESS_TESTS} - set(MUTATIONS):
        parser.error(f"unknown mutations {sorted(unknown_names)}; expected {sorted(MUTATIONS)}")
    names = options.names or list(MUTATIONS)
    check_patterns(names)
    if options.patterns_only:
        return 0
    runner = CheckRunner(options.scratch_directory.resolve(), options.jobs)
    if runner.directory == REPOSITORY:
        parser.error("--scratch-directory must not be the repository")
    copy_sources(runner.directory)
    definitions = [f"-D{definition}" for definition in options.definitions]
    require_success(runner.run_command("cmake", "--preset", "release", *definitions))
    return 0 if check_mutations(runner, names) else 1


if __name__ == "__main__":
    sys.exit(main())
