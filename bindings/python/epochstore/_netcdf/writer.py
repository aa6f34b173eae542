"""Writes a Schema to a NetCDF file, without encoding any value."""

import contextlib
import ctypes
import json
import math
import os
import unicodedata
from collections.abc import Iterable, Iterator, Mapping
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from .. import _core
from .._conversion import describe_attribute, encode_attribute, encode_key
from .._dimensions import make_unique_name
from .._schema.decoding_defects import find_attribute_overrides
from .._schema.model import (
    MISSING_VALUE_ATTRIBUTES,
    AttributeLayout,
    KeyValueObject,
    Schema,
    Slab,
    StorageLayout,
    UserType,
    Variable,
    list_slabs,
)
from ..errors import InvalidArgumentError
from . import hdf5
from . import libnetcdf as nc

_ATOMIC_TYPE_IDS = {dtype: type_id for type_id, dtype in nc.ATOMIC_DTYPES.items()}
# The dtypes that NetCDF lacks, and for each a NetCDF type that represents all of its values.
_WIDER_DTYPES: dict[np.dtype[Any], np.dtype[Any]] = {
    np.dtype("?"): np.dtype("i1"),
    np.dtype("f2"): np.dtype("f4"),
}
_KEY_VALUE_CHUNK_LENGTH = 16384
# The approximate memory of the Python objects of one key-value pair.
_PAIR_OVERHEAD_BYTES = 128
# Files exist whose _FillValue is not one element of the variable's type. The library refuses to
# define such an attribute in HDF5, and to write the variable's values in a classic file. It is
# therefore created under this name, of equal length, and then renamed.
_PENDING_FILL_NAME = "_PendingFV"


def write_netcdf(path: str, schema: Schema, slab_bytes: int) -> None:
    """Uses the format of the imported file if that can express `schema`, and else NetCDF-4."""
    file_format = schema.groups.get("", {}).get("file_format", nc.NC_FORMAT_NETCDF4)
    overrides = find_attribute_overrides(schema, slab_bytes)
    with nc.translate_errors("cannot write the NetCDF file"):
        try:
            writer = _FileWriter(path, schema, overrides, file_format, slab_bytes)
        except InvalidArgumentError:
            if file_format == nc.NC_FORMAT_NETCDF4:
                raise
            writer = _FileWriter(path, schema, overrides, nc.NC_FORMAT_NETCDF4, slab_bytes)
        writer.write_values_and_close(slab_bytes)


class _FileVariable(NamedTuple):
    ids: tuple[int, int]  # Of the group and of the variable.
    type_id: int
    has_character_dimension: bool


