"""Opens clusters that SIGKILL stopped under a release, whose logs must be replayed.

Each archive holds what that release reports for a copy of it; see create_killed_clusters.py.
Never change an existing archive.
"""

import contextlib
import json
import re
import shutil
import signal
import time
from pathlib import Path

import pytest
from check_upgrade import start_nodes, wait_for_message
from harness import EXECUTABLE, run_command, wait_until
from killed_cluster import describe_state, extract_archive, list_differences, probe_state
from test_released_formats import run_cluster

import epochstore

ARCHIVE_DIRECTORY = Path(__file__).parent / "released_formats/killed"
ARCHIVES = sorted(ARCHIVE_DIRECTORY.glob("*.tar.xz"))
COORDINATORS = [f"coordinator-{index}" for index in range(3)]
# With 1, coordinators also save the old state; with the other, they keep the release's snapshot.
with_snapshot_entry_counts = pytest.mark.parametrize("snapshot_entry_count", [1, 1_000_000])


@contextlib.contextmanager
def extract_cluster(name, directory, snapshot_entry_count):
    with extract_archive(ARCHIVE_DIRECTORY / f"0.8.0-{name}.tar.xz", directory):
        config = directory / "cluster.toml"
        text = re.sub(r"(?<=entry_count = )\d+", str(snapshot_entry_count), config.read_text())
        config.write_text(text)
        yield


def check_state(directory, client, should_probe=False):
    expected = json.loads((directory / "expected.json").read_text())
    assert list_differences(describe_state(directory, client), expected["state"]) == []
    if should_probe:
        assert list_differences(probe_state(directory, client), expected["outcomes"]) == []


def check_restart(directory, should_probe=False):
    with run_cluster(directory) as client:
        check_state(directory, client, should_probe)


def replace_disks(directory, names, source_name=None):
    """Gives the nodes their disks in the copy `source_name`, or else empty ones."""
    for name in names:
        shutil.rmtree(directory / "data" / name)
        if source_name:
            shutil.copytree(directory / source_name / name, directory / "data" / name)


def test_an_archive_exists():
    assert ARCHIVES


@pytest.mark.parametrize("archive_path", ARCHIVES, ids=lambda path: path.name)
def test_killed_cluster_opens_whole(archive_path, output_directory):
    with extract_archive(archive_path, output_directory):
        check_restart(output_directory)
        check_restart(output_directory, should_probe=True)  # It reads what the first start stored.


@pytest.mark.parametrize("name", ["early-history", "late-history"], ids=["snapshot", "tail"])
def test_updates_of_the_release_still_conflict(name, output_directory):
    def update_item(container, update, **options):
        with container.open_epoch(container.get_next_epoch(), **options) as epoch:
            update(epoch)

    # Epoch 12 has updated each of these items.
    updates = [
        lambda epoch: epoch.require_key_value("table").update({"hot": b""}),
        lambda epoch: epoch.open_array("series").clear(),
        lambda epoch: epoch.open_array("field").attrs.__setitem__("step", 0),
        lambda epoch: epoch.attrs.__setitem__("title", ""),
    ]
    with (
        extract_cluster("long-tails", output_directory, 16),
        run_cluster(output_directory) as client,
    ):
        container = client.open_container(name)
        for update in updates:
            with pytest.raises(epochstore.EpochAbortedError, match="conflict"):
                update_item(container, update, read_epoch=11)
        update_item(container, lambda epoch: epoch.attrs.__setitem__("new", 1), read_epoch=11)
        update_item(container, updates[0], run_id="history")  # The run of epoch 12.
        for update in updates[1:]:
            update_item(container, update, read_epoch=12)


@with_snapshot_entry_counts
@pytest.mark.parametrize("message", ["upgrading the log", "gained leadership"])
def test_upgrade_survives_crashes(message, snapshot_entry_count, output_directory):
    with extract_cluster("long-tails", output_directory, snapshot_entry_count):
        for awaited_message in ["recovered at log index", message]:
            with (
                start_nodes(output_directory, "server"),
                start_nodes(output_directory, "coordinator") as coordinators,
            ):
                wait_for_message(coordinators, awaited_message).kill()
        check_restart(output_directory, should_probe=True)


@with_snapshot_entry_counts
def test_upgrade_survives_a_paused_leader(snapshot_entry_count, output_directory):
    with (
        extract_cluster("short-tails", output_directory, snapshot_entry_count),
        start_nodes(output_directory, "server"),
        start_nodes(output_directory, "coordinator") as coordinators,
    ):
        leader = wait_for_message(coordinators, "upgrading the log")
        leader.send_signal(signal.SIGSTOP)
        wait_for_message([other for other in coordinators if other != leader], "gained leadership")
        leader.send_signal(signal.SIGCONT)
        check_restart(output_directory, should_probe=True)


@with_snapshot_entry_counts
@pytest.mark.parametrize("source_name", ["backup", None], ids=["old", "empty"])
def test_coordinator_returns_after_the_upgrade(source_name, snapshot_entry_count, output_directory):
    with extract_cluster("rebuilt-log", output_directory, snapshot_entry_count):
        shutil.copytree(output_directory / "data", output_directory / "backup")
        check_restart(output_directory)
        replace_disks(output_directory, COORDINATORS[:1], source_name)  # It has the shortest log.
        check_restart(output_directory)
        # Only what it has received from its peers remains.
        replace_disks(output_directory, COORDINATORS[1:])
        check_restart(output_directory, should_probe=True)


def run_on_stale_log(directory):
    """Runs the cluster until it reports `log_stale`, and its servers have had time to record."""
    status = EXECUTABLE, "cluster", "status", "--json", "--directory", directory
    with start_nodes(directory, "server"), start_nodes(directory, "coordinator"):
        wait_until(lambda: "log_stale" in run_command(*status))
        time.sleep(3)


def test_backup_from_before_the_upgrade_is_refused(output_directory):
    with extract_cluster("short-tails", output_directory, 16):
        shutil.copytree(output_directory / "data", output_directory / "backup")
        check_restart(output_directory)
        shutil.copytree(output_directory / "data", output_directory / "current")
        replace_disks(output_directory, COORDINATORS, "backup")
        run_on_stale_log(output_directory)
        replace_disks(output_directory, COORDINATORS, "current")
        check_restart(output_directory, should_probe=True)


def test_current_log_is_accepted_after_a_first_start_on_a_stale_one(output_directory):
    with extract_cluster("rebuilt-log", output_directory, 16):
        shutil.copytree(output_directory / "data", output_directory / "current")
        # Coordinator 0 and server 1 lack the last commits, so server 1 accepts its log.
        replace_disks(output_directory, COORDINATORS[1:])
        run_on_stale_log(output_directory)
        replace_disks(output_directory, COORDINATORS, "current")
        check_restart(output_directory, should_probe=True)
