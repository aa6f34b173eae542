"""A killed or paused launch leaves no file or lock that stops the next one."""

import contextlib
import os
import signal
import sys
import textwrap

import pytest
from harness import make_python_command, run_command, start_cluster, start_process

RESTART_SOURCE = """
    with container.start_checkpointer(force=True).open_restart() as snapshot:
        snapshot.restore_files(".")
"""
READER_SOURCE = "container.acquire_snapshot().restore_files('.')"
# Shorter than the test's own limit, since a blocked restore never ends.
RESTORE_TIMEOUT_SECONDS = 120


@pytest.fixture
def directory(container, output_directory):
    """An empty directory. The container has a checkpoint with the file `state`."""
    (output_directory / "state").write_text("1")
    with container.start_checkpointer() as checkpointer, checkpointer.open_checkpoint() as epoch:
        epoch.add_files(output_directory, ["state"])
    (output_directory / "run").mkdir()
    return output_directory / "run"


@pytest.fixture
def pause_restore(container, directory, make_fault_environment):
    @contextlib.contextmanager
    def pause_before_rename(source):
        environment = make_fault_environment(STOPPING_RENAME_INDEX="0", EPOCHSTORE_AGENT="off")
        command = make_python_command(container, source)
        with start_process(*command, cwd=directory, env=environment) as process:
            event = os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
            assert event.si_code == os.CLD_STOPPED, process.stderr.read()
            yield process

    return pause_before_rename


def run_restore(container, source, directory):
    command = make_python_command(container, source)
    run_command("timeout", RESTORE_TIMEOUT_SECONDS, *command, cwd=directory)
    assert (directory / "state").read_text() == "1"


def test_restart_removes_the_temporary_files_of_another_host(container, directory, pause_restore):
    with pause_restore(RESTART_SOURCE):
        pass
    host_start = len(".epochstore-") + 32
    for name in os.listdir(directory):
        new_name = name[:host_start] + "0" * 16 + name[host_start + 16 :]
        (directory / name).rename(directory / new_name)
    run_restore(container, RESTART_SOURCE, directory)
    assert os.listdir(directory) == ["state"]


def test_restart_ignores_a_paused_launch(container, directory, pause_restore):
    with pause_restore(RESTART_SOURCE):
        run_restore(container, RESTART_SOURCE, directory)
        assert os.listdir(directory) == ["state"]


def test_restore_gives_up_the_lock_of_a_paused_reader(container, directory, pause_restore):
    with pause_restore(READER_SOURCE) as process:
        run_restore(container, READER_SOURCE, directory)
        process.send_signal(signal.SIGCONT)
        assert process.wait() == 0
    assert os.listdir(directory) == ["state"]


@pytest.mark.parametrize("is_working_directory", [True, False])
def test_restart_removes_the_moved_files_of_a_killed_launch(
    container, directory, monkeypatch, is_working_directory
):
    source = """
        import os, pathlib
        checkpoint = (checkpointer := container.start_checkpointer()).open_checkpoint()
        pathlib.Path("state").write_text("2")
        checkpoint.add_files(".", mode="move")
        os._exit(0)
    """
    run_command(*make_python_command(container, source), cwd=directory)
    assert list(directory.glob(".epochstore-staging-*/*/*"))
    if is_working_directory:
        monkeypatch.chdir(directory)
    with container.start_checkpointer(force=True) as checkpointer:
        if not is_working_directory:
            with checkpointer.open_restart() as snapshot:
                snapshot.restore_files(directory / "input")
        assert not list(directory.glob(".epochstore-*"))


def test_launch_keeps_the_moved_files_of_another_cluster(output_directory):
    source = """
        import epochstore, os, pathlib, sys
        container = epochstore.connect(sys.argv[1]).create_container("ocean")
        container.open_epoch(int(sys.argv[2])).commit()
        checkpoint = (checkpointer := container.start_checkpointer()).open_checkpoint()
        pathlib.Path("state").write_text("1")
        checkpoint.add_files(".", ["state"], mode="move")
        os._exit(0)
    """
    for epoch in 1, 5:
        with start_cluster(output_directory / str(epoch)) as config_path:
            arguments = "-c", textwrap.dedent(source), config_path, epoch
            run_command(sys.executable, *arguments, cwd=output_directory)
    assert len(list(output_directory.glob(".epochstore-staging-*/*/*"))) == 2
