"""Observes whether xarray's calls return. Importing this does not import xarray.

Such a call can fail after the engine has returned, and xarray has no hook for its end.
"""

import contextlib
import dis
import os
import sys
import threading
import weakref
from collections.abc import Callable
from types import FrameType

from ._call_stack import get_module_name, iterate_stack
from ._frame_events import add_end_callback, remove_end_callback

_POLL_SECONDS = 0.005  # Without a hook for the end of a frame.
_HOOK_POLL_SECONDS = 1.0  # With one, whose notification can be lost.


class XarrayCall:
    def __init__(self, thread_id: int, frame: FrameType) -> None:
        self.has_returned = False
        self._thread_id = thread_id
        self._lock = threading.RLock()
        self._frame: FrameType | None = frame
        self._end_event = threading.Event()
        try:
            self._observe_end(frame)
        except BaseException:  # A signal handler has raised, possibly before the hook was enabled.
            self._record_end(False)
            raise

    def _observe_end(self, frame: FrameType) -> None:
        # An ended frame keeps its callers' local variables alive, so it is dropped at its end.
        has_hook = add_end_callback(self._thread_id, frame, self._record_end)
        self._poll_seconds = _HOOK_POLL_SECONDS if has_hook else _POLL_SECONDS
        if not self.is_running():  # Another thread's frame can end before it has the callback.
            return
        with contextlib.suppress(RuntimeError):
            threading.Thread(target=self._wait_for_end, name="epochstore-call", daemon=True).start()

    def is_running(self) -> bool:
        """`has_returned` is final once the result is False."""
        with self._lock:
            return self._inspect_frame()

    def _inspect_frame(self) -> bool:
        if (frame := self._frame) is None:
            return False
        if frame in iterate_stack(sys._current_frames().get(self._thread_id)):
            return True
        self._record_end(dis.opname[frame.f_code.co_code[frame.f_lasti]].startswith("RETURN_"))
        return False

    def _record_end(self, has_returned: bool) -> None:
        with self._lock:
            if (frame := self._frame) is not None:
                remove_end_callback(frame)
                self.has_returned, self._frame = has_returned, None
                self._end_event.set()

    def _wait_for_end(self) -> None:
        while self._frame is not None and not self._end_event.wait(self._poll_seconds):
            self.is_running()


_calls = weakref.WeakValueDictionary[int, XarrayCall]()  # By the id of the frame.
os.register_at_fork(after_in_child=_calls.clear)


def find_own_calls() -> list[XarrayCall] | None:
    """Returns the calls that must return for this thread's open to reach its caller.

    Returns None if the caller is Dask, which may discard the result.
    """
    stack = list(iterate_stack(sys._getframe(1)))
    outermost = next(filter(_is_xarray_call, reversed(stack)), None)
    if outermost and _is_dask_call(outermost.f_back):
        return None
    calls = [_observe_call(threading.get_ident(), outermost)] if outermost else []
    return calls + (find_parallel_calls() if any(map(_is_dask_call, stack)) else [])


def find_parallel_calls(is_source: Callable[[object], bool] = lambda _: True) -> list[XarrayCall]:
    """Returns all threads' calls of open_mfdataset(parallel=True), which use other threads."""
    return [
        _observe_call(thread_id, frame)
        for thread_id, top_frame in sys._current_frames().items()
        for frame in iterate_stack(top_frame)
        if frame.f_code.co_name == "open_mfdataset"
        and _is_xarray_call(frame)
        and frame.f_locals.get("parallel")
        and _has_source(frame.f_locals.get("paths"), is_source)
    ]


def drop_ended_frames() -> None:
    """Frees the datasets, and thus the pins, that only the frames of ended calls refer to."""
    for reference in _calls.valuerefs():
        if (call := reference()) is not None:
            call.is_running()


def _has_source(paths: object, is_source: Callable[[object], bool]) -> bool:
    if isinstance(paths, list | tuple):
        return any(_has_source(item, is_source) for item in paths)
    return is_source(paths)


def _observe_call(thread_id: int, frame: FrameType) -> XarrayCall:
    call = _calls.get(id(frame))
    if call is None or call._frame is not frame:
        call = _calls[id(frame)] = XarrayCall(thread_id, frame)
    return call


def _is_dask_call(frame: FrameType | None) -> bool:
    return get_module_name(frame).startswith(("dask.", "distributed."))


def _is_xarray_call(frame: FrameType) -> bool:
    return get_module_name(frame) == "xarray.backends.api"
