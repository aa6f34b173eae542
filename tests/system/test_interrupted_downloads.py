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
def store_tree(container, output_directory):
    run_cli("put-files", container.name, write_files(output_directory / "source", STORED_FILES))


@pytest.fixture
def other_container_name(container, output_directory):
    """A download of this container changes no file, so it only cleans up after a killed one."""
    name = f"{container.name}-other"
    run_cli("container", "create", name)
    run_cli("put-files", name, write_files(output_directory / "other", {"unrelated": "kept"}))
    return name


@pytest.fixture
def stop_download(container, make_fault_environment):
    @contextlib.contextmanager
    def stop_at_rename(target, index, unsupported_calls=""):
        """Yields the process, and then kills it. Yields None if it has no rename `index`."""
        environment = make_fault_environment(
            STOPPING_RENAME_INDEX=str(index), UNSUPPORTED_CALLS=unsupported_calls
        )
        command = ["get-files", container.name, target, "--threads", 1, "--json"]
        with start_process(EXECUTABLE, *command, env=environment) as process:
            event = os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
            if event.si_code != os.CLD_STOPPED:
                collect_results([process])
            yield process if event.si_code == os.CLD_STOPPED else None

    return stop_at_rename


@pytest.mark.parametrize("unsupported_calls", ["", "renameat2"])
def test_killed_download_cannot_be_stored_until_it_is_repeated(
    container, other_container_name, output_directory, stop_download, unsupported_calls
):
    for index in itertools.count():
        target = write_files(output_directory / str(index), PREVIOUS_FILES)
        with stop_download(target, index, unsupported_calls=unsupported_calls) as process:
            if process is None:
                break
        run_cli("get-files", other_container_name, target)
        assert "unfinished get-files" in run_cli("put-files", container.name, target, exit_code=1)
        run_cli("get-files", container.name, target)
        check_regular_files(target, NEW_FILES)
    assert index >= len(STORED_FILES)
    check_regular_files(target, NEW_FILES)


def test_concurrent_download_hides_no_file(container, output_directory, stop_download):
    for index in itertools.count():
        target = write_files(output_directory / str(index), NEW_FILES)
        with stop_download(target, index) as process:
            if process is None:
                break
            assert read_files(target) == NEW_FILES
            run_cli("get-files", container.name, target)
            process.send_signal(signal.SIGCONT)
            collect_results([process])
        check_regular_files(target, NEW_FILES)
    assert index >= len(STORED_FILES)


def test_repeated_download_first_frees_the_space_of_a_killed_one(output_directory, stop_download):
    target = write_files(output_directory / "target", PREVIOUS_FILES)
    with stop_download(target, 1):
        paths = {path for path in target.rglob("*") if path.is_file() and path.stat().st_size}
    temporary_paths = paths - {target / name for name in NEW_FILES}
    assert temporary_paths
    with stop_download(target, 0):
        assert not any(path.exists() for path in temporary_paths)


@pytest.mark.parametrize(
    ("failing_index", "unsupported_calls"),
    [("1+", ""), ("1+", "renameat2"), ("1", "renameat2,linkat")],
)
def test_download_with_an_incomplete_undo_cannot_be_stored(
    container, output_directory, make_fault_environment, failing_index, unsupported_calls
):
    target = write_files(output_directory / "target", PREVIOUS_FILES)
    for index in failing_index, "0+":  # The second download renames nothing.
        environment = make_fault_environment(
            FAILING_RENAME_INDEX=index, UNSUPPORTED_CALLS=unsupported_calls
        )
        run_cli("get-files", container.name, target, "--threads", 1, exit_code=1, env=environment)
        assert read_files(target).keys() >= PREVIOUS_FILES.keys()
        assert "unfinished get-files" in run_cli("put-files", container.name, target, exit_code=1)
    run_cli("get-files", container.name, target)
    check_regular_files(target, NEW_FILES)


@pytest.mark.parametrize("failing_index", range(len(STORED_FILES)))
def test_failed_rename_is_undone_without_an_exchange(
    container, output_directory, make_fault_environment, failing_index
):
    target = write_files(output_directory / "target", PREVIOUS_FILES)
    environment = make_fault_environment(
        FAILING_RENAME_INDEX=str(failing_index), UNSUPPORTED_CALLS="renameat2"
    )
    run_cli("get-files", container.name, target, "--threads", 1, exit_code=1, env=environment)
    check_regular_files(target, PREVIOUS_FILES)


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="journal/bugs/files/killed-get-files-mixes-checkpoints.md",
)
def test_interrupted_download_leaves_one_checkpoint(output_directory, stop_download):
    target = write_files(output_directory / "target", PREVIOUS_FILES)
    with stop_download(target, 1) as process:
        assert process is not None
    if (files := read_files(target)) not in (PREVIOUS_FILES, NEW_FILES):
        pytest.fail(f"the directory has {files}")
