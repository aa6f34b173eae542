"""The epoch that write_dataset() opens in a container, and its conflict check.

Datasets of different runs often share coordinates and container attributes. Without `read_epoch` or
`overwrite`, the epoch may repeat those: it joins with `overwrite`, and has all its other items
checked against the default read_epoch. It writes the shared items too, so that it conflicts with a
concurrent change of a coordinate, which would relabel its variables.
"""

import dataclasses
import functools
from collections.abc import Callable, Mapping
from typing import Any

import numpy as np

from .._conversion import encode_attribute
from .._schema.model import Schema, Variable, list_slabs, read_variable
from .._schema.time_bounds import are_units_equal, read_newest_snapshot, select_time_attributes
from .._schema.time_decoding import TIME_KEYS
from .._schema.writer import DaskWrite, write_schema
from ..client import Container
from ..reader import Snapshot
from ..writer import Epoch


@dataclasses.dataclass(frozen=True)
class DatasetCommit:
    container: Container
    schema: Schema
    slab_bytes: int
    coordinate_names: frozenset[str]
    read_epoch: int | None
    overwrite: bool

    def open_epoch(self, writer_count: int) -> Epoch:
        """Joins the container's next epoch as rank 0."""
        return self.container._join_epoch(
            self.container.get_next_epoch(),
            writer_count=writer_count,
            read_epoch=self.read_epoch,
            overwrite=self.overwrite or self.read_epoch is None,
        )

    def write_updates(
        self, epoch: Epoch, write_dask_arrays: Callable[[list[DaskWrite]], None] | None = None
    ) -> None:
        has_condition = self.overwrite or self.read_epoch is not None
        check = None if has_condition else functools.partial(self._check_changed_items, epoch)
        write_schema(epoch, self.schema, self.slab_bytes, write_dask_arrays, check)

    def _check_changed_items(self, epoch: Epoch) -> None:
        """Starts to replace the items that are not shared, and checks only those updates."""
        for name in self.schema.variables:
            is_stored = functools.partial(self._is_coordinate_stored, name)
            if name not in self.coordinate_names or not read_newest_snapshot(epoch, is_stored):
                epoch.delete_object(name)
        stored = read_newest_snapshot(epoch, lambda snapshot: dict(snapshot.attrs)) or {}
        for name, value in self.schema.attributes.items():
            if name not in stored or not _are_values_equal(value, stored[name]):
                epoch.attrs[name] = value
        epoch._handle.check_conflict(True)

    def _is_coordinate_stored(self, name: str, snapshot: Snapshot) -> bool:
        variable, array = self.schema.variables[name], snapshot.open_array(name)
        stored, data = read_variable(array, tuple(array.dimension_names)), variable.data
        return (
            (stored.dimensions, array.shape, array.dtype)
            == (variable.dimensions, data.shape, data.dtype)
            and _are_attributes_equal(variable, stored)
            and all(
                np.asarray(data[slab], data.dtype).tobytes() == stored.data[(*slab, ...)].tobytes()
                for slab in list_slabs(data.shape, data.dtype.itemsize, self.slab_bytes)
            )
        )


def _are_values_equal(first: Any, second: Any) -> bool:
    return encode_attribute("", "value", first) == encode_attribute("", "value", second)


def _are_attributes_equal(first: Variable, second: Variable) -> bool:
    """Ignores what xarray's encoding changes: the spelling of time units, and a NaN _FillValue."""
    ignored_names: set[str] = set()
    units = [select_time_attributes(variable.attributes) for variable in (first, second)]
    if all("units" in item for item in units) and are_units_equal(*units):
        ignored_names.update(TIME_KEYS)

    def encode_attributes(attributes: Mapping[str, Any]) -> dict[str, object]:
        return {
            name: encode_attribute("", name, value)
            for name, value in attributes.items()
            if name not in ignored_names and not (name == "_FillValue" and np.all(value != value))
        }

    return encode_attributes(first.attributes) == encode_attributes(second.attributes)
