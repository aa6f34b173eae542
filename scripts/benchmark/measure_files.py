"""Times add_files() of a classic NetCDF file against a write of its array, and `epochs=`.

Usage: scripts/python.sh scripts/benchmark/measure_files.py [ARRAY.npy]
The cluster and the file are in /dev/shm. The default array is a smooth field with land.
"""

import json
import statistics
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

import netCDF4
import numpy as np
import xarray
from harness import EXECUTABLE, run_command, start_cluster

import epochstore

RUN_COUNT = 15
HISTORY_EPOCH_COUNT = 96


def make_field() -> Any:
    z, y, x = np.ogrid[0:1:50j, 0:1:800j, 0:1:800j]
    waves = np.sin(9 * x) * np.cos(7 * y)
    noise = np.random.default_rng(0).normal(0, 1e-4, (50, 800, 800))
    return np.where(waves + z < 0.9, 2 + 25 * np.exp(-4 * z) + waves + noise, 0)


def format_range(values: list[float]) -> str:
    return f"{statistics.median(values):.3g} ({min(values):.3g}-{max(values):.3g})"


def measure_writes(client: epochstore.Client, config_path: Path, field: Any, path: Path) -> None:
    with netCDF4.Dataset(path, "w", format="NETCDF3_64BIT_OFFSET") as file:
        dimensions = list(map(file.createDimension, "zyx", field.shape))
        file.createVariable("step", "i4")[...] = 1
        file.createVariable("field", field.dtype, dimensions)[:] = field
    containers = {name: client.create_container(name) for name in ("file", "array")}
    rates: dict[str, list[float]] = {name: [] for name in containers}
    for number in range(1, RUN_COUNT + 1):
        for name, container in containers.items():
            start_time = time.perf_counter()
            with container.open_epoch(number) as epoch:
                if name == "file":
                    epoch.add_files(path.parent, path.name)
                else:
                    epoch.require_array("field", field.shape, field.dtype)[:] = field
            rates[name].append(field.nbytes / 1e9 / (time.perf_counter() - start_time))
    containers["file"].acquire_snapshot().restore_files(path.parent / "input")
    assert (path.parent / "input" / path.name).read_bytes() == path.read_bytes()
    for name, values in rates.items():
        command = "epoch", "show", name, RUN_COUNT, "--json", "--config", config_path
        stored_bytes = json.loads(run_command(EXECUTABLE, *command))["stored_bytes"]
        print(f"{name}: {format_range(values)} GB/s, ratio {field.nbytes / stored_bytes:.3f}")


def measure_history(client: epochstore.Client) -> None:
    container = client.create_container("history", retain_count=HISTORY_EPOCH_COUNT)
    numbers = list(range(1, HISTORY_EPOCH_COUNT + 1))
    for number in numbers:
        with container.open_epoch(number) as epoch:
            for index in range(40):
                epoch.require_array(f"v{index}", (4, 8), dimension_names=["y", "x"])[:] = number
    open_seconds, read_seconds = [], []
    for _ in range(RUN_COUNT):
        start_time = time.perf_counter()
        with xarray.open_dataset(container, epochs=slice(None)) as dataset:
            open_seconds.append(time.perf_counter() - start_time)
            assert dataset["v0"][:, 1, 1].values.tolist() == numbers
            read_seconds.append(time.perf_counter() - start_time - open_seconds[-1])
    print(f"history: open {format_range(open_seconds)} s, series {format_range(read_seconds)} s")


def main() -> None:
    field = np.load(sys.argv[1]) if len(sys.argv) > 1 else make_field()
    with (
        tempfile.TemporaryDirectory(dir="/dev/shm") as directory,
        start_cluster(Path(directory, "cluster"), server_count=6) as config_path,
    ):
        client = epochstore.connect(config_path)
        measure_writes(client, config_path, field, Path(directory, "restart.nc"))
        measure_history(client)


if __name__ == "__main__":
    main()
