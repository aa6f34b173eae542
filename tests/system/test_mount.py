"""`epochstore mount`: its tools, its pin, failures and stored names."""

import concurrent.futures
import contextlib
import errno
import mmap
import os
import signal
import sys
import threading
import time

import netCDF4
import numpy as np
import pytest
import xarray
from copy_support import NAMES, make_launch_option, run_cli, run_ranks, write_epoch
from harness import (
    EXECUTABLE,
    TIMEOUT_SECONDS,
    kill_server,
    list_pins,
    pause_nodes,
    run_command,
    start_process,
    wait_until,
)
from mount_support import is_mounted, mount_snapshot, start_mount_process
from numpy.testing import assert_array_equal
from test_losses import lose_blocks, make_block

import epochstore
from epochstore.dataset import export_netcdf

SHAPE = (6, 40, 50)


def make_field(epoch_number):
    return np.arange(np.prod(SHAPE), dtype="f4").reshape(SHAPE) + 100_000 * (epoch_number % 100)


def commit_fields(container):
    with container.open_epoch(container.get_next_epoch()) as epoch:
        coordinates = {"depth": "m", "lat": "degrees_north", "lon": "degrees_east"}
        for (name, units), length in zip(coordinates.items(), SHAPE, strict=True):
            array = epoch.require_array(name, length, "f8", dimension_names=[name])
            array.attrs["units"] = units
            array[:] = np.arange(length)
        for name, sign in ("temperature", 1), ("salinity", -1):
            options = {"dimension_names": list(coordinates), "chunk_shape": (4, 16, 16)}
            array = epoch.require_array(name, SHAPE, "f4", **options)
            array[...] = sign * make_field(epoch.number)
    return epoch.number


def parse_numbers(text):
    return np.array(text.replace(",", " ").split(), "f4").reshape(SHAPE)


def read_with_ncdump(path, name):
    text = run_command("ncdump", "-p", "9", "-v", name, path)
    return parse_numbers(text.split(f"\n {name} =")[1].split(";")[0])


def read_with_cdo(path, name):
    return parse_numbers(run_command("cdo", "-s", "outputf,%.1f,1", f"-selname,{name}", path))


def read_with_nco(path, name):
    return parse_numbers(run_command("ncks", "-C", "-H", "-s", "%.1f ", "-v", name, path))


def read_with_xarray(path, name):
    with xarray.open_dataset(path, engine="netcdf4") as dataset:
        return dataset[name].values


def assert_read_fails(path, name, index=...):
    with netCDF4.Dataset(path) as file, pytest.raises(RuntimeError, match="HDF error"):
        file[name][index]


@pytest.fixture
def directory(output_directory):
    return output_directory / "mount"


def test_tools_read_one_epoch_while_epochs_commit_and_a_server_fails(ocean, directory):
    credential_path = directory.with_name("analyst.toml")
    run_cli("credential", "issue", "ocean", "--access", "read-only", "--output", credential_path)
    expected = make_field(commit_fields(ocean))
    should_stop = threading.Event()

    def commit_epochs():
        while not should_stop.wait(0.02):
            commit_fields(ocean)

    def check_tools():
        for read_variable in read_with_ncdump, read_with_cdo, read_with_nco, read_with_xarray:
            assert_array_equal(read_variable(path, "temperature"), expected)
            ocean.wait_for_epoch(ocean.get_committed_epoch() + 1)
            assert_array_equal(read_variable(path, "salinity"), -expected)

    with (
        mount_snapshot("ocean", directory, "--config", credential_path) as mount,
        concurrent.futures.ThreadPoolExecutor() as executor,
    ):
        path = mount.path / "arrays.nc"
        writer = executor.submit(commit_epochs)
        try:
            ocean.wait_for_epoch(12)  # Only the pin retains epoch 1 now.
            with kill_server():  # No value is in the mount's cache yet.
                check_tools()
            check_tools()
        finally:
            should_stop.set()
        writer.result()
        assert os.listdir(directory) == ["1"]
    assert list_pins(ocean) == []


