"""An array as far as the client knows it, and the effect of each update. See _array_log.py."""

import contextlib
import math
from collections.abc import Mapping
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from ._array import ArrayDescription

_MAX_SAMPLE_SIZE = 256
# A smaller write that is not copied makes the sample unknown, since an update would slow it.
_MIN_SAMPLED_BYTES = 64 << 10


class ArrayState(NamedTuple):
    dimensions: tuple[str, ...]
    attributes: Mapping[str, Any]
    encoded: NDArray[Any]  # An update overwrites it only if it is writeable.
    has_values: bool = True  # Otherwise `encoded` has only the shape and the dtype.
    sample: NDArray[Any] | None = None  # Without the values: those of select_sample(), if known.

    def get_sample(self) -> NDArray[Any] | None:
        return self.encoded[select_sample(self.encoded.shape)] if self.has_values else self.sample


def select_sample(shape: tuple[int, ...]) -> tuple[Any, ...]:
    count = int(_MAX_SAMPLE_SIZE ** (1 / max(len(shape), 1)))
    return *(slice(None, None, max(1, -(-length // count))) for length in shape), ...


class SampleUpdate:
    """What a sequence of writes has done to the elements of select_sample()."""

    def __init__(self) -> None:
        self._values: Any = None  # Masked where nothing was written.
        self.is_valid = True

    def add_write(self, array: ArrayDescription, selection: Any, values: NDArray[Any]) -> None:
        is_whole = values.size == array.size
        is_large = is_whole or values.nbytes >= _MIN_SAMPLED_BYTES
        ranges = selection.list_ranges() if is_large and hasattr(selection, "list_ranges") else ()
        if not ranges or any(step != 1 or is_reversed for *_, step, is_reversed in ranges):
            self.is_valid = False
            return
        strides = [item.step for item in select_sample(array.shape)[:-1]]
        if self._values is None:
            shape = [-(-length // step) for length, step in zip(array.shape, strides, strict=True)]
            self._values = np.ma.masked_array(np.zeros(shape, array.dtype), True)
        sources, targets = [], []
        for (start, count, _, _), stride in zip(ranges, strides, strict=True):
            sources.append(slice(-start % stride, None, stride))
            targets.append(slice(-(-start // stride), -(-(start + count) // stride)))
        self._values[tuple(targets)] = values.reshape([item[1] for item in ranges])[tuple(sources)]
        self.is_valid |= is_whole

    def __call__(self, state: ArrayState | None) -> ArrayState | None:
        if state is None:
            return None
        sample = state.get_sample() if self.is_valid else None
        if self.is_valid and self._values is not None:
            is_unwritten = np.ma.getmaskarray(self._values)
            if not is_unwritten.any():
                sample = self._values.data
            elif sample is not None:
                sample = np.where(is_unwritten, sample, self._values.data)
        return state._replace(has_values=False, sample=sample)


def make_filled_state(array: ArrayDescription) -> ArrayState:
    """The result takes no memory per element."""
    fill_value = np.array(array.fill_value, array.dtype)
    with contextlib.suppress(ValueError):
        return ArrayState(array.dimension_names, {}, np.broadcast_to(fill_value, array.shape))
    # NumPy cannot describe this shape, so no dataset has it.
    return ArrayState(array.dimension_names, {}, np.empty((0,) * array.ndim, array.dtype), False)


def declare_array(new_state: ArrayState, state: ArrayState | None) -> ArrayState:
    is_equal = state and (state.dimensions, state.encoded.shape, state.encoded.dtype) == (
        new_state.dimensions,
        new_state.encoded.shape,
        new_state.encoded.dtype,
    )
    return state if state and is_equal else new_state


def update_attributes(changes: dict[str, Any], state: ArrayState | None) -> ArrayState | None:
    """A value of None deletes the attribute."""
    items = {**state.attributes, **changes}.items() if state else ()
    attributes = {name: value for name, value in items if value is not None}
    return state and state._replace(attributes=attributes)


def clear_array(filled: ArrayState, state: ArrayState | None) -> ArrayState | None:
    return state and filled._replace(attributes=state.attributes)


def resize_array(filled: NDArray[Any], state: ArrayState | None) -> ArrayState | None:
    if state and state.has_values:
        overlap = tuple(map(slice, np.minimum(filled.shape, state.encoded.shape)))
        filled = np.array(filled)
        filled[overlap] = state.encoded[overlap]
    return state and state._replace(encoded=filled, sample=None)


def assign_values(
    selection: Any, values: NDArray[Any], state: ArrayState | None
) -> ArrayState | None:
    is_index_list = isinstance(selection, np.ndarray)
    is_whole = state and not is_index_list and math.prod(selection.shape) == state.encoded.size
    if state is None or not (state.has_values or is_whole):
        return state and state._replace(sample=None)
    encoded = state.encoded if state.encoded.flags.writeable else np.array(state.encoded)
    if is_index_list:
        encoded.flat[selection.astype(np.intp)] = values
    else:
        view = encoded[...]
        for axis, (start, count, step, is_reversed) in enumerate(selection.list_ranges()):
            view = view[(*[slice(None)] * axis, slice(start, start + count * step, step))]
            view = np.flip(view, axis) if is_reversed else view
        view[...] = values.reshape(view.shape) if values.ndim else values
    return state._replace(encoded=encoded, has_values=True)
