"""Reads that exceed the servers' memory budget are delayed, and still return the right data."""

import json
import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
from harness import EXECUTABLE, run_command

import epochstore


@pytest.fixture
def server_memory_bytes():
    return 16 << 20


@pytest.fixture
def low_memory_container(output_directory, monkeypatch, server_memory_bytes):
    options = ["--servers", 3, "--coordinators", 1, "--group-count", 64]
    options += ["--set", f"server_memory_bytes={server_memory_bytes}"]
    monkeypatch.setenv("EPOCHSTORE_CONFIG", str(output_directory / "cluster.toml"))
    try:
        run_command(EXECUTABLE, "cluster", "up", "--directory", output_directory, *options)
        yield epochstore.connect().create_container("ocean")
    finally:
        run_command(EXECUTABLE, "cluster", "down", "--directory", output_directory)


def sum_server_metric(name):
    pattern = rf'^epochstore_{name}{{node="server-\d+"}} (\S+)'
    return sum(map(float, re.findall(pattern, run_command(EXECUTABLE, "metrics"), re.MULTILINE)))


def test_deferred_reads_are_repeated(low_memory_container):
    generator = np.random.default_rng(1)
    expected = generator.random(1 << 20)
    with low_memory_container.open_epoch(1) as epoch:
        epoch.require_array("field", expected.shape, chunk_shape=(128,))[:] = expected
    with low_memory_container.acquire_snapshot() as snapshot, ThreadPoolExecutor(8) as pool:
        array = snapshot.open_array("field")
        for start, values in enumerate(pool.map(lambda start: array[start::8], range(8))):
            assert (values == expected[start::8]).all()
    assert sum_server_metric("deferred_reads_total") > 0


@pytest.mark.parametrize("server_memory_bytes", [128 << 20])
def test_strided_reads_stay_within_the_memory_budget(low_memory_container, server_memory_bytes):
    chunk_bytes = 16 << 20
    expected = np.random.default_rng(3).integers(0, 256, 2 * chunk_bytes, dtype="uint8")
    with low_memory_container.open_epoch(1) as epoch:
        array = epoch.require_array("mask", expected.shape, "uint8", chunk_shape=(chunk_bytes,))
        array[:] = expected
    with low_memory_container.acquire_snapshot() as snapshot, ThreadPoolExecutor(2) as pool:
        array = snapshot.open_array("mask")
        for start, values in enumerate(pool.map(lambda start: array[start::2], range(2))):
            assert (values == expected[start::2]).all()
    nodes = json.loads(run_command(EXECUTABLE, "cluster", "status", "--json"))["nodes"]
    for node in nodes:
        peak_kib = re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{node['pid']}/status").read_text())[1]
        assert int(peak_kib) << 10 <= 1.1 * server_memory_bytes, node["name"]


def test_listing_reads_each_large_value_about_once(low_memory_container):
    generator = np.random.default_rng(2)
    sizes = generator.choice([0, 40, 3000, 200_000], 300)
    expected = [(f"rank-{index:03}", generator.bytes(size)) for index, size in enumerate(sizes)]
    with low_memory_container.open_epoch(1) as epoch:
        epoch.require_key_value("state").update(expected)
    with low_memory_container.acquire_snapshot() as snapshot:
        initial_bytes = sum_server_metric("disk_read_bytes_total")
        assert list(snapshot.open_key_value("state").list_items()) == expected
        assert sum_server_metric("disk_read_bytes_total") - initial_bytes < 2 * sizes.sum()
