"""Upgrades a stopped cluster of release 0.2.0, which check_upgrade.py --create-archive wrote."""

import copy
import json
import random
import shutil
import subprocess
import tarfile
from importlib.metadata import version
from pathlib import Path

import pytest
from check_upgrade import check_filled_cluster, crash_during_start, read_expected
from harness import EXECUTABLE, run_command, wait_until
from test_released_formats import lock_archived_addresses, run_cluster
from upgrade_model import (
    ATTRIBUTE_NAMES,
    DAMAGED_TEXT,
    KEY_VALUE_NAMES,
    KEYS,
    OBJECT_NAMES,
    delete_object,
    put_values,
    read_model,
    require_object,
    update_object,
)

import epochstore

ARCHIVE = Path(__file__).parent / "released_formats/upgrade/0.2.0.tar.xz"
FIRST_EPOCH = 11  # The old release committed epoch 9, and left epoch 10 open.

# These have the same XXH3 hash, and so the same data id in an upgraded container.
COLLIDING_NAMES = [
    f"{'x' * 136}{first}xxx222@{'x' * 120}{second}xxxI~'~{'x' * 128}"
    for first, second in ["01", "10"]
]


def open_container(directory, name):
    """Returns the container, through a new client, and the model of its last epoch."""
    container = epochstore.connect(directory / f"{name}-writer.toml").open_container(name)
    return container, read_expected(directory)["models"][name]["9"]


def check_epoch(container, model, epoch=None):
    with container.acquire_snapshot(epoch=epoch) as snapshot:
        assert read_model(snapshot) == model


def check_status_shows_the_version_and_the_aborted_epoch(directory):
    options = ("--json", "--config", directory / "cluster.toml")
    status = json.loads(run_command(EXECUTABLE, "cluster", "status", *options))
    assert [node["version"] for node in status["nodes"]] == [version("epochstore")] * 6
    epoch = json.loads(run_command(EXECUTABLE, "epoch", "show", "sequential", 10, *options))
    assert epoch["state"] == "aborted" and "upgraded" in epoch["detail"]


def check_random_updates_change_only_the_named_object(directory):
    container, model = open_container(directory, "sequential")
    generator = random.Random(1)
    container.open_epoch(FIRST_EPOCH).abort()
    for number in range(FIRST_EPOCH + 1, FIRST_EPOCH + 30):
        with container.open_epoch(number, overwrite=True) as epoch:
            if generator.random() < 0.5:
                delete_object(epoch, model, generator.choice(OBJECT_NAMES))
            for name in generator.sample(["", *OBJECT_NAMES], 2):
                update_object(epoch, model, name, generator, KEYS + ATTRIBUTE_NAMES)
        check_epoch(container, model)
    for number in [2, 4]:
        check_epoch(
            container, read_expected(directory)["models"]["sequential"][str(number)], number
        )


def check_repeated_migration_does_not_undo_an_earlier_epoch(directory):
    container, model = open_container(directory, "pipelined")
    first, second = (
        container.open_epoch(FIRST_EPOCH + offset, overwrite=True) for offset in range(2)
    )
    generator = random.Random(2)
    delete_object(first, model, "uvel2")
    for name in ["", *OBJECT_NAMES]:
        update_object(first, model, name, generator, KEYS)
    for name in KEY_VALUE_NAMES:
        put_values(first, model, name, dict.fromkeys(ATTRIBUTE_NAMES, "new"))
    for epoch in [first, second]:
        epoch.commit()
        check_epoch(container, model)


def check_another_rank_deletes_objects_in_the_migrating_epoch(directory):
    container, model = open_container(directory, "deleted")
    old_model = copy.deepcopy(model)
    first, second = (
        container.open_epoch(FIRST_EPOCH, run_id="run", rank=rank, writer_count=2, overwrite=True)
        for rank in range(2)
    )
    for name in ["vvel2", "uvel2", "uflux1", "vbt2"]:
        delete_object(second, model, name)
        require_object(second, model, name)
    commit = second.commit_async()
    first.commit()
    commit.result()
    check_epoch(container, model)
    check_epoch(container, old_model, 9)


