"""Keeps the values of stored time bounds, which inherit the units of their time coordinate."""

from collections.abc import Callable, Mapping
from typing import Any, TypeVar

import numpy as np
from xarray.coding.times import decode_cf_datetime

from ._schema import Schema
from ._time_decoding import TIME_KEYS, is_date_unit
from .errors import (
    ConflictError,
    DataLostError,
    InvalidArgumentError,
    NotFoundError,
    SnapshotReleasedError,
)
from .reader import ArrayReader, Snapshot
from .writer import Epoch

_Result = TypeVar("_Result")


def find_inherited_attributes(epoch: Epoch, schema: Schema) -> dict[str, dict[str, Any]]:
    """Returns, by array name, the attributes that stored bounds need once `schema` is written."""
    result = {}
    for name, variable in schema.variables.items():
        if not is_date_unit(variable.attributes.get("units")):
            continue
        stored = _read_attributes(epoch, name) or {}
        bounds_name = stored.get("bounds")
        if not isinstance(bounds_name, str) or bounds_name in schema.variables:
            continue
        own = _read_attributes(epoch, bounds_name)
        if own is None or not is_date_unit(stored.get("units")):
            continue
        is_parent = str(variable.attributes.get("bounds")) == bounds_name
        previous = _select_time_attributes(stored | own)
        current = _select_time_attributes(variable.attributes | own if is_parent else own)
        if _are_units_equal(previous, current) or bounds_name not in dict(
            epoch._handle.list_arrays()
        ):
            continue
        if not epoch._declares_all_arrays:  # Another rank may be replacing the bounds.
            raise InvalidArgumentError(
                f"variable {name!r} would change the stored variable {bounds_name!r}, which "
                f"inherits {previous} from it; write both, or keep that encoding and the "
                "attribute 'bounds'"
            )
        result[bounds_name] = previous
    return result


def _read_attributes(epoch: Epoch, name: str) -> dict[str, Any] | None:
    """Returns None unless a dataset of this rank, or the newest snapshot, has the array `name`."""
    if name in epoch._dataset_attributes:
        return epoch._dataset_attributes[name]
    return read_stored_array(epoch, name, lambda array: dict(array.attrs))


def read_stored_array(
    epoch: Epoch, name: str, read: Callable[[ArrayReader], _Result]
) -> _Result | None:
    """Returns None unless the newest snapshot has a readable array `name`. Moves no base epoch."""
    container = epoch._container
    number = container.get_committed_epoch()
    while True:
        try:
            with Snapshot(container, container._borrow_handle(number)) as snapshot:
                return read(snapshot.open_array(name))
        except (ConflictError, DataLostError, InvalidArgumentError, NotFoundError):
            return None
        except SnapshotReleasedError:  # Without a pin, a commit can release the epoch.
            previous_number, number = number, container.get_committed_epoch()
            if number == previous_number:
                raise


def _select_time_attributes(attributes: Mapping[str, Any]) -> dict[str, Any]:
    return {"calendar": "standard"} | {
        key: attributes[key] for key in attributes.keys() & TIME_KEYS
    }


def _are_units_equal(first: Mapping[str, Any], second: Mapping[str, Any]) -> bool:
    """xarray changes the spelling of the units and of the calendar that it is given."""
    if first == second or "units" not in second:
        return first == second
    try:
        samples = [decode_cf_datetime(np.arange(2), **item) for item in (first, second)]
    except (OverflowError, ValueError):
        return False
    return repr(samples[0]) == repr(samples[1])
