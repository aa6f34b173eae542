"""put-files, import and rollback as several processes, in launches that share a --run-id."""

import contextlib
import os
import shlex
import signal
import time
import uuid
from subprocess import DEVNULL

import pytest
from copy_support import collect_results, run_cli, run_ranks, start_rank, write_epoch
from harness import EXECUTABLE, TIMEOUT_SECONDS, pause_nodes, start_process, wait_until

RANK_COUNT = 3


@pytest.fixture
def target(container):
    """A container whose timeouts outlast the test, so that a relaunch cannot rely on them."""
    names = ["--writer-timeout-ms", "--stall-timeout-ms", "--epoch-timeout-ms"]
    run_cli("container", "set", container.name, *(f"{name}=3600000" for name in names))
    return container


def make_commands(command, client, target, directory, launch):
    """Returns each rank's arguments. What a rank stores contains the text `launch`."""
    options = ["--run-id", "8.0", "--threads", 2]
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


def read_launches(container):
    with container.acquire_snapshot() as snapshot:
        names = [name for name, _ in snapshot.list_objects() if name != "_epochstore/files"]
        return [value for name in names for value in snapshot.open_key_value(name).values()]


def wait_for_joins(container, epoch, process_count):
    def count_joined_ranks():
        if container.get_next_epoch() <= epoch:
            return 0
        return run_cli("epoch", "show", container.name, epoch)["joined_count"]

    first_count = RANK_COUNT  # The ranks with which rank 0 acknowledges the processes.
    wait_until(lambda: count_joined_ranks() == first_count + 2 * process_count)


@pytest.mark.parametrize("command", ["put-files", "import", "rollback"])
@pytest.mark.parametrize("first_launch_size", [1, 2])
def test_relaunch_does_not_complete_the_epoch_of_a_killed_launch(
    client, target, output_directory, command, first_launch_size
):
    old, new = (make_commands(command, client, target, output_directory, name) for name in "ab")
    with contextlib.ExitStack() as stack:
        for rank in range(first_launch_size):
            stack.enter_context(start_rank(old[rank], rank, RANK_COUNT))
        wait_for_joins(target, 1, first_launch_size)
    with contextlib.ExitStack() as stack:
        processes = [
            stack.enter_context(start_rank(new[rank], rank, RANK_COUNT)) for rank in (1, 2)
        ]
        wait_for_joins(target, 1, RANK_COUNT)
        processes.append(stack.enter_context(start_rank(new[0], 0, RANK_COUNT)))
        assert [result["epoch"] for result in collect_results(processes)] == [2] * RANK_COUNT
    assert run_cli("epoch", "show", target.name, 1)["state"] == "aborted"
    assert read_launches(target) == [b"b"] * RANK_COUNT


@pytest.mark.parametrize("command", ["put-files", "import"])
def test_relaunch_fences_a_suspended_launch(client, target, output_directory, command):
    """The coordinator cannot tell a suspended rank 0 from one that was killed on another host."""
    old, new = (make_commands(command, client, target, output_directory, name) for name in "ab")
    with start_rank(old[0], 0, RANK_COUNT) as first, start_rank(old[1], 1, RANK_COUNT) as second:
        wait_for_joins(target, 1, 2)
        wait_until(lambda: run_cli("epoch", "show", target.name, 1)["finished_count"] == 2)
        first.send_signal(signal.SIGSTOP)
        run_ranks(new)
        first.send_signal(signal.SIGCONT)
        errors = collect_results([first, second], should_succeed=False)
    assert all("took the container over" in error for error in errors), errors
    assert read_launches(target) == [b"b"] * RANK_COUNT


def test_restart_count_separates_launches_that_overlap(client, target, output_directory):
    old, new = (make_commands("put-files", client, target, output_directory, name) for name in "ab")
    environment = os.environ | {"SLURM_RESTART_COUNT": "1"}
    with contextlib.ExitStack() as stack:

        def start_new_rank(rank):
            return stack.enter_context(start_rank(new[rank], rank, RANK_COUNT, env=environment))

        stack.enter_context(start_rank(old[1], 1, RANK_COUNT))
        processes = [start_new_rank(0), start_new_rank(2)]
        wait_for_joins(target, 1, 2)
        assert "has epoch 1 open" in run_cli(*old[0], exit_code=1)
        collect_results([*processes, start_new_rank(1)])
    assert read_launches(target) == [b"b"] * RANK_COUNT


@pytest.fixture
def suspend_in_scan(make_fault_environment):
    @contextlib.contextmanager
    def start_suspended_rank(arguments, rank, rank_count):
        environment = make_fault_environment(STOPPING_STAT_PATH="/restart-")
        with start_rank(arguments, rank, rank_count, env=environment) as process:
            os.waitid(os.P_PID, process.pid, os.WSTOPPED)
            yield process

    return start_suspended_rank


