"""Open bugs in retention, aggregation, catch-up and timeouts. Each has a file journal/bug-*.md."""

import contextlib
import json
import os
import signal
import socket
import subprocess
import threading
import time
import tomllib

import pytest
from harness import EXECUTABLE

import epochstore


def expect_bug(slug, strict=True):
    return pytest.mark.xfail(strict=strict, raises=AssertionError, reason=f"journal/bug-{slug}.md")


def run_cluster_command(directory, *arguments, check=True):
    """Returns standard output. A failure raises CalledProcessError, which xfail does not accept."""
    command = [EXECUTABLE, "cluster", *map(str, arguments), "--directory", directory]
    return subprocess.run(command, check=check, capture_output=True, timeout=120).stdout


def get_cluster_status(directory):
    return json.loads(run_cluster_command(directory, "status", "--json", check=False))


def connect_to_new_cluster(directory, *options, coordinator_count=1):
    counts = ["--servers", 3, "--coordinators", coordinator_count, "--group-count", 16]
    run_cluster_command(directory, "up", *counts, *options)
    return epochstore.connect(directory / "cluster.toml")


def poll_condition(condition, timeout_seconds):
    deadline = time.monotonic() + timeout_seconds
    while not (result := condition()) and time.monotonic() < deadline:
        time.sleep(0.2)
    return result


@pytest.fixture
def cluster_directory(output_directory, monkeypatch):
    monkeypatch.setenv("EPOCHSTORE_AGENT", "off")
    yield output_directory / "cluster"
    run_cluster_command(output_directory / "cluster", "down", check=False)


@expect_bug("deleted-values-stay-for-minutes", strict=False)
def test_deleted_values_are_freed_beside_many_keys(cluster_directory):
    def count_used_bytes():
        byte_count = 0
        for path in (cluster_directory / "data/server-0").glob("*.segment"):
            with contextlib.suppress(FileNotFoundError):
                byte_count += path.stat().st_blocks * 512
        return byte_count

    container = connect_to_new_cluster(cluster_directory).create_container("ocean", retain_count=1)
    with container.open_epoch(1) as epoch:
        table = epoch.require_key_value("floats")
        table.update((str(index), b"position") for index in range(500_000))
        table["restart"] = os.urandom(48 << 20)
    time.sleep(6)
    limit_bytes = count_used_bytes() - (32 << 20)
    with container.open_epoch(2) as epoch:
        del epoch.require_key_value("floats")["restart"]
    assert poll_condition(lambda: count_used_bytes() < limit_bytes, 8)


@expect_bug("flapping-follower-suspends-writer-timeout", strict=False)
def test_timeouts_run_while_a_follower_stalls_repeatedly(cluster_directory):
    client = connect_to_new_cluster(cluster_directory, coordinator_count=3)
    container = client.create_container("ocean", stall_timeout=3)
    idle_clients = [epochstore.connect(cluster_directory / "cluster.toml") for _ in range(20)]
    for idle_client in idle_clients:
        idle_client.list_containers()
    status = get_cluster_status(cluster_directory)
    follower_pid = next(
        node["pid"]
        for node in status["nodes"]
        if node["name"].startswith("coordinator") and node["name"] != status["leader"]
    )
    stalled_epoch = container.open_epoch(1)
    future = container.open_epoch(2, independent=True).commit_async()
    deadline = time.monotonic() + 13
    while not (is_decided := future.done()) and time.monotonic() < deadline:
        os.kill(follower_pid, signal.SIGSTOP)
        time.sleep(2)
        os.kill(follower_pid, signal.SIGCONT)
        time.sleep(0.03)
    stalled_epoch.abort()
    future.result()
    assert is_decided, "epoch 1 blocked epoch 2 for 13 s, although stall_timeout is 3 s"


def start_proxy(listener, target_address, response_bytes_per_second):
    """Forwards the connections of `listener` until it is shut down."""

    def copy_bytes(source, target, bytes_per_second):
        with source, contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                target.sendall(data)
                time.sleep(len(data) / bytes_per_second)
            target.shutdown(socket.SHUT_RDWR)

    def accept_connections():
        with contextlib.suppress(OSError):
            while True:
                caller, _ = listener.accept()
                server = socket.socket()
                server.connect_ex(target_address)
                for arguments in (caller, server, 1e9), (server, caller, response_bytes_per_second):
                    threading.Thread(target=copy_bytes, args=arguments, daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()


@expect_bug("large-values-time-out-in-catch-up")
def test_catch_up_of_a_value_that_takes_longer_than_a_peer_call(cluster_directory):
    # The deadline of a peer call is 3.6 s, and the value takes at least 4.2 s.
    client = connect_to_new_cluster(cluster_directory, "--set", "lag_timeout_ms=600")
    container = client.create_container("ocean")
    nodes = get_cluster_status(cluster_directory)["nodes"]
    os.kill(next(node["pid"] for node in nodes if node["name"] == "server-2"), signal.SIGKILL)
    with container.open_epoch(1) as epoch:
        epoch.require_key_value("restart")["rank-0"] = os.urandom(4 << 20)
    del epoch, container, client
    run_cluster_command(cluster_directory, "down")
    config_path = cluster_directory / "cluster.toml"
    config = config_path.read_text()
    with contextlib.ExitStack() as stack:
        for server in tomllib.loads(config)["servers"][:2]:
            port = int(server["address"].rpartition(":")[2])
            listener = stack.enter_context(socket.create_server(("127.0.0.1", port)))
            stack.callback(listener.shutdown, socket.SHUT_RDWR)
            start_proxy(listener, ("127.0.0.2", port), response_bytes_per_second=1e6)
            line = next(line for line in config.splitlines() if server["address"] in line)
            config = config.replace(line, f'{line}\nlisten_address = "127.0.0.2:{port}"')
        config_path.write_text(config)
        run_cluster_command(cluster_directory, "up", "--no-wait")
        assert poll_condition(lambda: get_cluster_status(cluster_directory)["healthy"], 15)
