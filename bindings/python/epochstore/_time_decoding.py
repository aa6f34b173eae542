"""Decodes CF times whatever their missing elements and Dask chunks are.

xarray's coder returns the reference date for a missing cftime element, skips its range check if one
is missing, and chooses between datetime64 and cftime separately for each block.
"""

import functools
from collections.abc import Hashable
from typing import Any

import numpy as np
import xarray
from numpy.typing import NDArray
from xarray.coders import CFDatetimeCoder
from xarray.coding.times import decode_cf_datetime
from xarray.coding.variables import lazy_elemwise_func  # type: ignore[attr-defined]

from .errors import InvalidArgumentError

TIME_KEYS = ("units", "calendar")
_STANDARD_CALENDARS = ("standard", "gregorian", "proleptic_gregorian")
# The dtype of a larger variable is inferred from its first and last elements.
_MAX_SCANNED_ELEMENT_COUNT = 1 << 22


def is_date_unit(units: object) -> bool:
    return isinstance(units, str) and "since" in units


class ExactDatetimeCoder(CFDatetimeCoder):
    """A missing element is NaT, or NaN among cftime objects."""

    def decode(self, variable: xarray.Variable, name: Hashable = None) -> xarray.Variable:
        if not is_date_unit(variable.attrs.get("units")):
            return variable
        sample = xarray.Variable(
            "index", self._read_range(variable), variable.attrs, variable.encoding
        )
        sample = super().decode(sample, name)
        units, calendar = map(sample.encoding.get, TIME_KEYS)
        decode_block = functools.partial(self._decode_block, name, units, calendar, sample.dtype)
        data = lazy_elemwise_func(variable._data, decode_block, sample.dtype)
        return xarray.Variable(variable.dims, data, sample.attrs, sample.encoding, fastpath=True)

    def _read_range(self, variable: xarray.Variable) -> NDArray[Any]:
        calendar = str(variable.attrs.get("calendar", "standard")).lower()
        depends_on_values = self.use_cftime is None and calendar in _STANDARD_CALENDARS
        if variable.size <= (_MAX_SCANNED_ELEMENT_COUNT if depends_on_values else 2):
            numbers = variable.values
        else:
            numbers = np.array([variable[(index,) * variable.ndim].values for index in (0, -1)])
        numbers = numbers[_find_valid_elements(numbers)]
        return np.array([numbers.min(), numbers.max()] if numbers.size else [0], numbers.dtype)

    def _decode_block(
        self, name: Hashable, units: Any, calendar: Any, dtype: np.dtype[Any], block: Any
    ) -> NDArray[Any]:
        numbers = np.asarray(block)
        is_valid = _find_valid_elements(numbers)
        result = np.full(numbers.shape, np.nan if dtype.kind == "O" else "NaT", dtype)
        if not is_valid.any():
            return result
        use_cftime = dtype.kind == "O" or self.use_cftime
        try:
            dates = decode_cf_datetime(
                numbers[is_valid], units, calendar, use_cftime, self.time_unit
            )
        except (OverflowError, ValueError) as error:
            raise InvalidArgumentError(
                f"variable {name!r} cannot be decoded with the units {units!r}: {error}"
            ) from error
        if dates.dtype.kind != dtype.kind:
            raise InvalidArgumentError(
                f"variable {name!r} has a time outside the range of {dtype}; open it with "
                "decode_times=xarray.coders.CFDatetimeCoder(use_cftime=True)"
            )
        result = result.astype(dates.dtype, copy=False)  # Fractions can need a finer resolution.
        result[is_valid] = dates
        return result


def _find_valid_elements(numbers: NDArray[Any]) -> NDArray[np.bool_]:
    """xarray masks integer times with the minimum of int64."""
    is_float = numbers.dtype.kind == "f"
    return np.asarray(np.isfinite(numbers) if is_float else numbers != np.int64(np.iinfo("i8").min))
