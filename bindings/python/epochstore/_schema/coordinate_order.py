"""Finds the stored arrays whose elements a reordered coordinate variable would relabel."""

import contextlib
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from .._array import ArrayDescription
from ..writer import Epoch
from .model import Schema
from .time_bounds import read_stored_array
from .time_decoding import decode_like_engine, unify_date_types


class _Coordinate(NamedTuple):
    attributes: dict[str, Any]
    encoded: Any  # A NumPy or Dask array.


def read_coordinates(schema: Schema) -> dict[str, _Coordinate]:
    """Returns the variables that label the elements of others. Only Dask arrays are not copied."""
    references = {
        reference.rpartition("/")[2]
        for attributes in (
            schema.attributes,
            *(item.attributes for item in schema.variables.values()),
        )
        for reference in str(attributes.get("coordinates", "")).split()
    }
    coordinates = {}
    for name, variable in schema.variables.items():
        base_name, data = name.rpartition("/")[2], variable.data
        is_index = [path.rpartition("/")[2] for path in variable.dimensions] == [base_name]
        is_listed = base_name in references or variable.layout.get("is_global_coordinate")
        if is_index or (is_listed and variable.dimensions):
            whole = tuple(slice(0, length) for length in data.shape)
            encoded = data if hasattr(data, "dask") else np.array(data[whole])
            coordinates[name] = _Coordinate(variable.attributes, encoded)
    return coordinates


def find_misordered_arrays(
    epoch: Epoch, schema: Schema, coordinates: dict[str, _Coordinate]
) -> dict[str, str]:
    """Returns, by array name, the coordinate that `schema` reorders without that array."""
    # A dataset that has only coordinates along a dimension corrects the labels on purpose.
    data_dimensions = {
        dimension
        for name, variable in schema.variables.items()
        if name not in coordinates
        for dimension in variable.dimensions
    }
    names = [
        name for name in coordinates if data_dimensions & set(schema.variables[name].dimensions)
    ]
    if not names:
        return {}
    arrays = [ArrayDescription(*entry) for entry in epoch._handle.list_arrays()]
    other_arrays = [array for array in arrays if array.name not in schema.variables]
    result = {}
    for name in sorted({array.name for array in arrays}.intersection(names)):
        dimensions = schema.variables[name].dimensions
        if not any(set(dimensions) & set(array.dimension_names) for array in other_arrays):
            continue
        previous = _read_previous_coordinate(epoch, name)
        axes = [] if previous is None else _list_reordered_axes(name, previous, coordinates[name])
        for array in other_arrays:
            if any(dimensions[axis] in array.dimension_names for axis in axes):
                result[array.name] = name
    return result


def record_coordinates(epoch: Epoch, coordinates: dict[str, _Coordinate]) -> None:
    """Later datasets cannot read them from the servers until `epoch` has committed."""
    by_epoch = epoch._container._undecided_coordinates
    for number in by_epoch.copy():
        if number <= epoch._container._handle.get_observed_epoch():
            by_epoch.pop(number, None)
    for name, coordinate in coordinates.items():
        # A Dask array can exceed the memory, and would keep the pin of its source.
        if isinstance(coordinate.encoded, np.ndarray):
            by_epoch.setdefault(epoch.number, {})[name] = coordinate


def _read_previous_coordinate(epoch: Epoch, name: str) -> _Coordinate | None:
    by_epoch: dict[int, dict[str, _Coordinate]] = epoch._container._undecided_coordinates.copy()
    numbers = [
        number for number, item in by_epoch.items() if number <= epoch.number and name in item
    ]
    if numbers and max(numbers) > epoch._container._handle.get_committed_epoch():
        return by_epoch[max(numbers)][name]
    return read_stored_array(epoch, name, lambda array: _Coordinate(dict(array.attrs), array[...]))


def _list_reordered_axes(name: str, first: _Coordinate, second: _Coordinate) -> list[int]:
    """Equal labels can be stored as different numbers, such as times since another date."""
    shape = first.encoded.shape
    if shape != second.encoded.shape:
        return []
    encoded = [np.asarray(item.encoded) for item in (first, second)]
    # Labels that cannot be decoded or compared are still found if their encoding is unchanged.
    with contextlib.suppress(ArithmeticError, LookupError, TypeError, ValueError):
        labels = unify_date_types(
            decode_like_engine(name, first.attributes, encoded[0].ravel()),
            decode_like_engine(name, second.attributes, encoded[1].ravel()),
        )
        if _are_equal(labels[0], labels[1]):
            return []
        if axes := _list_permuted_axes(labels[0].reshape(shape), labels[1].reshape(shape)):
            return axes
    return _list_permuted_axes(encoded[0], encoded[1])


def _list_permuted_axes(first: NDArray[Any], second: NDArray[Any]) -> list[int]:
    """If both have the same values in different orders, returns the axes along which they moved."""
    if first.dtype.kind == second.dtype.kind == "f":
        dtype = min(first.dtype, second.dtype, key=lambda item: item.itemsize)
        first, second = first.astype(dtype), second.astype(dtype)
    if _are_equal(first, second) or not _are_equal(np.sort(first, None), np.sort(second, None)):
        return []

    def sort_slices(array: NDArray[Any], axis: int) -> NDArray[Any]:
        return np.sort(np.moveaxis(array, axis, 0).reshape(array.shape[axis], -1))

    axes = range(first.ndim)
    moved = [
        axis for axis in axes if not _are_equal(sort_slices(first, axis), sort_slices(second, axis))
    ]
    return moved or list(axes)


def _are_equal(first: NDArray[Any], second: NDArray[Any]) -> bool:
    kinds = {first.dtype.kind, second.dtype.kind}
    return np.array_equal(first, second, equal_nan=kinds <= set("fc") or kinds in ({"M"}, {"m"}))
