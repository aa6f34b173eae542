"""Several epochs as one lazy dataset with the dimension `epoch`.

Opening reads the metadata of the last epoch. A read then decodes each epoch by that epoch's own
attributes, since those of a time or of packed values often change.
"""

import contextlib
import operator
from collections.abc import Iterable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np
import xarray
from xarray.backends import BackendArray
from xarray.core import indexing

from .._schema.model import Schema, join_path, read_variable
from .._schema.time_bounds import _Arrays, find_bounds_parents
from ..client import Container
from ..errors import ConflictError, InvalidArgumentError, NotFoundError, SnapshotReleasedError
from ..reader import Snapshot
from .decoding import LazySelection, decode_schema

# The requests for different epochs then share their round trips and log writes.
THREAD_COUNT = 16


def pin_epochs(
    container: Container,
    epochs: slice | Iterable[int],
    time_to_live: float | None,
    stack: contextlib.ExitStack,
) -> tuple[list[Snapshot], list[np.datetime64]]:
    """Returns the snapshots, which `stack` releases, and their commit times."""
    commit_times = {
        epoch: np.datetime64(time.replace(tzinfo=None) if time else "NaT", "ms")
        for epoch, time in container.list_retained_epochs()
    }
    if isinstance(epochs, slice):
        first, last = epochs.start or 0, np.inf if epochs.stop is None else epochs.stop
        numbers = [epoch for epoch in commit_times if first <= epoch <= last][:: epochs.step]
    else:
        numbers = list(map(operator.index, epochs))

    def pin_epoch(epoch: int) -> Snapshot | None:
        try:
            return stack.enter_context(container.acquire_snapshot(epoch, time_to_live=time_to_live))
        except SnapshotReleasedError:
            if isinstance(epochs, slice):  # A commit has released it since the listing.
                return None
            raise

    with ThreadPoolExecutor(THREAD_COUNT) as pool:
        snapshots = [snapshot for snapshot in pool.map(pin_epoch, numbers) if snapshot is not None]
    if not snapshots:
        raise NotFoundError(f"epochs is {epochs!r}, which selects no retained epoch")
    unknown_time = np.datetime64("NaT", "ms")
    return snapshots, [commit_times.get(snapshot.epoch, unknown_time) for snapshot in snapshots]


class _EpochDecoder:
    """Decodes single variables of any epoch, which must resemble those of the last one."""

    def __init__(self, schema: Schema, arrays: _Arrays, decoders: Mapping[str, Any]) -> None:
        self._group = schema.group
        self._dimensions = {name: item.dimensions for name, item in schema.variables.items()}
        self._shapes = {name: item.data.shape for name, item in schema.variables.items()}
        self._bounds_parents = find_bounds_parents(arrays)
        self._decoders = {**decoders, "decode_coords": False}
        # The dimension coordinates that have no epoch dimension, and the epochs that agree.
        self.shared_coordinates: dict[Any, xarray.Variable] = {}
        self._checked_coordinates: set[tuple[int, str]] = set()

    def open_variable(self, snapshot: Snapshot, name: str) -> xarray.Variable:
        array = snapshot.open_array(join_path(self._group, name))
        if array.shape != self._shapes[name]:
            raise ConflictError(
                f"variable {name!r} has shape {array.shape} in epoch {snapshot.epoch}, but "
                f"{self._shapes[name]} in the last one"
            )
        variable = read_variable(array, self._dimensions[name])
        arrays: dict[str, Any] = {name: (array.dimension_names, variable.attributes)}
        if parent_name := self._bounds_parents.get(name):
            parent = snapshot.open_array(join_path(self._group, parent_name))
            arrays[parent_name] = parent.dimension_names, dict(parent.attrs)
        return decode_schema(Schema({name: variable}), arrays, **self._decoders).variables[name]

    def check_coordinates(self, snapshot: Snapshot, dimensions: Iterable[Any]) -> None:
        for name in self.shared_coordinates.keys() & dimensions:
            if (snapshot.epoch, name) in self._checked_coordinates:
                continue
            if not self.open_variable(snapshot, name).equals(self.shared_coordinates[name]):
                raise ConflictError(
                    f"coordinate {name!r} of epoch {snapshot.epoch} differs from that of the first "
                    "and the last epoch"
                )
            self._checked_coordinates.add((snapshot.epoch, name))


