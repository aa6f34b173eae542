"""Checkpoints the Veros ocean model to EpochStore instead of HDF5 restart files.

The arrays follow the CF conventions, so analysis tools can read them: they have coordinates, units
and the order (z, y, x). The current time level of a variable has its name; the other two are in the
groups `previous` and `next`.
"""

from collections.abc import Iterator
from typing import Any, NamedTuple

import numpy as np
from veros import runtime_state
from veros.core.operators import numpy as npx
from veros.distributed import exchange_overlap, get_chunk_slices
from veros.state import VerosState
from veros.variables import get_shape

import epochstore

TIME_ATTRIBUTES = {"units": "seconds since 1900-01-01", "calendar": "360_day"}


class RestartVariable(NamedTuple):
    object_name: str
    owner: Any  # The variables of the model or of a diagnostic.
    key: str
    metadata: Any
    lengths: dict[str, int]


def list_restart_variables(state: VerosState) -> Iterator[RestartVariable]:
    groups = [("", state, {})]
    for name, diagnostic in state.diagnostics.items():
        groups.append((f"{name}/", diagnostic, diagnostic.extra_dimensions or {}))
    for prefix, group, extra_lengths in groups:
        lengths = {**state.dimensions, **extra_lengths}
        for key, metadata in (group.var_meta or {}).items():
            if metadata.write_to_restart and metadata.active:
                yield RestartVariable(prefix + key, group.variables, key, metadata, lengths)


def split_time_levels(variable: RestartVariable, values: Any) -> dict[str, Any]:
    """Returns a view of `values` for each stored array, by name."""
    if "timesteps" not in (variable.metadata.dims or ()):
        return {variable.object_name: values}
    levels = {
        "": variable.owner.tau,
        "previous/": variable.owner.taum1,
        "next/": variable.owner.taup1,
    }
    return {prefix + variable.key: values[..., int(level)] for prefix, level in levels.items()}


def get_tile(variable: RestartVariable) -> tuple[list[str], Any, Any]:
    """Returns the dimensions in the model's order, and this rank's global and local index."""
    dimensions = [name for name in variable.metadata.dims or () if name != "timesteps"]
    nx, ny = variable.lengths["xt"], variable.lengths["yt"]
    if not dimensions:
        return [], (), ()
    return dimensions, *get_chunk_slices(nx, ny, dimensions, include_overlap=True)


def read_checkpoint(checkpointer: epochstore.Checkpointer, state: VerosState) -> None:
    """Collective. Loads the restart epoch, which must exist."""
    with checkpointer.open_restart() as snapshot, state.variables.unlock():
        # The list starts with the indexes of the time levels, which the other variables need.
        for variable in list_restart_variables(state):
            read_variable(snapshot, variable)


def write_checkpoint(checkpointer: epochstore.Checkpointer, state: VerosState) -> None:
    """Collective. Returns once the state is copied; the epoch commits while the model computes."""
    with checkpointer.open_checkpoint() as epoch:
        for variable in list_restart_variables(state):
            write_variable(epoch, variable)
        for name in "xt", "xu", "yt", "yu", "zt", "zw":
            write_coordinate(epoch, state, name)
        if runtime_state.proc_rank == 0:
            epoch.attrs["Conventions"] = "CF-1.8"
            epoch.open_array("time").attrs.update(TIME_ATTRIBUTES)


def write_coordinate(epoch: epochstore.Epoch, state: VerosState, name: str) -> None:
    values = np.asarray(getattr(state.variables, name))
    if name[0] == "x":  # The ghost cells of a periodic axis repeat its other end.
        values = np.pad(values[2:-2], 2, "reflect", reflect_type="odd")
    metadata = state.var_meta[name]
    coordinate = RestartVariable(name, state.variables, name, metadata, dict(state.dimensions))
    write_variable(epoch, coordinate, values)
    if runtime_state.proc_rank == 0:
        epoch.open_array(name).attrs.update({"axis": name[0].upper(), **metadata.extra_attributes})


def write_variable(epoch: epochstore.Epoch, variable: RestartVariable, values: Any = None) -> None:
    if values is None:
        values = np.asarray(getattr(variable.owner, variable.key))
    dimensions, global_index, local_index = get_tile(variable)
    shape = get_shape(variable.lengths, dimensions, local=False)
    for name, level in split_time_levels(variable, values).items():
        array = epoch.require_array(
            name, shape[::-1], values.dtype, dimension_names=dimensions[::-1]
        )
        array[global_index[::-1]] = level[local_index].T
        if runtime_state.proc_rank == 0:
            array.attrs["long_name"] = variable.metadata.name
            if variable.metadata.units:
                array.attrs["units"] = variable.metadata.units.replace("deg C", "degC")


def read_variable(snapshot: epochstore.Snapshot, variable: RestartVariable) -> None:
    values = np.array(getattr(variable.owner, variable.key))
    dimensions, global_index, local_index = get_tile(variable)
    for name, level in split_time_levels(variable, values).items():
        level[local_index] = snapshot.open_array(name)[global_index[::-1]].T
    restored = npx.asarray(values)
    if dimensions:
        # The checkpoint includes the outer ghost cells, so only those between ranks are missing.
        restored = exchange_overlap(restored, variable.metadata.dims, False)
    setattr(variable.owner, variable.key, restored)
