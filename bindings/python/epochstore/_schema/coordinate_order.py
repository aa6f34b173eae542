"""Refuses a commit in which a dataset's coordinate would relabel the elements of another array.

An array keeps the labels that were current when its epoch last declared it. The client's logs of
its undecided epochs (see _array_log.py) and the newest snapshot give those labels.
"""

import functools
import itertools
from collections.abc import Iterable, Iterator, Mapping
from typing import Any, NamedTuple

import numpy as np

from .._array import ArrayDescription
from .._array_log import MAX_COPIED_BYTES, ArrayLog, Change, is_dimension_coordinate
from .._array_state import ArrayState, make_filled_state, select_sample
from .._dimensions import check_dimension_lengths
from ..errors import InvalidArgumentError
from ..reader import ArrayReader
from ..writer import Epoch
from .label_comparison import has_characters, list_reordered_dimensions
from .model import Schema, Variable
from .time_bounds import read_array_attributes, read_stored_array

# Of the arrays with equal dimensions, which have the same coordinates in xarray. Reading the
# attributes of all would make each rewrite of a variable slower with the size of the container.
_MAX_SAMPLE_COUNT = 8


class _Coordinate(NamedTuple):
    state: ArrayState
    dimensions: tuple[str, ...]  # Without that of the characters.
    ordered_dimensions: set[str]  # Those along which the dataset depends on its order.


class DatasetLabels(NamedTuple):
    dimensions: set[str]
    coordinates: dict[str, _Coordinate]


def read_dataset_labels(epoch: Epoch, schema: Schema) -> DatasetLabels | None:
    """Copies the variables that label the elements of others, if `epoch` can check them."""
    if not (log := epoch._array_log):
        return None
    arrays = _list_arrays(epoch)
    other_arrays = [array for array in arrays if array.name not in schema.variables]
    label_dimensions = _find_coordinates(schema)
    label_dimensions |= _find_replaced_coordinates(epoch, schema, label_dimensions, arrays)
    coordinates = {}
    for name, dimensions in label_dimensions.items():
        variable = schema.variables[name]
        ordered, data = _list_ordered_dimensions(schema, label_dimensions, name), variable.data
        # The source of a Dask array may be closed before the commit, so nothing stays lazy.
        if (
            not hasattr(data, "dask")
            or data.nbytes <= MAX_COPIED_BYTES
            or _select_arrays(other_arrays, ordered)
        ):
            data = np.array(data[tuple(slice(0, length) for length in data.shape)])
            data.flags.writeable = False
            data = _share_previous_copy(log, name, data)
            state = ArrayState(variable.dimensions, variable.attributes, data)
        else:
            needs_sample = ordered or not _list_indexed_dimensions(label_dimensions).issuperset(
                dimensions
            )
            sample = np.array(data[select_sample(data.shape)]) if needs_sample else None
            data = np.broadcast_to(np.zeros((), data.dtype), data.shape)
            state = ArrayState(variable.dimensions, variable.attributes, data, False, sample)
        coordinates[name] = _Coordinate(state, dimensions, ordered)
    all_dimensions = {name for item in schema.variables.values() for name in item.dimensions}
    return DatasetLabels(all_dimensions, coordinates)


def _share_previous_copy(log: ArrayLog, name: str, data: np.ndarray) -> np.ndarray:
    """The datasets of an epoch usually repeat their coordinates."""
    for dataset in reversed(log.datasets):
        if name in dataset.coordinates:
            state = dataset.coordinates[name].state
            if state.has_values and (previous := state.encoded).dtype == data.dtype:
                is_equal = np.array_equal(previous, data, equal_nan=data.dtype.kind == "f")
                return previous if is_equal else data
    return data


def _find_coordinates(schema: Schema) -> dict[str, tuple[str, ...]]:
    """Returns the dimensions of the labels, by variable name."""
    owners: list[Schema | Variable] = [schema, *schema.variables.values()]
    references = {name for owner in owners for name in _list_references(owner.attributes)}
    return {
        name: _get_label_dimensions(variable)
        for name, variable in schema.variables.items()
        if name.rpartition("/")[2] in references
        or variable.layout.get("is_global_coordinate")
        or is_dimension_coordinate(name, _get_label_dimensions(variable))
    }


def _list_indexed_dimensions(coordinates: dict[str, tuple[str, ...]]) -> set[str]:
    return {item[0] for key, item in coordinates.items() if is_dimension_coordinate(key, item)}


