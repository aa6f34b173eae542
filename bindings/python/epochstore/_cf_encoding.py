"""Encodes an xarray dataset by the CF conventions, and verifies that it decodes to its values."""

import functools
from collections.abc import Mapping
from typing import Any

import numpy as np
import xarray
from numpy.typing import NDArray
from xarray import conventions
from xarray.core.common import contains_cftime_datetimes

from ._casting import cast_scalar
from ._conversion import check_name, describe_attribute, encode_text
from ._dimensions import make_unique_name
from ._schema import MISSING_VALUE_ATTRIBUTES, Schema, Variable, VariableLayout, list_slabs
from .errors import Error, InvalidArgumentError

# The keys of a variable's `encoding` that change its stored values.
_VALUE_ENCODING_KEYS = (
    *MISSING_VALUE_ATTRIBUTES,
    *("dtype", "scale_factor", "add_offset", "units", "_Unsigned", "_Encoding"),
)
_TIME_KEYS = {"units", "calendar"}
_NANOSECOND_RANGE = np.array(["1677-09-22", "2262-04-11"], "datetime64[s]")


def encode_dataset(dataset: xarray.Dataset, slab_bytes: int) -> Schema:
    """Raises InvalidArgumentError for a changed value; a Dask array does so when computed."""
    for name in dataset.variables:
        check_name(f"variable {name!r}", name)
    for name in dataset.sizes.keys() & dataset.xindexes.keys():
        if isinstance(dataset.xindexes[name], xarray.indexes.PandasMultiIndex):
            raise InvalidArgumentError(
                f"variable {name!r} is a MultiIndex; convert it with reset_index({name!r})"
            )
    variables, attributes = conventions.encode_dataset_coordinates(dataset)
    schema = Schema(attributes=dict(dataset.attrs))
    bounds_parents = {
        bounds_name: name
        for name, variable in variables.items()
        if isinstance(bounds_name := (variable.encoding | variable.attrs).get("bounds"), str)
    }
    for name in sorted(variables, key=lambda name: name in bounds_parents):
        variable = variables[name].to_base_variable()
        parent = schema.variables.get(bounds_parents.get(name, ""))
        if parent is not None and _is_time(variable) and _is_time(variables[bounds_parents[name]]):
            schema.variables[name] = _encode_time_bounds(name, variable, parent, slab_bytes)
        else:
            schema.variables[name] = _encode_variable(name, variable, slab_bytes)

    # The next write_dataset() would overwrite a list of these names in a container attribute.
    if "coordinates" not in dataset.attrs:
        for name in attributes.get("coordinates", "").split():
            schema.variables[name].layout["is_global_coordinate"] = True
    unlimited_names = dataset.encoding.get("unlimited_dims") or ()
    for index, dimension in enumerate(dataset.sizes):
        if dimension in (
            [unlimited_names] if isinstance(unlimited_names, str) else unlimited_names
        ):
            schema.dimensions[str(dimension)] = {"index": index, "is_unlimited": True}
    return schema


def _is_time(variable: xarray.Variable) -> bool:
    return variable.dtype.kind in "mM" or contains_cftime_datetimes(variable)


def _fill_masked_block(name: str, block: NDArray[Any]) -> NDArray[Any]:
    """xarray replaces masked elements by NaN or NaT in a NumPy array, but not in a Dask block."""
    mask = np.ma.getmask(block)
    if not mask.any():
        return np.asarray(block)
    if block.dtype.kind not in "fcmM":
        raise InvalidArgumentError(
            f"variable {name!r} has masked elements of dtype {block.dtype}; convert it to float"
        )
    missing_value = np.array("NaT" if block.dtype.kind in "mM" else "nan", block.dtype)
    return np.where(mask, missing_value, np.asarray(block))


def _encode_variable(name: str, variable: xarray.Variable, slab_bytes: int) -> Variable:
    if variable.chunks is not None and variable.dtype.kind in "biufcmM":
        fill = functools.partial(_fill_masked_block, name)
        meta = np.asarray(variable.data._meta)
        variable = variable.copy(data=variable.data.map_blocks(fill, meta=meta))
    if variable.dtype.kind in "OSTU" and not _is_time(variable):
        if variable.dtype.kind == "O":
            variable = variable.compute()
        numbers = _convert_number_objects(name, variable)
        if numbers is None:
            return _encode_strings(name, variable)
        variable = variable.copy(data=numbers)
    if not isinstance(variable.dtype, np.dtype):
        raise InvalidArgumentError(
            f"variable {name!r} has dtype {variable.dtype}; expected a NumPy dtype"
        )
    if variable.dtype.kind == "M":
        _check_missing_times(name, variable)
    if variable.dtype.kind == "b":
        variable = _remove_value_encoding(variable)
    if _is_time(variable) and (variable.chunks is None or variable.nbytes <= slab_bytes):
        variable = variable.compute()
        try:
            return _encode_numbers(name, variable, slab_bytes)
        except InvalidArgumentError:
            # Without an encoding, xarray chooses units in which every time is an integer.
            variable = _remove_value_encoding(variable)
    return _encode_numbers(name, variable, slab_bytes)