def check_migrations_of_concurrent_runs_do_not_conflict(directory):
    container, model = open_container(directory, "concurrent")
    other_container, _ = open_container(directory, "concurrent")
    first = container.open_epoch(FIRST_EPOCH, run_id="first", overwrite=True)
    second = other_container.open_epoch(FIRST_EPOCH + 1, run_id="second", overwrite=True)
    generator = random.Random(3)
    update_object(first, model, "uvel1", generator, ATTRIBUTE_NAMES)
    update_object(second, model, "vvel2", generator, KEYS)
    first.commit()
    second.commit()
    check_epoch(container, model)


def open_next_epoch(container):
    return container.open_epoch(container.get_next_epoch(), independent=True)


def read_table(container, name):
    with container.acquire_snapshot() as snapshot:
        return dict(snapshot.open_key_value(name).items())


def check_name_with_the_id_of_an_object_does_not_change_it(directory):
    container, _ = open_container(directory, "pipelined")
    first_name, second_name = COLLIDING_NAMES
    epochs = [container.open_epoch(number, overwrite=True) for number in (100, 101)]
    epochs[0].require_key_value(first_name)["key"] = b"first"
    for index in range(3):  # The same epoch, a dependent one, and one after the commits.
        with epochs[index] if index < len(epochs) else open_next_epoch(container) as epoch:
            with pytest.raises(epochstore.ConflictError, match="same object id"):
                epoch.require_key_value(second_name)
            epoch.delete_object(second_name)
        assert read_table(container, first_name) == {"key": b"first"}
    with open_next_epoch(container) as epoch:
        epoch.delete_object(first_name)
        epoch.require_key_value(second_name)["other"] = b"second"
    assert read_table(container, second_name) == {"other": b"second"}


def check_snapshots_of_one_epoch_list_the_names_once(directory):
    client = epochstore.connect(directory / "sequential-writer.toml")
    container = client.open_container("sequential")
    with open_next_epoch(container) as epoch:
        for index in range(9000):  # More than the first catalog page, which has its own cache.
            epoch.require_key_value(f"table-{index}")
    entry_counts = []
    for _ in range(2):
        read_table(container, "table-0")
        entry_counts.append(client.get_metrics()["client_listed_entries_total"])
    assert entry_counts[0] == entry_counts[1]


def open_overlapping_epochs(directory, first_number):
    """Each epoch has its own client, which does not know the other one's names."""
    return [
        open_container(directory, "concurrent")[0].open_epoch(number, independent=True)
        for number in (first_number, first_number + 1)
    ]


def check_objects_with_one_id_are_unreadable(directory):
    container, _ = open_container(directory, "concurrent")
    epochs = open_overlapping_epochs(directory, 100)
    for epoch, name in zip(epochs, COLLIDING_NAMES, strict=True):
        epoch.require_key_value(name)["key"] = name.encode()
    for epoch in epochs:
        epoch.commit()
    errors = [epochstore.ConflictError, epochstore.DataLostError]
    for name, error in zip(COLLIDING_NAMES, errors, strict=True):
        with pytest.raises(error):
            read_table(container, name)
        with open_next_epoch(container) as epoch:
            epoch.delete_object(name)
    with open_next_epoch(container) as epoch:
        epoch.require_key_value(COLLIDING_NAMES[0])
    assert read_table(container, COLLIDING_NAMES[0]) == {}


def accept_loss(directory, container_name, *verify_arguments, expects_lost_extents=True):
    """Starts the cluster, which becomes healthy only afterwards."""

    def run_step(*arguments):
        command = [EXECUTABLE, *arguments, "--config", directory / "cluster.toml"]
        return subprocess.run(command, capture_output=True, text=True).stdout

    def is_loss_accepted():
        run_step("loss", "accept", container_name)
        counts = json.loads(run_step("verify", container_name, "--json", *verify_arguments) or "{}")
        has_extents = counts.get("data_lost_group_count") or not expects_lost_extents
        return has_extents and counts.get("verified_replica_count") == 12

    run_command(EXECUTABLE, "cluster", "up", "--no-wait", "--directory", directory)
    wait_until(is_loss_accepted)


