"""A dataset's epoch stays readable in Dask tasks, and its pins end when no copy needs them."""

import asyncio
import gc
import os
import pickle
import time
from concurrent.futures import ThreadPoolExecutor

import dask
import distributed
import pytest
import xarray
from harness import list_pins, make_python_command, pause_nodes, run_command, wait_until
from test_dask_workers import commit_values, open_multiple
from test_xarray import start_dask_cluster

import epochstore
from epochstore import _lease

TIMEOUT_SECONDS = 120
LEASE_SECONDS = 5


def shorten_leases():
    _lease._LEASE_SECONDS = LEASE_SECONDS


def renew_leases():
    gc.collect()
    _lease._renew_leases()


@pytest.fixture
def short_leases(monkeypatch):
    monkeypatch.setattr(_lease, "_LEASE_SECONDS", LEASE_SECONDS)


@pytest.fixture
def dask_client(client, output_directory):
    with start_dask_cluster(output_directory, worker_count=1) as dask_client:
        yield dask_client


def run_renewals(dask_client=None):
    """Stands for the renewal threads, whose interval exceeds a shortened lease."""
    renew_leases()
    if dask_client is not None:
        dask_client.run(renew_leases)


def outlast_lease(container, dask_client=None):
    """Afterwards, only a pin can retain epoch 1."""
    deadline = time.monotonic() + 2 * LEASE_SECONDS
    while time.monotonic() < deadline:
        run_renewals(dask_client)
        time.sleep(0.2)
    commit_values(container, [2, 3, 4])


def wait_for_no_pins(container, dask_client=None):
    wait_until(lambda: run_renewals(dask_client) or not list_pins(container))


def count_leases(container):
    return sum(bool(pin["time_to_live_ms"]) for pin in list_pins(container))


def has_lease_and_ordinary_pin(container):
    return sorted(bool(pin["time_to_live_ms"]) for pin in list_pins(container)) == [False, True]


def open_variable(source):
    return xarray.open_dataset(source, engine="epochstore", chunks={})["sst"]


@pytest.mark.parametrize("source_type", ["name", "container", "snapshot"])
def test_persisted_variable_is_computed_once_a_worker_arrives(
    container, output_directory, short_leases, source_type
):
    commit_values(container, [1])
    with start_dask_cluster(output_directory, worker_count=0) as dask_client:
        get_source = {
            "name": lambda: container.name,
            "container": lambda: container,
            "snapshot": container.acquire_snapshot,
        }[source_type]
        variable = (open_variable(get_source()) * 2).persist()
        outlast_lease(container)
        assert has_lease_and_ordinary_pin(container)  # The scheduler is in this process.
        dask_client.cluster.scale(1)
        wait_until(lambda: run_renewals() or dask_client.nthreads())
        assert variable.values.tolist() == [2] * 4


def test_persisted_variable_is_computed_again_after_its_worker_is_lost(
    container, dask_client, short_leases
):
    commit_values(container, [1])
    variable = (open_variable(container) * 2).persist()
    distributed.wait(variable, TIMEOUT_SECONDS)
    dask_client.cluster.scale(0)
    wait_until(lambda: run_renewals() or not dask_client.nthreads())
    outlast_lease(container)
    dask_client.cluster.scale(1)
    wait_until(lambda: run_renewals() or dask_client.nthreads())
    assert variable.values.tolist() == [2] * 4


def test_loop_that_closes_its_datasets_leaves_no_pin(container, dask_client):
    for value in range(5):
        commit_values(container, [value])
        with xarray.open_dataset(container, chunks={}) as dataset:
            assert dataset["sst"].persist().sum().compute() == 4 * value
        assert list_pins(container) == []
        run_renewals(dask_client)  # The scheduler still has copies.
        assert list_pins(container) == []


def test_loop_that_pickles_nothing_takes_no_lease(container):
    for value in range(5):
        commit_values(container, [value])
        assert open_variable(container.name).sum().compute() == 4 * value
        assert count_leases(container) == 0
    wait_for_no_pins(container)


