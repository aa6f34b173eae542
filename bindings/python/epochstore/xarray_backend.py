"""The back end behind `xarray.open_dataset(snapshot, engine="epochstore")`."""

from collections.abc import Iterable
from typing import Any

import numpy as np
import xarray
from xarray.backends import (
    AbstractDataStore,
    BackendArray,
    BackendEntrypoint,
    StoreBackendEntrypoint,
)
from xarray.core import indexing

from .errors import InvalidArgumentError
from .reader import ArrayReader, Snapshot


class _LazyArray(BackendArray):
    def __init__(self, reader: ArrayReader) -> None:
        self.shape = reader.shape
        self.dtype = reader.dtype
        self._reader = reader

    def __getitem__(self, key: indexing.ExplicitIndexer) -> Any:
        # xarray cannot decompose an empty slice with a negative step.
        items = tuple(
            slice(0) if isinstance(item, slice) and not range(length)[item] else item
            for item, length in zip(key.tuple, self.shape, strict=True)
        )
        key = type(key)(items)
        support = indexing.IndexingSupport.OUTER
        return indexing.explicit_indexing_adapter(key, self.shape, support, self._read_outer)

    def _read_outer(self, key: tuple[Any, ...]) -> Any:
        """Each array in `key` indexes its own axis; NumPy would broadcast them together."""
        items = [item if np.ndim(item) or isinstance(item, slice) else [item] for item in key]
        array_axes = [axis for axis, item in enumerate(key) if np.ndim(item)]
        if not array_axes:
            return self._reader[(*key, ...)]
        # NumPy keeps the axes in order only if the index arrays are adjacent.
        span = range(array_axes[0], array_axes[-1] + 1)
        for axis, item in enumerate(key):
            if axis in span and isinstance(item, slice):
                items[axis] = np.arange(*item.indices(self.shape[axis]))
            elif axis not in span and not isinstance(item, slice):
                items[axis] = slice(item, item + 1 or None)
        items[span.start : span.stop] = np.ix_(*items[span.start : span.stop])
        integer_axes = [i for i, item in enumerate(key) if isinstance(item, int | np.integer)]
        return self._reader[tuple(items)].squeeze(tuple(integer_axes))


class _SnapshotStore(AbstractDataStore):
    def __init__(self, snapshot: Snapshot, excluded_names: set[str]) -> None:
        self._snapshot = snapshot
        self._excluded_names = excluded_names

    def get_attrs(self) -> dict[str, Any]:
        return dict(self._snapshot.attrs)

    def get_variables(self) -> dict[str, xarray.Variable]:
        return {
            name: _open_variable(self._snapshot.open_array(name))
            for name, is_array in self._snapshot.list_objects()
            if is_array and name not in self._excluded_names
        }


def _open_variable(reader: ArrayReader) -> xarray.Variable:
    dimensions = reader.dimension_names or [f"{reader.name}_dim_{i}" for i in range(reader.ndim)]
    return xarray.Variable(
        dimensions,
        indexing.LazilyIndexedArray(_LazyArray(reader)),
        dict(reader.attrs),
        {"preferred_chunks": dict(zip(dimensions, reader.chunk_shape, strict=True))},
    )


class EpochStoreBackendEntrypoint(BackendEntrypoint):
    """Opens the arrays of a snapshot lazily. Closing the dataset does not release the snapshot."""

    description = "Open a snapshot of an EpochStore container"

    def guess_can_open(self, filename_or_obj: Any) -> bool:
        return isinstance(filename_or_obj, Snapshot)

    def open_dataset(
        self,
        filename_or_obj: Any,
        *,
        drop_variables: str | Iterable[str] | None = None,
        mask_and_scale: bool = True,
        decode_times: bool = True,
        concat_characters: bool = True,
        decode_coords: bool = True,
        use_cftime: bool | None = None,
        decode_timedelta: bool | None = None,
    ) -> xarray.Dataset:
        if not isinstance(filename_or_obj, Snapshot):
            raise InvalidArgumentError(
                f"the epochstore engine received {filename_or_obj!r}; expected a Snapshot"
            )
        excluded_names = [drop_variables] if isinstance(drop_variables, str) else drop_variables
        return StoreBackendEntrypoint().open_dataset(
            _SnapshotStore(filename_or_obj, set(excluded_names or ())),
            mask_and_scale=mask_and_scale,
            decode_times=decode_times,
            concat_characters=concat_characters,
            decode_coords=decode_coords,
            use_cftime=use_cftime,
            decode_timedelta=decode_timedelta,
        )
