"""Encodes an xarray dataset by the CF conventions, and verifies that it decodes to its values."""

import contextlib
import functools
from collections.abc import Callable, Mapping
from typing import Any

import numpy as np
import xarray
from numpy.typing import NDArray
from xarray import conventions
from xarray.core.common import contains_cftime_datetimes

from .._casting import cast_scalar
from .._conversion import check_name, describe_attribute, encode_text
from .._dimensions import make_unique_name
from .._schema.model import (
    MASK_AND_SCALE_ATTRIBUTES,
    MISSING_VALUE_ATTRIBUTES,
    Schema,
    Variable,
    VariableLayout,
    list_slabs,
)
from .._schema.time_bounds import (
    are_units_equal,
    check_undecoded_bounds,
    find_bounds_parents,
    select_time_attributes,
)
from .._schema.time_decoding import (
    TIME_KEYS,
    UNIT_NAMES,
    decode_like_engine,
    decode_values,
    is_masking_inexact,
    unify_date_types,
)
from ..errors import Error, InvalidArgumentError

# The keys of a variable's `encoding` that change its stored values.
_VALUE_ENCODING_KEYS = (*MASK_AND_SCALE_ATTRIBUTES, "dtype", "units", "_Encoding")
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
    # Only the elements show what an object array holds, or how wide text is. A new variable turns
    # the masked elements of the computed blocks into NaN.
    variables = {
        name: item.copy(data=item.compute().data) if _needs_elements(item) else item
        for name, item in variables.items()
    }
    check_undecoded_bounds(
        {
            name: ([repr(dimension) for dimension in variable.dims], variable.attrs)
            for name, variable in variables.items()
            if variable.dtype.kind in "iuf"
        }
    )
    schema = Schema(attributes=dict(dataset.attrs))
    bounds_parents = _find_decoded_parents(variables)
    for name in sorted(variables, key=lambda name: name in bounds_parents):
        variable = variables[name].to_base_variable()
        parent_name = bounds_parents.get(name, "")
        parent = schema.variables.get(parent_name)
        if parent is not None and _is_date(variable):
            schema.variables[name] = _encode_time_bounds(name, variable, parent, slab_bytes)
        elif parent is not None and variable.dtype.kind in "iuf" and "units" not in variable.attrs:
            units = _get_undecoded_units(name, parent_name, variables[parent_name].encoding)
            if not are_units_equal(units, select_time_attributes(parent.attributes)):
                variable.attrs = units | variable.attrs
            schema.variables[name] = _encode_variable(name, variable, slab_bytes)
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


def _needs_elements(variable: xarray.Variable) -> bool:
    return variable.dtype.kind in "OTU" and not isinstance(variable, xarray.IndexVariable)


def _find_decoded_parents(variables: Mapping[str, xarray.Variable]) -> dict[str, str]:
    """Returns, by the name of the bounds, the variable of decoded dates that they belong to."""
    arrays, date_names = {}, set()
    for name, variable in variables.items():
        attributes = variable.encoding | variable.attrs
        if "bounds" in attributes and _is_date(variable):
            date_names.add(name)
            attributes["units"] = "days since 1970-01-01"  # The actual units are chosen later.
        arrays[name] = [repr(dimension) for dimension in variable.dims], attributes
    parents = find_bounds_parents(arrays)
    return {name: parent for name, parent in parents.items() if parent in date_names}


def _get_undecoded_units(
    name: str, parent_name: str, parent_encoding: Mapping[str, Any]
) -> dict[str, Any]:
    """Bounds that are numbers have the units from which their time variable was decoded."""
    if "units" not in parent_encoding:
        raise InvalidArgumentError(
            f"variable {name!r} holds the bounds of {parent_name!r} as numbers without units; "
            f"decode it, or set 'units' in its attrs or in the encoding of {parent_name!r}"
        )
    return select_time_attributes(parent_encoding)


def _is_date(variable: xarray.Variable) -> bool:
    return variable.dtype.kind != "m" and _is_time(variable)


def _is_time(variable: xarray.Variable) -> bool:
    if variable.dtype.kind != "O":
        return variable.dtype.kind in "mM"
    if not isinstance(variable.dtype, np.dtype):
        return False
    # xarray examines only the first element.
    return contains_cftime_datetimes(xarray.Variable("index", _select_valid_values(variable)))


def _select_valid_values(variable: xarray.Variable) -> NDArray[Any]:
    return np.asarray(variable.values[variable.notnull().values], variable.dtype)