def check_attributes_report_the_loss_of_an_old_epoch(original_directory):
    directory = shutil.copytree(original_directory, original_directory.with_name("old-loss"))
    options = ("--config", directory / "cluster.toml")
    for path in directory.glob("data/*/*-5-4.*"):  # Epoch 4 of the container with id 5.
        path.unlink()
    try:
        accept_loss(directory, "concurrent", "--epoch=4")
        container = epochstore.connect(directory / "cluster.toml").open_container("concurrent")
        with container.acquire_snapshot(epoch=2) as snapshot:
            assert dict(snapshot.attrs)
        with container.acquire_snapshot() as snapshot:
            assert snapshot.epoch == 9
            with pytest.raises(epochstore.DataLostError, match="part of the listing.*loss discard"):
                dict(snapshot.attrs)
        run_command(EXECUTABLE, "loss", "discard", "concurrent", "--force", *options)
        with container.acquire_snapshot() as snapshot:
            assert dict(snapshot.attrs)
            # The old release re-created only "temperature" after the lost epoch.
            expected = read_expected(directory)["models"]["concurrent"]["9"]["temperature"]
            assert dict(snapshot.open_array("temperature").attrs) == expected["attributes"]
            with pytest.raises(epochstore.DataLostError, match="some attributes are lost"):
                dict(snapshot.open_array("vvel1").attrs)
    finally:
        run_command(EXECUTABLE, "cluster", "down", "--directory", directory)


def migrate_lost_attributes(directory):
    options = ("--config", directory / "cluster.toml")
    run_command(EXECUTABLE, "verify", "damaged", *options, should_succeed=False)
    container = epochstore.connect(directory / "cluster.toml").open_container("damaged")

    def list_problem_kinds():
        status = json.loads(run_command(EXECUTABLE, "cluster", "status", "--json", *options))
        return [problem["kind"] for problem in status["problem_details"]]

    def count_lost_objects():
        loss = json.loads(run_command(EXECUTABLE, "loss", "show", "damaged", "--json", *options))
        return len(loss["objects"])

    wait_until(lambda: "data_lost" in list_problem_kinds() and count_lost_objects() == 2)
    run_command(EXECUTABLE, "loss", "accept", "damaged", *options)
    run_command(EXECUTABLE, "put", "damaged", "log", "step", 2, "--epoch", 2, *options)
    return container


def check_discard_deletes_a_lost_migrated_attribute(directory):
    container = migrate_lost_attributes(directory)
    run_command(
        EXECUTABLE, "loss", "discard", "damaged", "--force", "--config", directory / "cluster.toml"
    )
    with container.acquire_snapshot() as snapshot:
        assert dict(snapshot.attrs) == {"units": "m"}


def check_lost_attributes_do_not_prevent_the_migration(directory):
    container = migrate_lost_attributes(directory)
    with container.acquire_snapshot() as snapshot:
        for owner in [snapshot, snapshot.open_key_value("table")]:
            with pytest.raises(epochstore.DataLostError):
                dict(owner.attrs)
    with container.open_epoch(3, overwrite=True) as epoch:
        epoch.attrs["history"] = "new"
        epoch.delete_object("table")
        epoch.require_key_value("table")
    with container.acquire_snapshot() as snapshot:
        assert dict(snapshot.attrs) == {"history": "new", "units": "m"}
        assert dict(snapshot.open_key_value("table").attrs) == {}


def check_verify_succeeds_after_the_migration_is_lost(original_directory):
    directory = shutil.copytree(original_directory, original_directory.with_name("lost"))
    options = ("--config", directory / "cluster.toml")
    with run_cluster(directory) as client:
        client.open_container("damaged").open_epoch(2).commit()
    for path in list(directory.glob("data/server-*")):
        shutil.rmtree(path)
        shutil.copytree(original_directory / "data" / path.name, path)

    try:
        accept_loss(directory, "damaged")
        run_command(
            EXECUTABLE, "container", "rollback", "damaged", "--epoch=1", "--force", *options
        )
        run_command(EXECUTABLE, "verify", "damaged", *options)
    finally:
        run_command(EXECUTABLE, "cluster", "down", "--directory", directory)


