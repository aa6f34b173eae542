"""Inspects a thread's stack."""

from collections.abc import Iterator
from types import FrameType


def iterate_stack(frame: FrameType | None) -> Iterator[FrameType]:
    while frame is not None:
        yield frame
        frame = frame.f_back


def get_module_name(frame: FrameType | None) -> str:
    return str(frame.f_globals.get("__name__")) if frame else ""
