"""Servers within their memory budget, and processes with few file descriptors."""

import re

import numpy as np
from harness import EXECUTABLE, run_command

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
