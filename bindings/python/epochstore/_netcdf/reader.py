"""Reads a NetCDF file as a Schema, without decoding any value."""

import contextlib
import ctypes
import dataclasses
import fcntl
import json
import os
import shutil
import tempfile
from collections.abc import Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray

from .. import _core
from .._conversion import decode_key, decode_text, describe_attribute
from .._schema.decoding_defects import record_imported_defects, undo_attribute_overrides
from .._schema.model import (
    MISSING_VALUE_ATTRIBUTES,
    AttributeLayout,
    KeyValueObject,
    Schema,
    Slab,
    StorageLayout,
    UserType,
    Variable,
    VariableLayout,
    join_path,
    list_slabs,
)
from ..errors import InvalidArgumentError
from . import hdf5
from . import libnetcdf as nc
from .classic import check_classic_file_size

# The assumed memory per NC_STRING element while the longest one is unknown.
_STRING_BYTES = 256


@contextlib.contextmanager
def open_netcdf(path: str, slab_bytes: int) -> Iterator[Schema]:
    """The variables of the result are readable inside the `with` block."""
    with (
        nc.translate_errors(f"cannot read the NetCDF file {path!r}"),
        contextlib.ExitStack() as stack,
    ):
        source_path = path
        with open(path, "rb") as file:
            is_classic = file.read(3) == b"CDF"
        if not is_classic and _may_have_stale_cache(path):
            source_path = stack.enter_context(
                tempfile.NamedTemporaryFile(prefix="epochstore-")
            ).name
            shutil.copyfile(path, source_path)
        if not is_classic:
            hdf5.check_dimension_scales(os.fsencode(source_path))
        file_id = nc.query_int("nc_open", os.fsencode(source_path), 0)
        stack.callback(nc.call, "nc_close", file_id)
        hdf5_file = None
        if nc.query_int("nc_inq_format", file_id) in nc.HDF5_FORMATS:
            hdf5_file = stack.enter_context(hdf5.open_file(os.fsencode(source_path)))
            if source_path != path:
                for group, _ in _list_groups("", file_id):
                    hdf5.check_no_virtual_dataset(hdf5_file, group)
        schema = _SchemaReader(path, file_id, hdf5_file, slab_bytes).read_schema()
        _restore_dimension_names(schema)
        record_imported_defects(schema, slab_bytes)
        undo_attribute_overrides(schema, slab_bytes)
        yield schema


def _restore_dimension_names(schema: Schema) -> None:
    """Reverts the export's renaming of the dimensions that would hide others."""
    stored_paths = {}
    for group, layout in schema.groups.items():
        attribute_path = join_path(group, _core.RENAMED_DIMENSIONS_ATTRIBUTE)
        try:
            names = json.loads(schema.attributes[attribute_path]).items()
            paths = {join_path(group, new): join_path(group, stored) for new, stored in names}
        except (AttributeError, KeyError, TypeError, ValueError):  # Not an export's attribute.
            continue
        del schema.attributes[attribute_path]
        layout["attributes"].pop(_core.RENAMED_DIMENSIONS_ATTRIBUTE, None)
        for path, stored_path in paths.items():
            if path in schema.dimensions and stored_path not in schema.dimensions:
                schema.dimensions[stored_path] = schema.dimensions.pop(path)
                stored_paths[path] = stored_path
    for variable in schema.variables.values():
        variable.dimensions = tuple(stored_paths.get(path, path) for path in variable.dimensions)


def _may_have_stale_cache(path: str) -> bool:
    """All opens of an inode in a process share HDF5's cache, even if the file was rewritten.

    If this process is writing the file, that cache is newer than the disk.
    """
    access_modes = set()
    for descriptor in map(int, os.listdir("/proc/self/fd")):
        with contextlib.suppress(OSError):  # It was closed meanwhile.
            if os.path.samestat(os.fstat(descriptor), os.stat(path)):
                access_modes.add(fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_ACCMODE)
    return bool(access_modes) and os.O_RDWR not in access_modes


