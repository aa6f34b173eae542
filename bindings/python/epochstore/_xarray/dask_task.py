"""Tells whether a Dask task is running, without importing Dask."""

import sys


def is_in_dask_task() -> bool:
    try:
        sys.modules["distributed"].get_worker()
    except (KeyError, ValueError):
        return False
    return True
