"""Reads that exceed the servers' memory budget are delayed, and still return the right data."""

import re
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from harness import EXECUTABLE, run_command

import epochstore


@pytest.fixture
def low_memory_container(output_directory, monkeypatch):
    options = ["--servers", 3, "--coordinators", 1, "--group-count", 64]
    options += ["--set", f"server_memory_bytes={16 << 20}"]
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
