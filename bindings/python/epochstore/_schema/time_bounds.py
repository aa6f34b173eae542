"""Keeps the values of stored time bounds, which inherit the units of their time coordinate."""

from collections.abc import Callable, Mapping, Sequence
from typing import Any, TypeAlias, TypeVar

import numpy as np
from xarray.coding.times import decode_cf_datetime

from .. import _core
from .._array import ArrayDescription
from .._conversion import encode_attribute
from ..errors import (
    ConflictError,
    DataLostError,
    InvalidArgumentError,
    NotFoundError,
    SnapshotReleasedError,
)
from ..reader import ArrayReader, Snapshot
from ..writer import Epoch
from .model import Schema
from .time_decoding import TIME_KEYS, is_date_unit

_Result = TypeVar("_Result")
# The dimension names and the attributes, by array name.
_Arrays: TypeAlias = Mapping[str, tuple[Sequence[str], Mapping[str, Any]]]


def link_time_bounds(arrays: _Arrays) -> dict[str, str]:
    """Returns the name of each time variable's bounds; see src/archive/dataset_rules.h."""
    entries = []
    for name, (dimensions, attributes) in arrays.items():
        keys = [key for key in (*TIME_KEYS, "bounds") if isinstance(attributes.get(key), str)]
        texts = {key: encode_attribute(name, key, attributes[key]) for key in keys}
        entries.append((name, dimensions, texts))
    return dict(_core.link_time_bounds(entries))


def find_bounds_parents(arrays: _Arrays) -> dict[str, str]:
    """Returns, by the name of the bounds, the time variable that they inherit from."""
    return {bounds: parent for parent, bounds in reversed(link_time_bounds(arrays).items())}


def check_undecoded_bounds(arrays: _Arrays) -> None:
    """Refuses bounds whose units contradict their times', as after a correction of only those."""
    for name, parent in find_bounds_parents(arrays).items():
        expected = select_time_attributes(arrays[parent][1])
        actual = select_time_attributes({**expected, **arrays[name][1]})
        if not are_units_equal(expected, actual):
            raise InvalidArgumentError(
                f"variable {name!r} holds the bounds of {parent!r}, but has {actual} instead of "
                f"{expected}; correct the attributes of both, or decode the times if both are right"
            )


def find_inherited_attributes(epoch: Epoch, schema: Schema) -> dict[str, dict[str, Any]]:
    """Returns, by array name, the attributes that stored bounds need once `schema` is written."""
    stored = _read_related_arrays(epoch, schema)
    if not stored:
        return {}
    written = {name: (item.dimensions, item.attributes) for name, item in schema.variables.items()}
    updated = {**stored, **written}
    updated_parents = find_bounds_parents(updated)
    result = {}
    for name, parent in find_bounds_parents(stored).items():
        if name in written:
            continue
        own = stored[name][1]
        inherited = updated[updated_parents[name]][1] if name in updated_parents else {}
        previous = select_time_attributes({**stored[parent][1], **own})
        if are_units_equal(previous, select_time_attributes({**inherited, **own})):
            continue
        if not epoch._array_log:  # Another rank may be replacing the bounds.
            raise InvalidArgumentError(
                f"variable {updated_parents.get(name, parent)!r} would change the stored variable "
                f"{name!r}, which inherits {previous} from {parent!r}; write both, or keep that "
                "encoding and the attribute 'bounds'"
            )
        result[name] = previous
    return result


def _read_related_arrays(epoch: Epoch, schema: Schema) -> _Arrays:
    """Returns the stored bounds that `schema` can affect, and all their possible time variables."""
    references, replaced = [], {}
    for name, variable in schema.variables.items():
        if is_date_unit(variable.attributes.get("units")) or variable.dimensions == (name,):
            attributes = read_array_attributes(epoch, name) or {}
            replaced[name] = variable.dimensions, attributes
            references += [
                str(item["bounds"])
                for item in (attributes, variable.attributes)
                if "bounds" in item and is_date_unit(item.get("units"))
            ]
    if not references:
        return {}
    base_names = {reference.rpartition("/")[2] for reference in references}
    arrays = [ArrayDescription(*entry) for entry in epoch._handle.list_arrays()]
    bounds = [array for array in arrays if array.name.rpartition("/")[2] in base_names]
    shapes = {array.shape for array in bounds if array.name not in schema.variables}
    if not shapes:
        return {}
    parent_shapes = {
        shape[:axis] + shape[axis + 1 :] for shape in shapes for axis in range(len(shape))
    }
    return replaced | {
        array.name: (array.dimension_names, read_array_attributes(epoch, array.name) or {})
        for array in bounds + [array for array in arrays if array.shape in parent_shapes]
    }


def read_array_attributes(epoch: Epoch, name: str) -> dict[str, Any] | None:
    """Returns None unless a dataset of this rank, or the newest snapshot, has the array `name`."""
    if name in epoch._dataset_attributes:
        return epoch._dataset_attributes[name]
    return read_stored_array(epoch, name, lambda array: dict(array.attrs))


def read_stored_array(
    epoch: Epoch, name: str, read: Callable[[ArrayReader], _Result]
) -> _Result | None:
    """Returns None unless the newest snapshot has a readable array `name`."""
    return read_newest_snapshot(epoch, lambda snapshot: read(snapshot.open_array(name)))


def read_newest_snapshot(epoch: Epoch, read: Callable[[Snapshot], _Result]) -> _Result | None:
    """Returns None if `read` needs an object that is absent, lost, or of another kind."""
    container = epoch._container
    number = container._handle.get_committed_epoch()
    while True:
        try:
            with Snapshot(container, container._open_unpinned_snapshot(number)) as snapshot:
                return read(snapshot)
        except (ConflictError, DataLostError, InvalidArgumentError, NotFoundError):
            return None
        except SnapshotReleasedError:  # Without a pin, a commit can release the epoch.
            previous_number, number = number, container._handle.get_committed_epoch()
            if number == previous_number:
                raise


def select_time_attributes(attributes: Mapping[str, Any]) -> dict[str, Any]:
    return {"calendar": "standard"} | {
        key: attributes[key] for key in attributes.keys() & TIME_KEYS
    }


def are_units_equal(first: Mapping[str, Any], second: Mapping[str, Any]) -> bool:
    """xarray changes the spelling of the units and of the calendar that it is given."""
    if first == second or "units" not in second:
        return first == second
    try:
        samples = [decode_cf_datetime(np.arange(2), **item) for item in (first, second)]
    except (OverflowError, ValueError):
        return False
    return repr(samples[0]) == repr(samples[1])