class _FileWriter:
    def __init__(
        self,
        path: str,
        schema: Schema,
        overrides: Mapping[str, dict[str, Any]],
        file_format: int,
        slab_bytes: int,
    ) -> None:
        """Creates the file and defines all of its metadata."""
        self._path = path
        self._schema = schema
        self._overrides = overrides
        self._slab_bytes = slab_bytes
        self._is_hdf5 = file_format in nc.HDF5_FORMATS
        self._file_id = nc.create_file(path, file_format)
        self._group_ids = {"": self._file_id}
        self._dimension_ids: dict[str, int] = {}
        self._fixed_lengths: dict[str, int] = {}  # 0 for an unlimited dimension.
        self._new_dimension_paths: dict[str, str] = {}
        self._user_type_ids: dict[str, int] = {}  # By the JSON text of the UserType.
        self._user_type_names: set[str] = set()
        self._pending_fill_names: dict[str, str] = {}  # By variable name.
        self._hdf5_renames: list[tuple[str, bool, str, str]] = []
        with self._close_on_failure():
            if not self._is_hdf5:
                nc.query_int("nc_set_fill", self._file_id, nc.NC_NOFILL)
            self._define_groups()
            self._define_dimensions()
            names = self._sort_variable_names()
            self._variables = {name: self._define_variable(name) for name in names}
            self._key_value_ids = {
                name: self._define_key_value_object(name, source)
                for name, source in schema.key_value_objects.items()
            }
            with nc.translate_errors("cannot define the NetCDF file"):
                nc.call("nc_enddef", self._file_id)

    def write_values_and_close(self, slab_bytes: int) -> None:
        with self._close_on_failure():
            for name, target in self._variables.items():
                data = self._schema.variables[name].data
                with nc.translate_errors(f"cannot export variable {name!r}"):
                    for slab in list_slabs(data.shape, data.dtype.itemsize, slab_bytes):
                        _write_slab(name, target, slab, np.asarray(data[slab], data.dtype))
                    self._rename_pending_fill_value(name, target.ids)
            for name, column_ids in self._key_value_ids.items():
                with nc.translate_errors(f"cannot export object {name!r}"):
                    _write_pairs(column_ids, self._schema.key_value_objects[name].pairs, slab_bytes)
            # For a classic file, nc_close() discards the error of its last write.
            nc.call("nc_sync", self._file_id)
        nc.call("nc_close", self._file_id)
        for arguments in self._hdf5_renames:
            hdf5.rename_attribute(os.fsencode(self._path), *arguments)

    def _rename_pending_fill_value(self, name: str, ids: tuple[int, int]) -> None:
        if pending_name := self._pending_fill_names.pop(name, None):
            nc.call("nc_rename_att", *ids, pending_name, "_FillValue")

    @contextlib.contextmanager
    def _close_on_failure(self) -> Iterator[None]:
        try:
            yield
        except BaseException:
            with contextlib.suppress(Exception):  # The first error names the cause.
                nc.call("nc_close", self._file_id)
            raise

    def _resolve_path(self, subject: str, path: str) -> tuple[int, str]:
        """Creates the parent group of `path`, and returns its id and the last component."""
        for name in path.split("/"):
            _check_name(subject, name)
        group, _, name = path.rpartition("/")
        return self._require_group(subject, group), name

    def _require_group(self, subject: str, group: str) -> int:
        if group not in self._group_ids:
            self._group_ids[group] = nc.query_int("nc_def_grp", *self._resolve_path(subject, group))
        return self._group_ids[group]

    def _define_groups(self) -> None:
        groups = self._schema.groups
        for group in _sort_names(groups):
            with nc.translate_errors(f"cannot export group {group!r}"):
                self._require_group(f"group {group!r}", group)
                for user_type in groups[group].get("user_types", []):
                    self._require_user_type(user_type)
        attributes: dict[str, dict[str, Any]] = {}
        for path, value in self._schema.attributes.items():
            subject = describe_attribute("", path)
            with nc.translate_errors(f"cannot export {subject}"):
                self._resolve_path(subject, path)
            group, _, name = path.rpartition("/")
            attributes.setdefault(group, {})[name] = value
        for group, values in attributes.items():
            layouts = groups.get(group, {}).get("attributes", {})
            self._write_attributes(group, (self._group_ids[group], nc.NC_GLOBAL), values, layouts)

    def _define_dimensions(self) -> None:
        layouts = self._schema.dimensions
        lengths = {
            name: layout["unused_length"]
            for name, layout in layouts.items()
            if "unused_length" in layout
        }
        # An unlimited dimension gets its length only from written values.
        written_names: set[str] = set()
        for variable in self._schema.variables.values():
            lengths.update(zip(variable.dimensions, variable.data.shape, strict=True))
            written_names.update(variable.dimensions if 0 not in variable.data.shape else ())
        for name in _sort_names({name: layouts.get(name, {}) for name in lengths}):
            is_unlimited = name in layouts and layouts[name]["is_unlimited"]
            is_growing = is_unlimited and name in written_names
            self._fixed_lengths[name] = 0 if is_growing else lengths[name]
        self._rename_hiding_dimensions()
        for name in self._sort_variable_names():
            variable = self._schema.variables[name]
            for dimension in self._list_dimensions(variable)[len(variable.dimensions) :]:
                self._fixed_lengths[dimension] = variable.data.dtype.itemsize
        # Those of the root group come first, since CDO takes their ids for indexes.
        for name in sorted(self._fixed_lengths, key=lambda name: "/" in name):
            self._define_dimension(name, self._fixed_lengths[name])

    def _sort_variable_names(self) -> list[str]:
        return _sort_names({name: item.layout for name, item in self._schema.variables.items()})

    def _rename_hiding_dimensions(self) -> None:
        """See src/archive/dataset_rules.h."""
        variables = self._schema.variables.items()
        used = {name: self._list_dimensions(variable) for name, variable in variables}
        paths = {*self._fixed_lengths, *(path for paths in used.values() for path in paths)}
        self._new_dimension_paths = _core.rename_hiding_dimensions(used, list(paths))
        stored_names: dict[str, dict[str, str]] = {}  # By group.
        for path, new_path in self._new_dimension_paths.items():
            group, _, name = new_path.rpartition("/")
            stored_names.setdefault(group, {})[name] = path.rpartition("/")[2]
        for group, names in stored_names.items():
            text = json.dumps(names, ensure_ascii=False, separators=(",", ":"), sort_keys=True)
            ids = self._require_group(f"group {group!r}", group), nc.NC_GLOBAL
            self._write_attributes(group, ids, {_core.RENAMED_DIMENSIONS_ATTRIBUTE: text}, {})

    def _define_dimension(self, name: str, fixed_length: int) -> None:
        variables = self._schema.variables.items()
        users = (f" of variable {user!r}" for user, item in variables if name in item.dimensions)
        subject = f"dimension {name!r}{next(users, '')}"
        with nc.translate_errors(f"cannot export {subject}"):
            path = self._new_dimension_paths.get(name, name)
            self._dimension_ids[name] = nc.query_int(
                "nc_def_dim", *self._resolve_path(subject, path), ctypes.c_size_t(fixed_length)
            )
        self._fixed_lengths[name] = fixed_length

    def _list_dimensions(self, variable: Variable) -> list[str]:
        """Includes the dimension of the characters."""
        dtype = variable.data.dtype
        if dtype.kind != "S" or dtype.itemsize == 1 or _is_text(variable):
            return list(variable.dimensions)
        lengths = self._fixed_lengths.items()
        other_names = {name for name, length in lengths if length != dtype.itemsize}
        return [*variable.dimensions, make_unique_name(f"string{dtype.itemsize}", other_names)]

    def _require_user_type(self, user_type: UserType) -> int:
        key = json.dumps(user_type)
        if key not in self._user_type_ids:
            # Two imported files can define one name differently.
            path = make_unique_name(user_type["name"], self._user_type_names)
            self._user_type_names.add(path)
            group_id, name = self._resolve_path(f"type {path!r}", path)
            self._user_type_ids[key] = _define_user_type(group_id, name, user_type)
        return self._user_type_ids[key]

    def _require_numeric_type(self, dtype: np.dtype[Any], user_type: UserType | None) -> int:
        if user_type is not None and dtype == user_type["dtype"]:
            return self._require_user_type(user_type)
        if dtype.kind == "c":
            return self._require_user_type({"name": f"_{dtype.name}", "dtype": dtype.name})
        return _ATOMIC_TYPE_IDS[_WIDER_DTYPES.get(dtype, dtype)]

    def _define_variable(self, name: str) -> _FileVariable:
        variable, subject = self._schema.variables[name], f"variable {name!r}"
        dimensions, dtype = self._list_dimensions(variable), variable.data.dtype
        for dimension in dimensions:
            if "/" in dimension and not name.startswith(dimension[: dimension.rindex("/") + 1]):
                raise InvalidArgumentError(
                    f"cannot export {subject}: its dimension {dimension!r} is in another group"
                )
        with nc.translate_errors(f"cannot export {subject}"):
            if dtype.kind == "S":
                type_id = nc.NC_STRING if _is_text(variable) else nc.NC_CHAR
            else:
                type_id = self._require_numeric_type(dtype, variable.layout.get("user_type"))
            group_id, base_name = self._resolve_path(subject, name)
            dimension_ids = np.array([self._dimension_ids[item] for item in dimensions], np.intc)
            variable_id = nc.query_int(
                "nc_def_var", group_id, base_name, type_id, len(dimensions), dimension_ids
            )
            ids = group_id, variable_id
            if self._is_hdf5:
                fixed_lengths = [self._fixed_lengths[dimension] for dimension in dimensions]
                # In fill mode, netCDF4 masks the bytes that equal the default fill value.
                is_unmarked_byte = dtype in ("i1", "u1") and "_FillValue" not in variable.attributes
                storage = variable.layout.get(
                    "storage", StorageLayout(has_no_fill=is_unmarked_byte)
                )
                _define_storage(ids, storage, fixed_lengths)
            layouts = variable.layout.get("attributes", {})
            if type_id == nc.NC_STRING:
                layouts = {**layouts, "_FillValue": {"is_string": True}}
            self._write_attributes(name, ids, self._convert_attributes(name, variable), layouts)
            if self._is_hdf5:  # A later rename would change the order of the attributes.
                self._rename_pending_fill_value(name, ids)
        return _FileVariable(ids, type_id, len(dimensions) > len(variable.dimensions))

    def _convert_attributes(self, name: str, variable: Variable) -> dict[str, Any]:
        layouts = variable.layout.get("attributes", {})
        markers = variable.convert_markers()
        # An imported attribute keeps its type, so that the export reproduces the file. Readers do
        # not round it, so it is converted once its variable has changed.
        kept_names = {
            key
            for key in markers.keys() & layouts.keys()
            if self._keeps_imported_marker(variable, key, layouts[key])
        }
        try:
            attributes = variable.convert_netcdf_attributes(_is_text(variable), kept_names)
        except ValueError as error:
            raise InvalidArgumentError(
                f"cannot export variable {name!r}: {error}; pass drop_variables, or use "
                "`epochstore export`"
            ) from None
        encoding = variable.attributes.get("_Encoding")
        if variable.data.dtype.kind == "S" and encoding and markers:
            for key in attributes.keys() & {*MISSING_VALUE_ATTRIBUTES} - kept_names:
                attributes[key] = _decode_marker(attributes[key], encoding)
        attributes |= self._overrides.get(name, {})
        return {key: value for key, value in attributes.items() if value is not None}

    def _keeps_imported_marker(self, variable: Variable, key: str, layout: AttributeLayout) -> bool:
        marker = variable.find_rounded_marker(key)
        if marker is None:
            return True
        if (digest := layout.get("rounding_digest")) is not None:
            return digest == variable.compute_rounding_digest(key, self._slab_bytes)
        # Imports of 0.5.0 and earlier have no digest, so any missing element may come from an edit.
        slabs = variable.read_slabs(self._slab_bytes)
        return not any(np.isin(values, marker).any() for values in slabs)

    def _write_attributes(
        self,
        owner_name: str,
        ids: tuple[int, int],
        attributes: Mapping[str, Any],
        layouts: Mapping[str, AttributeLayout],
    ) -> None:
        for name in filter(attributes.__contains__, {**layouts, **attributes}):
            subject = describe_attribute(owner_name, name)
            with nc.translate_errors(f"cannot export {subject}"):
                _check_name(subject, name)
                if self._is_hdf5 and ids[1] != nc.NC_GLOBAL:
                    _check_quantization_attribute(subject, name, attributes[name])
                type_id, data = self._encode_attribute(attributes[name], layouts.get(name, {}))
                if name == "_FillValue" and type_id == nc.NC_CHAR:
                    data = data or b"\0"
                if name == "_FillValue" and not _is_valid_fill_value(ids, type_id, len(data)):
                    name = make_unique_name(_PENDING_FILL_NAME, attributes)
                    self._pending_fill_names[owner_name] = name
                if self._needs_hdf5_rename(owner_name, name, attributes.get(name)):
                    final_name, name = name, make_unique_name(f"_Pending{name}", attributes)
                    is_variable = ids[1] != nc.NC_GLOBAL
                    self._hdf5_renames.append((owner_name, is_variable, name, final_name))
                nc.call("nc_put_att", *ids, name, type_id, ctypes.c_size_t(len(data)), data)

    def _needs_hdf5_rename(self, owner_name: str, name: str, value: Any) -> bool:
        """The library refuses these names on every object, but uses them only for dimensions."""
        return (
            self._is_hdf5
            and name in hdf5.AMBIGUOUS_ATTRIBUTES
            and owner_name not in self._dimension_ids
            and isinstance(value, str)
            and value != hdf5.DIMENSION_SCALE_CLASS
        )

    def _encode_attribute(self, value: Any, layout: AttributeLayout) -> tuple[int, Any]:
        """Returns the type id, and the elements as an argument of nc.call()."""
        if isinstance(value, str | bytes):
            text = encode_key(value) if isinstance(value, str) else value
            if layout.get("is_string") and b"\0" not in text:
                return nc.NC_STRING, _create_string_array([text])
            return nc.NC_CHAR, text + bytes(layout.get("trailing_nul_count", 0))
        # The store does not distinguish an empty list of strings from one of numbers.
        if isinstance(value, list) or (layout.get("is_string") and value.size == 0):
            return nc.NC_STRING, _create_string_array([encode_key(item) for item in value])
        type_id = self._require_numeric_type(value.dtype, layout.get("user_type"))
        return type_id, _widen_values(np.ravel(value))

    def _define_key_value_object(self, name: str, source: KeyValueObject) -> list[tuple[int, int]]:
        """Returns the ids of the variables in nc.KEY_VALUE_DTYPES."""
        with nc.translate_errors(f"cannot export object {name!r}"):
            paths = [*self._schema.variables, *self._schema.attributes, *self._dimension_ids]
            for path in paths:
                if path.rpartition("/")[0] == name:
                    raise InvalidArgumentError(
                        f"cannot export object {name!r}: its NetCDF group would contain {path!r}"
                    )
            group_id = self._require_group(f"object {name!r}", name)
            attributes = source.attributes | {nc.KEY_VALUE_ATTRIBUTE: np.int8(1)}
            self._write_attributes(name, (group_id, nc.NC_GLOBAL), attributes, {})
            return [_define_column(group_id, *column) for column in nc.KEY_VALUE_DTYPES.items()]