@dataclasses.dataclass
class _VariableData:
    name: str
    ids: tuple[int, int]  # Of the group and of the variable.
    shape: tuple[int, ...]
    dtype: np.dtype[Any]
    is_string: bool
    # For the elements that the library does not set: those beyond `stored_shape`, and the unwritten
    # ones of a variable without fill mode.
    fill_value: Any = 0
    # Set if an unlimited dimension other than the first can be longer than the variable. The
    # library misplaces the values of a read that exceeds the variable in such a dimension.
    stored_shape: tuple[int, ...] | None = None

    def __getitem__(self, slab: Slab) -> NDArray[Any]:
        """Strings are returned with the width of the longest one in `slab`."""
        lengths = zip(slab, self.stored_shape or self.shape, strict=True)
        stored_slab = tuple(
            slice(min(item.start, end), min(item.stop, end)) for item, end in lengths
        )
        if self.stored_shape is None or stored_slab == slab:
            return self._read_slab(slab)
        stored = self._read_slab(stored_slab)
        dtype = np.promote_types(stored.dtype, np.asarray(self.fill_value).dtype)
        values = np.full(nc.encode_slab(slab)[1], self.fill_value, dtype)
        values[tuple(map(slice, stored.shape))] = stored
        return values

    def _read_slab(self, slab: Slab) -> NDArray[Any]:
        start, count = nc.encode_slab(slab)
        if 0 in count:
            return np.empty(count, self.dtype)
        with nc.translate_errors(f"cannot read variable {self.name!r}"):
            if self.is_string:
                size = int(count.prod())
                strings = nc.query_strings("nc_get_vara", size, *self.ids, start, count)
                return np.array(strings, "S").reshape(count)
            values = np.full(count, self.fill_value, self.dtype)
            nc.call("nc_get_vara", *self.ids, start, count, values)
            return values


