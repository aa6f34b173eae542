"""Decodes CF times and durations whatever their missing elements and Dask chunks are.

xarray's coders return the reference date for a missing cftime element, and skip their range check
if one is missing. They choose the type, the resolution and the arithmetic separately for each
block, and Dask casts all blocks to one dtype.
"""

import contextlib
import functools
import warnings
from collections.abc import Callable, Hashable, Mapping
from typing import Any, TypeAlias

import numpy as np
import xarray
from numpy.typing import NDArray
from xarray.coders import CFDatetimeCoder, CFTimedeltaCoder
from xarray.coding.times import cftime_to_nptime, decode_cf_datetime, decode_cf_timedelta
from xarray.coding.variables import lazy_elemwise_func  # type: ignore[attr-defined]
from xarray.conventions import decode_cf_variable

from ..errors import InvalidArgumentError
from .model import MISSING_VALUE_ATTRIBUTES, Variable

TIME_KEYS = ("units", "calendar")
UNIT_NAMES = {"s": "seconds", "ms": "milliseconds", "us": "microseconds", "ns": "nanoseconds"}
_STANDARD_CALENDARS = ("standard", "gregorian", "proleptic_gregorian")
# The dtype of a larger variable is inferred from its first and last elements.
_MAX_SCANNED_ELEMENT_COUNT = 1 << 22
# The unwritten elements of a NetCDF variable without a _FillValue.
_NETCDF_FLOAT_FILL_VALUE = np.float64(9.969209968386869e36)
NETCDF_INTEGER_FILL_VALUES = {
    "int16": 1 - 2**15,
    "int32": 1 - 2**31,
    "int64": 2 - 2**63,
    "uint16": 2**16 - 1,
    "uint32": 2**32 - 1,
    "uint64": 2**64 - 2,
}

# Converts a one-dimensional array without missing elements.
_Decoder: TypeAlias = Callable[[NDArray[Any]], NDArray[Any]]


def is_date_unit(units: object) -> bool:
    return isinstance(units, str) and "since" in units


def choose_time_coders(name: str, variable: Variable, **options: Any) -> dict[str, Any]:
    """Returns xarray's `options` for times, with exact coders instead of its own."""
    options = {"decode_times": True, "use_cftime": None, "decode_timedelta": None} | options
    attributes, dtype = variable.attributes, variable.data.dtype
    has_default_fill_value = "index" in variable.layout and "_FillValue" not in attributes
    marker = NETCDF_INTEGER_FILL_VALUES.get(dtype.name) if has_default_fill_value else None
    units, coder = attributes.get("units"), options["decode_times"]
    if isinstance(units, str) and not is_date_unit(units):
        sample_attributes = {key: attributes[key] for key in attributes.keys() & {"units", "dtype"}}
        sample = xarray.Variable("index", [0], sample_attributes)
        decoded_dtype = decode_cf_variable(name, sample, **options).dtype
        if decoded_dtype.kind == "m":
            if type(options["decode_timedelta"]) in (type(None), bool, CFTimedeltaCoder):
                time_unit = np.datetime_data(decoded_dtype)[0]
                options["decode_timedelta"] = ExactTimedeltaCoder(time_unit, marker=marker)
        elif dtype.kind in "iu":
            # xarray masks integers with the bits of NaT, even if it then decodes no durations.
            options["decode_timedelta"] = False
    elif type(coder) is CFDatetimeCoder:
        options["decode_times"] = ExactDatetimeCoder(
            coder.use_cftime, coder.time_unit, marker=marker
        )
    elif coder and not isinstance(coder, CFDatetimeCoder):
        options["decode_times"] = ExactDatetimeCoder(options["use_cftime"], marker=marker)
        options["use_cftime"] = None
    return options


