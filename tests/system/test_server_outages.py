"""Running clients while all servers are down, or come back at each other's addresses."""

import contextlib
import re
import signal
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor, wait

import numpy as np
import pytest
import xarray
from copy_support import run_cli
from harness import (
    EXECUTABLE,
    TIMEOUT_SECONDS,
    make_python_command,
    pause_nodes,
    run_command,
    start_cluster,
    start_process,
    wait_until,
)

import epochstore
from epochstore.dataset import write_dataset


def test_updates_of_an_aborted_checkpoint_need_no_server(ocean):
    container = epochstore.connect(unreachable_timeout=5).open_container(ocean.name)
    with container.start_checkpointer() as checkpointer:
        with checkpointer.open_checkpoint() as epoch:
            for name in "temperature", "salinity", "ice":
                epoch.require_array(name, 4)[:] = 1
        assert not checkpointer.wait_for_checkpoint().is_aborted
        epoch = checkpointer.open_checkpoint()
        run_cli("epoch", "abort", container.name, epoch.number)
        with pause_nodes("server"), epoch:
            epoch.require_key_value("notes")["key"] = b"value"
            epoch.require_array("temperature", 4)[:] = 2
            assert epoch.open_array("salinity").shape == (4,)
            epoch.open_array("ice").attrs["step"] = 2
            epoch.delete_object("unknown")
        assert checkpointer.wait_for_checkpoint().is_aborted
    assert ocean.acquire_snapshot().open_array("temperature")[:].tolist() == [1] * 4


@pytest.mark.parametrize("is_aborted", [False, True])
def test_dataset_of_a_checkpoint_succeeds_without_servers(ocean, is_aborted):
    times = ("time", [0.0, 1.0], {"units": "days since 2000-01-01"})
    dataset = xarray.Dataset({"sst": ("time", [1.0, 2.0])}, {"time": times})
    write_dataset(ocean, dataset)
    container = epochstore.connect(unreachable_timeout=5).open_container(ocean.name)
    with container.start_checkpointer() as checkpointer:
        epoch = checkpointer.open_checkpoint()
        if is_aborted:
            run_cli("epoch", "abort", container.name, epoch.number)
        with pause_nodes("server"), epoch:
            write_dataset(epoch, dataset)
        assert checkpointer.wait_for_checkpoint().is_aborted


@pytest.mark.parametrize("method", ["require_array", "open_array"])
def test_lookup_that_times_out_aborts_the_checkpoint(ocean, method):
    container = epochstore.connect(unreachable_timeout=5).open_container(ocean.name)
    with container.start_checkpointer() as checkpointer:
        with checkpointer.open_checkpoint() as epoch:
            epoch.require_array("temperature", 100, chunk_shape=(10,))[:] = 1
        with checkpointer.open_checkpoint() as epoch:  # Its abort clears the catalog cache.
            run_cli("epoch", "abort", container.name, epoch.number)
        assert checkpointer.wait_for_checkpoint().is_aborted
        epoch = checkpointer.open_checkpoint()
        with pause_nodes("server"), epoch:
            shape_arguments = [100] if method == "require_array" else []
            array = getattr(epoch, method)("temperature", *shape_arguments)
            assert array.chunk_shape == (10,)
            array[:] = 2
        assert checkpointer.wait_for_checkpoint().is_aborted
        with checkpointer.open_checkpoint() as epoch:
            epoch.require_array("temperature", 100)[:] = 3
        assert not checkpointer.wait_for_checkpoint().is_aborted


def test_checkpoint_opens_its_own_array_without_servers_after_a_catalog_change(ocean):
    container = epochstore.connect(unreachable_timeout=5).open_container(ocean.name)
    with container.start_checkpointer() as checkpointer:
        for name in "mean", "variance", "other":
            with checkpointer.open_checkpoint() as epoch:
                epoch.require_array(name, 4)
        epoch = checkpointer.open_checkpoint()
        with pause_nodes("server"), epoch:
            assert [epoch.open_array(name).shape for name in ("mean", "variance")] == [(4,)] * 2
        assert checkpointer.wait_for_checkpoint().is_aborted


def test_aborted_checkpoint_awaits_no_name_beyond_the_first_catalog_page(ocean):
    container = epochstore.connect(unreachable_timeout=30).open_container(ocean.name)
    with container.start_checkpointer() as checkpointer:
        with checkpointer.open_checkpoint() as epoch:  # A first checkpoint would list all pages.
            for index in range(8200):
                epoch.require_key_value(f"a{index}")
        epoch = checkpointer.open_checkpoint()
        for index in range(4):  # The fourth lookup lists the first page.
            epoch.require_array(f"b{index}", 4)
        run_cli("epoch", "abort", container.name, epoch.number)
        wait_until(epoch._handle.is_discarding_updates)
        with pause_nodes("server"), epoch:
            start_time = time.monotonic()
            epoch.require_array("c", 4)
            assert time.monotonic() - start_time < 25
        assert checkpointer.wait_for_checkpoint().is_aborted


