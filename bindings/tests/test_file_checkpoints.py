"""add_files() and restore_files()."""

import json
import os
import random
import signal
import sys
import textwrap
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from subprocess import DEVNULL

import netCDF4
import numpy as np
import pytest
from harness import (
    EXECUTABLE,
    REPOSITORY,
    compile_program,
    kill_server,
    make_python_command,
    pause_nodes,
    run_command,
    start_cluster,
    wait_until,
)
from mount_support import mount_snapshot

import epochstore

MPIEXEC = Path(sys.executable).with_name("mpiexec")


def write_files(directory, contents):
    for name, data in contents.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_bytes(data)
    return directory


def read_files(directory):
    paths = (path for path in directory.rglob("*") if path.is_file())
    return {str(path.relative_to(directory)): path.read_bytes() for path in paths}


def restore_files(container, directory, *arguments, **options):
    directory = directory / uuid.uuid4().hex
    with container.acquire_snapshot() as snapshot:
        paths = snapshot.restore_files(directory, *arguments, **options)
    contents = read_files(directory)
    assert paths == sorted(contents)
    return contents


def commit_ranks(container, directory, rank_contents):
    """Commits an epoch in which each rank adds the files of its own directory, if it has any."""
    number = container.get_next_epoch()
    options = {"run_id": "model", "writer_count": len(rank_contents), "independent": True}
    futures = []
    for rank, contents in enumerate(rank_contents):
        epoch = container.open_epoch(number, rank=rank, **options)
        if contents:
            epoch.add_files(write_files(directory / f"{number}-{rank}", contents))
        futures.append(epoch.commit_async())
    errors = [future.exception() for future in futures]
    if errors[0] is not None:
        raise errors[0]


def run_ranks(container, rank_count, source, directory):
    prelude = "from mpi4py import MPI\nworld = MPI.COMM_WORLD\n"
    python, *arguments = make_python_command(container, prelude + textwrap.dedent(source))
    command = [MPIEXEC, "-n", rank_count, python, "-m", "mpi4py", *arguments]
    return run_command(*command, cwd=directory, stdin=DEVNULL)


def test_files_of_any_ranks_replace_the_previous_tree(container, output_directory):
    first = [{f"RESTART/tile.{rank}": bytes([rank]) * 5000, "namelist": b"a"} for rank in range(12)]
    commit_ranks(container, output_directory, first)
    expected = {name: data for contents in first for name, data in contents.items()}
    assert restore_files(container, output_directory) == expected

    second = {"RESTART/tile.7": random.randbytes(5 * 2**20 + 1), "empty": b"", "a[1]*": b"b"}
    commit_ranks(container, output_directory, [{}, {}, second, {}])
    assert restore_files(container, output_directory) == second
    with container.acquire_snapshot() as snapshot:
        assert len(snapshot.open_key_value("_epochstore/file_blocks")) == 7
    (output_directory / "mount").mkdir()
    with mount_snapshot(container.name, output_directory / "mount") as mount:
        assert read_files(mount.path / "files") == second
    run_command(EXECUTABLE, "get-files", container.name, output_directory / "all")
    assert read_files(output_directory / "all") == second


@pytest.mark.parametrize("other", [b"a" * 2**21 + b"c", b"a" * 2**21, b""], ids=len)
def test_different_contents_under_one_path_abort_the_epoch(container, output_directory, other):
    contents = {"sub/state": b"a" * 2**21 + b"b"}
    commit_ranks(container, output_directory, [contents, contents])
    with pytest.raises(epochstore.EpochAbortedError, match=r'ranks 0 and 2 .* file "sub/state"'):
        commit_ranks(container, output_directory, [contents, contents, {"sub/state": other}])
    assert container.get_committed_epoch() == 1


