"""Checkpoints the Veros ocean model to EpochStore instead of HDF5 restart files."""

from collections.abc import Iterator
from typing import Any, NamedTuple

import numpy as np
from veros.core.operators import numpy as npx
from veros.distributed import exchange_overlap, get_chunk_slices
from veros.state import VerosState
from veros.variables import get_shape

import epochstore


class RestartVariable(NamedTuple):
    object_name: str
    owner: Any  # The variables of the model or of a diagnostic.
    key: str
    dimensions: tuple[Any, ...]
    global_shape: tuple[int, ...]
    global_index: Any
    local_index: Any


def list_restart_variables(state: VerosState) -> Iterator[RestartVariable]:
    groups = [("", state, {})]
    for name, diagnostic in state.diagnostics.items():
        groups.append((f"{name}/", diagnostic, diagnostic.extra_dimensions or {}))
    for prefix, group, extra_lengths in groups:
        lengths = {**state.dimensions, **extra_lengths}
        for key, metadata in (group.var_meta or {}).items():
            if metadata.write_to_restart and metadata.active:
                dimensions = tuple(metadata.dims or ())
                yield RestartVariable(
                    prefix + key,
                    group.variables,
                    key,
                    dimensions,
                    get_shape(lengths, dimensions, local=False),
                    *get_chunk_slices(
                        lengths["xt"], lengths["yt"], dimensions, include_overlap=True
                    ),
                )


def read_checkpoint(checkpointer: epochstore.Checkpointer, state: VerosState) -> None:
    """Collective. Loads the restart epoch, which must exist."""
    with checkpointer.open_restart() as snapshot, state.variables.unlock():
        for variable in list_restart_variables(state):
            read_variable(snapshot, variable)


def write_checkpoint(checkpointer: epochstore.Checkpointer, state: VerosState) -> None:
    """Collective. Returns once the state is copied; the epoch commits while the model computes."""
    with checkpointer.open_checkpoint() as epoch:
        for variable in list_restart_variables(state):
            write_variable(epoch, variable)


def write_variable(epoch: epochstore.Epoch, variable: RestartVariable) -> None:
    values = np.asarray(getattr(variable.owner, variable.key))
    array = epoch.require_array(
        variable.object_name,
        variable.global_shape,
        values.dtype,
        dimension_names=[str(dimension) for dimension in variable.dimensions],
    )
    array[variable.global_index] = values[variable.local_index]


def read_variable(snapshot: epochstore.Snapshot, variable: RestartVariable) -> None:
    values = np.array(getattr(variable.owner, variable.key))
    array = snapshot.open_array(variable.object_name)
    values[variable.local_index] = array[variable.global_index]
    restored = npx.asarray(values)
    if variable.dimensions:
        # The checkpoint includes the outer ghost cells, so only those between ranks are missing.
        restored = exchange_overlap(restored, variable.dimensions, False)
    setattr(variable.owner, variable.key, restored)
