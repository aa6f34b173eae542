"""Conversions between Python values and the plain types of the extension module."""

import operator
import os
import reprlib
from collections.abc import Iterable
from typing import Any, SupportsIndex, TypeAlias

import numpy as np
from numpy.typing import DTypeLike

from . import _core
from ._casting import NUMERIC_KINDS, create_array
from .errors import InvalidArgumentError, LimitExceededError

ShapeLike: TypeAlias = SupportsIndex | Iterable[SupportsIndex]
FilePath: TypeAlias = str | bytes | os.PathLike[str]

# Attributes whose names start with this hold the layout of datasets, and are not listed in `attrs`.
RESERVED_PREFIX = "_epochstore/"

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


def encode_dtype(subject: str, dtype_like: DTypeLike) -> tuple[int, np.dtype[Any]]:
    """Returns the DataType value and the dtype in native byte order."""
    dtype = np.dtype(dtype_like)
    if dtype.kind == "S":
        return _BYTES, dtype
    if dtype.kind in NUMERIC_KINDS and (native_dtype := dtype.newbyteorder("=")) in _DATA_TYPES:
        return _DATA_TYPES[native_dtype], native_dtype
    raise InvalidArgumentError(
        f"{subject} has dtype {dtype}; expected an integer, float, complex, bool or bytes dtype"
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


def decode_text(text: bytes) -> str | bytes:
    """The store's text attributes are UTF-8; any other text is kept as a bytes attribute."""
    try:
        return text.decode()
    except UnicodeDecodeError:
        return text


def decode_key(key: bytes) -> str:
    return key.decode(errors="surrogateescape")


def check_limit(subject: str, count: int, limit: int, unit: str = "bytes") -> None:
    if count > limit:
        raise LimitExceededError(f"{subject} has {count} {unit}; the limit is {limit}")


def encode_text(subject: str, text: str, errors: str = "strict") -> bytes:
    try:
        return text.encode(errors=errors)
    except UnicodeEncodeError as error:
        raise InvalidArgumentError(f"{subject} is not valid Unicode: {error}") from None


def check_name(subject: str, name: object) -> None:
    """Applies the client library's rule for names, so that a call can fail before any update."""
    if not isinstance(name, str) or not name or "\0" in name:
        raise InvalidArgumentError(f"the name of {subject} must be a non-empty str without NUL")
    subject = f"the name of {subject}"
    check_limit(subject, len(encode_text(subject, name)), _core.MAX_NAME_BYTES)


def check_pair(object_name: str, key: str, value: Any) -> None:
    """Raises the error that putting `key` and `value` into a key-value object would raise."""
    is_plain = type(key) is str and type(value) is bytes and key.isascii()
    if is_plain and len(key) <= _core.MAX_KEY_BYTES and len(value) <= _core.MAX_VALUE_BYTES:
        return
    subject = f"key {reprlib.repr(key)} of object {object_name!r}"
    check_limit(subject, len(encode_key(key)), _core.MAX_KEY_BYTES)
    subject = f"the value of {subject}"
    buffer = value if isinstance(value, np.ndarray) else np.asarray(memoryview(value))
    if np.ma.is_masked(buffer) or buffer.dtype.hasobject or not buffer.flags.c_contiguous:
        raise InvalidArgumentError(
            f"{subject} must be a C-contiguous buffer without masked elements or Python objects"
        )
    check_limit(subject, buffer.nbytes, _core.MAX_VALUE_BYTES)


def describe_attribute(object_name: str, name: object) -> str:
    return f"attribute {name!r} of " + (repr(object_name) if object_name else "the container")


def encode_attribute(object_name: str, name: str, value: object) -> tuple[int, bool, bytes]:
    """Returns (data_type, is_scalar, data). A list of strings is stored NUL-terminated."""
    subject = describe_attribute(object_name, name)
    check_name(subject, name)
    data_type, is_scalar, data = _encode_attribute_value(subject, value)
    check_limit(subject, len(data), _core.MAX_ATTRIBUTE_BYTES)
    return data_type, is_scalar, data


def _encode_attribute_value(subject: str, value: object) -> tuple[int, bool, bytes]:
    if isinstance(value, str):
        return _TEXT, True, encode_text(subject, value)
    if isinstance(value, bytes):
        return _BYTES, True, bytes(value)
    array = create_array(subject, value)
    if array.ndim <= 1 and not np.ma.is_masked(array):
        if array.dtype.kind in NUMERIC_KINDS and array.dtype.newbyteorder("=") in _DATA_TYPES:
            data_type, dtype = encode_dtype(subject, array.dtype)
            return data_type, array.ndim == 0, array.astype(dtype).tobytes()
        if array.ndim == 1 and all(isinstance(item, str) and "\0" not in item for item in array):
            text = "".join(f"{item}\0" for item in array)
            return _BYTES, False, encode_text(subject, text, "surrogateescape")
    raise InvalidArgumentError(
        f"{subject} has the value {reprlib.repr(value)}; expected str, bytes, a number, or a "
        "one-dimensional sequence of strings without NUL or of numbers that one dtype represents"
    )


def decode_attribute(data_type: int, is_scalar: bool, data: bytes) -> Any:
    if data_type == _TEXT:
        return decode_key(data)
    if data_type == _BYTES:
        return data if is_scalar else decode_key(data).split("\0")[:-1]
    array = np.frombuffer(data, _DTYPES[data_type])
    return array[0] if is_scalar else array.copy()


def encode_paths(paths: FilePath | Iterable[FilePath]) -> list[bytes]:
    if isinstance(paths, str | bytes | os.PathLike):
        return [os.fsencode(paths)]
    return [os.fsencode(path) for path in paths]
