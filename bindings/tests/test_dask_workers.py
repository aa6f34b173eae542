"""Dask workers survive errors of the store, and datasets keep their pins across processes."""

import asyncio
import contextlib
import gc
import os
import pickle
import socket
import sys
import time
from types import SimpleNamespace

import dask
import dask.array
import distributed
import numpy as np
import pytest
import xarray
from harness import (
    EXECUTABLE,
    list_pins,
    make_python_command,
    run_command,
    run_without_logs,
    start_process,
    wait_until,
)
from test_xarray import start_dask_cluster

import epochstore
from epochstore import _distributed_writer, _pin_lease
from epochstore._copy_pin import CopyPin
from epochstore.dataset import write_dataset

TIMEOUT_SECONDS = 120


@pytest.fixture
def dask_client(client, output_directory):
    with start_dask_cluster(output_directory, worker_count=1) as dask_client:
        yield dask_client


def open_multiple(source, **options):
    return xarray.open_mfdataset([source], engine="epochstore", **options)


def commit_values(container, values, **options):
    for value in values:
        write_dataset(container, xarray.Dataset({"sst": ("x", np.full(4, value))}), **options)


def test_dataset_that_a_worker_opened_keeps_its_pin_until_it_is_closed(container, dask_client):
    commit_values(container, [1])
    with xarray.open_mfdataset([container], engine="epochstore", parallel=True) as dataset:
        commit_values(container, [2, 3])
        dask_client.run(gc.collect)
        commit_values(container, [4])
        assert dataset["sst"].values.tolist() == [1] * 4
    assert count_pins(container) == 0


def test_released_snapshot_fails_the_task_and_not_the_worker(container, dask_client):
    commit_values(container, [1])
    with container.acquire_snapshot() as snapshot:
        array = snapshot.open_array("sst")
    commit_values(container, [2, 3, 4])
    pids = dask_client.run(os.getpid)
    with pytest.raises(epochstore.SnapshotReleasedError):
        dask_client.submit(np.asarray, array, pure=False).result(TIMEOUT_SECONDS)
    assert dask_client.run(os.getpid) == pids


def test_copies_of_many_clients_share_one_connection(container, dask_client):
    def count_descriptors(containers):
        for item in containers:
            item.get_committed_epoch()
        return len(os.listdir("/proc/self/fd"))

    containers = [epochstore.connect().open_container(container.name) for _ in range(20)]
    first_count = dask_client.submit(count_descriptors, containers[:1], pure=False).result()
    assert dask_client.submit(count_descriptors, containers, pure=False).result() < first_count + 20


def write_lazy_dataset(container, **options):
    dataset = xarray.Dataset({"sst": ("x", dask.array.arange(10, chunks=5))})
    return write_dataset(container, dataset, **options).epoch


def test_tasks_that_write_datasets_leave_threads_for_the_blocks(client, container, dask_client):
    def write_member(member):
        dataset = xarray.Dataset({"sst": ("x", dask.array.arange(10, chunks=5))})
        return write_dataset(member, dataset).epoch

    thread_count = sum(dask_client.nthreads().values())
    members = [client.create_container(f"{container.name}{index}") for index in range(thread_count)]
    futures = dask_client.map(write_member, members)
    assert [future.result(TIMEOUT_SECONDS) for future in futures] == [1] * thread_count


def test_worker_with_a_host_name_writes(container, dask_client):
    # A bound socket with SO_REUSEADDR reserves the port, and lets the worker listen on it.
    with socket.socket() as reservation:
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        port = reservation.getsockname()[1]
        with start_process(
            *(sys.executable, "-m", "distributed.cli.dask_worker", dask_client.scheduler.address),
            *("--no-nanny", "--no-dashboard", "--nthreads", 1),
            *("--listen-address", f"tcp://127.0.0.1:{port}"),
            *("--contact-address", f"tcp://localhost:{port}"),
        ):
            dask_client.wait_for_workers(2, timeout=TIMEOUT_SECONDS)
            assert write_lazy_dataset(container) == 1


def test_tasks_on_containers_of_different_clients_are_not_merged(container, dask_client):
    futures = []
    for value in range(2):
        commit_values(container, [value])
        reopened = epochstore.connect().open_container(container.name)
        futures.append(dask_client.submit(epochstore.Container.get_committed_epoch, reopened))
        assert futures[-1].result(TIMEOUT_SECONDS) == value + 1


