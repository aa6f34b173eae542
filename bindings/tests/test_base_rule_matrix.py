"""However a dataset is opened, a stale increment aborts and a repeated one commits."""

import contextlib
import gc
import itertools
import multiprocessing
import weakref
from concurrent.futures import ProcessPoolExecutor
from functools import partial

import dask
import distributed
import pytest
import xarray
from harness import wait_until
from test_base_rule import copy_by_pickle, open_multiple
from test_xarray import start_dask_cluster

import epochstore
from epochstore.dataset import write_dataset


@pytest.fixture(scope="module", params=["sync", "threads", "processes", "workers", "local_workers"])
def scheduler(request, client, tmp_path_factory):
    if request.param == "processes":
        with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
            yield {"scheduler": "processes", "pool": pool}
    elif request.param.endswith("workers"):
        options = {"processes": request.param == "workers", "set_as_default": False}
        with start_dask_cluster(tmp_path_factory.mktemp("dask"), 1, **options) as dask_client:
            yield {"scheduler": dask_client}
    else:
        yield {"scheduler": request.param}


@pytest.fixture
def dask_client(scheduler):
    """Activates `scheduler`. Is None unless that is a distributed one."""
    is_distributed = isinstance(value := scheduler["scheduler"], distributed.Client)
    with (
        dask.config.set(scheduler),
        value.as_current() if is_distributed else contextlib.nullcontext(),
    ):
        yield value if is_distributed else None


@pytest.fixture
def sources(client, container, dask_client):
    """New containers whose total is 100, each with one form in which Dask accepts it."""
    wrappers = [lambda item: item, dask.delayed, *([dask_client.scatter] if dask_client else [])]
    containers = [client.create_container(f"{container.name}{i}") for i in range(len(wrappers))]
    for item in containers:
        add_from_other_run(item.name)
    return [(item, wrap(item)) for item, wrap in zip(containers, wrappers, strict=True)]


def add_from_other_run(name):
    other = epochstore.connect().open_container(name)
    with other.acquire_snapshot() as snapshot:
        total = snapshot.open_array("total")[0] if snapshot.epoch else 0
    write_dataset(other, xarray.Dataset({"total": ("x", [total + 100])}))


def read_total(container):
    return xarray.load_dataset(container.name, engine="epochstore")["total"].item()


def write_increment(container, dataset):
    """Writes a computed value, which has no reference to its snapshot."""
    write_dataset(container, xarray.Dataset({"total": ("x", [int(dataset["total"].min()) + 1])}))


def assert_conflict(container, dataset):
    with pytest.raises(epochstore.EpochAbortedError, match="conflict"):
        write_increment(container, dataset)


def run_task(function, source, **options):
    return dask.delayed(function)(source, **options).compute()


def load_variable(source, **options):
    return {"total": xarray.load_dataset(source, **options)["total"]}


def drop_encodings(dataset):
    return dataset.compute(scheduler="sync").drop_encoding()


OPEN_FUNCTIONS = {
    "serial": open_multiple,
    "parallel": partial(open_multiple, parallel=True),
    "computed": partial(open_multiple, parallel=True, preprocess=drop_encodings),
    "task_dataset": partial(run_task, xarray.load_dataset),
    "task_variable": partial(run_task, load_variable),
}


def list_cases(sources, method):
    """Returns each container with a function that loads it."""

    def load_source(source, **options):
        return {"total": OPEN_FUNCTIONS[method](source, **options)["total"].values}

    cases = [(container, partial(load_source, source)) for container, source in sources]
    return cases[:1] if method == "serial" else cases


@pytest.mark.parametrize("method", OPEN_FUNCTIONS)
def test_loop_loses_no_update(sources, method):
    for container, load_source in list_cases(sources, method):
        expected = 100
        for commits_before, commits_after in itertools.product([False, True], [True, False]):
            if commits_before:
                add_from_other_run(container.name)
            dataset = load_source()
            if commits_after:
                add_from_other_run(container.name)
                assert_conflict(container, dataset)
                assert_conflict(container, dataset)
                dataset = load_source()
            try:
                write_increment(container, dataset)
            except epochstore.EpochAbortedError:
                # The result of the user's task raises the base only after an abort.
                assert method.startswith("task")
                assert (commits_before, commits_after) == (True, False)
                write_increment(container, load_source())
            expected += 100 * (commits_before + commits_after) + 1
            assert read_total(container) == expected


@pytest.mark.parametrize("method", OPEN_FUNCTIONS)
def test_increment_of_an_earlier_epoch_aborts(sources, method):
    for container, load_source in list_cases(sources, method):
        container.create_named_snapshot("first")
        add_from_other_run(container.name)
        container.acquire_snapshot().release()
        assert_conflict(container, load_source(snapshot_name="first"))


def open_later_epoch(dataset, container):
    add_from_other_run(container.name)
    xarray.load_dataset(container)
    container.acquire_snapshot().release()
    return dataset


def list_calls(sources):
    calls = [(item, partial(open_multiple, source, parallel=True)) for item, source in sources]
    return [*calls, (sources[0][0], partial(open_multiple, sources[0][0]))]


def test_later_open_in_preprocess_hides_no_conflict(sources):
    for container, open_source in list_calls(sources):
        with open_source(preprocess=partial(open_later_epoch, container=container)) as dataset:
            assert_conflict(container, dataset)


