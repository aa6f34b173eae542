"""The per-host agent, with real processes that are killed and paused."""

import concurrent.futures
import contextlib
import itertools
import json
import os
import shutil
import signal
import time
from pathlib import Path

import numpy as np
import pytest
from harness import (
    BUILD_DIRECTORY,
    EXECUTABLE,
    list_pins,
    make_python_command,
    run_command,
    start_cluster,
    start_process,
    wait_until,
)

import epochstore

MEBIBYTE = 1 << 20
VALUES = np.random.default_rng(1).integers(0, 256, 24 * MEBIBYTE, dtype=np.uint8)
# Clients with different timeouts share no agent, which isolates the tests.
UNREACHABLE_TIMEOUTS = itertools.count(301)


@pytest.fixture
def agent_client(client, monkeypatch):
    monkeypatch.setenv("EPOCHSTORE_AGENT", "on")
    return epochstore.connect(unreachable_timeout=next(UNREACHABLE_TIMEOUTS))


def get_agent_pid(client):
    pid = int(client.get_metrics()["client_agent_pid"])
    assert Path(f"/proc/{pid}/comm").read_text().startswith("epochstore-agen")
    return pid


@contextlib.contextmanager
def signal_process(pid, signal_number):
    os.kill(pid, signal_number)
    try:
        yield
    finally:
        if signal_number == signal.SIGSTOP:
            os.kill(pid, signal.SIGCONT)


def has_exited(pid):
    try:
        return "State:\tZ" in Path(f"/proc/{pid}/status").read_text()
    except (FileNotFoundError, ProcessLookupError):
        return True


def make_environment(**variables):
    return os.environ | {f"EPOCHSTORE_{name}": str(value) for name, value in variables.items()}


def read_report(process):
    line = process.stdout.readline()
    assert line, process.stderr.read()
    return json.loads(line)


def resume_processes(processes):
    for process in processes:
        print(file=process.stdin, flush=True)


def test_many_processes_share_one_agent_by_default(container):
    source = """
        import json, os, sys, time
        import numpy as np
        rank = int(sys.argv[1])
        values = np.random.default_rng(1).random((6, 100_000))
        epoch = container.open_epoch(1, run_id="job", rank=rank, writer_count=6)
        print(0, flush=True), input()
        while "client_agent_pid" not in client.get_metrics():
            time.sleep(0.1)
        with epoch:
            for name in "abcdefgh":
                epoch.require_array(name, values.shape)[rank] = values[rank]
        with container.acquire_snapshot() as snapshot:
            assert all((snapshot.open_array(name)[:] == values).all() for name in "abcdefgh")
        try:
            sys.exit(f"the process has child {os.waitpid(-1, os.WNOHANG)}")
        except ChildProcessError:
            print(json.dumps(client.get_metrics()), flush=True)
    """
    command = make_python_command(container, source)
    with contextlib.ExitStack() as stack:
        processes = [
            stack.enter_context(start_process(*command, rank, env=make_environment(AGENT="")))
            for rank in range(6)
        ]
        for process in processes:
            read_report(process)
        resume_processes(processes)
        reports = [read_report(process) for process in processes]
    assert len({report["client_agent_pid"] for report in reports}) == 1
    for report in reports:
        assert report["network_sent_bytes_total"] < 100_000
        assert report["network_received_bytes_total"] < 100_000
        # The other workers' processes may not have read yet.
        assert 1 <= report["agent_client_catalog_listings_total"] <= report["agent_workers"]


def test_agent_inherits_no_descriptor_and_exits_after_its_last_process(container):
    source = """
        import os, sys
        os.set_inheritable(os.open(sys.executable, os.O_RDONLY), True)
        os.environ["EPOCHSTORE_AGENT"] = "on"
        client = epochstore.connect(unreachable_timeout=299)
        print(client.get_metrics()["client_agent_pid"], flush=True)
        os.fork()
        input()
    """
    with start_process(*make_python_command(container, source)) as process:
        pid = int(read_report(process))
        targets = {os.readlink(path) for path in Path(f"/proc/{pid}/fd").iterdir()}
        assert not [target for target in targets if "python" in target or "pipe" in target]
        process.kill()
        wait_until(lambda: has_exited(pid))


