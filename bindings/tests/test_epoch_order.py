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


def open_ranks(containers, number, run_id="job"):
    return [
        item.open_epoch(number, run_id=run_id, rank=rank, writer_count=len(containers))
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


@pytest.mark.parametrize("read_time", ["never", "before_commit", "after_commit"])
def test_dependency_conflicts_with_a_new_client_only_after_a_stale_read(
    container, other, read_time
):
    epoch = container.open_epoch(2)
    epoch.attrs["total"] = 10
    ranks = open_ranks([container, other], 3)
    total = read_total(other) if read_time == "before_commit" else 10
    epoch.commit()
    total = read_total(other) if read_time == "after_commit" else total
    ranks[1].attrs["total"] = total + 1
    commit_ranks(ranks)
    assert read_total(container) == (10 if read_time == "before_commit" else 11)


def test_dependency_that_all_ranks_joined_is_no_conflict(container, other):
    read_total(other)
    epochs = [open_ranks([container, other], number, f"run-{number}") for number in (2, 4, 6)]
    commits = []
    for index, ranks in enumerate(epochs):
        ranks[index % 2].attrs["total"] = index
        commits += [rank.commit_async() for rank in ranks]
    assert [commit.exception() for commit in commits] == [None] * 6


@pytest.mark.parametrize("misses_later_epoch", [False, True])
def test_rank_that_missed_an_unrelated_epoch_updates_its_own_item(
    container, other, misses_later_epoch
):
    read_total(other)
    with container.open_epoch(2, run_id="job") as epoch:
        epoch.attrs["unrelated"] = 1
    ranks = open_ranks([container, other], 3)
    ranks[1].attrs["total"] = 1
    commit_ranks(ranks)
    if misses_later_epoch:
        with container.open_epoch(4, run_id="job") as epoch:
            epoch.attrs["unrelated"] = 2
        commit_ranks(open_ranks([container, other], 5))
    epoch = other.open_epoch(6)
    epoch.attrs["total"] = 2
    assert commit_ranks([epoch]) is None


@pytest.mark.parametrize("is_pipelined", [False, True])
@pytest.mark.parametrize("update", ["write", "replace", "delete"])
@pytest.mark.parametrize("name", ["own", "common", "peer"])
def test_later_run_may_replace_what_its_client_wrote_in_a_shared_epoch(
    container, other, name, update, is_pipelined
):
    with container.acquire_snapshot() as snapshot, pytest.raises(epochstore.NotFoundError):
        snapshot.open_array(name)
    ranks = open_ranks([container, other], 2)
    for index, (rank, own_name) in enumerate(zip(ranks, ["own", "peer"], strict=True)):
        for array_name in ("own", "common", "peer"):
            array = rank.require_array(array_name, 2)
            if array_name in (own_name, "common"):
                array[index] = 1
    commit = ranks[0].commit_async()
    if not is_pipelined:
        ranks[1].commit()
        commit.result()
    epoch = container.open_epoch(3, run_id="second")
    if update != "write":
        epoch.delete_object(name)
    if update != "delete":
        epoch.require_array(name, 2)[0] = 2
    commit = epoch.commit_async()
    if is_pipelined:
        ranks[1].commit()
    is_conflict = name == "peer" and update != "delete"
    assert isinstance(commit.exception(), epochstore.EpochAbortedError) == is_conflict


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


@pytest.mark.parametrize("key_count", [1, 20_000])
@pytest.mark.parametrize("is_peer_replaced", [False, True])
def test_only_the_same_clients_may_exchange_keys_in_a_later_run(
    container, other, is_peer_replaced, key_count
):
    def commit_keys(containers, number):
        ranks = open_ranks(containers, number, f"run-{number}")
        for index, rank in enumerate(ranks):
            keys = (f"{(index + number) % 2}-{key}" for key in range(key_count))
            rank.require_key_value("table").update((key, b"") for key in keys)
        return commit_ranks(ranks)

    with container.acquire_snapshot() as snapshot, pytest.raises(epochstore.NotFoundError):
        snapshot.open_key_value("table")
    assert commit_keys([container, other], 2) is None
    peer = epochstore.connect().open_container(container.name) if is_peer_replaced else other
    check_outcome(commit_keys([container, peer], 3), is_conflict=is_peer_replaced)


@pytest.mark.parametrize("read_item", ["key", "other_key", "listing", "array", "attribute"])
@pytest.mark.parametrize("written_item", ["key", "array", "attribute"])
def test_update_by_another_rank_conflicts_only_if_the_client_has_read_the_item(
    container, other, read_item, written_item
):
    def write_items(epoch, items):
        if "key" in items:
            epoch.require_key_value("table")["key"] = b""
        if "array" in items:
            epoch.require_array("array", 1)[0] = 1
        if "attribute" in items:
            epoch.attrs["total"] = 1

    all_items = ("key", "array", "attribute")
    with other.open_epoch(2) as epoch:
        write_items(epoch, all_items)
    with container.acquire_snapshot() as snapshot:
        table = snapshot.open_key_value("table")
        {
            "key": lambda: table["key"],
            "other_key": lambda: table.get("other_key"),
            "listing": lambda: list(table),
            "array": lambda: snapshot.open_array("array")[0],
            "attribute": lambda: snapshot.attrs["total"],
        }[read_item]()
    ranks = open_ranks([container, other], 3)
    write_items(ranks[1], all_items)
    assert commit_ranks(ranks) is None
    epoch = container.open_epoch(4)
    write_items(epoch, [written_item])
    is_read = written_item == ("key" if read_item == "listing" else read_item)
    check_outcome(commit_ranks([epoch]), is_conflict=is_read)


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="journal/bugs/conflicts/changed-run-id-loses-update.md",
)
def test_update_by_another_rank_conflicts_with_a_value_that_was_only_written(container, other):
    for number, total in (2, 1), (3, 10):
        ranks = open_ranks([container, other], number)
        ranks[number % 2].attrs["total"] = total
        commit_ranks(ranks)
    epoch = container.open_epoch(4, run_id="second")
    epoch.attrs["total"] = 1 + 1
    commit_ranks([epoch])
    assert read_total(container) == 10


