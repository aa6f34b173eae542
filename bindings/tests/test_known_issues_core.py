"""Open bugs in timeouts. Each has a file journal/bug-*.md."""

import json
import os
import signal
import subprocess
import time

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


@pytest.fixture
def cluster_directory(output_directory, monkeypatch):
    monkeypatch.setenv("EPOCHSTORE_AGENT", "off")
    yield output_directory / "cluster"
    run_cluster_command(output_directory / "cluster", "down", check=False)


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
