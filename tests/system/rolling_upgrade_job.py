"""Commits and verifies checkpoints until its standard input ends, and prints their durations.

Usage: rolling_upgrade_job.py CONTAINER WRITE_SECONDS
The writes of each checkpoint are spread over WRITE_SECONDS, as on a limited link.
"""

import select
import sys
import time

import numpy as np

import epochstore

SHAPE = (32, 2048)


def run_job(container_name, write_seconds):
    container = epochstore.connect().create_container(container_name)
    number = 0
    while not select.select([sys.stdin], [], [], 0)[0]:
        number += 1
        values = np.random.default_rng(number).random(SHAPE)
        start_time = time.monotonic()
        with container.open_epoch(number) as epoch:
            array = epoch.require_array("field", SHAPE, chunk_shape=(1, SHAPE[1]))
            for row in range(SHAPE[0]):
                array[row] = values[row]
                if write_seconds:
                    time.sleep(write_seconds / SHAPE[0])
        print(time.monotonic() - start_time, flush=True)
        with container.acquire_snapshot() as snapshot:
            assert snapshot.epoch == number
            assert np.array_equal(snapshot.open_array("field")[...], values)


if __name__ == "__main__":
    run_job(sys.argv[1], float(sys.argv[2]))
