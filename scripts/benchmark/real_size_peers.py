#!/usr/bin/env python3
"""Writes and reads the ocean state of real_size.py's `restart` run with ADIOS2 and TensorStore.

Both write one local copy, without a network or an atomic commit. They are not installed with the
project: run this with a Python that has `numpy`, `adios2` and `tensorstore`.
"""

import argparse
import multiprocessing
import tempfile
import time
from collections.abc import Callable
from functools import partial
from multiprocessing.synchronize import Barrier
from pathlib import Path
from typing import Any

import adios2
import numpy as np
import tensorstore

TILE_SHAPE = (50, 90, 90)
NOISE_BIT_COUNT = 42  # As in benchmarks/real_size/model_state.cc.


def generate_state(rank: int, byte_count: int) -> np.ndarray:
    field_count = round(byte_count / (8 * np.prod(TILE_SHAPE)))
    _, rows, columns = np.indices(TILE_SHAPE)
    tile = (12 + np.sin((rows + columns) / 100 + rank)).view(np.uint64)
    random = np.random.default_rng(rank)
    state = random.integers(1 << NOISE_BIT_COUNT, size=(field_count, *TILE_SHAPE), dtype=np.uint64)
    state |= tile >> NOISE_BIT_COUNT << NOISE_BIT_COUNT
    return state.view(np.float64)


def write_adios2(path: Path, state: np.ndarray) -> None:
    """Each rank has its own file, like an MPI job with one aggregator per rank."""
    with adios2.Stream(str(path), "w") as stream:
        for field, tile in enumerate(state):
            stream.write(f"field-{field}", tile, TILE_SHAPE, [0, 0, 0], TILE_SHAPE)


def read_adios2(path: Path, state: np.ndarray) -> None:
    with adios2.FileReader(str(path)) as reader:
        for field, tile in enumerate(state):
            reader.read_in_buffer(f"field-{field}", tile)


def open_zarr(path: Path, **options: Any) -> Any:
    spec = {"driver": "zarr3", "kvstore": {"driver": "file", "path": str(path)}}
    return tensorstore.open(spec, **options).result()


def write_tensorstore(codecs: list[Any], path: Path, state: np.ndarray) -> None:
    array = open_zarr(
        path,
        create=True,
        dtype=state.dtype,
        shape=state.shape,
        chunk_layout=tensorstore.ChunkLayout(chunk_shape=(1, *TILE_SHAPE)),
        codec=tensorstore.CodecSpec({"driver": "zarr3", "codecs": codecs}),
    )
    for future in [array[field].write(tile) for field, tile in enumerate(state)]:
        future.result()


def read_tensorstore(path: Path, state: np.ndarray) -> None:
    target = tensorstore.array(state, copy=False, write=True)
    target.write(open_zarr(path)).result()


BLOSC = {"name": "blosc", "configuration": {"cname": "zstd", "clevel": 1, "shuffle": "shuffle"}}
Transfer = Callable[[Path, np.ndarray], None]
PEERS: dict[str, tuple[Transfer, Transfer]] = {
    "ADIOS2 BP5": (write_adios2, read_adios2),
    "TensorStore, Zarr 3": (partial(write_tensorstore, []), read_tensorstore),
    "the same with Blosc and zstd": (partial(write_tensorstore, [BLOSC]), read_tensorstore),
}


def run_rank(
    rank: int, peer: str, byte_count: int, directory: Path, barrier: Barrier
) -> list[tuple[float, float]]:
    """Returns the seconds and the CPU seconds per GB of the write and of the read."""
    state = generate_state(rank, byte_count)
    restored = np.ones_like(state)
    costs = []
    for transfer, values in zip(PEERS[peer], (state, restored), strict=True):
        barrier.wait()
        start_time, start_cpu_time = time.monotonic(), time.process_time()
        transfer(directory / f"rank-{rank}.bp", values)
        cpu_seconds = time.process_time() - start_cpu_time
        seconds = time.monotonic() - start_time
        costs.append((seconds / state.nbytes * 1e9, cpu_seconds / state.nbytes * 1e9))
    barrier.wait()
    if not np.array_equal(state, restored):
        raise ValueError(f"rank {rank} read wrong elements with {peer}")
    return costs


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--ranks", type=int, default=8)
    parser.add_argument("--rank-bytes", type=int, default=1_000_000_000)
    parser.add_argument("--directory", default="/dev/shm")
    arguments = parser.parse_args()
    context = multiprocessing.get_context("spawn")  # TensorStore does not support fork().
    print(f"{'':30}write GB/s  CPU s/GB   read GB/s  CPU s/GB")
    for peer in PEERS:
        with (
            tempfile.TemporaryDirectory(dir=arguments.directory) as directory,
            context.Manager() as manager,
            context.Pool(arguments.ranks) as pool,
        ):
            shared = (peer, arguments.rank_bytes, Path(directory), manager.Barrier(arguments.ranks))
            ranks = [(rank, *shared) for rank in range(arguments.ranks)]
            costs = np.array(pool.starmap(run_rank, ranks, chunksize=1))
        rates = arguments.ranks / costs[:, :, 0].max(axis=0)
        cells = zip(rates, costs[:, :, 1].mean(axis=0), strict=True)
        print(f"{peer:28}" + "".join(f"{rate:12.1f}{cpu:10.2f}" for rate, cpu in cells))


if __name__ == "__main__":
    main()