def decode_values(
    name: str, attributes: Mapping[str, Any], encoded: NDArray[Any], **options: Any
) -> NDArray[Any]:
    """Decodes a one-dimensional array with xarray's `options`."""
    stored = Variable(("index",), encoded, dict(attributes), {})
    markers, factor = stored.convert_markers(), stored.convert_scale_factor()
    # xarray scales floating-point durations in place.
    data = encoded.copy() if "units" in attributes else encoded
    variable = xarray.Variable("index", data, {**attributes, **markers, **factor})
    decoded = decode_cf_variable(name, variable, stack_char_dim=False, **options)
    if (dtype := find_complex_dtype(encoded.dtype, decoded)) is not None:
        scale, offset = variable.attrs.pop("scale_factor", 1), variable.attrs.pop("add_offset", 0)
        masked = decode_cf_variable(name, variable, **options).values
        return np.asarray(masked.astype(dtype) * scale + offset, dtype)
    if not is_masking_inexact(encoded.dtype, decoded):
        return decoded.values
    for key in MISSING_VALUE_ATTRIBUTES:
        variable.attrs.pop(key, None)
    numbers = [encoded[:0], *(np.ravel(item) for item in markers.values())]
    if "_Unsigned" in attributes:  # A marker may have the other signedness.
        items = (np.ravel(attributes.get(key, ())) for key in MISSING_VALUE_ATTRIBUTES)
        numbers += [
            item.view(encoded.dtype)
            for item in items
            if item.dtype.kind in "iu" and item.itemsize == encoded.itemsize
        ]
    values = decode_cf_variable(name, variable, stack_char_dim=False, **options).values
    return np.where(np.isin(encoded, np.concatenate(numbers)), np.nan, values.astype(decoded.dtype))


def is_masking_inexact(stored_dtype: np.dtype[Any], decoded: xarray.Variable) -> bool:
    """xarray converts packed values to a narrow float before it compares them with markers."""
    return (
        stored_dtype.kind in "iuf"
        and decoded.dtype in ("float16", "float32")
        and not np.can_cast(stored_dtype, decoded.dtype)
        and any(key in decoded.encoding for key in MISSING_VALUE_ATTRIBUTES)
    )


def find_complex_dtype(
    stored_dtype: np.dtype[Any], decoded: xarray.Variable
) -> np.dtype[Any] | None:
    """Returns None unless xarray would unpack complex numbers in a real type."""
    if stored_dtype.kind != "c" or decoded.dtype.kind not in "iuf":
        return None
    return np.result_type(stored_dtype, decoded.dtype)


def decode_like_engine(
    name: str, attributes: Mapping[str, Any], encoded: NDArray[Any]
) -> NDArray[Any]:
    options = choose_time_coders(name, Variable(("index",), encoded, dict(attributes), {}))
    return decode_values(name, attributes, encoded, **options)


def unify_date_types(*arrays: NDArray[Any]) -> list[NDArray[Any]]:
    """Converts cftime objects to datetime64 if another of `arrays` has that type."""
    if {array.dtype.kind for array in arrays} != {"M", "O"}:
        return list(arrays)
    return [array if array.dtype.kind == "M" else _convert_cftimes(array) for array in arrays]


def _convert_cftimes(dates: NDArray[Any]) -> NDArray[Any]:
    return cftime_to_nptime(dates, time_unit="us")


class _ExactCoder:
    """A missing element is NaT, or NaN among cftime objects. The integer `marker` is missing."""

    def __init__(self, *arguments: Any, marker: int | None = None) -> None:
        super().__init__(*arguments)
        self._marker = marker

    def _find_valid_elements(self, numbers: NDArray[Any]) -> NDArray[np.bool_]:
        if numbers.dtype.kind == "f":
            return np.asarray(np.isfinite(numbers) & (numbers != _NETCDF_FLOAT_FILL_VALUE))
        # xarray masks integer times with the minimum of int64.
        is_valid = numbers != np.int64(np.iinfo("i8").min)
        return np.asarray(
            is_valid if self._marker is None else is_valid & (numbers != self._marker)
        )

    def _read_samples(self, variable: xarray.Variable, needs_scan: bool) -> NDArray[Any]:
        if variable.size <= (_MAX_SCANNED_ELEMENT_COUNT if needs_scan else 2):
            numbers = variable.values
        else:
            numbers = np.array([variable[(index,) * variable.ndim].values for index in (0, -1)])
        numbers = numbers[self._find_valid_elements(numbers)]
        return numbers if numbers.size else np.zeros(1, numbers.dtype)

    def _decode_lazily(
        self, name: Hashable, variable: xarray.Variable, decode: _Decoder, dtype: np.dtype[Any]
    ) -> Any:
        subject = f"variable {name!r} with the units {variable.attrs['units']!r}"
        decode_block = functools.partial(self._decode_block, subject, decode, dtype)
        return lazy_elemwise_func(variable._data, decode_block, dtype)

    def _decode_block(
        self, subject: str, decode: _Decoder, dtype: np.dtype[Any], block: Any
    ) -> NDArray[Any]:
        numbers = np.asarray(block)
        is_valid = self._find_valid_elements(numbers)
        result = np.full(numbers.shape, np.nan if dtype.kind == "O" else "NaT", dtype)
        if not is_valid.any():
            return result
        try:
            times = decode(numbers[is_valid])
        except (OverflowError, ValueError) as error:
            raise InvalidArgumentError(f"{subject} cannot be decoded: {error}") from error
        if (exact_dtype := _find_exact_dtype(times, dtype)) != dtype:
            raise InvalidArgumentError(
                f"{subject} has a value that {dtype} cannot represent; open it with a coder "
                f"that has time_unit={np.datetime_data(exact_dtype)[0]!r}"
            )
        result[is_valid] = times
        return result


