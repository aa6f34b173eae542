"""Compression keeps every bit, and an array can turn it off."""

import numpy as np
import pytest
from harness import EXECUTABLE, get_compression_ratio, run_command, wait_until

import epochstore

SHAPE = (300, 310)


def make_field(dtype):
    rows, columns = np.indices(SHAPE)
    field = (50 * np.sin(rows / 40) * np.exp(1j * columns / 70)).clip(-20, 50)
    field = (field if np.dtype(dtype).kind == "c" else field.real).astype(dtype)
    if field.dtype.kind == "f":
        field[:60, :100], field[100:150, 50:] = -0.0, -np.nan
    # Arbitrary bit patterns, among them signalling NaNs.
    if field.dtype.kind != "b":
        noise = field[200:220].view("uint8")
        noise[...] = np.random.default_rng(1).integers(256, size=noise.shape)
    return field


def wait_for_compression_ratio(container):
    wait_until(lambda: get_compression_ratio(container))
    return get_compression_ratio(container)


@pytest.mark.parametrize("dtype", ["?", "i1", "i2", "f2", "f4", "f8", "c8", "c16", "S24"])
def test_overlapping_writes_and_partial_reads_keep_every_bit(container, dtype):
    expected = make_field(dtype)
    with container.open_epoch(1, run_id="run") as epoch:
        epoch.require_array("field", SHAPE, dtype)[...] = expected
    assert wait_for_compression_ratio(container) > 1.1
    with container.open_epoch(2, run_id="run") as epoch:
        for window in np.s_[10:110, 20:90], np.s_[50:280, 60:300:3]:
            expected[window] = expected[::-1][window]
            epoch.open_array("field")[window] = expected[window]
    with container.acquire_snapshot() as snapshot:
        for window in np.s_[...], np.s_[5:120, 10:100], np.s_[::7, 33], np.s_[250:251, 100:102]:
            assert snapshot.open_array("field")[window].tobytes() == expected[window].tobytes()
    run_command(EXECUTABLE, "verify", container.name)


def test_large_values_are_compressed(container):
    values = {f"{count:06}": b"time_step = 900\n" * count for count in (300, 2000, 200_000)}
    with container.open_epoch(1, run_id="run") as epoch:
        for key, value in values.items():
            epoch.require_key_value("table")[key] = value
    assert wait_for_compression_ratio(container) > 10
    with container.acquire_snapshot() as snapshot:
        table = snapshot.open_key_value("table")
        assert {key: table[key] for key in values} == values
        assert list(table.values()) == list(values.values())


def test_an_array_stays_uncompressed_once_it_is_declared_so(container):
    with container.open_epoch(1, run_id="run") as epoch:
        epoch.require_array("field", SHAPE, compression=False)[:100] = 1
        assert epoch.require_array("other", SHAPE).compression
    with container.open_epoch(2, run_id="run") as epoch:
        with pytest.raises(epochstore.ConflictError, match="uncompressed"):
            epoch.require_array("field", SHAPE, compression=True)
        array = epoch.require_array("field", SHAPE)
        array[...] = 2
        assert not array.compression
    assert wait_for_compression_ratio(container) == 1