def test_command_gets_the_path_and_determines_the_exit_status(container, directory):
    commit_fields(container)
    container.create_named_snapshot("first")
    commit_fields(container)
    script = 'ncdump -h "$0" | grep -c "float temperature"; echo "$EPOCHSTORE_MOUNT" "$@"; exit 7'
    arguments = "--snapshot", "first", "--", "sh", "-c", script, "{}/arrays.nc", "--epoch", "a{}"
    with start_mount_process(container.name, directory, *arguments) as process:
        output, error = process.communicate(timeout=TIMEOUT_SECONDS)
        assert (output, error) == (f"1\n{directory}/1 --epoch a{{}}\n", "")
        assert process.returncode == 7 and not is_mounted(directory)
    command = EXECUTABLE, "mount", container.name, directory, "--", "./absent"
    assert "run ./absent: No such file" in run_command(*command, should_succeed=False)
    assert not is_mounted(directory)
    container.delete_named_snapshot("first")
    assert list_pins(container) == []


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM, signal.SIGHUP, None])
def test_signal_or_unmount_releases_the_pin(container, directory, signal_number):
    commit_fields(container)
    with mount_snapshot(container.name, directory) as mount:
        assert len(list_pins(container)) == 1
        if signal_number is None:
            run_command("fusermount3", "-u", directory)
            assert mount.process.wait(TIMEOUT_SECONDS) == 0
        else:
            descriptor = os.open(mount.path / "arrays.nc", os.O_RDONLY)
            mount.process.send_signal(signal_number)
            assert mount.process.wait(TIMEOUT_SECONDS) == 0
            with pytest.raises(OSError, match="not connected"):
                os.read(descriptor, 1)
            with contextlib.suppress(OSError):
                os.close(descriptor)
        assert not is_mounted(directory) and list_pins(container) == []


def test_command_receives_signals_and_keeps_the_mount(container, directory):
    expected = make_field(commit_fields(container))
    script = "trap 'echo caught' INT USR1; echo started; while :; do sleep 0.05; done"
    with start_mount_process(container.name, directory, "--", "sh", "-c", script) as process:
        assert process.stdout.readline() == "started\n"
        for signal_number in signal.SIGINT, signal.SIGINT, signal.SIGUSR1:
            process.send_signal(signal_number)
            assert process.stdout.readline() == "caught\n"
        assert_array_equal(read_with_xarray(directory / "1/arrays.nc", "temperature"), expected)
        process.terminate()
        assert process.wait(TIMEOUT_SECONDS) == 128 + signal.SIGTERM
        assert not is_mounted(directory) and list_pins(container) == []


def test_keyboard_interrupt_reaches_the_command_once(container, directory):
    commit_fields(container)
    source = (
        "import signal\n"
        "signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGINT])\n"
        "print('started', flush=True)\n"
        "print(signal.sigwaitinfo([signal.SIGINT]).si_pid, flush=True)\n"
        "print(signal.sigtimedwait([signal.SIGINT], 0.5))\n"
    )
    controller, terminal = os.openpty()
    command = "setsid", "-cw", EXECUTABLE, "mount", container.name, directory, "--"
    with start_process(*command, sys.executable, "-c", source, stdin=terminal) as process:
        assert process.stdout.readline() == "started\n"
        os.write(controller, b"\x03")
        assert process.communicate(timeout=TIMEOUT_SECONDS) == ("0\nNone\n", "")
        assert process.returncode == 0 and list_pins(container) == []
    os.close(controller)
    os.close(terminal)


def test_signal_ends_a_mount_whose_read_waits_for_the_servers(ocean, directory):
    commit_fields(ocean)
    with mount_snapshot("ocean", directory) as mount, pause_nodes("server"):
        command = "dd", f"if={mount.path}/arrays.nc", "of=/dev/null", "bs=8M"
        with start_process(*command) as reader:
            time.sleep(1)
            assert reader.poll() is None
            mount.process.terminate()
            assert reader.wait(30) != 0 and mount.process.wait(30) == 0
    assert not is_mounted(directory) and list_pins(ocean) == []


def test_reader_that_waits_for_the_servers_can_be_killed(ocean, directory):
    expected = make_field(commit_fields(ocean))
    with mount_snapshot("ocean", directory) as mount:
        path = mount.path / "arrays.nc"
        with pause_nodes("server"), contextlib.ExitStack() as stack:
            command = "dd", f"if={path}", "of=/dev/null", "bs=8M"
            # There are more readers than the mount has threads.
            readers = [stack.enter_context(start_process(*command)) for _ in range(40)]
            time.sleep(1)
            for reader in readers:
                reader.kill()
            assert [reader.wait(20) for reader in readers] == [-signal.SIGKILL] * len(readers)
        assert_array_equal(read_with_xarray(path, "temperature"), expected)


