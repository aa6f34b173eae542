"""An export confirms only files that it knows to be on the disk, and to be of its snapshot."""

import ctypes
import json
import mmap
import os
import shutil
import signal
import struct
import tempfile
from pathlib import Path

import numpy as np
import pytest
import xarray
from copy_support import collect_results, read_contents, run_cli, start_rank, write_epoch
from harness import EXECUTABLE, run_command, start_cluster
from test_archives import read_data_files, write_field


@pytest.fixture
def list_synced_paths(make_fault_environment, tmp_path):
    def run_export(*arguments):
        log_path = tmp_path / "synced"
        log_path.write_text("")
        run_cli("export", *arguments, env=make_fault_environment(SYNC_LOG_PATH=str(log_path)))
        return list(map(Path, log_path.read_text().splitlines()))

    return run_export


def test_every_file_and_directory_is_synced_before_the_archive_is_complete(
    container, output_directory, list_synced_paths
):
    write_field(container)
    archive = output_directory / "new/parent/archive"
    *synced_paths, root_metadata, last_path = list_synced_paths(container.name, archive)
    # The root's zarr.json is synced under a temporary name.
    assert (root_metadata.parent, last_path) == (archive / "_epochstore", archive)
    unsynced_paths = {output_directory, *output_directory.rglob("*")} - set(synced_paths)
    assert unsynced_paths == {archive / "zarr.json"}


def test_log_whose_sync_failed_is_not_trusted(container, output_directory, make_fault_environment):
    write_field(container)
    with write_epoch(container) as epoch:
        epoch.require_array("unwritten", 4)
    export = ["export", container.name, output_directory]
    run_cli(*export, exit_code=1, env=make_fault_environment(FAILING_SYNC_PATH="/logs/"))
    (failed_log,) = (output_directory / "_epochstore/logs").iterdir()
    assert run_cli(*export)["is_complete"]
    failed_log.write_bytes(b"")  # What the disk has.
    run_cli("import", container.name, output_directory)
    assert read_contents(container, 3) == read_contents(container, 2)


def test_file_whose_sync_failed_is_written_again(
    container, output_directory, make_fault_environment, list_synced_paths
):
    write_field(container)
    export = ["export", container.name, output_directory]
    run_cli(*export)
    chunk = output_directory / "field/c/0/0"
    chunk.unlink()
    run_cli(*export, exit_code=1, env=make_fault_environment(FAILING_SYNC_PATH=str(chunk)))
    assert not (output_directory / "zarr.json").exists()
    failure_time = chunk.stat().st_mtime_ns
    assert {chunk, chunk.parent} <= set(list_synced_paths(*export[1:]))
    assert chunk.stat().st_mtime_ns != failure_time


def test_archive_of_a_reformatted_cluster_is_refused(output_directory):
    directory, archive = output_directory / "cluster", output_directory / "archive"

    def commit_value(value):
        run_cli("container", "create", "ocean", *config)
        run_cli("put", "ocean", "state", "step", value, *config)

    with start_cluster(directory) as config_path:
        config = ["--config", config_path]
        commit_value("old")
        run_cli("export", "ocean", archive, *config)
    expected = read_data_files(archive)
    shutil.rmtree(directory / "data")
    run_command(EXECUTABLE, "node", "format", "--all", *config)
    with start_cluster(directory):
        commit_value("new")
        export = ["export", "ocean", archive, *config]
        assert "another container" in run_cli(*export, exit_code=1)
        assert read_data_files(archive) == expected
        convert_to_earlier_release(archive)
        expected = read_data_files(archive)
        assert "another container" in run_cli(*export, exit_code=1)
        assert read_data_files(archive) == expected


def compute_hash(data, seed=0):
    function = ctypes.CDLL("libxxhash.so.0").XXH3_64bits_withSeed
    function.restype = ctypes.c_uint64
    return function(data, ctypes.c_size_t(len(data)), ctypes.c_uint64(seed))


