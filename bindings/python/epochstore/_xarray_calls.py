"""Finds xarray's calls on the stack. Importing this does not import xarray."""

import inspect
from types import FrameType
from typing import Any


def is_xarray_call(frame: FrameType) -> bool:
    return frame.f_globals.get("__name__") == "xarray.backends.api"


def find_xarray_call(function_name: str) -> FrameType | None:
    """Returns this thread's innermost frame of xarray's function `function_name`."""
    frame = inspect.currentframe()
    while frame and not (frame.f_code.co_name == function_name and is_xarray_call(frame)):
        frame = frame.f_back
    return frame


def find_parallel_open_options(source: object) -> dict[str, Any] | None:
    """Returns the engine's options while open_mfdataset() submits `source` to Dask."""
    frame = find_xarray_call("open_mfdataset")
    if frame is None or find_xarray_call("open_dataset"):
        return None
    if not any(type(item).__name__ == "Delayed" for item in frame.f_locals.get("datasets", ())):
        return None
    if not any(path is source for path in frame.f_locals.get("paths1d", ())):
        return None
    options = frame.f_locals["kwargs"]
    return {**options, **(options.get("backend_kwargs") or {})}
