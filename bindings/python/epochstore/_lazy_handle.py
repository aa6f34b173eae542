"""Native handles that an unpickled object opens at its first use.

Dask unpickles a task in the worker's event loop, where a blocking call stalls the worker and an
exception shuts it down.
"""

from collections.abc import Callable
from typing import Generic, TypeVar

_Handle = TypeVar("_Handle")


class HandleOwner(Generic[_Handle]):
    def __init__(self, handle: _Handle | Callable[[], _Handle]) -> None:
        self._handle_source = handle

    def _has_handle(self) -> bool:
        return not callable(self._handle_source)

    @property
    def _handle(self) -> _Handle:
        # Threads may each open a handle, and all are equivalent. A lock would not survive fork().
        source = self._handle_source
        if callable(source):
            source = self._handle_source = source()
        return source