class _HistoryArray(BackendArray):
    def __init__(
        self,
        snapshots: Sequence[Snapshot],
        decoder: _EpochDecoder,
        name: str,
        last: xarray.Variable,
    ) -> None:
        self.shape = (len(snapshots), *last.shape)
        self.dtype = last.dtype
        self._snapshots, self._decoder, self._name = snapshots, decoder, name
        self._units = str(last.attrs.get("units", ""))
        self._dimensions = last.dims

    def __getitem__(self, key: indexing.ExplicitIndexer) -> Any:
        support = indexing.IndexingSupport.OUTER
        return indexing.explicit_indexing_adapter(key, self.shape, support, self._read_selection)

    def _read_selection(self, key: tuple[Any, ...]) -> Any:
        shape = [
            len(range(length)[item] if isinstance(item, slice) else item)
            for item, length in zip(key[1:], self.shape[1:], strict=True)
            if isinstance(item, slice) or np.ndim(item)
        ]
        positions = np.arange(self.shape[0])[key[0]]
        values = np.empty((positions.size, *shape), self.dtype)

        def read_row(row: int) -> None:
            values[row, ...] = self._read_epoch(self._snapshots[positions.flat[row]], key[1:])

        with ThreadPoolExecutor(THREAD_COUNT) as pool:
            list(pool.map(read_row, range(positions.size)))
        return values.reshape((*positions.shape, *shape))

    def _read_epoch(self, snapshot: Snapshot, key: tuple[Any, ...]) -> Any:
        self._decoder.check_coordinates(snapshot, self._dimensions)
        variable = self._decoder.open_variable(snapshot, self._name)
        subject = f"variable {self._name!r} of epoch {snapshot.epoch}"
        if (units := str(variable.attrs.get("units", ""))) != self._units:
            raise ConflictError(f"{subject} has units {units!r}, but the last has {self._units!r}")
        values = variable[key].values
        if values.dtype == self.dtype:
            return values
        # Times get the resolution that their values need, so that can differ.
        if values.dtype.kind == self.dtype.kind:
            converted = values.astype(self.dtype)
            if converted.astype(values.dtype).tobytes() == values.tobytes():
                return converted
        raise ConflictError(f"{subject} has dtype {values.dtype}, but the last has {self.dtype}")


def decode_history(
    snapshots: Sequence[Snapshot],
    commit_times: Sequence[np.datetime64],
    schema: Schema,
    arrays: _Arrays,
    decoders: Mapping[str, Any],
) -> xarray.Dataset:
    """`schema` and `arrays` describe the last of `snapshots`."""
    decoder = _EpochDecoder(schema, arrays, decoders)
    last = decode_schema(schema, arrays, **decoders)
    for name in {"epoch", "commit_time"} & {*last.variables, *last.dims}:
        raise InvalidArgumentError(f"the epochs need the name {name!r}; pass it in drop_variables")
    variables = {
        "epoch": xarray.Variable("epoch", [snapshot.epoch for snapshot in snapshots]),
        "commit_time": xarray.Variable("epoch", np.array(commit_times)),
    }
    for key, variable in last.variables.items():
        name = str(key)
        if variable.dims == (name,) and decoder.open_variable(snapshots[0], name).equals(variable):
            decoder.shared_coordinates[name] = variables[name] = variable.load()
            continue
        chunks = {"epoch": 1, **variable.encoding.get("preferred_chunks", {})}
        # The rest of the last epoch's encoding, such as a time's units, may not fit the others.
        variables[name] = xarray.Variable(
            ("epoch", *variable.dims),
            LazySelection(_HistoryArray(snapshots, decoder, name, variable)),
            variable.attrs,
            {"preferred_chunks": chunks},
        )
    coordinates = {
        name: variables.pop(str(name)) for name in ("epoch", "commit_time", *last.coords)
    }
    return xarray.Dataset(variables, xarray.Coordinates(coordinates, indexes={}), last.attrs)
