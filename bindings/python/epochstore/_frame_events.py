"""Notifies of the end of a running frame, before its caller continues.

A notification can be lost, as at the prompt of a debugger, or if a signal handler raises in it.
"""

import contextlib
import os
import sys
import threading
from collections.abc import Callable
from types import FrameType
from typing import Any

# The tool ids of sys.monitoring that Python reserves for no purpose.
_FREE_TOOL_IDS = (4, 3)

_monitoring: Any = getattr(sys, "monitoring", None)  # From Python 3.12.
# By the id of the frame. The argument is whether the frame returns.
_callbacks: dict[int, Callable[[bool], None]] = {}
os.register_at_fork(after_in_child=_callbacks.clear)


def add_end_callback(thread_id: int, frame: FrameType, callback: Callable[[bool], None]) -> bool:
    """Returns False if no hook is available. Keep `frame` until remove_end_callback()."""
    _callbacks[id(frame)] = callback
    if (tool_id := _require_tool_id()) is not None:
        _monitoring.set_local_events(tool_id, frame.f_code, _monitoring.events.PY_RETURN)
        _update_unwind_event(tool_id)
        return True
    if thread_id != threading.get_ident() or sys.getprofile() is not None:
        return False
    frame_id = id(frame)

    def handle_profile_event(current: FrameType, event: str, result: object) -> None:
        if event == "return" and id(current) == frame_id:
            sys.setprofile(None)
            _notify_end(current, result is not None)  # No observed function returns None.

    sys.setprofile(handle_profile_event)
    return True


def remove_end_callback(frame: FrameType) -> None:
    _callbacks.pop(id(frame), None)
    if (tool_id := _require_tool_id()) is not None:
        _update_unwind_event(tool_id)


def _notify_end(frame: FrameType, has_returned: bool) -> None:
    if (callback := _callbacks.get(id(frame))) is not None:
        callback(has_returned)


def _require_tool_id() -> int | None:
    for tool_id in _FREE_TOOL_IDS if _monitoring else ():
        if _monitoring.get_tool(tool_id) is None:
            # The callbacks come first, since another thread uses the id as soon as it is taken.
            events, register = _monitoring.events, _monitoring.register_callback
            register(tool_id, events.PY_RETURN, lambda *_: _notify_end(sys._getframe(1), True))
            register(tool_id, events.PY_UNWIND, lambda *_: _notify_end(sys._getframe(1), False))
            with contextlib.suppress(ValueError):
                _monitoring.use_tool_id(tool_id, __name__)
        if _monitoring.get_tool(tool_id) == __name__:
            return tool_id
    return None


def _update_unwind_event(tool_id: int) -> None:
    """PY_UNWIND applies to all code, so it is enabled only while a frame is observed."""
    is_enabled = None
    while is_enabled != bool(_callbacks):  # Another thread can change _callbacks meanwhile.
        is_enabled = bool(_callbacks)
        with contextlib.suppress(OverflowError):  # Python 3.13 allows 2**24 changes.
            _monitoring.set_events(tool_id, _monitoring.events.PY_UNWIND if is_enabled else 0)
