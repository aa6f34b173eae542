"""Translates NumPy index expressions into selections of the client library."""

import math
from collections.abc import Iterator
from typing import TYPE_CHECKING, Any, NamedTuple, TypeAlias

import numpy as np
from numpy.typing import NDArray

if TYPE_CHECKING:
    from ._core import Selection

Array: TypeAlias = NDArray[Any]
# A selection and the view of the caller's array that holds its elements.
Part: TypeAlias = "tuple[Selection, Array]"

# From this many elements per index of an index array, one hyperslab per index is used instead of
# an index list, which costs 8 bytes and a sort per element.
_MIN_HYPERSLAB_ELEMENT_COUNT = 4096
_FORWARD = slice(None)
_BACKWARD = slice(None, None, -1)


class BasicIndex(NamedTuple):
    """Integers, slices, None and Ellipsis: one hyperslab."""

    shape: list[int]
    start: list[int]
    lengths: list[int]
    step: list[int]
    reversed_axes: list[int]
    is_scalar: bool

    def list_parts(self, values: Array) -> list[Part]:
        """`values` has this index's shape. Only axes of length 1 differ, so nothing is copied."""
        view = values.reshape(self.lengths)
        if self.reversed_axes:
            view = np.flip(view, tuple(self.reversed_axes))
        return [((self.start, self.lengths, self.step), view)]

    def list_selections(self) -> "list[Selection]":
        return [(self.start, self.lengths, self.step)]


class AdvancedIndex:
    """An index with integer or boolean arrays, which NumPy broadcasts against each other."""

    is_scalar = False

    def __init__(self, items: tuple[Any, ...], array_shape: tuple[int, ...]) -> None:
        self._array_shape = array_shape
        # The position of the broadcast dimensions depends on the unexpanded items.
        positions = [i for i, item in enumerate(items) if isinstance(item, np.ndarray)]
        are_adjacent = positions[-1] - positions[0] + 1 == len(positions)
        used_axis_count = sum(map(_get_used_axis_count, items))
        ellipsis_axis_count = len(array_shape) - used_axis_count
        if ellipsis_axis_count < 0:
            raise _make_axis_count_error(used_axis_count, array_shape)

        self._basic_items: list[Any] = []  # An index array is replaced by a placeholder integer.
        self._index_arrays: dict[int, Array] = {}  # By axis.
        self._first_point_axis = 0
        axis = 0
        for position, item in enumerate(items):
            if position == positions[0] and are_adjacent:
                new_axis_count = sum(earlier is None for earlier in items[:position])
                self._first_point_axis = axis + new_axis_count
            if isinstance(item, np.ndarray):
                self._add_index_array(item, axis)
            else:
                self._basic_items.append(item)
            axis += ellipsis_axis_count if item is Ellipsis else _get_used_axis_count(item)

        try:
            arrays = np.broadcast_arrays(*self._index_arrays.values())
        except ValueError as error:
            raise IndexError(f"index arrays cannot be broadcast together: {error}") from None
        self._point_shape = arrays[0].shape
        self._index_arrays = {
            axis: _normalize_indexes(array, axis, array_shape[axis])
            for axis, array in zip(self._index_arrays, arrays, strict=True)
        }
        block_shape = [1 if i in self._index_arrays else n for i, n in enumerate(array_shape)]
        self._block = _parse_basic_index(tuple(self._basic_items), tuple(block_shape))
        self.shape = list(self._block.shape)
        self.shape[self._first_point_axis : self._first_point_axis] = self._point_shape

    def _add_index_array(self, item: Array, first_axis: int) -> None:
        arrays: tuple[Array, ...] = (item,)
        if item.dtype.kind == "b":
            expected_shape = self._array_shape[first_axis : first_axis + item.ndim]
            if item.shape != expected_shape:
                raise IndexError(f"boolean index has shape {item.shape}; expected {expected_shape}")
            arrays = item.nonzero()
        for axis, array in enumerate(arrays, start=first_axis):
            self._index_arrays[axis] = array
            self._basic_items.append(0)

    def list_parts(self, values: Array) -> Iterator[Part]:
        """`values` has this index's shape. For a read it must be C-contiguous."""
        if values.size == 0:
            return
        if (
            math.prod(self._block.shape) >= _MIN_HYPERSLAB_ELEMENT_COUNT
            or math.prod(self._array_shape) >= 1 << 63
        ):
            yield from self._list_hyperslabs(values)
        else:
            yield self._get_element_indexes(), values.reshape(-1)

    def list_selections(self) -> "Iterator[Selection]":
        placeholder = np.broadcast_to(np.False_, self.shape)
        return (selection for selection, _ in self.list_parts(placeholder))

    def _list_hyperslabs(self, values: Array) -> Iterator[Part]:
        leading_slices = (_FORWARD,) * self._first_point_axis
        for point in np.ndindex(self._point_shape):
            start = list(self._block.start)
            for axis, indexes in self._index_arrays.items():
                start[axis] = int(indexes[point])
            block_values = values[(*leading_slices, *point, ...)]
            yield from self._block._replace(start=start).list_parts(block_values)

    def _get_element_indexes(self) -> NDArray[np.uint64]:
        block = self._block
        block_offsets = np.zeros((), np.int64)
        point_offsets = np.zeros(self._point_shape, np.int64)
        for axis, length in enumerate(block.lengths):
            stride = math.prod(self._array_shape[axis + 1 :])
            coordinates = block.start[axis] + block.step[axis] * np.arange(length)
            direction = _BACKWARD if axis in block.reversed_axes else _FORWARD
            block_offsets = np.add.outer(block_offsets, coordinates[direction] * stride)
            if axis in self._index_arrays:
                point_offsets += self._index_arrays[axis] * stride
        outer_count = math.prod(block.shape[: self._first_point_axis])
        offsets = block_offsets.reshape(outer_count, 1, -1) + point_offsets.reshape(1, -1, 1)
        return offsets.reshape(-1).view(np.uint64)


