"""read_epoch: its defaults, its messages, and write_dataset()."""

import pickle
import random
import uuid
from copy import copy, deepcopy

import dask.array
import dask.base
import numpy as np
import pytest
import xarray
from harness import pause_nodes, wait_until

import epochstore
from epochstore.dataset import write_dataset


def copy_by_pickle(value):
    return pickle.loads(pickle.dumps(value))


def connect_again(container):
    return epochstore.connect().open_container(container.name)


def write_total(container, total, **options):
    with container.open_epoch(container.get_next_epoch(), **options) as epoch:
        epoch.attrs["total"] = total


def read_total(container):
    with container.acquire_snapshot() as snapshot:
        return snapshot.attrs["total"]


def expect_conflict(pattern=""):
    return pytest.raises(epochstore.EpochAbortedError, match=f"conflict.*{pattern}")


def test_epochs_of_a_client_form_one_run(container):
    for total, source in enumerate([container, copy(container), deepcopy(container)]):
        write_total(source, total)
    assert read_total(container) == 2


@pytest.mark.parametrize("make_other", [connect_again, copy_by_pickle])
def test_no_read_permits_an_update_of_another_run(container, make_other):
    write_total(container, 0)
    other = make_other(container)
    assert read_total(other) == xarray.load_dataset(other).attrs["total"] == 0
    with expect_conflict("read_epoch.*overwrite=True"):
        write_total(other, 1)
    write_total(other, 1, read_epoch=1)
    with expect_conflict():
        write_total(container, 2)
    write_total(container, 2, overwrite=True)
    assert read_total(other) == 2


def test_containers_of_an_unpickled_client_share_a_run(container):
    client = copy_by_pickle(epochstore.connect())
    for total in range(2):
        write_total(client.open_container(container.name), total)
    assert read_total(container) == 1


@pytest.mark.parametrize("argument", ["read_epoch", "base_epoch"])
def test_epoch_that_states_its_read_is_a_separate_run_unless_it_has_a_run_id(container, argument):
    write_total(container, 1, **{argument: 0})
    with expect_conflict("epoch 1, a separate run"):
        write_total(container, 1, **{argument: 0})
    for total in range(2):
        write_total(container, total, run_id="job", **{argument: 1})


def test_overwrite_conflicts_with_a_commit_after_the_join(container):
    lower = connect_again(container).open_epoch(1)
    lower.attrs["total"] = 1
    with expect_conflict(), container.open_epoch(2, overwrite=True) as epoch:
        epoch.attrs["total"] = 2
        lower.commit()


def test_owner_may_update_what_its_takeover_returned(container):
    write_total(connect_again(container), 1)
    takeover = container.take_over()
    write_total(container, 2)
    write_total(container, 3, read_epoch=2)  # A separate run is not fenced.
    container.release_ownership(takeover)
    assert read_total(container) == 3


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"read_epoch": 1}, "read_epoch 1 must be below epoch 1"),
        ({"read_epoch": -1}, "read_epoch"),
        ({"read_epoch": 0, "overwrite": True}, "read_epoch and overwrite are mutually exclusive"),
        ({"read_epoch": 0, "base_epoch": 0}, "read_epoch and base_epoch are mutually exclusive"),
        ({"overwrite": True, "independent": True}, "overwrite and independent are mutually"),
    ],
)
def test_invalid_condition_is_refused(container, options, message):
    with pytest.raises(epochstore.InvalidArgumentError, match=message):
        container.open_epoch(1, **options)


@pytest.mark.parametrize(
    ("update", "item"),
    [
        (lambda epoch: epoch.require_array("sst", 1).punch(0), 'object "sst"'),
        (
            lambda epoch: epoch.require_key_value("log").update({"a": b""}),
            'key "a" of object "log"',
        ),
        (lambda epoch: epoch.attrs.update({"step": 1}), 'attribute "step" of the container'),
    ],
)
def test_message_names_the_item(container, update, item):
    with connect_again(container).open_epoch(1) as epoch:
        update(epoch)
    with expect_conflict(f"the item is {item}"), container.open_epoch(2) as epoch:
        update(epoch)


