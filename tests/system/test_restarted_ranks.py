"""One of two ranks is restarted between two epochs."""

import os
import signal
import time

import pytest
from harness import EXECUTABLE, make_python_command, run_command, start_process

import epochstore

OPTIONS = {"run_id": "job", "writer_count": 2, "independent": True}
TIMEOUTS = "--writer-timeout-ms", 3000, "--stall-timeout-ms", 60_000


@pytest.mark.parametrize("agent_mode", ["off", "on"])
@pytest.mark.parametrize("is_paused", [False, True])
def test_only_a_paused_rank_costs_writer_timeout(container, agent_mode, is_paused, monkeypatch):
    monkeypatch.setenv("EPOCHSTORE_AGENT", agent_mode)
    run_command(EXECUTABLE, "container", "set", container.name, *TIMEOUTS)
    source = f"""
        container.open_epoch(1, rank=1, **{OPTIONS}).commit()
        print(flush=True)
        input()
    """

    def open_epoch(number, rank):
        return (
            epochstore.connect()
            .open_container(container.name)
            .open_epoch(number, rank=rank, **OPTIONS)
        )

    with start_process(*make_python_command(container, source)) as process:
        first_epoch = open_epoch(1, 0)  # Its client also keeps the agent running.
        first_epoch.commit()
        process.stdout.readline()
        process.send_signal(signal.SIGSTOP if is_paused else signal.SIGKILL)
        future = open_epoch(2, 0).commit_async()
        if is_paused:
            with pytest.raises(epochstore.EpochAbortedError, match="writer_timeout"):
                future.result()
        else:
            time.sleep(5)
            open_epoch(2, 1).commit()
            future.result()


@pytest.mark.parametrize("trigger", ["fork", "agent"])
def test_rank_that_has_exited_does_not_count_as_connected(container, trigger, monkeypatch):
    monkeypatch.setenv("EPOCHSTORE_AGENT", "on" if trigger == "agent" else "off")
    run_command(EXECUTABLE, "container", "set", container.name, *TIMEOUTS)
    source = f"""
        import os
        container.open_epoch(1, rank=1, **{OPTIONS}).commit()
        print(flush=True)
        input()
        if {trigger == "fork"} and os.fork() == 0:
            os.read(0, 1)
        os._exit(0)
    """
    client = epochstore.connect()

    def open_epoch(number, rank, client):
        return client.open_container(container.name).open_epoch(number, rank=rank, **OPTIONS)

    with start_process(*make_python_command(container, source)) as process:
        open_epoch(1, 0, client).commit()
        process.stdout.readline()
        if trigger == "agent":
            os.kill(int(client.get_metrics()["client_agent_pid"]), signal.SIGKILL)
            time.sleep(3)  # The next agent relays only heartbeats of rank 1.
        print(file=process.stdin, flush=True)
        process.wait()
        future = open_epoch(2, 0, epochstore.connect()).commit_async()
        time.sleep(5)
        open_epoch(2, 1, client).commit()
        future.result()
