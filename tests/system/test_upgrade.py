"""Upgrades stopped clusters with containers of release 0.2.0.

check_upgrade.py --create-archive wrote the first archive, and continued_cluster.py the second.
"""

import contextlib
import json
import random
import signal
import subprocess
import tarfile
import time
from importlib.metadata import version

import pytest
from check_upgrade import check_filled_cluster, crash_during_start, read_expected
from continued_cluster import COLLIDING_NAMES, FIRST_ARCHIVE, observe_cluster
from coordinator_log import FRAME_HEADER
from harness import EXECUTABLE, run_command, wait_until
from test_released_formats import lock_archived_addresses, run_cluster
from upgrade_model import (
    ATTRIBUTE_NAMES,
    CONTAINER_NAMES,
    DAMAGED_TEXT,
    KEYS,
    OBJECT_NAMES,
    delete_object,
    read_model,
    update_object,
)

import epochstore

UPGRADE = ("upgrade", "--assume-current-log")
CONTINUED_ARCHIVE = FIRST_ARCHIVE.with_name("0.2.0-to-0.8.0.tar.xz")
FIRST_EPOCH = 11  # The old release committed epoch 9, and left epoch 10 open.


@pytest.fixture(name="directory")
def extract_cluster(request, output_directory):
    directory = output_directory / "cluster"
    with lock_archived_addresses("127.83.2.1"):
        with tarfile.open(getattr(request, "param", FIRST_ARCHIVE)) as archive:
            archive.extractall(directory, filter="data")
        yield directory
        run_cli(directory, "cluster", "down")


def run_cli(directory, *arguments, **options):
    return run_command(EXECUTABLE, *arguments, "--config", directory / "cluster.toml", **options)


def list_problem_kinds(directory):
    status = json.loads(run_cli(directory, "cluster", "status", "--json"))
    return [problem["kind"] for problem in status["problem_details"]]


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


def check_names_with_one_old_id_are_independent(directory):
    """Each epoch has its own client, which does not know the other one's names."""
    epochs = [
        open_container(directory, "concurrent")[0].open_epoch(number, independent=True)
        for number in (100, 101)
    ]
    epochs[0].require_key_value(COLLIDING_NAMES[0])["key"] = b"value"
    epochs[1].delete_object(COLLIDING_NAMES[1])
    for epoch in epochs:
        epoch.commit()
    with open_container(directory, "concurrent")[0].acquire_snapshot() as snapshot:
        assert snapshot.open_key_value(COLLIDING_NAMES[0])["key"] == b"value"


def check_old_containers_are_refused(directory):
    with pytest.raises(epochstore.VersionMismatchError, match="`epochstore upgrade`"):
        open_container(directory, "sequential")
    assert "upgrade_required" in list_problem_kinds(directory)


def check_credentials_open_no_other_container(directory):
    client = epochstore.connect(directory / "sequential-writer.toml")
    assert client.list_containers() == ["sequential"]
    with pytest.raises(epochstore.PermissionDeniedError):
        client.open_container("pipelined")