def test_conflict_is_reported_while_a_lower_epoch_is_open(container):
    other = connect_again(container)
    write_total(other, 1)
    lower = other.open_epoch(2)
    with expect_conflict("base_epoch"):
        container.open_epoch(3, base_epoch=0)
    with expect_conflict():
        write_total(container, 2)
    lower.commit()


@pytest.mark.parametrize("independent", [False, True])
def test_unobserved_conflict_fails_the_next_open_epoch(container, independent):
    write_total(connect_again(container), 1)
    epoch = container.open_epoch(2)
    epoch.attrs["total"] = 2
    future = epoch.commit_async()
    wait_until(future.done)
    with expect_conflict('overwrite=True.*attribute "total"'):
        container.open_epoch(3, independent=independent)
    with expect_conflict("overwrite=True"):
        container.open_epoch(3)
    assert future.exception() is not None
    write_total(container, 2, overwrite=True)


def test_interrupted_takeover_keeps_the_dependency_on_an_unobserved_abort(container, monkeypatch):
    def raise_interrupt(*_):
        raise KeyboardInterrupt

    epoch = container.open_epoch(1, run_id="model", writer_count=2)
    epoch.attrs["step"] = 1
    future = epoch.commit_async()
    monkeypatch.setattr("epochstore.client.Takeover", raise_interrupt)
    with pytest.raises(KeyboardInterrupt):
        container.take_over()
    monkeypatch.undo()
    with pytest.raises(epochstore.Error, match="depends on epoch 1"):
        write_total(container, 1)
    container.take_over(force=True).snapshot.release()
    write_total(container, 1)
    assert future.exception() is not None


@pytest.mark.parametrize(
    ("method", "result_type"), [("take_over", "Takeover"), ("start_checkpointer", "Checkpointer")]
)
def test_interrupted_takeover_permits_no_stale_update(container, monkeypatch, method, result_type):
    def raise_interrupt(*_):
        raise KeyboardInterrupt  # As for a signal that arrived during the successful native call.

    write_total(connect_again(container), 100)
    monkeypatch.setattr(f"epochstore.client.{result_type}", raise_interrupt)
    with pytest.raises(KeyboardInterrupt):
        getattr(container, method)()
    with pytest.raises((epochstore.EpochAbortedError, epochstore.FencedError)):
        write_total(container, 1)
    assert read_total(container) == 100


def test_refused_rollback_permits_no_stale_update(container):
    write_total(container, 0)
    write_total(connect_again(container), 100, overwrite=True)
    with pytest.raises(epochstore.InvalidArgumentError):
        container.rollback(2, thread_count=0)
    with expect_conflict():
        write_total(container, 1)


def test_dask_token_and_pickle_change_with_the_observed_epoch(container):
    def identify_container():
        return dask.base.tokenize(container), pickle.dumps(container)

    with pause_nodes("coordinator"):  # Neither needs the cluster.
        before = identify_container()
    write_total(connect_again(container), 1)
    assert identify_container() == before
    read_total(container)
    assert all(new != old for new, old in zip(identify_container(), before, strict=True))


def make_dataset(name, values=(1.0, 2.0), labels=(10.0, 20.0), title="ocean"):
    times = np.array(["2000-01-01"], "datetime64[ns]")
    return xarray.Dataset(
        {name: ("x", np.asarray(values))}, {"x": list(labels), "time": times}, {"title": title}
    )


def test_runs_add_and_rewrite_variables_beside_equal_coordinates(container):
    write_dataset(container, make_dataset("sst"))
    other = connect_again(container)
    for factor in 2, 3:
        with xarray.open_dataset(other) as stored:
            write_dataset(other, stored.assign(scaled=stored.sst * factor).drop_vars("sst"))
        write_dataset(container, make_dataset("sst"))
    assert xarray.load_dataset(container).scaled.values.tolist() == [3, 6]


@pytest.mark.parametrize(
    ("dataset", "item"),
    [
        (make_dataset("sst"), 'object "sst"'),
        (make_dataset("new", labels=(10.0, 30.0)), 'object "x"'),
        (make_dataset("new", title="ice"), 'attribute "title"'),
    ],
)
def test_dataset_changes_an_item_of_another_run_only_if_it_says_so(container, dataset, item):
    write_dataset(connect_again(container), make_dataset("sst"))
    for options in {}, {"read_epoch": 0}:
        with expect_conflict("" if options else item):
            write_dataset(container, dataset, **options)
    write_dataset(container, dataset, read_epoch=1)
    write_dataset(connect_again(container), dataset, overwrite=True)