def test_only_a_terminating_signal_ends_a_stalled_read(ocean, directory):
    commit_fields(ocean)
    with mount_snapshot("ocean", directory) as mount, contextlib.ExitStack() as stack:
        path = mount.path / "arrays.nc"
        with pause_nodes("server"):
            suspended = stack.enter_context(start_process("sha256sum", path))
            script = "import signal, sys; signal.signal(2, signal.default_int_handler); "
            script += "file = open(sys.argv[1], 'rb', 0)\nwhile file.read(4096): pass"
            interrupted = stack.enter_context(start_process(sys.executable, "-c", script, path))
            time.sleep(2)
            suspended.send_signal(signal.SIGSTOP)
            interrupted.send_signal(signal.SIGINT)
            assert interrupted.wait(20) == -signal.SIGINT
            time.sleep(2)
            suspended.send_signal(signal.SIGCONT)
        output, error = suspended.communicate(timeout=TIMEOUT_SECONDS)
        assert output == run_command("sha256sum", path), error


def test_handled_or_blocked_signal_does_not_end_a_stalled_read(ocean, directory):
    commit_fields(ocean)
    source = """if True:
        import ctypes, os, resource, signal, sys
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        signal.signal(signal.SIGHUP, lambda *_: None)
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
        descriptor, buffer = os.open(sys.argv[1], os.O_RDONLY), ctypes.create_string_buffer(4096)
        print(flush=True)
        while (size := ctypes.CDLL(None).read(descriptor, buffer, 4096)) > 0:  # No retry.
            pass
        sys.exit(size)
    """
    with mount_snapshot("ocean", directory) as mount, contextlib.ExitStack() as stack:
        command = sys.executable, "-c", source, mount.path / "arrays.nc"
        with pause_nodes("server"):
            handling, exceeding = (stack.enter_context(start_process(*command)) for _ in range(2))
            assert handling.stdout.readline() == exceeding.stdout.readline() == "\n"
            time.sleep(1)
            handling.send_signal(signal.SIGTERM)
            handling.send_signal(signal.SIGHUP)
            time.sleep(3)
            assert handling.poll() is None
            exceeding.send_signal(signal.SIGXCPU)
            assert exceeding.wait(20) == -signal.SIGXCPU
        assert handling.wait(TIMEOUT_SECONDS) == 0


def test_failed_release_keeps_the_exit_code_of_the_command(ocean, directory, output_directory):
    commit_fields(ocean)
    credential = output_directory / "reader.toml"
    run_cli("credential", "issue", "ocean", "--access", "read-only", "--output", credential)
    # A revoked credential can release its pins until its key is retired.
    commands = ("credential revoke 1", "key rotate", "key retire")
    script = (
        " && ".join(f"{EXECUTABLE} {command}" for command in commands) + " && sleep 2 && exit 7"
    )
    arguments = "--config", credential, "--", "sh", "-c", script
    with start_mount_process("ocean", directory, *arguments) as process:
        _, error = process.communicate(timeout=TIMEOUT_SECONDS)
    assert process.returncode == 7, error
    assert "cannot release the pin of epoch" in error


def test_many_attributes(container, directory):
    attributes = {f"a{index}": index for index in range(66_000)}
    with container.open_epoch(1) as epoch:
        epoch.attrs.update(attributes)
    with (
        mount_snapshot(container.name, directory) as mount,
        netCDF4.Dataset(mount.path / "arrays.nc") as file,
    ):
        assert set(file.ncattrs()) == attributes.keys()
        assert (file.a0, file.a65999) == (0, 65_999)


def test_array_with_32_dimensions(container, directory):
    with container.open_epoch(1) as epoch:
        epoch.require_array("field", (2, *[1] * 31), "i2")[...] = 7
    with (
        mount_snapshot(container.name, directory) as mount,
        netCDF4.Dataset(mount.path / "arrays.nc") as file,
    ):
        assert file["field"][...].ravel().tolist() == [7, 7]


