"""The back end behind `xarray.open_dataset(snapshot, engine="epochstore")`."""

from collections.abc import Iterable, Mapping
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

from ._casting import cast_values
from ._dimensions import make_unique_name
from ._schema import Schema, Variable, read_snapshot_schema
from .errors import InvalidArgumentError
from .reader import ArrayReader, Snapshot


class _LazyArray(BackendArray):
    def __init__(self, reader: ArrayReader) -> None:
        self.shape = reader.shape
        self.dtype = reader.dtype
        self._reader = reader
        self._masked_integers: list[Any] = []

    def require_exact_masking(self, missing_values: Iterable[Any]) -> None:
        """xarray masks integers in float64, so reads must refuse those that it would round."""
        self._masked_integers = [item for value in missing_values for item in np.ravel(value)]

    def __getitem__(self, key: indexing.ExplicitIndexer) -> Any:
        # xarray cannot decompose an empty slice with a negative step.
        items = tuple(
            slice(0) if isinstance(item, slice) and not range(length)[item] else item
            for item, length in zip(key.tuple, self.shape, strict=True)
        )
        key = type(key)(items)
        support = indexing.IndexingSupport.OUTER
        values = indexing.explicit_indexing_adapter(key, self.shape, support, self._read_outer)
        if self._masked_integers:
            subject = f"unless mask_and_scale is False, variable {self._reader.name!r}"
            is_valid = np.isin(values, self._masked_integers, invert=True)
            cast_values(subject, values[is_valid], np.dtype("float64"))
        return values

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


class _SchemaStore(AbstractDataStore):
    def __init__(self, schema: Schema) -> None:
        self._schema = schema
        self.arrays = {name: _LazyArray(item.data) for name, item in schema.variables.items()}

    def get_attrs(self) -> dict[str, Any]:
        return self._schema.attributes

    def get_variables(self) -> dict[str, xarray.Variable]:
        variables = self._schema.variables
        used_names = set(variables).union(*(item.dimensions for item in variables.values()))
        # Unlike NetCDF, xarray refuses a dimension that has the name of a scalar variable.
        replacements = {
            name: make_unique_name(f"{name}_dim", used_names)
            for name, variable in variables.items()
            if not variable.dimensions
        }
        return {
            name: _open_variable(
                item, self.arrays[name], [replacements.get(key, key) for key in item.dimensions]
            )
            for name, item in variables.items()
        }

    def get_encoding(self) -> dict[str, Any]:
        layouts, variables = self._schema.dimensions, self._schema.variables.values()
        names = {name for variable in variables for name in variable.dimensions if name in layouts}
        return {"unlimited_dims": {name for name in names if layouts[name]["is_unlimited"]}}


def _open_variable(variable: Variable, array: _LazyArray, dimensions: list[str]) -> xarray.Variable:
    reader, attributes = variable.data, variable.attributes
    encoding: dict[str, Any] = {
        "preferred_chunks": dict(zip(dimensions, reader.chunk_shape, strict=True))
    }
    if reader.dtype.kind in "fc":
        # xarray compares by value, and 1e20 in float64 differs from 1e20 in float32.
        attributes = attributes | variable.cast_missing_values()
    user_type = variable.layout.get("user_type")
    if user_type is not None and "members" in user_type:
        metadata = {"enum": user_type["members"], "enum_name": user_type["name"]}
        encoding["dtype"] = np.dtype(reader.dtype, metadata=metadata)
    data = indexing.LazilyIndexedArray(array)
    return xarray.Variable(dimensions, data, attributes, encoding)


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
        concat_characters: bool | Mapping[str, bool] = True,
        decode_coords: bool = True,
        use_cftime: bool | None = None,
        decode_timedelta: bool | None = None,
    ) -> xarray.Dataset:
        if not isinstance(filename_or_obj, Snapshot):
            raise InvalidArgumentError(
                f"the epochstore engine received {filename_or_obj!r}; expected a Snapshot"
            )
        schema = read_snapshot_schema(filename_or_obj, drop_variables, include_key_values=False)
        should_concatenate = {
            name: concat_characters is not False and not variable.layout.get("is_single_bytes")
            for name, variable in schema.variables.items()
        }
        if isinstance(concat_characters, Mapping):
            should_concatenate.update(concat_characters)
        store = _SchemaStore(schema)
        dataset = StoreBackendEntrypoint().open_dataset(
            store,
            mask_and_scale=mask_and_scale,
            decode_times=decode_times,
            concat_characters=should_concatenate,
            decode_coords=decode_coords,
            use_cftime=use_cftime,
            decode_timedelta=decode_timedelta,
        )
        for name, array in store.arrays.items():
            if array.dtype in ("int64", "uint64") and dataset.variables[name].dtype.kind == "f":
                array.require_exact_masking(schema.variables[name].cast_missing_values().values())
        # The store's close() refers to the snapshot, which a loaded dataset must not need.
        dataset.set_close(_keep_snapshot)
        return dataset


def _keep_snapshot() -> None:
    """Closing a dataset releases nothing, but open_mfdataset() requires a close function."""