def _check_name(subject: str, name: str) -> None:
    """Refuses the names that the library accepts, but reads back changed or not at all."""
    if (
        not 0 < len(name.encode()) < nc.NC_MAX_NAME
        or not unicodedata.is_normalized("NFC", name)
        or name.startswith(nc.NON_COORDINATE_PREFIX)
    ):
        raise InvalidArgumentError(f"cannot export {subject}: {name!r} is not a valid NetCDF name")


def _check_quantization_attribute(subject: str, name: str, value: Any) -> None:
    """See src/archive/netcdf_attributes.h."""
    try:
        if name.startswith("_Quantize"):
            _core.check_quantization_attributes({name: encode_attribute("", name, value)})
    except ValueError as error:
        raise InvalidArgumentError(f"cannot export {subject}: {error}") from None


def _is_valid_fill_value(ids: tuple[int, int], type_id: int, length: int) -> bool:
    return ids[1] == nc.NC_GLOBAL or (length, type_id) == (1, nc.query_int("nc_inq_vartype", *ids))


def _sort_names(layouts: Mapping[str, Mapping[str, Any]]) -> list[str]:
    """Returns the imported names in their order of definition, and then the others."""
    return sorted(layouts, key=lambda name: layouts[name].get("index", math.inf))


def _is_text(variable: Variable) -> bool:
    dtype, encoding = variable.data.dtype, variable.attributes.get("_Encoding")
    is_utf8 = dtype.kind == "S" and dtype.itemsize > 1 and str(encoding) == "utf-8"
    return variable.layout.get("is_string", is_utf8)