@pytest.mark.parametrize("restart_count", [0, 1])
def test_suspended_launch_does_not_commit_over_its_relaunch(
    client, target, output_directory, suspend_in_scan, restart_count
):
    old, new = (make_commands("put-files", client, target, output_directory, name) for name in "ab")
    with suspend_in_scan(old[0], 0, 1) as process:
        run_cli(*new[0], "--restart-count", restart_count)
        process.send_signal(signal.SIGCONT)
        assert "a later launch" in collect_results([process], should_succeed=False)[0]
    assert read_launches(target) == [b"b"]


def test_suspended_relaunch_commits_over_the_earlier_launch(
    client, target, output_directory, suspend_in_scan
):
    old, new = (make_commands("put-files", client, target, output_directory, name) for name in "ab")
    with suspend_in_scan(old[0], 0, 1) as first, suspend_in_scan(new[0], 0, 1) as second:
        for process in first, second:
            process.send_signal(signal.SIGCONT)
            collect_results([process])
    assert read_launches(target) == [b"b"]


@pytest.mark.parametrize("command", ["put-files", "import", "rollback"])
def test_lower_restart_count_is_refused_after_the_relaunch_has_ended(
    client, target, output_directory, command
):
    old, new = (make_commands(command, client, target, output_directory, name) for name in "ab")
    run_cli(*new[0], "--restart-count", 1)
    assert "--restart-count 1" in run_cli(*old[0], exit_code=1)
    assert target.get_next_epoch() == 2


def test_rank_that_was_suspended_in_its_scan_does_not_join_the_relaunch(
    client, target, output_directory, suspend_in_scan
):
    old, new = (make_commands("put-files", client, target, output_directory, name) for name in "ab")
    start_time = time.monotonic()
    with suspend_in_scan(old[1], 1, RANK_COUNT) as survivor:
        with start_rank(old[0], 0, RANK_COUNT):
            wait_for_joins(target, 1, 1)
        # The launches start further apart than the ranks of the first one.
        time.sleep(time.monotonic() - start_time)
        with start_rank(new[0], 0, RANK_COUNT) as first, start_rank(new[2], 2, RANK_COUNT) as third:
            wait_for_joins(target, 2, 2)
            survivor.send_signal(signal.SIGCONT)
            assert "has replaced" in collect_results([survivor], should_succeed=False)[0]
            with start_rank(new[1], 1, RANK_COUNT) as second:
                collect_results([first, second, third])
    assert read_launches(target) == [b"b"] * RANK_COUNT


def test_rank_that_started_before_rank_0_yields_to_a_later_one(
    client, target, output_directory, suspend_in_scan
):
    old, new = (make_commands("put-files", client, target, output_directory, name) for name in "ab")
    launch_interval = 4
    with suspend_in_scan(old[1], 1, RANK_COUNT) as survivor:
        time.sleep(launch_interval)
        with start_rank(new[0], 0, RANK_COUNT) as first, start_rank(new[2], 2, RANK_COUNT) as third:
            wait_for_joins(target, 1, 2)
            resume_time = time.monotonic()
            survivor.send_signal(signal.SIGCONT)
            time.sleep(0.5)
            survivor.send_signal(signal.SIGSTOP)
            if time.monotonic() - resume_time >= launch_interval:
                pytest.skip("the survivor ran for longer than launch_interval")
            joined_count = run_cli("epoch", "show", target.name, 1)["joined_count"]
            assert joined_count == RANK_COUNT + 2 * 2
            with start_rank(new[1], 1, RANK_COUNT) as second:
                collect_results([first, second, third])
    assert read_launches(target) == [b"b"] * RANK_COUNT


@pytest.mark.parametrize(
    "variables",
    [
        ("SLURM_STEP_ID", "SLURM_PROCID", "SLURM_STEP_NUM_TASKS"),
        ("PMIX_NAMESPACE", "OMPI_COMM_WORLD_RANK", "OMPI_COMM_WORLD_SIZE"),
    ],
)
def test_launcher_separates_launches_with_equal_restart_counts(
    client, target, output_directory, variables
):
    old, new = (make_commands("put-files", client, target, output_directory, name) for name in "ab")

    def start_task(commands, launch, rank):
        values = dict(zip(variables, map(str, (launch, rank, RANK_COUNT)), strict=True))
        return start_rank(commands[rank], rank, RANK_COUNT, env=os.environ | values)

    with start_task(new, 2, 0) as first:
        wait_for_joins(target, 1, 1)
        with start_task(old, 1, 1), start_task(new, 2, 2) as third:
            time.sleep(1)  # The survivor would join meanwhile.
            with start_task(new, 2, 1) as second:
                collect_results([first, third])
                assert read_launches(target) == [b"b"] * RANK_COUNT
                collect_results([second])