def _check_block(name: str, block: NDArray[Any], block_info: Any) -> NDArray[Any]:
    """Dask does not check what a task returns, and a write would broadcast it."""
    if np.shape(block) != (shape := block_info[None]["chunk-shape"]):
        raise InvalidArgumentError(
            f"variable {name!r} has a Dask block of shape {np.shape(block)}; expected {shape}"
        )
    return _fill_masked_block(name, block)


def _fill_masked_block(name: str, block: NDArray[Any]) -> NDArray[Any]:
    """xarray replaces masked elements by NaN or NaT in a NumPy array, but not in a Dask block."""
    mask = np.ma.getmask(block)
    if not mask.any():
        return np.asarray(block)
    if block.dtype.kind not in "fcmM":
        raise InvalidArgumentError(
            f"variable {name!r} has masked elements of dtype {block.dtype}; convert it to "
            + ("object" if block.dtype.kind == "S" else "float")
        )
    missing_value = np.array("NaT" if block.dtype.kind in "mM" else "nan", block.dtype)
    return np.where(mask, missing_value, np.asarray(block))


def _encode_variable(name: str, variable: xarray.Variable, slab_bytes: int) -> Variable:
    if variable.chunks is not None and variable.dtype.kind in "biufcmMS":
        check = functools.partial(_check_block, name)
        meta = np.asarray(variable.data._meta)
        variable = variable.copy(data=variable.data.map_blocks(check, meta=meta))
    if variable.dtype.kind in "OSTU" and not _is_time(variable):
        numbers = _convert_number_objects(name, variable)
        if numbers is None:
            return _encode_strings(name, variable)
        variable = variable.copy(data=numbers)
    if not isinstance(variable.dtype, np.dtype):
        raise InvalidArgumentError(
            f"variable {name!r} has dtype {variable.dtype}; expected a NumPy dtype"
        )
    if _has_missing_cftime(variable):
        return _encode_missing_cftimes(name, variable.compute(), slab_bytes)
    if variable.dtype.kind == "b":
        variable = _remove_value_encoding(variable)
    variable = _simplify_decoded_encoding(variable)
    if _is_time(variable) and (variable.chunks is None or variable.nbytes <= slab_bytes):
        variable = variable.compute()
        try:
            return _encode_numbers(name, variable, slab_bytes)
        except InvalidArgumentError:
            # Without an encoding, xarray chooses units in which every time is an integer.
            variable = _remove_value_encoding(variable)
        if variable.dtype.kind == "M":
            with contextlib.suppress(InvalidArgumentError):
                return _encode_numbers(name, variable, slab_bytes)
            # Readers compute offsets in nanoseconds. Only from this date do all of them fit.
            unit_name = UNIT_NAMES[np.datetime_data(variable.dtype)[0]]
            variable.encoding.update(units=f"{unit_name} since 1970-01-01", dtype="int64")
    return _encode_numbers(name, variable, slab_bytes)


def _has_missing_cftime(variable: xarray.Variable) -> bool:
    """Times beyond the range of datetime64[ns] are also read as cftime objects, which lack NaT."""
    if variable.dtype.kind == "O":
        return bool(variable.isnull().any())
    if variable.dtype.kind != "M" or variable.dtype == "datetime64[ns]":
        return False
    first, last = _NANOSECOND_RANGE
    return bool(variable.isnull().any() and ((variable < first) | (variable > last)).any())


def _encode_missing_cftimes(name: str, variable: xarray.Variable, slab_bytes: int) -> Variable:
    """Uses integers, for which xarray's own coder raises an error instead of inventing a date."""
    is_missing = variable.isnull().values
    values = np.where(is_missing, _select_valid_values(variable)[:1], variable.values)
    filled = variable.copy(deep=False, data=values)
    for key in MASK_AND_SCALE_ATTRIBUTES:
        filled.attrs.pop(key, None)
        filled.encoding.pop(key, None)
    filled.encoding["dtype"] = "int64"
    result = _encode_variable(name, filled, slab_bytes)
    marker = result.data.dtype.type(np.iinfo("int64").min)
    result.data = np.where(is_missing, marker, result.data)
    result.attributes["_FillValue"] = marker
    return result