def kill_upgrade(directory, name, epoch_count, delay_seconds):
    command = [EXECUTABLE, *UPGRADE, name, "--config", directory / "cluster.toml"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        for _ in range(epoch_count):
            assert "verified" in process.stdout.readline()
        time.sleep(delay_seconds)
        process.kill()


def test_finalization_raises_the_file_versions_that_release_0_9_checks(directory):
    def read_versions(pattern):
        paths = directory.glob(f"**/{pattern}")
        return {FRAME_HEADER.unpack_from(path.read_bytes())[1] for path in paths}

    with run_cluster(directory):
        pass
    assert (read_versions("MANIFEST-[01]"), read_versions("raft.log")) == ({7}, {1})
    with run_cluster(directory):
        run_cli(directory, "cluster", "finalize-upgrade")
    with run_cluster(directory):  # A start rewrites the first frames.
        pass
    assert (read_versions("MANIFEST-[01]"), read_versions("raft.log")) == ({9}, {9})


@pytest.mark.parametrize("is_finalized", [False, True])
def test_interrupted_upgrade(directory, is_finalized):
    crash_during_start(directory, 0.01, is_after_election=False)
    for delay_seconds in [0, 0.005, 0.1]:
        crash_during_start(directory, delay_seconds, is_after_election=True)
    with run_cluster(directory):
        check_old_containers_are_refused(directory)
        if is_finalized:
            run_cli(directory, "cluster", "finalize-upgrade")
        # Before, within and between the four epochs, and around the replacement.
        for epoch_count, delay_seconds in [(0, 0.02), (1, 0), (1, 0.005), (2, 0.01)]:
            kill_upgrade(directory, "sequential", epoch_count, delay_seconds)
        for name, delay_seconds in zip(CONTAINER_NAMES[1:], [0, 0.001, 0.003], strict=True):
            kill_upgrade(directory, name, 4, delay_seconds)
    with run_cluster(directory):
        run_cli(directory, *UPGRADE)
        assert run_cli(directory, "upgrade") == "rewrote 0 containers\n"
        assert "upgrade_required" not in list_problem_kinds(directory)
        check_filled_cluster(directory)
    with run_cluster(directory):
        check_filled_cluster(directory)
        check_credentials_open_no_other_container(directory)
        check_status_shows_the_version_and_the_aborted_epoch(directory)
        check_random_updates_change_only_the_named_object(directory)
        check_names_with_one_old_id_are_independent(directory)


def test_upgrade_skips_a_container_that_another_command_has_rewritten(directory):
    first_name, *_, last_name = sorted(CONTAINER_NAMES)
    with run_cluster(directory) as client:
        for row in json.loads(run_cli(directory, "snapshot", "list", last_name, "--json")):
            if row["pin"]:  # It would prevent any deletion.
                run_cli(directory, "snapshot", "release", last_name, row["pin"])
        command = [EXECUTABLE, *UPGRADE, "--config", directory / "cluster.toml"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
            assert first_name in process.stdout.readline()
            process.send_signal(signal.SIGSTOP)
            try:
                run_cli(directory, *UPGRADE, last_name)
            finally:
                process.send_signal(signal.SIGCONT)
            process.communicate()
        assert last_name in client.list_containers()
        assert client.open_container(last_name).get_committed_epoch() == 9


def list_differences(expected, actual, path=()):
    if isinstance(expected, dict) and isinstance(actual, dict) and expected.keys() == actual.keys():
        return [
            difference
            for key in expected
            for difference in list_differences(expected[key], actual[key], (*path, key))
        ]
    return [] if expected == actual else [(path, expected, actual)]


@pytest.mark.parametrize("directory", [CONTINUED_ARCHIVE], indirect=True)
def test_every_read_has_the_answer_of_the_previous_release(directory):
    expected = read_expected(directory)
    with run_cluster(directory) as client:
        run_cli(directory, *UPGRADE)
        actual = observe_cluster(client)
    for name in COLLIDING_NAMES:  # Their data was mixed, so it is now lost.
        assert expected["pipelined/101"].pop(name) == "ConflictError"
        reads = actual["pipelined/101"].pop(name)
        assert (reads.pop("attributes"), set(reads.values())) == ("{}", {"DataLostError"})
    for (epoch, name, *key), before, after in list_differences(expected, actual):
        # The manual's one exception: an absent key of an object that has unknown keys.
        assert (before, after) == ("None", "DataLostError"), (epoch, name, key)
        assert epoch.startswith("concurrent") and expected[epoch][name]["listing"] == after


def accept_loss(directory, name):
    """Starts the cluster, and upgrades the container, which needs the acceptance first."""

    def try_command(*arguments):
        command = [EXECUTABLE, *arguments, name, "--config", directory / "cluster.toml"]
        return subprocess.run(command, capture_output=True).returncode == 0

    run_cli(directory, "cluster", "up", "--no-wait")
    wait_until(
        lambda: try_command("loss", "accept") and "data_lost" not in list_problem_kinds(directory)
    )
    run_cli(directory, *UPGRADE, name)
    return epochstore.connect(directory / "cluster.toml").open_container(name)


def test_attributes_report_the_loss_of_an_old_epoch(directory):
    for path in directory.glob("data/*/*-5-4.*"):  # Epoch 4 of the container with id 5.
        path.unlink()
    container = accept_loss(directory, "concurrent")
    with container.acquire_snapshot(epoch=2) as snapshot:
        assert dict(snapshot.attrs)
    with container.acquire_snapshot() as snapshot:
        assert snapshot.epoch == 9
        with pytest.raises(epochstore.DataLostError, match="part of the listing.*loss discard"):
            dict(snapshot.attrs)
    run_cli(directory, "loss", "discard", "concurrent", "--force")
    with container.acquire_snapshot() as snapshot:
        assert dict(snapshot.attrs)
        # The old release re-created only "temperature" after the lost epoch.
        expected = read_expected(directory)["models"]["concurrent"]["9"]["temperature"]
        assert dict(snapshot.open_array("temperature").attrs) == expected["attributes"]
        with pytest.raises(epochstore.DataLostError):
            dict(snapshot.open_array("vvel1").attrs)


def test_attributes_omit_no_name_that_a_lost_epoch_created(directory):
    # The first epoch, since a later one also loses the values of the known names.
    for path in directory.glob("data/*/*-5-1.*"):
        path.unlink()
    container = accept_loss(directory, "concurrent")
    for epoch in (2, 4):
        with (
            container.acquire_snapshot(epoch=epoch) as snapshot,
            pytest.raises(epochstore.DataLostError),
        ):
            dict(snapshot.attrs)


def damage_attribute_values(directory, server_pattern="*", count=-1):
    text = DAMAGED_TEXT.encode()
    for path in directory.glob(f"data/{server_pattern}/*.segment"):
        path.write_bytes(path.read_bytes().replace(text, bytes(len(text)), count))


def count_lost_objects(directory):
    return len(json.loads(run_cli(directory, "loss", "show", "damaged", "--json"))["objects"])


@contextlib.contextmanager
def run_cluster_with_unknown_damage(directory, server_pattern):
    """Damages one of the two values, after the compaction at the first start has read them."""
    with run_cluster(directory):
        wait_until(lambda: not list(directory.glob("data/*/1-1-1.segment")))
    damage_attribute_values(directory, server_pattern, count=1)
    with run_cluster(directory) as client:
        assert list_problem_kinds(directory) == ["upgrade_required"]
        yield client


def test_upgrade_reads_around_damage_that_no_server_has_found(directory):
    with run_cluster_with_unknown_damage(directory, "server-[01]") as client:
        run_cli(directory, *UPGRADE, "damaged")
        with client.open_container("damaged").acquire_snapshot() as snapshot:
            for owner in [snapshot, snapshot.open_key_value("table")]:
                assert dict(owner.attrs) == {"history": DAMAGED_TEXT, "units": "m"}


def test_upgrade_that_finds_a_loss_waits_for_its_acceptance(directory):
    with run_cluster_with_unknown_damage(directory, "*") as client:
        command = [EXECUTABLE, *UPGRADE, "damaged", "--config", directory / "cluster.toml"]
        with subprocess.Popen(command) as upgrade:
            wait_until(lambda: count_lost_objects(directory) > 0)
            with pytest.raises(epochstore.VersionMismatchError):
                client.open_container("damaged")
            upgrade.kill()
        values = []
        with accept_loss(directory, "damaged").acquire_snapshot() as snapshot:
            for owner in [snapshot, snapshot.open_key_value("table")]:
                with contextlib.suppress(epochstore.DataLostError):
                    values.append(owner.attrs["history"])
        assert values == [DAMAGED_TEXT]


def test_upgrade_keeps_damaged_data_lost(directory):
    damage_attribute_values(directory)
    # The servers find the damage at their start, so the cluster may never become healthy.
    run_cli(directory, "cluster", "up", "--no-wait")
    epochstore.connect(directory / "cluster.toml").list_containers()
    wait_until(lambda: count_lost_objects(directory) == 2)
    assert "loss show" in run_cli(directory, *UPGRADE, "damaged", should_succeed=False)
    container = accept_loss(directory, "damaged")
    with container.acquire_snapshot() as snapshot:
        for owner in [snapshot, snapshot.open_key_value("table")]:
            with pytest.raises(epochstore.DataLostError):
                dict(owner.attrs)
    run_cli(directory, "loss", "discard", "damaged", "--force")
    with container.acquire_snapshot() as snapshot:
        assert dict(snapshot.attrs) == {"units": "m"}


def test_full_servers_refuse_the_upgrade_before_it_copies(directory):
    config_path = directory / "cluster.toml"
    config = config_path.read_text()
    config_path.write_text(
        config.replace("[settings]", "[settings]\nserver_capacity_bytes = 65536")
    )
    with run_cluster(directory) as client:
        assert "its copy needs about" in run_cli(directory, *UPGRADE, should_succeed=False)
        assert client.list_containers() == sorted([*CONTAINER_NAMES, "damaged"])
    config_path.write_text(config)
    with run_cluster(directory):
        run_cli(directory, *UPGRADE)
        check_filled_cluster(directory)


def test_older_epochs_need_a_statement_about_restored_backups(directory):
    with run_cluster(directory) as client:
        assert "--assume-current-log" in run_cli(directory, "upgrade", should_succeed=False)
        assert client.list_containers() == sorted([*CONTAINER_NAMES, "damaged"])
        check_old_containers_are_refused(directory)