def _check_missing_times(name: str, variable: xarray.Variable) -> None:
    """xarray reads times beyond the range of datetime64[ns] as cftime objects, which lack NaT."""
    if variable.dtype != "datetime64[ns]" and variable.isnull().any():
        first, last = _NANOSECOND_RANGE
        if ((variable < first) | (variable > last)).any():
            raise InvalidArgumentError(
                f"variable {name!r} has both NaT and a time outside {first} to {last}"
            )


def _encode_time_bounds(
    name: str, variable: xarray.Variable, parent: Variable, slab_bytes: int
) -> Variable:
    """CF requires the units of the time coordinate `parent`, which are used if they are exact."""
    inherited = {key: parent.attributes[key] for key in parent.attributes.keys() & _TIME_KEYS}
    variable.encoding = inherited | variable.encoding
    result = _encode_variable(name, variable, slab_bytes)
    # xarray changes the spelling of the units that it is given.
    own = {key: result.attributes[key] for key in result.attributes.keys() & _TIME_KEYS}
    samples = [_decode_block(name, item, np.arange(2), np.dtype("O")) for item in (own, inherited)]
    if variable.dtype.kind != "m" and repr(samples[0]) == repr(samples[1]):
        result.attributes.update(inherited)
    return result


def _remove_value_encoding(variable: xarray.Variable) -> xarray.Variable:
    result = variable.copy(deep=False)
    for key in _VALUE_ENCODING_KEYS:
        result.encoding.pop(key, None)
    return result


def _convert_number_objects(name: str, variable: xarray.Variable) -> NDArray[Any] | None:
    """Returns None unless `variable` is an object array of numbers. None becomes NaN."""
    if variable.dtype.kind != "O":
        return None
    is_valid = variable.notnull().values
    items = variable.values[is_valid]
    number_types = (int, float, complex, np.integer, np.inexact, np.bool_)
    if items.size == 0 or not all(isinstance(item, number_types) for item in items):
        return None
    numbers = np.array(np.where(is_valid, variable.values, np.nan).tolist())
    # Unlike NumPy, Python compares an integer with a floating-point number exactly.
    expected = [item.item() if isinstance(item, np.generic) else item for item in items]
    if numbers.dtype.kind not in "biufc" or numbers[is_valid].tolist() != expected:
        raise InvalidArgumentError(
            f"variable {name!r} has dtype object, and no numeric dtype represents all of its values"
        )
    return numbers


def _encode_strings(name: str, variable: xarray.Variable) -> Variable:
    """Converts text to fixed-width UTF-8, which xarray decodes by the `_Encoding` attribute.

    The variable's `encoding` is ignored, since its width is that of earlier values.
    """
    subject, attributes = f"variable {name!r}", dict(variable.attrs)
    dimensions: tuple[Any, ...] = variable.dims
    if variable.dtype.kind == "S":
        is_single_bytes = variable.dtype.itemsize == 1 and "_Encoding" not in attributes
        layout: VariableLayout = {"is_single_bytes": True} if is_single_bytes else {}
        return Variable(dimensions, variable.data, attributes, layout)

    objects = np.asarray(variable.values, object).ravel()
    is_valid = xarray.Variable("index", objects).notnull().values
    items = objects[is_valid].tolist()
    is_text = all(isinstance(item, str) for item in items)
    if is_text:
        items = [encode_text(f"a value of {subject}", item) for item in items]
        attributes["_Encoding"] = "utf-8"
    elif not all(isinstance(item, bytes) for item in items):
        raise InvalidArgumentError(
            f"{subject} has dtype {variable.dtype}; expected only str, only bytes or only numbers"
        )
    if any(item.endswith(b"\0") for item in items):
        raise InvalidArgumentError(f"a value of {subject} ends with NUL, which is the padding byte")

    marker = ""
    if not is_valid.all():
        marker = make_unique_name("", {item.decode("latin-1") for item in items})
        attributes["_FillValue"] = marker if is_text else marker.encode()
    # xarray would decode the last dimension of an array of width 1 as the characters of a string.
    width = max(2, len(marker), max(map(len, items), default=0))
    values = np.full(objects.shape, marker, f"S{width}")
    values[is_valid] = items
    return Variable(dimensions, values.reshape(variable.shape), attributes, {})