def test_rank_overwrites_an_item_of_another_rank_if_it_has_no_stale_value(container, other):
    ranks = open_ranks([container, other], 2)
    ranks[0].attrs.update({"total": 10, "step": 1})
    commit_ranks(ranks)
    with other.open_epoch(3, run_id="second") as epoch:
        epoch.attrs["step"] = 2
    with other.open_epoch(4, run_id="second") as epoch:
        epoch.attrs["total"] = read_total(other) + 1
    assert read_total(container) == 11


@pytest.mark.parametrize(
    ("run_id", "has_update", "is_conflict"),
    [("job", True, True), ("job", False, False), ("analysis", True, False)],
)
def test_dependency_hides_no_update_of_its_run_from_an_explicit_base(
    container, other, run_id, has_update, is_conflict
):
    with container.open_epoch(2, run_id=run_id) as epoch:
        if has_update:
            epoch.attrs["total"] = 10
    dependency = other.open_epoch(3, run_id="job")
    dependency.attrs["log"] = 1
    epoch = other.open_epoch(4, run_id="analysis", base_epoch=1)
    epoch.attrs["output"] = 0
    dependency.commit()
    check_outcome(commit_ranks([epoch]), is_conflict)


def test_explicit_base_conflicts_with_another_rank_of_its_dependency(container, other):
    total = read_total(container)
    ranks = open_ranks([container, other], 2)
    ranks[1].attrs["total"] = 10
    epoch = container.open_epoch(3, run_id="second", base_epoch=1)
    epoch.attrs["total"] = total + 1
    assert "conflict" in str(commit_ranks([*ranks, epoch]))
    assert read_total(container) == 10


def test_new_client_pipelines_epochs_after_an_undecided_setup(container, other):
    epochs = [container.open_epoch(2)]
    for number in 3, 4:
        epochs += open_ranks([container, other], number)
    for epoch in epochs:
        epoch.attrs["total"] = epoch.number
    assert commit_ranks(epochs) is None


def test_rank_rewrites_its_own_key_after_a_widened_epoch(container, other):
    with container.acquire_snapshot() as snapshot, pytest.raises(epochstore.NotFoundError):
        snapshot.open_key_value("table")
    ranks = open_ranks([container, other], 2)
    ranks[0].require_key_value("table").update((str(key), b"") for key in range(20_000))
    assert commit_ranks(ranks) is None
    with container.open_epoch(3) as epoch:
        epoch.require_key_value("table")["0"] = b"1"


@pytest.mark.parametrize("has_explicit_base", [False, True])
def test_deletion_conflicts_with_another_rank_after_a_missed_epoch_or_an_explicit_base(
    container, other, has_explicit_base
):
    if not has_explicit_base:
        with other.open_epoch(2) as epoch:
            epoch.attrs["unrelated"] = 1
    ranks = open_ranks([container, other], 3)
    ranks[1].require_key_value("inbox")["key"] = b""
    if not has_explicit_base:
        assert commit_ranks(ranks) is None
        ranks = []
    epoch = container.open_epoch(4, run_id="second", base_epoch=1 if has_explicit_base else None)
    epoch.delete_object("inbox")
    assert "conflict" in str(commit_ranks([*ranks, epoch]))