def _decode_marker(value: Any, encoding: str) -> Any:
    """Readers decode an attribute as UTF-8, and the elements by their variable's `encoding`."""
    if isinstance(value, list):
        return [_decode_marker(encode_key(item), encoding) for item in value]
    return value.decode(encoding, "surrogateescape") if isinstance(value, bytes) else value


def _widen_values(values: NDArray[Any]) -> NDArray[Any]:
    return np.asarray(values, _WIDER_DTYPES.get(values.dtype), order="C")


def _create_string_array(strings: list[bytes]) -> "ctypes.Array[ctypes.c_char_p]":
    return (ctypes.c_char_p * len(strings))(*strings)


def _define_user_type(group_id: int, name: str, user_type: UserType) -> int:
    dtype = np.dtype(user_type["dtype"])
    if dtype.kind != "c":
        type_id = nc.query_int("nc_def_enum", group_id, _ATOMIC_TYPE_IDS[dtype], name)
        for member, value in user_type["members"].items():
            nc.call("nc_insert_enum", group_id, type_id, member, np.array(value, dtype))
        return type_id
    type_id = nc.query_int("nc_def_compound", group_id, ctypes.c_size_t(dtype.itemsize), name)
    field_dtype = np.finfo(dtype).dtype
    for index, field in enumerate(nc.COMPLEX_FIELD_NAMES):
        offset, field_id = index * field_dtype.itemsize, _ATOMIC_TYPE_IDS[field_dtype]
        nc.call("nc_insert_compound", group_id, type_id, field, ctypes.c_size_t(offset), field_id)
    return type_id


