"""Keeps the pin of a snapshot that a Dask task has opened while other processes have copies of it.

Dask discards the task's original, and a variable or a selection of a dataset cannot be closed. The
worker therefore keeps the snapshot under a lease, which the processes with copies renew. Since the
worker can exit, a process that receives a result also takes a pin of its own. The worker itself
renews the leases of what only the scheduler has: published datasets, and tasks that wait to run.
"""

import contextlib
import functools
import multiprocessing.util
import os
import re
import sys
import threading
import time
import weakref
from collections.abc import Callable
from typing import Any

from ._copy_pin import require_copy_pin
from ._dask_worker import find_graph_keys, find_local_worker, is_in_pool_task, is_in_scheduler
from .reader import Snapshot

_ROUND_SECONDS = 60
# A lease is counted in rounds, so that it does not expire while the whole Dask cluster is paused.
_LEASE_ROUND_COUNT = 5

# By token: the snapshot, and the number of rounds until it is dropped.
_leased_snapshots: dict[str, tuple[Snapshot, int]] = {}
_lock = threading.Lock()  # Guards _leased_snapshots.
# Unlike a WeakSet, this can be listed atomically while other threads add to it.
_leases: "weakref.WeakKeyDictionary[_Lease, None]" = weakref.WeakKeyDictionary()
_scheduler_leases: "weakref.WeakKeyDictionary[_Lease, None]" = weakref.WeakKeyDictionary()
_threads: dict[int, threading.Thread] = {}  # By process id.


class LeaseSource:
    """The `_lease` of a snapshot that a task has pinned. Pickling it grants a lease."""

    def __init__(self, snapshot: Snapshot, time_to_live: float | None) -> None:
        self._snapshot = weakref.ref(snapshot)
        self._token = snapshot._token
        self._address = (
            None if is_in_pool_task() else sys.modules["distributed"].get_worker().address
        )
        self._pin_snapshot = functools.partial(
            snapshot._container._pin_snapshot, snapshot.epoch, None, time_to_live
        )

    def __reduce__(self) -> tuple[Any, ...]:
        if (snapshot := self._snapshot()) is not None:
            with _lock:
                _leased_snapshots[self._token] = snapshot, _LEASE_ROUND_COUNT
            _start_thread()
        return _Lease, (self._token, self._address, self._pin_snapshot, True)


class _Lease:
    """The `_lease` of a copy. Its process renews it until it is garbage-collected.

    A scheduler only forwards a lease, since its logs keep tasks that have ended.
    """

    def __init__(
        self, token: str, address: str | None, pin_snapshot: Callable[[], Snapshot], is_result: bool
    ) -> None:
        self.token = token
        self.address = address  # None for a process of a pool, which cannot be reached.
        self._pin_snapshot = pin_snapshot
        if is_in_scheduler():
            self.graph_keys = find_graph_keys()
            _scheduler_leases[self] = None
            return
        if is_in_pool_task():
            return
        if address is not None:
            _leases[self] = None
            _start_thread()
        # The arguments of a task borrow the client's pin.
        if token not in _leased_snapshots and (is_result or find_local_worker() is None):
            self._pin = require_copy_pin(token, pin_snapshot, must_wait=address is None)

    def __reduce__(self) -> tuple[Any, ...]:
        is_result = find_local_worker() is not None
        return _Lease, (self.token, self.address, self._pin_snapshot, is_result)


def _start_thread() -> None:
    thread = threading.Thread(target=_run_rounds, name="epochstore-pin-leases", daemon=True)
    if _threads.setdefault(os.getpid(), thread) is thread:
        thread.start()
        # A forked process of a pool runs no atexit handlers.
        multiprocessing.util.Finalize(None, _release_leased_snapshots, exitpriority=0)


def _release_leased_snapshots() -> None:
    for snapshot, _ in list(_leased_snapshots.values()):
        snapshot._close_at_exit()


def _run_rounds() -> None:
    while True:
        time.sleep(_ROUND_SECONDS)
        _expire_leases()
        # The Dask cluster may be unreachable or closed. A read reports a lease that has expired.
        with contextlib.suppress(Exception):
            _renew_leases()
        with contextlib.suppress(Exception):
            _renew_scheduler_leases()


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
    tokens, distributed = list(addresses), sys.modules["distributed"]
    if (worker := find_local_worker()) is None:
        distributed.get_client().run(_extend_leases, tokens, on_error="ignore")
        return
    with _connect_scheduler(worker) as dask_client:
        workers = list(set(addresses.values()))
        dask_client.run(_extend_leases, tokens, workers=workers, on_error="ignore")


def _connect_scheduler(worker: Any) -> Any:
    return sys.modules["distributed"].Client(
        worker.scheduler.address, security=worker.security, set_as_default=False
    )


def _renew_scheduler_leases() -> None:
    # A local function is pickled by value, so the scheduler need not import this package.
    def find_used_tokens(tokens: list[str], dask_scheduler: Any) -> list[str]:
        from distributed.protocol.compression import decompress

        found: set[str] = set()
        for dataset in dask_scheduler.extensions["publish"].datasets.values():
            header, frames = dataset["data"].header, dataset["data"].frames
            for frame in decompress(header, frames) if "compression" in header else frames:
                # A pickled token is the opcode SHORT_BINUNICODE, the length, and the digits.
                found.update(map(bytes.decode, re.findall(rb"\x8c\x20([0-9a-f]{32})", frame)))
        # Finding the task of a lease would block the scheduler, so its whole graph counts.
        module, tasks = sys.modules.get("epochstore._pin_lease"), dask_scheduler.tasks
        pending_states = "waiting", "queued", "no-worker", "processing"
        for reference in module._scheduler_leases.keyrefs() if module else ():
            if (lease := reference()) is None or lease.token in found or lease.token not in tokens:
                continue
            if any(tasks[key].state in pending_states for key in lease.graph_keys if key in tasks):
                found.add(lease.token)
        return list(found.intersection(tokens))

    with _lock:
        tokens = [
            token
            for token, (_, round_count) in _leased_snapshots.items()
            if round_count <= _LEASE_ROUND_COUNT // 2  # No process with a copy renews these.
        ]
    if tokens and (worker := find_local_worker()) is not None:
        with _connect_scheduler(worker) as dask_client:
            _extend_leases(dask_client.run_on_scheduler(find_used_tokens, tokens))


def _extend_leases(tokens: list[str]) -> None:
    with _lock:
        for token in _leased_snapshots.keys() & tokens:
            _leased_snapshots[token] = _leased_snapshots[token][0], _LEASE_ROUND_COUNT
