"""The commands put-files and get-files."""

import contextlib
import ctypes
import fcntl
import mmap
import os
import random
import signal
import stat
import subprocess
import sys
import tempfile
import uuid
from pathlib import Path

import h5py
import netCDF4
import pytest
from copy_support import (
    collect_results,
    make_launch_option,
    run_cli,
    run_ranks,
    start_rank,
    write_epoch,
)
from harness import EXECUTABLE, run_command, start_process, wait_until
from test_guides import read_examples


def write_random_tree(root, seed):
    generator = random.Random(seed)
    directories = [root, root / "empty", root / "a b", root / "a b/\udcff\n"]
    for directory in directories:
        directory.mkdir()
    for index, size in enumerate([0, 1, 5000, 2**20, 2**20 + 1, 9 * 2**20, *range(300)]):
        path = generator.choice(directories[:1] + directories[2:]) / f"{seed}-{index}.nc"
        path.write_bytes(generator.randbytes(size))
        path.chmod(generator.choice([0o644, 0o400, 0o755]))
    (root / f"latest-{seed}").symlink_to("../outside")
    return root


def read_tree(root):
    entries = {}
    for path in root.rglob("*"):
        status = path.lstat()
        entry = entries[path.relative_to(root)] = [status.st_mode]
        if not stat.S_ISDIR(status.st_mode):
            contents = path.readlink() if path.is_symlink() else path.read_bytes()
            entry += [status.st_mtime_ns, contents]
    return entries


@pytest.mark.parametrize("rank_count", [1, 3])
def test_shared_tree_replaces_the_previous_one(container, output_directory, rank_count):
    with write_epoch(container) as epoch:
        epoch.require_array("grid", ())[...] = 1
    for seed in 2, 3:
        source = write_random_tree(output_directory / f"source-{seed}", seed)
        command = [
            "put-files",
            container.name,
            source,
            "--shared",
            *make_launch_option(container.name),
        ]
        assert run_ranks([command] * rank_count)[0]["epoch"] == seed
    for seed in 2, 3:
        target = output_directory / f"target-{seed}"
        command = ["get-files", container.name, target, "--shared", "--epoch", seed]
        run_ranks([command] * (4 - rank_count))
        assert read_tree(target) == read_tree(output_directory / f"source-{seed}")
    assert container.acquire_snapshot().open_array("grid")[...] == 1


def test_each_host_stores_its_own_tree(container, output_directory):
    sources = [write_random_tree(output_directory / f"source-{rank}", rank) for rank in range(2)]

    def put_trees(namelists):
        for source, text in zip(sources, namelists, strict=True):
            (source / "namelist").write_text(text)
        option = make_launch_option(container.name)
        run_ranks([["put-files", container.name, source, *option] for source in sources])

    put_trees(["same", "same"])
    run_cli("get-files", container.name, output_directory / "union")
    assert read_tree(output_directory / "union") == read_tree(sources[1]) | read_tree(sources[0])

    put_trees(["one", "two"])
    assert "namelist" in run_cli("get-files", container.name, output_directory, exit_code=1)
    targets = [output_directory / f"target-{rank}" for rank in range(2)]
    run_ranks([["get-files", container.name, target, "--epoch", 2] for target in targets])
    assert list(map(read_tree, targets)) == list(map(read_tree, sources))

    options = ["--shared", *make_launch_option(container.name)]
    commands = [["put-files", container.name, source, *options] for source in sources]
    assert all(
        "differ from another" in error for error in run_ranks(commands, should_succeed=False)
    )


def test_shared_option_refuses_different_files_with_equal_times(container, output_directory):
    directories = [output_directory / rank for rank in "01"]
    for directory in directories:
        directory.mkdir()
        (directory / "state").write_text(directory.name * 2**23)
        os.utime(directory / "state", (1, 1))
    options = ["--shared", *make_launch_option(container.name)]
    commands = [["put-files", container.name, path, *options] for path in directories]
    errors = run_ranks(commands, should_succeed=False)
    assert all("differ from another" in error for error in errors)


