"""Turns the arrays of a snapshot into a lazy dataset, decoded by the CF conventions."""

import asyncio
import contextlib
import functools
import math
from collections.abc import Iterable, Mapping
from typing import Any

import numpy as np
import xarray
from xarray.backends import AbstractDataStore, BackendArray, StoreBackendEntrypoint
from xarray.coding.variables import lazy_elemwise_func  # type: ignore[attr-defined]
from xarray.core import indexing

from .._casting import check_exact_masking, check_exact_products
from .._schema.model import Schema, Variable, join_path
from .._schema.time_bounds import (
    _Arrays,
    find_bounds_parents,
    link_time_bounds,
    select_time_attributes,
)
from .._schema.time_decoding import (
    TIME_KEYS,
    choose_time_coders,
    decode_values,
    find_complex_dtype,
    is_date_unit,
    is_masking_inexact,
)
from ..errors import DataLostError
from ..reader import ArrayReader, Snapshot
from .vectorized_read import read_vectorized

# The largest default Dask chunk. A task per stored chunk (at most 4 MiB) costs more than its read.
_DASK_CHUNK_BYTES = 32 << 20


class _LazyArray(BackendArray):
    def __init__(self, reader: ArrayReader) -> None:
        self.shape = reader.shape
        self.dtype = reader.dtype
        self._reader = reader
        self._masked_integers: list[Any] = []
        self._masked_factor = 1
        self._integer_packing: tuple[Mapping[str, Any], np.dtype[Any]] | None = None

    def require_exact_masking(self, missing_values: Iterable[Any], factor: int) -> None:
        """xarray masks integers in float64, so reads must refuse those that it would round."""
        self._masked_integers = [item for value in missing_values for item in np.ravel(value)]
        self._masked_factor = factor

    def require_exact_products(self, encoding: Mapping[str, Any], dtype: np.dtype[Any]) -> None:
        """xarray multiplies by an integer scale_factor in `dtype`, which can wrap around."""
        self._integer_packing = dict(encoding), dtype

    def __getitem__(self, key: indexing.ExplicitIndexer) -> Any:
        values = self._read_selection(key)
        subject = f"unless mask_and_scale is False, variable {self._reader.name!r}"
        if self._integer_packing:
            check_exact_products(subject, values, *self._integer_packing)
        if self._masked_integers:
            check_exact_masking(subject, values, self._masked_integers, self._masked_factor)
        return values

    async def async_getitem(self, key: indexing.ExplicitIndexer) -> Any:
        return await asyncio.to_thread(self.__getitem__, key)

    def _read_selection(self, key: indexing.ExplicitIndexer) -> Any:
        items = key.tuple
        if not any(np.ndim(item) for item in items):
            return self._reader[(*items, ...)]
        if isinstance(key, indexing.VectorizedIndexer):
            return read_vectorized(self._reader, items)
        indexes = [
            np.arange(*item.indices(length)) if isinstance(item, slice) else np.ravel(item)
            for item, length in zip(items, self.shape, strict=True)
        ]
        integer_axes = [i for i, item in enumerate(items) if isinstance(item, int | np.integer)]
        return read_vectorized(self._reader, np.ix_(*indexes)).squeeze(tuple(integer_axes))


class LazySelection(indexing.LazilyIndexedArray):
    """xarray turns an empty slice such as [-8::-1] of 7 elements into the whole [-1::-1]."""

    __slots__ = ()

    def _updated_key(self, new_key: indexing.ExplicitIndexer) -> Any:
        items = [
            slice(0) if isinstance(item, slice) and not range(length)[item] else item
            for item, length in zip(new_key.tuple, self.shape, strict=False)
        ]
        return super()._updated_key(type(new_key)(tuple(items)))


class _SchemaStore(AbstractDataStore):
    def __init__(self, schema: Schema) -> None:
        self._schema = schema
        self.arrays = {name: _LazyArray(item.data) for name, item in schema.variables.items()}

    def get_attrs(self) -> dict[str, Any]:
        return self._schema.attributes

    def get_variables(self) -> dict[str, xarray.Variable]:
        variables = self._schema.variables.items()
        return {name: _open_variable(item, self.arrays[name]) for name, item in variables}

    def get_encoding(self) -> dict[str, Any]:
        layouts, variables = self._schema.dimensions, self._schema.variables.values()
        names = {name for variable in variables for name in variable.dimensions if name in layouts}
        return {"unlimited_dims": {name for name in names if layouts[name]["is_unlimited"]}}