def check_full_servers_admit_the_migration_and_deletions(original_directory):
    directory = shutil.copytree(original_directory, original_directory.with_name("full"))
    with run_cluster(directory) as client:
        with client.create_container("filler").open_epoch(1) as epoch:
            table = epoch.require_key_value("table")
            table.update((str(key), random.randbytes(100_000)) for key in range(200))
        run_command(EXECUTABLE, "verify", "filler", "--config", directory / "cluster.toml")
    # Leaves three quarters of the reserve, which is an eighth of the capacity.
    used_bytes = min(
        sum(path.stat().st_size for path in server_directory.glob("*.segment"))
        for server_directory in directory.glob("data/server-*")
    )
    config_path = directory / "cluster.toml"
    settings = f"[settings]\nserver_capacity_bytes = {used_bytes * 32 // 29}"
    config_path.write_text(config_path.read_text().replace("[settings]", settings))
    with run_cluster(directory) as client:
        container = client.open_container("damaged")
        with container.open_epoch(2, overwrite=True) as epoch:
            del epoch.attrs["history"], epoch.require_key_value("table").attrs["units"]
        updates = [
            lambda epoch: epoch.attrs.update({"history": "new"}),
            lambda epoch: epoch.require_key_value("table").update({"key": b"\0"}),
            lambda epoch: epoch.require_key_value("new"),
        ]
        for number, update in enumerate(updates, 3):
            with (
                pytest.raises(epochstore.EpochAbortedError, match="no.space"),
                container.open_epoch(number, overwrite=True) as epoch,
            ):
                update(epoch)
        with container.acquire_snapshot() as snapshot:
            assert dict(snapshot.attrs) == {"units": "m"}
            assert dict(snapshot.open_key_value("table").attrs) == {"history": DAMAGED_TEXT}


@pytest.fixture(name="directory")
def extract_cluster(output_directory):
    with lock_archived_addresses("127.83.2.1"):
        with tarfile.open(ARCHIVE) as archive:
            archive.extractall(output_directory / "cluster", filter="data")
        yield output_directory / "cluster"


@pytest.mark.xfail(
    strict=True, raises=KeyError, reason="journal/bugs/upgrades/constructed-names-share-an-id.md"
)
def test_deletion_spares_a_colliding_name_of_an_overlapping_epoch(directory):
    with run_cluster(directory) as client:
        first, second = open_overlapping_epochs(directory, FIRST_EPOCH)
        first.require_key_value(COLLIDING_NAMES[0])["key"] = b"value"
        second.delete_object(COLLIDING_NAMES[1])
        first.commit()
        second.commit()
        assert read_table(client.open_container("concurrent"), COLLIDING_NAMES[0])["key"]


def test_attributes_omit_no_name_that_a_lost_epoch_created(directory):
    # The first epoch, since a later one also loses the values of the known names.
    for path in directory.glob("data/*/*-5-1.*"):
        path.unlink()
    try:
        accept_loss(directory, "concurrent", "--epoch=2", expects_lost_extents=False)
        container = epochstore.connect(directory / "cluster.toml").open_container("concurrent")
        for epoch in (2, 4):
            with (
                container.acquire_snapshot(epoch=epoch) as snapshot,
                pytest.raises(epochstore.DataLostError),
            ):
                dict(snapshot.attrs)
    finally:
        run_command(EXECUTABLE, "cluster", "down", "--directory", directory)


def test_interrupted_upgrade(directory, output_directory):
    check_attributes_report_the_loss_of_an_old_epoch(directory)
    crash_during_start(directory, 0.01, is_after_election=False)
    for delay_seconds in [0, 0.005, 0.1]:
        crash_during_start(directory, delay_seconds, is_after_election=True)
    with run_cluster(directory):
        check_filled_cluster(directory)
        check_status_shows_the_version_and_the_aborted_epoch(directory)
        check_random_updates_change_only_the_named_object(directory)
        check_repeated_migration_does_not_undo_an_earlier_epoch(directory)
        check_another_rank_deletes_objects_in_the_migrating_epoch(directory)
        check_migrations_of_concurrent_runs_do_not_conflict(directory)
        check_name_with_the_id_of_an_object_does_not_change_it(directory)
        check_objects_with_one_id_are_unreadable(directory)
        check_snapshots_of_one_epoch_list_the_names_once(directory)

    check_verify_succeeds_after_the_migration_is_lost(directory)
    check_full_servers_admit_the_migration_and_deletions(directory)
    for path in directory.glob("data/*/*.segment"):
        path.write_bytes(path.read_bytes().replace(DAMAGED_TEXT.encode(), bytes(len(DAMAGED_TEXT))))
    copy_directory = shutil.copytree(directory, output_directory / "copy")
    with run_cluster(directory):
        check_lost_attributes_do_not_prevent_the_migration(directory)
    with run_cluster(copy_directory):
        check_discard_deletes_a_lost_migrated_attribute(copy_directory)