def test_pattern_omits_no_match_silently(container, output_directory, make_fault_environment):
    source = output_directory / "source"
    source.mkdir()
    make_host_directories(source, 2)
    (source / "latest").symlink_to("host-0")
    command = ["put-files", container.name, source, "--include", "*/restart-?"]
    environment = make_fault_environment(FAILING_STAT_PATH="host-1")
    assert "Input/output error" in run_cli(*command, exit_code=1, env=environment)
    assert run_cli(*command)["file_count"] == 2

    (source / "host-1").rename(output_directory / "scratch")
    (source / "host-1").symlink_to(output_directory / "scratch")
    assert "host-1/restart-1 only through a symbolic link" in run_cli(*command, exit_code=2)
    assert run_cli(*command, "--include", "host-1/*")["file_count"] == 2
    assert run_cli(*command, "--exclude", "host-1")["file_count"] == 1
    assert run_cli(*command[:-1], "*restart-?")["file_count"] == 1


def test_include_that_restores_nothing_is_an_error(container, output_directory):
    option = make_launch_option(container.name)
    directories = make_host_directories(output_directory, 2)
    run_ranks([["put-files", container.name, path, *option] for path in directories])
    command = ["get-files", container.name, output_directory / "target", "--include", "restart-1"]
    for options in ("--rank", 0, "--rank-count", 2, "--epoch", 1), ("--exclude", "restart-*"):
        assert "matches no file" in run_cli(*command, *options, exit_code=3)


def test_bad_input_commits_nothing(container, output_directory):
    command = ["put-files", container.name, output_directory]
    assert "is empty" in run_cli(*command, exit_code=2)
    assert "not exist" in run_cli(*command[:2], output_directory / "absent", exit_code=3)
    (output_directory / "file").touch()
    assert "epochstore launch" in run_cli(
        *command, "--run-id", 1, "--rank", 0, "--rank-count", 2, exit_code=2
    )
    assert "below" in run_cli(*command, "--rank", 1, "--rank-count", 1, exit_code=2)
    os.mkfifo(output_directory / "pipe")
    assert "pipe is not a regular file" in run_cli(*command, exit_code=2)
    assert "has no files" in run_cli("get-files", *command[1:], exit_code=3)
    assert container.get_next_epoch() == 1


def make_host_directories(root, rank_count):
    directories = [root / f"host-{rank}" for rank in range(rank_count)]
    for rank, directory in enumerate(directories):
        directory.mkdir()
        (directory / f"restart-{rank}").write_bytes(b"a" * 10)
    return directories


@pytest.mark.parametrize("empty_rank", [0, 2])
def test_empty_directory_of_one_rank_fails_all_ranks(container, output_directory, empty_rank):
    directories = make_host_directories(output_directory, 3)
    (directories[empty_rank] / f"restart-{empty_rank}").unlink()
    option = make_launch_option(container.name)
    commands = [["put-files", container.name, path, *option] for path in directories]
    assert all("is empty" in error for error in run_ranks(commands, should_succeed=False))
    assert container.get_committed_epoch() == 0


@pytest.mark.parametrize("absent_rank", [0, 1])
def test_shared_directory_that_one_rank_lacks_fails_all_ranks(
    container, output_directory, absent_rank
):
    paths = make_host_directories(output_directory, 1) * 2
    paths[absent_rank] = output_directory / "absent"
    option = make_launch_option(container.name)
    commands = [["put-files", container.name, path, "--shared", *option] for path in paths]
    errors = run_ranks(commands, should_succeed=False)
    assert "does not exist" in errors[absent_rank]
    assert "aborted it" in run_cli("epoch", "show", container.name, 1)["detail"]