def _choose_dask_chunk_shape(reader: ArrayReader) -> list[int]:
    """Merges stored chunks up to _DASK_CHUNK_BYTES, along the last dimensions first."""
    lengths = [max(length, 1) for length in reader.shape]
    shape = list(map(min, reader.chunk_shape, lengths))
    for axis in reversed(range(reader.ndim)):
        max_factor = max(1, _DASK_CHUNK_BYTES // (math.prod(shape) * reader.dtype.itemsize))
        stored_count = math.ceil(lengths[axis] / shape[axis])
        factor = math.ceil(stored_count / math.ceil(stored_count / max_factor))
        shape[axis] = min(shape[axis] * factor, lengths[axis])
    return shape


def _open_variable(variable: Variable, array: _LazyArray) -> xarray.Variable:
    reader, attributes, dimensions = variable.data, variable.attributes, variable.dimensions
    encoding: dict[str, Any] = {
        "preferred_chunks": dict(zip(dimensions, _choose_dask_chunk_shape(reader), strict=True))
    }
    attributes = attributes | variable.convert_markers() | variable.convert_scale_factor()
    user_type = variable.layout.get("user_type")
    if user_type is not None and "members" in user_type:
        metadata = {"enum": user_type["members"], "enum_name": user_type["name"]}
        encoding["dtype"] = np.dtype(reader.dtype, metadata=metadata)
    data = LazySelection(array)
    return xarray.Variable(dimensions, data, attributes, encoding)


def _choose_time_decoders(schema: Schema, decoders: Mapping[str, Any]) -> dict[str, Any]:
    """Returns the options of open_dataset() for times, each by variable name."""
    result: dict[str, Any] = {key: {} for key in ("decode_times", "use_cftime", "decode_timedelta")}
    for name, variable in schema.variables.items():
        options = {
            key: decoders[key][name] if isinstance(decoders[key], Mapping) else decoders[key]
            for key in result
            if not isinstance(decoders[key], Mapping) or name in decoders[key]
        }
        for key, value in choose_time_coders(name, variable, **options).items():
            result[key][name] = value
    if not any(result["decode_times"].values()):
        result["decode_times"] = False  # Given a mapping, xarray copies units to the bounds.
    return result


def describe_arrays(snapshot: Snapshot, schema: Schema) -> _Arrays:
    """Includes the dropped arrays, so that dropping one does not change the units of bounds."""
    arrays = {
        name: (item.data.dimension_names, item.attributes)
        for name, item in schema.variables.items()
    }
    for name in schema.excluded_array_names:
        with contextlib.suppress(DataLostError):  # Dropping a lost array makes the rest readable.
            array = snapshot.open_array(join_path(schema.group, name))
            arrays[name] = array.dimension_names, dict(array.attrs)
    return arrays


def _inherit_from_dropped_times(schema: Schema, arrays: _Arrays) -> None:
    for name, parent_name in find_bounds_parents(arrays).items():
        if name in schema.variables and parent_name not in schema.variables:
            bounds = schema.variables[name]
            bounds.attributes = select_time_attributes(arrays[parent_name][1]) | bounds.attributes


def _remove_inherited_units(schema: Schema, arrays: _Arrays) -> None:
    """Without units of their own, undecoded bounds follow a correction of their times' units."""
    for name, parent_name in find_bounds_parents(arrays).items():
        bounds, parent = schema.variables.get(name), schema.variables.get(parent_name)
        if bounds is None or parent is None or not bounds.layout.get("has_inherited_units"):
            continue
        if select_time_attributes(bounds.attributes) == select_time_attributes(parent.attributes):
            for key in TIME_KEYS:
                bounds.attributes.pop(key, None)


def _unpack_block(name: str, attributes: Mapping[str, Any], block: Any) -> Any:
    numbers = np.asarray(block)
    values = decode_values(name, attributes, numbers.ravel(), decode_times=False)
    return values.reshape(numbers.shape)


def _resolve_bounds_references(schema: Schema, arrays: _Arrays) -> dict[str, str]:
    """Replaces the `bounds` attributes that xarray would misread, and returns the stored ones."""
    variables = schema.variables
    links = {
        name: bounds for name, bounds in link_time_bounds(arrays).items() if bounds in variables
    }
    stored_references = {}
    for name, variable in variables.items():
        reference, bounds_name = variable.attributes.get("bounds"), links.get(name, "")
        is_time = is_date_unit(variable.attributes.get("units"))
        if is_time and isinstance(reference, str) and (bounds_name or reference in variables):
            stored_references[name] = reference
            variable.attributes["bounds"] = bounds_name
    return stored_references


def decode_schema(
    schema: Schema, arrays: _Arrays, concat_characters: bool | Mapping[str, bool], **decoders: Any
) -> xarray.Dataset:
    """Modifies `schema`. `arrays` is the result of describe_arrays()."""
    if decoders["decode_times"]:
        _inherit_from_dropped_times(schema, arrays)
    else:
        _remove_inherited_units(schema, arrays)
    should_concatenate = {
        name: concat_characters is not False and not variable.layout.get("is_single_bytes")
        for name, variable in schema.variables.items()
    }
    if isinstance(concat_characters, Mapping):
        should_concatenate.update(concat_characters)
    stored_references = _resolve_bounds_references(schema, arrays)
    store = _SchemaStore(schema)
    dataset = StoreBackendEntrypoint().open_dataset(
        store,
        concat_characters=should_concatenate,
        **decoders | _choose_time_decoders(schema, decoders),
    )
    for name, reference in stored_references.items():
        decoded = dataset.variables[name]
        (decoded.attrs if "bounds" in decoded.attrs else decoded.encoding)["bounds"] = reference
    for name, array in store.arrays.items():
        decoded = dataset.variables[name]
        complex_dtype = find_complex_dtype(array.dtype, decoded)
        is_inexact = complex_dtype is not None or is_masking_inexact(array.dtype, decoded)
        if is_inexact and type(decoded) is xarray.Variable:
            stored = _open_variable(schema.variables[name], array)
            unpack = functools.partial(_unpack_block, name, stored.attrs)
            dtype = decoded.dtype if complex_dtype is None else complex_dtype
            decoded.data = lazy_elemwise_func(stored._data, unpack, dtype)
        elif array.dtype in ("int64", "uint64") and decoded.dtype.kind == "f":
            missing_values = schema.variables[name].find_missing_values()
            factor = schema.variables[name].find_masked_factor() or 1
            array.require_exact_masking(missing_values.attributes.values(), factor)
        elif {array.dtype.kind, decoded.dtype.kind} <= set(
            "iu"
        ) and "scale_factor" in decoded.encoding:
            array.require_exact_products(decoded.encoding, decoded.dtype)
    return dataset