def test_worker_writes_for_a_client_that_connected_after_a_log_rebuild(ocean, output_directory):
    directory = output_directory / "cluster"
    with start_dask_cluster(output_directory, worker_count=1):
        write_lazy_dataset(ocean)
        run_command(EXECUTABLE, "cluster", "down", "--directory", directory)
        with run_without_logs(directory):
            run_command(EXECUTABLE, "cluster", "rebuild-log", "--directory", directory)
        run_command(EXECUTABLE, "cluster", "up", "--directory", directory)
        reopened = epochstore.connect().open_container(ocean.name)
        assert write_lazy_dataset(reopened, overwrite=True) > 1


def count_pins(container):
    return sum(bool(pin.get("pin")) for pin in list_pins(container))


def test_task_releases_the_pin_of_a_dataset_that_a_task_opened(container, dask_client):
    def open_and_close(source):
        pickle.loads(pickle.dumps(xarray.open_dataset(source, engine="epochstore"))).close()

    commit_values(container, [1])
    dask_client.submit(open_and_close, container).result(TIMEOUT_SECONDS)
    assert count_pins(container) == 0


def test_task_does_not_release_the_pin_of_its_caller(container, dask_client, monkeypatch):
    # A closed worker of an earlier cluster does not make this process a worker.
    closed_worker = SimpleNamespace(status=distributed.Status.closed)
    monkeypatch.setattr(distributed.Worker, "_instances", [closed_worker])
    commit_values(container, [1])
    with xarray.open_mfdataset([container], engine="epochstore", parallel=True) as dataset:
        wait_until(lambda: count_pins(container) == 2)  # The worker's and the caller's.
        dask_client.submit(lambda data: pickle.loads(data).close(), pickle.dumps(dataset)).result()
        assert count_pins(container) == 2


def run_lease_round(container, dask_client):
    """Returns whether the pin has ended."""
    _pin_lease._renew_leases()
    dask_client.submit(_pin_lease._renew_leases, pure=False).result(TIMEOUT_SECONDS)
    dask_client.submit(_pin_lease._renew_scheduler_leases, pure=False).result(TIMEOUT_SECONDS)
    dask_client.run(_pin_lease._expire_leases)
    dask_client.run(gc.collect)
    gc.collect()
    return count_pins(container) == 0


@pytest.mark.parametrize("is_copy_on_worker", [False, True])
def test_variable_that_a_task_returns_keeps_its_pin(container, dask_client, is_copy_on_worker):
    def open_variable(source):
        chunks = {} if is_copy_on_worker else None  # Dask loads an unchunked result to measure it.
        return pickle.dumps(xarray.open_dataset(source, engine="epochstore", chunks=chunks)["sst"])

    commit_values(container, [1])
    pickled = dask_client.submit(open_variable, container).result(TIMEOUT_SECONDS)
    if is_copy_on_worker:
        variable = dask_client.submit(pickle.loads, pickled)
        assert variable.exception(TIMEOUT_SECONDS) is None
    else:
        variable = pickle.loads(pickled)
    for _ in range(_pin_lease._LEASE_ROUND_COUNT + 2):
        assert not run_lease_round(container, dask_client)
    commit_values(container, [2, 3, 4])
    future = dask_client.submit(xarray.DataArray.compute, variable, scheduler="sync", pure=False)
    assert future.result(TIMEOUT_SECONDS).values.tolist() == [1] * 4
    assert is_copy_on_worker or variable.values.tolist() == [1] * 4
    del variable, future
    wait_until(lambda: run_lease_round(container, dask_client))


def open_variable_in_task(container, dask_client):
    def open_variable(source):
        return xarray.open_dataset(source, engine="epochstore", chunks={})["sst"]

    return dask_client.submit(open_variable, container).result(TIMEOUT_SECONDS)


@pytest.mark.parametrize("location", ["client", "future", "scattered"])
def test_variable_that_the_client_passes_on_keeps_its_pin(container, dask_client, location):
    commit_values(container, [1])
    variable = open_variable_in_task(container, dask_client)
    if location == "scattered":
        variable = dask_client.scatter(variable, hash=False)
    else:
        variable = dask_client.submit(lambda item: item[:2], variable, pure=False)
        assert variable.exception(TIMEOUT_SECONDS) is None
    if location == "client":
        variable = variable.result(TIMEOUT_SECONDS)
        assert variable.values.tolist() == [1, 1]
    for _ in range(2 * _pin_lease._LEASE_ROUND_COUNT):
        assert not run_lease_round(container, dask_client)
    del variable
    wait_until(lambda: run_lease_round(container, dask_client))