@pytest.mark.parametrize("object_count, is_first", [(0, True), (8200, True), (8200, False)])
def test_checkpoint_opens_an_unused_array_without_servers(ocean, object_count, is_first):
    with ocean.open_epoch(ocean.get_next_epoch()) as epoch:
        for index in range(object_count):
            epoch.require_key_value(f"a{index}")
        epoch.require_array("unknown", 4)
    container = epochstore.connect(unreachable_timeout=5).open_container(ocean.name)
    with container.start_checkpointer() as checkpointer:
        epoch = checkpointer.open_checkpoint()
        if not is_first:
            with epoch:
                epoch.require_key_value("b")
            epoch = checkpointer.open_checkpoint()
            for index in range(4):  # The fourth lookup replaces the listing with a first page.
                epoch.require_key_value(f"c{index}")
        with pause_nodes("server"), epoch:
            assert epoch.open_array("unknown").shape == (4,)
        checkpointer.wait_for_checkpoint()


@pytest.mark.parametrize("stored_names", [[], ["stored"]])
def test_checkpoint_lists_its_objects_without_servers(ocean, stored_names):
    for name in stored_names:
        with ocean.open_epoch(ocean.get_next_epoch()) as epoch:
            epoch.require_array(name, 4)
    container = epochstore.connect(unreachable_timeout=5).open_container(ocean.name)
    with container.start_checkpointer() as checkpointer:
        with checkpointer.open_checkpoint() as epoch:
            epoch.require_array("committed", 4)
        epoch = checkpointer.open_checkpoint()
        epoch.require_array("own", 4)
        with pause_nodes("server"), epoch:
            names = [name for name, _ in epoch._handle.list_arrays()]  # Epoch::list_objects()
        assert names == ["committed", "own", *stored_names]
        assert checkpointer.wait_for_checkpoint().is_aborted


def call_during_outage(function):
    """Resumes the servers only after several timeouts of `function`."""
    with ThreadPoolExecutor(1) as executor:
        with pause_nodes("server"):
            future = executor.submit(function)
            wait([future], timeout=12)
        return future.result()


def test_first_checkpoint_opens_an_array_if_the_outage_precedes_its_listing(ocean):
    with ocean.open_epoch(ocean.get_next_epoch()) as epoch:
        epoch.require_array("unknown", 4)
    container = epochstore.connect(unreachable_timeout=3).open_container(ocean.name)
    with container.start_checkpointer() as checkpointer:

        def get_shape():
            with checkpointer.open_checkpoint() as epoch:
                return epoch.open_array("unknown").shape

        assert call_during_outage(get_shape) == (4,)
        assert checkpointer.wait_for_checkpoint().is_aborted


def test_wait_for_an_unknown_array_ends_without_coordinators(ocean):
    with ocean.open_epoch(ocean.get_next_epoch()) as epoch:
        epoch.require_array("unknown", 4)
    container = epochstore.connect(unreachable_timeout=3).open_container(ocean.name)
    with container.start_checkpointer() as checkpointer, pause_nodes("server"):
        epoch = checkpointer.open_checkpoint()
        with epoch, pause_nodes("coordinator"), pytest.raises(epochstore.TimeoutError):
            epoch.open_array("unknown")
        assert checkpointer.wait_for_checkpoint().is_aborted


def test_aborted_checkpoint_reports_no_guessed_spec(ocean):
    with ocean.open_epoch(ocean.get_next_epoch()) as epoch:
        epoch.require_array("masked", 100, chunk_shape=(10,), fill_value=-999.0)
    container = epochstore.connect(unreachable_timeout=3).open_container(ocean.name)
    with container.start_checkpointer() as checkpointer:

        def get_spec():
            with checkpointer.open_checkpoint() as epoch:
                array = epoch.require_array("masked", 100)
                return array.chunk_shape, array.fill_value

        assert call_during_outage(get_spec) == ((10,), -999)
        assert checkpointer.wait_for_checkpoint().is_aborted


def test_array_with_an_assumed_spec_does_not_stop_the_model(ocean):
    with ocean.open_epoch(ocean.get_next_epoch()) as epoch:
        epoch.require_array("masked", 100, chunk_shape=(10,), fill_value=-999.0)
    container = epochstore.connect(unreachable_timeout=3).open_container(ocean.name)
    with container.start_checkpointer() as checkpointer:

        def write_checkpoint():
            with checkpointer.open_checkpoint() as epoch:
                array = epoch.require_array("masked", 100, chunk_shape=(10,))
                epoch.open_array("masked")[:] = 1
            return array.chunk_shape, array.fill_value

        with ThreadPoolExecutor(1) as executor, pause_nodes("server"):
            assert executor.submit(write_checkpoint).result(60) == ((10,), None)
        assert checkpointer.wait_for_checkpoint().is_aborted


