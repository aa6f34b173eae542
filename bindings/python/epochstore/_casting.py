"""Converts values to the dtype of an array, or refuses them.

The only permitted change of a value is the rounding of a floating-point number to a narrower
floating-point dtype.
"""

import array
import numbers
import reprlib
from collections.abc import Callable, Mapping, Sequence
from typing import Any, NoReturn

import numpy as np
from numpy.typing import NDArray

from .errors import InvalidArgumentError

NUMERIC_KINDS = "biufc"
# Every integer of a smaller magnitude is exact in float64.
_FLOAT64_INTEGER_LIMIT = np.float64(2**53)


def is_missing_value_marker(fill_value: Any) -> bool:
    """Returns whether an array's `fill_value` means "missing". The default of 0 is data."""
    return isinstance(fill_value, np.number) and bool(fill_value != 0)


def cast_values(
    subject: str, value: Any, dtype: np.dtype[Any], fill_value: Any = None
) -> NDArray[Any]:
    """Returns `value` as an array of `dtype`, without a copy if it is one.

    Masked elements become `fill_value`. `subject` names the destination in error messages.
    """
    if type(value) is np.ndarray and value.dtype == dtype:
        return value
    values = create_array(subject, value)
    if not isinstance(values, np.ma.MaskedArray):
        return _cast_array(subject, np.asarray(values), dtype)
    is_masked = np.ma.getmask(values)
    if not is_masked.any():
        return _cast_array(subject, values.data, dtype)
    if not is_missing_value_marker(fill_value):
        raise InvalidArgumentError(
            f"{subject} cannot store masked elements, because it has no nonzero numeric "
            "fill_value; pass fill_value to require_array(), or assign values.filled(...)"
        )
    if values.dtype == dtype:
        return np.where(is_masked, np.asarray(fill_value, dtype), values.data)
    result = np.full(values.shape, fill_value, dtype)
    is_valid = ~is_masked
    result[is_valid] = _cast_array(subject, values.data[is_valid], dtype)
    return result


def cast_scalar(subject: str, value: Any, dtype: np.dtype[Any]) -> NDArray[Any]:
    """Like cast_values(), for exactly one element. Returns an array without dimensions."""
    values = cast_values(subject, value, dtype)
    if values.size != 1:
        raise InvalidArgumentError(f"{subject} has {values.size} elements; expected 1")
    return values.reshape(())


def check_exact_masking(
    subject: str, values: NDArray[Any], markers: Sequence[Any], factor: int = 1
) -> None:
    """xarray masks integers in float64, which must neither round a value nor make it a marker.

    Nor may it round the product with an integer scale_factor.
    """
    valid = values[np.isin(values, markers, invert=True)]
    numbers = cast_values(subject, valid, np.dtype("float64"))
    is_marker = np.isin(numbers, np.array(markers, "float64"))
    if is_marker.any():
        raise InvalidArgumentError(
            f"{subject} has dtype float64, in which the value {valid[is_marker][0]} equals its "
            "marker of missing values"
        )
    for value in map(int, valid[np.abs(numbers * factor) >= 2**53] if factor != 1 else ()):
        if float(value * factor) != value * factor:
            raise InvalidArgumentError(
                f"{subject} has the value {value}, whose product with scale_factor {factor} is "
                "rounded in float64"
            )


def check_exact_products(
    subject: str, values: NDArray[Any], packing: Mapping[str, Any], dtype: np.dtype[Any]
) -> None:
    """xarray multiplies by the integer scale_factor of `packing` in `dtype`, which can wrap."""
    kind = {"true": "u", "false": "i"}.get(str(packing.get("_Unsigned")), values.dtype.kind)
    packed = values.view(f"{kind}{values.dtype.itemsize}")
    factor = np.asarray(packing["scale_factor"]).item()
    for value in (int(packed.min()), int(packed.max())) if packed.size else ():
        if not np.iinfo(dtype).min <= value * factor <= np.iinfo(dtype).max:
            raise InvalidArgumentError(
                f"{subject} has the value {value}, whose product with scale_factor {factor} "
                f"exceeds {dtype}"
            )


def create_array(subject: str, value: Any) -> NDArray[Any]:
    """Like numpy.asanyarray(), but keeps the masks and the exact values of a sequence's items.

    The result has dtype object if the common dtype of the items would change one of them.
    """
    if hasattr(value, "__dask_graph__"):
        value = value.compute()  # Dask's __array__() drops the mask.
    if hasattr(type(value), "columns") and hasattr(value, "to_numpy"):  # A pandas DataFrame.
        return _restore_rounded_integers(np.asarray(value), lambda: value.to_numpy(object))
    if not _is_sequence_type(type(value)):
        return np.asanyarray(value)
    try:
        if _may_contain_mask(value):
            items = [create_array(subject, item) for item in value]
            data = create_array(subject, [np.asarray(item) for item in items])
            if not any(isinstance(item, np.ma.MaskedArray) for item in items):
                return data
            return np.ma.MaskedArray(data, [np.ma.getmaskarray(item) for item in items])
        values = np.asarray(value)
    except UnicodeDecodeError:  # The items mix str and bytes.
        return np.asarray(value, object)
    except ValueError as error:
        raise InvalidArgumentError(f"{subject} received an invalid sequence: {error}") from None
    if values.dtype.kind in "SU":
        return np.asarray(value, object)
    return _restore_rounded_integers(values, lambda: np.asarray(value, object))