class _SchemaReader:
    def __init__(
        self, path: str, file_id: int, hdf5_file: hdf5.Handle | None, slab_bytes: int
    ) -> None:
        self._path = path
        self._file_id = file_id
        self._hdf5_file = hdf5_file
        self._slab_bytes = slab_bytes
        self._file_format = nc.query_int("nc_inq_format", file_id)
        self._schema = Schema()
        self._dimensions: dict[int, tuple[str, int]] = {}  # The name and length, by id.
        self._user_types: dict[int, UserType] = {}
        self._unsupported_type_names: dict[int, str] = {}

    def read_schema(self) -> Schema:
        group_ids = dict(_list_groups("", self._file_id))
        if self._hdf5_file is not None:
            for group in group_ids:
                hdf5.check_number_types(self._hdf5_file, group)
        # A variable may use a type of any group.
        for index, (group, group_id) in enumerate(group_ids.items()):
            if not _is_key_value_group(group_id):
                self._read_dimensions(group, group_id)
                user_types = self._read_user_types(group, group_id)
                self._schema.groups[group] = {"index": index, "user_types": user_types}
        for group, group_id in group_ids.items():
            self._read_group(group, group_id)
        for type_id in self._unsupported_type_names:
            self._get_dtype(f"the file {self._path!r}", type_id)
        self._schema.groups[""]["file_format"] = self._file_format
        if self._file_format not in nc.HDF5_FORMATS:
            check_classic_file_size(self._path)
        return self._schema

    def _read_dimensions(self, group: str, group_id: int) -> None:
        unlimited_ids = nc.query_ids("nc_inq_unlimdims", group_id)
        for index, dimension_id in enumerate(nc.query_ids("nc_inq_dimids", group_id, 0)):
            name = join_path(group, nc.query_name("nc_inq_dimname", group_id, dimension_id))
            length = nc.query_size("nc_inq_dimlen", group_id, dimension_id)
            self._dimensions[dimension_id] = name, length
            self._schema.dimensions[name] = {
                "index": index,
                "is_unlimited": dimension_id in unlimited_ids,
                "unused_length": length,
            }

    def _read_user_types(self, group: str, group_id: int) -> list[UserType]:
        user_types = []
        for type_id in nc.query_ids("nc_inq_typeids", group_id):
            name, user_type = _read_user_type(group, group_id, type_id)
            if user_type is None:
                self._unsupported_type_names[type_id] = name
            else:
                self._user_types[type_id] = user_type
                user_types.append(user_type)
        return user_types

    def _get_dtype(self, subject: str, type_id: int) -> np.dtype[Any]:
        if type_id in self._user_types:
            return np.dtype(self._user_types[type_id]["dtype"])
        if type_id not in nc.ATOMIC_DTYPES:
            raise InvalidArgumentError(
                f"{subject} has the compound, variable-length or opaque type "
                f"{self._unsupported_type_names.get(type_id, type_id)!r}, which cannot be stored"
            )
        return nc.ATOMIC_DTYPES[type_id]

    def _read_group(self, group: str, group_id: int) -> None:
        attributes, layouts = self._read_attributes(group, (group_id, nc.NC_GLOBAL))
        if self._hdf5_file is not None:
            hdf5.check_group(self._hdf5_file, group, _list_member_names(group_id))
            attributes |= hdf5.read_hidden_group_attributes(self._hdf5_file, group, attributes)
        if group not in self._schema.groups:
            del attributes[nc.KEY_VALUE_ATTRIBUTE]
            pairs = _list_pairs(_open_key_value_columns(group, group_id), self._slab_bytes)
            self._schema.key_value_objects[group] = KeyValueObject(pairs, attributes)
            return
        self._schema.groups[group]["attributes"] = layouts
        for name, value in attributes.items():
            path = join_path(group, name)
            if path in self._schema.attributes:  # HDF5 allows "/" in an attribute's name.
                raise InvalidArgumentError(f"two attributes have the path {path!r}")
            self._schema.attributes[path] = value
        for variable_id in nc.query_ids("nc_inq_varids", group_id):
            name = join_path(group, nc.query_name("nc_inq_varname", group_id, variable_id))
            self._schema.variables[name] = self._read_variable(name, (group_id, variable_id))

    def _read_variable(self, name: str, ids: tuple[int, int]) -> Variable:
        dimension_ids = _query_dimension_ids(ids)
        if not self._dimensions.keys() >= set(dimension_ids):
            raise InvalidArgumentError(
                f"variable {name!r} has an axis without a dimension scale in its group or a parent"
            )
        dimensions = [self._dimensions[item] for item in dimension_ids]
        for dimension, _ in dimensions:
            self._schema.dimensions[dimension].pop("unused_length", None)
        shape = tuple(length for _, length in dimensions)
        attributes, attribute_layouts = self._read_attributes(name, ids)
        layout: VariableLayout = {"index": ids[1], "attributes": attribute_layouts}
        if self._file_format in nc.HDF5_FORMATS:
            layout["storage"] = _read_storage(ids, len(shape))

        type_id = nc.query_int("nc_inq_vartype", *ids)
        if (
            "_FillValue" in attributes
            and nc.query_int("nc_inq_atttype", *ids, "_FillValue") != type_id
        ):
            attribute_layouts["_FillValue"]["has_other_type"] = True
        if type_id in self._user_types:
            layout["user_type"] = self._user_types[type_id]
        is_string = type_id == nc.NC_STRING
        dtype = np.dtype("S") if is_string else self._get_dtype(f"variable {name!r}", type_id)
        data = _VariableData(name, ids, shape, dtype, is_string)
        if self._hdf5_file is not None:
            with nc.translate_errors(f"cannot read variable {name!r}"):
                attributes |= hdf5.read_hidden_variable_attributes(
                    self._hdf5_file, name, attributes
                )
                data.fill_value = _read_fill_value(data, attributes.get("_FillValue"))
                stored_shape = hdf5.query_stored_shape(self._hdf5_file, name)
                if np.greater(stored_shape, shape).any():
                    raise InvalidArgumentError(
                        f"variable {name!r} has the shape {stored_shape}, "
                        f"but its dimension scales have the lengths {shape}"
                    )
                if any(self._schema.dimensions[item]["is_unlimited"] for item, _ in dimensions[1:]):
                    data.stored_shape = stored_shape
                if is_string:
                    hdf5.check_variable_strings(self._hdf5_file, name, self._slab_bytes)
        if is_string:
            layout["is_string"] = True
            attributes.setdefault("_Encoding", "utf-8")
            fill_value = attributes.get("_FillValue", b"")
            # xarray would decode the last dimension of an array of width 1 as characters.
            width = max(2, len(fill_value.encode() if isinstance(fill_value, str) else fill_value))
            for slab in list_slabs(shape, _STRING_BYTES, self._slab_bytes):
                width = max(width, data[slab].itemsize)
            data.dtype = np.dtype(f"S{width}")
        variable = Variable(tuple(item for item, _ in dimensions), data, attributes, layout)
        for key in attributes.keys() & MISSING_VALUE_ATTRIBUTES:
            digest = variable.compute_rounding_digest(key, self._slab_bytes)
            attribute_layouts[key]["rounding_digest"] = digest
        return variable

    def _read_attributes(
        self, owner_name: str, ids: tuple[int, int]
    ) -> tuple[dict[str, Any], dict[str, AttributeLayout]]:
        attributes, layouts = {}, {}
        for name in _list_attribute_names(ids):
            attributes[name], layouts[name] = self._read_attribute(owner_name, ids, name)
        return attributes, layouts

    def _read_attribute(
        self, owner_name: str, ids: tuple[int, int], name: str
    ) -> tuple[Any, AttributeLayout]:
        type_id = nc.query_int("nc_inq_atttype", *ids, name)
        length = nc.query_size("nc_inq_attlen", *ids, name)
        if type_id == nc.NC_STRING:
            strings = nc.query_strings("nc_get_att", length, *ids, name)
            if length == 1:
                return decode_text(strings[0]), {"is_string": True}
            return [decode_key(string) for string in strings], {"is_string": True}
        values = np.empty(length, self._get_dtype(describe_attribute(owner_name, name), type_id))
        nc.call("nc_get_att", *ids, name, values)
        layout: AttributeLayout = {}
        if type_id == nc.NC_CHAR:
            text = values.tobytes().rstrip(b"\0")
            if len(text) < length:
                layout["trailing_nul_count"] = length - len(text)
            return text if name == "_FillValue" else decode_text(text), layout
        if type_id in self._user_types:
            layout["user_type"] = self._user_types[type_id]
        return values[0] if length == 1 else values, layout


