"""Ends this process's pins and open epochs when the interpreter exits."""

import atexit
import os
import weakref
from typing import Protocol

# Bounds implicit cleanup, so that an unreachable cluster does not delay an exception or an exit.
CLEANUP_TIMEOUT_SECONDS = 10.0


class Handle(Protocol):
    def _close_at_exit(self) -> None: ...

    def _reset_after_fork(self) -> None: ...


# Unlike a WeakSet, this can be listed atomically while daemon threads add to it.
_handles: weakref.WeakKeyDictionary[Handle, None] = weakref.WeakKeyDictionary()


def register_handle(handle: Handle) -> None:
    _handles[handle] = None


def _list_handles() -> list[Handle]:
    return [handle for reference in _handles.keyrefs() if (handle := reference()) is not None]


def _close_handles() -> None:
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