@pytest.mark.parametrize("change", ["create", "grow", "delete", "relink", "backdate", "open"])
def test_tree_that_changes_during_the_upload_is_refused(
    container, output_directory, make_fault_environment, change
):
    directories = make_host_directories(output_directory, 2)
    data, empty, link = (directories[0] / name for name in ("restart-0", "sub/empty", "link"))
    empty.parent.mkdir()
    empty.touch()
    link.symlink_to("old")
    empty.with_name("scanned-last").touch()

    def make_change():
        if change == "open":
            return empty.open("ab")
        if change == "create":
            empty.with_name("new").touch()
        elif change == "grow":
            empty.write_bytes(b"data")
        elif change == "delete":
            empty.unlink()
        elif change == "relink":
            link.unlink()
            link.symlink_to("new")
        else:
            status = data.stat()
            data.write_bytes(b"b" * 10)
            os.utime(data, ns=(status.st_atime_ns, status.st_mtime_ns))
        return None

    expected_error = "open or mapped" if change == "open" else "changed during the upload"
    option = make_launch_option(container.name)
    commands = [["put-files", container.name, path, *option] for path in directories]
    environment = make_fault_environment(STOPPING_STAT_PATH="/scanned-last")
    with start_rank(commands[0], 0, 2, env=environment) as first:
        os.waitid(os.P_PID, first.pid, os.WSTOPPED)
        with make_change() or contextlib.nullcontext(), start_rank(commands[1], 1, 2) as second:
            first.send_signal(signal.SIGCONT)
            errors = collect_results([first, second], should_succeed=False)
    assert all(expected_error in error for error in errors), errors
    assert container.get_committed_epoch() == 0


def test_file_that_is_mapped_for_writing_is_refused(container, output_directory):
    path = output_directory / "state"
    path.write_bytes(bytes(4096))
    command = ["put-files", container.name, output_directory]
    with path.open("r+b") as file:
        mapping = mmap.mmap(file.fileno(), 0)
    with mapping:
        assert "state is open or mapped for writing" in run_cli(*command, exit_code=1)
    with path.open("rb"):
        assert run_cli(*command)["epoch"] == 1


def test_second_read_detects_a_write_that_keeps_the_file_times(container):
    """On tmpfs, a write through a mapping changes no time if the page was read first."""
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        path = Path(directory) / "state"
        path.touch()
        os.truncate(path, 2**30)
        # With more threads, the first block may be read only after the write.
        command = [EXECUTABLE, "put-files", container.name, directory, "--threads", 1]
        with start_process(*command) as process:
            counters = Path(f"/proc/{process.pid}/io")
            wait_until(lambda: int(counters.read_text().split()[1]) > 2**26, interval_seconds=0.001)
            process.send_signal(signal.SIGSTOP)
            with path.open("r+b") as file, mmap.mmap(file.fileno(), 4096) as mapping:
                mapping[0] += 1
            process.send_signal(signal.SIGCONT)
            assert "changed during" in collect_results([process], should_succeed=False)[0]


@pytest.mark.parametrize("variable", ["SLOW_READ_PATH", "SLOW_STAT_PATH"])
def test_long_reads_and_scans_count_as_progress(
    container, output_directory, make_fault_environment, variable
):
    run_cli("container", "set", container.name, "--stall-timeout-ms", 6000)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as slow_directory:
        for index in range(90):  # Each pass takes 9 s.
            Path(slow_directory, f"tile-{index}").write_text("data")
        directories = [*make_host_directories(output_directory, 1), slow_directory]
        option = make_launch_option(container.name)
        commands = [
            ["put-files", container.name, path, *option, "--threads", 1] for path in directories
        ]
        environment = make_fault_environment(**{variable: "/tile-"})
        with (
            start_rank(commands[0], 0, 2) as first,
            start_rank(commands[1], 1, 2, env=environment) as second,
        ):
            collect_results([first, second])