def _list_groups(group: str, group_id: int) -> Iterator[tuple[str, int]]:
    yield group, group_id
    for child_id in nc.query_ids("nc_inq_grps", group_id):
        child = join_path(group, nc.query_name("nc_inq_grpname", child_id))
        yield from _list_groups(child, child_id)


def _list_member_names(group_id: int) -> set[str]:
    """Returns the names of the group's variables, dimensions, subgroups and types."""
    names = {
        nc.query_name("nc_inq_grpname", item) for item in nc.query_ids("nc_inq_grps", group_id)
    }
    for variable_id in nc.query_ids("nc_inq_varids", group_id):
        names.add(nc.query_name("nc_inq_varname", group_id, variable_id))
    for dimension_id in nc.query_ids("nc_inq_dimids", group_id, 0):
        names.add(nc.query_name("nc_inq_dimname", group_id, dimension_id))
    for type_id in nc.query_ids("nc_inq_typeids", group_id):
        names.add(_read_user_type("", group_id, type_id)[0])
    return names


def _list_attribute_names(ids: tuple[int, int]) -> list[str]:
    count = nc.query_int("nc_inq_varnatts", *ids)
    return [nc.query_name("nc_inq_attname", *ids, index) for index in range(count)]


def _query_dimension_ids(ids: tuple[int, int]) -> list[int]:
    dimension_ids = (ctypes.c_int * nc.query_int("nc_inq_varndims", *ids))()
    nc.call("nc_inq_vardimid", *ids, dimension_ids)
    return list(dimension_ids)


def _read_user_type(group: str, group_id: int, type_id: int) -> tuple[str, UserType | None]:
    """Returns the type's name, and its definition if the store can represent its values."""
    ids, buffer = (group_id, type_id), nc.create_name_buffer()
    base_id, type_class, count = (
        np.zeros((), np.intc),
        np.zeros((), np.intc),
        np.zeros((), np.uintp),
    )
    nc.call("nc_inq_user_type", *ids, buffer, None, base_id, count, type_class)
    name = join_path(group, buffer.value.decode())
    if type_class == nc.NC_ENUM:
        members, value = {}, np.zeros((), nc.ATOMIC_DTYPES[int(base_id)])
        for index in range(count):
            nc.call("nc_inq_enum_member", *ids, index, buffer, value)
            members[buffer.value.decode()] = int(value)
        return name, {"name": name, "dtype": value.dtype.name, "members": members}
    if type_class == nc.NC_COMPOUND:
        fields = [
            (
                nc.query_name("nc_inq_compound_fieldname", *ids, index),
                nc.ATOMIC_DTYPES.get(nc.query_int("nc_inq_compound_fieldtype", *ids, index), ""),
            )
            for index in range(count)
        ]
        for dtype, field_dtype in ("complex64", "f4"), ("complex128", "f8"):
            # A larger type has padding, or arrays as fields.
            has_size = nc.query_size("nc_inq_compound_size", *ids) == np.dtype(dtype).itemsize
            if has_size and fields == [(field, field_dtype) for field in nc.COMPLEX_FIELD_NAMES]:
                return name, {"name": name, "dtype": dtype}
    return name, None


