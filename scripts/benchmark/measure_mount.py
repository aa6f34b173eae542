"""Compares reads through `epochstore mount` and netCDF4 with reads through the native API.

Usage: scripts/python.sh scripts/benchmark/measure_mount.py [RUN_COUNT]
"""

import re
import statistics
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

import netCDF4
import numpy as np
from harness import EXECUTABLE, run_command, start_cluster
from mount_support import mount_snapshot

import epochstore

SHAPE = (50, 1440, 2880)
SELECTIONS: dict[str, Any] = {
    "map": np.s_[25],
    "profile": np.s_[:, 700, 1400],
    "box": np.s_[:, 700:800, 1400:1500],
    "all": np.s_[...],
}


def make_field() -> Any:
    z, y, x = np.ogrid[tuple(map(slice, SHAPE))]
    noise = np.random.default_rng(0).random(SHAPE, np.float32) / 100
    return (20 * np.cos(y / 200) * np.exp(-z / 20) + np.sin(x / 50)).astype("f4") + noise


def count_sent_bytes(config_path: Path) -> float:
    text = run_command(EXECUTABLE, "metrics", "--config", config_path)
    return sum(map(float, re.findall(r"network_sent_bytes_total\{.*server-.*\} (\S+)", text)))


def measure_read(array: Any, selection: Any, field: Any, config_path: Path) -> tuple[float, float]:
    """Returns the milliseconds, and the megabytes that the servers sent."""
    start_bytes, start_time = count_sent_bytes(config_path), time.perf_counter()
    values = array[selection]
    seconds = time.perf_counter() - start_time
    sent_bytes = count_sent_bytes(config_path) - start_bytes
    if not np.array_equal(values, field[selection]):
        raise RuntimeError(f"selection {selection} returned wrong values")
    return seconds * 1e3, sent_bytes / 1e6


def measure_selections(directory: Path, config_path: Path, run_count: int) -> None:
    field = make_field()
    container = epochstore.connect(config_path).create_container("ocean")
    with container.open_epoch(1) as epoch:
        epoch.require_array("temperature", SHAPE, "f4")[...] = field
    with container.acquire_snapshot() as snapshot:
        array = snapshot.open_array("temperature")
        array[...]  # Warms the servers' caches.
        print(f"chunks {array.chunk_shape}; median (range) of {run_count} alternating runs")
        for name, selection in SELECTIONS.items():
            results: dict[str, list[tuple[float, float]]] = {"native": [], "mount": []}
            for _ in range(run_count):
                results["native"].append(measure_read(array, selection, field, config_path))
                with (
                    mount_snapshot("ocean", directory / "mount", "--config", config_path) as mount,
                    netCDF4.Dataset(mount.path / "arrays.nc") as file,
                ):
                    file.set_auto_mask(False)
                    variable = file["temperature"]
                    results["mount"].append(measure_read(variable, selection, field, config_path))
            for route, pairs in results.items():
                times, sizes = zip(*pairs, strict=True)
                print(
                    f"{name:8}{field[selection].nbytes / 1e6:9.4f} MB  {route:7}"
                    f"{statistics.median(times):8.1f} ms ({min(times):.1f}-{max(times):.1f}), "
                    f"fetched {statistics.median(sizes):.2f} MB"
                )


def main() -> None:
    with (
        tempfile.TemporaryDirectory() as directory,
        start_cluster(Path(directory) / "cluster") as config_path,
    ):
        measure_selections(Path(directory), config_path, int(sys.argv[1]) if sys.argv[1:] else 5)


if __name__ == "__main__":
    main()
