"""Finds the stored arrays whose elements a reordered coordinate variable would relabel."""

import functools
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ._array import ArrayDescription
from ._schema import Schema
from ._time_bounds import read_stored_array
from .writer import Epoch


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
        previous = epoch._dataset_coordinates.get(name)
        if previous is None:
            previous = read_stored_array(
                epoch, name, lambda array: array[...] if array.ndim == 1 else None
            )
        return previous is not None and _is_permutation(previous, coordinates[name])

    arrays = [ArrayDescription(*entry) for entry in epoch._handle.list_arrays()]
    names &= {array.name for array in arrays}
    return {
        array.name: dimension
        for array in arrays
        for dimension in array.dimension_names
        if array.name not in schema.variables and dimension in names and is_reordered(dimension)
    }


def _is_permutation(first: NDArray[Any], second: NDArray[Any]) -> bool:
    """Returns whether both have the same values in different orders."""
    if first.dtype.kind == second.dtype.kind == "f":
        dtype = min(first.dtype, second.dtype, key=lambda item: item.itemsize)
        first, second = first.astype(dtype), second.astype(dtype)
    return np.array_equal(np.sort(first), np.sort(second)) and not np.array_equal(first, second)