def convert_to_earlier_release(archive, checksums=None):
    """Removes the commit and the sync markers. `checksums` replaces those of some tasks."""
    manifest_path = archive / "_epochstore/manifest.json"
    manifest = json.loads(manifest_path.read_text())
    manifest["snapshot"].pop("commit", None)
    seed = compute_hash(json.dumps(manifest["snapshot"], separators=(",", ":")).encode())
    manifest_path.write_text(json.dumps(manifest | {"checksum": f"{seed:016x}"}))
    for index, path in enumerate(sorted((archive / "_epochstore/logs").iterdir())):
        with path.with_name(f"log-{index}").open("wb") as log:
            for task, kind, value, _ in struct.iter_unpack("<IIQQ", path.read_bytes()):
                checksum = (checksums or {}).get(task, value) if kind < 3 else value
                fields = struct.pack("<IIQ", task, kind, checksum)
                if kind < 4:
                    log.write(fields + struct.pack("<Q", compute_hash(fields, seed)))
        path.unlink()


@pytest.mark.parametrize("is_missing_file", [False, True])
def test_blocks_with_the_placeholder_of_an_earlier_release_are_replaced(
    container, output_directory, is_missing_file
):
    with write_epoch(container) as epoch:
        array = epoch.require_array("tide", 7, "c8", chunk_shape=4)
        array.attrs["_FillValue"] = 9 + 9j
        array[:5] = 1
    export = ["export", container.name, output_directory]
    run_cli(*export)
    elements = np.array([1, 0, 0, 0], "c8").tobytes()
    (output_directory / "tide/c/1").write_bytes(elements)
    mask = (output_directory / "_epochstore/masks/0/1").read_bytes()
    convert_to_earlier_release(output_directory, {1: compute_hash(mask, compute_hash(elements))})
    if is_missing_file:
        (output_directory / "tide/c/1").unlink()
    assert run_cli(*export)["written_bytes"] == len(elements)
    is_missing = xarray.open_zarr(output_directory)["tide"].isnull()
    assert is_missing.values.tolist() == [False] * 5 + [True] * 2
    run_cli("import", container.name, output_directory)
    assert read_contents(container, 2) == read_contents(container, 1)


@pytest.fixture
def memory_directory():
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        yield Path(directory)


def corrupt_silently(path):
    """Returns the previous bytes. On tmpfs, a write to a page that was read changes no time."""
    contents = path.read_bytes()
    with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[0] ^= 1
    return contents


def test_repeated_export_repairs_damage_that_keeps_the_file_times(container, memory_directory):
    write_field(container)
    run_cli("export", container.name, memory_directory)
    expected = corrupt_silently(memory_directory / "field/c/0/0")
    run_cli("export", container.name, memory_directory)
    assert (memory_directory / "field/c/0/0").read_bytes() == expected


def test_last_rank_repairs_damage_that_keeps_the_file_times(container, memory_directory):
    write_field(container)
    export = ["export", container.name, memory_directory, "--epoch", 1, "--rank-count", 2]
    run_cli(*export, "--rank", 0)
    expected = corrupt_silently(memory_directory / "field/c/0/0")
    run_cli(*export, "--rank", 1)
    assert (memory_directory / "field/c/0/0").read_bytes() == expected


def test_rank_completes_the_failed_repair_of_another_rank(
    container, memory_directory, make_fault_environment
):
    write_field(container)
    export = ["export", container.name, memory_directory, "--epoch", 1]
    run_cli(*export)
    expected = read_data_files(memory_directory)
    corrupt_silently(memory_directory / "field/c/0/1")
    # The only rename publishes zarr.json.
    with start_rank(export, 0, 2, env=make_fault_environment(STOPPING_RENAME_INDEX="0")) as first:
        event = os.waitid(os.P_PID, first.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        assert event.si_code == os.CLD_STOPPED
        environment = make_fault_environment(FULL_DISK_PATH="field/c/0/1")
        run_cli(*export, "--rank", 1, "--rank-count", 2, exit_code=1, env=environment)
        first.send_signal(signal.SIGCONT)
        assert collect_results([first])[0]["is_complete"]
    assert read_data_files(memory_directory) == expected


def test_export_into_a_copied_archive_needs_none_of_its_unsynced_files(
    container, output_directory, list_synced_paths
):
    write_field(container)
    with write_epoch(container) as epoch:
        epoch.require_array("unwritten", 4)
    run_cli("export", container.name, output_directory / "original")
    archive = shutil.copytree(output_directory / "original", output_directory / "copy")
    (copied_log,) = (archive / "_epochstore/logs").iterdir()
    assert archive / "_epochstore/manifest.json" in list_synced_paths(container.name, archive)
    copied_log.write_bytes(b"")  # What the disk has.
    run_cli("import", container.name, archive)
    assert read_contents(container, 3) == read_contents(container, 2)