def test_paths_and_patterns_select_the_same_files_everywhere(container, output_directory):
    names = ["a.nc", "a.log", "ab/c.nc", "a/d.nc", "a/e/f.txt", "b[1].nc"]
    source = write_files(output_directory / "source", {name: name.encode() for name in names})
    selections = {
        ("./a/",): ["a/d.nc", "a/e/f.txt"],
        ("*.nc",): ["a.nc", "ab/c.nc", "a/d.nc", "b[1].nc"],
        ("a.???", "a.log", "b[1].nc"): ["a.log", "b[1].nc"],
        ("a/[de]",): ["a/e/f.txt"],
    }
    commit_ranks(container, output_directory, [read_files(source)])
    for index, (paths, expected) in enumerate(selections.items()):
        assert restore_files(container, output_directory, paths).keys() == set(expected)
        options = [f"--include={path}" for path in paths]
        target = output_directory / f"target-{index}"
        run_command(EXECUTABLE, "get-files", container.name, target, *options)
        assert read_files(target).keys() == set(expected)
    for paths, expected in selections.items():
        with container.open_epoch(container.get_next_epoch(), overwrite=True) as epoch:
            epoch.add_files(source, paths)
        assert restore_files(container, output_directory).keys() == set(expected)
    with pytest.raises(epochstore.NotFoundError, match=r'"a\.nc" matches no file'):
        restore_files(container, output_directory, ["a/e", "a.nc"])


def test_commands_leave_out_excluded_files(container, output_directory):
    contents = {"run/state.nc": b"1", "run/job.log": b"2", "run/old/state.nc": b"3", "model": b"4"}
    source = write_files(output_directory / "source", contents)
    options = ["--include", "run", "--exclude", "*.log"]
    with (source / "run/job.log").open("ab"):
        run_command(EXECUTABLE, "put-files", *options, container.name, source)
    assert restore_files(container, output_directory).keys() == {"run/state.nc", "run/old/state.nc"}
    target = output_directory / "target"
    run_command(EXECUTABLE, "get-files", container.name, target, "--exclude", "run/old")
    assert read_files(target) == {"run/state.nc": b"1"}


def test_files_of_an_earlier_checkpoint_are_not_restored_as_the_newest(container, output_directory):
    source = write_files(output_directory / "source", {"state": b"1"})
    with container.start_checkpointer() as checkpointer:
        for step in 1, 2:
            with checkpointer.open_checkpoint() as checkpoint:
                checkpoint.attrs["step"] = step
                if step == 1:
                    checkpoint.add_files(source)
    with pytest.raises(epochstore.NotFoundError, match="but those of epoch 1"):
        restore_files(container, output_directory)
    assert restore_files(container, output_directory, allow_earlier_epoch=True) == {"state": b"1"}
    command = [EXECUTABLE, "get-files", container.name, output_directory / "target"]
    assert "but those of epoch 1" in run_command(*command, should_succeed=False)
    run_command(*command, "--allow-earlier-epoch")
    with mount_snapshot(container.name, output_directory / "mount") as mount:
        assert os.listdir(mount.path) == ["arrays.nc"]
        assert "but those of epoch 1" in mount.stop()
    with mount_snapshot(
        container.name, output_directory / "mount", "--allow-earlier-epoch"
    ) as mount:
        assert read_files(mount.path / "files") == {"state": b"1"}
    run_command(EXECUTABLE, "container", "rollback", container.name, "--epoch", 1)
    assert restore_files(container, output_directory) == {"state": b"1"}


@pytest.mark.parametrize("mode", ["copy", "shared", "move"])
@pytest.mark.parametrize(
    ("path", "message"),
    [
        ("absent", "matches no file"),
        ("empty", "matches no file"),
        ("*.nc", "matches no file"),
        ("unclosed", "open or mapped for writing"),
        ("link", "is a symbolic link"),
        ("../state", "must be relative"),
        ("/state", "must be relative"),
    ],
)
def test_refused_file_aborts_the_checkpoint(container, output_directory, mode, path, message):
    write_files(output_directory, {"state": b"1"})
    (output_directory / "empty").mkdir()
    (output_directory / "link").symlink_to("state")
    with container.start_checkpointer() as checkpointer, (output_directory / "unclosed").open("wb"):
        with checkpointer.open_checkpoint() as checkpoint:
            with pytest.raises(epochstore.Error, match=message):
                checkpoint.add_files(output_directory, ["state", path], mode=mode)
            checkpoint.attrs["step"] = 1
        outcome = checkpointer.wait_for_checkpoint()
    assert outcome.is_aborted and message in outcome.abort_reason
    assert (output_directory / "state").read_bytes() == b"1"