def test_large_replies_arrive_in_shared_memory(agent_client, container):
    with container.open_epoch(1) as epoch:
        epoch.require_array("a", VALUES.shape, VALUES.dtype, chunk_shape=(MEBIBYTE,))[:] = VALUES
    snapshot = agent_client.open_container(container.name).acquire_snapshot()
    assert np.array_equal(snapshot.open_array("a")[:], VALUES)
    metrics = agent_client.get_metrics()
    assert metrics["agent_network_received_bytes_total"] >= VALUES.nbytes
    assert metrics.get("agent_shared_memory_copied_bytes_total", 0) < MEBIBYTE


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_failed_agent_affects_no_pin_read_or_epoch(agent_client, container, signal_number):
    container = agent_client.open_container(container.name)
    with container.open_epoch(1) as epoch:
        epoch.require_array("a", VALUES.shape, VALUES.dtype)[:] = VALUES
    snapshot = container.acquire_snapshot()
    pinned_array = snapshot.open_array("a")
    epoch = container.open_epoch(2)
    array = epoch.open_array("a")
    pid = get_agent_pid(agent_client)
    array[::2] = ~VALUES[::2]
    with signal_process(pid, signal_number), concurrent.futures.ThreadPoolExecutor() as pool:
        values = pool.submit(lambda: pinned_array[:])
        array[1::2] = ~VALUES[1::2]
        epoch.commit()
        assert np.array_equal(values.result(), VALUES)
        assert get_agent_pid(agent_client) != pid
    wait_until(lambda: has_exited(pid))

    for number in range(3, 7):
        container.open_epoch(number).commit()
    assert [(pin["epoch"], pin["pid"]) for pin in list_pins(container)] == [(1, os.getpid())]
    assert np.array_equal(pinned_array[:], VALUES)
    with container.acquire_snapshot() as newest:
        assert np.array_equal(newest.open_array("a")[:], ~VALUES)
    assert agent_client.get_metrics()["network_sent_bytes_total"] < MEBIBYTE


def test_agent_has_only_the_permissions_of_its_clients(container, output_directory, monkeypatch):
    monkeypatch.setenv("EPOCHSTORE_AGENT", "on")
    clients, credential_ids = {}, {}
    for access in ("read-write", "read-only"):
        path = output_directory / f"{access}.toml"
        options = ["--access", access, "--output", path, "--json"]
        output = run_command(EXECUTABLE, "credential", "issue", container.name, *options)
        credential_ids[access] = json.loads(output)["id"]
        clients[access] = epochstore.connect(path)
    writer, reader = (client.open_container(container.name) for client in clients.values())
    with writer.open_epoch(1) as epoch:
        epoch.require_key_value("table")["key"] = b"value"
    table = reader.borrow_snapshot(1).open_key_value("table")
    assert table["key"] == b"value"
    assert get_agent_pid(clients["read-only"]) != get_agent_pid(clients["read-write"])
    with pytest.raises(epochstore.PermissionDeniedError):
        reader.open_epoch(2)

    run_command(EXECUTABLE, "credential", "revoke", credential_ids["read-only"])
    with pytest.raises(epochstore.PermissionDeniedError):
        wait_until(lambda: table["key"] != b"value")
    assert writer.borrow_snapshot(1).open_key_value("table")["key"] == b"value"


# The shorter lease is renewed directly.
@pytest.mark.parametrize("writer_timeout", [2, 4])
def test_live_agent_does_not_hide_a_paused_rank(container, writer_timeout):
    source = """
        import sys
        rank, timeout = map(int, sys.argv[1:])
        epoch = container.open_epoch(
            1, run_id="job", rank=rank, writer_count=2, writer_timeout=timeout
        )
        epoch.require_array("a", (2, 100_000))[rank] = range(100_000)
        print(client.get_metrics()["client_agent_pid"], flush=True), input()
        epoch.commit()
    """
    command, environment = make_python_command(container, source), make_environment(AGENT="on")
    with (
        start_process(*command, 0, writer_timeout, env=environment) as live,
        start_process(*command, 1, writer_timeout, env=environment) as paused,
    ):
        assert read_report(live) == read_report(paused)
        paused.send_signal(signal.SIGSTOP)
        error = live.communicate("\n", timeout=120)[1]
        assert "writer_timeout" in error
        assert f"pid {paused.pid}" in error