def _define_storage(ids: tuple[int, int], storage: StorageLayout, fixed_lengths: list[int]) -> None:
    if chunk_shape := storage.get("chunk_shape"):
        # The array may have shrunk since the import, and a chunk must fit into a fixed dimension.
        pairs = zip(chunk_shape, fixed_lengths, strict=True)
        sizes = nc.create_size_array(min(size, length or size) for size, length in pairs)
        nc.call("nc_def_var_chunking", *ids, nc.NC_CHUNKED, sizes)
    if storage.get("is_compact"):
        # The array may have grown beyond the size limit of compact storage since the import.
        with contextlib.suppress(InvalidArgumentError), nc.translate_errors("compact storage"):
            nc.call("nc_def_var_chunking", *ids, nc.NC_COMPACT, None)
    level, has_shuffle = storage.get("deflate_level", 0), storage.get("has_shuffle", False)
    # Older versions of the library accepted filters on strings; current ones refuse them.
    if nc.query_int("nc_inq_vartype", *ids) != nc.NC_STRING:
        if level or has_shuffle:
            nc.call("nc_def_var_deflate", *ids, has_shuffle, level > 0, level)
        if storage.get("has_checksum"):
            nc.call("nc_def_var_fletcher32", *ids, 1)
        if storage.get("has_no_fill"):
            nc.call("nc_def_var_fill", *ids, 1, None)
    if storage.get("is_big_endian"):
        nc.call("nc_def_var_endian", *ids, nc.NC_ENDIAN_BIG)


