"""Several epochs as one lazy dataset with the dimension `epoch`.

Opening reads the metadata of the last epoch. A read then decodes each epoch by that epoch's own
attributes, since those of a time or of packed values often change.
"""

import contextlib
import math
import operator
import threading
from collections.abc import Callable, Iterable, Mapping, Sequence
from concurrent.futures import FIRST_EXCEPTION, Future, wait
from typing import Any

import numpy as np
import xarray
from numpy.typing import NDArray
from xarray.backends import BackendArray
from xarray.core import indexing

from .._schema.model import Schema, join_path
from .._schema.time_bounds import _Arrays
from ..client import Container
from ..errors import ConflictError, InvalidArgumentError, NotFoundError, SnapshotReleasedError
from ..reader import Snapshot
from .decoding import LazySelection, decode_schema
from .epoch_decoder import EpochDecoder

# The requests for different epochs then share their round trips and log writes.
THREAD_COUNT = 16


def _map_concurrently(function: Callable[[Any], Any], items: Sequence[Any]) -> list[Any]:
    """Only this thread receives Ctrl-C, after which a ThreadPoolExecutor would join the others."""
    if len(items) <= 1:
        return list(map(function, items))
    futures: list[Future[Any]] = [Future() for _ in items]
    indexes = iter(range(len(items)))

    def run_items() -> None:
        for index in indexes:
            if futures[index].set_running_or_notify_cancel():
                try:
                    futures[index].set_result(function(items[index]))
                except BaseException as error:
                    futures[index].set_exception(error)

    try:
        for _ in range(min(THREAD_COUNT, len(items))):
            threading.Thread(target=run_items, daemon=True).start()
        wait(futures, return_when=FIRST_EXCEPTION)
    finally:
        started = [future for future in futures if not future.cancel()]
    wait(started)  # Their pins must be known before a failure releases them.
    return [future.result() for future in started]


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
        if first < 0 or last < 0:
            raise InvalidArgumentError(
                f"epochs is {epochs!r}; expected epoch numbers, which are not negative indexes"
            )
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

    snapshots = [item for item in _map_concurrently(pin_epoch, numbers) if item is not None]
    if not snapshots:
        raise NotFoundError(f"epochs is {epochs!r}, which selects no retained epoch")
    unknown_time = np.datetime64("NaT", "ms")
    return snapshots, [commit_times.get(snapshot.epoch, unknown_time) for snapshot in snapshots]


class _HistoryArray(BackendArray):
    def __init__(
        self,
        snapshots: Sequence[Snapshot],
        decoder: EpochDecoder,
        name: str,
        last: xarray.Variable,
    ) -> None:
        self.shape = (len(snapshots), *last.shape)
        self.dtype = last.dtype
        self._snapshots, self._decoder, self._name = snapshots, decoder, name
        self._dimensions = last.dims

    def __getitem__(self, key: indexing.ExplicitIndexer) -> Any:
        if isinstance(key, indexing.VectorizedIndexer):
            return self._read_points(key.tuple)
        return self._read_selection(key.tuple)

    def _read_selection(self, key: tuple[Any, ...]) -> Any:
        shape = [
            len(range(length)[item] if isinstance(item, slice) else item)
            for item, length in zip(key[1:], self.shape[1:], strict=True)
            if isinstance(item, slice) or np.ndim(item)
        ]
        positions = np.arange(self.shape[0])[key[0]]
        values = np.empty((positions.size, *shape), self.dtype)

        def read_row(row: int) -> None:
            values[row, ...] = self._read_epoch(positions.flat[row], key[1:]).data

        _map_concurrently(read_row, range(positions.size if values.size else 0))
        return values.reshape((*positions.shape, *shape))

    def _read_points(self, key: tuple[NDArray[Any], ...]) -> Any:
        """The index arrays have equally many dimensions. Each epoch reads only its own points."""
        values = np.empty(np.broadcast_shapes(*(array.shape for array in key)), self.dtype)
        # The axes along which the epoch varies come first, and a mask selects from them.
        axes = [axis for axis, length in enumerate(key[0].shape) if length > 1]
        target, positions, *arrays = (
            np.moveaxis(array, axes, range(len(axes))) for array in (values, *key)
        )
        leading_shape = target.shape[: len(axes)]
        dimensions = [f"point_{axis}" for axis in range(1 + target.ndim - len(axes))]

        def select_points(array: NDArray[Any], mask: NDArray[Any]) -> Any:
            trailing_shape = array.shape[len(axes) :]
            if array.size == math.prod(trailing_shape):
                points = array.reshape((1, *trailing_shape))
            else:
                points = np.broadcast_to(array, leading_shape + trailing_shape)[mask]
            return xarray.Variable(dimensions, points).squeeze()

        def read_position(position: int) -> None:
            mask = positions.reshape(leading_shape) == position
            points = tuple(select_points(array, mask) for array in arrays)
            target[mask] = self._read_epoch(position, points).set_dims(dimensions).data

        _map_concurrently(read_position, np.unique(positions).tolist() if values.size else [])
        return values

    def _read_epoch(self, position: int, key: tuple[Any, ...]) -> xarray.Variable:
        snapshot = self._snapshots[position]
        self._decoder.check_coordinates(snapshot, self._dimensions)
        selection = self._decoder.open_variable(snapshot, self._name)[key]
        values = converted = selection.values
        # Times get the resolution that their values need, so that can differ.
        if values.dtype != self.dtype and values.dtype.kind == self.dtype.kind:
            converted = values.astype(self.dtype)
            if converted.astype(values.dtype).tobytes() != values.tobytes():
                converted = values
        if converted.dtype != self.dtype:
            raise ConflictError(
                f"variable {self._name!r} of epoch {snapshot.epoch} has dtype {values.dtype}, but "
                f"the last has {self.dtype}"
            )
        return xarray.Variable(selection.dims, converted, fastpath=True)


def decode_history(
    snapshots: Sequence[Snapshot],
    commit_times: Sequence[np.datetime64],
    schema: Schema,
    arrays: _Arrays,
    decoders: Mapping[str, Any],
    epoch_decoders: dict[str, EpochDecoder],
) -> xarray.Dataset:
    """`schema` and `arrays` describe the last of `snapshots`.

    `epoch_decoders` has those of the tree's ancestors, by group, and receives this group's.
    """
    last = decode_schema(schema, arrays, **decoders)
    ancestors = [
        item
        for path, item in epoch_decoders.items()
        if schema.group.startswith(join_path(path, ""))
    ]
    decoder = epoch_decoders[schema.group] = EpochDecoder(schema, arrays, decoders, last, ancestors)
    for name in {"epoch", "commit_time"} & {*last.variables, *last.dims}:
        raise InvalidArgumentError(f"the epochs need the name {name!r}; pass it in drop_variables")
    variables = {
        "epoch": xarray.Variable("epoch", [snapshot.epoch for snapshot in snapshots]),
        "commit_time": xarray.Variable("epoch", np.array(commit_times)),
    }
    for key, variable in last.variables.items():
        name = str(key)
        if variable.dims == (name,) and decoder.share_coordinate(snapshots[0], name, variable):
            variables[name] = variable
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