def test_moved_files_are_uploaded_while_the_model_continues(container, output_directory):
    contents = {"RESTART/state": random.randbytes(2**25), "namelist": b"1"}
    source = write_files(output_directory / "source", contents)
    small_client = epochstore.connect(write_buffer_bytes=2**20)
    with small_client.open_container(container.name).start_checkpointer() as checkpointer:
        checkpoint = checkpointer.open_checkpoint()
        checkpoint.require_array("step", ())[...] = 1
        with pause_nodes("server"):
            checkpoint.add_files(source, mode="move")
            future = checkpoint.commit_async()
            with pytest.raises(epochstore.EpochClosedError):
                checkpoint.add_files(source)
            del checkpoint
            assert not (source / "namelist").exists()
            assert sorted(read_files(source).values()) == sorted(contents.values())
            write_files(source, {"RESTART/state": b"next step"})
            assert not future.done()
        assert future.result().epoch == 1
        assert sorted(path.name for path in source.rglob("*")) == ["RESTART", "state"]
    assert restore_files(container, output_directory) == contents
    assert container.acquire_snapshot().open_array("step")[...] == 1


def test_moved_files_end_with_their_checkpoint(container, output_directory):
    """It commits at exit, aborts, or is killed, and then the next launch deletes its files."""
    source = """
        import os, pathlib, sys
        checkpointer = container.start_checkpointer(force=True)
        checkpoint = checkpointer.open_checkpoint()
        pathlib.Path("state").write_bytes(sys.argv[1].encode() * 2**22)
        checkpoint.add_files(".", mode="move")
        if sys.argv[1] == "kill":
            os._exit(0)
        if sys.argv[1] == "delete":
            [*pathlib.Path().glob(".epochstore-*/*/*")][0].unlink()
        if sys.argv[1] != "abandon":
            checkpoint.commit_async()
        if sys.argv[1] != "exit":
            print(checkpointer.wait_for_checkpoint().abort_reason)
    """
    directory = output_directory / "run"
    directory.mkdir()
    command = make_python_command(container, textwrap.dedent(source))
    run_command(*command, "kill", cwd=directory)
    assert len(read_files(directory)) == 1
    for action, reason in ("exit", ""), ("abandon", "before commit"), ("delete", "No such file"):
        assert reason in run_command(*command, action, cwd=directory)
        assert os.listdir(directory) == []
        assert restore_files(container, output_directory) == {"state": b"exit" * 2**22}


def test_ranks_divide_a_shared_file(container, output_directory):
    source = """
        import os, pathlib, time
        def count_read_bytes():
            return int(pathlib.Path("/proc/self/io").read_text().split()[1])
        with container.start_checkpointer(world) as checkpointer:
            with checkpointer.open_checkpoint() as checkpoint:
                time.sleep(world.rank * 0.2)
                descriptor = os.open("shared/state", os.O_WRONLY)
                os.pwrite(descriptor, bytes([world.rank + 1]) * 2**24, world.rank * 2**24)
                os.close(descriptor)
                read_bytes = count_read_bytes()
                checkpoint.add_files("shared", mode="shared")
                assert count_read_bytes() - read_bytes < 1.6 * 2**24
                if world.rank == 0:
                    checkpoint.add_files("shared")  # It has the same contents, and so commits.
                    os.truncate("shared/state", 0)
            assert not checkpointer.wait_for_checkpoint().is_aborted
            with checkpointer.open_checkpoint() as checkpoint:
                try:
                    checkpoint.add_files("shared", "az"[world.rank % 2], mode="shared")
                except epochstore.ConflictError as error:
                    assert "different names, sizes or times" in str(error)
            assert checkpointer.wait_for_checkpoint().is_aborted
            with checkpointer.open_checkpoint() as checkpoint:
                try:
                    checkpoint.add_files("shared", "a" if world.rank else None, mode="shared")
                except (TypeError, epochstore.InvalidArgumentError):
                    pass
            assert checkpointer.wait_for_checkpoint().is_aborted
    """
    contents = {"a": b"first", "state": b"", "z": b"last"}
    write_files(output_directory / "shared", contents)
    run_ranks(container, 3, source, output_directory)
    contents["state"] = b"\1" * 2**24 + b"\2" * 2**24 + b"\3" * 2**24
    assert restore_files(container, output_directory) == contents


