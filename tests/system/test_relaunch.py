"""put-files, import and rollback as several processes, which a token joins to one launch."""

import contextlib
import os
import re
import signal
import time
import uuid
from pathlib import Path

import pytest
from copy_support import (
    collect_results,
    make_launch_option,
    run_cli,
    run_ranks,
    start_rank,
    write_epoch,
)
from harness import make_python_command, pause_nodes, run_command, wait_until

COMMANDS = ["put-files", "import", "rollback"]
RANK_COUNT = 3


@pytest.fixture
def target(container):
    """A container whose timeouts outlast the test, so that a relaunch cannot rely on them."""
    names = ["--writer-timeout-ms", "--stall-timeout-ms", "--epoch-timeout-ms"]
    run_cli("container", "set", container.name, *(f"{name}=3600000" for name in names))
    return container


def make_commands(command, client, target, directory, launch):
    """Returns each rank's arguments, without a token. What a rank stores is the text `launch`."""
    options = ["--threads", 2]
    if command == "put-files":
        paths = [directory / launch / str(rank) for rank in range(RANK_COUNT)]
        for path in paths:
            path.mkdir(parents=True)
            (path / f"restart-{path.name}").write_text(launch)
        return [[command, target.name, path, *options] for path in paths]
    source = client.create_container(uuid.uuid4().hex)
    with write_epoch(source) as epoch:
        for rank in range(RANK_COUNT):
            epoch.require_key_value(f"table-{rank}")["launch"] = launch.encode()
    if command == "rollback":
        arguments = ["container", command, source.name, "--epoch", 1, "--target", target.name]
    else:
        run_cli("export", source.name, directory / launch)
        arguments = [command, target.name, directory / launch]
    return [[*arguments, *options]] * RANK_COUNT


def add_token(commands, target, *options):
    option = make_launch_option(target.name, "--run-id", "job/8 0", *options)
    return [[*command, *option] for command in commands]


def read_launches(container):
    with container.acquire_snapshot() as snapshot:
        names = [name for name, _ in snapshot.list_objects() if name != "_epochstore/files"]
        return [value for name in names for value in snapshot.open_key_value(name).values()]


def wait_for_joins(container, epoch, process_count):
    def count_joined_ranks():
        if container.get_next_epoch() <= epoch:
            return 0
        return run_cli("epoch", "show", container.name, epoch)["joined_count"]

    wait_until(lambda: count_joined_ranks() == 2 * process_count)


@pytest.mark.parametrize("command", COMMANDS)
@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP, signal.SIGCONT])
def test_relaunch_aborts_the_epoch_of_the_earlier_launch(
    client, target, output_directory, command, signal_number
):
    old, new = (make_commands(command, client, target, output_directory, name) for name in "ab")
    old = add_token(old, target)
    with start_rank(old[0], 0, RANK_COUNT) as first, start_rank(old[1], 1, RANK_COUNT) as second:
        wait_for_joins(target, 1, 2)
        first.send_signal(signal_number)
        new = add_token(new, target)
        with start_rank(old[2], 2, RANK_COUNT) as third:
            assert [result["epoch"] for result in run_ranks(new)] == [2] * RANK_COUNT
            first.send_signal(signal.SIGCONT)
            errors = collect_results([first, second, third], should_succeed=False)
    if signal_number == signal.SIGKILL:
        del errors[0]
    assert all("took the container over" in error for error in errors), errors
    assert run_cli("epoch", "show", target.name, 1)["state"] == "aborted"
    assert read_launches(target) == [b"b"] * RANK_COUNT


@pytest.mark.parametrize("command", COMMANDS)
@pytest.mark.parametrize("survivor_rank", [0, 1])
@pytest.mark.parametrize("starts_first", [True, False])
def test_survivor_of_a_launch_without_an_epoch_does_not_join_the_relaunch(
    client, target, output_directory, command, survivor_rank, starts_first
):
    """Both tokens have the same epoch number."""
    old, new = (make_commands(command, client, target, output_directory, name) for name in "ab")
    old, new = add_token(old, target), add_token(new, target)

    def check_survivor():
        with start_rank(old[survivor_rank], survivor_rank, RANK_COUNT) as survivor:
            assert "took the container over" in collect_results([survivor], should_succeed=False)[0]

    if starts_first:
        check_survivor()
    with start_rank(new[0], 0, RANK_COUNT) as first, start_rank(new[2], 2, RANK_COUNT) as third:
        wait_for_joins(target, 1, 2)
        if not starts_first:
            check_survivor()
        with start_rank(new[1], 1, RANK_COUNT) as second:
            collect_results([first, second, third])
    assert read_launches(target) == [b"b"] * RANK_COUNT


