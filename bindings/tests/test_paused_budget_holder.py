"""The host budget while the process that has filled it is paused."""

import signal

import pytest
import test_agent_jobs
from harness import wait_until
from test_agent_jobs import (
    BUDGET_BYTES,
    poll_state,
    start_small_and_large_ranks,
    wait_until_blocked,
)

job = test_agent_jobs.job


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="journal/bug-host-budget-exceeded-by-one-record.md",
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
