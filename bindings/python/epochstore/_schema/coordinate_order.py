"""Finds the stored arrays whose elements a reordered coordinate variable would relabel."""

import contextlib
import functools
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
    encoded: NDArray[Any]


def read_coordinates(schema: Schema) -> dict[str, NDArray[Any]]:
    """Returns the values of the variables that have the name of their only dimension."""
    return {
        name: np.array(variable.data[(slice(0, variable.data.shape[0]),)])
        for name, variable in schema.variables.items()
        if variable.dimensions == (name,)
    }


def find_misordered_arrays(
    epoch: Epoch, schema: Schema, coordinates: dict[str, NDArray[Any]]
) -> dict[str, str]:
    """Returns, by array name, the dimension that `schema` reorders without replacing that array."""
    # A dataset that has only the coordinate corrects the labels on purpose.
    names = {
        dimension
        for name, variable in schema.variables.items()
        for dimension in variable.dimensions
        if dimension in coordinates and dimension != name
    }
    if not names:
        return {}

    @functools.cache
    def is_reordered(name: str) -> bool:
        previous = _read_previous_coordinate(epoch, name)
        current = _Coordinate(schema.variables[name].attributes, coordinates[name])
        return previous is not None and _has_reordered_labels(name, previous, current)

    arrays = [ArrayDescription(*entry) for entry in epoch._handle.list_arrays()]
    names &= {array.name for array in arrays}
    return {
        array.name: dimension
        for array in arrays
        for dimension in array.dimension_names
        if array.name not in schema.variables and dimension in names and is_reordered(dimension)
    }


def _read_previous_coordinate(epoch: Epoch, name: str) -> _Coordinate | None:
    if name in epoch._dataset_coordinates:
        return _Coordinate(epoch._dataset_attributes[name], epoch._dataset_coordinates[name])
    return read_stored_array(
        epoch,
        name,
        lambda array: _Coordinate(dict(array.attrs), array[...]) if array.ndim == 1 else None,
    )


def _has_reordered_labels(name: str, first: _Coordinate, second: _Coordinate) -> bool:
    """Equal labels can be stored as different numbers, such as times since another date."""
    if first.encoded.shape != second.encoded.shape:
        return False
    # Labels that cannot be decoded or compared are still found if their encoding is unchanged.
    with contextlib.suppress(ArithmeticError, LookupError, TypeError, ValueError):
        labels = unify_date_types(*(decode_like_engine(name, *item) for item in (first, second)))
        if np.array_equal(labels[0], labels[1]):
            return False
        if _is_permutation(*labels):
            return True
    return _is_permutation(first.encoded, second.encoded)


def _is_permutation(first: NDArray[Any], second: NDArray[Any]) -> bool:
    """Returns whether both have the same values in different orders."""
    if first.dtype.kind == second.dtype.kind == "f":
        dtype = min(first.dtype, second.dtype, key=lambda item: item.itemsize)
        first, second = first.astype(dtype), second.astype(dtype)
    return np.array_equal(np.sort(first), np.sort(second)) and not np.array_equal(first, second)
