"""write_dataset() on a Dask cluster commits every block or none."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor

import dask.array
import numpy as np
import pytest
import xarray
from harness import wait_until
from test_xarray import commit_dataset, make_dataset, start_dask_cluster
from xarray.testing import assert_identical

import epochstore
from epochstore._xarray import distributed_writer
from epochstore.dataset import write_dataset

VALUES = np.random.default_rng(2).random((8, 1000))
EXPECTED = xarray.Dataset({"field": (("y", "x"), VALUES)})
PREVIOUS = xarray.Dataset({"field": ("z", [1, 2], {"units": "m"})})


@pytest.fixture(scope="module")
def dask_cluster(client, tmp_path_factory):
    with start_dask_cluster(tmp_path_factory.mktemp("dask"), worker_count=2) as dask_client:
        yield dask_client


@pytest.fixture(autouse=True)
def dask_client(dask_cluster, container):
    dask_cluster.wait_for_workers(2)
    write_dataset(container, PREVIOUS)
    yield dask_cluster
    assert not any(dask_cluster.run(lambda: len(distributed_writer._worker_ranks)).values())


def load_dataset(container):
    return xarray.load_dataset(container.name, engine="epochstore")


def make_lazy_dataset(inject_fault):
    """The task of the last block calls `inject_fault`, after all other blocks are computed."""

    def compute_last_block(first_rows, last_row):
        inject_fault()
        return last_row

    first_rows = dask.array.from_array(VALUES[:-1], chunks=(1, -1))
    task = dask.delayed(compute_last_block)(first_rows, VALUES[-1:])
    data = dask.array.concatenate([first_rows, dask.array.from_delayed(task, (1, 1000), float)])
    return xarray.Dataset({"field": (("y", "x"), data)})


def make_single_fault(output_directory, inject_fault):
    marker_path = output_directory / "injected"

    def inject_once():
        if not marker_path.exists():
            marker_path.touch()
            inject_fault()

    return inject_once


def patch_computation(monkeypatch, replacement):
    """`replacement` runs while all ranks are open, and receives a function that runs all tasks."""
    compute_blocks = distributed_writer._Attempt._compute_blocks
    monkeypatch.setattr(
        distributed_writer._Attempt,
        "_compute_blocks",
        lambda *arguments: replacement(lambda: compute_blocks(*arguments)),
    )


def replace_worker(dask_client):
    address, pid = dask_client.run(os.getpid).popitem()
    os.kill(pid, signal.SIGKILL)
    wait_until(lambda: len(dask_client.nthreads().keys() - {address}) == 2)


def test_workers_write_the_blocks(container, monkeypatch):
    monkeypatch.delattr(epochstore.ArrayWriter, "__setitem__")
    assert write_dataset(container, EXPECTED.chunk(y=1)).epoch == 2
    assert_identical(load_dataset(container), EXPECTED)


@pytest.mark.parametrize("write", [write_dataset, commit_dataset])
def test_persisted_and_rechunked_variables(container, write):
    expected = make_dataset().assign(field=(("empty", "x"), np.ones((0, 5))))
    with dask.config.set({"array.rechunk.method": "p2p"}):
        dataset = expected.chunk(x=1).persist()
        dataset["temperature"] = dataset["temperature"].chunk(x=-1, y=1)
        write(container, dataset)
    assert_identical(load_dataset(container), expected)


def test_duplicated_tasks_commit_once(container, monkeypatch):
    patch_computation(monkeypatch, lambda run_tasks: (run_tasks(), run_tasks()))
    assert write_dataset(container, EXPECTED.chunk(y=1)).epoch == 2
    assert_identical(load_dataset(container), EXPECTED)


def test_retried_task_commits(container, output_directory):
    with dask.annotate(retries=1), dask.config.set({"optimization.fuse.active": False}):
        dataset = make_lazy_dataset(make_single_fault(output_directory, lambda: 1 / 0))
        assert write_dataset(container, dataset).epoch == 2
    assert (output_directory / "injected").exists()
    assert_identical(load_dataset(container), EXPECTED)


def test_failed_task_commits_nothing(container):
    with pytest.raises(ZeroDivisionError):
        write_dataset(container, make_lazy_dataset(lambda: 1 / 0))
    inexact = EXPECTED.chunk(y=1)
    inexact["field"].encoding = {"dtype": "int16", "_FillValue": -1}
    with pytest.raises(epochstore.InvalidArgumentError, match="changes the value"):
        write_dataset(container, inexact)
    with pytest.raises(epochstore.InvalidArgumentError, match="dimension 'z'"):
        write_dataset(container, EXPECTED.rename(field="other", y="z").chunk(z=1))
    assert_identical(load_dataset(container), PREVIOUS)
    assert write_dataset(container, EXPECTED.chunk(y=1)).epoch == 5


def test_worker_lost_during_a_task_repeats_the_epoch(container, output_directory):
    kill_once = make_single_fault(output_directory, lambda: os.kill(os.getpid(), signal.SIGKILL))
    assert write_dataset(container, make_lazy_dataset(kill_once)).epoch == 3
    assert_identical(load_dataset(container), EXPECTED)


def test_workers_lost_after_their_tasks_commit_nothing(container, dask_client, monkeypatch):
    patch_computation(monkeypatch, lambda run_tasks: (run_tasks(), replace_worker(dask_client)))
    with pytest.raises(epochstore.EpochAbortedError, match="epoch 4 aborted: 1 of 2 Dask workers"):
        write_dataset(container, EXPECTED.chunk(y=1))
    assert_identical(load_dataset(container), PREVIOUS)


def test_worker_without_a_rank_returns_its_blocks(container, dask_client, monkeypatch):
    first_worker = dict([dask_client.nthreads().popitem()])
    for sign, visible_workers in (1, {}), (-1, first_worker):
        monkeypatch.setattr(dask_client, "nthreads", visible_workers.copy)
        write_dataset(container, sign * EXPECTED.chunk(y=1, x=200))
        assert_identical(load_dataset(container), sign * EXPECTED)


def test_read_epoch_is_that_of_the_calling_process(client, container):
    other_container = epochstore.connect(client.config_path).open_container(container.name)
    with xarray.open_dataset(container, chunks={}) as outdated:
        write_dataset(other_container, PREVIOUS * 10, overwrite=True)
        with pytest.raises(epochstore.EpochAbortedError, match="field"):
            write_dataset(container, outdated + 1, read_epoch=outdated.encoding["epoch"])
    with xarray.open_dataset(container, chunks={}) as current:
        write_dataset(container, current + 1, read_epoch=current.encoding["epoch"])
    assert load_dataset(container)["field"].values.tolist() == [11, 21]


def test_repeated_epoch_keeps_its_read_epoch(client, container, output_directory):
    def kill_worker():
        os.kill(os.getpid(), signal.SIGKILL)

    # This epoch commits only after the first attempt has checked its conflicts.
    other = epochstore.connect(client.config_path).open_container(container.name)
    lower = other.open_epoch(2, overwrite=True)
    write_dataset(lower, PREVIOUS * 10)
    dataset = make_lazy_dataset(make_single_fault(output_directory, kill_worker))
    with ThreadPoolExecutor() as executor:
        write = executor.submit(write_dataset, container, dataset, read_epoch=1)
        wait_until(lambda: container.get_next_epoch() > 4)
        lower.commit()
        with pytest.raises(epochstore.EpochAbortedError, match="epoch 4.*field"):
            write.result()
    assert load_dataset(container)["field"].values.tolist() == [10, 20]
