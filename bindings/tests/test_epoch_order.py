"""The base and the dependencies of a client that changes its run, or opens epochs out of order."""

import contextlib

import pytest

import epochstore


def read_total(container):
    with container.acquire_snapshot() as snapshot:
        return snapshot.attrs["total"]


@pytest.fixture
def other(container):
    with container.open_epoch(1, run_id="setup") as epoch:
        epoch.attrs["total"] = 0
    return epochstore.connect().open_container(container.name)


def test_commit_in_a_shared_run_hides_no_conflict_from_a_later_run(container, other):
    total = read_total(container)
    with other.open_epoch(2, run_id="first") as epoch:
        epoch.attrs["total"] = 10
    with container.open_epoch(3, run_id="first") as epoch:
        epoch.attrs["unrelated"] = 1
    with (
        pytest.raises(epochstore.EpochAbortedError, match="conflict"),
        container.open_epoch(4, run_id="second") as epoch,
    ):
        epoch.attrs["total"] = total + 1


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bug-changed-run-id-loses-update.md"
)
def test_update_by_another_rank_conflicts_with_a_later_run(container, other):
    total = read_total(container)
    commit = container.open_epoch(2, run_id="first", writer_count=2).commit_async()
    with other.open_epoch(2, run_id="first", rank=1, writer_count=2) as epoch:
        epoch.attrs["total"] = 10
    commit.result()
    with (
        contextlib.suppress(epochstore.EpochAbortedError),
        container.open_epoch(3, run_id="second") as epoch,
    ):
        epoch.attrs["total"] = total + 1
    assert read_total(container) == 10


@pytest.mark.parametrize("is_lower_aborted", [False, True])
def test_epoch_depends_on_a_lower_one_that_was_opened_later(container, other, is_lower_aborted):
    options = {"run_id": "job", "writer_count": 2}
    higher, lower = (container.open_epoch(number, **options) for number in (3, 2))
    higher.attrs["total"] = 3
    commits = [epoch.commit_async() for epoch in (lower, higher)]
    peer = other.open_epoch(2, rank=1, **options)
    (peer.abort if is_lower_aborted else peer.commit)()
    with contextlib.suppress(epochstore.EpochAbortedError):
        other.open_epoch(3, rank=1, **options).commit()
    for commit in reversed(commits):
        assert isinstance(commit.exception(), epochstore.EpochAbortedError) == is_lower_aborted
    assert read_total(container) == (0 if is_lower_aborted else 3)
