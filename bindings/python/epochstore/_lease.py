"""Keeps a dataset's epoch readable for its pickled copies, which can outlive the original.

Dask drops the original when it persists a dataset, or returns one from a task. The first pickling
therefore takes a lease: a second pin, with a time to live, which each process with a copy renews.
A copy in the user's own process also takes an ordinary pin, which survives a suspension.
Dask pickles and unpickles in its event loops, so neither step waits for the cluster.
"""

import contextlib
import contextvars
import functools
import os
import secrets
import threading
import time
import weakref
from collections.abc import Callable
from types import NoneType
from typing import Any

from . import _core, _dask_process
from ._container_handle import ContainerHandle
from ._lifetime import CLEANUP_TIMEOUT_SECONDS, register_handle, run_cleanup
from .errors import Error, NotFoundError, SnapshotReleasedError

_LEASE_SECONDS = 600.0
_RENEWAL_INTERVAL_SECONDS = 120.0


class Lease:
    """One process's reference to a lease. With the user's `time_to_live`, it is not renewed."""

    def __init__(
        self, container: ContainerHandle, lease_id: int, epoch: int, time_to_live: float | None
    ) -> None:
        self._has_ended = False
        self._id = lease_id
        self._container = container
        self._epoch = epoch
        self._time_to_live = time_to_live
        self._renewal_time = _get_boot_time()
        self._pin_thread: threading.Thread | None = None
        self._ordinary_pin: LeaseSource | None = None

    def is_current(self) -> bool:
        """False if the lease has ended, or may have expired during a suspension."""
        is_overdue = _get_boot_time() - self._renewal_time > _LEASE_SECONDS
        return not self._has_ended and (self._time_to_live is not None or not is_overdue)

    def acquire_pin(self) -> None:
        """Has no effect on a lease that exists, and does not revive one that has ended."""
        try:
            seconds = self._time_to_live or _LEASE_SECONDS
            self._container._handle.acquire_lease(self._id, self._epoch, seconds)
        except (SnapshotReleasedError, NotFoundError):
            self._has_ended = True

    def renew_pin(self) -> None:
        if self._has_ended or self._time_to_live is not None:
            return
        start_time = _get_boot_time()
        try:
            self._container._handle.renew_lease(self._id)
        except (SnapshotReleasedError, NotFoundError):
            self.acquire_pin()  # The first acquisition may have failed, or still be in transit.
        self._renewal_time = start_time

    def request_ordinary_pin(self) -> None:
        """Starts to acquire this process's own pin, unless it has one or the lease has ended."""
        with _pin_request_lock:
            is_pending = self._pin_thread is not None and self._pin_thread.is_alive()
            if not (is_pending or self._ordinary_pin or self._has_ended or self._time_to_live):
                self._pin_thread = _start_thread(self._acquire_ordinary_pin, is_daemon=True)

    def release_pin(self, timeout: float | None = None) -> None:
        had_ended, self._has_ended = self._has_ended, True
        if self._pin_thread is not None:
            self._pin_thread.join(timeout)
        pin, self._ordinary_pin = self._ordinary_pin, None
        try:
            if not had_ended:
                self._release_lease(timeout)
            if pin is not None:
                pin.release_pin(timeout)
                pin.snapshot.release(timeout)
        except Error:
            self._has_ended = had_ended  # The caller may try again.
            raise

    def __reduce__(self) -> tuple[Any, ...]:
        if (pin := self._ordinary_pin) is not None and not self.is_current():
            return pin.__reduce__()
        watch_published_datasets()
        arguments = self._container, self._id, self._epoch, self._time_to_live
        return _unpickle_lease, (_dask_process.is_in_dask_task(), *arguments)

    def _release_lease(self, timeout: float | None) -> None:
        with contextlib.suppress(NotFoundError):  # A deleted container has no pins.
            self._container._handle.release_lease(self._id, timeout)

    def _acquire_ordinary_pin(self) -> None:
        with contextlib.suppress(Error):  # The next renewal tries again.
            self.renew_pin()  # A copy of a closed dataset takes no pin.
            if self._has_ended:
                return
            handle = self._container._handle.create_separate_handle()
            snapshot = handle.acquire_snapshot(self._epoch, None, None)
            self._ordinary_pin = LeaseSource(self._container, snapshot, None)
            register_handle(self)

    def _close_at_exit(self) -> None:
        """Keeps the lease, which other processes may need."""
        if (pin := self._ordinary_pin) is not None:
            identity = self._container._cluster_identity
            run_cleanup(identity, pin.snapshot.release, CLEANUP_TIMEOUT_SECONDS)

    def _reset_after_fork(self) -> None:
        """A lease has no lock of its own."""


