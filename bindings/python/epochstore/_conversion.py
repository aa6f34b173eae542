"""Conversions between Python values and the plain types of the extension module."""

import operator
from collections.abc import Iterable
from typing import Any, SupportsIndex, TypeAlias

import numpy as np
from numpy.typing import DTypeLike

from .errors import InvalidArgumentError

ShapeLike: TypeAlias = SupportsIndex | Iterable[SupportsIndex]

# The values of epochstore::DataType; 0 marks a text attribute.
_TEXT = 0
_BYTES = 15
_DTYPES: dict[int, np.dtype[Any]] = dict(
    enumerate(
        map(
            np.dtype,
            ("i1", "i2", "i4", "i8", "u1", "u2", "u4", "u8", "f2", "f4", "f8", "c8", "c16", "?"),
        ),
        start=1,
    )
)
_DATA_TYPES = {dtype: data_type for data_type, dtype in _DTYPES.items()}


def encode_dtype(dtype_like: DTypeLike) -> tuple[int, np.dtype[Any]]:
    """Returns the DataType value and the dtype in native byte order."""
    dtype = np.dtype(dtype_like)
    if dtype.kind == "S":
        return _BYTES, dtype
    if dtype.kind in "biufc" and (native_dtype := dtype.newbyteorder("=")) in _DATA_TYPES:
        return _DATA_TYPES[native_dtype], native_dtype
    raise InvalidArgumentError(
        f"dtype {dtype} is not supported; expected an integer, float, complex, bool or bytes dtype"
    )


def decode_dtype(data_type: int, element_bytes: int) -> np.dtype[Any]:
    return np.dtype(f"S{element_bytes}") if data_type == _BYTES else _DTYPES[data_type]


def check_unsigned(name: str, value: SupportsIndex, bit_count: int = 64) -> int:
    number = operator.index(value)
    if not 0 <= number < 1 << bit_count:
        raise InvalidArgumentError(f"{name} is {number}; expected 0 to 2**{bit_count} - 1")
    return number


def check_optional_unsigned(
    name: str, value: SupportsIndex | None, bit_count: int = 64
) -> int | None:
    return None if value is None else check_unsigned(name, value, bit_count)


def encode_shape(name: str, shape: ShapeLike) -> list[int]:
    lengths = shape if isinstance(shape, Iterable) else (shape,)
    return [check_unsigned(f"{name}[{axis}]", length) for axis, length in enumerate(lengths)]


def encode_key(key: str) -> bytes:
    """Keys that other languages wrote need not be UTF-8; surrogate escapes represent those."""
    if not isinstance(key, str):
        raise TypeError(f"key has type {type(key).__name__}; expected str")
    return key.encode(errors="surrogateescape")


def encode_keys(keys: Iterable[str]) -> list[bytes]:
    if isinstance(keys, str):
        raise TypeError(f"keys is the string {keys!r}; expected an iterable of strings")
    return [encode_key(key) for key in keys]


def decode_key(key: bytes) -> str:
    return key.decode(errors="surrogateescape")


def encode_attribute(name: str, value: object) -> tuple[int, bool, bytes]:
    """Returns (data_type, is_scalar, data). A list of strings is stored NUL-terminated."""
    if isinstance(value, str):
        return _TEXT, True, value.encode()
    if isinstance(value, bytes):
        return _BYTES, True, bytes(value)
    array = np.asarray(value)
    if array.ndim <= 1 and array.dtype.kind in "biufc":
        data_type, dtype = encode_dtype(array.dtype)
        return data_type, array.ndim == 0, array.astype(dtype).tobytes()
    if array.ndim == 1 and isinstance(value, Iterable):
        strings = list(value)
        if all(isinstance(string, str) and "\0" not in string for string in strings):
            return _BYTES, False, "".join(f"{string}\0" for string in strings).encode()
    raise InvalidArgumentError(
        f"attribute {name!r} has the value {value!r}; expected str, bytes, a number, or a "
        "one-dimensional sequence of numbers or of strings without NUL"
    )


def decode_attribute(data_type: int, is_scalar: bool, data: bytes) -> Any:
    if data_type == _TEXT:
        return decode_key(data)
    if data_type == _BYTES:
        return data if is_scalar else decode_key(data).split("\0")[:-1]
    array = np.frombuffer(data, _DTYPES[data_type])
    return array[0] if is_scalar else array.copy()
