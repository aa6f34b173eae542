"""Opens the data directories that released versions wrote, and reads them whole.

To add the current version: scripts/python.sh tests/system/test_released_formats.py ARCHIVE.tar.xz
Never change an existing archive. Each holds a throwaway cluster key and its expected contents.
"""

import contextlib
import errno
import json
import shutil
import socket
import sys
import tarfile
import tempfile
import time
from pathlib import Path

import numpy as np
import pytest
import released_job
from harness import EXECUTABLE, run_command, run_without_logs
from released_features import FEATURE_FILES, HOST_COUNT, check_features, write_features
from released_job import JOB_FILES, check_job, describe_snapshot

import epochstore

ARCHIVES = sorted((Path(__file__).parent / "released_formats").glob("*.tar.xz"))
ARCHIVES_WITHOUT_JOB = ["0.1.0.tar.xz", "storage-4-log-2.tar.xz"]
EPOCH_COUNT = 24


@contextlib.contextmanager
def lock_archived_addresses(host):
    """Serializes the tests of all checkouts whose cluster has fixed addresses on `host`."""
    # Nodes listen on TCP only. Unlike a file lock, a UDP port has the scope of their addresses.
    with socket.socket(type=socket.SOCK_DGRAM) as lock:
        while True:
            try:
                lock.bind((host, 7400))
                break
            except OSError as error:
                if error.errno != errno.EADDRINUSE:
                    raise
            time.sleep(0.1)
        yield


@contextlib.contextmanager
def run_cluster(directory):
    try:
        run_command(EXECUTABLE, "cluster", "up", "--directory", directory)
        yield epochstore.connect(directory / "cluster.toml")
    finally:
        run_command(EXECUTABLE, "cluster", "down", "--directory", directory)


def describe_container(container):
    description = {}
    for name in ["first", "middle", None]:
        with container.acquire_snapshot(name=name) as snapshot:
            description[name or "newest"] = describe_snapshot(snapshot)
    return description


def write_epoch(epoch, random):
    """Over all epochs, uses every record kind, and leaves enough segments for compaction."""
    number = epoch.number
    field = epoch.require_array(
        "field", (30, 40), "int16", chunk_shape=(8, 16), fill_value=-1, dimension_names=("y", "x")
    )
    field[number : number + 5, ::3] = random.integers(0, 9, (5, 14))
    field[random.integers(0, 30, 20), random.integers(0, 40, 20)] = number
    field.attrs["step"] = number
    if number % 5 == 0:
        field.punch((slice(number, None), slice(10, 20)))

    series = epoch.open_array("series") if number > 1 else epoch.require_array("series", (0, 3))
    series.resize((4 if number == 20 else number, 3))
    series[-1] = random.random(3)

    if number % 8 == 0:
        epoch.delete_object("table")
    table = epoch.require_key_value("table")
    table.update({f"key/{number}": b"value" * number, "hot": bytes([number])})
    del table[f"key/{number - 2}"]
    epoch.attrs["title"] = f"époque {number}"


def create_archive(archive_path):
    random = np.random.default_rng(1)
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = Path(temporary_directory)
        # The log records the addresses, so they are ones that no other test cluster uses.
        hosts = [f"127.83.1.{index + 1}\n" for index in range(HOST_COUNT)]
        (directory / "hosts").write_text("".join(hosts))
        run_command(
            *(EXECUTABLE, "cluster", "init", "--directory", directory),
            *("--hosts", directory / "hosts", "--data-directory", "data", "--group-count", "8"),
            *("--set", "log_snapshot_entry_count=40"),
        )
        with run_cluster(directory) as client:
            container = client.create_container("ocean")
            for number in range(1, EPOCH_COUNT + 1):
                with container.open_epoch(number, run_id="fixture") as epoch:
                    write_epoch(epoch, random)
                if name := {1: "first", 12: "middle"}.get(number):
                    container.create_named_snapshot(name)
            aborted = container.open_epoch(EPOCH_COUNT + 1, run_id="fixture")
            write_epoch(aborted, random)
            aborted.abort()
            (directory / "expected.json").write_text(json.dumps(describe_container(container)))
            write_features(directory, client)
            run_command(sys.executable, released_job.__file__, directory)
        with tarfile.open(archive_path, "w:xz") as archive:
            names = ["cluster.toml", "cluster.key", "expected.json", "data"]
            for name in names + JOB_FILES + FEATURE_FILES:
                archive.add(directory / name, name)


def test_an_archive_exists():
    assert ARCHIVES


@lock_archived_addresses("127.83.1.1")
def test_released_data_opens_whole(output_directory):
    # One test for all archives, since their clusters share addresses.
    for archive_path in ARCHIVES:
        directory = output_directory / archive_path.name
        with tarfile.open(archive_path) as archive:
            archive.extractall(directory, filter="data")
        expected = json.loads((directory / "expected.json").read_text())
        with run_without_logs(directory):
            pass  # The servers have no record yet, so their data alone must prevent a new log.
        for path in (directory / "removed").iterdir():
            shutil.rmtree(directory / "data" / path.name)
            path.rename(directory / "data" / path.name)

        with run_cluster(directory) as client:
            run_command(
                EXECUTABLE,
                "upgrade",
                "--assume-current-log",
                "--config",
                directory / "cluster.toml",
            )
            if archive_path.name not in ARCHIVES_WITHOUT_JOB:
                check_job(directory, client)
            if (directory / "features.json").exists():
                check_features(directory, client)
            container = client.open_container("ocean")
            assert describe_container(container) == expected
            run_command(EXECUTABLE, "verify", "ocean", "--config", directory / "cluster.toml")

            with pytest.raises(epochstore.EpochAbortedError):
                container.open_epoch(EPOCH_COUNT + 1, run_id="fixture")
            with container.open_epoch(
                container.get_next_epoch(), run_id="later", overwrite=True
            ) as epoch:
                epoch.require_key_value("table")["later"] = b"1"
            with container.acquire_snapshot() as snapshot:
                assert snapshot.open_key_value("table")["later"] == b"1"
            expected = describe_container(container)

        with run_without_logs(directory):
            run_command(EXECUTABLE, "cluster", "rebuild-log", "--directory", directory)
        with run_cluster(directory) as client:
            assert describe_container(client.open_container("ocean")) == expected


if __name__ == "__main__":
    create_archive(Path(sys.argv[1]))


def test_export_restores_its_manifest_after_a_log_rebuild(ocean, output_directory):
    directory, archive_path = output_directory / "cluster", output_directory / "ocean.zarr"
    run_command(EXECUTABLE, "put", "ocean", "table", "key", "value")
    export = EXECUTABLE, "export", "ocean", archive_path, "--epoch", 1
    run_command(*export)
    run_command(EXECUTABLE, "cluster", "down", "--directory", directory)
    with run_without_logs(directory):
        run_command(EXECUTABLE, "cluster", "rebuild-log", "--directory", directory)
    run_command(EXECUTABLE, "cluster", "up", "--directory", directory)
    manifest_path = archive_path / "_epochstore/manifest.json"
    expected_manifest = manifest_path.read_bytes()
    manifest_path.unlink()
    run_command(*export)
    assert manifest_path.read_bytes() == expected_manifest