def _restore_rounded_integers(
    values: NDArray[Any], get_objects: Callable[[], NDArray[Any]]
) -> NDArray[Any]:
    """Returns the original items instead of `values` if their common dtype rounded an integer."""
    if values.dtype.kind in "fc" and (np.abs(values) >= _FLOAT64_INTEGER_LIMIT).any():
        objects = get_objects()
        for item, converted in zip(objects.flat, values.flat, strict=True):
            if np.asarray(item).dtype.kind in "iu" and int(item) != int(converted.real):
                return objects
    return values


def _is_sequence_type(value_type: type) -> bool:
    """NumPy converts the excluded types as scalars or buffers."""
    return issubclass(value_type, Sequence) and not issubclass(
        value_type, str | bytes | bytearray | memoryview | array.array
    )


def _may_contain_mask(items: Sequence[Any]) -> bool:
    item_types = set(map(type, items)) - {np.ndarray}
    if any(hasattr(item, "__array__") and not issubclass(item, np.generic) for item in item_types):
        return True
    sequence_types = set(filter(_is_sequence_type, item_types))
    return bool(sequence_types) and any(
        _may_contain_mask(item) for item in items if type(item) in sequence_types
    )


def _cast_array(subject: str, values: NDArray[Any], dtype: np.dtype[Any]) -> NDArray[Any]:
    if values.dtype == dtype:
        return values
    if values.size == 0:
        return np.empty(values.shape, dtype)
    if values.dtype.kind in "OT":
        items = [_cast_object(subject, item, dtype) for item in values.flat]
        return np.array(items, dtype).reshape(values.shape)
    if values.dtype.kind in "SU" and dtype.kind == "S":
        encoded = np.char.encode(values, "utf-8") if values.dtype.kind == "U" else values
        result = np.asarray(encoded, dtype)
        is_kept = result == encoded
    elif values.dtype.kind in NUMERIC_KINDS and dtype.kind in NUMERIC_KINDS:
        with np.errstate(all="ignore"):
            result, is_kept = _cast_numbers(values, dtype)
    else:
        raise InvalidArgumentError(
            f"{subject} has dtype {dtype}, which cannot represent values of dtype {values.dtype}"
        )
    if not is_kept.all():
        _refuse_value(subject, values.item(int(np.argmin(is_kept))), dtype)
    return result


def _cast_numbers(values: NDArray[Any], dtype: np.dtype[Any]) -> tuple[NDArray[Any], Any]:
    """Returns the converted values, and which elements kept their value."""
    if values.dtype.kind == "c" and dtype.kind != "c":
        result, is_kept = _cast_numbers(values.real, dtype)
        return result, is_kept & (values.imag == 0)
    result = values.astype(dtype)
    # NumPy also calls the conversion of a 64-bit integer to float64 safe.
    if np.can_cast(values.dtype, dtype) and (values.dtype.kind not in "iu" or values.itemsize < 8):
        return result, np.True_
    if dtype.kind == "b":
        return result, result == values
    if dtype.kind in "iu":
        return result, _is_in_range(values, dtype) & (result == values)
    if values.dtype.kind in "iu":
        restored = result.real.astype(values.dtype)
        return result, _is_in_range(result.real, values.dtype) & (restored == values)
    return result, np.isfinite(result) == np.isfinite(values)


def _is_in_range(values: NDArray[Any], integer_dtype: np.dtype[Any]) -> Any:
    limits = np.iinfo(integer_dtype)
    if values.dtype.kind != "f":
        return (values >= limits.min) & (values <= limits.max)
    # Both bounds are powers of two or 0, so float32 represents them exactly.
    widened = values.astype(np.promote_types(values.dtype, np.float32), copy=False)
    return (widened >= float(limits.min)) & (widened < float(limits.max + 1))


def _cast_object(subject: str, item: Any, dtype: np.dtype[Any]) -> NDArray[Any]:
    values = np.asarray(item)
    if values.dtype.kind == "O" and isinstance(item, numbers.Number):
        # An integer beyond 64 bits, a Fraction or a Decimal.
        try:
            values = values.astype(np.float64)
        except OverflowError:
            _refuse_value(subject, item, dtype)
        if values.item() != item:
            _refuse_value(subject, item, dtype)
    if values.dtype.kind == "O" or values.ndim != 0 or np.ma.is_masked(item):
        _refuse_value(subject, item, dtype)
    return _cast_array(subject, values, dtype)


def _refuse_value(subject: str, value: Any, dtype: np.dtype[Any]) -> NoReturn:
    raise InvalidArgumentError(
        f"{subject} has dtype {dtype}, which cannot represent the value {reprlib.repr(value)}"
    )
