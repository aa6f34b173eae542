"""Decodes single variables of any epoch, and refuses those that a history would mislabel.

A history has the dimensions, attributes and shared coordinates of its last epoch.
"""

import dataclasses
from collections.abc import Iterable, Mapping, Sequence
from typing import Any

import numpy as np
import xarray

from .._schema.model import MASK_AND_SCALE_ATTRIBUTES, Schema, join_path, read_variable
from .._schema.time_bounds import _Arrays, find_bounds_parents, select_time_attributes
from ..errors import ConflictError, NotFoundError
from ..reader import Snapshot
from .decoding import decode_schema

# The attributes that determine what the values mean, if the decoding has not consumed them.
_VALUE_ATTRIBUTES = (
    *("units", "calendar", "month_lengths", "leap_year", "leap_month", "positive"),
    *("flag_values", "flag_masks", "flag_meanings", "dtype", "_Encoding"),
    *MASK_AND_SCALE_ATTRIBUTES,
)


@dataclasses.dataclass(frozen=True)
class _Description:
    """What an epoch's variable must have in common with the last epoch's."""

    shape: tuple[int, ...]
    dimensions: tuple[str, ...]  # Before the decoding, which can join the last one into strings.
    is_joined: bool
    properties: dict[str, Any]


class EpochDecoder:
    def __init__(
        self,
        schema: Schema,
        arrays: _Arrays,
        decoders: Mapping[str, Any],
        last: xarray.Dataset,
        ancestors: Sequence["EpochDecoder"],
    ) -> None:
        """`last` is the decoded `schema`. A tree also labels it by the `ancestors`' coordinates."""
        self._group = schema.group
        self._bounds_parents = find_bounds_parents(arrays)
        self._decoders = {**decoders, "decode_coords": False}
        self._descriptions = {
            name: _Description(
                item.data.shape,
                item.dimensions,
                last.variables[name].ndim < item.data.ndim,
                self._list_properties(name, last.variables[name], arrays),
            )
            for name, item in schema.variables.items()
        }
        # The dimension coordinates that have no epoch dimension, and the epochs that agree.
        self._shared_coordinates: dict[str, xarray.Variable] = {}
        self._checked_coordinates: set[tuple[int, str]] = set()
        self._inherited_coordinates = [
            (name, ancestor)
            for ancestor in ancestors
            for name, coordinate in ancestor._shared_coordinates.items()
            if last.sizes.get(name) == coordinate.size
        ]

    def _list_properties(
        self, name: str, variable: xarray.Variable, arrays: _Arrays
    ) -> dict[str, Any]:
        attributes = {"units": "", "calendar": "standard"}
        if name in self._bounds_parents and variable.dtype.kind in "iuf":
            attributes |= select_time_attributes(arrays[self._bounds_parents[name]][1])
        attributes |= variable.attrs
        # NaN is missing with or without a marker.
        values = {
            key: np.asarray(attributes[key]).tolist()
            for key in _VALUE_ATTRIBUTES
            if key in attributes and np.any(attributes[key] == attributes[key])
        }
        return {"dimension names": tuple(arrays[name][0]), **values}

    def open_variable(self, snapshot: Snapshot, name: str) -> xarray.Variable:
        expected = self._descriptions[name]
        array = snapshot.open_array(join_path(self._group, name))
        if array.shape != expected.shape:
            raise ConflictError(
                f"variable {name!r} has shape {array.shape} in epoch {snapshot.epoch}, but "
                f"{expected.shape} in the last one"
            )
        stored = read_variable(array, expected.dimensions)
        arrays: dict[str, Any] = {name: (array.dimension_names, stored.attributes)}
        if parent_name := self._bounds_parents.get(name):
            parent = snapshot.open_array(join_path(self._group, parent_name))
            arrays[parent_name] = parent.dimension_names, dict(parent.attrs)
        decoders = self._decoders
        if array.dtype == "S1":  # Without the other variables, xarray would join any characters.
            decoders = decoders | {"concat_characters": expected.is_joined}
        variable = decode_schema(Schema({name: stored}), arrays, **decoders).variables[name]

        subject = f"variable {name!r} of epoch {snapshot.epoch}"
        if expected.is_joined and variable.ndim == array.ndim:
            raise ConflictError(f"{subject} has single elements, but the last has strings")
        properties = self._list_properties(name, variable, arrays)
        for key in properties | expected.properties:
            if (value := properties.get(key)) != (last_value := expected.properties.get(key)):
                raise ConflictError(
                    f"{subject} has {key} {value!r}, but the last has {last_value!r}"
                )
        return variable

    def share_coordinate(self, first: Snapshot, name: str, coordinate: xarray.Variable) -> bool:
        """Returns whether the last epoch's `coordinate` labels all epochs.

        It does if the first epoch agrees, or if a tree would use an ancestor's index anyway.
        """
        if name not in dict(self._inherited_coordinates):
            try:
                if not self.open_variable(first, name).equals(coordinate):
                    return False
            except (ConflictError, NotFoundError):
                return False
        self._shared_coordinates[name] = coordinate.load()
        return True

    def check_coordinates(self, snapshot: Snapshot, dimensions: Iterable[Any]) -> None:
        names = set(dimensions)
        for name, ancestor in self._inherited_coordinates:
            ancestor.check_coordinates(snapshot, names & {name})
        for name in self._shared_coordinates.keys() & names:
            if (snapshot.epoch, name) in self._checked_coordinates:
                continue
            if not self.open_variable(snapshot, name).equals(self._shared_coordinates[name]):
                raise ConflictError(
                    f"coordinate {join_path(self._group, name)!r} of epoch {snapshot.epoch} "
                    "differs from that of the last epoch"
                )
            self._checked_coordinates.add((snapshot.epoch, name))
