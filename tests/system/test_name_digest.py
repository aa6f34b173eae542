"""Listings and lookups after a loss that the name digest proves to hide no object."""

import tarfile

import numpy as np
import pytest
from harness import EXECUTABLE, run_command, run_without_logs
from test_losses import lose_epoch
from test_lost_names import delete_objects, fill_log
from test_released_formats import ARCHIVES, lock_archived_addresses, run_cluster

import epochstore


def open_container():
    return epochstore.connect().open_container("ocean")


def open_next_epoch():
    container = open_container()
    return container.open_epoch(container.get_next_epoch(), independent=True)


def list_names(**options):
    with open_container().acquire_snapshot() as snapshot:
        return [entry.name for entry in snapshot.list_objects(**options)]


def lose_and_rewrite_log(directory, created_names=()):
    """Loses an epoch in every group, and then replaces the only object that it has updated."""
    with lose_epoch(directory, open_container().get_next_epoch()), open_next_epoch() as epoch:
        fill_log(epoch)
        for name in created_names:
            epoch.require_key_value(name)
    with open_next_epoch() as epoch:
        epoch.delete_object("log")
        fill_log(epoch)


def delete_lost_definitions(names):
    """The lost epoch could have changed any definition, so each fails the listing until then."""
    with pytest.raises(epochstore.DataLostError):
        list_names()
    with open_next_epoch() as epoch:
        delete_objects(epoch, names)


def check_name_is_lost(name):
    with pytest.raises(epochstore.DataLostError):
        list_names()
    with open_container().acquire_snapshot() as snapshot, pytest.raises(epochstore.DataLostError):
        snapshot.open_key_value(name)


@pytest.mark.parametrize("agent", ["off", "on"])
def test_names_stay_exact_after_a_loss_that_hides_none(ocean, output_directory, monkeypatch, agent):
    monkeypatch.setenv("EPOCHSTORE_AGENT", agent)
    with open_next_epoch() as epoch:
        fill_log(epoch)
    lose_and_rewrite_log(output_directory)
    assert list_names() == ["log"]

    names = [f"field-{index:04}" for index in range(1500)]  # More than one page.
    with open_next_epoch() as epoch:
        epoch.delete_object("absent")
        for name in names:
            epoch.require_array(name, (4,), np.int8, chunk_shape=(1,))[0] = 1
    with open_next_epoch() as epoch:
        epoch.delete_object(names.pop(0))
    assert list_names() == [*names, "log"]
    assert list_names(prefix="field-001") == names[9:19]
    with open_container().acquire_snapshot() as snapshot:
        for name in names[:32]:
            array = snapshot.open_array(name)
            assert (array[...].tolist(), dict(array.attrs)) == ([1, 0, 0, 0], {})
        with pytest.raises(epochstore.NotFoundError):
            snapshot.open_array("unknown")


def test_listing_resumes_once_the_hidden_names_are_declared_again(ocean, output_directory):
    ocean.open_epoch(1).commit()
    lose_and_rewrite_log(output_directory, ["hidden"])
    check_name_is_lost("hidden")
    with open_next_epoch() as epoch:
        epoch.require_key_value("hidden")
    assert list_names() == ["hidden", "log"]
    with open_container().acquire_snapshot() as snapshot, pytest.raises(epochstore.DataLostError):
        list(snapshot.open_key_value("hidden"))


def test_second_loss_of_a_name_that_the_digest_lacks_is_reported(ocean, output_directory):
    ocean.open_epoch(1).commit()
    with lose_epoch(output_directory, 2), ocean.open_epoch(2) as epoch:
        fill_log(epoch)
    # The seal assumes that the first loss hides `new`, so the sum does not change.
    lose_and_rewrite_log(output_directory, ["new"])
    check_name_is_lost("new")


def test_discard_resets_the_digest(ocean, output_directory):
    ocean.open_epoch(1).commit()
    lose_and_rewrite_log(output_directory, ["hidden"])
    run_command(EXECUTABLE, "put", "ocean", "log", "step", "20", "--replace", "--epoch", 20)
    run_command(EXECUTABLE, "loss", "discard", "ocean", "--force")
    run_command(EXECUTABLE, "put", "ocean", "new", "key", "value")
    lose_and_rewrite_log(output_directory)
    delete_lost_definitions(["new"])
    assert list_names() == ["log"]


@lock_archived_addresses("127.83.1.1")
def test_upgraded_container_keeps_its_digest_through_a_log_rebuild(output_directory, monkeypatch):
    directory = output_directory / "cluster"
    with tarfile.open(next(path for path in ARCHIVES if path.name == "0.8.0.tar.xz")) as archive:
        archive.extractall(directory, filter="data")
    monkeypatch.setenv("EPOCHSTORE_CONFIG", str(directory / "cluster.toml"))
    with run_cluster(directory):
        run_command(EXECUTABLE, "put", "ocean", "log", "step", "1")
        run_command(EXECUTABLE, "put", "ocean", "new", "key", "value")
    with run_without_logs(directory):
        run_command(EXECUTABLE, "cluster", "rebuild-log", "--directory", directory)
    with run_cluster(directory):
        lose_and_rewrite_log(output_directory)
        delete_lost_definitions(["field", "new", "series", "table"])
        assert list_names() == ["log"]