class ExactDatetimeCoder(_ExactCoder, CFDatetimeCoder):
    def decode(self, variable: xarray.Variable, name: Hashable = None) -> xarray.Variable:
        if not is_date_unit(variable.attrs.get("units")):
            return variable
        units, calendar = variable.attrs["units"], variable.attrs.get("calendar", "standard")
        needs_scan = not self.use_cftime and str(calendar).lower() in _STANDARD_CALENDARS
        numbers = self._read_samples(variable, needs_scan)
        extremes = xarray.Variable(
            "index", _get_extremes(numbers), variable.attrs, variable.encoding
        )
        try:
            sample = super().decode(extremes, name)
        except ValueError:  # An undecodable element fails only the reads that select it.
            extremes = extremes.copy(data=np.zeros_like(extremes.values))
            sample = super().decode(extremes, name)

        decode: _Decoder = functools.partial(self._decode_with_cftime, units, calendar)
        if sample.dtype.kind == "M":
            prefers_pandas = self._decode_with_pandas(units, calendar, extremes.values) is not None
            decode = functools.partial(self._decode_datetime64, units, calendar, prefers_pandas)
        dtype = _refine_dtype(sample.dtype, decode, numbers)
        if dtype == "datetime64[ns]" and self.time_unit != "ns":
            # From a coarser time_unit, xarray scales in steps whose number depends on the block.
            coder = ExactDatetimeCoder(self.use_cftime, "ns", marker=self._marker)
            return coder.decode(variable, name)
        decode_by_default = functools.partial(
            decode_cf_datetime, units=units, calendar=calendar, use_cftime=False
        )
        _warn_if_default_differs(name, dtype, numbers, decode, decode_by_default)
        data = self._decode_lazily(name, variable, decode, dtype)
        return xarray.Variable(variable.dims, data, sample.attrs, sample.encoding, fastpath=True)

    def _decode_with_cftime(self, units: str, calendar: str, numbers: NDArray[Any]) -> NDArray[Any]:
        return decode_cf_datetime(numbers, units, calendar, use_cftime=True)

    def _decode_with_pandas(
        self, units: str, calendar: str, numbers: NDArray[Any]
    ) -> NDArray[Any] | None:
        try:
            return decode_cf_datetime(numbers, units, calendar, False, self.time_unit)
        except (KeyError, OverflowError, ValueError):
            return None

    def _decode_datetime64(
        self, units: str, calendar: str, prefers_pandas: bool, numbers: NDArray[Any]
    ) -> NDArray[Any]:
        """pandas and cftime round differently, so the variable's range selects the library."""
        dates = self._decode_with_pandas(units, calendar, numbers) if prefers_pandas else None
        if dates is not None:
            return dates
        extremes = decode_cf_datetime(
            _get_extremes(numbers), units, calendar, self.use_cftime, self.time_unit
        )
        if extremes.dtype.kind != "M":
            raise OverflowError(
                f"a time is outside the range of datetime64[{self.time_unit}]; open it with "
                "decode_times=xarray.coders.CFDatetimeCoder(use_cftime=True)"
            )
        return _convert_cftimes(self._decode_with_cftime(units, calendar, numbers))


