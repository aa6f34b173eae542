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


@pytest.mark.parametrize("unsupported_calls", ["", "renameat2", "renameat2 hard_link"])
def test_killed_download_mixes_no_checkpoints(
    container, output_directory, stop_download, make_fault_environment, unsupported_calls
):
    for index in itertools.count():
        target = write_files(output_directory / str(index), PREVIOUS_FILES)
        with stop_download(target, index, unsupported_calls=unsupported_calls) as process:
            if process is None:
                break
        files = read_files(target)
        assert files.items() <= PREVIOUS_FILES.items() or files.items() <= NEW_FILES.items()
        with stop_download(target, 0):  # The cleanup at its start must not mix the files either.
            assert read_files(target) == files
        environment = make_fault_environment(UNSUPPORTED_CALLS=unsupported_calls)
        run_cli("get-files", container.name, target, env=environment)
        check_regular_files(target, PREVIOUS_FILES | files)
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


def test_paused_cleanup_keeps_the_files_of_a_later_download(
    container, output_directory, stop_download
):
    for index in itertools.count():
        target = write_files(output_directory / str(index), PREVIOUS_FILES)
        with stop_download(target, 2):
            assert read_files(target) == {"unrelated": "kept"}
        with stop_download(target, index, epoch=2) as process:
            if process is None:
                break
            run_cli("get-files", container.name, target, "--epoch", 1)
            process.send_signal(signal.SIGCONT)
            collect_results([process])
        check_regular_files(target, NEW_FILES)
    assert index >= len(STORED_FILES)


def test_failed_undo_deletes_no_previous_file(container, output_directory, make_fault_environment):
    target = write_files(output_directory / "target", PREVIOUS_FILES)
    environment = make_fault_environment(FAILING_RENAME_INDEX="2+")
    error = run_cli("get-files", container.name, target, "--epoch", 1, exit_code=1, env=environment)
    assert "previous files remain" in error
    assert "unfinished get-files" in run_cli("put-files", container.name, target, exit_code=1)
    run_cli("get-files", container.name, target, "--epoch", 2)
    check_regular_files(target, PREVIOUS_FILES)


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="journal/bug-killed-get-files-mixes-checkpoints.md",
)
def test_killed_download_leaves_a_complete_checkpoint(output_directory, stop_download):
    target = write_files(output_directory / "target", PREVIOUS_FILES)
    with stop_download(target, 1) as process:
        assert process is not None
    if (files := read_files(target)) not in (PREVIOUS_FILES, NEW_FILES):
        pytest.fail(f"the directory has {files}")