def _encode_time_bounds(
    name: str, variable: xarray.Variable, parent: Variable, slab_bytes: int
) -> Variable:
    """CF requires the units of the time coordinate `parent`, which are used if they are exact."""
    inherited = {key: parent.attributes[key] for key in parent.attributes.keys() & TIME_KEYS}
    variable.encoding = inherited | variable.encoding
    result = _encode_variable(name, variable, slab_bytes)
    own = select_time_attributes(result.attributes)
    if are_units_equal(own, own | {"units": inherited["units"]}):
        result.attributes["units"] = inherited["units"]
        result.layout["has_inherited_units"] = True
    return result


def _remove_value_encoding(variable: xarray.Variable) -> xarray.Variable:
    result = variable.copy(deep=False)
    for key in _VALUE_ENCODING_KEYS:
        result.encoding.pop(key, None)
    return result


def _simplify_decoded_encoding(variable: xarray.Variable) -> xarray.Variable:
    """xarray's decoder leaves encodings that its encoder cannot apply."""
    encoding = variable.encoding
    is_masked_bool = encoding.get("dtype") in (bool, np.dtype(bool), "bool")
    factor = encoding.get("scale_factor")
    has_integer_packing = isinstance(factor, int | np.integer) and "add_offset" not in encoding
    if (is_masked_bool and variable.dtype.kind == "f") or (
        has_integer_packing and variable.dtype.kind in "iu"
    ):
        return _remove_value_encoding(variable)
    keys = [key for key in MISSING_VALUE_ATTRIBUTES if encoding.get(key) is not None]
    markers = [marker for key in keys for marker in np.ravel(encoding[key])]
    if len(markers) <= 1:
        return variable
    dtype = np.dtype(encoding.get("dtype", variable.dtype))
    with np.errstate(over="ignore"):
        distinct_count = np.unique(np.array(markers, dtype if dtype.kind == "f" else None)).size
    if distinct_count <= 1:
        return variable
    # A decoded value does not tell which of the markers it had.
    result = variable.copy(deep=False)
    result.encoding = {key: value for key, value in encoding.items() if key not in keys}
    result.encoding[keys[0]] = markers[0]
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

    marker = b""
    if not is_valid.all():
        own_marker = attributes.get("_FillValue")
        if isinstance(own_marker, str) and is_text:
            marker = encode_text(f"the _FillValue of {subject}", own_marker)
        elif isinstance(own_marker, bytes) and not is_text:
            marker = own_marker
        else:
            marker = make_unique_name("", {item.decode("latin-1") for item in items}).encode()
            attributes["_FillValue"] = marker.decode() if is_text else marker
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
    marker = added.get("_FillValue", added.get("missing_value"))
    if is_masking_inexact(encoded.dtype, variable) and isinstance(marker, encoded.dtype.type):
        data = np.where(np.isnan(variable.data), marker, data)
    is_unchanged = encoded.dtype == variable.dtype and all(
        key == "_FillValue" and np.isnan(value) for key, value in added.items()
    )
    if not is_unchanged:
        verify = functools.partial(_verify_block, name, dict(variable.attrs), added)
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
    name: str,
    own_attributes: dict[str, Any],
    added_attributes: dict[str, Any],
    encoded: NDArray[Any],
    expected: NDArray[Any],
) -> NDArray[Any]:
    """Returns `encoded` if readers decode it to `expected`, up to the declared precision."""
    if encoded.size == 0:
        return encoded
    expected = np.ravel(expected)
    own = {key: own_attributes[key] for key in own_attributes.keys() & MASK_AND_SCALE_ATTRIBUTES}
    if expected.dtype.kind in "mMO":
        # The exports are read with xarray's own coder.
        for decode in decode_values, decode_like_engine:
            _check_decoded_values(name, own | added_attributes, encoded, expected, decode)
        return encoded
    decode_numbers = functools.partial(decode_values, decode_times=False)
    _check_decoded_values(name, added_attributes, encoded, expected, decode_numbers)
    if own:
        expected = decode_numbers(name, own, expected)
        _check_decoded_values(name, own | added_attributes, encoded, expected, decode_numbers)
    return encoded


def _check_decoded_values(
    name: str,
    attributes: Mapping[str, Any],
    encoded: NDArray[Any],
    expected: NDArray[Any],
    decode: Callable[..., NDArray[Any]],
) -> None:
    subject = f"variable {name!r} is encoded as {encoded.dtype} with {dict(attributes)}"
    try:
        actual, expected = unify_date_types(decode(name, attributes, np.ravel(encoded)), expected)
        is_kept = actual == expected
        if expected.dtype.kind in "mM":  # The comparison can overflow in the finer resolution.
            is_kept &= actual.astype(expected.dtype) == expected
        is_kept |= (actual != actual) & (expected != expected)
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