@pytest.mark.parametrize("has_outage", [False, True])
@pytest.mark.parametrize("is_cached", [False, True])
def test_consecutive_aborted_checkpoints_accept_the_stored_spec(ocean, is_cached, has_outage):
    with ocean.start_checkpointer() as checkpointer, checkpointer.open_checkpoint() as epoch:
        epoch.require_array("masked", 100, chunk_shape=(10,), fill_value=-999.0)
    container = epochstore.connect().open_container(ocean.name)
    with container.start_checkpointer() as checkpointer:
        if is_cached:
            with checkpointer.open_restart() as snapshot:
                snapshot.open_array("masked")
        for _ in range(2):
            epoch = checkpointer.open_checkpoint()
            run_cli("epoch", "abort", container.name, epoch.number)
            wait_until(epoch._handle.is_discarding_updates)
            with pause_nodes("server") if has_outage else contextlib.nullcontext(), epoch:
                array = epoch.require_array("masked", 100)
                array[:] = np.ma.masked_less(np.arange(100.0), 10)
                assert (has_outage and not is_cached) or array.chunk_shape == (10,)
                assert epoch.require_array("masked", 100, chunk_shape=(10,)).chunk_shape == (10,)
            assert checkpointer.wait_for_checkpoint().is_aborted


def test_timeout_of_a_command_names_the_servers_as_a_cause(ocean):
    ocean.open_epoch(1).commit()
    with pause_nodes("server"):
        arguments = ("snapshot", "create", ocean.name, "spinup")
        assert "waiting for servers" in run_command(EXECUTABLE, *arguments, should_succeed=False)


def test_client_skips_a_server_at_the_address_of_a_coordinator(output_directory):
    with start_cluster(output_directory, coordinator_count=3) as config_path:
        config = tomllib.loads(config_path.read_text())
        epochstore.connect(config_path).create_container("ocean")
        stale_config = config_path.read_text()
        for coordinator, server in zip(
            config["coordinators"][:-1], config["servers"], strict=False
        ):
            first, second = (node["address"] for node in (coordinator, server))
            stale_config = first.join(
                part.replace(first, second) for part in stale_config.split(second)
            )
        assert stale_config != config_path.read_text()
        stale_path = config_path.with_name("stale.toml")
        stale_path.write_text(stale_config)
        for _ in range(10):  # Each client starts with a random coordinator.
            assert epochstore.connect(stale_path).list_containers() == ["ocean"]


def test_reader_follows_servers_that_swapped_addresses(output_directory, monkeypatch):
    source = """
        client = epochstore.connect(unreachable_timeout=60)
        array = client.open_container(container.name).acquire_snapshot().open_array("state")
        print(array[:].sum(), flush=True)
        input()
        print(array[:].sum())
    """
    with start_cluster(output_directory, server_count=6) as config_path:
        monkeypatch.setenv("EPOCHSTORE_CONFIG", str(config_path))
        monkeypatch.setenv("EPOCHSTORE_AGENT", "off")
        container = epochstore.connect().create_container("ocean")
        with container.open_epoch(1) as epoch:
            epoch.require_array("state", 200, "i4", chunk_shape=(1,))[:] = 1
        config = config_path.read_text()
        addresses = [server["address"] for server in tomllib.loads(config)["servers"]]

        def move_servers(new_addresses):
            replacements = dict(zip(addresses, new_addresses, strict=True))
            run_command(EXECUTABLE, "cluster", "down", "--directory", output_directory)
            pattern = "|".join(map(re.escape, addresses))
            config_path.write_text(re.sub(pattern, lambda match: replacements[match[0]], config))
            run_command(EXECUTABLE, "cluster", "up", "--directory", output_directory)

        with start_process(*make_python_command(container, source)) as reader:
            assert reader.stdout.readline() == "200\n"
            reader.send_signal(signal.SIGSTOP)
            move_servers([address.replace("127.0.0.1", "127.0.0.2") for address in addresses])
            move_servers(addresses[3:] + addresses[:3])
            with pause_nodes("coordinator"):
                reader.send_signal(signal.SIGCONT)
                print(file=reader.stdin, flush=True)
                time.sleep(1)  # The reader connects to the addresses of its stale map.
            output, error = reader.communicate(timeout=TIMEOUT_SECONDS)
        assert output == "200\n", error


def test_add_files_waits_for_absent_coordinators_at_most_once(container, output_directory):
    for index in range(6):
        (output_directory / str(index)).mkdir()
        (output_directory / f"{index}/tile").write_text("state")
    target = epochstore.connect(unreachable_timeout=2).open_container(container.name)
    epoch = target.open_epoch(1, run_id="job", rank=0, writer_count=2)
    with pause_nodes("coordinator"), contextlib.suppress(epochstore.TimeoutError):
        start_time = time.monotonic()
        epoch.add_files(output_directory)
    seconds = time.monotonic() - start_time
    with contextlib.suppress(epochstore.TimeoutError):
        epoch.abort()
    assert seconds < 6