@pytest.mark.parametrize("options", [{}, {"read_epoch": 0}])
def test_conflicting_dataset_is_not_computed(container, options):
    write_dataset(connect_again(container), make_dataset("sst"))
    blocks = []
    values = dask.array.zeros(2).map_blocks(
        lambda block: blocks.append(block) or block, meta=np.empty(0)
    )
    with expect_conflict():
        write_dataset(container, xarray.Dataset({"sst": ("x", values)}), **options)
    assert not blocks


def test_dataset_conflicts_with_a_concurrent_change_of_its_coordinate(container):
    other = connect_again(container)
    write_dataset(other, make_dataset("sst"))
    relabelling = other.open_epoch(2)
    relabelling.open_array("x")[0] = 15
    values = dask.array.zeros(2).map_blocks(
        lambda block: relabelling.commit() and block, meta=np.empty(0)
    )
    with expect_conflict('object "x"'):
        write_dataset(container, make_dataset("new").assign(new=("x", values)))


def test_conditions_of_a_dataset_need_a_container(container):
    with container.open_epoch(1) as epoch, pytest.raises(ValueError, match="open_epoch"):
        write_dataset(epoch, make_dataset("sst"), overwrite=True)


class Program:
    """Increments counters, and remembers the epoch from which it read each value."""

    def __init__(self, containers, states_read_epoch, changes_run_id=False):
        self.containers = containers  # One for each rank.
        self.states_read_epoch = states_read_epoch
        self.changes_run_id = changes_run_id
        self.reads = {}

    def read_counter(self, key, generator):
        container = generator.choice(self.containers)
        reader = generator.choice([container, copy_by_pickle(container)])
        with reader.acquire_snapshot() as snapshot:
            self.reads[key] = snapshot.attrs.get(key, 0), snapshot.epoch

    def start_increment(self, key, generator):
        """Returns the value that was read, and the futures of the ranks."""
        value, read_epoch = self.reads.pop(key)
        options = {"read_epoch": read_epoch} if self.states_read_epoch else {}
        if self.changes_run_id:
            options |= {"run_id": uuid.uuid4().hex, "writer_count": len(self.containers)}
        number = self.containers[0].get_next_epoch()
        ranks = [
            container.open_epoch(number, rank=rank, **options)
            for rank, container in enumerate(self.containers)
        ]
        generator.choice(ranks).attrs[key] = value + 1
        return value, [rank.commit_async() for rank in ranks]


@pytest.mark.parametrize("seed", range(4))
def test_random_schedules_commit_no_stale_increment(client, seed):
    """A program that passes read_epoch also has no needless conflict."""
    generator = random.Random(seed)
    counts = {"committed": 0, "stale": 0}
    for _ in range(5):
        container = client.create_container(uuid.uuid4().hex)
        others = [connect_again(container) for _ in range(2)]
        programs = [
            # Two threads of one client, an unpickled copy, and a job with a new run_id per epoch.
            Program([container], states_read_epoch=True),
            Program([container], states_read_epoch=True),
            Program([copy_by_pickle(container)], states_read_epoch=True),
            Program([container, others[0]], states_read_epoch=True, changes_run_id=True),
            # Separate clients that state nothing.
            Program([others[1]], states_read_epoch=False),
            Program([copy_by_pickle(container)], states_read_epoch=False),
        ]
        expected = dict.fromkeys("abc", 0)
        for _ in range(150):
            program, key = generator.choice(programs), generator.choice("abc")
            if key not in program.reads or generator.random() < 0.3:
                program.read_counter(key, generator)
                continue
            value, futures = program.start_increment(key, generator)
            (error,) = {str(future.exception() or "").partition(" (")[0] for future in futures}
            is_stale = value != expected[key]
            counts["stale"] += is_stale
            if error:
                assert "conflict" in error
                assert is_stale or not program.states_read_epoch, error
                continue
            assert not is_stale
            expected[key] += 1
            counts["committed"] += 1
        with container.acquire_snapshot() as snapshot:
            assert {key: snapshot.attrs.get(key, 0) for key in expected} == expected
    assert min(counts.values()) > 30, counts