def _encode_numbers(name: str, variable: xarray.Variable, slab_bytes: int) -> Variable:
    try:
        with np.errstate(all="ignore"):
            encoded = conventions.encode_cf_variable(variable, name=name)
    except Error:
        raise
    except (ArithmeticError, KeyError, NotImplementedError, TypeError, ValueError) as error:
        raise InvalidArgumentError(f"variable {name!r} cannot be encoded: {error!r}") from error

    # The caller's own attributes describe values that are encoded already.
    added = {key: value for key, value in encoded.attrs.items() if key not in variable.attrs}
    if "_FillValue" in added:
        subject = describe_attribute(name, "_FillValue")
        added["_FillValue"] = cast_scalar(subject, added["_FillValue"], encoded.dtype)[()]
    data = encoded.data
    is_unchanged = encoded.dtype == variable.dtype and all(
        key == "_FillValue" and np.isnan(value) for key, value in added.items()
    )
    if not is_unchanged:
        verify = functools.partial(_verify_block, name, added)
        if variable.chunks is not None:
            data = data.map_blocks(verify, variable.data, meta=data._meta)
        else:
            data, expected = np.asarray(data), variable.values
            for slab in list_slabs(data.shape, expected.itemsize, slab_bytes):
                verify(data[slab], expected[slab])

    layout: VariableLayout = {}
    metadata = np.dtype(variable.encoding.get("dtype", variable.dtype)).metadata
    if metadata and "enum" in metadata:
        layout["user_type"] = {
            "name": metadata.get("enum_name", f"{name}_type"),
            "dtype": data.dtype.name,
            "members": {key: int(value) for key, value in metadata["enum"].items()},
        }
    dimensions: tuple[Any, ...] = variable.dims
    return Variable(dimensions, data, encoded.attrs | added, layout)


def _verify_block(
    name: str, attributes: Mapping[str, Any], encoded: NDArray[Any], expected: NDArray[Any]
) -> NDArray[Any]:
    """Returns `encoded` if `attributes` decode it to `expected`, up to the declared precision."""
    if encoded.size == 0:
        return encoded
    subject = f"variable {name!r} is encoded as {encoded.dtype} with {dict(attributes)}"
    expected = np.ravel(expected)
    try:
        actual = _decode_block(name, attributes, np.ravel(encoded), expected.dtype)
        is_kept = (actual == expected) | ((actual != actual) & (expected != expected))
        if expected.dtype.kind in "fc" and not is_kept.all():
            with np.errstate(all="ignore"):
                tolerance = _get_tolerance(attributes, np.ravel(encoded), expected, actual.dtype)
                is_kept |= np.isfinite(tolerance) & (np.abs(actual - expected) <= tolerance)
        elif expected.dtype.kind in "iu":
            with np.errstate(all="ignore"):  # The comparison above may have rounded to float64.
                is_kept &= actual.astype(expected.dtype) == expected
    except (ArithmeticError, TypeError, ValueError) as error:
        raise InvalidArgumentError(f"{subject}, which cannot be decoded: {error}") from error
    if not is_kept.all():
        index = np.argmin(is_kept)
        raise InvalidArgumentError(
            f"{subject}, which changes the value {expected[index]} to {actual[index]}; "
            "correct the variable's encoding, or remove it with drop_encoding()"
        )
    return encoded


def _decode_block(
    name: str, attributes: Mapping[str, Any], encoded: NDArray[Any], dtype: np.dtype[Any]
) -> NDArray[Any]:
    """`dtype` is that of the values before encoding."""
    unit: Any = np.datetime_data(dtype)[0] if dtype.kind in "mM" else "ns"
    time_coder = xarray.coders.CFDatetimeCoder(use_cftime=dtype.kind == "O" or None, time_unit=unit)
    return conventions.decode_cf_variable(
        name,
        xarray.Variable("index", encoded, attributes),
        decode_times=dtype.kind in "mMO" and time_coder,
    ).values


def _get_tolerance(
    attributes: Mapping[str, Any],
    encoded: NDArray[Any],
    expected: NDArray[Any],
    decoded_dtype: np.dtype[Any],
) -> Any:
    """Returns the largest error that rounding to the encoding's precision causes, per element."""
    scale = np.abs(np.float64(np.squeeze(attributes.get("scale_factor", 1))))
    offset = np.abs(np.float64(np.squeeze(attributes.get("add_offset", 0))))
    is_packed = "scale_factor" in attributes or "add_offset" in attributes
    step = np.spacing(np.abs(encoded)) if encoded.dtype.kind in "fc" else 0.5 * is_packed
    if not is_packed:
        return step
    # Packing and unpacking each take two floating-point operations.
    epsilon = max(np.finfo(expected.dtype).eps, np.finfo(decoded_dtype).eps)
    return scale * step + 4 * epsilon * (np.abs(expected) + offset)