@contextlib.contextmanager
def hold_file(path, method):
    """Leaves only the evidence of a writer that `method` names."""
    libc = ctypes.CDLL(None)
    libc.mmap.restype = ctypes.c_void_p
    with contextlib.ExitStack() as stack:
        file = stack.enter_context(path.open("rb" if method == "lock" else "r+b"))
        if method == "lock":
            fcntl.flock(file, fcntl.LOCK_EX)
        if method == "mapping":  # mmap.mmap() would keep a descriptor.
            size, offset = ctypes.c_size_t(1), ctypes.c_long(0)
            address = libc.mmap(None, size, mmap.PROT_WRITE, mmap.MAP_SHARED, file.fileno(), offset)
            stack.callback(libc.munmap, ctypes.c_void_p(address), size)
            file.close()
        yield


@pytest.mark.parametrize("method", ["descriptor", "mapping", "lock"])
@pytest.mark.parametrize("file_system_type", ["0x6969", "0x794c7630"], ids=["nfs", "overlayfs"])
def test_writer_is_found_without_a_lease(
    container, output_directory, make_fault_environment, file_system_type, method
):
    path = output_directory / "state"
    path.write_bytes(bytes(4096))
    command = ["put-files", container.name, output_directory, "--assume-closed"]
    environment = make_fault_environment(FILE_SYSTEM_TYPE=file_system_type)
    with hold_file(path, method):
        assert "for writing" in run_cli(*command, exit_code=1, env=environment)
    with path.open("rb") as file, mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_COPY):
        fcntl.flock(file, fcntl.LOCK_SH)
        run_cli(*command, env=environment)


@pytest.mark.skipif(os.geteuid() != 0, reason="starts a process as another user")
def test_file_of_another_user_needs_assume_closed(container, output_directory):
    owner_id = 54321
    capabilities = "--bounding-set=-lease,-sys_ptrace,-dac_override,-dac_read_search"
    command = ["setpriv", capabilities, EXECUTABLE, "put-files", container.name, output_directory]
    with contextlib.ExitStack() as stack:
        with (output_directory / "state").open("wb", buffering=0) as file:
            os.fchown(file.fileno(), owner_id, -1)
            os.fchmod(file.fileno(), 0o644)
            writer = stack.enter_context(
                subprocess.Popen(["/bin/sleep", "600"], stdout=file, user=owner_id)
            )
            stack.callback(writer.kill)
            file.write(b"first half")
        assert "--assume-closed" in run_command(*command, should_succeed=False)
    run_command(*command, "--assume-closed")


@pytest.mark.parametrize("has_lock", [True, False])
def test_file_of_a_paused_writer_on_another_host_is_refused(
    container, output_directory, make_fault_environment, has_lock
):
    environment = make_fault_environment(FILE_SYSTEM_TYPE="0x6969", HIDDEN_PATH="/proc/")
    with (output_directory / "state").open("wb", buffering=0) as file:
        file.write(b"first half")
        if has_lock:
            fcntl.lockf(file, fcntl.LOCK_EX)
        command = ["put-files", container.name, output_directory] + ["--assume-closed"] * has_lock
        error = run_cli(*command, exit_code=1, env=environment)
    assert ("is locked" if has_lock else "--assume-closed") in error


@pytest.mark.parametrize("format_version", ["earliest", "v108", "latest"])
def test_unlocked_hdf5_writer_of_another_host_is_found(
    container, output_directory, make_fault_environment, format_version
):
    command = ["put-files", container.name, output_directory, "--assume-closed"]
    environment = make_fault_environment(FILE_SYSTEM_TYPE="0x6969", HIDDEN_PATH="/proc/")
    with h5py.File(
        output_directory / "state.h5", "w", libver=format_version, locking=False
    ) as file:
        file["temperature"] = [1.0, 2.0]
        file.flush()
        assert "HDF5 marks" in run_cli(*command, exit_code=1, env=environment)
    run_cli(*command, env=environment)


