"""Queries what the NetCDF API hides or misreports about the HDF5 objects of a NetCDF-4 file."""

import contextlib
import ctypes
from collections.abc import Callable, Collection, Iterator
from typing import Any

from . import _libnetcdf as nc
from ._conversion import describe_attribute
from ._schema import join_path
from .errors import ConflictError, InvalidArgumentError

Handle = ctypes.c_int64
_DEFAULTS = Handle(0)
_MAX_DIMENSION_COUNT = 32
# The constants of hdf5.h.
_H5T_INTEGER, _H5T_FLOAT, _H5T_STRING = 0, 1, 3
_H5D_VIRTUAL = 3
_H5I_DATASET = 5
_H5_INDEX_NAME, _H5_ITER_NATIVE = 0, 2
_NUMBER_SIZES = {_H5T_INTEGER: [1, 2, 4, 8], _H5T_FLOAT: [4, 8]}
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


def _open_group(file: Handle, group: str) -> contextlib.AbstractContextManager[Handle]:
    return _open_handle("H5Gopen2", "H5Gclose", file, f"/{group}", _DEFAULTS)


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


def check_number_types(file: Handle, group: str) -> None:
    """Call it before any query about a variable of `group`.

    The library takes other numbers, such as float16, for the pointers of NC_STRING, and frees them.
    """

    def check_dataset(name: str, dataset: Handle) -> None:
        type_class, size = _query_type("H5Dget_type", dataset)
        if size not in _NUMBER_SIZES.get(type_class, [size]):
            raise _make_type_error(f"variable {name!r}")

    _visit_datasets(file, group, check_dataset)


def check_no_virtual_dataset(file: Handle, group: str) -> None:
    """In a copy of its file, such a dataset reads as fill values, since its sources are absent."""

    def check_dataset(name: str, dataset: Handle) -> None:
        with _open_handle("H5Dget_create_plist", "H5Pclose", dataset) as properties:
            if nc.call_hdf5("H5Pget_layout", properties) == _H5D_VIRTUAL:
                raise ConflictError(
                    f"variable {name!r} is a virtual dataset of a file that this process has open; "
                    "close the file before the import"
                )

    _visit_datasets(file, group, check_dataset)


def _visit_datasets(file: Handle, group: str, visit: Callable[[str, Handle], None]) -> None:
    with _open_group(file, group) as handle:
        for name in _list_member_names(handle):
            with _open_handle("H5Oopen", "H5Oclose", handle, name, _DEFAULTS) as member:
                if nc.call_hdf5("H5Iget_type", member) == _H5I_DATASET:
                    visit(join_path(group, name), member)


def check_variable(file: Handle, name: str, attribute_names: Collection[str]) -> None:
    """Refuses the attributes that the library omits because of their types."""
    with _open_dataset(file, name) as dataset:
        _check_attributes(dataset, name, attribute_names)


def check_group(
    file: Handle, group: str, member_names: Collection[str], attribute_names: Collection[str]
) -> None:
    """Refuses the variables and attributes that the library omits because of their types."""
    with _open_group(file, group) as handle:
        _check_attributes(handle, group, attribute_names)
        for name in _list_member_names(handle):
            if name.removeprefix(nc.NON_COORDINATE_PREFIX) not in member_names:
                raise _make_type_error(f"variable {join_path(group, name)!r}")


def _check_attributes(owner: Handle, owner_name: str, known_names: Collection[str]) -> None:
    for index in range(nc.call_hdf5("H5Aget_num_attrs", owner)):
        name = _query_name("H5Aget_name_by_idx", owner, index)
        if name in known_names or name in _DIMENSION_SCALE_ATTRIBUTES:
            continue
        with _open_handle("H5Aopen", "H5Aclose", owner, name, _DEFAULTS) as attribute:
            # The library's other hidden attributes have these classes.
            if _query_type("H5Aget_type", attribute)[0] not in (_H5T_INTEGER, _H5T_STRING):
                raise _make_type_error(describe_attribute(owner_name, name))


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