def test_increment_of_a_parallel_open_loses_no_update(container, dask_client):
    other = epochstore.connect().open_container(container.name)
    commit_values(other, [0])
    with open_multiple(container, parallel=True) as dataset:
        commit_values(other, [100])
        for options in {}, {"read_epoch": 1}:
            with pytest.raises(epochstore.EpochAbortedError, match="conflict"):
                write_dataset(container, dataset + 1, **options)
    with open_multiple(container, parallel=True) as dataset:
        write_dataset(container, dataset + 1, read_epoch=2)
    assert xarray.load_dataset(other)["sst"].values.tolist() == [101] * 4


@pytest.mark.parametrize("form", ["container", "closure", "scattered", "task_result", "name"])
def test_repeated_submit_loses_no_update(container, dask_client, form):
    def load_value(source):
        dataset = xarray.load_dataset(source, engine="epochstore")
        return dataset["sst"].values[0], dataset.encoding["epoch"]

    function, make_argument = {
        "container": (load_value, lambda: container),
        "closure": (lambda _: load_value(container), int),
        "scattered": (load_value, lambda: dask_client.scatter(container)),
        "task_result": (load_value, lambda: dask_client.submit(lambda: container)),
        "name": (load_value, lambda: container.name),
    }[form]
    task = function, make_argument()
    commit_values(container, [0])
    futures, commit_count = [], 0  # Dask keeps the results of the futures.
    for _ in range(3):
        futures.append(dask_client.submit(*task))
        value, read_epoch = futures[-1].result(TIMEOUT_SECONDS)
        with contextlib.suppress(epochstore.EpochAbortedError):
            commit_values(container, [value + 1], read_epoch=read_epoch)
            commit_count += 1
    assert load_value(container)[0] == commit_count
    # Only a task whose pickle has the container itself is computed again.
    assert commit_count == (3 if form in ("container", "closure") else 1)


@pytest.mark.parametrize("is_async", [False, True])
def test_commit_changes_the_dask_token(container, is_async):
    epoch = container.open_epoch(1)
    token = dask.base.tokenize(container)
    assert dask.base.tokenize(container) == token
    assert (epoch.commit_async().result() if is_async else epoch.commit()).epoch == 1
    assert dask.base.tokenize(container) != token


def test_published_variable_keeps_its_pin(container, dask_client):
    commit_values(container, [1])
    dask_client.publish_dataset(sst=open_variable_in_task(container, dask_client))
    variable = dask_client.get_dataset("sst")
    for _ in range(2 * _pin_lease._LEASE_ROUND_COUNT):
        assert not run_lease_round(container, dask_client)
    assert variable.values.tolist() == [1] * 4


@pytest.mark.parametrize("context", ["spawn", "forkserver"])
def test_dataset_that_a_process_pool_opened_keeps_its_pin(container, context):
    commit_values(container, [1])
    with dask.config.set(
        {"multiprocessing.context": context}, scheduler="processes", num_workers=1
    ):
        dataset = open_multiple(container, parallel=True)
    with dataset:
        assert count_pins(container) == 1
        commit_values(container, [2, 3, 4])
        assert dataset["sst"].values.tolist() == [1] * 4
    assert count_pins(container) == 0


def check_client_holds_the_only_pin(container, variable):
    # A new client prunes the pins of processes that have exited.
    wait_until(lambda: count_pins(epochstore.connect().open_container(container.name)) == 1)
    commit_values(container, [2, 3, 4])
    assert variable.values.tolist() == [1] * 4


def test_variable_keeps_its_pin_while_the_client_is_paused(container, dask_client, monkeypatch):
    monkeypatch.setattr(_pin_lease, "_renew_leases", lambda: None)
    commit_values(container, [1])
    variable = open_variable_in_task(container, dask_client)
    wait_until(lambda: count_pins(container) == 2)
    wait_until(lambda: not any(dask_client.run(lambda dask_worker: len(dask_worker.data)).values()))
    for _ in range(2 * _pin_lease._LEASE_ROUND_COUNT):
        dask_client.run(_pin_lease._expire_leases)
    wait_until(lambda: dask_client.run(gc.collect) and count_pins(container) == 1)
    check_client_holds_the_only_pin(container, variable)


def test_variable_keeps_its_pin_after_its_worker_exits(container, dask_client):
    commit_values(container, [1])
    variable = open_variable_in_task(container, dask_client)
    wait_until(lambda: count_pins(container) == 2)
    dask_client.restart(timeout=TIMEOUT_SECONDS)
    check_client_holds_the_only_pin(container, variable)


