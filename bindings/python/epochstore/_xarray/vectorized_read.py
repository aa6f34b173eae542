"""Reads xarray's vectorized selections, which have one index array per axis."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from ..reader import ArrayReader


def read_vectorized(reader: ArrayReader, index_arrays: tuple[NDArray[Any], ...]) -> NDArray[Any]:
    """Returns `reader[index_arrays]`. All index arrays have the same number of dimensions.

    xarray also expresses slices and transpositions as index arrays. They are converted back to
    slices, because an index list costs 8 bytes and a sort per element.
    """
    shape = np.broadcast_shapes(*(array.shape for array in index_arrays))
    if 0 in shape:
        return np.empty(shape, reader.dtype)
    arrays = [_remove_repetition(array) for array in index_arrays]
    key: list[Any] = list(arrays)
    slice_dimensions, point_axes = [], []
    for axis, array in enumerate(arrays):
        dimensions = [dimension for dimension, length in enumerate(array.shape) if length > 1]
        if (
            len(dimensions) == 1
            and sum(other.shape[dimensions[0]] > 1 for other in arrays) == 1
            and (item := _convert_to_slice(array.ravel(), reader.shape[axis]))
        ):
            key[axis] = item
            slice_dimensions += dimensions
        else:
            point_axes.append(axis)

    values: NDArray[Any] = reader[(*key, ...)]
    # NumPy puts the broadcast dimensions first, unless the index arrays are adjacent.
    are_adjacent = point_axes and point_axes[-1] - point_axes[0] + 1 == len(point_axes)
    split = point_axes[0] if are_adjacent else 0
    point_dimensions = [i for i in range(len(shape)) if i not in slice_dimensions]
    order = slice_dimensions[:split] + point_dimensions + slice_dimensions[split:]
    distinct_shape = np.broadcast_shapes(*(array.shape for array in arrays))
    values = values.reshape([distinct_shape[i] for i in order]).transpose(np.argsort(order))
    return values if values.shape == shape else np.broadcast_to(values, shape).copy()


def _remove_repetition(array: NDArray[Any]) -> NDArray[Any]:
    """Returns the smallest view that broadcasts to `array`."""
    for dimension in range(array.ndim):
        first = array[(slice(None),) * dimension + (slice(1),)]
        if array.shape[dimension] > 1 and (array == first).all():
            array = first
    return array


def _convert_to_slice(indexes: NDArray[Any], axis_length: int) -> slice | None:
    """Returns the slice that selects two or more `indexes`, or None if there is none."""
    first, last, step = int(indexes[0]), int(indexes[-1]), int(indexes[1] - indexes[0])
    is_in_bounds = 0 <= first < axis_length and 0 <= last < axis_length
    if step == 0 or not is_in_bounds or (np.diff(indexes) != step).any():
        return None
    return slice(first, last + step if last + step >= 0 else None, step)
