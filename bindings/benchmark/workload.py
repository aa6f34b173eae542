"""The workload of workload.h, with ordinary NumPy indexing: each read allocates its result."""

import contextlib
import sys
import time
from collections.abc import Iterator

import numpy as np

import epochstore

ROW_COUNT = 16
ROW_LENGTH = 1 << 21
SMALL_LENGTH = 8
SMALL_WRITE_COUNT = 100000
SMALL_READ_COUNT = 2000


@contextlib.contextmanager
def time_phase(name: str) -> Iterator[None]:
    wall_seconds, cpu_seconds = time.monotonic(), time.process_time()
    yield
    print(name, time.monotonic() - wall_seconds, time.process_time() - cpu_seconds)


def main() -> None:
    container = epochstore.connect().open_container(sys.argv[1])
    row = np.arange(ROW_LENGTH, dtype="float64")
    epoch = container.open_epoch(1)
    writer = epoch.require_array("array", (ROW_COUNT, ROW_LENGTH))
    with time_phase("bulk_write"), epoch:
        for i in range(ROW_COUNT):
            writer[i] = row

    reader = container.acquire_snapshot().open_array("array")
    with time_phase("bulk_read"):
        for i in range(ROW_COUNT):
            assert reader[i][-1] == ROW_LENGTH - 1
    with time_phase("small_read"):
        for start in range(0, SMALL_READ_COUNT * SMALL_LENGTH, SMALL_LENGTH):
            assert reader[0, start : start + SMALL_LENGTH][-1] == start + SMALL_LENGTH - 1

    values = row[:SMALL_LENGTH]
    with container.open_epoch(2) as epoch:
        writer = epoch.open_array("array")
        with time_phase("small_write"):
            for start in range(0, SMALL_WRITE_COUNT * SMALL_LENGTH, SMALL_LENGTH):
                writer[0, start : start + SMALL_LENGTH] = values


if __name__ == "__main__":
    main()
