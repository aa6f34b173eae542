"""Models that checkpoint their own restart files are killed at 100 random points."""

import contextlib
import hashlib
import os
import random
import sys
import tempfile
import time
import uuid
from pathlib import Path
from subprocess import DEVNULL

import h5py
import netCDF4
import numpy as np
import psutil
from harness import REPOSITORY, TIMEOUT_SECONDS, run_command, start_process, wait_until

MAX_STEP_COUNT = 10**6


def kill_at_random_point(command, directory, generator, start_seconds):
    """Kills one rank. Returns `start_seconds`, the last measured time to a first checkpoint."""
    start_time = time.monotonic()
    environment = os.environ | {"OMP_NUM_THREADS": "1", "TMPDIR": str(directory)}
    with start_process(*command, cwd=directory, env=environment, stdin=DEVNULL) as process:
        if start_seconds is not None and generator.random() < 0.25:
            time.sleep(generator.uniform(0.5, 1) * start_seconds)  # During the restart.
        else:
            times = []
            for _ in range(2):
                assert "Wrote the checkpoint" in process.stdout.readline(), process.stderr.read()
                times.append(time.monotonic())
            start_seconds = times[0] - start_time
            time.sleep(generator.uniform(0, 2) * (times[1] - times[0]))
        assert process.poll() is None, process.stderr.read()
        launcher = psutil.Process(process.pid)
        members = [launcher, *launcher.children(recursive=True)]
        ranks = [member for member in members if get_name(member) == "tile_model"]
        generator.choice(ranks or [launcher]).kill()
        process.communicate(timeout=TIMEOUT_SECONDS)
    wait_until(lambda: not any(map(get_name, members)))  # A live rank would refuse the takeover.
    return start_seconds


def get_name(process):
    """Returns None once the process has ended."""
    with contextlib.suppress(psutil.NoSuchProcess):
        return process.name() if process.status() != psutil.STATUS_ZOMBIE else None


def check_killed_launches(client, directory, kill_count, make_command, read_state):
    """Returns how many checkpoints the kills interrupted.

    `read_state` returns the step of the restored files, and the hash of their fields.
    """

    def make_directory():
        return Path(tempfile.mkdtemp(dir=directory))

    def read_states(container):
        states = []
        for epoch, _ in container.list_retained_epochs():
            with (
                container.acquire_snapshot(epoch) as snapshot,
                tempfile.TemporaryDirectory(dir=directory) as input_directory,
            ):
                names = snapshot.restore_files(input_directory)
                states.append(read_state(snapshot, [Path(input_directory, name) for name in names]))
        return states

    killed, reference = (
        client.create_container(uuid.uuid4().hex, retain_count=10_000, writer_timeout=15)
        for _ in range(2)
    )
    generator, start_seconds = random.Random(kill_count), None
    for _ in range(kill_count):
        command = make_command(killed, MAX_STEP_COUNT, generator.randint(2, 4))
        start_seconds = kill_at_random_point(command, make_directory(), generator, start_seconds)
    step_count = len(killed.list_retained_epochs()) + 2
    for container in killed, reference:
        run_command(*make_command(container, step_count, 1), cwd=make_directory(), stdin=DEVNULL)

    expected = read_states(reference)
    assert [step for step, _ in expected] == list(range(1, step_count + 1))
    assert len({digest for _, digest in expected}) == step_count > kill_count / 2
    assert read_states(killed) == expected
    aborted_count = killed.get_committed_epoch() - step_count
    for container in killed, reference:
        client.delete_container(container.name, force=True)
    return aborted_count


def test_fortran_model_with_netcdf_tiles(client, install_prefix, output_directory):
    run_command(
        *("cmake", "-G", "Ninja", "-S", REPOSITORY / "examples/fortran_files"),
        *("-B", output_directory, f"-DCMAKE_PREFIX_PATH={install_prefix}"),
        "-DMPI_EXECUTABLE_SUFFIX=.mpich",
    )
    run_command("cmake", "--build", output_directory)

    def make_command(container, step_count, rank_count):
        program = output_directory / "tile_model"
        return ["mpiexec.mpich", "-n", rank_count, program, container.name, step_count, 1]

    def read_state(snapshot, paths):
        assert len(paths) == snapshot.attrs["tile_count"]
        with contextlib.ExitStack() as stack:
            tiles = [stack.enter_context(netCDF4.Dataset(path)) for path in paths]
            (step,) = {tile.step for tile in tiles}
            fields = [tile[name][:] for name in ("temperature", "salinity") for tile in tiles]
        return step, hashlib.sha256(np.concatenate(fields).tobytes()).digest()

    assert check_killed_launches(client, output_directory, 88, make_command, read_state) > 10


def test_veros_with_its_own_hdf5_restarts(client, output_directory):
    def make_command(container, step_count, _rank_count):
        script = REPOSITORY / "examples/veros/run_acc_with_files.py"
        options = "--step-count", step_count, "--checkpoint-interval", 1
        return [sys.executable, script, container.name, *options]

    def read_state(snapshot, paths):
        (path,) = paths
        digest = hashlib.sha256()
        with h5py.File(path) as file:
            for group in file.values():
                for variable in group.values():
                    digest.update(variable.name.encode() + variable[...].tobytes())
        return snapshot.attrs["step"], digest.digest()

    check_killed_launches(client, output_directory, 12, make_command, read_state)
