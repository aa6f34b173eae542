"""One timeout for a sequence of native calls, such as a connection and a request."""

import contextlib
import threading
from collections.abc import Callable
from typing import TypeVar

from .errors import Error

_Result = TypeVar("_Result")


def call_with_timeout(function: Callable[[], _Result], timeout: float) -> _Result | None:
    """Returns None if `function` raises an Error, or exceeds `timeout` and continues unobserved."""
    results: list[_Result] = []

    def store_result() -> None:
        with contextlib.suppress(Error):
            results.append(function())

    thread = threading.Thread(target=store_result, name="epochstore-request", daemon=True)
    with contextlib.suppress(RuntimeError):  # At the thread limit.
        thread.start()
        thread.join(timeout)
    return results[0] if results else None
