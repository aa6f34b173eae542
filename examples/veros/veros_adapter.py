"""Checkpoints the Veros ocean model to EpochStore instead of HDF5 restart files."""

from collections.abc import Iterator
from concurrent.futures import Future
from typing import Any, NamedTuple

import numpy as np
from veros import runtime_settings
from veros.core.operators import numpy as npx
from veros.distributed import exchange_overlap, get_chunk_slices
from veros.state import VerosState
from veros.variables import get_shape

import epochstore
from epochstore.mpi import create_job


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


class Checkpointer:
    """The constructor and all methods are collective over the ranks of the model."""

    def __init__(self, container: epochstore.Container) -> None:
        self._container = container
        self._communicator = runtime_settings.mpi_comm
        self._job = create_job(self._communicator)
        self._is_root = self._communicator.rank == 0
        self._next_epoch = self._communicator.bcast(self._is_root and container.get_next_epoch())
        self._pending_commit: Future[epochstore.CommitResult] | None = None

    def read_checkpoint(self, state: VerosState) -> bool:
        """Loads the newest committed epoch, and returns whether there is one."""
        if not self._is_root:
            with self._container.borrow_snapshot(self._communicator.bcast(None)) as snapshot:
                return self._read_snapshot(state, snapshot)
        with self._container.acquire_snapshot() as snapshot:
            self._communicator.bcast(snapshot.epoch)
            return self._read_snapshot(state, snapshot)

    def open_epoch(self) -> epochstore.Epoch:
        self.wait_for_commit()
        self._next_epoch += 1
        return self._container.open_epoch(self._next_epoch - 1, independent=True, **self._job)

    def write_checkpoint(self, state: VerosState) -> None:
        """Returns once the state is copied; the epoch commits while the model computes."""
        epoch = self.open_epoch()
        for variable in list_restart_variables(state):
            write_variable(epoch, variable)
        self._pending_commit = epoch.commit_async()

    def wait_for_commit(self) -> None:
        if self._pending_commit is not None:
            self._pending_commit.result()

    def _read_snapshot(self, state: VerosState, snapshot: epochstore.Snapshot) -> bool:
        if snapshot.epoch > 0:
            with state.variables.unlock():
                for variable in list_restart_variables(state):
                    read_variable(snapshot, variable)
        # Rank 0 holds the pin until every rank has read.
        self._communicator.barrier()
        return snapshot.epoch > 0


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
