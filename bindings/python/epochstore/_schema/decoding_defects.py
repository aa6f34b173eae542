"""Keeps xarray's own coders from returning wrong values for a NetCDF export.

They decode a missing cftime element as the reference date, mask 64-bit integers in float64, and let
integer products wrap around. The export changes attributes of such variables without changing their
meaning in the CF conventions, or refuses them.
"""

import contextlib
import dataclasses
from collections.abc import Iterator, Mapping
from typing import Any

import numpy as np
from xarray.coding.times import decode_cf_datetime

from .._casting import check_exact_masking, check_exact_products
from ..errors import InvalidArgumentError
from .model import MISSING_VALUE_ATTRIBUTES, Schema, Variable
from .time_bounds import find_bounds_parents
from .time_decoding import NETCDF_INTEGER_FILL_VALUES, TIME_KEYS, decode_values, is_date_unit

# These let the import undo the changes. The first lists the attributes that bounds had inherited.
_OVERRIDE_ATTRIBUTE = "_epochstore_overrides"
_UPPER_CASE_FLAG = "SINCE"
_UNUSED_MARKER_PREFIX = "_epochstore_unused_"
_PACKING_KEYS = ("scale_factor", "add_offset")
_ROUNDING_REFUSAL = (
    "xarray would round its 64-bit integers to mask the missing ones; pass drop_variables, use "
    "`epochstore export`, or accept the rounding by setting its attribute scale_factor to 1.0"
)
# Malformed attributes give a reader the same error, and must not prevent the conversion.
_DECODING_ERRORS = (AttributeError, KeyError, OverflowError, TypeError, ValueError)


def find_attribute_overrides(schema: Schema, slab_bytes: int) -> dict[str, dict[str, Any]]:
    """Returns the attributes to replace, by variable name. None removes an attribute."""
    result = {}
    for name, overrides in _list_defects(schema, slab_bytes):
        variable = schema.variables[name]
        digest = variable.layout.get("import_digest")
        if digest is not None and digest == variable.compute_digest(slab_bytes):
            is_implicit = variable.layout.get("has_implicit_marker")
            is_implicit = is_implicit and "scale_factor" not in variable.attributes
            if is_implicit and _list_markers(variable) == [_get_default_marker(variable)]:
                result[name] = _omit_markers(variable) if isinstance(overrides, str) else overrides
            continue
        if isinstance(overrides, str):
            raise InvalidArgumentError(f"cannot export variable {name!r}: {overrides}")
        result[name] = overrides
    return result


def record_imported_defects(schema: Schema, slab_bytes: int) -> None:
    """Lets an export reproduce each variable of an imported file while its values are unchanged."""
    for name, _ in _list_defects(schema, slab_bytes):
        variable = schema.variables[name]
        variable.layout["import_digest"] = variable.compute_digest(slab_bytes)


def undo_attribute_overrides(schema: Schema, slab_bytes: int) -> None:
    variables = schema.variables
    flags = {
        name: str(variable.attributes.pop(_OVERRIDE_ATTRIBUTE, "")).split()
        for name, variable in variables.items()
    }
    for name, variable in variables.items():
        attributes = variable.attributes
        if _UPPER_CASE_FLAG in flags[name] and isinstance(attributes.get("units"), str):
            attributes["units"] = attributes["units"].replace("SINCE", "since")
        _restore_markers(variable, slab_bytes)
    for name, parent_name in _find_parents(schema).items():
        attributes, inherited = variables[name].attributes, variables[parent_name].attributes
        for key in attributes.keys() & flags[name]:
            if np.array_equal(attributes[key], inherited.get(key, ())):
                del attributes[key]


def _restore_markers(variable: Variable, slab_bytes: int) -> None:
    """In an edited export, the default marker is missing, and an omitted one is a valid value."""
    attributes, dtype = variable.attributes, variable.data.dtype
    omitted_markers = {
        key: attributes.pop(_UNUSED_MARKER_PREFIX + key)
        for key in MISSING_VALUE_ATTRIBUTES
        if _UNUSED_MARKER_PREFIX + key in attributes
    }
    if not omitted_markers or dtype not in ("int64", "uint64"):
        return
    default_marker = _get_default_marker(variable)
    if "_FillValue" not in attributes and _has_element(variable, default_marker, slab_bytes):
        attributes["_FillValue"] = default_marker
        if not is_date_unit(attributes.get("units")):  # Dates need their other overrides again.
            variable.layout["has_implicit_marker"] = True
            variable.layout["import_digest"] = variable.compute_digest(slab_bytes)
        return
    for key, marker in omitted_markers.items():
        if np.asarray(marker).dtype == dtype and not _has_element(variable, marker, slab_bytes):
            attributes.setdefault(key, marker)


def _get_default_marker(variable: Variable) -> Any:
    dtype = variable.data.dtype
    return dtype.type(NETCDF_INTEGER_FILL_VALUES[dtype.name])


def _has_element(variable: Variable, candidates: Any, slab_bytes: int) -> bool:
    return any(np.isin(values, candidates).any() for values in variable.read_slabs(slab_bytes))


def _omit_markers(variable: Variable) -> dict[str, Any]:
    stored = variable.convert_markers().items()
    removed = dict.fromkeys((*MISSING_VALUE_ATTRIBUTES, "scale_factor"))
    return removed | {_UNUSED_MARKER_PREFIX + key: value for key, value in stored}