def test_host_fetches_each_file_once_and_lists_no_path(container, output_directory, monkeypatch):
    monkeypatch.setenv("EPOCHSTORE_AGENT", "off")
    contents = {f"tile.{rank}": random.randbytes(2**20) for rank in range(6)}
    contents["grid"] = random.randbytes(2**24)
    commit_ranks(container, output_directory, [contents])
    barrier = threading.Barrier(6)

    def restore_tile(rank, waits_for_others=True):
        rank_client = epochstore.connect()
        with rank_client.open_container(container.name).acquire_snapshot() as snapshot:
            if waits_for_others:
                barrier.wait()
            before = rank_client.get_metrics()
            snapshot.restore_files(output_directory / "host", [f"tile.{rank}", "grid"])
            assert (output_directory / "host/grid").read_bytes() == contents["grid"]
            after = rank_client.get_metrics()
        assert after.get("client_listed_entries_total", 0) <= 2  # The two objects of the catalog.
        return after["network_received_bytes_total"] - before["network_received_bytes_total"]

    with ThreadPoolExecutor(6) as pool:
        *other_bytes, most_bytes = sorted(pool.map(restore_tile, range(6)))
    # A hedged read can fetch a tile from all three replicas.
    assert most_bytes > len(contents["grid"]) and max(other_bytes) < 3.5 * len(contents["tile.0"])
    assert restore_tile(0, waits_for_others=False) < 2**18
    assert read_files(output_directory / "host") == contents


def test_existing_file_with_other_contents_is_refused(container, output_directory):
    commit_ranks(container, output_directory, [{"a": b"new", "b": b"new"}])
    target = write_files(output_directory / "target", {"b": b"old"})
    status = (output_directory / "1-0/b").stat()
    os.utime(target / "b", ns=(status.st_atime_ns, status.st_mtime_ns))
    with pytest.raises(epochstore.ConflictError, match="never replaced"):
        container.acquire_snapshot().restore_files(target)
    assert read_files(target) == {"b": b"old"}


def test_classic_netcdf_file_takes_the_space_of_an_array(client, output_directory):
    z, y, x = np.ogrid[0:1:10j, 0:1:200j, 0:1:200j]
    temperature = 2 + 25 * np.exp(-4 * z) + np.sin(9 * x) * np.cos(7 * y)
    with netCDF4.Dataset(output_directory / "a.nc", "w", format="NETCDF3_64BIT_OFFSET") as dataset:
        dimensions = list(map(dataset.createDimension, "zyx", temperature.shape))
        dataset.createVariable("step", "i4")[...] = 1
        dataset.createVariable("temperature", "f8", dimensions)[:] = temperature
    files, arrays = (client.create_container(uuid.uuid4().hex) for _ in range(2))
    with files.open_epoch(1) as epoch:
        epoch.add_files(output_directory)
    with arrays.open_epoch(1) as epoch:
        epoch.require_array("temperature", temperature.shape)[:] = temperature
    file_bytes, array_bytes = (
        json.loads(run_command(EXECUTABLE, "epoch", "show", name, 1, "--json"))["stored_bytes"]
        for name in (files.name, arrays.name)
    )
    assert 0 < file_bytes < 1.05 * array_bytes


def test_c_program_restarts_from_its_files(container, install_prefix, output_directory):
    source = Path(__file__).with_name("c_files_check.c")
    program = compile_program("mpicc.mpich", source, "epochstore", install_prefix, output_directory)
    for launch in range(2):
        directory = output_directory / str(launch)
        directory.mkdir()
        run_command("mpiexec.mpich", "-n", 2, program, container.name, cwd=directory, stdin=DEVNULL)
    names = "copied.0", "copied.1", "moved.0", "moved.1", "shared"
    assert read_files(directory / "input") == dict.fromkeys(names, b"0")
    assert restore_files(container, output_directory) == dict.fromkeys(names, b"1")


def test_example_of_the_guide_resumes(container, output_directory):
    guide = (REPOSITORY / "docs/guides/restart-files.md").read_text()
    source = guide.split("```python\n")[1].split("```")[0].replace("restarts", container.name)
    for _ in range(2):
        run_command(sys.executable, "-c", source)
    assert restore_files(container, output_directory) == {"state.txt": b"6"}


def test_coded_container_holds_and_checks_files(output_directory, monkeypatch):
    contents = {"small": b"1", "large": np.arange(2**19, dtype=">f8").tobytes()}
    with start_cluster(output_directory / "cluster", server_count=4) as config_path:
        monkeypatch.setenv("EPOCHSTORE_CONFIG", str(config_path))
        container = epochstore.connect().create_container("coded", code="2+2")
        commit_ranks(container, output_directory, [contents, contents])
        with pytest.raises(epochstore.EpochAbortedError, match='file "large"'):
            commit_ranks(
                container, output_directory, [contents, {"large": contents["large"][::-1]}]
            )
        with kill_server():
            assert restore_files(container, output_directory) == contents


