"""Queries what the NetCDF API hides or misreports about the HDF5 objects of a NetCDF-4 file."""

import contextlib
import ctypes
from collections.abc import Collection, Iterator
from typing import Any

from . import _libnetcdf as nc
from ._conversion import describe_attribute
from ._schema import join_path
from .errors import InvalidArgumentError

Handle = ctypes.c_int64
_DEFAULTS = Handle(0)
_MAX_DIMENSION_COUNT = 32
# The constants of H5Tpublic.h.
_H5T_INTEGER, _H5T_STRING = 0, 3
_DIMENSION_SCALE_ATTRIBUTES = ("DIMENSION_LIST", "REFERENCE_LIST")


@contextlib.contextmanager
def _open_handle(function: str, close_function: str, *arguments: Any) -> Iterator[Handle]:
    handle = Handle(nc.call_hdf5(function, *arguments, result_type=Handle))
    try:
        yield handle
    finally:
        nc.call_hdf5(close_function, handle)


def open_file(path: bytes) -> contextlib.AbstractContextManager[Handle]:
    return _open_handle("H5Fopen", "H5Fclose", path, 0, _DEFAULTS)


def _open_dataset(file: Handle, name: str) -> contextlib.AbstractContextManager[Handle]:
    group, _, base_name = name.rpartition("/")
    prefixed_name = f"{group}/{nc.NON_COORDINATE_PREFIX}{base_name}"
    if nc.call_hdf5("H5Lexists", file, prefixed_name, _DEFAULTS):
        name = prefixed_name
    return _open_handle("H5Dopen2", "H5Dclose", file, name, _DEFAULTS)


def query_stored_shape(file: Handle, variable_name: str) -> tuple[int, ...]:
    with (
        _open_dataset(file, variable_name) as dataset,
        _open_handle("H5Dget_space", "H5Sclose", dataset) as space,
    ):
        lengths = (ctypes.c_uint64 * _MAX_DIMENSION_COUNT)()
        dimension_count = nc.call_hdf5("H5Sget_simple_extent_dims", space, lengths, None)
        return tuple(lengths[:dimension_count])


def check_variable(
    file: Handle, name: str, is_string: bool, attribute_names: Collection[str]
) -> None:
    """The library reports unknown numeric types, such as float16, as NC_STRING."""
    with _open_dataset(file, name) as dataset:
        if is_string and _query_type_class("H5Dget_type", dataset) != _H5T_STRING:
            raise _make_type_error(f"variable {name!r}")
        _check_attributes(dataset, name, attribute_names)


def check_group(
    file: Handle, group: str, member_names: Collection[str], attribute_names: Collection[str]
) -> None:
    """Refuses the variables and attributes that the library omits because of their types."""
    with _open_handle("H5Gopen2", "H5Gclose", file, f"/{group}", _DEFAULTS) as handle:
        _check_attributes(handle, group, attribute_names)
        group_info = (ctypes.c_uint64 * 4)()  # An H5G_info_t, whose second field is `nlinks`.
        nc.call_hdf5("H5Gget_info", handle, group_info)
        if group_info[1] <= len(member_names):
            return
        for index in range(group_info[1]):
            name = _query_name("H5Lget_name_by_idx", handle, index)
            if name.removeprefix(nc.NON_COORDINATE_PREFIX) not in member_names:
                raise _make_type_error(f"variable {join_path(group, name)!r}")


def _check_attributes(owner: Handle, owner_name: str, known_names: Collection[str]) -> None:
    for index in range(nc.call_hdf5("H5Aget_num_attrs", owner)):
        name = _query_name("H5Aget_name_by_idx", owner, index)
        if name in known_names or name in _DIMENSION_SCALE_ATTRIBUTES:
            continue
        with _open_handle("H5Aopen", "H5Aclose", owner, name, _DEFAULTS) as attribute:
            # The library's other hidden attributes have these classes.
            if _query_type_class("H5Aget_type", attribute) not in (_H5T_INTEGER, _H5T_STRING):
                raise _make_type_error(describe_attribute(owner_name, name))


def _query_name(function: str, owner: Handle, index: int) -> str:
    name = nc.create_name_buffer()
    size = ctypes.c_size_t(len(name))
    nc.call_hdf5(function, owner, ".", 0, 0, ctypes.c_uint64(index), name, size, _DEFAULTS)
    return name.value.decode(errors="replace")


def _query_type_class(function: str, handle: Handle) -> int:
    with _open_handle(function, "H5Tclose", handle) as data_type:
        return nc.call_hdf5("H5Tget_class", data_type)


def _make_type_error(subject: str) -> InvalidArgumentError:
    return InvalidArgumentError(
        f"{subject} has an HDF5 type that the NetCDF library cannot read, such as float16"
    )