def _find_parents(schema: Schema) -> dict[str, str]:
    variables = schema.variables.items()
    return find_bounds_parents(
        {name: (item.dimensions, item.attributes) for name, item in variables}
    )


def _list_defects(schema: Schema, slab_bytes: int) -> Iterator[tuple[str, dict[str, Any] | str]]:
    """Yields each variable that xarray would misread, with its overrides or a refusal's reason."""
    parents = _find_parents(schema)
    for name, variable in schema.variables.items():
        if reason := _describe_wrapped_product(variable, slab_bytes):
            yield name, f"{reason} in xarray; pass drop_variables, or use `epochstore export`"
            continue
        inherited = schema.variables[parents[name]].attributes if name in parents else {}
        attributes = inherited | variable.attributes
        time_attributes = {key: attributes[key] for key in TIME_KEYS if key in attributes}
        overrides = _widen_imported_factor(variable, slab_bytes)
        if is_date_unit(time_attributes.get("units")):
            if not _has_missing_cftime(name, variable, time_attributes, slab_bytes):
                yield from [(name, overrides)] if overrides else []
                continue
            flags = [_UPPER_CASE_FLAG, *sorted(time_attributes.keys() - variable.attributes.keys())]
            # xarray decodes only lower case, whereas cftime and UDUNITS accept any.
            units = time_attributes["units"].replace("since", "SINCE")
            overrides |= time_attributes | {"units": units, _OVERRIDE_ATTRIBUTE: " ".join(flags)}
        masking = _find_masking_overrides(name, variable, slab_bytes)
        if masking is None:
            yield name, _ROUNDING_REFUSAL
        elif overrides or masking:
            yield name, overrides | masking


def _widen_imported_factor(variable: Variable, slab_bytes: int) -> dict[str, Any]:
    """xarray rounds the elements to a float32 `scale_factor` before it masks them."""
    if (
        not isinstance(variable.attributes.get("scale_factor"), np.float32)
        or "scale_factor" not in variable.layout.get("attributes", {})
        or variable.data.dtype.kind not in "iuf"
    ):
        return {}
    try:
        attributes = dataclasses.replace(variable, layout={}).convert_netcdf_attributes(
            False, set()
        )
    except ValueError:
        return {}
    if attributes["scale_factor"].dtype == np.float32:
        return {}
    markers = _list_markers(variable)
    for values in variable.read_slabs(slab_bytes):
        with np.errstate(over="ignore"):
            if (np.isin(values.astype("f4"), markers) != np.isin(values, markers)).any():
                return {"scale_factor": attributes["scale_factor"]}
    return {}


def _describe_wrapped_product(variable: Variable, slab_bytes: int) -> str | None:
    if (
        variable.data.dtype.kind not in "iu"
        or variable.attributes.keys() & _PACKING_KEYS != {"scale_factor"}
        or _list_markers(variable)
    ):
        return None
    try:
        packing = variable.convert_netcdf_attributes(False, set())
    except ValueError:  # The export refuses these attributes.
        return None
    factor = np.asarray(packing["scale_factor"])
    if factor.size != 1 or factor.dtype not in ("int64", "uint64"):
        return None  # A narrower integer type holds all products.
    try:
        for values in variable.read_slabs(slab_bytes):
            check_exact_products("it", values, packing, factor.dtype)
    except InvalidArgumentError as error:
        return str(error)
    return None


def _has_missing_cftime(
    name: str, variable: Variable, time_attributes: Mapping[str, Any], slab_bytes: int
) -> bool:
    kind = variable.data.dtype.kind
    markers = _list_markers(variable) if kind in "iuf" else []
    if kind != "f" and not markers:
        return False
    has_missing_element, extremes = False, []
    for values in variable.read_slabs(slab_bytes):
        valid = values[np.isfinite(values) & np.isin(values, markers, invert=True)]
        has_missing_element |= valid.size < values.size
        extremes += [valid.min(), valid.max()] if valid.size else []
    if not has_missing_element:
        return False
    packing = {key: variable.attributes[key] for key in variable.attributes.keys() & _PACKING_KEYS}
    with contextlib.suppress(*_DECODING_ERRORS):
        numbers = decode_values(name, packing, np.array(extremes or [0]))
        decode_cf_datetime(numbers, **time_attributes, use_cftime=False)
        return False
    with contextlib.suppress(*_DECODING_ERRORS):
        decode_cf_datetime(np.zeros(1), **time_attributes, use_cftime=True)
        return True
    return False


def _list_markers(variable: Variable) -> list[Any]:
    return [item for value in variable.convert_markers().values() for item in np.ravel(value)]


def _find_masking_overrides(
    name: str, variable: Variable, slab_bytes: int
) -> dict[str, Any] | None:
    attributes, dtype = variable.attributes, variable.data.dtype
    factor = variable.find_masked_factor()
    if (
        dtype not in ("int64", "uint64")
        or (attributes.keys() & _PACKING_KEYS and factor is None)
        or str(attributes.get("dtype")).startswith("timedelta64")
    ):
        return {}
    markers = _list_markers(variable)
    if not markers:
        return {}
    try:
        for values in variable.read_slabs(slab_bytes):
            check_exact_masking(name, values, markers, factor or 1)
    except InvalidArgumentError:
        candidates = [*markers, _get_default_marker(variable)]
        if factor is not None or _has_element(variable, candidates, slab_bytes):
            return None
        return _omit_markers(variable)
    return {}