def test_stalled_launch_of_an_agent_stops_no_heartbeat(container, output_directory, monkeypatch):
    monkeypatch.setenv("EPOCHSTORE_AGENT", "on")
    path = output_directory / "client.toml"
    options = ["--access", "read-write", "--output", path]
    run_command(EXECUTABLE, "credential", "issue", container.name, *options)
    client = epochstore.connect(path)
    epoch = client.open_container(container.name).open_epoch(1, writer_timeout=3)
    # A new agent blocks when it opens its config, as on a stalled file system.
    path.unlink()
    os.mkfifo(path)
    try:
        os.kill(get_agent_pid(client), signal.SIGKILL)
        time.sleep(4)
    finally:
        os.close(os.open(path, os.O_RDWR))
        path.unlink()
    epoch.commit()


def test_client_connects_directly_without_the_executable(container, output_directory):
    shutil.copy(BUILD_DIRECTORY / "lib/libepochstore.so.1", output_directory)
    source = """
        with container.open_epoch(1) as epoch:
            epoch.require_array("a", (100_000,))[:] = 1
        assert container.acquire_snapshot().open_array("a")[:].all()
    """
    environment = make_environment(AGENT="on", HOST_BUFFER_BYTES=3 << 20)
    environment["SLURM_JOB_ID"] = container.name  # No running agent belongs to this job.
    environment["LD_LIBRARY_PATH"] = str(output_directory)
    with start_process(*make_python_command(container, source), env=environment) as process:
        error = process.communicate(timeout=120)[1]
    assert process.returncode == 0, error
    assert error.count(f"epochstore-agent is not in {output_directory}") == 1


def test_processes_share_the_host_budget_and_a_killed_one_returns_its_part(output_directory):
    source = """
        import sys, threading
        import numpy as np
        epoch = container.open_epoch(int(sys.argv[1]), independent=True)
        array = epoch.require_array("a", (96, 1 << 20), "u1", chunk_shape=(1, 1 << 18))
        values = np.random.default_rng(1).integers(0, 256, 1 << 20, "u1")
        row_count = 0
        def write_rows():
            global row_count
            for row_count in range(96):
                array[row_count] = values
            epoch.commit()
        client.get_metrics()
        print(0, flush=True), input()
        thread = threading.Thread(target=write_rows)
        thread.start()
        for line in sys.stdin:
            print(row_count, flush=True)
        thread.join()
        assert (container.acquire_snapshot().open_array("a")[:] == values).all()
    """

    def count_rows(process):
        resume_processes([process])
        return read_report(process)

    with contextlib.ExitStack() as stack:
        config_path = stack.enter_context(start_cluster(output_directory / "cluster"))
        environment = make_environment(CONFIG=config_path, AGENT="", HOST_BUFFER_BYTES=64 << 20)
        environment["SLURM_JOB_ID"] = str(output_directory)  # No other test shares the budget.
        command = make_python_command(epochstore.connect(config_path).create_container("c"), source)
        survivor, killed = (
            stack.enter_context(start_process(*command, number, env=environment))
            for number in (1, 2)
        )
        read_report(survivor), read_report(killed)
        status = json.loads(run_command(EXECUTABLE, "cluster", "status", "--json", env=environment))
        with contextlib.ExitStack() as pauses:
            for node in status["nodes"]:
                if node["name"].startswith("server"):
                    pauses.enter_context(signal_process(node["pid"], signal.SIGSTOP))
            resume_processes([killed])
            wait_until(lambda: count_rows(killed) >= 56)
            resume_processes([survivor])
            time.sleep(0.5)
            assert count_rows(survivor) + count_rows(killed) <= 64
            killed.kill()
            wait_until(lambda: count_rows(survivor) >= 56)
            assert count_rows(survivor) <= 64
        error = survivor.communicate(timeout=120)[1]
        assert survivor.returncode == 0, error


@pytest.mark.parametrize(
    "variables",
    [
        {"AGENT": "yes"},
        {"AGENT_THREADS": "0"},
        {"HOST_BUFFER_BYTES": "8G"},
        {"HOST_BUFFER_BYTES": "1000"},
        {"HOST_BUFFER_BYTES": "9" * 30},
        {"HOST_BUFFER_BYTES": "8000000000", "AGENT": "off"},
    ],
)
def test_invalid_variable_is_named(client, monkeypatch, variables):
    for name, value in variables.items():
        monkeypatch.setenv(f"EPOCHSTORE_{name}", value)
    with pytest.raises(epochstore.InvalidArgumentError, match=next(iter(variables))):
        epochstore.connect()
