"""A limit on threads or epoll subscriptions fails or delays a call, and ends no process."""

import pytest
from harness import EXECUTABLE, make_python_command, run_command


def test_connect_without_a_thread_raises_an_error(container, make_fault_environment):
    source = """
        import pytest
        with pytest.raises(epochstore.IoError, match="start a thread"):
            epochstore.connect()
        assert container.get_committed_epoch() == 0
    """
    environment = make_fault_environment(
        ONLY_THREAD_INDEX="0", OPENBLAS_NUM_THREADS="1", EPOCHSTORE_AGENT="off"
    )
    run_command(*make_python_command(container, source), env=environment)


@pytest.mark.parametrize("agent_mode", ["off", "on"])
def test_rollback_needs_only_the_library_thread(container, make_fault_environment, agent_mode):
    for number in (1, 2):
        with container.open_epoch(number) as epoch:
            for name in "abcd":
                epoch.require_array(name, 4)[:] = number
    environment = make_fault_environment(
        ONLY_THREAD_INDEX="1" if agent_mode == "on" else "0",  # An agent's launch comes first.
        OPENBLAS_NUM_THREADS="1",
        EPOCHSTORE_AGENT=agent_mode,
        SLURM_JOB_ID=container.name,  # No agent runs for this job.
    )
    source = "container.rollback(1, force=True)"
    run_command(*make_python_command(container, source), env=environment)
    with container.acquire_snapshot() as snapshot:
        assert [snapshot.open_array(name)[0] for name in "abcd"] == [1] * 4


def test_rollback_command_without_a_thread_names_the_cause(container, make_fault_environment):
    run_command(EXECUTABLE, "put", container.name, "table", "key", "value")
    environment = make_fault_environment(ONLY_THREAD_INDEX="0", EPOCHSTORE_AGENT="off")
    command = [EXECUTABLE, "container", "rollback", container.name, "--epoch", 1]
    assert "start a thread" in run_command(*command, should_succeed=False, env=environment)


def test_cluster_up_without_a_thread_names_the_cause(output_directory, make_fault_environment):
    command = [EXECUTABLE, "cluster", "up", "--directory", output_directory / "cluster"]
    environment = make_fault_environment(ONLY_THREAD_INDEX="-1")
    assert "start a thread" in run_command(*command, should_succeed=False, env=environment)


def test_refused_epoll_subscription_is_retried(container, make_fault_environment):
    environment = make_fault_environment(FAILING_EPOLL_PATH="socket:", EPOCHSTORE_AGENT="off")
    run_command(EXECUTABLE, "put", container.name, "table", "key", "value", env=environment)
    with container.acquire_snapshot() as snapshot:
        assert snapshot.open_key_value("table")["key"] == b"value"