@pytest.mark.parametrize("user_block_size", [0, 512, 8192])
def test_hdf5_file_of_a_killed_writer_is_refused(container, output_directory, user_block_size):
    source = f"import h5py, os; file = h5py.File('state.h5', 'w', userblock_size={user_block_size})"
    source += "; file.flush(); os._exit(0)"
    run_command(sys.executable, "-c", source, cwd=output_directory)
    assert "HDF5 marks" in run_cli("put-files", container.name, output_directory, exit_code=1)


@pytest.mark.parametrize("record_types", [[], ["i1"], ["i2", "f8", "i1"]])
@pytest.mark.parametrize("file_format", ["CLASSIC", "64BIT_OFFSET", "64BIT_DATA"])
def test_truncated_classic_netcdf_file_is_refused(
    container, output_directory, file_format, record_types
):
    path = output_directory / "restart.nc"
    with netCDF4.Dataset(path, "w", format=f"NETCDF3_{file_format}") as file:
        file.history = "x" * 20_001  # The header exceeds the parser's buffer.
        file.createDimension("time", None)
        file.createDimension("cell", 5)
        file.createVariable("step", "i2")[...] = 1
        file.createVariable("mask", "i1", ("cell",))[:] = 7
        for dtype in record_types:
            variable = file.createVariable(dtype, dtype, ("time", "cell"))
            variable.valid_range = [0.0, 9.0]
            variable[:3] = 7
    contents = path.read_bytes()
    data_size = contents.rindex(7) + 1  # Only padding follows.
    command = ["put-files", container.name, output_directory, "--assume-closed"]
    for size in 4, 30, 20_100, data_size - 1:
        path.write_bytes(contents[:size])
        assert "NetCDF header" in run_cli(*command, exit_code=2)
    for complete in contents, contents[:data_size], contents[:4] + b"other format" * 9:
        path.write_bytes(complete)
        run_cli(*command)


@pytest.mark.parametrize("synced_count", [0, 2])
def test_classic_netcdf_file_with_uncounted_records_is_refused(
    container, output_directory, synced_count
):
    source = f"""if True:
        import netCDF4, os, sys
        file = netCDF4.Dataset("restart.nc", "w", format="NETCDF3_64BIT_OFFSET")
        file.createDimension("time", None), file.createDimension("cell", 10**5)
        variable = file.createVariable("state", "f8", ("time", "cell"))
        for index in range({synced_count} + 1):
            file.sync()
            variable[index] = 1
        file.close() if sys.argv[1] == "close" else os._exit(0)
    """
    run_command(sys.executable, "-c", source, "exit", cwd=output_directory)
    assert "counts only" in run_cli("put-files", container.name, output_directory, exit_code=2)
    run_command(sys.executable, "-c", source, "close", cwd=output_directory)
    run_cli("put-files", container.name, output_directory)
    os.truncate(output_directory / "restart.nc", 8 << 20)  # As with an initial size.
    run_cli("put-files", container.name, output_directory)


def test_small_uncounted_record_is_refused(container, output_directory):
    source = """if True:
        import netCDF4, os
        file = netCDF4.Dataset("restart.nc", "w", format="NETCDF3_64BIT_OFFSET")
        file.createDimension("time", None), file.createDimension("cell", 6000)
        file.createVariable("state", "f8", ("time", "cell"))[0] = 1
        os._exit(0)
    """
    run_command(sys.executable, "-c", source, cwd=output_directory)
    assert "counts only" in run_cli("put-files", container.name, output_directory, exit_code=2)


@pytest.mark.parametrize("kind", ["file", "link"])
def test_tree_without_content_is_restored(container, output_directory, kind):
    source, target = output_directory / "source", output_directory / "target"
    source.mkdir()
    (source / "entry").touch() if kind == "file" else (source / "entry").symlink_to("absent")
    run_cli("put-files", container.name, source)
    assert run_cli("get-files", container.name, target)["file_count"] == 1
    assert read_tree(target) == read_tree(source)


