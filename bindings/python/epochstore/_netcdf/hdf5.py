"""Queries what the NetCDF API hides or misreports about the HDF5 objects of a NetCDF-4 file."""

import contextlib
import ctypes
import math
from collections.abc import Callable, Collection, Iterator, Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from .._conversion import decode_text, describe_attribute
from .._schema.model import join_path, list_slabs
from ..errors import ConflictError, InvalidArgumentError
from . import libnetcdf as nc

Handle = ctypes.c_int64
_DEFAULTS = Handle(0)
_MAX_DIMENSION_COUNT = 32
# The constants of hdf5.h.
_H5T_INTEGER, _H5T_FLOAT, _H5T_STRING = 0, 1, 3
_H5D_VIRTUAL = 3
_H5F_ACC_RDWR = 1
_H5I_GROUP, _H5I_DATASET = 2, 5
_H5T_STR_NULLPAD = 1
_H5S_SELECT_SET = 0
_H5_INDEX_NAME, _H5_ITER_NATIVE = 0, 2
_NUMBER_SIZES = {_H5T_INTEGER: [1, 2, 4, 8], _H5T_FLOAT: [4, 8]}
_DIMENSION_SCALE_ATTRIBUTES = ("DIMENSION_LIST", "REFERENCE_LIST")
# The library hides these on every object, but they are its own only on a dimension scale.
AMBIGUOUS_ATTRIBUTES = ("CLASS", "NAME")
DIMENSION_SCALE_CLASS = "DIMENSION_SCALE"


@contextlib.contextmanager
def _open_handle(function: str, close_function: str, *arguments: Any) -> Iterator[Handle]:
    handle = Handle(nc.call_hdf5(function, *arguments, result_type=Handle))
    try:
        yield handle
    finally:
        nc.call_hdf5(close_function, handle)


def open_file(path: bytes) -> contextlib.AbstractContextManager[Handle]:
    return _open_handle("H5Fopen", "H5Fclose", path, 0, _DEFAULTS)


def _open_group(file: Handle, group: str) -> contextlib.AbstractContextManager[Handle]:
    return _open_handle("H5Gopen2", "H5Gclose", file, f"/{group}", _DEFAULTS)


def _open_dataset(file: Handle, name: str) -> contextlib.AbstractContextManager[Handle]:
    group, _, base_name = name.rpartition("/")
    prefixed_name = f"{group}/{nc.NON_COORDINATE_PREFIX}{base_name}"
    if nc.call_hdf5("H5Lexists", file, prefixed_name, _DEFAULTS):
        name = prefixed_name
    return _open_handle("H5Dopen2", "H5Dclose", file, name, _DEFAULTS)


def query_stored_shape(file: Handle, variable_name: str) -> tuple[int, ...]:
    with _open_dataset(file, variable_name) as dataset:
        return _query_shape("H5Dget_space", dataset)


def check_dimension_scales(path: bytes) -> None:
    """Call it before nc_open(), which crashes on a scalar dimension scale."""

    def check_dataset(name: str, dataset: Handle) -> None:
        if not _query_shape("H5Dget_space", dataset) and _is_dimension_scale(dataset):
            raise InvalidArgumentError(f"variable {name!r} is a dimension scale without a length")

    def check_members(group: str, _: Handle) -> None:
        _visit_members(file, group, _H5I_DATASET, check_dataset)
        _visit_members(file, group, _H5I_GROUP, check_members)

    if nc.call_hdf5("H5Fis_hdf5", path):
        with open_file(path) as file:
            check_members("", file)


def check_number_types(file: Handle, group: str) -> None:
    """Call it before any query about a variable of `group`.

    The library takes other numbers, such as float16, for the pointers of NC_STRING, and frees them.
    """

    def check_dataset(name: str, dataset: Handle) -> None:
        type_class, size = _query_type("H5Dget_type", dataset)
        if size not in _NUMBER_SIZES.get(type_class, [size]):
            raise _make_type_error(f"variable {name!r}")

    _visit_members(file, group, _H5I_DATASET, check_dataset)


def check_no_virtual_dataset(file: Handle, group: str) -> None:
    """In a copy of its file, such a dataset reads as fill values, since its sources are absent."""

    def check_dataset(name: str, dataset: Handle) -> None:
        with _open_handle("H5Dget_create_plist", "H5Pclose", dataset) as properties:
            if nc.call_hdf5("H5Pget_layout", properties) == _H5D_VIRTUAL:
                raise ConflictError(
                    f"variable {name!r} is a virtual dataset of a file that this process has open; "
                    "close the file before the import"
                )

    _visit_members(file, group, _H5I_DATASET, check_dataset)