@pytest.mark.parametrize(
    "inherited_variables",
    ["", "SLURM_JOB_ID=5 SLURM_STEP_ID=0 SLURM_PROCID=0 SLURM_STEP_NUM_TASKS=$PMI_SIZE"],
    ids=["no_step", "inherited_step"],
)
def test_mpich_separates_launches_with_equal_restart_counts(
    client, target, output_directory, inherited_variables
):
    old, new = (make_commands("put-files", client, target, output_directory, name) for name in "ab")

    def start_launch(commands, launch):
        """Each rank waits for allow_start(), and ends once the output directory is removed."""
        arguments = []
        for rank, command in enumerate(commands):
            share = ["--rank", rank, "--rank-count", RANK_COUNT]
            script = (
                f"until [ -e {launch}-{rank} ]; do [ -e {launch} ] || exit; sleep 0.05; done; "
                f"{inherited_variables} "
                f"{shlex.join(map(str, [EXECUTABLE, *command, *share]))} || exit"
            )
            arguments += [":", "-n", 1, "sh", "-c", script]
        return start_process("mpiexec.hydra", *arguments[1:], stdin=DEVNULL, cwd=output_directory)

    def allow_start(launch, rank):
        (output_directory / f"{launch}-{rank}").touch()

    with start_launch(old, "a"), start_launch(new, "b") as relaunch:
        allow_start("b", 0)
        allow_start("b", 2)
        wait_for_joins(target, 1, 2)
        allow_start("a", 1)
        time.sleep(1)  # The survivor would join meanwhile.
        allow_start("b", 1)
        wait_until(lambda: target.get_committed_epoch() == 1)
        assert read_launches(target) == [b"b"] * RANK_COUNT
        streams = relaunch.communicate(timeout=TIMEOUT_SECONDS)
        assert relaunch.returncode == 0, streams


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
@pytest.mark.parametrize("command", ["import", "rollback"])
def test_failed_copy_into_a_new_container_can_be_repeated(
    client, container, output_directory, command, signal_number
):
    name = container.name
    commands = make_commands(command, client, container, output_directory, "a")
    client.delete_container(name)
    with start_rank(commands[0], 0, RANK_COUNT) as process:
        wait_until(lambda: name in client.list_containers())
        wait_for_joins(client.open_container(name), 1, 1)
        process.send_signal(signal_number)
        collect_results([process], should_succeed=False)
    run_ranks(commands)
    assert read_launches(client.open_container(name)) == [b"a"] * RANK_COUNT


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/files/survivor-joins-relaunch.md"
)
def test_rank_whose_rank_0_never_ran_does_not_join_the_relaunch(
    client, target, output_directory, suspend_in_scan
):
    old, new = (make_commands("put-files", client, target, output_directory, name) for name in "ab")
    with suspend_in_scan(old[1], 1, 2) as survivor, start_rank(new[0], 0, 2):
        survivor.send_signal(signal.SIGCONT)
        survivor.wait()
    assert sorted(read_launches(target)) != [b"a", b"b"]


def test_signal_that_arrives_with_the_abort_ends_a_searching_rank(
    client, target, output_directory, make_fault_environment
):
    commands = make_commands("put-files", client, target, output_directory, "a")
    with start_rank(commands[0], 0, RANK_COUNT):
        wait_for_joins(target, 1, 1)
    environment = make_fault_environment(SIGNAL_TRIGGER="an operator aborted it")
    with start_rank(commands[1], 1, RANK_COUNT, env=environment) as process:
        wait_for_joins(target, 1, 2)
        time.sleep(0.2)  # The library's next call then polls for a signal.
        run_cli("epoch", "abort", target.name, 1)
        assert process.wait(timeout=60) == 130


def test_killed_launch_on_this_host_does_not_delay_another_job(client, target, output_directory):
    old, new = (make_commands("put-files", client, target, output_directory, name) for name in "ab")
    other_job = ["put-files", target.name, new[0][2]]
    with start_rank(old[0], 0, RANK_COUNT):
        wait_for_joins(target, 1, 1)
        assert "has epoch 1 open" in run_cli(*other_job, exit_code=1)
    assert run_cli(*other_job)["epoch"] == 2


@pytest.mark.parametrize("thread_count, rank_count", [(3, 2), (2, 3)])
def test_ranks_with_different_options_fail_together(
    target, output_directory, thread_count, rank_count
):
    (output_directory / "file").touch()
    command = ["put-files", target.name, output_directory, "--run-id", 1, "--threads"]
    with (
        start_rank([*command, 2], 0, 2) as first,
        start_rank([*command, thread_count], 1, rank_count) as second,
    ):
        errors = collect_results([first, second], should_succeed=False)
    assert all("rank 1 differ" in error for error in errors), errors


def test_missing_rank_is_reported_after_the_stall_timeout(container, output_directory):
    run_cli("container", "set", container.name, "--stall-timeout-ms", 500)
    (output_directory / "file").touch()
    command = ["put-files", container.name, output_directory, "--run-id", 1]
    with start_rank(command, 0, 2) as process:
        error = collect_results([process], should_succeed=False)[0]
    assert "stall_timeout" in error and "1 of 2 processes" in error, error


def test_rollback_process_joins_while_it_still_lists_its_source(client, target, output_directory):
    run_cli("container", "set", target.name, "--stall-timeout-ms=20000")
    commands = make_commands("rollback", client, target, output_directory, "a")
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
