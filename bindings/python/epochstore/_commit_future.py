"""The futures of commit_async(), which one thread per process completes.

With a thread per future, all ranks of an epoch would wake at its decision and contend for the GIL,
at a cost that is quadratic in their number.
"""

import os
import threading
from collections.abc import Callable
from concurrent.futures import Future
from typing import NamedTuple

from . import _core


class CommitResult(NamedTuple):
    epoch: int
    min_copy_count: int
    """The fewest durable copies of any group at the decision."""


class CommitFuture(Future[CommitResult]):
    """The outcome counts as observed only once result() or exception() has delivered it."""

    def __init__(self, handle: _core.CommitFuture) -> None:
        super().__init__()
        self._handle = handle
        self._has_callbacks = False
        self._callback_lock = threading.Lock()
        self.set_running_or_notify_cancel()
        _waiter.add_future(self)

    def result(self, timeout: float | None = None) -> CommitResult:
        self.exception(timeout)
        return super().result()

    def exception(self, timeout: float | None = None) -> BaseException | None:
        error = super().exception(timeout)
        self._handle.mark_observed()
        return error

    def add_done_callback(self, fn: Callable[[Future[CommitResult]], object]) -> None:
        with self._callback_lock:
            self._has_callbacks = True
        super().add_done_callback(fn)

    def _deliver_outcome(self) -> None:
        with self._callback_lock:
            if not self._has_callbacks:
                self._set_outcome()
                return
        # A done-callback may block, even on another future, so it gets a thread of its own.
        try:
            threading.Thread(target=self._set_outcome, name="epochstore-callback").start()
        except RuntimeError:  # At the thread limit, or during the exit of Python 3.12.0 to 3.12.2.
            self._set_outcome()

    def _set_outcome(self) -> None:
        try:
            result = self._handle.peek_result()
        except Exception as error:
            self.set_exception(error)
        else:
            self.set_result(CommitResult(result.epoch, result.min_copy_count))


class _Waiter:
    """Its thread exists only while a future is pending, and delays the interpreter's exit."""

    def __init__(self) -> None:
        self.reset_state()

    def reset_state(self) -> None:
        self._lock = threading.Lock()
        self._queue: _core.CommitQueue | None = None

    def add_future(self, future: CommitFuture) -> None:
        with self._lock:
            if self._queue is None:
                queue = _core.CommitQueue()
                threading.Thread(
                    target=self._drain_queue, args=(queue,), name="epochstore-commit", daemon=False
                ).start()
                self._queue = queue
            self._queue.add_item(future._handle, future)

    def _drain_queue(self, queue: _core.CommitQueue) -> None:
        while True:
            with self._lock:
                if queue.is_empty():
                    if self._queue is queue:
                        self._queue = None
                    return
            _deliver_outcomes(queue.take_ready_items())


def _deliver_outcomes(futures: list[CommitFuture]) -> None:
    # An unobserved failure is reported when its future is freed, so no reference may remain.
    for future in futures:
        future._deliver_outcome()


_waiter = _Waiter()
os.register_at_fork(after_in_child=_waiter.reset_state)