def test_loop_that_closes_nothing_keeps_only_the_epochs_in_the_scheduler_log(
    container, output_directory, short_leases
):
    with (
        dask.config.set({"distributed.admin.low-level-log-length": 10}),
        start_dask_cluster(output_directory, worker_count=1) as dask_client,
    ):
        for value in range(30):
            commit_values(container, [value])
            assert open_variable(container).sum().compute() == 4 * value
        outlast_lease(container, dask_client)
        assert len({pin["epoch"] for pin in list_pins(container)}) <= 10
        assert len(list_pins(container)) <= 2 * count_leases(container) <= 20
    wait_for_no_pins(container)


def test_renewal_thread_keeps_the_lease_of_a_copy(container):
    commit_values(container, [1])
    source = f"""
        import gc, pickle, time, xarray
        from epochstore import _lease
        _lease._LEASE_SECONDS, _lease._RENEWAL_INTERVAL_SECONDS = {LEASE_SECONDS}, 0.2
        _lease._dask_process.is_user_process = lambda: False  # As in a worker.
        dataset = pickle.loads(pickle.dumps(xarray.open_dataset(container, engine="epochstore")))
        gc.collect()
        for number in 2, 3, 4:
            container.open_epoch(number).commit()
        time.sleep({2 * LEASE_SECONDS})
        assert container.list_retained_epochs()[0].epoch == 1
        assert dataset["sst"].values.tolist() == [1] * 4
    """
    run_command(*make_python_command(container, source))
    wait_for_no_pins(container)


def test_lease_with_the_time_to_live_of_its_dataset_is_not_renewed(container):
    commit_values(container, [1])
    dataset = xarray.open_dataset(container, time_to_live=LEASE_SECONDS)
    copy = pickle.loads(pickle.dumps(dataset))
    wait_until(lambda: count_leases(container) == 2)
    wait_for_no_pins(container)
    copy.close()


def test_pickling_replaces_a_lease_that_has_ended(container):
    commit_values(container, [1])
    with xarray.open_dataset(container) as dataset:
        for _ in range(2):
            copy = pickle.loads(pickle.dumps(dataset))
            wait_until(lambda: count_leases(container) == 1)
            copy.close()
            assert len(list_pins(container)) == 1
    assert list_pins(container) == []


def test_pickling_returns_while_the_coordinators_are_paused(client, container):
    commit_values(container, [1])
    with xarray.open_dataset(container) as dataset:
        with ThreadPoolExecutor(1) as executor, pause_nodes("coordinator"):
            copies = executor.submit(
                lambda: pickle.loads(pickle.dumps((client, container, dataset)))
            ).result(60)
        assert copies[-1]["sst"].values.tolist() == [1] * 4


def test_dropped_dataset_does_not_prevent_a_deletion(client, container):
    commit_values(container, [1])
    xarray.open_dataset(container)
    client.delete_container(container.name)
    assert container.name not in client.list_containers()


def test_renewal_repeats_a_failed_acquisition(container, monkeypatch):
    commit_values(container, [1])
    with xarray.open_dataset(container) as dataset:
        monkeypatch.setattr(_lease.LeaseSource, "_acquire_pin", lambda *_: None)
        pickle.dumps(dataset)
        assert count_leases(container) == 0
        run_renewals()
        assert count_leases(container) == 1


def test_release_of_a_snapshot_ends_the_lease_of_its_dataset(container):
    commit_values(container, [1])
    with pytest.raises(ZeroDivisionError), container.acquire_snapshot() as snapshot:
        pickle.dumps(snapshot)
        with xarray.open_dataset(snapshot) as dataset:
            pickle.dumps(dataset)
        wait_until(lambda: count_leases(container) == 1)
        raise ZeroDivisionError
    pickle.loads(pickle.dumps(dataset))
    run_renewals()
    assert list_pins(container) == []


