"""Finds xarray's calls on the stack, and moves the base when open_mfdataset() returns.

That function calls no engine code after the steps that can fail, and with `parallel=True` Dask
workers open copies of the caller's containers. Importing this does not import xarray.
"""

import inspect
import sys
from types import FrameType
from typing import TYPE_CHECKING, Any, NamedTuple

if TYPE_CHECKING:
    from .client import Container


class DatasetSource(NamedTuple):
    """The `source` of a dataset's close function, which its unpickled copies keep."""

    container_key: tuple[str, str]
    epoch: int


def get_container_key(container: "Container") -> tuple[str, str]:
    """The key is equal for a container and its unpickled copies."""
    return container._client._origin_id, container._identity


def is_xarray_call(frame: FrameType) -> bool:
    return frame.f_globals.get("__name__") == "xarray.backends.api"


def find_xarray_call(function_name: str) -> FrameType | None:
    """Returns this thread's innermost frame of xarray's function `function_name`."""
    frame = inspect.currentframe()
    while frame and not (frame.f_code.co_name == function_name and is_xarray_call(frame)):
        frame = frame.f_back
    return frame


def move_base_on_return(frame: FrameType, container: "Container") -> None:
    """If the open_mfdataset() of `frame` returns an epoch of `container`, that becomes the base."""
    hook = sys.getprofile()
    if not isinstance(hook, _ReturnHook) or hook.frame is not frame:
        hook = _ReturnHook(frame)
        sys.setprofile(hook)
    hook.containers.add(container)


class _ReturnHook:
    """The thread's profile function until `frame` returns or raises."""

    def __init__(self, frame: FrameType) -> None:
        self.frame = frame
        self.containers: set[Container] = set()
        self._previous_hook: Any = sys.getprofile()

    def __call__(self, frame: FrameType, event: str, result: Any) -> None:
        if callable(self._previous_hook):
            self._previous_hook(frame, event, result)
        if frame is self.frame and event == "return":
            sys.setprofile(self._previous_hook if callable(self._previous_hook) else None)
            if hasattr(self._previous_hook, "enable"):  # The cProfile.Profile of Python 3.11.
                self._previous_hook.enable()
            if result is not None:  # It is None after an exception.
                self._move_bases(close_functions=result._close.args[0])

    def _move_bases(self, close_functions: list[object]) -> None:
        epochs: dict[tuple[str, str], int] = {}
        for close in close_functions:
            if isinstance(source := getattr(close, "source", None), DatasetSource):
                key, epoch = source
                epochs[key] = min(epoch, epochs.get(key, epoch))
        for container in self.containers:
            if (key := get_container_key(container)) in epochs:
                container._handle.record_snapshot(epochs[key])