@pytest.mark.parametrize("command", ["import", "rollback"])
def test_survivor_that_was_paused_at_any_request_does_not_fence_the_relaunch(
    client, target, output_directory, make_fault_environment, command
):
    old, new = (make_commands(command, client, target, output_directory, name) for name in "ab")
    for send_index in range(24):
        environment = make_fault_environment(STOPPING_SEND_INDEX=str(send_index))
        with start_rank(add_token(old, target)[0], 0, RANK_COUNT, env=environment) as survivor:
            assert os.WIFSTOPPED(os.waitpid(survivor.pid, os.WUNTRACED)[1])
            relaunch = add_token(new, target)
            survivor.send_signal(signal.SIGCONT)
            collect_results([survivor], should_succeed=False)
        run_ranks(relaunch)
    assert read_launches(target) == [b"b"] * RANK_COUNT


@pytest.mark.parametrize("command", COMMANDS)
def test_token_is_valid_for_one_epoch_of_one_container(client, target, output_directory, command):
    commands = make_commands(command, client, target, output_directory, "a")
    other_token = make_launch_option(uuid.uuid4().hex, "--create")[1]
    launched = add_token(commands, target)
    for token in "", "1", other_token, launched[0][-1][:-1]:
        assert "is no token" in run_cli(*commands[0], "--launch", token, exit_code=2)
    run_ranks(launched)
    run_ranks(launched, should_succeed=False)
    assert target.get_next_epoch() == 2


@pytest.mark.parametrize("command", COMMANDS)
def test_token_delays_no_writer_and_ends_with_its_commit(client, target, output_directory, command):
    commands = add_token(make_commands(command, client, target, output_directory, "a"), target)
    assert run_cli("put", target.name, "table", "key", "value")["epoch"] == 1
    run_ranks(commands, should_succeed=False)
    assert read_launches(target) == [b"value"]


def test_launch_yields_to_another_job_unless_forced(client, target, output_directory):
    commands = make_commands("put-files", client, target, output_directory, "a")
    epoch = target.open_epoch(1)
    error = run_cli("launch", target.name, "--run-id", "job", exit_code=1)
    assert "has epoch 1 open" in error and "--force" in error
    epoch.commit()
    assert "is running" in run_cli("launch", target.name, exit_code=1)
    assert run_ranks(add_token(commands, target, "--force"))[0]["epoch"] == 2


def test_inherited_restart_count_does_not_fence_a_requeued_job(client, target, output_directory):
    for launch, count in ("a", "2"), ("b", "1"):
        command = make_commands("put-files", client, target, output_directory, launch)[0]
        run_cli(*command, "--run-id", "42.2", env=os.environ | {"SLURM_RESTART_COUNT": count})
    assert read_launches(target) == [b"b"]


def test_suspended_single_process_does_not_commit_over_its_relaunch(
    client, target, output_directory, make_fault_environment
):
    old, new = (make_commands("put-files", client, target, output_directory, name) for name in "ab")
    environment = make_fault_environment(STOPPING_STAT_PATH="/restart-")
    with start_rank([*old[0], "--run-id", "job"], 0, 1, env=environment) as process:
        os.waitid(os.P_PID, process.pid, os.WSTOPPED)
        run_cli(*new[0], "--run-id", "job")
        process.send_signal(signal.SIGCONT)
        assert "is fenced" in collect_results([process], should_succeed=False)[0]
    assert read_launches(target) == [b"b"]


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
@pytest.mark.parametrize("command", ["import", "rollback"])
def test_failed_copy_into_a_new_container_can_be_repeated(
    client, container, output_directory, command, signal_number
):
    name = container.name
    commands = make_commands(command, client, container, output_directory, "a")
    client.delete_container(name)
    with start_rank(add_token(commands, container, "--create")[0], 0, RANK_COUNT) as process:
        wait_for_joins(client.open_container(name), 1, 1)
        process.send_signal(signal_number)
        collect_results([process], should_succeed=False)
    run_ranks(add_token(commands, container, "--create"))
    assert read_launches(client.open_container(name)) == [b"a"] * RANK_COUNT


def has_signal_handler(pid, signal_number):
    mask = re.search(r"SigCgt:\s*(\w+)", Path(f"/proc/{pid}/status").read_text())[1]
    return bool(int(mask, 16) >> (signal_number - 1) & 1)