@pytest.mark.parametrize(
    "options",
    [{"attrs_file": "absent"}, {"preprocess": partial(xarray.Dataset.isel, absent=0)}],
    ids=["attrs_file", "preprocess"],
)
def test_failed_call_hides_no_conflict(sources, options):
    for container, open_source in list_calls(sources):
        with open_source() as dataset:
            add_from_other_run(container.name)
            for _ in range(2):
                with pytest.raises((ValueError, TypeError), match=r"absent|not in list|Truth"):
                    open_source(**options)
                assert_conflict(container, dataset)


def test_values_that_a_task_computes_hide_no_conflict(sources):
    for container, source in sources:
        values = run_task(lambda item: xarray.load_dataset(item)["total"].values, source)
        add_from_other_run(container.name)
        assert_conflict(container, {"total": values})


def test_container_that_only_preprocess_opens_hides_no_conflict(sources, container):
    add_from_other_run(container.name)
    with open_multiple(
        sources[0][1],
        parallel=True,
        preprocess=lambda _: drop_encodings(xarray.load_dataset(container)),
    ) as dataset:
        add_from_other_run(container.name)
        assert_conflict(container, dataset)


def test_lazy_operand_of_an_earlier_open_causes_no_conflict(sources):
    for container, open_source in list_calls(sources):
        with open_source() as earlier:
            add_from_other_run(container.name)
            with open_source() as dataset:
                difference = dataset - earlier
                assert difference["total"].compute().item() == 100
                write_dataset(container, difference)


@pytest.mark.parametrize("method", ["parallel", "task_dataset"])
def test_copy_that_uses_dask_loses_no_update(container, dask_client, method):
    add_from_other_run(container.name)
    copy = copy_by_pickle(container)
    dataset = OPEN_FUNCTIONS[method](copy).load()
    add_from_other_run(container.name)
    assert_conflict(copy, dataset)
    write_increment(copy, OPEN_FUNCTIONS[method](copy))
    assert read_total(container) == 201


def test_pickled_client_hides_no_conflict(container):
    add_from_other_run(container.name)
    client = epochstore.connect()
    original = client.open_container(container.name)
    dataset = xarray.load_dataset(copy_by_pickle(client).open_container(container.name))
    add_from_other_run(container.name)
    assert_conflict(original, dataset)


def receive_from_copy(container):
    return copy_by_pickle(xarray.load_dataset(copy_by_pickle(container)))


def test_result_during_an_unrelated_parallel_open_hides_no_conflict(client, container):
    unrelated = client.create_container(f"{container.name}0")
    add_from_other_run(container.name)
    dataset = xarray.load_dataset(container)
    add_from_other_run(container.name)
    with dask.config.set(scheduler="sync"):
        open_multiple(unrelated, parallel=True, preprocess=lambda _: receive_from_copy(container))
    assert_conflict(container, dataset)


def test_later_result_of_a_retry_hides_no_conflict(container):
    add_from_other_run(container.name)
    dataset = xarray.load_dataset(container)
    add_from_other_run(container.name)
    assert_conflict(container, dataset)
    values = xarray.load_dataset(copy_by_pickle(container))["total"].values
    add_from_other_run(container.name)
    receive_from_copy(container)
    assert_conflict(container, {"total": values})


def test_dropped_dataset_does_not_prevent_a_deletion(client, container):
    write_increment(container, xarray.Dataset({"total": 0}))
    xarray.open_dataset(container)
    client.delete_container(container.name)
    assert container.name not in client.list_containers()


def test_open_does_not_keep_the_variables_of_its_caller(container):
    def load_values():
        values = xarray.load_dataset(container)["total"].values
        return weakref.ref(values)

    add_from_other_run(container.name)
    gc.disable()
    try:
        reference = load_values()
        wait_until(lambda: reference() is None)
    finally:
        gc.enable()


EARLIER_EPOCH_BUG = pytest.mark.xfail(
    strict=True,
    raises=epochstore.EpochAbortedError,
    reason="journal/bug-task-epochs-reach-wrong-client.md",
)


@pytest.mark.parametrize("borrows_snapshot", [True, pytest.param(False, marks=EARLIER_EPOCH_BUG)])
def test_increment_commits_beside_a_result_of_an_earlier_epoch(container, borrows_snapshot):
    add_from_other_run(container.name)
    container.create_named_snapshot("first")
    add_from_other_run(container.name)
    copy_by_pickle(xarray.load_dataset(copy_by_pickle(container), snapshot_name="first"))
    dataset = receive_from_copy(container)
    if borrows_snapshot:
        container.borrow_snapshot(dataset.encoding["epoch"])
    write_increment(container, dataset)
    assert read_total(container) == 201


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="journal/bug-task-values-hide-conflict.md"
)
def test_pickled_client_sets_the_base_of_a_dropped_container(container):
    add_from_other_run(container.name)
    client = epochstore.connect()
    client.open_container(container.name)
    gc.collect()
    dataset = xarray.load_dataset(copy_by_pickle(client).open_container(container.name))
    add_from_other_run(container.name)
    assert_conflict(client.open_container(container.name), dataset)


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="journal/bug-task-values-hide-conflict.md"
)
def test_retry_with_an_earlier_copy_hides_no_conflict(container):
    add_from_other_run(container.name)
    copy = copy_by_pickle(container)
    for _ in range(2):
        values = xarray.load_dataset(copy)["total"].values
        add_from_other_run(container.name)
        copy_by_pickle(xarray.load_dataset(copy))
        assert_conflict(container, {"total": values})
