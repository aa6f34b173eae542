"""Keeps a dataset's epoch readable for its pickled copies, which can outlive the original.

Dask drops the original when it persists a dataset, or returns one from a task. The first pickling
therefore takes a lease: a second pin, with a time to live, which each process with a copy renews.
Dask pickles and unpickles in its event loops, so neither step waits for the cluster.
"""

import contextlib
import os
import secrets
import threading
import time
import weakref
from collections.abc import Callable
from types import NoneType
from typing import Any

from . import _core
from ._container_handle import ContainerHandle
from .errors import Error, NotFoundError, SnapshotReleasedError

_LEASE_SECONDS = 600.0
_RENEWAL_INTERVAL_SECONDS = 120.0


class Lease:
    """One process's reference to a lease. With the user's `time_to_live`, it is not renewed."""

    def __init__(
        self, container: ContainerHandle, lease_id: int, epoch: int, time_to_live: float | None
    ) -> None:
        self.has_ended = False
        self._id = lease_id
        self._container = container
        self._epoch = epoch
        self._time_to_live = time_to_live

    def acquire_pin(self) -> None:
        """Has no effect on a lease that exists, and does not revive one that has ended."""
        try:
            seconds = self._time_to_live or _LEASE_SECONDS
            self._container._handle.acquire_lease(self._id, self._epoch, seconds)
        except (SnapshotReleasedError, NotFoundError):
            self.has_ended = True

    def renew_pin(self) -> None:
        if self.has_ended or self._time_to_live is not None:
            return
        try:
            self._container._handle.renew_lease(self._id)
        except (SnapshotReleasedError, NotFoundError):
            self.acquire_pin()  # The first acquisition may have failed, or still be in transit.

    def release_pin(self, timeout: float | None = None) -> None:
        if not self.has_ended:
            with contextlib.suppress(NotFoundError):  # A deleted container has no pins.
                self._container._handle.release_lease(self._id, timeout)
            self.has_ended = True

    def __reduce__(self) -> tuple[Any, ...]:
        return _require_lease, (self._container, self._id, self._epoch, self._time_to_live)


class LeaseSource:
    """Stands for the lease in the original snapshot, and takes it when it is pickled."""

    def __init__(
        self, container: ContainerHandle, snapshot: _core.Snapshot, time_to_live: float | None
    ) -> None:
        self._container = container
        self._snapshot = snapshot
        self._time_to_live = time_to_live
        self._leases: list[Lease] = []  # Threads that pickle concurrently may each add one.
        self._is_released = False

    def release_pin(self, timeout: float | None = None) -> None:
        self._is_released = True
        for lease in self._leases:
            lease.release_pin(timeout)

    def __reduce__(self) -> tuple[Any, ...]:
        if self._is_released:
            return NoneType, ()
        if not self._leases or self._leases[-1].has_ended:
            lease_id, epoch = secrets.randbits(64) | 1, self._snapshot.get_epoch()
            lease = _require_lease(self._container, lease_id, epoch, self._time_to_live)
            self._leases.append(lease)
            # The thread keeps the original's pin, and delays an exit, until the lease exists.
            _start_thread(lambda: self._acquire_pin(lease), is_daemon=False)
        return self._leases[-1].__reduce__()

    def _acquire_pin(self, lease: Lease) -> None:
        with contextlib.suppress(Error):  # The next renewal tries again.
            lease.acquire_pin()


_leases = weakref.WeakValueDictionary[int, Lease]()  # By id.
_renewal_thread_lock = threading.Lock()  # Held while that thread runs.


def _require_lease(
    container: ContainerHandle, lease_id: int, epoch: int, time_to_live: float | None
) -> Lease:
    if _renewal_thread_lock.acquire(blocking=False) and not _start_thread(
        _run_renewals, is_daemon=True
    ):
        _renewal_thread_lock.release()
    return _leases.setdefault(lease_id, Lease(container, lease_id, epoch, time_to_live))


def _start_thread(function: Callable[[], None], is_daemon: bool) -> bool:
    try:
        threading.Thread(target=function, name="epochstore-lease", daemon=is_daemon).start()
    except RuntimeError:  # At the thread limit, or while the interpreter exits.
        return False
    return True


def _run_renewals() -> None:
    while True:
        time.sleep(_RENEWAL_INTERVAL_SECONDS)
        _renew_leases()


def _renew_leases() -> None:
    for reference in _leases.valuerefs():  # An atomic copy, while other threads add leases.
        with contextlib.suppress(Error):  # The next round tries again.
            if (lease := reference()) is not None:
                lease.renew_pin()


def _reset_after_fork() -> None:
    global _renewal_thread_lock
    _renewal_thread_lock = threading.Lock()
    _leases.clear()


os.register_at_fork(after_in_child=_reset_after_fork)