def test_signal_during_any_request_ends_a_rank_that_waits_for_rank_0(
    client, target, output_directory, make_fault_environment
):
    """A call can complete despite the signal, which the rank must not forget."""
    commands = add_token(make_commands("import", client, target, output_directory, "a"), target)
    for send_index in range(32):
        environment = make_fault_environment(STOPPING_SEND_INDEX=str(send_index))
        with start_rank(commands[1], 1, RANK_COUNT, env=environment) as process:
            assert os.WIFSTOPPED(os.waitpid(process.pid, os.WUNTRACED)[1])
            has_handler = has_signal_handler(process.pid, signal.SIGTERM)
            process.terminate()
            process.send_signal(signal.SIGCONT)
            assert process.wait(timeout=60) == (130 if has_handler else -signal.SIGTERM)
    assert has_handler and target.get_next_epoch() == 1


@pytest.mark.parametrize("command", COMMANDS)
@pytest.mark.parametrize("is_token_earlier", [False, True])
def test_open_epoch_of_a_killed_writer_leaves_no_rank_waiting(
    client, target, output_directory, command, is_token_earlier
):
    commands = make_commands(command, client, target, output_directory, "a")
    launched = add_token(commands, target) if is_token_earlier else None
    source = "import os; epoch = container.open_epoch(1); os.kill(os.getpid(), 9)"
    run_command(*make_python_command(target, source), should_succeed=False)
    start_time = time.monotonic()
    if launched:
        run_ranks(launched, should_succeed=False)
    else:
        assert "--force" in run_cli("launch", target.name, exit_code=1)
    assert time.monotonic() - start_time < 45
    assert run_ranks(add_token(commands, target, "--force"))[0]["epoch"] == 2
    assert read_launches(target) == [b"a"] * RANK_COUNT


def test_killed_launch_on_this_host_does_not_delay_another_job(client, target, output_directory):
    old, new = (make_commands("put-files", client, target, output_directory, name) for name in "ab")
    other_job = ["put-files", target.name, new[0][2]]
    with start_rank(add_token(old, target)[0], 0, RANK_COUNT):
        wait_for_joins(target, 1, 1)
        assert "has epoch 1 open" in run_cli(*other_job, exit_code=1)
    assert run_cli(*other_job)["epoch"] == 2


@pytest.mark.parametrize("thread_count, rank_count", [(3, 2), (2, 3)])
def test_ranks_with_different_options_fail_together(
    target, output_directory, thread_count, rank_count
):
    (output_directory / "file").touch()
    command = [
        "put-files",
        target.name,
        output_directory,
        *make_launch_option(target.name),
        "--threads",
    ]
    with (
        start_rank([*command, 2], 0, 2) as first,
        start_rank([*command, thread_count], 1, rank_count) as second,
    ):
        errors = collect_results([first, second], should_succeed=False)
    assert all("differ from another" in error for error in errors), errors


@pytest.mark.parametrize("command", ["import", "rollback"])
def test_ranks_with_different_sources_fail_together(client, target, output_directory, command):
    commands = [make_commands(command, client, target, output_directory, name)[0] for name in "ab"]
    errors = run_ranks(add_token(commands, target), should_succeed=False)
    assert all("rank 1 differ" in error for error in errors), errors


@pytest.mark.parametrize("command", COMMANDS)
@pytest.mark.parametrize("rank", [0, 1])
def test_missing_rank_is_reported_after_the_stall_timeout(
    client, container, output_directory, command, rank
):
    run_cli("container", "set", container.name, "--stall-timeout-ms", 500)
    commands = make_commands(command, client, container, output_directory, "a")
    with start_rank(add_token(commands, container)[rank], rank, 2) as process:
        error = collect_results([process], should_succeed=False)[0]
    assert "stall_timeout" in error, error
    assert "never joined" in error or "rank 0 has not started" in error, error


def test_rollback_process_joins_while_it_still_lists_its_source(client, target, output_directory):
    run_cli("container", "set", target.name, "--stall-timeout-ms=20000")
    commands = add_token(make_commands("rollback", client, target, output_directory, "a"), target)
    with contextlib.ExitStack() as stack:

        def start_next_rank(rank):
            return stack.enter_context(start_rank(commands[rank], rank, RANK_COUNT))

        processes = [start_next_rank(0), start_next_rank(1)]
        wait_for_joins(target, 1, 2)
        with pause_nodes("server"):
            processes.append(start_next_rank(2))
            wait_for_joins(target, 1, RANK_COUNT)
        collect_results(processes)
    assert read_launches(target) == [b"a"] * RANK_COUNT
