"""Finds the stored arrays whose elements a changed coordinate variable would relabel."""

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
# Far less than the offset of a staggered grid, which has other labels.
_MAX_ERROR_PER_SPACING = 0.05


class _Coordinate(NamedTuple):
    dimensions: tuple[str, ...]
    attributes: dict[str, Any]
    encoded: Any  # A NumPy or Dask array.


def _is_index(name: str, dimensions: tuple[str, ...]) -> bool:
    return [path.rpartition("/")[2] for path in dimensions] == [name.rpartition("/")[2]]


def _join_characters(coordinate: _Coordinate) -> _Coordinate:
    """A NetCDF `char` variable has the characters of each label along its last dimension."""
    dimensions, attributes, encoded = coordinate
    characters = np.ascontiguousarray(encoded)
    return _Coordinate(
        dimensions[:-1], attributes, characters.view(f"S{encoded.shape[-1]}")[..., 0]
    )


def _has_characters(data: Any) -> bool:
    return bool(data.dtype == "S1" and len(data.shape) > 1 and data.shape[-1] > 0)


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
        has_characters = _has_characters(data) and not variable.layout.get("is_single_bytes")
        if is_listed or _is_index(name, dimensions[:-1] if has_characters else dimensions):
            if not hasattr(data, "dask") or data.nbytes <= _MAX_COMPUTED_BYTES:
                data = np.array(data[tuple(slice(0, length) for length in data.shape)])
            coordinate = _Coordinate(dimensions, variable.attributes, data)
            coordinates[name] = _join_characters(coordinate) if has_characters else coordinate
    return coordinates


def find_misordered_arrays(
    epoch: Epoch, schema: Schema, coordinates: dict[str, _Coordinate]
) -> dict[str, str]:
    """Returns, by array name, the coordinate that `schema` changes without that array."""
    checked = {name: _list_checked_dimensions(schema, coordinates, name) for name in coordinates}
    if not coordinates:
        return {}
    arrays = [ArrayDescription(*entry) for entry in epoch._handle.list_arrays()]
    other_arrays = [array for array in arrays if array.name not in schema.variables]
    result = {
        array.name: stored.name
        for stored in arrays
        if stored.name in coordinates
        for array in _list_arrays_losing_coordinate(stored, coordinates[stored.name], other_arrays)
    }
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


def _list_arrays_losing_coordinate(
    stored: ArrayDescription, current: _Coordinate, arrays: list[ArrayDescription]
) -> list[ArrayDescription]:
    """A selection such as isel(z=0) keeps a coordinate, but without one of its dimensions."""
    dimensions = set(stored.dimension_names[: stored.ndim - _has_characters(stored)])
    kept_names = {path.rpartition("/")[2] for path in current.dimensions}
    if all(path.rpartition("/")[2] in kept_names for path in dimensions):
        return []
    return [array for array in arrays if dimensions.issubset(array.dimension_names)]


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
    by_epoch = epoch._container._dataset_state.undecided_coordinates
    for number in by_epoch.copy():
        if number <= epoch._container._handle.get_observed_epoch():
            by_epoch.pop(number, None)
    for name, coordinate in coordinates.items():
        if isinstance(coordinate.encoded, np.ndarray):
            by_epoch.setdefault(epoch.number, {})[name] = coordinate


def _list_previous_coordinates(epoch: Epoch, name: str) -> list[_Coordinate]:
    """An undecided epoch may commit or abort, so its order and the stored one both count."""
    by_epoch = epoch._container._dataset_state.undecided_coordinates.copy()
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
    if _has_characters(first.encoded) and len(first.dimensions) > len(second.dimensions):
        first = _join_characters(first)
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
        first = first.astype(dtype)
        second = _remove_rounding_errors(second.astype(dtype), first)
    if _are_equal(first, second) or not _are_equal(np.sort(first, None), np.sort(second, None)):
        return []

    def sort_slices(array: NDArray[Any], axis: int) -> NDArray[Any]:
        return np.sort(np.moveaxis(array, axis, 0).reshape(array.shape[axis], -1))

    axes = range(first.ndim)
    moved = [
        axis for axis in axes if not _are_equal(sort_slices(first, axis), sort_slices(second, axis))
    ]
    return moved or list(axes)


def _remove_rounding_errors(labels: NDArray[Any], reference: NDArray[Any]) -> NDArray[Any]:
    """Returns the values of `reference` in the order of `labels`, if they differ by rounding."""
    order, values = np.argsort(labels, None), np.sort(reference, None)
    spacings = np.diff(np.unique(values[np.isfinite(values)]))
    tolerance = spacings.min() * _MAX_ERROR_PER_SPACING if spacings.size else 0
    if not np.allclose(labels.ravel()[order], values, rtol=0, atol=tolerance, equal_nan=True):
        return labels
    return values[np.argsort(order)].reshape(labels.shape)


def _are_equal(first: NDArray[Any], second: NDArray[Any]) -> bool:
    kinds = {first.dtype.kind, second.dtype.kind}
    return np.array_equal(first, second, equal_nan=kinds <= set("fc") or kinds in ({"M"}, {"m"}))
