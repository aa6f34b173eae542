"""Keeps xarray's own coders from returning wrong values for a NetCDF export.

They decode a missing cftime element as the reference date, and mask 64-bit integers in float64. The
export changes attributes of such variables without changing their meaning in the CF conventions.
"""

import contextlib
import warnings
from collections.abc import Mapping
from typing import Any

import numpy as np
from xarray.coding.times import decode_cf_datetime

from ._casting import check_exact_masking
from ._schema import MISSING_VALUE_ATTRIBUTES, Schema, Variable
from ._time_bounds import find_bounds_parents, select_time_attributes
from ._time_decoding import NETCDF_INTEGER_FILL_VALUES, decode_values, is_date_unit
from .errors import InvalidArgumentError

# Lists the changed attributes, for the import.
_OVERRIDE_ATTRIBUTE = "_epochstore_overrides"
_PACKING_KEYS = ("scale_factor", "add_offset")
# Malformed attributes give a reader the same error, and must not prevent the conversion.
_DECODING_ERRORS = (AttributeError, KeyError, OverflowError, TypeError, ValueError)


def find_attribute_overrides(schema: Schema, slab_bytes: int) -> dict[str, dict[str, Any]]:
    """Returns the attributes to replace, by variable name. None removes an attribute."""
    variables = schema.variables
    parents = find_bounds_parents(
        {name: (item.dimensions, item.attributes) for name, item in variables.items()}
    )
    result = {}
    for name, variable in variables.items():
        inherited = variables[parents[name]].attributes if name in parents else {}
        time_attributes = select_time_attributes(inherited | variable.attributes)
        overrides = {}
        is_decoded = is_date_unit(time_attributes.get("units"))
        if is_decoded and _has_missing_cftime(name, variable, time_attributes, slab_bytes):
            # xarray decodes only lower case, whereas cftime and UDUNITS accept any.
            units = time_attributes["units"].replace("since", "SINCE")
            overrides, is_decoded = time_attributes | {"units": units}, False
        if not is_decoded:
            overrides |= _find_masking_overrides(name, variable, slab_bytes)
        if names := [key for key in ("units", "scale_factor") if overrides.get(key)]:
            overrides[_OVERRIDE_ATTRIBUTE] = " ".join(names)
        digest = variable.layout.get("import_digest")
        if overrides and (digest is None or digest != variable.compute_digest(slab_bytes)):
            result[name] = overrides
    return result


def warn_of_unreadable_variables(overrides: Mapping[str, Mapping[str, Any]]) -> None:
    """xarray's error for such a variable does not name it."""
    for name, attributes in overrides.items():
        if attributes.get("scale_factor"):
            warnings.warn(
                f"variable {name!r} has missing values beside integers that float64 rounds, so "
                "xarray reads it from the NetCDF file only with mask_and_scale=False",
                stacklevel=4,
            )


def record_imported_defects(schema: Schema, slab_bytes: int) -> None:
    """Lets an export reproduce each variable of an imported file while its values are unchanged."""
    for name in find_attribute_overrides(schema, slab_bytes):
        variable = schema.variables[name]
        variable.layout["import_digest"] = variable.compute_digest(slab_bytes)


def undo_attribute_overrides(schema: Schema) -> None:
    for variable in schema.variables.values():
        attributes = variable.attributes
        names = str(attributes.pop(_OVERRIDE_ATTRIBUTE, "")).split()
        if "units" in names and isinstance(attributes.get("units"), str):
            attributes["units"] = attributes["units"].replace("SINCE", "since")
        if "scale_factor" in names and np.array_equal(attributes.get("scale_factor", 0), 1):
            del attributes["scale_factor"]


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


def _find_masking_overrides(name: str, variable: Variable, slab_bytes: int) -> dict[str, Any]:
    attributes, dtype = variable.attributes, variable.data.dtype
    if (
        dtype not in ("int64", "uint64")
        or attributes.keys() & _PACKING_KEYS
        or str(attributes.get("dtype")).startswith("timedelta64")
    ):
        return {}
    markers = _list_markers(variable)
    if not markers:
        return {}
    try:
        for values in variable.read_slabs(slab_bytes):
            check_exact_masking(name, values, markers)
    except InvalidArgumentError:
        markers.append(dtype.type(NETCDF_INTEGER_FILL_VALUES[dtype.name]))  # The default marker.
        if any(np.isin(values, markers).any() for values in variable.read_slabs(slab_bytes)):
            # xarray masks in the type of this attribute, and raises an error for NaN in integers.
            return {"scale_factor": dtype.type(1)}
        return dict.fromkeys((*MISSING_VALUE_ATTRIBUTES, "scale_factor"))
    return {}
