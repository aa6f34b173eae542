"""The library's report of a failed commit_async(), through the C API that Fortran also uses."""

from pathlib import Path

import pytest
from harness import compile_program, start_process


@pytest.mark.parametrize(
    ("ending", "should_abort", "expected_count"),
    [("leak", True, 1), ("close", True, 1), ("observe", True, 0), ("leak", False, 0)],
)
def test_failure_is_reported_once_unless_observed(
    container, install_prefix, output_directory, ending, should_abort, expected_count
):
    source = Path(__file__).with_name("unobserved_commit_check.c")
    program = compile_program("gcc", source, "epochstore", install_prefix, output_directory)
    other_rank = container.open_epoch(1, run_id="job", rank=1, writer_count=2)
    with start_process(program, container.name, ending) as process:
        assert process.stdout.readline() == "finished\n"
        if should_abort:
            other_rank.abort("the solver diverged")
        else:
            assert other_rank.commit().epoch == 1
        error = process.communicate(timeout=120)[1]
    assert process.returncode == 0
    assert error.count("did not check its result") == expected_count, error
    assert error.count("the solver diverged") == expected_count, error


def test_exit_aborts_its_own_unfinished_rank(container, install_prefix, output_directory):
    source = Path(__file__).with_name("unobserved_commit_check.c")
    program = compile_program("gcc", source, "epochstore", install_prefix, output_directory)
    with start_process("timeout", 60, program, container.name, "join") as process:
        assert "the process exited before commit()" in process.stderr.read()
