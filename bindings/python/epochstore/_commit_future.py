"""The futures of commit_async(), which one thread per process completes.

With a thread per future, all ranks of an epoch would wake at its decision and contend for the GIL,
at a cost that is quadratic in their number.
"""

import asyncio
import os
import sys
import threading
from collections.abc import Callable
from concurrent.futures import Future
from typing import NamedTuple

from . import _core
from ._lifetime import abort_blocking_epochs, register_handle
from .errors import EpochAbortedError, InvalidArgumentError


class CommitResult(NamedTuple):
    epoch: int
    min_copy_count: int
    """The fewest durable copies of any group at the decision."""


class CommitFuture(Future[CommitResult]):
    """The outcome counts as observed only once result() or exception() has delivered it."""

    def __init__(
        self,
        handle: _core.CommitFuture,
        container_identity: str,
        epoch: int,
        on_decision: Callable[[], None],
    ) -> None:
        super().__init__()
        self._on_decision: Callable[[], None] | None = on_decision
        self._handle = handle
        self._has_callbacks = False
        self._is_wrapper_finished = False
        self._callback_lock = threading.Lock()
        self.set_running_or_notify_cancel()
        self._pid = os.getpid()
        register_handle(self)
        _waiter.add_future(self, container_identity, epoch)

    def result(self, timeout: float | None = None) -> CommitResult:
        self.exception(timeout)
        return super().result()

    def exception(self, timeout: float | None = None) -> BaseException | None:
        error = super().exception(timeout)
        if self._pid == os.getpid():
            if error is not None and (wrapper := _find_asyncio_wrapper()) is not None:
                _unawaited_failures[wrapper] = self
                wrapper.add_done_callback(self._finish_wrapper)
            else:
                self._handle.mark_observed()
        return error

    def add_done_callback(self, fn: Callable[[Future[CommitResult]], object]) -> None:
        with self._callback_lock:
            self._has_callbacks = True
        super().add_done_callback(fn)

    def _finish_wrapper(self, _wrapper: object) -> None:
        self._is_wrapper_finished = True
        mark_awaited_failures()

    def _close_at_exit(self) -> None:
        """The exit has already waited for the outcome."""
        mark_awaited_failures()
        _unawaited_failures.clear()  # A failure is reported when its future is freed.

    def _reset_after_fork(self) -> None:
        # Another thread of the parent may have held either lock.
        self._callback_lock = threading.Lock()
        self._condition = threading.Condition()
        if not self.done():
            super().__init__()  # Drops the parent's callbacks and waiters.
            self.set_exception(InvalidArgumentError("this commit was started before fork()"))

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
        on_decision, self._on_decision = self._on_decision, None
        try:
            result = self._handle.peek_result()
        except Exception as error:
            if on_decision and isinstance(error, EpochAbortedError):
                on_decision()
            self.set_exception(error)
        else:
            if on_decision:
                on_decision()
            self.set_result(CommitResult(result.epoch, result.min_copy_count))


# By the result of asyncio.wrap_future(), which copies a failure although nobody may await it.
_unawaited_failures: dict[asyncio.Future[CommitResult], CommitFuture] = {}
os.register_at_fork(after_in_child=_unawaited_failures.clear)


def _find_asyncio_wrapper() -> asyncio.Future[CommitResult] | None:
    """Returns the future to which the caller of CommitFuture.exception() copies the outcome."""
    frame = sys._getframe(1).f_back
    if frame is None or frame.f_globals.get("__name__") != "asyncio.futures":
        return None
    return next(filter(asyncio.isfuture, frame.f_locals.values()), None)


def mark_awaited_failures() -> None:
    """asyncio has no hook for the retrieval of an exception, but records it for its own log."""
    for wrapper, future in _unawaited_failures.copy().items():
        # During set_exception(), another thread sees a done future whose flag is not yet set.
        is_stable = future._is_wrapper_finished or wrapper.get_loop() is asyncio._get_running_loop()
        if is_stable and wrapper.done() and not wrapper._log_traceback:
            future._handle.mark_observed()
            _unawaited_failures.pop(wrapper, None)


class _Waiter:
    """Its thread exists only while a future is pending, and delays the interpreter's exit."""

    def __init__(self) -> None:
        self.reset_state()

    def reset_state(self) -> None:
        self._lock = threading.Lock()
        self._queue: _core.CommitQueue | None = None
        self._pending_epochs: dict[CommitFuture, tuple[str, int]] = {}

    def add_future(self, future: CommitFuture, container_identity: str, epoch: int) -> None:
        with self._lock:
            if self._queue is None:
                queue = _core.CommitQueue()
                threading.Thread(
                    target=self._drain_queue, args=(queue,), name="epochstore-commit", daemon=False
                ).start()
                self._queue = queue
            self._pending_epochs[future] = container_identity, epoch
            self._queue.add_item(future._handle, future)

    def _drain_queue(self, queue: _core.CommitQueue) -> None:
        while True:
            with self._lock:
                if queue.is_empty():
                    if self._queue is queue:
                        self._queue = None
                    return
            if not self._deliver_outcomes(queue.take_ready_items()) and _is_last_thread():
                # Nobody can finish the epochs that these commits wait for, and exit handlers, which
                # would abort them, run only after this thread.
                abort_blocking_epochs(dict(sorted(self._pending_epochs.copy().values())))

    def _deliver_outcomes(self, futures: list[CommitFuture]) -> bool:
        # An unobserved failure is reported when its future is freed, so no reference may remain.
        for future in futures:
            del self._pending_epochs[future]
            future._deliver_outcome()
        return bool(futures)


def _is_last_thread() -> bool:
    """Returns whether the interpreter's exit waits for the calling thread alone."""
    # After a fork in a daemon thread, the main thread is a daemon too.
    return not threading.main_thread().is_alive() and all(
        thread.daemon or thread is threading.current_thread() or not thread.is_alive()
        for thread in threading.enumerate()
    )


_waiter = _Waiter()
os.register_at_fork(after_in_child=_waiter.reset_state)
