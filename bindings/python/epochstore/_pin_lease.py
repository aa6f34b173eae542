"""Keeps the pin of a snapshot that a Dask task has opened while other processes have copies of it.

Dask discards the task's original, and a variable or a selection of a dataset cannot be closed. The
worker therefore keeps the snapshot under a lease, which the processes with copies renew.
"""

import contextlib
import os
import threading
import time
import weakref
from typing import Any

import distributed

from .reader import Snapshot

_ROUND_SECONDS = 60
# A lease is counted in rounds, so that it does not expire while the whole Dask cluster is paused.
_LEASE_ROUND_COUNT = 5

# By token: the snapshot, and the number of rounds until it is dropped.
_leased_snapshots: dict[str, tuple[Snapshot, int]] = {}
_lock = threading.Lock()  # Guards _leased_snapshots.
# Unlike a WeakSet, this can be listed atomically while other threads add to it.
_leases: "weakref.WeakKeyDictionary[_Lease, None]" = weakref.WeakKeyDictionary()
_threads: dict[int, threading.Thread] = {}  # By process id.


class LeaseSource:
    """The `_lease` of a snapshot that a task has pinned. Pickling it grants a lease."""

    def __init__(self, snapshot: Snapshot) -> None:
        self._snapshot = weakref.ref(snapshot)
        self._token = snapshot._token
        self._address = distributed.get_worker().address

    def __reduce__(self) -> tuple[Any, ...]:
        if (snapshot := self._snapshot()) is not None:
            with _lock:
                _leased_snapshots[self._token] = snapshot, _LEASE_ROUND_COUNT
            _start_thread()
        return _Lease, (self._token, self._address)


class _Lease:
    """The `_lease` of a copy. Its process renews it until it is garbage-collected.

    A scheduler only forwards a client's lease, since its logs keep tasks that have ended.
    """

    def __init__(self, token: str, address: str, is_from_worker: bool = True) -> None:
        self.token = token
        self.address = address
        if is_from_worker or _find_local_worker():
            _leases[self] = None
            _start_thread()

    def __reduce__(self) -> tuple[Any, ...]:
        return _Lease, (self.token, self.address, _find_local_worker() is not None)


def _find_local_worker() -> Any:
    states = distributed.worker.WORKER_ANY_RUNNING
    return next((item for item in distributed.Worker._instances if item.status in states), None)


def _start_thread() -> None:
    thread = threading.Thread(target=_run_rounds, name="epochstore-pin-leases", daemon=True)
    if _threads.setdefault(os.getpid(), thread) is thread:
        thread.start()


def _run_rounds() -> None:
    while True:
        time.sleep(_ROUND_SECONDS)
        _expire_leases()
        # The Dask cluster may be unreachable or closed. A read reports a lease that has expired.
        with contextlib.suppress(Exception):
            _renew_leases()


def _expire_leases() -> None:
    """Drops references only: the pin also lasts while this worker uses the snapshot."""
    with _lock:
        for token, (snapshot, round_count) in list(_leased_snapshots.items()):
            _leased_snapshots[token] = snapshot, round_count - 1
            if round_count == 0:
                del _leased_snapshots[token]


def _renew_leases() -> None:
    addresses = {
        lease.token: lease.address for reference in _leases.keyrefs() if (lease := reference())
    }
    if not addresses:
        return
    tokens = list(addresses)
    if (worker := _find_local_worker()) is None:
        distributed.get_client().run(_extend_leases, tokens, on_error="ignore")
        return
    with distributed.Client(
        worker.scheduler.address, security=worker.security, set_as_default=False
    ) as dask_client:
        workers = list(set(addresses.values()))
        dask_client.run(_extend_leases, tokens, workers=workers, on_error="ignore")


def _extend_leases(tokens: list[str]) -> None:
    with _lock:
        for token in _leased_snapshots.keys() & tokens:
            _leased_snapshots[token] = _leased_snapshots[token][0], _LEASE_ROUND_COUNT
