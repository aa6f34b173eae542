"""Upgrades a cluster to the stand-in for the next release, while jobs of both releases run."""

import concurrent.futures
import contextlib
import hashlib
import json
import os
import signal
import socket
import statistics
import sys
from pathlib import Path

import pytest
from harness import (
    EXECUTABLE,
    run_command,
    start_cluster,
    start_process,
    wait_until,
)
from next_release import NEXT_EXECUTABLE, NEXT_LIBRARY_ENVIRONMENT

import epochstore


@pytest.fixture
def directory(output_directory, monkeypatch):
    directory = output_directory / "cluster"
    with start_cluster(directory, server_count=4, coordinator_count=3) as config_path:
        monkeypatch.setenv("EPOCHSTORE_CONFIG", str(config_path))
        monkeypatch.setenv("EPOCHSTORE_AGENT", "on")
        yield directory


def get_status():
    return json.loads(run_command(EXECUTABLE, "cluster", "status", "--json"))


def is_running(pid):
    with contextlib.suppress(OSError):
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
    return False


def stop_nodes(is_selected):
    pids = [node["pid"] for node in get_status()["nodes"] if is_selected(node)]
    for pid in pids:
        os.kill(pid, signal.SIGTERM)
    wait_until(lambda: not any(map(is_running, pids)))


def stop_node(name):
    stop_nodes(lambda node: node["name"] == name)


def restart_node(name, executable):
    stop_node(name)
    run_command(executable, "cluster", "up")


def list_releases():
    return [release["version"] for release in get_status()["versions"]["releases"]]


def sum_metric(name):
    lines = run_command(EXECUTABLE, "metrics").splitlines()
    return sum(float(line.split()[-1]) for line in lines if line.startswith(f"epochstore_{name}"))


def count_marks():
    return sum_metric("marks_total")


def hash_files(directory):
    return {path: hashlib.sha256(path.read_bytes()).digest() for path in directory.iterdir()}


def list_agent_executables(config_path):
    executables = set()
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            arguments = (process / "cmdline").read_bytes().split(b"\0")
            if arguments[:2] == [b"epochstore-agent", bytes(config_path)]:
                executables.add((process / "exe").readlink())
    return executables


@contextlib.contextmanager
def run_job(name, write_seconds=0, **variables):
    """Yields the growing list of the checkpoints' durations. An abort fails the test."""
    program = Path(__file__).with_name("rolling_upgrade_job.py")
    arguments = (sys.executable, program, name, write_seconds)
    durations = []
    with (
        concurrent.futures.ThreadPoolExecutor() as executor,
        start_process(*arguments, env=os.environ | variables) as process,
    ):
        reader = executor.submit(lambda: [durations.append(float(line)) for line in process.stdout])
        wait_until(lambda: durations or reader.done())
        yield durations
        final_count = len(durations) + 2
        wait_until(lambda: len(durations) >= final_count or reader.done())
        process.stdin.close()
        assert (process.stderr.read(), process.wait()) == ("", 0)
        reader.result()
    print(f"{name}: {len(durations)} checkpoints, median {statistics.median(durations):.3f} s,")
    print(f"  maximum {max(durations):.3f} s")


def test_jobs_run_through_an_upgrade_a_downgrade_and_a_finalization(directory):
    (old_release,) = list_releases()
    old_version = get_status()["versions"]["cluster_version"]
    with (
        run_job("model", write_seconds=3) as durations,
        run_job("old"),
        run_job("new", **NEXT_LIBRARY_ENVIRONMENT),
    ):
        assert len(list_agent_executables(directory / "cluster.toml")) == 2
        assert "newer release" in run_command(NEXT_EXECUTABLE, "mark", should_succeed=False)
        run_command(NEXT_EXECUTABLE, "cluster", "restart")
        assert list_releases() == ["next"]
        assert "not finalized" in run_command(EXECUTABLE, "cluster", "status")
        assert "finalize-upgrade" in run_command(NEXT_EXECUTABLE, "mark", should_succeed=False)
        assert count_marks() == 0

        run_command(EXECUTABLE, "cluster", "restart")
        assert list_releases() == [old_release]
        run_command(NEXT_EXECUTABLE, "cluster", "restart")
        assert get_status()["versions"]["cluster_version"] == old_version

        run_command(NEXT_EXECUTABLE, "cluster", "finalize-upgrade")
        assert get_status()["versions"]["cluster_version"] == old_version + 1
        run_command(NEXT_EXECUTABLE, "mark")
        audit_path = directory / "data/coordinator-0/audit.log"  # The request has no audit code.
        wait_until(lambda: '"action":"mark_cluster"' in audit_path.read_text())
        wait_until(count_marks)
        assert "clients of the previous release" in run_command(EXECUTABLE, "cluster", "status")
        run_command(NEXT_EXECUTABLE, "cluster", "restart")
        with run_job("old-after-finalization"):
            pass
    assert max(durations) <= 2 * min(durations)