def test_cdo_reads_the_root_group_beside_other_groups(container, directory, output_directory):
    with container.open_epoch(1) as epoch:
        epoch.require_array("ice/h", (3, 5), "f4")[...] = 1
        epoch.require_array("name", 2, "S4")[...] = b"buoy"
        epoch.require_array("sst", 7, "f4")[...] = 2
    with container.acquire_snapshot() as snapshot:
        export_netcdf(snapshot, output_directory / "export.nc")
    with mount_snapshot(container.name, directory) as mount:
        for path in output_directory / "export.nc", mount.path / "arrays.nc":
            with netCDF4.Dataset(path) as file:
                assert [item._dimid for item in file.dimensions.values()] == [0, 1, 2]
            assert run_command("cdo", "-s", "output", "-selname,sst", path).split() == ["2"] * 7


def test_many_small_variables(container, directory):
    with container.open_epoch(1) as epoch:
        for index in range(5000):
            epoch.require_array(f"v{index:04}", 1, "i2", dimension_names=["x"])[0] = index
    with mount_snapshot(container.name, directory) as mount:
        data = (mount.path / "arrays.nc").read_bytes()
    with netCDF4.Dataset("copy", memory=data) as file:
        assert [variable[0] for variable in file.variables.values()] == list(range(5000))


def test_killed_mount_fails_reads_and_its_path_never_shows_another_epoch(container, directory):
    commit_fields(container)
    with mount_snapshot(container.name, directory) as mount:
        path = mount.path / "arrays.nc"
        command = EXECUTABLE, "mount", container.name, directory
        assert "is not empty" in run_command(*command, should_succeed=False)
        mount.process.kill()
        mount.process.wait()
        with pytest.raises(OSError, match="not connected"):
            path.read_bytes()
        assert "fusermount3 -u" in run_command(*command, should_succeed=False)
        run_command("fusermount3", "-u", directory)
    commit_fields(container)
    with mount_snapshot(container.name, directory) as mount:
        assert mount.path == directory / "2" and not path.exists()
    wait_until(lambda: list_pins(container) == [])


def test_mounts_that_start_together_do_not_share_a_directory(ocean, directory):
    commit_fields(ocean)
    with contextlib.ExitStack() as stack:
        with pause_nodes("server"):  # No mount exists before both have checked the directory.
            processes = [stack.enter_context(start_mount_process("ocean", directory)) for _ in "ab"]
            wait_until(lambda: any(process.poll() is not None for process in processes))
        refused, running = sorted(processes, key=lambda process: process.poll() is None)
        assert "another mount is using the directory" in refused.stderr.read()
        assert running.stdout.readline() == f"{directory}/1\n"
        # A detached mount lives until its last file closes, and would then unmount its successor.
        with open(directory / "1/arrays.nc", "rb"):
            run_command("fusermount3", "-uz", directory)
            command = EXECUTABLE, "mount", "ocean", directory
            assert "another mount" in run_command(*command, should_succeed=False)
        assert running.wait(TIMEOUT_SECONDS) == 0


def test_released_pin_gives_eio(container, directory, output_directory):
    (output_directory / "input").mkdir()
    (output_directory / "input/restart").write_bytes(b"state")
    run_cli("put-files", container.name, output_directory / "input", "--assume-closed")
    commit_fields(container)
    with mount_snapshot(container.name, directory) as mount:
        [pin] = list_pins(container)
        run_cli("snapshot", "release", container.name, pin["pin"])
        for _ in range(3):
            commit_fields(container)

        def is_released():
            try:
                container.borrow_snapshot(2).open_array("temperature")[...]
            except epochstore.SnapshotReleasedError:
                return True

        wait_until(is_released)
        assert_read_fails(mount.path / "arrays.nc", "temperature")
        for name in "arrays.nc", "files/restart":
            with pytest.raises(OSError) as failure:
                (mount.path / name).read_bytes()
            assert failure.value.errno == errno.EIO
        run_command("cdo", "-s", "info", mount.path / "arrays.nc", should_succeed=False)
        assert "snapshot_released" in mount.stop()


