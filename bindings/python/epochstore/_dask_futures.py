"""Keeps Dask from reusing a task's result if its argument is the future of a container or client.

Dask derives the key of such a task from the future alone, so after the base has risen it would
return the values of an earlier epoch. The same holds for a Delayed. Importing this does not import
Dask.
"""

import asyncio
import functools
import itertools
import sys
import weakref
from collections.abc import Callable
from typing import Any

from ._call_stack import get_module_name, iterate_stack

# The tokens of futures of other types stay as Dask computes them.
versioned_types = weakref.WeakSet[type]()
_versions = itertools.count(1)
_version = 0  # Of all clients, since a future does not reveal whose container it refers to.


def change_future_tokens() -> None:
    global _version
    _version = next(_versions)
    for module_name, name, is_versioned in (
        ("distributed.client", "Future", _is_versioned_future),
        ("dask.delayed", "DelayedLeaf", _is_versioned_leaf),
        ("dask.delayed", "Delayed", _has_versioned_key),  # The result of persist().
    ):
        if (wrapper_type := _find_type(module_name, name)) is not None:
            _register_tokenizer(wrapper_type, is_versioned)


def record_scattered_types() -> None:
    """Adds the types of the arguments of a running scatter(), which has reached a container."""
    if asyncio._get_running_loop() is None:
        return
    for frame in iterate_stack(sys._getframe(1)):
        if frame.f_code.co_name == "_scatter" and get_module_name(frame) == "distributed.client":
            data = frame.f_locals.get("data")
            if isinstance(data, dict | list | tuple):  # Dask has yet to consume an iterator.
                versioned_types.update(map(type, data.values() if isinstance(data, dict) else data))


def _is_versioned_future(future: Any) -> bool:
    # A future from get_dataset() has no type.
    return _has_versioned_key(future) if future.type is None else future.type in versioned_types


def _has_versioned_key(wrapper: Any) -> bool:
    """scatter() and delayed() begin a key with the name of the value's type."""
    return str(wrapper.key).startswith(("Container-", "Client-"))


def _is_versioned_leaf(leaf: Any) -> bool:
    value = getattr(leaf, "_obj", None)
    if type(value) is _find_type("distributed.client", "Future"):
        return _is_versioned_future(value)
    return type(value) in versioned_types


def _find_type(module_name: str, name: str) -> type | None:
    return getattr(sys.modules.get(module_name), name, None)


@functools.cache
def _register_tokenizer(wrapper_type: type, is_versioned: Callable[[Any], bool]) -> None:
    normalize_token = sys.modules["dask.base"].normalize_token
    tokenize_default = normalize_token.dispatch(wrapper_type)

    def tokenize_wrapper(wrapper: Any) -> object:
        token = tokenize_default(wrapper)
        return (token, _version) if is_versioned(wrapper) else token

    normalize_token.register(wrapper_type, tokenize_wrapper)