def _list_references(attributes: Mapping[str, Any]) -> list[str]:
    return [path.rpartition("/")[2] for path in str(attributes.get("coordinates", "")).split()]


def _get_label_dimensions(variable: Variable) -> tuple[str, ...]:
    is_text = has_characters(variable.data) and not variable.layout.get("is_single_bytes")
    return variable.dimensions[:-1] if is_text else variable.dimensions


def _find_replaced_coordinates(
    epoch: Epoch,
    schema: Schema,
    coordinates: dict[str, tuple[str, ...]],
    arrays: list[ArrayDescription],
) -> dict[str, tuple[str, ...]]:
    """Returns the data variables that replace a coordinate of the arrays that `schema` omits."""

    @functools.cache
    def read_references(name: str) -> list[str]:
        return _list_references(read_array_attributes(epoch, name) or {})

    other_arrays = [array for array in arrays if array.name not in schema.variables]
    groups: dict[tuple[str, ...], list[str]] = {}
    for array in other_arrays:
        groups.setdefault(array.dimension_names, []).append(array.name)
    indexed = _list_indexed_dimensions(coordinates)
    result = {}
    for stored in arrays:
        if stored.name not in schema.variables or stored.name in coordinates:
            continue
        previous = stored.dimension_names[: stored.ndim - has_characters(stored)]
        current = _get_label_dimensions(schema.variables[stored.name])
        if indexed.issuperset(previous) and set(previous) <= set(current):
            continue
        if is_dimension_coordinate(stored.name, previous) or any(
            stored.name.rpartition("/")[2] in read_references(name)
            for dimensions, names in groups.items()
            if set(previous).issubset(dimensions)
            for name in (names[:_MAX_SAMPLE_COUNT] if set(previous) <= set(current) else names)
        ):
            result[stored.name] = current
    return result


def _list_ordered_dimensions(
    schema: Schema, coordinates: dict[str, tuple[str, ...]], name: str
) -> set[str]:
    """A dataset that has only the labels corrects them on purpose. An index decides alone."""
    dimensions = set(coordinates[name])
    label_names = {name}
    if not is_dimension_coordinate(name, coordinates[name]):
        label_names = set(coordinates)
        dimensions -= _list_indexed_dimensions(coordinates)
    return dimensions & {
        dimension
        for key, variable in schema.variables.items()
        if key not in label_names
        for dimension in variable.dimensions
    }


def _list_arrays(epoch: Epoch) -> list[ArrayDescription]:
    return [ArrayDescription(*entry) for entry in epoch._handle.list_arrays()]


def check_epoch(epoch: Epoch) -> None:
    """Checks the datasets of `epoch`, and those of later epochs that finished before it."""
    if not (log := epoch._array_log):
        return
    with log.check_lock:
        log.final_arrays = None
        logs = epoch._container._dataset_state.array_logs.copy() | {epoch.number: log}
        numbers = sorted(key for key, item in logs.items() if key >= epoch.number and item.datasets)
        arrays = _list_arrays(epoch) if numbers else []
        for number in numbers:
            with logs[number].check_lock:
                later_arrays = arrays if number == epoch.number else logs[number].final_arrays
            if later_arrays is None:
                continue
            changed_names = log.last_steps.keys() - {
                name
                for key, item in logs.items()
                if epoch.number < key <= number
                for name in item.last_steps.copy()
            }
            merged_arrays = [array for array in later_arrays if array.name not in changed_names]
            merged_arrays += [array for array in arrays if array.name in changed_names]
            _check_datasets(epoch, logs, number, sorted(merged_arrays, key=lambda item: item.name))
        if not epoch._handle.is_discarding_updates():
            log.final_arrays = arrays


