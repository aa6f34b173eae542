"""Epochs, snapshots, key-value objects, attributes and errors of the Python API."""

import concurrent.futures
import pickle
import re
from collections.abc import Mapping

import numpy as np
import pytest
from harness import REPOSITORY, list_pins, wait_until
from numpy.testing import assert_array_equal

import epochstore


def commit_value(container, number, value):
    with container.open_epoch(number) as epoch:
        epoch.require_key_value("table")["key"] = value


def test_epoch_is_visible_only_after_every_rank_commits(container):
    epochs = [container.open_epoch(42, run_id="run", rank=rank, writer_count=2) for rank in (0, 1)]
    for rank, epoch in enumerate(epochs):
        epoch.require_array("temperature", shape=(2, 3), dtype="float64")[rank] = rank + 1
    future = epochs[0].commit_async()
    assert isinstance(future, concurrent.futures.Future)
    with pytest.raises(TimeoutError):
        container.wait_for_epoch(42, timeout=0.2)
    assert not future.done() and not future.cancel()
    assert (container.get_committed_epoch(), container.get_next_epoch()) == (0, 43)

    assert epochs[1].commit().epoch == 42
    assert future.result().min_copy_count >= 2
    assert container.wait_for_epoch(1) == 42
    with container.acquire_snapshot() as snapshot:
        assert snapshot.epoch == 42
        assert_array_equal(snapshot.open_array("temperature")[:, 0], [1, 2])
    with pytest.raises(epochstore.EpochClosedError):
        container.open_epoch(42)


def test_exception_aborts_the_epoch_for_all_ranks(container):
    future = container.open_epoch(1, run_id="run", rank=1, writer_count=2).commit_async()
    with (
        pytest.raises(ZeroDivisionError),
        container.open_epoch(1, run_id="run", writer_count=2) as epoch,
    ):
        epoch.require_key_value("aborted")["key"] = b"value"
        raise ZeroDivisionError
    with pytest.raises(epochstore.EpochAbortedError, match="ZeroDivisionError"):
        future.result()
    commit_value(container, 2, b"")
    assert container.acquire_snapshot().list_objects() == [("table", False)]


@pytest.mark.parametrize("is_observed", [False, True])
def test_epoch_depends_on_an_earlier_one_until_its_outcome_is_observed(container, is_observed):
    future = container.open_epoch(1, run_id="run", writer_count=2).commit_async()
    container.open_epoch(1, run_id="run", rank=1, writer_count=2).abort()
    concurrent.futures.wait([future])
    if is_observed:
        assert isinstance(future.exception(), epochstore.EpochAbortedError)
        container.open_epoch(2, run_id="run").commit()
    else:
        with pytest.raises(epochstore.EpochAbortedError):
            container.open_epoch(2, run_id="run").commit()


def test_block_may_commit_or_abort_explicitly(container):
    with container.open_epoch(1) as epoch:
        epoch.commit()
    with container.open_epoch(2) as epoch:
        epoch.commit_async()
    with container.open_epoch(3) as epoch:
        epoch.abort()
    assert container.get_committed_epoch() == 2
    with pytest.raises(epochstore.EpochAbortedError):
        epoch.commit()


def test_asynchronous_commit_outlives_its_handles(container):
    def start_commit():
        epoch = epochstore.connect().open_container(container.name).open_epoch(1)
        epoch.require_array("array", 10**6)[:] = np.random.default_rng(1).random(10**6)
        return epoch.commit_async()

    assert start_commit().result().epoch == 1


def test_threads_share_an_epoch(container):
    with container.open_epoch(1) as epoch, concurrent.futures.ThreadPoolExecutor(8) as pool:
        array = epoch.require_array("array", (200, 1000), "int64")
        list(pool.map(array.__setitem__, range(200), range(200)))
    assert_array_equal(container.acquire_snapshot().open_array("array")[:, -1], range(200))


def test_pinned_and_named_snapshots_outlive_retention(container):
    commit_value(container, 1, b"1")
    assert container.create_named_snapshot("first") == 1
    commit_value(container, 2, b"2")
    snapshot = container.acquire_snapshot()
    for number in range(3, 7):
        commit_value(container, number, b"later")
    table = snapshot.open_key_value("table")
    assert table["key"] == b"2"
    assert container.acquire_snapshot(name="first").open_key_value("table")["key"] == b"1"
    snapshot.release()
    snapshot.release()
    with pytest.raises(epochstore.SnapshotReleasedError):
        table["key"]
    container.delete_named_snapshot("first")
    with pytest.raises(epochstore.NotFoundError):
        container.acquire_snapshot(name="first")


def test_reader_keeps_the_pin_until_it_is_collected(container):
    commit_value(container, 1, b"1")
    table = container.acquire_snapshot().open_key_value("table")
    assert len(list_pins(container)) == 1
    del table
    wait_until(lambda: not list_pins(container))


