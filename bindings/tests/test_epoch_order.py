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


@pytest.mark.parametrize("base_epoch", [None, 1])
def test_commit_in_a_shared_run_hides_no_conflict_from_a_later_run(container, other, base_epoch):
    total = read_total(container)
    with other.open_epoch(2, run_id="first") as epoch:
        epoch.attrs["total"] = 10
    with container.open_epoch(3, run_id="first", base_epoch=base_epoch) as epoch:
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


def test_late_dependency_that_aborts_before_the_finish_aborts_the_epoch(container, other):
    higher = container.open_epoch(3, run_id="job")
    lower = container.open_epoch(2, run_id="job", writer_count=2)
    other.open_epoch(2, run_id="job", rank=1, writer_count=2).abort()
    with pytest.raises(epochstore.EpochAbortedError, match="depends on epoch 2"):
        higher.commit()
    lower.abort()


def test_finished_epoch_starts_the_stall_timeout_of_a_late_dependency(container):
    container = epochstore.connect().create_container(f"{container.name}-stall", stall_timeout=1)
    higher, lower = (container.open_epoch(number) for number in (2, 1))
    try:
        with pytest.raises(epochstore.EpochAbortedError, match="depends on epoch 1"):
            higher.commit_async().result(timeout=60)
    finally:
        lower.abort()


def test_epoch_sees_the_objects_of_a_late_dependency(container):
    higher, lower = (container.open_epoch(number) for number in (2, 1))
    lower.require_array("records", (2,), "i4")[0] = 1
    commit = lower.commit_async()
    higher.open_array("records")[1] = 2
    higher.commit()
    commit.result()
    with container.acquire_snapshot() as snapshot:
        assert snapshot.open_array("records")[...].tolist() == [1, 2]


def test_late_dependency_of_another_run_still_conflicts(container, other):
    higher = container.open_epoch(3, run_id="second")
    higher.attrs["total"] = read_total(container) + 1
    with container.open_epoch(2, run_id="first") as lower:
        commit = higher.commit_async()
        lower.attrs["total"] = 10
    with pytest.raises(epochstore.EpochAbortedError, match="conflict"):
        commit.result()
    assert read_total(other) == 10


def test_rank_that_missed_an_epoch_needs_a_snapshot_in_a_later_run(container, other):
    def commit_total(number, run_id, total):
        commit = other.open_epoch(number, run_id=run_id, rank=1, writer_count=2).commit_async()
        try:
            with container.open_epoch(number, run_id=run_id, writer_count=2) as epoch:
                if total is not None:
                    epoch.attrs["total"] = total
        finally:
            commit.exception()

    # Rank 1 computes the value that rank 0 writes, so its base counts although it writes nothing.
    stale_total = read_total(other)
    with container.open_epoch(2, run_id="first") as epoch:
        epoch.attrs["total"] = 10
    commit_total(3, "first", None)
    with pytest.raises(epochstore.EpochAbortedError, match="conflict"):
        commit_total(4, "second", stale_total + 1)
    commit_total(5, "second", read_total(other) + 1)
    assert read_total(container) == 11


def open_ranks(containers, number):
    return [
        item.open_epoch(number, run_id="job", rank=rank, writer_count=len(containers))
        for rank, item in enumerate(containers)
    ]


def commit_ranks(ranks):
    """Returns the epoch's error, or None."""
    commits = [rank.commit_async() for rank in ranks]
    return [commit.exception() for commit in commits][-1]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bug-peer-dependency-hides-conflict.md"
)
def test_dependency_of_another_rank_hides_no_conflict(container, other):
    stale_total = read_total(other)
    epoch = container.open_epoch(2)
    epoch.attrs["total"] = 10
    ranks = open_ranks([container, other], 3)
    epoch.commit()
    ranks[1].attrs["total"] = stale_total + 1
    commit_ranks(ranks)
    assert read_total(container) == 10


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="journal/bug-single-rank-epoch-conflicts-with-next-run.md",
)
def test_rank_that_missed_an_unrelated_epoch_updates_its_own_item(container, other):
    read_total(other)
    with container.open_epoch(2, run_id="job") as epoch:
        epoch.attrs["unrelated"] = 1
    ranks = open_ranks([container, other], 3)
    ranks[1].attrs["total"] = 1
    commit_ranks(ranks)
    epoch = other.open_epoch(4)
    epoch.attrs["total"] = 2
    assert commit_ranks([epoch]) is None