def test_ranks_can_add_the_same_link_with_a_long_target(output_directory):
    source = output_directory / "source"
    source.mkdir()
    (source / "grid").symlink_to("directory/" * 300)
    with start_cluster(output_directory / "cluster", server_count=4) as config_path:
        container = epochstore.connect(config_path).create_container("coded", code="2+2")
        ranks = [
            container.open_epoch(1, run_id="job", rank=rank, writer_count=2) for rank in (0, 1)
        ]
        for epoch in ranks:
            epoch.add_files(source)
        for future in [epoch.commit_async() for epoch in ranks]:
            future.result()
        container.acquire_snapshot().restore_files(output_directory / "target")
    assert os.readlink(output_directory / "target/grid") == os.readlink(source / "grid")


@pytest.mark.parametrize("mode", ["copy", "shared", "move", "unknown"])
@pytest.mark.parametrize("paths", [[], [None], 5])
def test_rank_without_valid_paths_aborts_the_checkpoint(container, output_directory, mode, paths):
    write_files(output_directory, {"state": b"1"})
    with container.start_checkpointer() as checkpointer:
        with checkpointer.open_checkpoint() as checkpoint:
            checkpoint.add_files(output_directory)
            with pytest.raises((TypeError, ValueError)):
                checkpoint.add_files(output_directory, paths, mode=mode)
        assert checkpointer.wait_for_checkpoint().is_aborted


def test_import_keeps_files_current_or_outdated(client, container, output_directory):
    commit_ranks(container, output_directory, [{"state": b"1"}])
    commit_ranks(container, output_directory, [{}])
    names = {epoch: uuid.uuid4().hex for epoch in (1, 2)}
    for epoch, name in names.items():
        run_command(EXECUTABLE, "export", container.name, output_directory / name, "--epoch", epoch)
        run_command(EXECUTABLE, "import", name, output_directory / name)
    assert restore_files(client.open_container(names[1]), output_directory) == {"state": b"1"}
    with pytest.raises(epochstore.NotFoundError, match="earlier epoch of the copy's source"):
        restore_files(client.open_container(names[2]), output_directory)


def test_file_and_directory_under_one_path_abort_the_epoch(container, output_directory):
    with pytest.raises(epochstore.EpochAbortedError, match='file "a/b"'):
        commit_ranks(container, output_directory, [{"a/b": b"1"}, *[{"a/b/c": b"1"}] * 8])


def test_move_takes_hard_links_and_no_file_that_only_resembles_a_name(container, output_directory):
    source = write_files(output_directory / "source", {"a[1]": b"1", "a1": b"2"})
    (source / "latest").hardlink_to(source / "a[1]")
    with container.start_checkpointer() as checkpointer, checkpointer.open_checkpoint() as epoch:
        epoch.add_files(source, ["a[1]", "latest"], mode="move")
    assert read_files(source) == {"a1": b"2"}
    assert restore_files(container, output_directory) == {"a[1]": b"1", "latest": b"1"}
    commit_ranks(container, output_directory, [{"a[1]": b"1", "a1": b"2"}])
    assert restore_files(container, output_directory, "a[1]") == {"a[1]": b"1"}


def test_moved_file_is_stored_although_its_other_link_is_rewritten(container, output_directory):
    source = write_files(output_directory / "source", {"restart": b"first"})
    (source / "latest").hardlink_to(source / "restart")
    with container.start_checkpointer() as checkpointer, checkpointer.open_checkpoint() as epoch:
        epoch.add_files(source, "restart", mode="move")
        (source / "latest").write_bytes(b"second")
    assert read_files(source) == {"latest": b"second"}
    assert restore_files(container, output_directory) == {"restart": b"first"}


def test_signal_ends_an_upload_that_waits_for_servers(container, output_directory):
    write_files(output_directory, {"state": random.randbytes(2**25)})
    small_client = epochstore.connect(write_buffer_bytes=2**20)

    def interrupt_blocked_upload():
        wait_until(lambda: small_client.get_metrics().get("client_write_buffer_waits_total"))
        os.kill(os.getpid(), signal.SIGINT)

    with small_client.open_container(container.name).start_checkpointer() as checkpointer:
        with checkpointer.open_checkpoint() as checkpoint, pause_nodes("server"):
            threading.Thread(target=interrupt_blocked_upload).start()
            with pytest.raises(KeyboardInterrupt):
                checkpoint.add_files(output_directory)
        assert checkpointer.wait_for_checkpoint().is_aborted


