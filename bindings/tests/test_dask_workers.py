"""Dask workers survive errors of the store, and write and read the right epochs."""

import contextlib
import os
import socket
import sys

import dask
import dask.array
import numpy as np
import pytest
import xarray
from harness import (
    EXECUTABLE,
    make_python_command,
    run_command,
    run_without_logs,
    start_process,
    wait_until,
)
from test_xarray import start_dask_cluster

import epochstore
from epochstore._xarray import distributed_writer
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


def test_killed_caller_leaves_no_epoch_handle_on_a_worker(container, dask_client):
    source = f"""
        import dask.array, distributed, xarray
        from epochstore._xarray import distributed_writer
        from epochstore.dataset import write_dataset

        distributed_writer._Attempt._compute_blocks = lambda *_: input("joined\\n")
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
    rank_counts = dask_client.run(lambda: len(distributed_writer._worker_ranks))
    if any(rank_counts.values()):
        pytest.fail(f"rank_counts is {rank_counts}; expected 0 for each worker")
