"""A client's base moves only by the snapshots that its caller receives."""

import pickle
import sys
from copy import deepcopy
from functools import partial

import pytest
import xarray
from harness import TIMEOUT_SECONDS, make_python_command, pause_nodes, start_process

import epochstore


def copy_by_pickle(value):
    return pickle.loads(pickle.dumps(value))


def write_total(container, total):
    with container.open_epoch(container.get_next_epoch()) as epoch:
        epoch.attrs["total"] = total


def open_multiple(source, **options):
    return xarray.open_mfdataset([source], engine="epochstore", **options)


def read_total(container):
    with container.acquire_snapshot() as snapshot:
        return snapshot.attrs["total"]


@pytest.mark.parametrize("is_writer_unpickled", [False, True])
def test_unpickled_containers_share_neither_base_nor_run(container, is_writer_unpickled):
    write_total(container, 0)
    stale, other = copy_by_pickle(container), copy_by_pickle(container)
    total = read_total(stale)
    write_total(other if is_writer_unpickled else container, 100)
    assert read_total(other) == 100
    with pytest.raises(epochstore.EpochAbortedError):
        write_total(stale, total + 1)
    write_total(stale, read_total(stale) + 1)
    assert read_total(container) == 101


def test_snapshot_is_the_base_of_the_container_that_is_pickled_with_it(container):
    write_total(container, 0)
    with container.acquire_snapshot() as snapshot:
        write_total(container, 100)
        copy, _ = copy_by_pickle((container, snapshot))
        with pytest.raises(epochstore.EpochAbortedError):
            write_total(copy, 1)


def test_containers_of_an_unpickled_client_share_a_base(container):
    write_total(container, 0)
    copy = copy_by_pickle(epochstore.connect())
    total = read_total(copy.open_container(container.name))
    write_total(container, 100)
    with pytest.raises(epochstore.EpochAbortedError):
        write_total(copy.open_container(container.name), total + 1)


def test_refused_rollback_keeps_the_base(container):
    write_total(container, 0)
    write_total(epochstore.connect().open_container(container.name), 100)
    with pytest.raises(epochstore.InvalidArgumentError):
        container.rollback(2, thread_count=0)
    with pytest.raises(epochstore.EpochAbortedError):
        write_total(container, 1)


def test_interrupted_acquisition_keeps_the_base(container):
    write_total(container, 0)
    source = """
        import signal
        signal.signal(signal.SIGALRM, signal.default_int_handler)
        container.acquire_snapshot().release()
        input("ready\\n")
        try:
            signal.setitimer(signal.ITIMER_REAL, 0.2)
            container.acquire_snapshot()
        except KeyboardInterrupt:
            input("interrupted\\n")
        container.create_named_snapshot("follows the pin in the log")
        with container.open_epoch(3) as epoch:
            epoch.attrs["total"] = 1
    """
    with start_process(*make_python_command(container, source)) as process:
        assert process.stdout.readline() == "ready\n"
        write_total(container, 100)
        with pause_nodes("coordinator"):
            print(file=process.stdin, flush=True)
            assert process.stdout.readline() == "interrupted\n"
        assert "EpochAbortedError" in process.communicate("\n", timeout=TIMEOUT_SECONDS)[1]
    assert read_total(container) == 100


def test_failed_open_dataset_keeps_the_base(container):
    write_total(container, 0)
    other = epochstore.connect().open_container(container.name)
    with other.open_epoch(2) as epoch:
        epoch.attrs["total"] = 100
        epoch.require_array("time", 1).attrs["units"] = "days since the start"
    with pytest.raises(ValueError, match="time"):
        xarray.open_dataset(container)
    with pytest.raises(epochstore.EpochAbortedError):
        write_total(container, 1)
    with xarray.open_dataset(container, decode_times=False) as dataset:
        write_total(container, dataset.attrs["total"] + 1)


@pytest.mark.parametrize(
    ("open_source", "message"),
    [
        (partial(xarray.open_dataset, chunks="auto"), "object dtype"),
        (partial(xarray.open_dataset, chunks="all"), "chunks must be"),
        (xarray.open_dataarray, "more than one data variable"),
        (xarray.load_dataset, "cell_id"),
        (lambda source: xarray.open_mfdataset([source] * 2, engine="epochstore"), "coordinates"),
        (partial(open_multiple, preprocess=lambda dataset: dataset.isel(absent=0)), "absent"),
        (partial(open_multiple, attrs_file="absent"), "not in list"),
        (lambda source: xarray.open_mfdataset([source, 7], engine="epochstore"), "received 7"),
        (partial(open_multiple, attrs_file="absent", parallel=True), "not in list"),
    ],
)
def test_failure_in_xarray_after_the_engine_keeps_the_base(container, open_source, message):
    write_total(container, 0)
    other = epochstore.connect().open_container(container.name)
    with other.open_epoch(2) as epoch:
        epoch.attrs["total"] = 100
        epoch.require_array("station", 2, "S4").attrs["_Encoding"] = "utf-8"
        epoch.require_array("cell_id", 2, "i8", fill_value=-1)[0] = 2**60 + 1
    with pytest.raises((NotImplementedError, ValueError), match=message):
        open_source(container)
    with pytest.raises(epochstore.EpochAbortedError):
        write_total(container, 1)