def test_lost_range_gives_eio_and_the_rest_is_readable(ocean, directory, output_directory):
    rows = np.stack([make_block(step) for step in range(100)])
    with ocean.open_epoch(1) as epoch:
        for name, chunk_length in ("kept", 100), ("rows", 1):
            options = {"chunk_shape": (chunk_length, rows.shape[1]), "compression": False}
            epoch.require_array(name, rows.shape, "u1", fill_value=9, **options)
        epoch.require_array("rows", rows.shape, "u1")[...] = rows
    lose_blocks(output_directory / "cluster", {80: 1})
    with ocean.acquire_snapshot(1) as snapshot:
        lost_indexes = []
        for index in range(100):
            try:
                snapshot.open_array("rows")[index]
            except epochstore.DataLostError:
                lost_indexes.append(index)
    assert 80 in lost_indexes and len(lost_indexes) < 50
    with mount_snapshot("ocean", directory, "--epoch", 1) as mount:
        assert_read_fails(mount.path / "arrays.nc", "rows")
        with open(mount.path / "arrays.nc", "rb", buffering=0) as file:
            rows_offset = file.seek(-4096 - rows.size, os.SEEK_END)
            for index, row in enumerate(rows):  # In order, so that prefetches include lost rows.
                arguments = file.fileno(), row.size, rows_offset + index * row.size
                if index in lost_indexes:
                    with pytest.raises(OSError, match="Input/output"):
                        os.pread(*arguments)
                else:
                    assert os.pread(*arguments) == row.tobytes()
        assert "data_lost" in mount.stop()


def test_random_ranges_and_concurrent_streams(container, directory):
    values = np.random.default_rng(0).integers(0, 2**62, (7, 5, 300, 401))
    with container.open_epoch(1) as epoch:
        epoch.require_array("ids", values.shape, "i8", chunk_shape=(3, 2, 64, 64))[...] = values
    expected = values.tobytes()

    def check_reads(seed):
        generator = np.random.default_rng(seed)
        for _ in range(10):
            offset, size = generator.integers(len(expected)), int(2 ** generator.uniform(0, 22))
            for _ in range(generator.integers(1, 30)):
                data = os.pread(file.fileno(), size, values_offset + offset)
                assert data[: max(0, len(expected) - offset)] == expected[offset : offset + size]
                offset += size

    with (
        mount_snapshot(container.name, directory) as mount,
        open(mount.path / "arrays.nc", "rb") as file,
        concurrent.futures.ThreadPoolExecutor(4) as executor,
    ):
        values_offset = file.read().index(expected[:64])
        list(executor.map(check_reads, range(8)))


def test_stored_files(container, directory, output_directory):
    source = output_directory / "input"
    (source / "a/empty").mkdir(parents=True)
    data = np.random.default_rng(0).bytes(9_000_001)
    (source / "a/restart \n.bin").write_bytes(data)
    for index in range(500):
        (source / f"tile-{index}").write_bytes(data[:index])
    (source / "run").write_text("#!/bin/sh\necho ran\n")
    (source / "run").chmod(0o755)
    (source / "a/link").symlink_to("../tile-9")
    run_cli("put-files", container.name, source, "--assume-closed")
    with pytest.warns(UserWarning, match="stored files and no arrays.*epochstore mount"):
        assert not xarray.load_dataset(container)
    with mount_snapshot(container.name, directory) as mount:
        assert os.listdir(mount.path) == ["files"]
        files = mount.path / "files"
        with (
            open(files / "a/restart \n.bin", "rb") as file,
            mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping,
        ):
            assert mapping[5_000_000:5_000_100] == data[5_000_000:5_000_100]
        run_command("diff", "-r", "--no-dereference", source, files)
        assert (files / "run").stat().st_mtime_ns == (source / "run").stat().st_mtime_ns
        assert run_command(files / "run") == "ran\n"
        with pytest.raises(OSError, match="Read-only"):
            (files / "run").write_text("")


def test_failed_read_of_a_classic_netcdf_file_gives_no_zeros(
    container, directory, output_directory
):
    path, length = output_directory / "input/restart.nc", 8 << 20
    path.parent.mkdir()
    with netCDF4.Dataset(path, "w", format="NETCDF3_CLASSIC") as file:
        file.createDimension("x", length)
        file.createVariable("salinity", "f4", "x")[:] = 35
    run_cli("put-files", container.name, path.parent, "--assume-closed")
    first_absent_block = 16
    with write_epoch(container) as epoch:
        del epoch.require_key_value("_epochstore/file_blocks")[
            f"restart.nc//0/{first_absent_block}"
        ]
    index = ((first_absent_block << 20) - (path.stat().st_size - 4 * length)) // 4
    with (
        mount_snapshot(container.name, directory) as mount,
        netCDF4.Dataset(mount.path / "files/restart.nc") as file,
    ):
        assert (file["salinity"][index - 8000 : index - 4000] == 35).all()
        with pytest.raises((OSError, RuntimeError), match="Input/output error"):
            file["salinity"][index - 4 : index + 4]
        if tuple(map(int, os.uname().release.split(".")[:2])) >= (6, 6):
            assert bytes(np.memmap(mount.path / "files/restart.nc", mode="r")[:3]) == b"CDF"


