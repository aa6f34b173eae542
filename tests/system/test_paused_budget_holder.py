"""The host budget while the process that has filled it, or its servers, are paused."""

import signal
import time

import pytest
import test_agent_jobs
from harness import EXECUTABLE, run_command, wait_until
from test_agent_jobs import (
    BUDGET_BYTES,
    MEBIBYTE,
    finish_ranks,
    poll_state,
    start_small_and_large_ranks,
    wait_until_blocked,
)

job = test_agent_jobs.job


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="journal/bugs/agent/host-budget-exceeded-by-one-record.md",
)
def test_budget_counts_the_records_of_a_paused_rank(job):
    small, *large = start_small_and_large_ranks(job)
    with job.pause_servers():
        wait_until(lambda: poll_state(small)["written_bytes"] > 0.75 * BUDGET_BYTES)
        written_bytes = wait_until_blocked([small])[0]["written_bytes"]
        small.send_signal(signal.SIGSTOP)
        wait_until(lambda: min(poll_state(rank)["written_bytes"] for rank in large))
        written_bytes += sum(poll_state(rank)["written_bytes"] for rank in large)
    if written_bytes > BUDGET_BYTES:
        pytest.fail(f"written_bytes is {written_bytes}; expected at most {BUDGET_BYTES}")


def test_small_records_exceed_the_budget_by_one_record_after_the_timeout(job):
    budget = {"EPOCHSTORE_HOST_BUFFER_BYTES": BUDGET_BYTES}
    max_record_bytes = MEBIBYTE // 8
    ranks = [job.start_rank(value_bytes=max_record_bytes, value_count=600, **budget)[0]]
    names = [f"small-{index}" for index in range(4)]
    for name in names:  # A creation needs running servers.
        run_command(EXECUTABLE, "container", "create", name, env=job.environment)
    with job.pause_servers():
        wait_until_blocked(ranks)
        ranks += [
            job.start_rank(value_bytes=4000, value_count=2000, RANK_CONTAINER=name, **budget)[0]
            for name in names
        ]
        wait_until_blocked(ranks)
        time.sleep(21)  # Above kOvercommitTimeout.
        written_bytes = sum(poll_state(rank)["written_bytes"] for rank in ranks)
    finish_ranks(ranks)
    assert written_bytes <= BUDGET_BYTES + len(ranks) * max_record_bytes