def test_dataset_that_a_worker_opened_keeps_its_pin_until_it_is_closed(container, dask_client):
    commit_values(container, [1])
    with open_multiple(container, parallel=True) as dataset:
        dask_client.submit(lambda data: pickle.loads(data).close(), pickle.dumps(dataset)).result()
        wait_until(lambda: run_renewals(dask_client) or has_lease_and_ordinary_pin(container))
        commit_values(container, [2, 3, 4])
        assert dataset["sst"].values.tolist() == [1] * 4
    wait_for_no_pins(container, dask_client)


def test_task_releases_the_pins_of_a_dataset_that_it_has_opened(container, dask_client):
    def compute_sum(source):
        with xarray.open_dataset(source, engine="epochstore", chunks={}) as dataset:
            return int(dataset["sst"].sum().compute())

    commit_values(container, [1])
    assert dask_client.submit(compute_sum, container).result(TIMEOUT_SECONDS) == 4
    assert list_pins(container) == []


@pytest.mark.parametrize("location", ["client", "future", "scattered", "pending_task", "published"])
def test_variable_that_a_task_returns_keeps_its_pin(container, dask_client, short_leases, location):
    commit_values(container, [1])
    dask_client.run(shorten_leases)
    variable = dask_client.submit(open_variable, container).result(TIMEOUT_SECONDS)
    if location == "future":
        variable = dask_client.submit(lambda item: item[:], variable, pure=False)
    elif location == "scattered":
        variable = dask_client.scatter(variable, hash=False)
    elif location == "pending_task":
        blocker = dask_client.submit(lambda: distributed.Event("start").wait(), pure=False)
        variable = dask_client.submit(lambda item, _: item[:], variable, blocker)
    elif location == "published":
        dask_client.publish_dataset(sst=variable)
        variable = dask_client.get_dataset("sst")
    outlast_lease(container, dask_client)
    distributed.Event("start").set()
    future = dask_client.submit(xarray.DataArray.compute, variable, scheduler="sync", pure=False)
    assert future.result(TIMEOUT_SECONDS).values.tolist() == [1] * 4


def test_variable_that_only_the_scheduler_holds_keeps_its_pin(container, dask_client, short_leases):
    commit_values(container, [1])
    dask_client.run(shorten_leases)
    variable = dask_client.submit(open_variable, container).result(TIMEOUT_SECONDS)
    dask_client.publish_dataset(sst=variable)
    del variable
    outlast_lease(container, dask_client)
    assert dask_client.get_dataset("sst").values.tolist() == [1] * 4


def test_returned_variable_keeps_its_pin_while_the_client_is_paused(container, dask_client):
    commit_values(container, [1])
    dask_client.run(shorten_leases)
    variable = dask_client.submit(open_variable, container).result(TIMEOUT_SECONDS)
    deadline = time.monotonic() + 2 * LEASE_SECONDS
    while time.monotonic() < deadline:  # Only the worker renews its leases.
        dask_client.run(renew_leases)
        time.sleep(0.2)
    commit_values(container, [2, 3, 4])
    run_renewals()
    assert count_leases(container) == 0
    assert variable.compute(scheduler="sync").values.tolist() == [1] * 4


def test_variable_that_is_sent_after_a_pause_gets_another_lease(container, short_leases):
    commit_values(container, [1])
    variable = pickle.loads(pickle.dumps(open_variable(container)))
    gc.collect()
    wait_until(lambda: has_lease_and_ordinary_pin(container))
    wait_until(lambda: count_leases(container) == 0)
    pickle.dumps(variable)
    wait_until(lambda: has_lease_and_ordinary_pin(container))
    del variable
    wait_for_no_pins(container)


def test_separate_scheduler_renews_a_lease_while_its_variable_is_published(container):
    def run_scheduler_renewals():
        dask_client.run_on_scheduler(lambda: _lease._renew_leases())
        renew_leases()

    commit_values(container, [1])
    with (
        distributed.SubprocessCluster(
            host="127.0.0.1", n_workers=0, dashboard_address="127.0.0.1:0"
        ) as cluster,
        distributed.Client(cluster) as dask_client,
        pytest.MonkeyPatch.context() as monkeypatch,
    ):
        monkeypatch.setattr(_lease, "_LEASE_SECONDS", 4 * LEASE_SECONDS)
        dask_client.publish_dataset(sst=open_variable(container))
        deadline = time.monotonic() + 5 * LEASE_SECONDS
        while time.monotonic() < deadline:
            run_scheduler_renewals()
            time.sleep(0.5)
        assert len(list_pins(container)) == count_leases(container) == 1
        dask_client.unpublish_dataset("sst")
        wait_until(lambda: run_scheduler_renewals() or not list_pins(container))