def test_command_gets_its_arguments_unchanged(container, directory):
    commit_fields(container)
    words = ["[10,20]", "[]", "[ -e a ] && [ -e b ]", "++", "%%", "", "--", "--x=[a]", "get", "'a'"]
    arguments = "mount", container.name, directory, "--", "printf", "%s\\n", *words
    assert run_command(EXECUTABLE, *arguments).splitlines() == words


def test_ranks_with_different_files_have_separate_trees(container, directory, output_directory):
    for rank in "01":
        (output_directory / rank).mkdir()
        (output_directory / rank / "state").write_text(rank)
    options = "--assume-closed", *make_launch_option(container.name)
    run_ranks([("put-files", container.name, output_directory / rank, *options) for rank in "01"])
    with mount_snapshot(container.name, directory) as mount:
        assert [(mount.path / f"ranks/{rank}/state").read_text() for rank in "01"] == ["0", "1"]


def test_stored_links_and_paths_stay_within_the_mount(container, directory, output_directory):
    source = output_directory / "input"
    (source / "a").mkdir(parents=True)
    (source / "data").write_text("inside")
    (output_directory / "outside").write_text("outside")
    links = {"a/top": "..", "a/chain": "top/data"}
    escaping_links = {"absolute": output_directory / "outside", "up": "../../../outside"}
    escaping_links |= {"a/through": "top/../../../outside", "sibling": "../../2/files/data"}
    for name, target in (links | escaping_links).items():
        (source / name).symlink_to(target)
    run_cli("put-files", container.name, source, "--assume-closed")
    with container.acquire_snapshot() as snapshot:
        entry = snapshot.open_key_value("_epochstore/files")["data"]
    with write_epoch(container) as epoch:
        for path in "a/top/x", "data/x", "implicit/x", "x" * 256:
            epoch.require_key_value("_epochstore/files")[path] = entry
    with mount_snapshot(container.name, directory) as mount:
        files = mount.path / "files"
        assert sorted(os.listdir(files)) == ["a", "data", "implicit"]
        assert sorted(os.listdir(files / "a")) == ["chain", "top"]
        assert (files / "a/chain").read_text() == "inside"
        assert mount.stop().count("omitting the file") == 7
    with write_epoch(container) as epoch:
        epoch.require_key_value("_epochstore/files")["../x"] = entry
    output = run_command(EXECUTABLE, "mount", container.name, directory, should_succeed=False)
    assert "is not below the directory" in output and list_pins(container) == []


def test_names_that_netcdf_lacks_are_omitted_with_a_warning(container, directory):
    names = [*NAMES, "a", "a/b/c", "\x1b[2J", "e\u0301", "\u00e9", "x ", "_nc4_non_coord_x", "a//b"]
    with container.open_epoch(1) as epoch:
        for index, name in enumerate(names):
            array = epoch.require_array(name, 1, "i4", dimension_names=["x"])
            array[0] = index
            array.attrs.update({"../y": 1, "DIMENSION_LIST": 1, "_Netcdf4Coordinates": 5, "z": 1})
        epoch.attrs.update({"../y": 1, "_NCProperties": "x", "/": 1, "title": "ocean"})
        epoch.require_array("huge", (2**62, 2**62), "f8")
        epoch.require_array("cross", 1, "f8", dimension_names=["../x"])
        epoch.require_key_value("state")["step"] = b"1"
    with mount_snapshot(container.name, directory) as mount:
        assert [path.name for path in directory.rglob("*")] == ["1", "arrays.nc"]
        with netCDF4.Dataset(mount.path / "arrays.nc") as file:
            values = {name: variable[0] for name, variable in file.variables.items()}
            assert file.ncattrs() == ["title"] and file["a"].ncattrs() == ["z"] and not file.groups
        warnings = mount.stop()
    valid_names = ["temperature", "zarr.json", "_epochstore", "a%2Fb", "__x", "a", "\u00e9"]
    assert values == {name: names.index(name) for name in valid_names}
    assert warnings.count("omitting the array") == len(names) - len(valid_names) + 2
    assert 'omitting the key-value object "state"' in warnings and "\x1b" not in warnings
