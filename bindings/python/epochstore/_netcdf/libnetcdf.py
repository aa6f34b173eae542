"""Calls the NetCDF C library that the netCDF4 package has loaded.

The package's own classes cannot reproduce a file: they hide the type of text attributes, drop NUL
and non-UTF-8 bytes from them, resolve dimensions by name, and skip variables of unknown types.
"""

import contextlib
import ctypes
import os
from collections.abc import Iterable, Iterator
from typing import Any

import netCDF4
import numpy as np
from numpy.typing import NDArray
from xarray.backends.netCDF4_ import NETCDF4_PYTHON_LOCK

from .._schema.model import Slab
from ..errors import InvalidArgumentError, IoError

# The constants of netcdf.h.
NC_GLOBAL = -1
NC_CHAR, NC_STRING, NC_ENUM, NC_COMPOUND = 2, 12, 15, 16
NC_CHUNKED, NC_COMPACT = 0, 2
NC_ENDIAN_BIG = 2
NC_NOFILL = 0x100
NC_MAX_NAME = 256
NC_FORMAT_NETCDF4, NC_FORMAT_NETCDF4_CLASSIC = 3, 4
_NC_EHDFERR = -101

HDF5_FORMATS = (NC_FORMAT_NETCDF4, NC_FORMAT_NETCDF4_CLASSIC)
ATOMIC_DTYPES: dict[int, np.dtype[Any]] = dict(
    enumerate(map(np.dtype, "i1 S1 i2 i4 f4 f8 u1 u2 u4 i8 u8".split()), start=1)  # noqa: SIM905
)
# The HDF5 name of a variable starts with this if a dimension that it does not define has its name.
NON_COORDINATE_PREFIX = "_nc4_non_coord_"
# The fields of a complex number, as h5py and xarray name them.
COMPLEX_FIELD_NAMES = ("r", "i")

# A key-value object is a group with this attribute. Its variables `keys` and `values` hold the
# concatenated bytes, and `key_lengths` and `value_lengths` the length of each.
KEY_VALUE_ATTRIBUTE = "_epochstore_key_value"
KEY_VALUE_DTYPES = {"keys": "u1", "values": "u1", "key_lengths": "u4", "value_lengths": "u4"}

# Symbol lookup in a shared object includes its dependencies.
_library = ctypes.CDLL(netCDF4._netCDF4.__file__)  # type: ignore[attr-defined]
_library.nc_strerror.restype = ctypes.c_char_p


class _LibraryError(Exception):
    """The argument is an errno value if positive, and otherwise an NC_E* value."""


@contextlib.contextmanager
def translate_errors(context: str) -> Iterator[None]:
    """Turns a failure of call() into a public exception whose message starts with `context`."""
    try:
        yield
    except _LibraryError as error:
        (status,) = error.args
        message = f"{context}: {_library.nc_strerror(status).decode()}"
        if status > 0:
            raise OSError(status, message) from None
        raise (IoError if status == _NC_EHDFERR else InvalidArgumentError)(message) from None


def call(function: str, *arguments: Any) -> None:
    """Passes an int as a C int, a str as UTF-8, and a C-contiguous array as a pointer."""
    converted = [_convert_argument(argument) for argument in arguments]
    with NETCDF4_PYTHON_LOCK:  # The library is not thread-safe, and xarray uses it too.
        status = getattr(_library, function)(*converted)
    if status != 0:
        raise _LibraryError(status)


def create_file(path: str, file_format: int) -> int:
    """Returns the id of a new file. `file_format` is an NC_FORMAT_* value."""
    # No mode of nc_create() selects the classic format: 0 means the process's default format, which
    # the netCDF4 package changes with each file that it creates.
    file_id, previous_format = ctypes.c_int(), ctypes.c_int()
    with NETCDF4_PYTHON_LOCK:
        status = _library.nc_set_default_format(file_format, ctypes.byref(previous_format))
        if status == 0:
            status = _library.nc_create(os.fsencode(path), 0, ctypes.byref(file_id))
            _library.nc_set_default_format(previous_format, None)
    if status != 0:
        raise _LibraryError(status)
    return file_id.value


def call_hdf5(function: str, *arguments: Any, result_type: Any = ctypes.c_int) -> int:
    """Like call(), for a function of the HDF5 library. Returns its result."""
    converted = [_convert_argument(argument) for argument in arguments]
    hdf5_function = _library[function]
    hdf5_function.restype = result_type
    with NETCDF4_PYTHON_LOCK:
        result: int = hdf5_function(*converted)
    if result < 0:
        raise _LibraryError(_NC_EHDFERR)
    return result


def _convert_argument(argument: Any) -> Any:
    if isinstance(argument, np.ndarray):
        assert argument.flags.c_contiguous, f"strides {argument.strides} are not C-contiguous"
        return ctypes.c_void_p(argument.ctypes.data)
    return argument.encode() if isinstance(argument, str) else argument


# The last parameters of the functions below receive the result.


def query_int(function: str, *arguments: Any) -> int:
    result = ctypes.c_int()
    call(function, *arguments, ctypes.byref(result))
    return result.value


def query_size(function: str, *arguments: Any) -> int:
    result = ctypes.c_size_t()
    call(function, *arguments, ctypes.byref(result))
    return result.value


def query_name(function: str, *arguments: Any) -> str:
    result = create_name_buffer()
    call(function, *arguments, result)
    return result.value.decode()


def query_ids(function: str, group_id: int, *trailing_arguments: Any) -> list[int]:
    """For the functions with the parameters (group_id, count, ids, ...)."""
    count = ctypes.c_int()
    call(function, group_id, ctypes.byref(count), None, *trailing_arguments)
    ids = (ctypes.c_int * count.value)()
    call(function, group_id, ctypes.byref(count), ids, *trailing_arguments)
    return list(ids)


def query_strings(function: str, count: int, *arguments: Any) -> list[bytes]:
    pointers = (ctypes.c_char_p * count)()
    call(function, *arguments, pointers)
    strings = [string or b"" for string in pointers]
    call("nc_free_string", ctypes.c_size_t(count), pointers)
    return strings


def get_default_fill_value(dtype: np.dtype[Any]) -> Any:
    return netCDF4.default_fillvals.get(dtype.str[1:], 0)


def create_name_buffer() -> "ctypes.Array[ctypes.c_char]":
    return ctypes.create_string_buffer(NC_MAX_NAME + 1)


def create_size_array(sizes: Iterable[int]) -> NDArray[np.uintp]:
    return np.array(list(sizes), np.uintp)


def encode_slab(slab: Slab) -> tuple[NDArray[np.uintp], NDArray[np.uintp]]:
    """Returns the arguments `start` and `count`."""
    starts = create_size_array(item.start for item in slab)
    return starts, create_size_array(item.stop - item.start for item in slab)