def _read_storage(ids: tuple[int, int], dimension_count: int) -> StorageLayout:
    storage_type, has_shuffle, level, has_no_fill = (np.zeros((), np.intc) for _ in range(4))
    chunk_shape = nc.create_size_array([0] * dimension_count)
    nc.call("nc_inq_var_chunking", *ids, storage_type, chunk_shape)
    nc.call("nc_inq_var_deflate", *ids, has_shuffle, None, level)
    nc.call("nc_inq_var_fill", *ids, has_no_fill, None)
    return {
        "chunk_shape": chunk_shape.tolist() if storage_type == nc.NC_CHUNKED else [],
        "is_compact": bool(storage_type == nc.NC_COMPACT),
        "deflate_level": int(level),
        "has_shuffle": bool(has_shuffle),
        "has_checksum": bool(nc.query_int("nc_inq_var_fletcher32", *ids)),
        "is_big_endian": nc.query_int("nc_inq_var_endian", *ids) == nc.NC_ENDIAN_BIG,
        "has_no_fill": bool(has_no_fill),
    }


def _read_fill_value(data: _VariableData, attribute: Any) -> NDArray[Any]:
    """Returns the variable's valid _FillValue `attribute`, or else the library's fill value."""
    if data.is_string:
        text = attribute.encode() if isinstance(attribute, str) else attribute
        return np.array(text if isinstance(text, bytes) else b"")
    value = np.asarray(attribute)
    if value.shape == () and value.dtype == data.dtype:
        return value
    # Without fill mode, the library returns no value.
    value = np.array(nc.get_default_fill_value(data.dtype), data.dtype)
    nc.call("nc_inq_var_fill", *data.ids, None, value)
    return value


def _is_key_value_group(group_id: int) -> bool:
    return nc.KEY_VALUE_ATTRIBUTE in _list_attribute_names((group_id, nc.NC_GLOBAL))


def _open_key_value_columns(group: str, group_id: int) -> dict[str, _VariableData]:
    columns = {}
    for variable_id in nc.query_ids("nc_inq_varids", group_id):
        ids = group_id, variable_id
        name = nc.query_name("nc_inq_varname", *ids)
        shape = [nc.query_size("nc_inq_dimlen", group_id, i) for i in _query_dimension_ids(ids)]
        dtype = nc.ATOMIC_DTYPES.get(nc.query_int("nc_inq_vartype", *ids), np.dtype("V"))
        columns[name] = _VariableData(join_path(group, name), ids, tuple(shape), dtype, False)
    dtypes = {name: len(column.shape) == 1 and column.dtype for name, column in columns.items()}
    if not group or dtypes != nc.KEY_VALUE_DTYPES:
        raise InvalidArgumentError(
            f"group '/{group}' has the attribute {nc.KEY_VALUE_ATTRIBUTE}; expected a subgroup "
            f"with the one-dimensional variables {nc.KEY_VALUE_DTYPES}"
        )
    return columns


def _list_pairs(columns: dict[str, _VariableData], slab_bytes: int) -> Iterator[tuple[str, bytes]]:
    def list_items(data: _VariableData, lengths: _VariableData) -> Iterator[bytes]:
        offset = 0
        for slab in list_slabs(lengths.shape, lengths.dtype.itemsize, slab_bytes):
            for length in map(int, lengths[slab]):
                yield data[(slice(offset, offset + length),)].tobytes() if length else b""
                offset += length

    keys = map(decode_key, list_items(columns["keys"], columns["key_lengths"]))
    return zip(keys, list_items(columns["values"], columns["value_lengths"]), strict=True)