def test_shared_mode_accepts_copies_only_if_they_are_equal(container, output_directory):
    source = """
        import contextlib, os, pathlib
        path = pathlib.Path(f"{world.rank}/state")
        path.parent.mkdir()
        with container.start_checkpointer(world) as checkpointer:
            for last_byte in 0, world.rank:
                path.write_bytes(b"a" * 2**23 + bytes([last_byte]))
                os.utime(path, (1, 1))
                with checkpointer.open_checkpoint() as checkpoint:
                    try:
                        checkpoint.add_files(path.parent, mode="shared")
                    except epochstore.ConflictError as error:
                        assert "different contents" in str(error)
                outcome = checkpointer.wait_for_checkpoint()
                assert outcome.is_aborted == (outcome.epoch == 2)
            path.write_bytes(b"a")
            os.utime(path, (1, 1))
            with checkpointer.open_checkpoint() as checkpoint:
                if world.rank == 0:  # Only this rank knows of the abort at first.
                    with contextlib.suppress(epochstore.NotFoundError):
                        checkpoint.add_files(path.parent, ["absent"])
                checkpoint.add_files(path.parent, mode="shared")
            assert checkpointer.wait_for_checkpoint().is_aborted
    """
    run_ranks(container, 2, source, output_directory)
    assert restore_files(container, output_directory) == {"state": b"a" * 2**23 + b"\0"}


def test_link_and_a_file_below_it_are_refused(container, output_directory):
    scratch = write_files(output_directory / "scratch", {"state": b"1"})
    source = write_files(output_directory / "source", {"RESTART.log": b"2"})
    (source / "RESTART").symlink_to(scratch)
    options = ["--include", ".", "--include", "RESTART/*"]
    command = [EXECUTABLE, "put-files", container.name, source]
    assert "below it" in run_command(*command, *options, should_succeed=False)
    run_command(*command, *options[2:])
    assert restore_files(container, output_directory) == {"RESTART/state": b"1"}
    with (
        pytest.raises(epochstore.InvalidArgumentError, match="below it"),
        container.open_epoch(2) as epoch,
    ):
        epoch.add_files(source, options[1::2])


KILLED_WRITER_SOURCE = """
import netCDF4, os, sys
cell_count, value, synced_count = map(int, sys.argv[1:])
file = netCDF4.Dataset("restart.nc", "w", format="NETCDF3_64BIT_OFFSET")
file.set_fill_off()
file.createDimension("time", None), file.createDimension("cell", cell_count)
variable = file.createVariable("state", "f8", ("time", "cell"))
variable[:synced_count] = value
file.sync()
variable[synced_count : synced_count + 3] = value
os._exit(0)
"""
UNCOUNTED_RECORDS_BUG = pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="journal/bugs/files/uncounted-records-are-stored.md",
)


@pytest.mark.parametrize(
    "arguments",
    [
        (100_000, 1, 0),
        (2500, 1, 0),
        (100_000, 0, 0),
        pytest.param((2500, 1, 1), marks=UNCOUNTED_RECORDS_BUG),
    ],
)
def test_classic_netcdf_file_of_a_killed_writer_is_refused(container, output_directory, arguments):
    run_command(sys.executable, "-c", KILLED_WRITER_SOURCE, *arguments, cwd=output_directory)
    epoch = container.open_epoch(1)
    with pytest.raises(epochstore.InvalidArgumentError, match="counts only"), epoch:
        epoch.add_files(output_directory)


@pytest.mark.parametrize(
    ("record_count", "padding"),
    [(0, b""), (0, bytes(4000)), (1, b"1" * 10**5)],
    ids=["exact", "page", "uninitialized"],
)
def test_complete_classic_netcdf_file_can_have_padding(
    container, output_directory, record_count, padding
):
    path = output_directory / "restart.nc"
    with netCDF4.Dataset(path, "w", format="NETCDF3_64BIT_OFFSET") as file:
        file.createVariable("state", "f8", (file.createDimension("time", None),))[:record_count] = 1
    path.write_bytes(path.read_bytes() + padding)
    with container.open_epoch(1) as epoch:
        epoch.add_files(output_directory)