def _write_slab(name: str, target: _FileVariable, slab: Slab, values: NDArray[Any]) -> None:
    data: Any = _widen_values(values)
    if target.has_character_dimension:
        slab = (*slab, slice(0, values.itemsize))
    if target.type_id == nc.NC_STRING:
        strings = values.ravel().tolist()
        if any(b"\0" in string for string in strings):
            raise InvalidArgumentError(
                f"cannot export variable {name!r}: a NetCDF string cannot contain NUL"
            )
        data = _create_string_array(strings)
    nc.call("nc_put_vara", *target.ids, *nc.encode_slab(slab), data)


def _define_column(group_id: int, name: str, dtype: str) -> tuple[int, int]:
    dimension_id = nc.query_int("nc_def_dim", group_id, f"{name}_index", ctypes.c_size_t(0))
    type_id, dimension_ids = _ATOMIC_TYPE_IDS[np.dtype(dtype)], np.array([dimension_id], np.intc)
    ids = group_id, nc.query_int("nc_def_var", group_id, name, type_id, 1, dimension_ids)
    _define_storage(ids, {"chunk_shape": [_KEY_VALUE_CHUNK_LENGTH]}, [0])
    return ids


def _write_pairs(
    column_ids: list[tuple[int, int]], pairs: Iterable[tuple[str, bytes]], slab_bytes: int
) -> None:
    offsets = [0] * len(column_ids)
    for batch in _list_pair_batches(pairs, slab_bytes):
        columns: list[NDArray[Any]] = [np.frombuffer(b"".join(items), "u1") for items in batch]
        columns += [np.array(list(map(len, items)), "u4") for items in batch]
        for index, column in enumerate(columns):
            slab = (slice(offsets[index], offsets[index] + column.size),)
            nc.call("nc_put_vara", *column_ids[index], *nc.encode_slab(slab), column)
            offsets[index] += column.size


def _list_pair_batches(
    pairs: Iterable[tuple[str, bytes]], slab_bytes: int
) -> Iterator[tuple[list[bytes], list[bytes]]]:
    """Yields (keys, values)."""
    keys, values, byte_count = [], [], 0
    for key, value in pairs:
        keys.append(encode_key(key))
        values.append(value)
        byte_count += len(key) + len(value) + _PAIR_OVERHEAD_BYTES
        if byte_count >= slab_bytes:
            yield keys, values
            keys, values, byte_count = [], [], 0
    yield keys, values
