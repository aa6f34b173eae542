"""Reports a dataset's epoch to the base rule, and ends its pin when it is closed."""

from typing import Any

import xarray

from ._base_tracker import TaskEpoch, report_task_epoch
from ._dask_worker import HeldPinReleaser, hold_snapshot, is_in_dask_task, is_in_pool_task
from ._pin_lease import LeaseSource
from ._xarray_calls import find_own_calls
from .reader import Snapshot


class PinReleaser:
    """A dataset's close function. An unpickled copy neither releases nor needs the snapshot.

    The exception is a dataset that a Dask task opened, since Dask discards that original.
    """

    def __init__(self, snapshot: Snapshot | None = None) -> None:
        self._snapshot = snapshot
        self._tagged_epoch = None if snapshot is None else snapshot._tagged_epoch
        self._lease_token = snapshot._token if snapshot and snapshot._lease else None
        self._is_from_task = is_in_dask_task()

    def __call__(self) -> None:
        if (snapshot := self._snapshot) is not None:
            snapshot.release()
            self._snapshot = None  # Selections share this function, and would keep the client.

    def __reduce__(self) -> tuple[Any, ...]:
        # open_mfdataset() receives this function even if `preprocess` drops all encodings.
        state = {"_tagged_epoch": self._tagged_epoch}
        if (snapshot := self._snapshot) is not None and self._is_from_task:
            return HeldPinReleaser, (hold_snapshot(snapshot),), state
        if self._lease_token is not None:
            return HeldPinReleaser, (self._lease_token,), state
        return PinReleaser, (), state


def attach_snapshot(
    dataset: xarray.Dataset, snapshot: Snapshot, time_to_live: float | None
) -> None:
    """Gives the pin to `dataset`."""
    if is_in_dask_task() or is_in_pool_task():
        snapshot._lease = LeaseSource(snapshot, time_to_live)
    dataset.set_close(PinReleaser(snapshot))


def tag_dataset(dataset: xarray.Dataset, snapshot: Snapshot) -> None:
    """The encodings keep the epoch after the values have been loaded."""
    epoch = dataset.encoding["epoch"] = snapshot._tagged_epoch
    if isinstance(epoch, TaskEpoch):
        for variable in dataset.variables.values():
            variable.encoding["epoch"] = epoch


def record_open(snapshot: Snapshot) -> None:
    container, epoch = snapshot._container, snapshot._tagged_epoch
    if (calls := find_own_calls()) is None:
        container._base_tracker.record_task_result(snapshot.epoch)
    else:
        container._base_tracker.record_read(snapshot.epoch, calls)
    container._update_base()
    if isinstance(epoch, TaskEpoch) and is_in_dask_task():
        # A worker in the original's process returns its results without pickling them.
        report_task_epoch(snapshot.epoch, epoch.ancestor_ids, epoch.identity)
