"""However a dataset is opened, a stale increment aborts and a repeated one commits."""

import asyncio
import contextlib
import gc
import itertools
import multiprocessing
import sys
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from copy import copy as copy_shallowly
from functools import partial

import dask
import distributed
import pytest
import xarray
from harness import make_python_command, pause_nodes, run_command
from test_base_rule import copy_by_pickle, open_multiple
from test_xarray import start_dask_cluster

import epochstore
from epochstore.dataset import write_dataset


@pytest.fixture(autouse=True)
def extend_bound_timeout(monkeypatch):
    """A slow answer on a loaded machine would cause a needless abort."""
    monkeypatch.setattr("epochstore.client._BOUND_TIMEOUT_SECONDS", 120)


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


LATE_FINALIZATION_BUG = pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="journal/bugs/conflicts/failed-mfdataset-moves-base.md",
)


@pytest.mark.parametrize(
    ("has_monitoring", "has_profiler", "is_parallel"),
    [
        (True, False, True),
        (True, True, False),
        (False, False, False),
        pytest.param(False, True, False, marks=LATE_FINALIZATION_BUG),
        pytest.param(False, False, True, marks=LATE_FINALIZATION_BUG),
    ],
)
def test_open_does_not_keep_the_variables_of_its_caller(
    container, output_directory, has_monitoring, has_profiler, is_parallel
):
    """Uses a process of its own, since Dask's sampling profiler also refers to frames."""
    if has_monitoring and not hasattr(sys, "monitoring"):
        pytest.skip("sys.monitoring needs Python 3.12")
    add_from_other_run(container.name)
    source = f"""
        import contextlib, gc, os, sys, xarray
        from epochstore import _xarray_calls

        def write_and_open(open_source, source, **options):
            file = open("unflushed", "w")
            file.write("x")
            with contextlib.suppress(ValueError):
                open_source(source, engine="epochstore", **options)

        _xarray_calls._POLL_SECONDS = _xarray_calls._HOOK_POLL_SECONDS = 600
        if not {has_monitoring}:
            epochstore._frame_events._monitoring = None
        xarray.open_mfdataset([container], engine="epochstore", parallel=True).load()  # Imports.
        profiler = (lambda *_: None) if {has_profiler} else None
        sys.setprofile(profiler)
        gc.disable()
        for *arguments, options in [
            (xarray.open_dataset, container, dict()),
            (xarray.open_dataset, container, dict(chunks="invalid")),
            (xarray.load_dataset, container, dict()),
            (xarray.load_dataarray, container, dict()),
            (xarray.open_mfdataset, [container], dict(parallel={is_parallel})),
        ]:
            write_and_open(*arguments, **options)
            print(os.path.getsize("unflushed"))
        assert sys.getprofile() is profiler
    """
    sizes = run_command(*make_python_command(container, source), cwd=output_directory).split()
    if sizes != ["1"] * 5:
        pytest.fail(f"the file sizes are {sizes}; expected 1 after each call")


def test_interrupted_open_does_not_keep_the_variables_of_its_caller(container):
    add_from_other_run(container.name)
    source = """
        import contextlib, gc, weakref, xarray
        from epochstore import _frame_events

        require_tool_id, snapshots = _frame_events._require_tool_id, weakref.WeakSet()

        def interrupt_once():
            _frame_events._require_tool_id = require_tool_id
            raise KeyboardInterrupt

        def load_beside_snapshot():
            snapshots.add(snapshot := container.acquire_snapshot())
            xarray.load_dataset(container, engine="epochstore")

        _frame_events._require_tool_id = interrupt_once
        with contextlib.suppress(KeyboardInterrupt):
            load_beside_snapshot()
        gc.collect()
        assert _frame_events._require_tool_id is require_tool_id and not snapshots
    """
    run_command(*make_python_command(container, source))


def receive_first_epoch(container, **selection):
    return copy_by_pickle(xarray.load_dataset(copy_by_pickle(container), **selection))


@pytest.mark.parametrize("selection", [{"snapshot_name": "first"}, {"epoch": 1}])
@pytest.mark.parametrize("load_newest", [receive_from_copy, xarray.load_dataset])
def test_retry_that_selects_an_earlier_epoch_again_hides_no_conflict(
    container, selection, load_newest
):
    add_two_epochs(container)
    for _ in range(3):
        load_newest(container)
        assert_conflict(container, receive_first_epoch(container, **selection))


def add_two_epochs(container):
    add_from_other_run(container.name)
    container.create_named_snapshot("first")
    add_from_other_run(container.name)


EARLIER_EPOCH_BUG = pytest.mark.xfail(
    strict=True,
    raises=epochstore.EpochAbortedError,
    reason="journal/bugs/conflicts/task-epochs-reach-wrong-client.md",
)


@pytest.mark.parametrize("borrows_snapshot", [True, pytest.param(False, marks=EARLIER_EPOCH_BUG)])
def test_increment_commits_beside_a_result_of_an_earlier_epoch(container, borrows_snapshot):
    add_two_epochs(container)
    receive_first_epoch(container, snapshot_name="first")
    dataset = receive_from_copy(container)
    if borrows_snapshot:
        container.borrow_snapshot(dataset.encoding["epoch"])
    write_increment(container, dataset)
    assert read_total(container) == 201


def test_cached_result_of_the_aborted_attempt_hides_no_conflict(container):
    add_from_other_run(container.name)
    cached = xarray.load_dataset(copy_by_pickle(container))
    add_from_other_run(container.name)
    for _ in range(3):
        receive_from_copy(container)
        assert_conflict(container, copy_by_pickle(cached))