@pytest.mark.parametrize("is_nested", [False, True])
def test_variable_that_only_the_scheduler_holds_keeps_its_pin(container, dask_client, is_nested):
    commit_values(container, [1])
    dask_client.publish_dataset(
        number=1, values=np.zeros((1000, 100)), items=[1, {"a": np.ones(3)}]
    )
    variable = open_variable_in_task(container, dask_client)
    dask_client.publish_dataset(sst={"nested": [variable]} if is_nested else variable)
    del variable
    for _ in range(2 * _pin_lease._LEASE_ROUND_COUNT):
        assert not run_lease_round(container, dask_client)
    commit_values(container, [2, 3, 4])
    variable = dask_client.get_dataset("sst")
    assert (variable["nested"][0] if is_nested else variable).values.tolist() == [1] * 4
    del variable
    dask_client.unpublish_dataset("sst")
    wait_until(lambda: run_lease_round(container, dask_client))


def test_variable_of_a_pending_task_keeps_its_pin(container, dask_client):
    commit_values(container, [1])
    blocker = dask_client.submit(lambda: distributed.Event("start").wait(), pure=False)
    variable = open_variable_in_task(container, dask_client)
    future = dask_client.submit(lambda item, _: item.compute(scheduler="sync"), variable, blocker)
    del variable
    for _ in range(2 * _pin_lease._LEASE_ROUND_COUNT):
        assert not run_lease_round(container, dask_client)
    commit_values(container, [2, 3, 4])
    distributed.Event("start").set()
    assert future.result(TIMEOUT_SECONDS).values.tolist() == [1] * 4
    del future
    wait_until(lambda: run_lease_round(container, dask_client))


def test_unrelated_pending_task_keeps_no_pin(container, dask_client):
    commit_values(container, [1])
    future = dask_client.submit(int, resources={"absent": 1})
    variable = open_variable_in_task(container, dask_client)
    assert dask_client.submit(len, variable).result(TIMEOUT_SECONDS) == 4
    assert variable.sum().compute() == 4
    del variable
    wait_until(lambda: run_lease_round(container, dask_client))
    assert not future.done()


def test_graph_that_a_task_has_submitted_holds_no_lease(container, dask_client):
    def compute_sum(source):
        variable = xarray.open_dataset(source, engine="epochstore", chunks={})["sst"]
        return int(variable.sum().compute())

    commit_values(container, [1])
    dask_client.submit(compute_sum, container).result(TIMEOUT_SECONDS)
    round_count = 2 * _pin_lease._LEASE_ROUND_COUNT
    assert any(run_lease_round(container, dask_client) for _ in range(round_count))


def test_killed_caller_leaves_no_epoch_handle_on_a_worker(container, dask_client):
    source = f"""
        import dask.array, distributed, xarray
        from epochstore import _distributed_writer
        from epochstore.dataset import write_dataset

        _distributed_writer._Attempt._compute_blocks = lambda *_: input("joined\\n")
        with distributed.Client({dask_client.scheduler.address!r}):
            write_dataset(container, xarray.Dataset(dict(sst=("x", dask.array.arange(10)))))
    """

    def list_clients():
        return dask_client.run_on_scheduler(lambda dask_scheduler: sorted(dask_scheduler.clients))

    client_ids = list_clients()
    with start_process(*make_python_command(container, source)) as caller:
        assert caller.stdout.readline() == "joined\n"
    wait_until(lambda: list_clients() == client_ids)
    container.take_over(force=True).snapshot.release()  # Aborts the epoch of `caller`.
    write_lazy_dataset(container)
    rank_counts = dask_client.run(lambda: len(_distributed_writer._worker_ranks))
    if any(rank_counts.values()):
        pytest.fail(f"rank_counts is {rank_counts}; expected 0 for each worker")


@pytest.mark.filterwarnings("ignore:.*use of fork:DeprecationWarning")
def test_dataset_that_a_forked_pool_opened_keeps_its_pin(container):
    commit_values(container, [1])
    with dask.config.set({"multiprocessing.context": "fork"}, scheduler="processes", num_workers=1):
        dataset = open_multiple(container, parallel=True)
    with dataset:
        # A new client prunes the pins of processes that have exited.
        commit_values(
            epochstore.connect().open_container(container.name), [2, 3, 4], overwrite=True
        )
        assert count_pins(container) == 1
        assert dataset["sst"].values.tolist() == [1] * 4


def test_pool_result_is_pinned_before_it_reaches_an_event_loop(container, monkeypatch):
    acquire_pin = CopyPin.acquire_pin
    monkeypatch.setattr(CopyPin, "acquire_pin", lambda *items: time.sleep(3) or acquire_pin(*items))
    commit_values(container, [1])

    async def check_pin():
        task = dask.delayed(xarray.open_dataset)(container)
        with task.compute(scheduler="processes", num_workers=1):
            assert count_pins(container) == 1

    asyncio.run(check_pin())
