"""The pin that a process takes for its copies of a snapshot that a Dask task has opened."""

import asyncio
import contextlib
import os
import threading
import weakref
from collections.abc import Callable

from .errors import Error
from .reader import Snapshot


class CopyPin:
    """Ends by release_pin(), or when it is garbage-collected."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._snapshot: Snapshot | None = None
        self._is_released = False

    def acquire_pin(self, pin_snapshot: Callable[[], Snapshot]) -> None:
        # After a failure, the copies rely on the task's pin. A read reports if that has ended.
        with self._lock, contextlib.suppress(Error):
            if not self._is_released:
                self._snapshot = pin_snapshot()

    def release_pin(self) -> None:
        with self._lock:
            self._is_released = True
            if self._snapshot is not None:
                self._snapshot.release()


_pins = weakref.WeakValueDictionary[tuple[str, int], CopyPin]()  # By token and process id.


def require_copy_pin(token: str, pin_snapshot: Callable[[], Snapshot], must_wait: bool) -> CopyPin:
    """Does not block an event loop. Elsewhere it waits, since the task's process may exit next."""
    new_pin = CopyPin()
    pin = _pins.setdefault((token, os.getpid()), new_pin)
    if pin is not new_pin:
        return pin
    if must_wait or asyncio._get_running_loop() is None:
        pin.acquire_pin(pin_snapshot)
    else:
        with contextlib.suppress(RuntimeError):  # At the thread limit.
            threading.Thread(target=pin.acquire_pin, args=(pin_snapshot,), daemon=True).start()
    return pin


def release_copy_pin(token: str) -> None:
    if (pin := _pins.get((token, os.getpid()))) is not None:
        pin.release_pin()