@pytest.mark.parametrize("chunks", [None, {}])
@pytest.mark.parametrize(
    "open_source",
    [
        xarray.open_dataset,
        xarray.load_dataset,
        xarray.open_dataarray,
        xarray.load_dataarray,
        open_multiple,
        partial(open_multiple, parallel=True),
    ],
)
def test_successful_xarray_call_moves_the_base(container, open_source, chunks):
    write_total(container, 0)
    with epochstore.connect().open_container(container.name).open_epoch(2) as epoch:
        epoch.attrs["total"] = 100
        epoch.require_array("sst", 2)
    try:
        write_total(container, 1)
    except epochstore.EpochAbortedError:  # This exception is not a failure of xarray's call.
        with open_source(container, chunks=chunks) as result:
            assert type(result) in (xarray.Dataset, xarray.DataArray)
        write_total(container, 101)
    assert read_total(container) == 101


@pytest.mark.parametrize(
    ("method", "result_type"), [("take_over", "Takeover"), ("start_checkpointer", "Checkpointer")]
)
def test_interrupted_takeover_keeps_the_base(container, monkeypatch, method, result_type):
    def raise_interrupt(*_):
        raise KeyboardInterrupt  # As for a signal that arrived during the successful native call.

    write_total(container, 0)
    write_total(epochstore.connect().open_container(container.name), 100)
    monkeypatch.setattr(f"epochstore.client.{result_type}", raise_interrupt)
    with pytest.raises(KeyboardInterrupt):
        getattr(container, method)()
    monkeypatch.undo()
    other = epochstore.connect().open_container(container.name)
    other.release_ownership(other.take_over(force=True))
    with (
        pytest.raises(epochstore.EpochAbortedError),
        container.open_epoch(3, run_id="new") as epoch,
    ):
        epoch.attrs["total"] = 1


def test_deep_copy_keeps_the_base(container):
    write_total(container, 0)
    with container.acquire_snapshot() as snapshot:
        write_total(epochstore.connect().open_container(container.name), 100)
        container_copy, snapshot_copy = deepcopy((container, snapshot))
        with pytest.raises(epochstore.EpochAbortedError):
            write_total(container_copy, snapshot_copy.attrs["total"] + 1)


def test_large_epoch_of_another_client_of_the_run_hides_no_conflict(container):
    driver, worker = (epochstore.connect().open_container(container.name) for _ in range(2))
    container.open_epoch(1, run_id="other").commit()
    driver.acquire_snapshot().release()
    with container.open_epoch(2, run_id="other") as epoch:
        epoch.require_key_value("table")["counter"] = b"100"
    with worker.open_epoch(3, run_id="model") as epoch:
        epoch.require_key_value("table").update((str(index), b"") for index in range(40_000))
    with driver.open_epoch(4, run_id="model") as epoch:
        epoch.attrs["step"] = 4
    stale = driver.open_epoch(5, run_id="model")
    stale.require_key_value("table")["counter"] = b"1"
    with pytest.raises(epochstore.EpochAbortedError, match="conflict"):
        stale.commit()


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


def test_open_mfdataset_keeps_the_profile_function(container):
    events = []

    def record_event(frame, event, _argument):
        if frame.f_code.co_name == "open_mfdataset" and event in ("call", "return"):
            events.append(event)

    write_total(container, 0)
    write_total(epochstore.connect().open_container(container.name), 100)
    sys.setprofile(record_event)
    try:
        open_multiple(container).close()
        assert sys.getprofile() is record_event
    finally:
        sys.setprofile(None)
    assert events == ["call", "return"]
    write_total(container, 101)


def test_open_mfdataset_moves_the_base_after_a_profiler_has_stopped(container):
    def stop_profiler(dataset):
        sys.setprofile(None)
        return dataset

    other = epochstore.connect().open_container(container.name)
    write_total(other, 0)
    open_multiple(container, preprocess=stop_profiler).close()
    write_total(other, 100)
    with pytest.raises(epochstore.EpochAbortedError, match="conflict"):
        write_total(container, 1)