@pytest.mark.parametrize("scheduler_name", ["sync", "threads"])
def test_task_in_the_calling_process_shares_the_base(container, scheduler_name):
    add_from_other_run(container.name)
    earlier = xarray.load_dataset(container)
    add_from_other_run(container.name)
    newest = dask.delayed(load_variable)(container).compute(scheduler=scheduler_name)
    with (
        pytest.raises(epochstore.EpochAbortedError, match="conflict"),
        container.open_epoch(3, base_epoch=earlier.encoding["epoch"]) as epoch,
    ):
        write_increment(epoch, earlier)
    write_increment(container, newest)
    assert read_total(container) == 201


def test_shallow_copy_of_a_container_shares_the_base(container):
    add_from_other_run(container.name)
    dataset = xarray.load_dataset(container)
    add_from_other_run(container.name)
    assert_conflict(copy_shallowly(container), dataset)


@pytest.mark.parametrize("history", ["dropped", "unopened", "absent"])
def test_pickled_client_sets_the_base_of_a_container_that_it_opens_later(container, history):
    client, name = epochstore.connect(), f"{container.name}0"
    copy = copy_by_pickle(client) if history == "absent" else None
    (client if history == "dropped" else epochstore.connect()).create_container(name)
    gc.collect()
    add_from_other_run(name)
    dataset = xarray.load_dataset((copy or copy_by_pickle(client)).open_container(name))
    add_from_other_run(name)
    copy_by_pickle(client)
    assert_conflict(client.open_container(name), dataset)


def test_pickled_client_replaces_an_item_from_before_the_pickling(container):
    add_from_other_run(container.name)
    client = epochstore.connect()
    copy_by_pickle(client)
    write_increment(client.open_container(container.name), xarray.Dataset({"total": 0}))
    assert read_total(container) == 1


@pytest.mark.parametrize("is_pickled_again", [False, True])
def test_retry_with_an_earlier_copy_hides_no_conflict(container, is_pickled_again):
    add_from_other_run(container.name)
    copy = copy_by_pickle(container)
    for _ in range(2):
        values = xarray.load_dataset(copy)["total"].values
        add_from_other_run(container.name)
        copy_by_pickle(xarray.load_dataset(copy_by_pickle(container) if is_pickled_again else copy))
        assert_conflict(container, {"total": values})


def test_abort_that_is_observed_again_hides_no_conflict(container):
    container.acquire_snapshot().release()
    add_from_other_run(container.name)
    epoch = container.open_epoch(container.get_next_epoch())
    write_increment(epoch, xarray.Dataset({"total": 0}))
    future = epoch.commit_async()
    assert future.exception() is not None
    dataset = xarray.load_dataset(container)
    add_from_other_run(container.name)
    assert future.exception() is not None
    receive_from_copy(container)
    assert_conflict(container, dataset)


def test_copy_that_is_pickled_in_an_event_loop_hides_no_conflict(container):
    async def load_values():
        return xarray.load_dataset(copy_by_pickle(copy))["total"].values

    add_from_other_run(container.name)
    copy = copy_by_pickle(container)
    values = asyncio.run(load_values())
    add_from_other_run(container.name)
    assert_conflict(copy, {"total": values})


def test_dask_forwards_a_copy_without_a_request(sources, monkeypatch):
    calls = []
    monkeypatch.setattr("epochstore.client.call_with_timeout", lambda *items: calls.append(items))
    for _, source in sources:
        assert run_task(epochstore.Container.get_committed_epoch, source) == 1
    assert not calls


@pytest.mark.parametrize("is_copy", [False, True])
@pytest.mark.parametrize("is_client_pickled", [False, True])
def test_pickling_returns_while_the_coordinators_are_paused(
    container, monkeypatch, is_client_pickled, is_copy
):
    add_from_other_run(container.name)
    client = epochstore.connect()
    original = client.open_container(container.name)
    containers = [client.create_container(f"{container.name}{index}") for index in range(13)]
    if is_copy:
        client, original, containers = copy_by_pickle((client, original, containers))
    monkeypatch.setattr("epochstore.client._BOUND_TIMEOUT_SECONDS", 0.1)
    with ThreadPoolExecutor(1) as executor, pause_nodes("coordinator"):
        copy = executor.submit(copy_by_pickle, client if is_client_pickled else original).result(60)
    dataset = xarray.load_dataset(
        copy.open_container(container.name) if is_client_pickled else copy
    )
    add_from_other_run(container.name)
    assert_conflict(original, dataset)


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="journal/bugs/conflicts/parallel-open-hides-conflict.md",
)
@pytest.mark.parametrize("has_own_client", [False, True])
def test_plain_values_of_an_earlier_epoch_hide_no_conflict(container, has_own_client):
    add_two_epochs(container)
    source = container.name if has_own_client else copy_by_pickle(container)
    dataset = xarray.load_dataset(source, engine="epochstore", snapshot_name="first")
    assert_conflict(container, {"total": copy_by_pickle(dataset["total"].values)})


def test_plain_values_of_a_reference_state_cause_no_conflict(container):
    """The copy makes the same calls as in the previous test, but the write is not stale."""
    add_two_epochs(container)
    newest = xarray.load_dataset(container)["total"].values
    dataset = xarray.load_dataset(copy_by_pickle(container), snapshot_name="first")
    reference = copy_by_pickle(dataset["total"].values)
    write_dataset(container, xarray.Dataset({"total": ("x", (newest + reference) // 2)}))
    assert read_total(container) == 150