def test_tree_of_directories_is_refused_but_a_stored_one_is_restored(container, output_directory):
    source, target = output_directory / "source", output_directory / "target"
    (source / "lost+found/sub").mkdir(parents=True)
    command = ["put-files", container.name, source]
    assert "empty except for directories" in run_cli(*command, exit_code=2)
    expected = read_tree(source)
    (source / "file").touch()
    run_cli(*command)
    with write_epoch(container) as epoch:  # Release 0.3.0 stored such trees.
        del epoch.require_key_value("_epochstore/files")["file"]
    run_cli("get-files", container.name, target)
    assert read_tree(target) == expected


@pytest.mark.parametrize("seed", range(3))
def test_holes_are_kept_and_totals_are_printed(container, output_directory, seed):
    generator = random.Random(seed)
    source, target = output_directory / "source", output_directory / "target"
    source.mkdir()
    sizes = [generator.randrange(2**24) for _ in range(4)]
    for index, size in enumerate(sizes):
        with (source / str(index)).open("wb") as file:
            for _ in range(index * 10):
                file.seek(generator.randrange(size))
                file.write(generator.randbytes(generator.choice([1, 4096, 9000])))
            file.truncate(size)
    for command, directory in ("put-files", source), ("get-files", target):
        result = run_cli(command, container.name, directory)
        assert (result["file_count"], result["file_bytes"]) == (4, sum(sizes))
        output = run_command(EXECUTABLE, command, container.name, directory)
        assert f"4 files, {sum(sizes)} bytes" in output
    assert read_tree(target) == read_tree(source)
    for path in source.iterdir():
        metadata_block_count = 16
        assert (target / path.name).stat().st_blocks <= path.stat().st_blocks + metadata_block_count


def test_directories_keep_setgid_and_files_gain_no_privileges(container, output_directory):
    source, project = output_directory / "source", output_directory / "project"
    for path, mode in (source / "plain", 0o777), (source / "shared", 0o3770), (project, 0o2770):
        path.mkdir(parents=True)
        path.chmod(mode)
    (source / "program").touch()
    (source / "program").chmod(0o6755)
    run_cli("put-files", container.name, source)
    for target, inherited_mode in (output_directory / "target", 0), (project / "run", stat.S_ISGID):
        run_cli("get-files", container.name, target)
        assert {path.name: stat.S_IMODE(path.stat().st_mode) for path in target.iterdir()} == {
            "plain": 0o777 | inherited_mode,
            "shared": 0o3770,
            "program": 0o755,
        }


def test_read_only_and_existing_directories_get_their_modes(container, output_directory):
    source, target = output_directory / "source", output_directory / "target"
    modes = {
        "private": 0o700,
        "group/plain": 0o750,
        "group": 0o3770,
        "input/grid": 0o500,
        "input": 0o555,
    }
    for name, mode in modes.items():
        (source / name).mkdir(parents=True, exist_ok=True)
        for file_name in "ab":
            (source / name / file_name).write_text(file_name)
        (source / name).chmod(mode)
    (target / "private").mkdir(parents=True)
    run_cli("put-files", container.name, source)
    # Without its capabilities, root is subject to the modes.
    prefix = ["setpriv", "--bounding-set=-all", "--inh-caps=-all"] if os.geteuid() == 0 else []
    command = ["get-files", container.name, target, "--shared", "--epoch", 1, "--rank-count", 2]
    for rank in 0, 1:
        run_command(*prefix, EXECUTABLE, *command, "--rank", rank)
    assert read_tree(target) == read_tree(source)


@contextlib.contextmanager
def suspend_download(container, root):
    """Yields a get-files into `root / "target"` that is stopped with a temporary file there."""
    (root / "source/sub").mkdir(parents=True)
    with (root / "source/sub/large").open("wb") as file:
        file.write(b"start")
        file.truncate(2**30)
    run_cli("put-files", container.name, root / "source")
    (root / "target").mkdir()
    command = ["get-files", container.name, root / "target", "--threads", 1, "--json"]
    with start_process(EXECUTABLE, *command) as process:
        wait_until(lambda: list(root.glob("target/sub/.epochstore-*")), interval_seconds=0.001)
        process.send_signal(signal.SIGSTOP)
        yield process


