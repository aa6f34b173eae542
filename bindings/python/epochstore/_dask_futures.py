"""Keeps Dask from reusing a task's result if its argument is the future of a container or client.

Dask derives the key of such a task from the future alone, so after the base has risen it would
return the values of an earlier epoch. Importing this does not import Dask.
"""

import asyncio
import functools
import itertools
import sys
import weakref
from typing import Any

from ._call_stack import get_module_name, iterate_stack

# The tokens of futures of other types stay as Dask computes them.
versioned_types = weakref.WeakSet[type]()
_versions = itertools.count(1)
_version = 0  # Of all clients, since a future does not reveal whose container it refers to.


def change_future_tokens() -> None:
    global _version
    _version = next(_versions)
    future_type = getattr(sys.modules.get("distributed.client"), "Future", None)
    if future_type is not None:
        _register_tokenizer(future_type)


def record_scattered_types() -> None:
    """Adds the types of the arguments of a running scatter(), which has reached a container."""
    if asyncio._get_running_loop() is None:
        return
    for frame in iterate_stack(sys._getframe(1)):
        if frame.f_code.co_name == "_scatter" and get_module_name(frame) == "distributed.client":
            data = frame.f_locals.get("data")
            if isinstance(data, dict | list | tuple):  # Dask has yet to consume an iterator.
                versioned_types.update(map(type, data.values() if isinstance(data, dict) else data))


@functools.cache
def _register_tokenizer(future_type: type) -> None:
    normalize_token = sys.modules["dask.base"].normalize_token
    tokenize_default = normalize_token.dispatch(future_type)

    def tokenize_future(future: Any) -> object:
        token = tokenize_default(future)
        return (token, _version) if future.type in versioned_types else token

    normalize_token.register(future_type, tokenize_future)