@pytest.mark.parametrize("has_worker_exited", [False, True])
def test_lease_of_a_returned_variable_ends_after_its_last_copy(
    container, dask_client, has_worker_exited
):
    commit_values(container, [1])
    dask_client.run(lambda: setattr(_lease, "_LEASE_SECONDS", 4 * LEASE_SECONDS))
    variable = dask_client.submit(open_variable, container).result(TIMEOUT_SECONDS)
    wait_until(lambda: count_leases(container) == 1)
    if has_worker_exited:
        dask_client.cluster.scale(0)
        wait_until(lambda: run_renewals() or not dask_client.nthreads())
    # A new client prunes the pins of processes that have exited.
    commit_values(epochstore.connect().open_container(container.name), [2, 3, 4], overwrite=True)
    assert variable.compute(scheduler="sync").values.tolist() == [1] * 4
    del variable
    wait_until(
        lambda: (
            run_renewals(dask_client)
            or not list_pins(epochstore.connect().open_container(container.name))
        )
    )


@pytest.mark.filterwarnings("ignore:.*use of fork:DeprecationWarning")
@pytest.mark.parametrize("context", ["spawn", "forkserver", "fork"])
def test_dataset_that_a_process_pool_opened_keeps_its_pin(container, context):
    commit_values(container, [1])
    with dask.config.set(
        {"multiprocessing.context": context}, scheduler="processes", num_workers=1
    ):
        dataset = open_multiple(container, parallel=True)
    with dataset:
        # A new client prunes the pins of processes that have exited.
        reopened = epochstore.connect().open_container(container.name)
        commit_values(reopened, [2, 3, 4], overwrite=True)
        # A pin is checked at most once per second, and its process was alive at the first check.
        wait_until(
            lambda: has_lease_and_ordinary_pin(epochstore.connect().open_container(container.name))
        )
        assert dataset["sst"].values.tolist() == [1] * 4
    assert list_pins(container) == []


def test_pool_result_is_pinned_before_it_reaches_an_event_loop(container):
    def open_with_delayed_lease(source):
        acquire_pin = _lease.Lease.acquire_pin
        _lease.Lease.acquire_pin = lambda lease: time.sleep(3) or acquire_pin(lease)
        return xarray.open_dataset(source)

    async def check_pin():
        task = dask.delayed(open_with_delayed_lease)(container)
        with task.compute(scheduler="processes", num_workers=1):
            assert count_leases(container) == 1

    commit_values(container, [1])
    asyncio.run(check_pin())


def test_datasets_that_are_opened_by_name_share_a_client(container):
    commit_values(container, [1])
    datasets = [xarray.open_dataset(container.name, engine="epochstore")]
    descriptor_count = len(os.listdir("/proc/self/fd"))
    commit_values(container, [2])
    datasets += [xarray.open_dataset(container.name, engine="epochstore") for _ in range(50)]
    assert len(os.listdir("/proc/self/fd")) < descriptor_count + 25
    datasets.pop().close()
    assert [dataset["sst"].values[0] for dataset in datasets] == [1] + [2] * 49


def test_task_of_a_process_pool_that_closes_its_copy_keeps_the_lease(container):
    commit_values(container, [1])
    with pickle.loads(pickle.dumps(xarray.open_dataset(container))) as dataset:
        wait_until(lambda: run_renewals() or has_lease_and_ordinary_pin(container))
        dask.delayed(lambda data: pickle.loads(data).close())(pickle.dumps(dataset)).compute(
            scheduler="processes", num_workers=1
        )
        assert count_leases(container) == 1
    assert list_pins(container) == []