def test_temporary_files_are_removed_only_after_their_process_died(container, output_directory):
    target = output_directory / "target"
    other_tree = make_host_directories(output_directory, 1)[0]
    with suspend_download(container, output_directory):
        run_cli("put-files", container.name, other_tree)
        run_cli("get-files", container.name, target)
        assert len(list(target.glob("sub/.epochstore-*"))) == 1
    assert "unfinished get-files" in run_cli("put-files", container.name, target, exit_code=1)
    run_cli("get-files", container.name, target)
    assert sorted(path.name for path in target.rglob("*")) == ["restart-0", "sub"]


def test_deleted_temporary_file_fails_the_download(container, output_directory):
    with suspend_download(container, output_directory) as process:
        next(output_directory.glob("target/sub/.epochstore-*")).unlink()
        process.send_signal(signal.SIGCONT)
        assert "No such file" in collect_results([process], should_succeed=False)[0]
    assert [path.name for path in (output_directory / "target").rglob("*")] == ["sub"]


@pytest.mark.parametrize("kind", ["file", "link"])
def test_other_entry_at_the_path_of_an_empty_directory_is_an_error(
    container, output_directory, kind
):
    source, target = output_directory / "source", output_directory / "target"
    (source / "output").mkdir(parents=True)
    (source / "file").touch()
    target.mkdir()
    (target / "output").touch() if kind == "file" else (target / "output").symlink_to(source)
    run_cli("put-files", container.name, source)
    assert "another type" in run_cli("get-files", container.name, target, exit_code=1)


def test_nothing_is_written_outside_the_directory(container, output_directory):
    source, target, outside = (output_directory / name for name in ("source", "target", "outside"))
    for directory in source / "data", target, outside:
        directory.mkdir(parents=True)
    (source / "data/file").touch()
    (source / "first").write_text("new")
    (source / "link").symlink_to(outside)
    run_cli("put-files", container.name, source)
    (target / "first").write_text("new")
    (target / "data").symlink_to(outside)
    expected = read_tree(target)
    assert "data exists" in run_cli("get-files", container.name, target, exit_code=1)
    assert read_tree(target) == expected
    (target / "data").unlink()

    entry = container.acquire_snapshot().open_key_value("_epochstore/files")["data/file"]
    for path, exit_code in ("../outside/file", 6), (f"{outside}/file", 6), ("link/file", 1):
        with write_epoch(container) as epoch:
            epoch.require_key_value("_epochstore/files")[path] = entry
        run_cli("get-files", container.name, target, exit_code=exit_code)
        with write_epoch(container) as epoch:
            del epoch.require_key_value("_epochstore/files")[path]
    assert list(outside.iterdir()) == []


def test_unmodified_veros_restarts_from_stored_files(client, output_directory):
    directories = [EXECUTABLE.parent, Path(sys.executable).parent, os.environ["PATH"]]
    environment = os.environ | {"PATH": os.pathsep.join(map(str, directories))}
    commands = read_examples("restart-files.md", "sh").replace("restarts", uuid.uuid4().hex)
    commands += "veros run acc/acc.py -s runlen 172800 -s restart_output_filename expected.h5\n"
    run_command("bash", "-ec", commands, cwd=output_directory, env=environment)
    with (
        h5py.File(output_directory / "expected.h5") as expected,
        h5py.File(output_directory / "final.h5") as actual,
    ):
        assert actual["core/u"][...].any() and actual["core/time"][...] == 172800
        for group in expected.values():
            for variable in group.values():
                assert actual[variable.name][...].tobytes() == variable[...].tobytes()