class ExactTimedeltaCoder(_ExactCoder, CFTimedeltaCoder):
    """Only for a variable that xarray's coder would decode."""

    def decode(self, variable: xarray.Variable, name: Hashable = None) -> xarray.Variable:
        attributes = dict(variable.attrs)
        encoding = variable.encoding | {"units": attributes.pop("units")}
        if str(attributes.get("dtype")).startswith("timedelta64"):
            del attributes["dtype"]
        decode = functools.partial(self._decode_durations, encoding["units"])
        dtype = np.dtype(f"timedelta64[{self.time_unit}]")
        if self.time_unit != "ns":
            numbers = self._read_samples(variable, needs_scan=True)
            dtype = _refine_dtype(dtype, decode, numbers)
            decode_by_default = functools.partial(
                ExactTimedeltaCoder("ns")._decode_durations, encoding["units"]
            )
            _warn_if_default_differs(name, dtype, numbers, decode, decode_by_default)
        data = self._decode_lazily(name, variable, decode, dtype)
        return xarray.Variable(variable.dims, data, attributes, encoding, fastpath=True)

    def _decode_durations(self, units: str, numbers: NDArray[Any]) -> NDArray[Any]:
        """xarray scales all elements while any has a fraction, which would round the others."""
        time_unit: Any = self.time_unit
        scaling_counts = np.zeros(numbers.shape, "u1")
        if numbers.dtype.kind == "f" and units in UNIT_NAMES.values():
            scaled = numbers.copy()
            for _ in range(len(UNIT_NAMES) - 1):
                has_fraction = scaled % 1 != 0
                scaling_counts += has_fraction
                scaled[has_fraction] *= 1000
        masks = [scaling_counts == count for count in np.unique(scaling_counts)]
        parts = [decode_cf_timedelta(numbers[mask], units, time_unit) for mask in masks]
        result = np.empty(numbers.shape, np.result_type(*parts))
        for mask, part in zip(masks, parts, strict=True):
            if _find_exact_dtype(part, result.dtype) != result.dtype:
                raise OverflowError(f"a duration is outside the range of {result.dtype}")
            result[mask] = part
        return result


def _warn_if_default_differs(
    name: Hashable,
    dtype: np.dtype[Any],
    numbers: NDArray[Any],
    decode: _Decoder,
    decode_by_default: _Decoder,
) -> None:
    """xarray's default scales floating-point numbers to nanoseconds, which rounds them."""
    if numbers.dtype.kind != "f" or dtype.kind == "O" or np.datetime_data(dtype)[0] == "ns":
        return
    with contextlib.suppress(KeyError, OverflowError, ValueError):  # The default has no such times.
        if difference := np.abs(decode(numbers) - decode_by_default(numbers)).max():
            warnings.warn(
                f"the times of variable {name!r} differ by up to {difference} from those of the "
                "default time_unit='ns'; open all datasets that must align with one time_unit",
                xarray.SerializationWarning,
                stacklevel=2,
            )


def _get_extremes(numbers: NDArray[Any]) -> NDArray[Any]:
    return np.array([numbers.min(), numbers.max()], numbers.dtype)


def _refine_dtype(dtype: np.dtype[Any], decode: _Decoder, numbers: NDArray[Any]) -> np.dtype[Any]:
    """Returns `dtype` in the resolution that `numbers` need."""
    if dtype.kind != "O" and np.datetime_data(dtype)[0] != "ns":
        with contextlib.suppress(OverflowError, ValueError):  # A read reports it.
            return _find_exact_dtype(decode(numbers), dtype)
    return dtype


def _find_exact_dtype(times: NDArray[Any], dtype: np.dtype[Any]) -> np.dtype[Any]:
    """Returns `dtype`, or else the next finer one that represents `times`, or else their own."""
    if times.dtype != dtype:
        time_units = list(UNIT_NAMES)
        for time_unit in time_units[time_units.index(np.datetime_data(dtype)[0]) :]:
            converted = times.astype(f"{dtype.kind}8[{time_unit}]")
            if np.array_equal(converted.astype(times.dtype), times):
                return converted.dtype
    return times.dtype
