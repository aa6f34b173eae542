"""Conflicts and dependencies of a client that changes its run, or opens epochs out of order."""

import contextlib

import pytest

import epochstore


def read_total(container):
    with container.acquire_snapshot() as snapshot:
        return snapshot.attrs.get("total", 0)


@pytest.fixture
def other(container):
    container.open_epoch(1, run_id="setup").commit()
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
        container.open_epoch(4, run_id="second", read_epoch=1) as epoch,
    ):
        epoch.attrs["total"] = total + 1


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


def test_read_epoch_of_a_rank_that_writes_nothing_counts(container, other):
    def commit_total(number, total, read_epoch):
        job = {"run_id": "second", "writer_count": 2}
        commit = other.open_epoch(number, rank=1, read_epoch=read_epoch, **job).commit_async()
        try:
            with container.open_epoch(number, read_epoch=2, **job) as epoch:
                epoch.attrs["total"] = total
        finally:
            commit.exception()

    # Rank 1 computes the value that rank 0 writes.
    stale_total = read_total(other)
    with container.open_epoch(2, run_id="first") as epoch:
        epoch.attrs["total"] = 10
    with pytest.raises(epochstore.EpochAbortedError, match="conflict"):
        commit_total(3, stale_total + 1, read_epoch=1)
    commit_total(4, read_total(other) + 1, read_epoch=2)
    assert read_total(container) == 11


def open_ranks(containers, number, run_id="job", **options):
    return [
        item.open_epoch(number, run_id=run_id, rank=rank, writer_count=len(containers), **options)
        for rank, item in enumerate(containers)
    ]


def commit_ranks(ranks):
    """Returns the epoch's error, or None."""
    commits = [rank.commit_async() for rank in ranks]
    return [commit.exception() for commit in commits][-1]


def check_outcome(error, is_conflict):
    assert "conflict" in str(error) if is_conflict else error is None, error


def test_dependency_of_another_rank_hides_no_conflict(container, other):
    stale_total = read_total(other)
    epoch = container.open_epoch(2)
    epoch.attrs["total"] = 10
    ranks = open_ranks([container, other], 3)
    epoch.commit()
    ranks[1].attrs["total"] = stale_total + 1
    commit_ranks(ranks)
    assert read_total(container) == 10


@pytest.mark.parametrize("states_read_epoch", [False, True])
def test_pipelined_epoch_of_another_run_needs_its_dependency_as_read_epoch(
    container, other, states_read_epoch
):
    ranks = []
    for number, previous_number in (2, 1), (4, 2), (6, 4):
        options = {"read_epoch": previous_number} if states_read_epoch else {}
        ranks += open_ranks([container, other], number, f"run-{number}", **options)
        ranks[-1].attrs["total"] = number
    check_outcome(commit_ranks(ranks), is_conflict=not states_read_epoch)
    assert read_total(container) == (6 if states_read_epoch else 2)


def test_epoch_aborts_with_its_undecided_read_epoch(container, other):
    lower = other.open_epoch(2)
    commit = container.open_epoch(3, read_epoch=2).commit_async()
    lower.abort()
    assert "depends on epoch 2" in str(commit.exception())


@pytest.mark.parametrize("is_rewrite_aborted", [False, True])
def test_earlier_own_update_hides_no_update_by_another_rank(container, other, is_rewrite_aborted):
    read_total(container)
    for number in (2, 3):
        ranks = open_ranks([container, other], number)
        ranks[number % 2].attrs["total"] = number
        commit_ranks(ranks)
    if is_rewrite_aborted:
        ranks = open_ranks([container, other], 4)
        ranks[0].attrs["total"] = 3
        commit = ranks[0].commit_async()
        ranks[1].abort()
        assert commit.exception()
    epoch = container.open_epoch(5, run_id="second")
    epoch.attrs["total"] = 3
    assert "conflict" in str(commit_ranks([epoch]))


def test_update_by_another_rank_conflicts_with_a_value_that_was_only_written(container, other):
    for number, total in (2, 1), (3, 10):
        ranks = open_ranks([container, other], number)
        ranks[number % 2].attrs["total"] = total
        commit_ranks(ranks)
    epoch = container.open_epoch(4, run_id="second")
    epoch.attrs["total"] = 1 + 1
    commit_ranks([epoch])
    assert read_total(container) == 10


@pytest.mark.parametrize("argument", ["base_epoch", "read_epoch"])
@pytest.mark.parametrize(
    ("run_id", "has_update", "is_conflict"),
    [("job", True, True), ("job", False, False), ("analysis", True, False)],
)
def test_dependency_hides_no_earlier_update_of_its_run(
    container, other, argument, run_id, has_update, is_conflict
):
    with container.open_epoch(2, run_id=run_id) as epoch:
        if has_update:
            epoch.attrs["total"] = 10
    dependency = other.open_epoch(3, run_id="job")
    try:
        epoch = other.open_epoch(4, run_id="analysis", **{argument: 1})
    except epochstore.EpochAbortedError as error:  # The join already checks base_epoch.
        outcome = error
        dependency.commit()
    else:
        epoch.attrs["total"] = 1
        outcome = commit_ranks([dependency, epoch])
    check_outcome(outcome, is_conflict)


def test_explicit_base_conflicts_with_another_rank_of_its_dependency(container, other):
    total = read_total(container)
    ranks = open_ranks([container, other], 2)
    ranks[1].attrs["total"] = 10
    epoch = container.open_epoch(3, run_id="second", base_epoch=1)
    epoch.attrs["total"] = total + 1
    assert "conflict" in str(commit_ranks([*ranks, epoch]))
    assert read_total(container) == 10


@pytest.mark.parametrize("is_pipelined", [False, True])
def test_deletion_conflicts_with_another_rank_of_an_earlier_run(container, other, is_pipelined):
    ranks = open_ranks([container, other], 2)
    ranks[1].require_key_value("inbox")["key"] = b""
    if not is_pipelined:
        assert commit_ranks(ranks) is None
        ranks = []
    epoch = container.open_epoch(3, run_id="second")
    epoch.delete_object("inbox")
    assert "conflict" in str(commit_ranks([*ranks, epoch]))
