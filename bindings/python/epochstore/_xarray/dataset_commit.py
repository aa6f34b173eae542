"""The epoch that write_dataset() opens in a container, and its conflict check.

Datasets of different runs often share coordinates and container attributes. Without `read_epoch` or
`overwrite`, the epoch may repeat those: it has read the newest epoch, and all its other items are
checked against the default read_epoch. It writes the shared items too, so that it conflicts with a
concurrent change of a coordinate, which would relabel its variables. A repeated coordinate always
keeps its stored specification and attributes, on which its first writer may depend.
"""

import dataclasses
import functools
from collections.abc import Callable, Mapping, Set
from typing import Any

import numpy as np
from numpy.typing import NDArray

from .._conversion import encode_attribute
from .._schema.model import Schema, Variable, list_slabs, read_variable
from .._schema.time_bounds import (
    are_units_equal,
    link_time_bounds,
    read_newest_snapshot,
    select_time_attributes,
)
from .._schema.time_decoding import TIME_KEYS, decode_like_engine, unify_date_types
from .._schema.writer import DaskWrite, get_array_spec, write_schema
from ..client import Container
from ..errors import ConflictError, EpochAbortedError, EpochClosedError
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
        number = self.container.get_next_epoch()
        while True:
            try:
                return self._join_epoch(number, writer_count)
            except (ConflictError, EpochAbortedError, EpochClosedError) as error:
                # Another writer may have taken the number. A join aborts its own epoch only for
                # the caller's read_epoch, or for an abort that this client has not observed.
                if isinstance(error, EpochAbortedError) and (
                    self.read_epoch is not None or "has not observed" in str(error)
                ):
                    raise
                refused_number, number = number, self.container.get_next_epoch()
                if number <= refused_number:
                    raise

    def _join_epoch(self, number: int, writer_count: int) -> Epoch:
        container, read_epoch, run_id = self.container, self.read_epoch, None
        if read_epoch is None and not self.overwrite:
            # If another writer has committed `number` meanwhile, the join reports that.
            read_epoch = min(container.get_committed_epoch(), number - 1)
            # With a run_id, the epoch stays in the client's run although it has a read_epoch.
            run_id = container._client._default_run_id
        return container._join_epoch(
            number,
            run_id=run_id,
            writer_count=writer_count,
            read_epoch=read_epoch,
            overwrite=self.overwrite,
        )

    def write_updates(
        self, epoch: Epoch, write_dask_arrays: Callable[[list[DaskWrite]], None] | None = None
    ) -> None:
        repeated = {}
        for name in sorted(self.coordinate_names):
            find_repetition = functools.partial(self._find_repeated_coordinate, name)
            if coordinate := read_newest_snapshot(epoch, find_repetition):
                repeated[name] = coordinate
        schema = dataclasses.replace(self.schema, variables=self.schema.variables | repeated)
        check = None
        if not self.overwrite and self.read_epoch is None:
            check = functools.partial(self._check_changed_items, epoch, repeated.keys())
        write_schema(epoch, schema, self.slab_bytes, write_dask_arrays, check)

    def _check_changed_items(self, epoch: Epoch, repeated_names: Set[str]) -> None:
        """Starts to replace the items that are not shared, and checks only those updates."""
        for name in self.schema.variables:
            if name not in repeated_names:
                epoch.delete_object(name)
        stored = read_newest_snapshot(epoch, lambda snapshot: dict(snapshot.attrs)) or {}
        for name, value in self.schema.attributes.items():
            if name not in stored or not _are_values_equal(value, stored[name]):
                epoch.attrs[name] = value
        epoch._handle.check_conflict(True)

    def _find_repeated_coordinate(self, name: str, snapshot: Snapshot) -> Variable | None:
        """If the snapshot has an equal coordinate, returns it with the stored definition."""
        variable, array = self.schema.variables[name], snapshot.open_array(name)
        stored, data = read_variable(array, tuple(array.dimension_names)), variable.data
        if (stored.dimensions, array.shape, array.dtype) != (
            variable.dimensions,
            data.shape,
            data.dtype,
        ) or not _are_attributes_equal(variable, stored):
            return None
        for slab in list_slabs(data.shape, data.dtype.itemsize, self.slab_bytes):
            values = stored.data[(*slab, ...)]
            if np.asarray(data[slab], data.dtype).tobytes() != values.tobytes():
                return None
            if not _are_times_equal(name, variable, stored, values):
                return None
        attributes, layout = dict(array.attrs), stored.layout
        written = {
            key: (item.dimensions, item.attributes) for key, item in self.schema.variables.items()
        }
        if name in link_time_bounds(
            written
        ):  # Its bounds have the dataset's spelling of the units.
            attributes |= {
                key: variable.attributes[key] for key in variable.attributes.keys() & TIME_KEYS
            }
        if variable.layout.get("is_global_coordinate"):
            layout = layout | {"is_global_coordinate": True}
        return Variable(stored.dimensions, data, attributes, layout, get_array_spec(array))


def _are_times_equal(name: str, first: Variable, second: Variable, values: NDArray[Any]) -> bool:
    """Two calendars can agree on some numbers, and differ on others."""
    units = [select_time_attributes(variable.attributes) for variable in (first, second)]
    if units[0] == units[1]:
        return True
    try:
        times = [
            decode_like_engine(name, second.attributes | item, values.ravel()) for item in units
        ]
        # cftime compares instants, which have other dates in another calendar.
        dates = [item.astype(str) for item in unify_date_types(*times)]
        return np.array_equal(dates[0], dates[1])
    except (ArithmeticError, TypeError, ValueError):
        return False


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