def _check_datasets(
    epoch: Epoch, logs: dict[int, ArrayLog], number: int, arrays: list[ArrayDescription]
) -> None:
    """`arrays` are those of the epoch `number`."""
    log = logs[number]
    if epoch._handle.is_discarding_updates():  # A checkpoint's listing has timed out.
        return
    check_dimension_lengths(arrays, set().union(*(item.dimensions for item in log.datasets)))
    last_steps = {}
    # The last dataset with a coordinate decides its dimensions, but perhaps not its order.
    for step, dataset in enumerate(log.datasets):
        for name, coordinate in dataset.coordinates.items():
            last_steps[name, False] = last_steps[name, bool(coordinate.ordered_dimensions)] = step
    for name, step in sorted({(name, step) for (name, _), step in last_steps.items()}):
        coordinate = log.datasets[step].coordinates[name]
        if step != last_steps.get((name, True)):
            coordinate = coordinate._replace(ordered_dimensions=set())
        earlier_arrays = [
            array
            for array in arrays
            if array.dimension_names and array.name != name
            if log.last_steps.get(array.name, -1) <= step
        ]
        if not earlier_arrays:
            continue
        needs_values = bool(_select_arrays(earlier_arrays, coordinate.ordered_dimensions))
        bases = _list_base_states(epoch, logs, number, name, needs_values)
        for last_step, state in _replay_changes(log, name, bases, step):
            affected = [
                array for array in earlier_arrays if log.last_steps.get(array.name, -1) <= last_step
            ]
            _check_labels(name, state, coordinate, affected, number)


def _select_arrays(arrays: list[ArrayDescription], dimensions: set[str]) -> list[ArrayDescription]:
    return [array for array in arrays if dimensions.intersection(array.dimension_names)]


def _list_base_states(
    epoch: Epoch, logs: dict[int, ArrayLog], number: int, name: str, needs_values: bool
) -> list[ArrayState | None]:
    """An undecided epoch may commit or abort, so its labels and the stored ones both count."""

    def read_state(array: ArrayReader) -> ArrayState:
        if needs_values:
            return ArrayState(array.dimension_names, dict(array.attrs), array[...])
        return make_filled_state(array)._replace(has_values=False)

    numbers = sorted(key for key, item in logs.items() if key < number and name in item.changes)
    committed_epoch = epoch._container._handle.get_committed_epoch() if numbers else 0
    states = [_freeze(read_stored_array(epoch, name, read_state))]
    for key in numbers:
        if key > committed_epoch:
            states.append(_apply_changes(states[-1], logs[key].changes[name].copy()))
    return states


def _replay_changes(
    log: ArrayLog, name: str, bases: list[ArrayState | None], last_step: int
) -> Iterator[tuple[int, ArrayState]]:
    """Yields each version of the array, with the last step in which it was current."""
    changes = [item for item in log.changes[name] if item[0] <= last_step]
    steps = [(key, list(group)) for key, group in itertools.groupby(changes, lambda item: item[0])]
    for state in bases:
        for step, group in steps:
            if state:
                yield step - 1, state
            state = _apply_changes(state, group)
        if state:
            yield last_step, state


def _apply_changes(
    state: ArrayState | None, changes: Iterable[tuple[int, Change]]
) -> ArrayState | None:
    for _, change in changes:
        state = change(state)
    return _freeze(state)


def _freeze(state: ArrayState | None) -> ArrayState | None:
    if state:
        state.encoded.flags.writeable = False
    return state


def _check_labels(
    name: str,
    previous: ArrayState,
    current: _Coordinate,
    arrays: list[ArrayDescription],
    number: int,
) -> None:
    """`arrays` were written for the labels `previous`."""
    # A selection such as isel(z=0) keeps a coordinate, but without one of its dimensions.
    dimensions = set(
        previous.dimensions[: previous.encoded.ndim - has_characters(previous.encoded)]
    )
    kept_names = {path.rpartition("/")[2] for path in current.dimensions}
    relabelled = []
    if any(path.rpartition("/")[2] not in kept_names for path in dimensions):
        relabelled = [array for array in arrays if dimensions.issubset(array.dimension_names)]
    if not relabelled and (arrays := _select_arrays(arrays, current.ordered_dimensions)):
        reordered = list_reordered_dimensions(name, previous, current.state, current.dimensions)
        if reordered is None:
            raise InvalidArgumentError(
                f"the coordinate {name!r} of a dataset in epoch {number} cannot be compared with "
                f"the uncommitted one of variable {arrays[0].name!r}, whose values are unknown; "
                "commit that first, or drop the coordinate from the dataset"
            )
        relabelled = _select_arrays(arrays, reordered & current.ordered_dimensions)
    if relabelled:
        raise InvalidArgumentError(
            f"a dataset in epoch {number} has reordered the coordinate {name!r} or changed its "
            f"dimensions, which would relabel the elements of variable {relabelled[0].name!r}; "
            "replace or delete that in the same epoch, or drop the coordinate from the dataset"
        )
