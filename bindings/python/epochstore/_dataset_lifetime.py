"""Ends a dataset's pin when it is closed."""

from typing import Any

import xarray

from ._dask_worker import HeldPinReleaser, hold_snapshot, is_in_dask_task, is_in_pool_task
from ._pin_lease import LeaseSource
from .reader import Snapshot


class PinReleaser:
    """A dataset's close function. An unpickled copy neither releases nor needs the snapshot.

    The exception is a dataset that a Dask task opened, since Dask discards that original.
    """

    def __init__(self, snapshot: Snapshot | None = None) -> None:
        self._snapshot = snapshot
        self._lease_token = snapshot._token if snapshot and snapshot._lease else None
        self._is_from_task = is_in_dask_task()

    def __call__(self) -> None:
        if (snapshot := self._snapshot) is not None:
            snapshot.release()
            self._snapshot = None  # Selections share this function, and would keep the client.

    def __reduce__(self) -> tuple[Any, ...]:
        if (snapshot := self._snapshot) is not None and self._is_from_task:
            return HeldPinReleaser, (hold_snapshot(snapshot),)
        if self._lease_token is not None:
            return HeldPinReleaser, (self._lease_token,)
        return PinReleaser, ()


def attach_snapshot(
    dataset: xarray.Dataset, snapshot: Snapshot, time_to_live: float | None
) -> None:
    """Gives the pin to `dataset`."""
    if is_in_dask_task() or is_in_pool_task():
        snapshot._lease = LeaseSource(snapshot, time_to_live)
    dataset.set_close(PinReleaser(snapshot))