def _visit_members(
    file: Handle, group: str, object_type: int, visit: Callable[[str, Handle], None]
) -> None:
    with _open_group(file, group) as handle:
        for name in _list_member_names(handle):
            with _open_handle("H5Oopen", "H5Oclose", handle, name, _DEFAULTS) as member:
                if nc.call_hdf5("H5Iget_type", member) == object_type:
                    visit(join_path(group, name), member)


def check_group(file: Handle, group: str, member_names: Collection[str]) -> None:
    """Refuses the variables that the library omits because of their types."""
    with _open_group(file, group) as handle:
        for name in _list_member_names(handle):
            if name.removeprefix(nc.NON_COORDINATE_PREFIX) not in member_names:
                raise _make_type_error(f"variable {join_path(group, name)!r}")


def check_variable_strings(file: Handle, name: str, slab_bytes: int) -> None:
    """Refuses the fixed-length strings that the library truncates at a NUL."""
    with (
        _open_dataset(file, name) as dataset,
        _open_handle("H5Dget_type", "H5Tclose", dataset) as data_type,
        _open_handle("H5Dget_space", "H5Sclose", dataset) as space,
    ):
        if not _may_contain_nul(data_type):
            return
        width = nc.call_hdf5("H5Tget_size", data_type)
        for slab in list_slabs(_query_shape("H5Dget_space", dataset), width, slab_bytes):
            start, count = nc.encode_slab(slab)
            if slab:
                nc.call_hdf5(
                    "H5Sselect_hyperslab", space, _H5S_SELECT_SET, start, None, count, None
                )
            strings = np.zeros(count, f"S{width}")
            with _open_handle("H5Screate_simple", "H5Sclose", len(slab), count, None) as target:
                nc.call_hdf5("H5Dread", dataset, data_type, target, space, _DEFAULTS, strings)
            _check_no_nul(f"variable {name!r}", strings)


def read_hidden_variable_attributes(
    file: Handle, name: str, known_attributes: Mapping[str, Any]
) -> dict[str, str | bytes]:
    with _open_dataset(file, name) as dataset:
        return _read_hidden_attributes(dataset, name, known_attributes)


def read_hidden_group_attributes(
    file: Handle, group: str, known_attributes: Mapping[str, Any]
) -> dict[str, str | bytes]:
    with _open_group(file, group) as handle:
        return _read_hidden_attributes(handle, group, known_attributes)


def rename_attribute(
    path: bytes, owner_name: str, is_variable: bool, old_name: str, new_name: str
) -> None:
    """Unlike the library, accepts the AMBIGUOUS_ATTRIBUTES. The file must be closed."""
    with (
        _open_handle("H5Fopen", "H5Fclose", path, _H5F_ACC_RDWR, _DEFAULTS) as file,
        (_open_dataset if is_variable else _open_group)(file, owner_name) as owner,
    ):
        nc.call_hdf5("H5Arename", owner, old_name, new_name)


def _read_hidden_attributes(
    owner: Handle, owner_name: str, known_attributes: Mapping[str, Any]
) -> dict[str, str | bytes]:
    """Also refuses the attributes that the library omits or truncates because of their types."""
    attributes = {}
    for index in range(nc.call_hdf5("H5Aget_num_attrs", owner)):
        name = _query_name("H5Aget_name_by_idx", owner, index)
        subject = describe_attribute(owner_name, name)
        if name in _DIMENSION_SCALE_ATTRIBUTES:
            continue
        with _open_attribute(owner, name) as attribute:
            if isinstance(known_attributes.get(name), list | str | bytes):
                _check_attribute_strings(subject, attribute)
            if name in known_attributes:
                continue
            if name in AMBIGUOUS_ATTRIBUTES and not _is_dimension_scale(owner):
                if (text := _read_text(attribute)) is None:
                    raise InvalidArgumentError(f"{subject} has a reserved name, and is not text")
                attributes[name] = decode_text(text)
            # The library's other hidden attributes have these classes.
            elif _query_type("H5Aget_type", attribute)[0] not in (_H5T_INTEGER, _H5T_STRING):
                raise _make_type_error(subject)
    return attributes


