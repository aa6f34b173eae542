"""Moves the base when xarray returns a dataset to its caller, and ends the pin when it is closed.

xarray has no hook for the end of its calls, which can fail after the engine has returned.
"""

import sys
from collections.abc import Callable
from typing import Any

import xarray

from ._dask_worker import HeldPinReleaser, hold_snapshot, is_in_dask_task
from ._xarray_calls import find_xarray_call, is_xarray_call
from .reader import Snapshot


class PinReleaser:
    """A dataset's close function. An unpickled copy neither releases nor needs the snapshot.

    The exception is a dataset that a Dask task opened, since Dask discards that original.
    """

    def __init__(self, snapshot: Snapshot | None = None) -> None:
        self._snapshot = snapshot
        self._is_from_task = is_in_dask_task()
        self._restore_base: Callable[[], None] | None = None

    def move_base(self) -> None:
        if self._snapshot is not None and self._restore_base is None:
            container = self._snapshot._container
            self._restore_base = container._handle.save_base()
            container._record_snapshot(self._snapshot)

    def __call__(self) -> None:
        # load_dataset() and open_mfdataset() close the dataset while they handle their failure.
        traceback = sys.exc_info()[2]
        if self._restore_base and traceback and is_xarray_call(traceback.tb_frame):
            self._restore_base()
        if self._snapshot is not None:
            self._snapshot.release()

    def __reduce__(self) -> tuple[Any, ...]:
        if self._snapshot is not None and self._is_from_task:
            return HeldPinReleaser, (hold_snapshot(self._snapshot),)
        return PinReleaser, ()


class _PendingDataset(xarray.Dataset):
    """open_dataset() derives its result from this, and calls set_close() on it as its last step."""

    __slots__ = ()

    def set_close(self, close: Callable[[], None] | None) -> None:
        super().set_close(close)
        self.__class__ = xarray.Dataset  # type: ignore[assignment]
        if isinstance(close, PinReleaser):
            close.move_base()


def attach_snapshot(dataset: xarray.Dataset, snapshot: Snapshot) -> None:
    """Gives the pin to `dataset`, whose epoch becomes the base once the caller receives it."""
    if is_in_dask_task():
        from ._pin_lease import LeaseSource  # The engine works without the distributed package.

        snapshot._lease = LeaseSource(snapshot)
    releaser = PinReleaser(snapshot)
    dataset.set_close(releaser)
    if not find_xarray_call("open_dataset"):
        releaser.move_base()
    elif not find_xarray_call("open_dataarray") or len(dataset.data_vars) == 1:
        dataset.__class__ = _PendingDataset  # open_dataarray() refuses any other dataset.