def test_upgrade_by_rack_as_in_the_guide(output_directory, monkeypatch):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        base_port = 10_000 + listener.getsockname()[1] % 2000 * 10
    hosts = [f"127.63.{rack}.{host} rack{rack}\n" for rack in range(3) for host in [1, 2]]
    (output_directory / "hosts").write_text("".join(hosts))
    run_command(
        *(EXECUTABLE, "cluster", "init", "--directory", output_directory / "cluster"),
        *("--hosts", output_directory / "hosts", "--coordinators", 3, "--group-count", 32),
        *("--base-port", base_port, "--data-directory", output_directory / "data"),
    )
    monkeypatch.setenv("EPOCHSTORE_CONFIG", str(output_directory / "cluster/cluster.toml"))
    run_command(EXECUTABLE, "node", "format", "--all")
    try:
        run_command(EXECUTABLE, "cluster", "up")
        with run_job("model", write_seconds=3) as durations, run_job("old"):
            for rack in range(3):
                selection = ("--rack", f"rack{rack}", "--timeout-seconds", 600)
                run_command(
                    EXECUTABLE, "node", "start-maintenance", *selection, "--duration", "30min"
                )
                stop_nodes(lambda node, rack=rack: node["address"].startswith(f"127.63.{rack}."))
                run_command(NEXT_EXECUTABLE, "cluster", "up", "--no-wait")
                run_command(EXECUTABLE, "node", "end-maintenance", *selection)
            assert list_releases() == ["next"]
            run_command(NEXT_EXECUTABLE, "cluster", "finalize-upgrade")
            wait_until(count_marks)
        assert max(durations) <= 2 * min(durations)
    finally:
        run_command(EXECUTABLE, "cluster", "down")


def test_finalization_needs_every_node_and_then_excludes_the_old_release(directory):
    container = epochstore.connect().create_container("ocean")
    with container.open_epoch(1) as epoch:
        epoch.attrs["title"] = "kept"
    finalize = (NEXT_EXECUTABLE, "cluster", "finalize-upgrade")
    assert "already" in run_command(*finalize)
    run_command(NEXT_EXECUTABLE, "cluster", "restart")
    for name in ["server-1", "coordinator-2"]:
        restart_node(name, EXECUTABLE)
        assert len(list_releases()) == 2
        assert name in run_command(*finalize, should_succeed=False)
        stop_node(name)
        assert name in run_command(*finalize, should_succeed=False)
        run_command(NEXT_EXECUTABLE, "cluster", "up")
    compaction_count = sum_metric("raft_compactions_total")
    assert "now uses" in run_command(*finalize)
    wait_until(lambda: sum_metric("raft_compactions_total") >= compaction_count + 3)

    for role in ["server", "coordinator"]:
        stop_node(f"{role}-1")
        hashes = hash_files(directory / f"data/{role}-1")
        output = run_command(EXECUTABLE, role, "--id", 1, should_succeed=False)
        assert "start this node with the newer release" in output
        assert hash_files(directory / f"data/{role}-1") == hashes
        run_command(NEXT_EXECUTABLE, "cluster", "up")
    with container.acquire_snapshot() as snapshot:
        assert snapshot.attrs["title"] == "kept"


def test_leader_refuses_a_log_command_that_lacks_its_gate(directory):
    run_command(NEXT_EXECUTABLE, "cluster", "restart")
    container = epochstore.connect().create_container("ocean")
    for number in [777_777_777, 777_777_778]:  # See tests/next_release/generate_sources.py.
        with container.open_epoch(number) as epoch:
            epoch.attrs["number"] = number
    message = "lacks its gate: epochstore.coordinator.stored.Command.mark"
    wait_until(lambda: any(message in log.read_text() for log in directory.glob("**/coord*.log")))
    assert count_marks() == 0


def test_rebuilt_log_stays_finalized(directory):
    run_command(NEXT_EXECUTABLE, "cluster", "restart")
    run_command(NEXT_EXECUTABLE, "cluster", "finalize-upgrade")
    version = get_status()["versions"]["cluster_version"]
    run_command(NEXT_EXECUTABLE, "cluster", "down")
    for path in directory.glob("data/coordinator-*"):
        path.rename(directory / path.name)
    assert "has no log" in run_command(NEXT_EXECUTABLE, "cluster", "up", should_succeed=False)
    output = run_command(EXECUTABLE, "cluster", "rebuild-log", should_succeed=False)
    assert "of the cluster's release" in output
    run_command(NEXT_EXECUTABLE, "cluster", "rebuild-log")
    assert get_status()["versions"]["cluster_version"] == version