def _open_attribute(owner: Handle, name: str) -> contextlib.AbstractContextManager[Handle]:
    return _open_handle("H5Aopen", "H5Aclose", owner, name, _DEFAULTS)


def _is_dimension_scale(owner: Handle) -> bool:
    if not nc.call_hdf5("H5Aexists", owner, "CLASS"):
        return False
    with _open_attribute(owner, "CLASS") as attribute:
        return _read_text(attribute) == DIMENSION_SCALE_CLASS.encode()


def _read_text(attribute: Handle) -> bytes | None:
    """Returns None unless the attribute is one string."""
    with _open_handle("H5Aget_type", "H5Tclose", attribute) as data_type:
        is_string = nc.call_hdf5("H5Tget_class", data_type) == _H5T_STRING
        if not is_string or math.prod(_query_shape("H5Aget_space", attribute)) != 1:
            return None
        if nc.call_hdf5("H5Tis_variable_str", data_type):
            pointer = ctypes.c_char_p()
            nc.call_hdf5("H5Aread", attribute, data_type, ctypes.byref(pointer))
            text = pointer.value or b""
            nc.call_hdf5("H5free_memory", pointer)
            return text
        text = _read_fixed_strings(attribute, data_type).item()
        return text if _may_contain_nul(data_type) else text.partition(b"\0")[0]


def _read_fixed_strings(attribute: Handle, data_type: Handle) -> NDArray[np.bytes_]:
    width = nc.call_hdf5("H5Tget_size", data_type)
    strings = np.zeros(_query_shape("H5Aget_space", attribute), f"S{width}")
    nc.call_hdf5("H5Aread", attribute, data_type, strings)
    return strings


def _check_attribute_strings(subject: str, attribute: Handle) -> None:
    with _open_handle("H5Aget_type", "H5Tclose", attribute) as data_type:
        # The library reads a scalar as characters, which can be NUL.
        if _may_contain_nul(data_type) and _query_shape("H5Aget_space", attribute):
            _check_no_nul(subject, _read_fixed_strings(attribute, data_type))


def _may_contain_nul(data_type: Handle) -> bool:
    return (
        nc.call_hdf5("H5Tget_class", data_type) == _H5T_STRING
        and not nc.call_hdf5("H5Tis_variable_str", data_type)
        and nc.call_hdf5("H5Tget_strpad", data_type) == _H5T_STR_NULLPAD
    )


def _check_no_nul(subject: str, strings: NDArray[np.bytes_]) -> None:
    if any(b"\0" in string for string in strings.ravel().tolist()):
        raise InvalidArgumentError(f"{subject} has a string with NUL, which NetCDF cannot read")


def _query_shape(function: str, handle: Handle) -> tuple[int, ...]:
    with _open_handle(function, "H5Sclose", handle) as space:
        lengths = (ctypes.c_uint64 * _MAX_DIMENSION_COUNT)()
        dimension_count = nc.call_hdf5("H5Sget_simple_extent_dims", space, lengths, None)
        return tuple(lengths[:dimension_count])


def _query_name(function: str, owner: Handle, index: int) -> str:
    name = nc.create_name_buffer()
    size = ctypes.c_size_t(len(name))
    nc.call_hdf5(
        function,
        owner,
        ".",
        _H5_INDEX_NAME,
        _H5_ITER_NATIVE,
        ctypes.c_uint64(index),
        name,
        size,
        _DEFAULTS,
    )
    return name.value.decode(errors="replace")


def _query_type(function: str, handle: Handle) -> tuple[int, int]:
    """Returns the type's class and size."""
    with _open_handle(function, "H5Tclose", handle) as data_type:
        return nc.call_hdf5("H5Tget_class", data_type), nc.call_hdf5("H5Tget_size", data_type)


def _list_member_names(group: Handle) -> list[str]:
    group_info = (ctypes.c_uint64 * 4)()  # An H5G_info_t, whose second field is `nlinks`.
    nc.call_hdf5("H5Gget_info", group, group_info)
    return [_query_name("H5Lget_name_by_idx", group, index) for index in range(group_info[1])]


def _make_type_error(subject: str) -> InvalidArgumentError:
    return InvalidArgumentError(
        f"{subject} has an HDF5 type that the NetCDF library cannot read, such as float16"
    )
