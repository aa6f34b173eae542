"""Finds the stored arrays whose elements a reordered coordinate variable would relabel."""

import contextlib
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from .._array import ArrayDescription
from ..writer import Epoch
from .model import Schema, Variable
from .time_bounds import read_stored_array
from .time_decoding import decode_like_engine, unify_date_types

# A larger Dask array is computed only for a comparison, and not recorded for later datasets.
_MAX_COMPUTED_BYTES = 16 << 20


class _Coordinate(NamedTuple):
    dimensions: tuple[str, ...]
    attributes: dict[str, Any]
    encoded: Any  # A NumPy or Dask array.


def _is_index(name: str, dimensions: tuple[str, ...]) -> bool:
    return [path.rpartition("/")[2] for path in dimensions] == [name.rpartition("/")[2]]


def read_coordinates(schema: Schema) -> dict[str, _Coordinate]:
    """Returns copies of the variables that label the elements of others."""
    owners: list[Schema | Variable] = [schema, *schema.variables.values()]
    references = {
        reference.rpartition("/")[2]
        for owner in owners
        for reference in str(owner.attributes.get("coordinates", "")).split()
    }
    coordinates = {}
    for name, variable in schema.variables.items():
        data, dimensions = variable.data, variable.dimensions
        is_listed = name.rpartition("/")[2] in references or variable.layout.get(
            "is_global_coordinate"
        )
        if _is_index(name, dimensions) or (is_listed and dimensions):
            if not hasattr(data, "dask") or data.nbytes <= _MAX_COMPUTED_BYTES:
                data = np.array(data[tuple(slice(0, length) for length in data.shape)])
            coordinates[name] = _Coordinate(dimensions, variable.attributes, data)
    return coordinates


def find_misordered_arrays(
    epoch: Epoch, schema: Schema, coordinates: dict[str, _Coordinate]
) -> dict[str, str]:
    """Returns, by array name, the coordinate that `schema` reorders without that array."""
    checked = {name: _list_checked_dimensions(schema, coordinates, name) for name in coordinates}
    if not any(checked.values()):
        return {}
    arrays = [ArrayDescription(*entry) for entry in epoch._handle.list_arrays()]
    other_arrays = [array for array in arrays if array.name not in schema.variables]
    result = {}
    for name in sorted(checked.keys() & {array.name for array in arrays}):
        if not any(checked[name].intersection(array.dimension_names) for array in other_arrays):
            continue
        current = coordinates[name]
        reordered = checked[name] & {
            current.dimensions[axis]
            for previous in _list_previous_coordinates(epoch, name)
            for axis in _list_reordered_axes(name, previous, current)
        }
        for array in other_arrays:
            if reordered.intersection(array.dimension_names):
                result[array.name] = name
    return result


def _list_checked_dimensions(
    schema: Schema, coordinates: dict[str, _Coordinate], name: str
) -> set[str]:
    """A dataset that has only the labels corrects them on purpose. An index decides alone."""
    dimensions = set(coordinates[name].dimensions)
    label_names = {name}
    if not _is_index(name, coordinates[name].dimensions):
        label_names = set(coordinates)
        dimensions -= {
            item.dimensions[0]
            for key, item in coordinates.items()
            if _is_index(key, item.dimensions)
        }
    return dimensions & {
        dimension
        for key, variable in schema.variables.items()
        if key not in label_names
        for dimension in variable.dimensions
    }


def record_coordinates(epoch: Epoch, coordinates: dict[str, _Coordinate]) -> None:
    """Later datasets cannot read them from the servers until `epoch` has committed."""
    by_epoch = epoch._container._undecided_coordinates
    for number in by_epoch.copy():
        if number <= epoch._container._handle.get_observed_epoch():
            by_epoch.pop(number, None)
    for name, coordinate in coordinates.items():
        if isinstance(coordinate.encoded, np.ndarray):
            by_epoch.setdefault(epoch.number, {})[name] = coordinate


def _list_previous_coordinates(epoch: Epoch, name: str) -> list[_Coordinate]:
    """An undecided epoch may commit or abort, so its order and the stored one both count."""
    by_epoch = epoch._container._undecided_coordinates.copy()
    recorded = {number: item[name] for number, item in by_epoch.items() if name in item}
    if epoch.number in recorded:
        return [recorded[epoch.number]]
    committed_epoch = epoch._container._handle.get_committed_epoch() if recorded else 0
    stored = read_stored_array(
        epoch, name, lambda array: _Coordinate(array.dimension_names, dict(array.attrs), array[...])
    )
    undecided = [
        item for number, item in recorded.items() if committed_epoch < number < epoch.number
    ]
    return undecided if stored is None else [stored, *undecided]


def _list_reordered_axes(name: str, first: _Coordinate, second: _Coordinate) -> list[int]:
    """Equal labels can be stored as different numbers, such as times since another date."""
    previous, shape = first.encoded, second.encoded.shape
    if sorted(first.dimensions) == sorted(set(second.dimensions)):
        previous = previous.transpose([first.dimensions.index(item) for item in second.dimensions])
    if previous.shape != shape:
        return []
    encoded = previous, np.asarray(second.encoded)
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
