"""Translates NumPy index expressions into selections of the client library."""

import math
from collections.abc import Iterable, Iterator
from typing import TYPE_CHECKING, Any, TypeAlias

import numpy as np
from numpy.typing import NDArray

from ._core import BasicIndex, parse_basic_index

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
            raise IndexError(
                f"the index uses {used_axis_count} axes; the array has {len(array_shape)}"
            )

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
        split = self._first_point_axis
        self.shape = self._block.shape[:split] + self._point_shape + self._block.shape[split:]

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
        if values.size == 0:
            return
        if (
            math.prod(self._block.shape) >= _MIN_HYPERSLAB_ELEMENT_COUNT
            or math.prod(self._array_shape) >= 1 << 63
        ):
            yield from self._list_hyperslabs(values)
        else:
            yield self._get_element_indexes(), values.reshape(-1)

    def _list_hyperslabs(self, values: Array) -> Iterator[Part]:
        leading_slices = (_FORWARD,) * self._first_point_axis
        for point in np.ndindex(self._point_shape):
            block = self._block
            for axis, indexes in self._index_arrays.items():
                block = block.replace_start(axis, int(indexes[point]))
            yield block, values[(*leading_slices, *point, ...)]

    def _get_element_indexes(self) -> NDArray[np.uint64]:
        block = self._block
        block_offsets = np.zeros((), np.int64)
        point_offsets = np.zeros(self._point_shape, np.int64)
        for axis, (start, count, step, is_reversed) in enumerate(block.list_ranges()):
            stride = math.prod(self._array_shape[axis + 1 :])
            coordinates = start + step * np.arange(count)
            direction = _BACKWARD if is_reversed else _FORWARD
            block_offsets = np.add.outer(block_offsets, coordinates[direction] * stride)
            if axis in self._index_arrays:
                point_offsets += self._index_arrays[axis] * stride
        outer_count = math.prod(block.shape[: self._first_point_axis])
        offsets = block_offsets.reshape(outer_count, 1, -1) + point_offsets.reshape(1, -1, 1)
        return offsets.reshape(-1).view(np.uint64)


def parse_index(key: Any, array_shape: tuple[int, ...]) -> BasicIndex | AdvancedIndex:
    if index := parse_basic_index(key, array_shape):
        return index
    items = tuple(map(_convert_item, key if isinstance(key, tuple) else (key,)))
    if any(isinstance(item, np.ndarray) and item.ndim > 0 for item in items):
        return AdvancedIndex(items, array_shape)
    items = tuple(int(item) if isinstance(item, np.ndarray) else item for item in items)
    return _parse_basic_index(items, array_shape)


def list_parts(index: BasicIndex | AdvancedIndex, values: Array) -> Iterable[Part]:
    """`values` has the shape of `index`; a read by an AdvancedIndex needs it C-contiguous."""
    return ((index, values),) if isinstance(index, BasicIndex) else index.list_parts(values)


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


def _normalize_indexes(indexes: Array, axis: int, length: int) -> NDArray[np.int64]:
    if indexes.size > 0:
        for extreme in int(indexes.min()), int(indexes.max()):
            if not -length <= extreme < length:
                raise IndexError(
                    f"index {extreme} is out of bounds for axis {axis} with size {length}"
                )
    signed_indexes = indexes.astype(np.int64)
    return np.where(signed_indexes < 0, signed_indexes + length, signed_indexes)


def _parse_basic_index(items: tuple[Any, ...], array_shape: tuple[int, ...]) -> BasicIndex:
    index = parse_basic_index(items, array_shape)
    assert index is not None, f"{items} is not a basic index"
    return index
