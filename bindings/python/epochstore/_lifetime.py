"""Ends this process's pins and open epochs when the interpreter exits."""

import atexit
import os
import time
import weakref
from collections.abc import Callable
from typing import Protocol

from .errors import Error

# Bounds implicit cleanup, so that an unreachable cluster does not delay an exception or an exit.
CLEANUP_TIMEOUT_SECONDS = 10.0


class Handle(Protocol):
    def _close_at_exit(self) -> None: ...

    def _reset_after_fork(self) -> None: ...


# Unlike a WeakSet, this can be listed atomically while daemon threads add to it.
_handles: weakref.WeakKeyDictionary[Handle, None] = weakref.WeakKeyDictionary()
# None until the interpreter exits, and then the clusters for which a cleanup has timed out.
_unreachable_clusters: set[str] | None = None


def run_cleanup(cluster_identity: str, call: Callable[[float], None], timeout: float) -> None:
    """Calls `call(timeout)` and ignores its Error. An exit waits for one timeout per cluster."""
    deadline = time.monotonic() + timeout
    try:
        call(0 if cluster_identity in (_unreachable_clusters or ()) else timeout)
    except Error as error:
        has_timed_out = isinstance(error, TimeoutError) or time.monotonic() >= deadline
        if has_timed_out and _unreachable_clusters is not None:
            _unreachable_clusters.add(cluster_identity)


def register_handle(handle: Handle) -> None:
    _handles[handle] = None


def _list_handles() -> list[Handle]:
    return [handle for reference in _handles.keyrefs() if (handle := reference()) is not None]


def _close_handles() -> None:
    global _unreachable_clusters
    _unreachable_clusters = set()
    for handle in _list_handles():
        handle._close_at_exit()


def abort_blocking_epochs(epoch_numbers: dict[str, int]) -> None:
    """Aborts the unfinished epochs up to the given number in each container."""
    for handle in _list_handles():
        if abort_if_blocking := getattr(handle, "_abort_if_blocking", None):
            abort_if_blocking(epoch_numbers)


def _disown_handles() -> None:
    for handle in _list_handles():
        handle._reset_after_fork()
    _handles.clear()


atexit.register(_close_handles)
os.register_at_fork(after_in_child=_disown_handles)
