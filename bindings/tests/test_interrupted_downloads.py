"""A get-files that is killed, paused or fails at each of its renames."""

import contextlib
import itertools
import os
import signal

import pytest
from copy_support import collect_results, run_cli
from harness import EXECUTABLE, start_process

PREVIOUS_FILES = {"a": "previous a", "sub/c": "previous c", "unrelated": "kept"}
STORED_FILES = {"a": "new a", "b": "new b", "sub/c": "new c"}
NEW_FILES = PREVIOUS_FILES | STORED_FILES


def write_files(directory, files):
    for name, text in files.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_text(text)
    return directory


def read_files(directory):
    paths = {name: directory / name for name in NEW_FILES}
    return {name: path.read_text() for name, path in paths.items() if path.exists()}


def check_regular_files(directory, expected):
    assert read_files(directory) == expected
    paths = [path for path in directory.rglob("*") if path.name != "sub"]
    assert len(paths) == len(expected) and not any(path.is_symlink() for path in paths)


@pytest.fixture(autouse=True)
def store_trees(container, output_directory):
    """A download of epoch 2 changes no file, so it only cleans up after a killed one."""
    for epoch, files in enumerate([STORED_FILES, {"unrelated": "kept"}], 1):
        run_cli(
            "put-files", container.name, write_files(output_directory / f"epoch-{epoch}", files)
        )


@pytest.fixture
def stop_download(container, make_fault_environment):
    @contextlib.contextmanager
    def stop_at_rename(target, index, *options, epoch=1, unsupported_calls=""):
        """Yields the process, and then kills it. Yields None if it has no rename `index`."""
        environment = make_fault_environment(
            STOPPING_RENAME_INDEX=str(index), UNSUPPORTED_CALLS=unsupported_calls
        )
        command = ["get-files", container.name, target, "--epoch", epoch, "--threads", 1, "--json"]
        with start_process(EXECUTABLE, *command, *options, env=environment) as process:
            event = os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
            if event.si_code != os.CLD_STOPPED:
                collect_results([process])
            yield process if event.si_code == os.CLD_STOPPED else None

    return stop_at_rename


@pytest.mark.parametrize("unsupported_calls", ["", "renameat2", "renameat2 hard_link", "symlinkat"])
def test_killed_download_leaves_one_checkpoint(
    container, output_directory, stop_download, unsupported_calls
):
    for index in itertools.count():
        target = write_files(output_directory / str(index), PREVIOUS_FILES)
        with stop_download(target, index, unsupported_calls=unsupported_calls) as process:
            if process is None:
                break
        files = read_files(target)
        if "link" in unsupported_calls:
            assert files.items() <= PREVIOUS_FILES.items() or files.items() <= NEW_FILES.items()
        else:
            assert files in (PREVIOUS_FILES, NEW_FILES)
        run_cli("get-files", container.name, target)
        check_regular_files(target, files)
    assert index >= len(STORED_FILES)
    check_regular_files(target, NEW_FILES)


def test_failed_rename_is_undone_without_an_exchange_of_names(
    container, output_directory, stop_download, make_fault_environment
):
    for index in itertools.count():
        target = write_files(output_directory / f"stopped-{index}", PREVIOUS_FILES)
        with stop_download(target, index, unsupported_calls="renameat2") as process:
            if process is None:
                break
        target = write_files(output_directory / str(index), PREVIOUS_FILES)
        environment = make_fault_environment(
            FAILING_RENAME_INDEX=str(index), UNSUPPORTED_CALLS="renameat2"
        )
        run_cli("get-files", container.name, target, "--epoch", 1, exit_code=1, env=environment)
        check_regular_files(target, PREVIOUS_FILES)
    assert index >= len(STORED_FILES)


@pytest.mark.parametrize("unsupported_calls", ["", "renameat2"])
def test_paused_cleanup_keeps_the_files_of_a_later_download(
    container, output_directory, stop_download, unsupported_calls
):
    for index in itertools.count():
        target = write_files(output_directory / str(index), PREVIOUS_FILES)
        with stop_download(target, 2):
            assert read_files(target) == PREVIOUS_FILES
        with stop_download(target, index, epoch=2, unsupported_calls=unsupported_calls) as process:
            if process is None:
                break
            run_cli("get-files", container.name, target, "--epoch", 1)
            process.send_signal(signal.SIGCONT)
            collect_results([process])
        check_regular_files(target, NEW_FILES)
    assert index >= len(STORED_FILES)


def test_link_of_a_killed_download_is_not_stored(container, output_directory, stop_download):
    target = write_files(output_directory / "target", PREVIOUS_FILES)
    with stop_download(target, 2):
        for path in target.glob("sub/.epochstore-*"):
            path.unlink()
    error = run_cli("put-files", container.name, target / "sub", exit_code=1)
    assert "unfinished get-files" in error
