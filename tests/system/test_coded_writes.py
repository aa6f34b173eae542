"""Writes to erasure-coded containers through an agent, at the limits of size and memory."""

import numpy as np
import pytest
from harness import start_cluster

import epochstore

MEBIBYTE = 1 << 20


@pytest.fixture
def config_path(output_directory, monkeypatch):
    with start_cluster(output_directory / "cluster", server_count=4) as path:
        monkeypatch.setenv("EPOCHSTORE_AGENT", "on")
        monkeypatch.setenv("SLURM_JOB_ID", str(output_directory))  # Isolates the host budget.
        yield path


def test_largest_value_and_chunk(config_path):
    container = epochstore.connect(config_path).create_container("coded", code="2+2")
    data = np.random.default_rng(1).bytes(64 * MEBIBYTE)
    chunk = np.frombuffer(data, "u8").reshape(2048, 4096)
    with container.open_epoch(1, independent=True) as epoch:
        epoch.require_key_value("values")["key"] = data
        array = epoch.require_array("array", chunk.shape, "u8", chunk_shape=chunk.shape)
        array[...] = chunk
        # Every second row lies in the same data fragment.
        array[::2] = chunk[1::2]
    with container.acquire_snapshot() as snapshot:
        assert snapshot.open_key_value("values")["key"] == data
        assert np.array_equal(snapshot.open_array("array")[...], chunk[1::2].repeat(2, axis=0))


def test_host_budget_counts_the_parity(config_path, monkeypatch):
    monkeypatch.setenv("EPOCHSTORE_HOST_BUFFER_BYTES", str(32 * MEBIBYTE))
    client = epochstore.connect(config_path)
    value = np.random.default_rng(1).bytes(20 * MEBIBYTE)
    with client.create_container("plain").open_epoch(1, independent=True) as epoch:
        epoch.require_key_value("values")["key"] = value
    container = client.create_container("coded", code="2+2")
    with container.open_epoch(1, independent=True) as epoch:
        values = epoch.require_key_value("values")
        with pytest.raises(epochstore.LimitExceededError, match="EPOCHSTORE_HOST_BUFFER_BYTES"):
            values["key"] = value
        for index in range(10):
            values[str(index)] = value[index * MEBIBYTE :][: 10 * MEBIBYTE]
    stored = container.acquire_snapshot().open_key_value("values")
    assert stored["9"] == value[9 * MEBIBYTE : 19 * MEBIBYTE]