class LeaseSource:
    """Stands for the lease in a pinned `snapshot`, and takes it when it is pickled."""

    def __init__(
        self, container: ContainerHandle, snapshot: _core.Snapshot, time_to_live: float | None
    ) -> None:
        self.snapshot = snapshot
        self._container = container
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
        if not self._leases or not self._leases[-1].is_current():
            lease_id, epoch = secrets.randbits(64) | 1, self.snapshot.get_epoch()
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
_pin_request_lock = threading.Lock()
_unpickled_leases = contextvars.ContextVar[list[Lease]]("unpickled_leases")
_watched_clients = weakref.WeakSet[Any]()
# For each Dask scheduler of this process, by name: a published dataset's entry, and its leases.
_published_leases = weakref.WeakKeyDictionary[Any, dict[Any, tuple[Any, list[Lease]]]]()


def watch_published_datasets() -> None:
    """Tells the scheduler of each Dask client, once, to renew the leases of published datasets."""

    def notify_scheduler(client: Any) -> None:
        with contextlib.suppress(Exception):  # The client was closed, or the scheduler has failed.
            client.run_on_scheduler(_register_scheduler)

    for client in _dask_process.list_clients():
        if client.status == "running" and client not in _watched_clients:
            _watched_clients.add(client)
            _start_thread(functools.partial(notify_scheduler, client), is_daemon=True)


def _register_scheduler(dask_scheduler: Any) -> None:
    _published_leases.setdefault(dask_scheduler, {})
    _start_renewals()


def _load_published_leases(scheduler: Any) -> None:
    """A scheduler stores a published dataset as bytes, so it loads each one once, like a client."""
    previous, current = _published_leases[scheduler], {}
    for name, entry in _dask_process.get_published_entries(scheduler).items():
        if name in previous and previous[name][0] is entry:
            current[name] = previous[name]
            continue
        current[name] = entry, []
        token = _unpickled_leases.set(current[name][1])
        with contextlib.suppress(Exception):  # It can need a package that only its clients have.
            _dask_process.load_published_entry(entry)
        _unpickled_leases.reset(token)
    _published_leases[scheduler] = current


def _unpickle_lease(is_from_running_task: bool, *arguments: Any) -> Lease:
    lease = _require_lease(*arguments)
    _unpickled_leases.get([]).append(lease)
    # Batch systems routinely kill workers and schedulers, whose ordinary pins would remain. The
    # graph that a task submits reaches a LocalCluster's scheduler, which its close() would not.
    if _dask_process.is_user_process() and not is_from_running_task:
        lease.request_ordinary_pin()
        watch_published_datasets()
    return lease


def _require_lease(
    container: ContainerHandle, lease_id: int, epoch: int, time_to_live: float | None
) -> Lease:
    _start_renewals()
    return _leases.setdefault(lease_id, Lease(container, lease_id, epoch, time_to_live))


def _get_boot_time() -> float:
    return time.clock_gettime(time.CLOCK_BOOTTIME)  # It includes a suspension of the host.


def _start_renewals() -> None:
    if _renewal_thread_lock.acquire(blocking=False) and not _start_thread(
        _run_renewals, is_daemon=True
    ):
        _renewal_thread_lock.release()


def _start_thread(function: Callable[[], None], is_daemon: bool) -> threading.Thread | None:
    thread = threading.Thread(target=function, name="epochstore-lease", daemon=is_daemon)
    try:
        thread.start()
    except RuntimeError:  # At the thread limit, or while the interpreter exits.
        return None
    return thread


def _run_renewals() -> None:
    while True:
        time.sleep(_RENEWAL_INTERVAL_SECONDS)
        _renew_leases()


def _renew_leases() -> None:
    for scheduler_reference in _published_leases.keyrefs():
        if (scheduler := scheduler_reference()) is not None:
            _load_published_leases(scheduler)
    for reference in _leases.valuerefs():  # An atomic copy, while other threads add leases.
        with contextlib.suppress(Error):  # The next round tries again.
            if (lease := reference()) is not None:
                lease.renew_pin()
                if lease._pin_thread is not None:
                    lease.request_ordinary_pin()


def _reset_after_fork() -> None:
    global _renewal_thread_lock, _pin_request_lock
    _renewal_thread_lock, _pin_request_lock = threading.Lock(), threading.Lock()
    _leases.clear()
    _published_leases.clear()


os.register_at_fork(after_in_child=_reset_after_fork)
