"""What an undecided epoch has done to its arrays, which the servers cannot return yet.

Only _schema/coordinate_order.py replays the changes, and only those of a dataset's coordinates.
"""

import threading
from collections.abc import Callable, Iterable, Iterator, Mapping
from functools import partial
from typing import Any, NamedTuple, TypeAlias

import numpy as np
from numpy.typing import NDArray

from ._array import ArrayDescription

# Of one epoch's copies. Dimension coordinates have this budget a second time.
MAX_COPIED_BYTES = 16 << 20
_CHANGE_OVERHEAD_BYTES = 512


class ArrayState(NamedTuple):
    dimensions: tuple[str, ...]
    attributes: Mapping[str, Any]
    encoded: Any  # A NumPy or Dask array. A change overwrites it only if it is writeable.
    has_values: bool = True  # Otherwise `encoded` has only the shape and the dtype.


Change: TypeAlias = Callable[[ArrayState | None], ArrayState | None]


class ArrayLog:
    """The epoch's lock serializes the updates. A `step` is the number of datasets so far."""

    def __init__(self) -> None:
        self.datasets: list[Any] = []
        self.last_steps: dict[str, int] = {}  # When each array was last declared or deleted.
        self.changes: dict[str, list[tuple[int, Change]]] = {}
        # The epoch's arrays, once it has passed the check before its commit.
        self.final_arrays: list[ArrayDescription] | None = None
        self.check_lock = threading.RLock()
        self.copied_names: set[str] = set()
        self._declared_names: set[str] = set()
        self._copied_bytes = {False: 0, True: 0}  # By is_dimension_coordinate().

    def add_declaration(self, array: ArrayDescription) -> None:
        self.last_steps[array.name] = len(self.datasets)
        if array.name in self._declared_names or not array.dimension_names:
            return
        self._declared_names.add(array.name)
        self._add_change(array.name, partial(_declare, make_filled_state(array)))
        if array.ndim <= 2 and array.nbytes <= MAX_COPIED_BYTES:
            self.copied_names.add(array.name)
        else:
            self.forget_values(array.name)

    def add_deletion(self, name: str) -> None:
        self.last_steps[name] = len(self.datasets)
        self._declared_names.discard(name)
        self.copied_names.discard(name)
        self._add_change(name, lambda _: None)

    def set_state(self, name: str, state: ArrayState) -> None:
        self._add_change(name, lambda _: state)

    def forget_values(self, name: str) -> None:
        self.copied_names.discard(name)
        self._add_change(name, lambda state: state and state._replace(has_values=False))

    def update_attributes(self, name: str, attributes: Mapping[str, Any]) -> None:
        """A value of None deletes the attribute."""
        if name in self.copied_names:
            self._add_change(name, partial(_update_attributes, dict(attributes)))

    def add_resize(self, array: ArrayDescription) -> None:
        if array.name in self._declared_names:
            self._add_change(array.name, partial(_resize, make_filled_state(array).encoded))

    def add_clear(self, array: ArrayDescription) -> None:
        if array.name in self.copied_names:
            self._add_change(array.name, partial(_clear, make_filled_state(array).encoded))

    def add_parts(
        self, array: ArrayDescription, parts: Iterable[tuple[Any, ...]]
    ) -> Iterator[tuple[Any, ...]]:
        """Yields the parts of a write or punch, and copies each once it has been applied."""
        budget = is_dimension_coordinate(array.name, array.dimension_names[:1])
        for part in parts:
            yield part
            if array.name not in self.copied_names:
                continue
            selection, values, *_ = *part, array.fill_value
            self._copied_bytes[budget] += (
                getattr(selection, "nbytes", 0) + values.nbytes + _CHANGE_OVERHEAD_BYTES
            )
            if self._copied_bytes[budget] > MAX_COPIED_BYTES:
                self.forget_values(array.name)
            else:
                self._add_change(array.name, partial(_assign, selection, np.array(values)))

    def _add_change(self, name: str, change: Change) -> None:
        self.changes.setdefault(name, []).append((len(self.datasets), change))


def is_dimension_coordinate(name: str, dimensions: tuple[str, ...]) -> bool:
    return [path.rpartition("/")[2] for path in dimensions] == [name.rpartition("/")[2]]


def make_filled_state(array: ArrayDescription) -> ArrayState:
    """The result takes no memory per element."""
    fill_value = np.array(array.fill_value, array.dtype)
    return ArrayState(array.dimension_names, {}, np.broadcast_to(fill_value, array.shape))


def _declare(new_state: ArrayState, state: ArrayState | None) -> ArrayState:
    is_equal = state and (state.dimensions, state.encoded.shape, state.encoded.dtype) == (
        new_state.dimensions,
        new_state.encoded.shape,
        new_state.encoded.dtype,
    )
    return state if state and is_equal else new_state


def _update_attributes(changes: dict[str, Any], state: ArrayState | None) -> ArrayState | None:
    items = {**state.attributes, **changes}.items() if state else ()
    attributes = {name: value for name, value in items if value is not None}
    return state and state._replace(attributes=attributes)


def _clear(filled: NDArray[Any], state: ArrayState | None) -> ArrayState | None:
    return state and state._replace(encoded=filled, has_values=True)


def _resize(filled: NDArray[Any], state: ArrayState | None) -> ArrayState | None:
    if state and state.has_values:
        overlap = tuple(map(slice, np.minimum(filled.shape, state.encoded.shape)))
        filled = np.array(filled)
        filled[overlap] = state.encoded[overlap]
    return state and state._replace(encoded=filled)


def _assign(selection: Any, values: NDArray[Any], state: ArrayState | None) -> ArrayState | None:
    is_index_list = isinstance(selection, np.ndarray)
    is_whole = state and not is_index_list and np.prod(selection.shape) == state.encoded.size
    if state is None or not (state.has_values or is_whole):
        return state
    encoded = state.encoded
    if not (isinstance(encoded, np.ndarray) and encoded.flags.writeable):
        encoded = np.array(encoded)
    if is_index_list:
        encoded.flat[selection.astype(np.intp)] = values
    else:
        view = encoded[...]
        for axis, (start, count, step, is_reversed) in enumerate(selection.list_ranges()):
            view = view[(*[slice(None)] * axis, slice(start, start + count * step, step))]
            view = np.flip(view, axis) if is_reversed else view
        view[...] = values.reshape(view.shape) if values.ndim else values
    return state._replace(encoded=encoded, has_values=True)
