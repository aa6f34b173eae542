"""A get-files that finds existing files, or is killed, paused or fails at each of its renames."""

import contextlib
import itertools
import os
import signal

import pytest
from copy_support import collect_results, run_cli
from harness import EXECUTABLE, run_command, start_process

PREVIOUS_FILES = {"unrelated": "kept"}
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


@pytest.mark.parametrize("unsupported_calls", ["", "renameat2"])
def test_concurrent_downloads_of_one_epoch_succeed(
    container, output_directory, stop_download, unsupported_calls
):
    for index in itertools.count():
        target = write_files(output_directory / str(index), PREVIOUS_FILES)
        with stop_download(target, index, unsupported_calls) as process:
            if process is None:
                break
            run_cli("get-files", container.name, target)
            assert read_files(target) == NEW_FILES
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


@pytest.mark.parametrize("failing_index", range(len(STORED_FILES)))
def test_download_with_a_failed_rename_cannot_be_stored(
    container, output_directory, make_fault_environment, failing_index
):
    target = write_files(output_directory / "target", PREVIOUS_FILES)
    environment = make_fault_environment(FAILING_RENAME_INDEX=str(failing_index))
    run_cli("get-files", container.name, target, exit_code=1, env=environment)
    assert "unfinished get-files" in run_cli("put-files", container.name, target, exit_code=1)
    run_cli("get-files", container.name, target)
    check_regular_files(target, NEW_FILES)


@pytest.mark.parametrize("text", ["old c", "longer c"])
@pytest.mark.parametrize("rank", [0, 1])
def test_other_contents_are_refused_before_any_change(container, output_directory, rank, text):
    target = write_files(output_directory / "target", {"sub/c": text})
    status = (output_directory / "source/sub/c").stat()
    os.utime(target / "sub/c", ns=(status.st_atime_ns, status.st_mtime_ns))
    share = ["--shared", "--epoch", 1, "--rank", rank, "--rank-count", 2]
    assert "sub/c exists" in run_cli("get-files", container.name, target, *share, exit_code=1)
    check_regular_files(target, {"sub/c": text})


def test_link_is_accepted_only_with_the_stored_target(container, output_directory):
    (output_directory / "source/link").symlink_to("ab")
    run_cli("put-files", container.name, output_directory / "source")
    for link_target, exit_code in ("a", 1), ("ac", 1), ("abc", 1), ("ab", 0):
        target = write_files(output_directory / link_target, PREVIOUS_FILES)
        (target / "link").symlink_to(link_target)
        run_cli("get-files", container.name, target, exit_code=exit_code)


@pytest.mark.parametrize("unsupported_calls", ["", "renameat2"])
def test_download_that_another_epoch_overtakes_adds_no_file(
    container, output_directory, stop_download, unsupported_calls
):
    target = write_files(output_directory / "target", PREVIOUS_FILES)
    other_files = {"a": "old a", "sub/c": "old c"}
    with stop_download(target, 0, unsupported_calls) as process:
        run_cli("put-files", container.name, write_files(output_directory / "other", other_files))
        run_cli("get-files", container.name, target)
        process.send_signal(signal.SIGCONT)
        assert "a exists" in collect_results([process], should_succeed=False)[0]
    check_regular_files(target, PREVIOUS_FILES | other_files)


@pytest.mark.parametrize("unsupported_calls", ["", "renameat2"])
@pytest.mark.parametrize("is_killed", [True, False])
def test_new_directory_appears_complete(
    container, output_directory, stop_download, unsupported_calls, is_killed
):
    for index in itertools.count():
        target = output_directory / str(index) / "target"
        with stop_download(f"{target}/", index, unsupported_calls) as process:
            if process is None:
                break
            assert not target.exists()
            if not is_killed:
                run_cli("get-files", container.name, target)
                process.send_signal(signal.SIGCONT)
                collect_results([process])
        run_cli("get-files", container.name, target)
        check_regular_files(target, STORED_FILES)
        assert list(target.parent.iterdir()) == [target]
    assert index > len(STORED_FILES)


@pytest.mark.parametrize("is_new_directory", [True, False])
def test_files_are_durable_before_they_get_their_names(
    container, output_directory, make_fault_environment, is_new_directory
):
    target, log_path = output_directory / "target", output_directory / "sync.log"
    if not is_new_directory:
        target.mkdir()
    failing = make_fault_environment(FAILING_SYNC_PATH="sub/.epochstore-")
    assert "sync" in run_cli("get-files", container.name, target, exit_code=1, env=failing)
    assert read_files(target) == {}
    logging = make_fault_environment(SYNC_LOG_PATH=str(log_path))
    run_cli("get-files", container.name, target, env=logging)
    names = [os.path.basename(line) for line in log_path.read_text().splitlines()]
    assert sorted(name[-2:] for name in names[: len(STORED_FILES)]) == ["-0", "-1", "-2"]
    assert {"sub", output_directory.name} <= set(names)
    assert any(name.endswith("-d") if is_new_directory else name == "target" for name in names)


@pytest.mark.parametrize("other_target", ["sibling", "."])
def test_download_without_locks_leaves_another_directory_alone(
    other_container_name, output_directory, stop_download, make_fault_environment, other_target
):
    parent = output_directory / "scratch"
    with stop_download(parent / "target", len(STORED_FILES), "flock") as process:
        environment = make_fault_environment(UNSUPPORTED_CALLS="flock")
        run_cli("get-files", other_container_name, parent / other_target, env=environment)
        process.send_signal(signal.SIGCONT)
        collect_results([process])
    check_regular_files(parent / "target", STORED_FILES)


def test_directory_that_seems_abandoned_loses_its_name_before_any_file(
    output_directory, stop_download
):
    parent = output_directory / "scratch"
    with stop_download(parent / "target", len(STORED_FILES), "flock"):
        (temporary_directory,) = parent.glob("*-d")
        with stop_download(parent / "target", 0, "flock"):
            check_regular_files(temporary_directory, STORED_FILES)


def test_new_directory_in_a_parent_that_cannot_be_listed(container, output_directory):
    parent = output_directory / "scratch"
    parent.mkdir(0o300)
    # Without its capabilities, root is subject to the modes.
    prefix = ["setpriv", "--bounding-set=-all", "--inh-caps=-all"] if os.geteuid() == 0 else []
    run_command(*prefix, EXECUTABLE, "get-files", container.name, parent / "target")
    parent.chmod(0o700)
    check_regular_files(parent / "target", STORED_FILES)
