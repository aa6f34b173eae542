"""Builds and runs the checks that can notice a mutation, in a scratch copy of the sources."""

import os
import re
import subprocess
import sys
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

SIMULATOR = "epochstore-simulator"
PYTEST = "pytest"
PYTEST_TARGETS = ["epochstore", "epochstore-agent", "epochstore-bench"]
# Ends a test that a mutation sends into an endless loop. Unlike a timeout, it ignores the load.
CPU_LIMIT = ["prlimit", "--cpu=400"]


class Check(NamedTuple):
    program: str  # SIMULATOR, PYTEST or a GoogleTest executable.
    arguments: Sequence[str] = ()


class Failure(NamedTuple):
    check: Check  # Selects only the seed or the test case that failed.
    description: str


def make_seed_check(profile: str, first_seed: int, seed_count: int) -> Check:
    arguments = [f"--profile={profile}", f"--first-seed={first_seed}", f"--seed-count={seed_count}"]
    return Check(SIMULATOR, arguments)


def require_success(result: subprocess.CompletedProcess[str]) -> str:
    if result.returncode != 0:
        sys.exit(f"{result.args} failed:\n{result.stdout[-4000:]}{result.stderr[-4000:]}")
    return result.stdout


@dataclass(frozen=True)
class CheckRunner:
    directory: Path
    job_count: int

    def run_command(self, *arguments: str, **variables: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run(
            arguments,
            cwd=self.directory,
            env=os.environ | {"CMAKE_BUILD_PARALLEL_LEVEL": str(self.job_count)} | variables,
            capture_output=True,
            text=True,
            errors="replace",
            check=False,
        )

    def run_check(self, check: Check) -> Failure | None:
        targets = PYTEST_TARGETS if check.program == PYTEST else [check.program]
        require_success(self.run_command("cmake", "--build", "build/release", "--target", *targets))
        if check.program == SIMULATOR:
            return self.run_simulator(check)
        return self.run_pytest(check) if check.program == PYTEST else self.run_gtest(check)

    def run_simulator(self, check: Check) -> Failure | None:
        options = [*check.arguments, f"--workers={self.job_count}", "--max-failures=1"]
        result = self.run_command(f"build/release/bin/{SIMULATOR}", *options)
        failures = re.findall(r"^seed (\d+): (.*)", result.stdout, re.MULTILINE)
        if not failures:
            require_success(result)
            return None
        seed, violation = min((int(seed), violation) for seed, violation in failures)
        profile = check.arguments[0].removeprefix("--profile=")
        description = f"simulator, {profile} seed {seed}: {violation[:110]}"
        return Failure(make_seed_check(profile, seed, 1), description)

    def run_gtest(self, check: Check) -> Failure | None:
        def run_shard(index: int) -> subprocess.CompletedProcess[str]:
            return self.run_command(
                *(*CPU_LIMIT, f"build/release/bin/{check.program}", *check.arguments),
                "--gtest_fail_fast",
                RC_PARAMS="seed=1",  # As under ctest.
                GTEST_TOTAL_SHARDS=str(self.job_count),
                GTEST_SHARD_INDEX=str(index),
            )

        with ThreadPoolExecutor(self.job_count) as pool:
            results = list(pool.map(run_shard, range(self.job_count)))
        for output in (result.stdout for result in results if result.returncode != 0):
            # A test that crashes is the last one started.
            failed_names = re.findall(r"^\[ +FAILED +\] ([^\s,]+)", output, re.MULTILINE)
            started_names = re.findall(r"^\[ RUN +\] (\S+)", output, re.MULTILINE)
            name = (failed_names or started_names[-1:])[0]
            single_test = Check(check.program, [f"--gtest_filter={name}"])
            return Failure(single_test, f"{check.program}: {name}")
        return None

    def run_pytest(self, check: Check) -> Failure | None:
        command = ["scripts/python.sh", "-B", "-m", PYTEST, "--exitfirst", "-rf", *check.arguments]
        result = self.run_command(*command)
        if match := re.search(r"^FAILED ([^\s\[]+)", result.stdout, re.MULTILINE):
            return Failure(Check(PYTEST, [match[1]]), match[1])
        require_success(result)
        return None
