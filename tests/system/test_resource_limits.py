"""Servers within their memory budget, and processes with few file descriptors."""

import os
import re
import subprocess

import numpy as np
from harness import EXECUTABLE, run_command

import epochstore

MIB = 1 << 20


def get_peak_server_bytes():
    pattern = r'^epochstore_process_peak_resident_bytes{node="server-\d+"} (\S+)'
    return max(map(float, re.findall(pattern, run_command(EXECUTABLE, "metrics"), re.M)))


def test_concurrent_epochs_stay_within_the_memory_budget(start_cluster):
    client = start_cluster(3, f"server_memory_bytes={128 * MIB}")
    epochs = [client.create_container(f"job-{index}").open_epoch(1) for index in range(120)]
    tables = [epoch.require_key_value("particles") for epoch in epochs]
    for first_index in range(0, 16_000, 2000):
        pairs = {f"{first_index + index:08}".ljust(160): bytes(24) for index in range(2000)}
        for table in tables:
            table.update(pairs)
    for epoch in epochs:
        epoch.commit()
    assert get_peak_server_bytes() <= 128 * MIB


def test_many_open_segments_stay_within_the_memory_budget(start_cluster):
    client = start_cluster(3, f"server_memory_bytes={128 * MIB}")
    values = np.random.default_rng(1).bytes(8000)
    epochs = [client.create_container(f"job-{index}").open_epoch(1) for index in range(150)]
    for first_index in range(0, 300, 20):
        for epoch in epochs:
            pairs = {str(first_index + index): values for index in range(20)}
            epoch.require_key_value("table").update(pairs)
    for epoch in epochs:
        epoch.commit()
    assert get_peak_server_bytes() <= 128 * MIB


def test_servers_commit_with_few_descriptors(start_cluster):
    start_cluster(3, launcher=("prlimit", "--nofile=64"))
    client = epochstore.connect(unreachable_timeout=5)
    value = os.urandom(500_000)
    containers = [client.create_container(str(index)) for index in range(100)]
    epochs = [container.open_epoch(1) for container in containers]
    for epoch in epochs:
        epoch.require_key_value("table")["key"] = value
    for future in [epoch.commit_async() for epoch in epochs]:
        future.result()
    for container in containers:
        with container.acquire_snapshot() as snapshot:
            assert snapshot.open_key_value("table")["key"] == value


def test_node_refuses_too_few_descriptors(start_cluster):
    start_cluster(3)
    command = "prlimit", "--nofile=63", EXECUTABLE, "server", "--id", "0"
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode != 0
    assert "`ulimit -n` is 63; a node needs at least 64" in result.stderr