def test_key_value_object_is_a_mapping(container):
    expected = {f"key/{i:04}": bytes([i % 256]) * (i % 5) for i in range(2500)}
    expected |= {"nul\0": b"\0", "ü": b"text", "\udcff": b"not UTF-8"}
    with container.open_epoch(1) as epoch:
        writer = epoch.require_key_value("table")
        writer.update(expected)
        writer["deleted"] = bytearray(b"value")
        with pytest.raises(TypeError):
            writer["text"] = "not bytes"
    with container.open_epoch(2) as epoch:
        del epoch.require_key_value("table")["deleted"]

    table = container.acquire_snapshot().open_key_value("table")
    assert isinstance(table, Mapping)
    assert table == expected
    assert (list(table), list(table.values())) == (list(expected), list(expected.values()))
    assert len(table) == len(expected)
    assert "ü" in table and "deleted" not in table and 1 not in table
    assert table.get("deleted") is None
    assert table.get_many(["ü", "deleted"]) == [b"text", None]
    assert list(table.list_keys("key/249")) == [f"key/249{i}" for i in range(10)]
    with pytest.raises(KeyError):
        table["deleted"]


def test_attribute_round_trip(container):
    attributes = {
        "text": "°C",
        "empty": "",
        "bytes": b"\0\xff",
        "float32": np.float32(1.5),
        "integer": -3,
        "flag": True,
        "vector": np.int16([7]),
        "strings": ["a", "", "ü"],
    }
    with container.open_epoch(1) as epoch:
        epoch.attrs.update(attributes | {"deleted": 1})
        with pytest.raises(epochstore.InvalidArgumentError, match="matrix"):
            epoch.attrs["matrix"] = np.eye(2)
    with container.open_epoch(2) as epoch:
        del epoch.attrs["deleted"]
    stored = container.acquire_snapshot().attrs
    assert set(stored) == set(attributes)
    for name, value in attributes.items():
        assert_array_equal(stored[name], value, strict=True)


def test_errors_name_their_cause(client, container, output_directory):
    assert container.name in client.list_containers()
    with pytest.raises(epochstore.AlreadyExistsError, match=container.name):
        client.create_container(container.name)
    with pytest.raises(epochstore.InvalidArgumentError, match="run_id"):
        container.open_epoch(1, writer_count=2)
    with pytest.raises(epochstore.InvalidArgumentError, match="epoch is -1"):
        container.open_epoch(-1)
    with pytest.raises(epochstore.InvalidArgumentError, match="timeout"):
        container.wait_for_epoch(1, timeout=float("nan"))
    with pytest.raises(epochstore.Error, match="absent.toml"):
        epochstore.connect(output_directory / "absent.toml")
    client.delete_container(container.name)
    with pytest.raises(epochstore.NotFoundError, match=container.name):
        client.open_container(container.name)


def test_error_codes_agree_between_languages():
    def read_codes(path, pattern):
        matches = re.findall(pattern, (REPOSITORY / path).read_text())
        return {(name.replace("_", "").lower(), int(code)) for name, code in matches}

    cpp_codes = read_codes("include/epochstore/status.h", r"\bk(\w+) = (\d+)")
    cpp_codes = {(name, code) for name, code in cpp_codes if name != "notleader"}
    c_constants = read_codes("include/epochstore/epochstore.h", r"EPOCHSTORE_(\w+) = (\d+)")
    assert cpp_codes <= c_constants
    fortran_path = "bindings/fortran/epochstore_constants.f90"
    assert read_codes(fortran_path, r"epochstore_(\w+) = (\d+)") <= c_constants
    python_names = {error.code: error.__name__ for error in epochstore.Error.__subclasses__()}
    for name, code in cpp_codes - {("ok", 0), ("interrupted", 16)}:
        assert python_names[code].lower() in (name, f"{name}error")


def test_unpickled_copy_refuses_a_recreated_container(client, container):
    def commit_value(target, value):
        with target.open_epoch(1) as epoch:
            epoch.require_array("field", (1,))[0] = value
            epoch.require_key_value("table")

    commit_value(container, 1)
    with container.acquire_snapshot() as snapshot:
        array = snapshot.open_array("field")
        handles = (container, snapshot, array, snapshot.open_key_value("table"))
        pickles = [pickle.dumps(handle) for handle in handles]
        assert pickle.loads(pickle.dumps(array))[0] == 1
    client.delete_container(container.name)
    commit_value(client.create_container(container.name), 2)
    first_uses = (
        lambda container: container.get_committed_epoch(),
        lambda snapshot: snapshot.attrs,
        lambda array: array[0],
        lambda table: table.get("key"),
    )
    for data, use_copy in zip(pickles, first_uses, strict=True):
        copy = pickle.loads(data)
        is_container = isinstance(copy, epochstore.Container)
        expected = epochstore.NotFoundError if is_container else epochstore.SnapshotReleasedError
        with pytest.raises(expected, match="now belongs to another container"):
            use_copy(copy)


def test_deleted_container_is_not_an_absent_key_or_object(client, container):
    with container.open_epoch(1) as epoch:
        epoch.require_key_value("table")["key"] = b"value"
        epoch.require_array("array", 1)
    with container.borrow_snapshot(1) as original:
        snapshot = pickle.loads(pickle.dumps(original))  # It has no pin.
        with pytest.raises(epochstore.ConflictError, match="1 pins; release them first"):
            client.delete_container(container.name)
    table = snapshot.open_key_value("table")
    client.delete_container(container.name)
    with pytest.raises(epochstore.SnapshotReleasedError):
        wait_until(lambda: "key" not in table)
