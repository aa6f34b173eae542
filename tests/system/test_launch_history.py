"""Runs the fault harness's launches, which need the Python package."""

import sys

import pytest
from harness import REPOSITORY, run_command


@pytest.mark.parametrize(("random_episode_count", "code"), [(0, "1+2"), (6, "1+2"), (0, "4+2")])
def test_history_of_launches_has_no_violation(random_episode_count: int, code: str) -> None:
    script = REPOSITORY / "tests/fault_harness/run_launches.py"
    run_command(sys.executable, "-B", script, "--episodes", random_episode_count, "--code", code)