def parse_index(key: Any, array_shape: tuple[int, ...]) -> BasicIndex | AdvancedIndex:
    items = key if isinstance(key, tuple) else (key,)
    for item in items:
        if (
            type(item) is not slice
            and type(item) is not int
            and item is not ...
            and item is not None
        ):
            break
    else:
        return _parse_basic_index(items, array_shape)
    items = tuple(map(_convert_item, items))
    if any(isinstance(item, np.ndarray) and item.ndim > 0 for item in items):
        return AdvancedIndex(items, array_shape)
    items = tuple(int(item) if isinstance(item, np.ndarray) else item for item in items)
    return _parse_basic_index(items, array_shape)


def _convert_item(item: Any) -> Any:
    if item is None or item is Ellipsis or isinstance(item, slice):
        return item
    array = np.asarray(item)
    if array.size == 0 and not isinstance(item, np.ndarray):
        return array.astype(np.int64)
    if array.dtype.kind in "iu" or (array.dtype.kind == "b" and array.ndim > 0):
        return array
    raise IndexError(
        f"index {item!r} is not an integer, a slice, None, Ellipsis, or an array of integers or "
        "booleans"
    )


def _get_used_axis_count(item: Any) -> int:
    if item is None or item is Ellipsis:
        return 0
    return item.ndim if isinstance(item, np.ndarray) and item.dtype.kind == "b" else 1


def _make_axis_count_error(used_axis_count: int, array_shape: tuple[int, ...]) -> IndexError:
    return IndexError(f"the index uses {used_axis_count} axes; the array has shape {array_shape}")


def _make_bounds_error(index: int, axis: int, length: int) -> IndexError:
    return IndexError(f"index {index} is out of bounds for axis {axis} with size {length}")


def _normalize_indexes(indexes: Array, axis: int, length: int) -> NDArray[np.int64]:
    if indexes.size > 0:
        for extreme in int(indexes.min()), int(indexes.max()):
            if not -length <= extreme < length:
                raise _make_bounds_error(extreme, axis, length)
    signed_indexes = indexes.astype(np.int64)
    return np.where(signed_indexes < 0, signed_indexes + length, signed_indexes)


def _parse_basic_index(items: tuple[Any, ...], array_shape: tuple[int, ...]) -> BasicIndex:
    ellipsis_count = items.count(...)
    used_axis_count = len(items) - ellipsis_count - items.count(None)
    if ellipsis_count > 1:
        raise IndexError(f"the index has {ellipsis_count} ellipses; expected at most 1")
    if used_axis_count > len(array_shape):
        raise _make_axis_count_error(used_axis_count, array_shape)
    if ellipsis_count or used_axis_count < len(array_shape):
        position = items.index(...) if ellipsis_count else len(items)
        padding = (_FORWARD,) * (len(array_shape) - used_axis_count)
        items = items[:position] + padding + items[position + 1 :]

    shape, start, lengths, step, reversed_axes = [], [], [], [], []
    axis = 0
    for item in items:
        if item is None:
            shape.append(1)
            continue
        axis_length = array_shape[axis]
        if type(item) is slice:
            first, stop, increment = item.indices(axis_length)
            length = len(range(first, stop, increment))
            if length <= 1:
                first, increment = first * length, 1
            elif increment < 0:
                first, increment = first + (length - 1) * increment, -increment
                reversed_axes.append(axis)
            shape.append(length)
        elif -axis_length <= item < axis_length:
            first, length, increment = item % axis_length, 1, 1
        else:
            raise _make_bounds_error(item, axis, axis_length)
        start.append(first)
        lengths.append(length)
        step.append(increment)
        axis += 1
    return BasicIndex(shape, start, lengths, step, reversed_axes, not shape and not ellipsis_count)
