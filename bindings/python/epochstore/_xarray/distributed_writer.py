"""Commits a Schema as one epoch, in which each worker of a Dask cluster is a rank.

The calling process is rank 0. It writes the metadata, supplies read_epoch, and finishes last,
after every task has succeeded. A task writes one whole block in one call, so a retry or a duplicate
only overwrites that block. A lost worker never finishes its rank, so its epoch cannot commit.
"""

import asyncio
import contextlib
import dataclasses
import functools
import pickle
import uuid
from collections.abc import Callable, Mapping
from types import NoneType
from typing import Any

import distributed
import numpy as np
from dask.layers import ArraySliceDep

from .._dask_process import is_in_dask_task
from .._schema.model import Slab
from .._schema.writer import DaskWrite, get_array_spec, replace_array
from ..client import Container
from ..errors import EpochAbortedError
from ..writer import ArrayWriter, CommitResult, Epoch
from .dataset_commit import DatasetCommit

# Each attempt is a new epoch, and computes the whole dataset again.
_MAX_ATTEMPT_COUNT = 3


@dataclasses.dataclass
class _WorkerRank:
    epoch: Epoch
    caller_id: str  # Of the caller's distributed.Client.
    arrays: dict[str, ArrayWriter] = dataclasses.field(default_factory=dict)


# (attempt id, worker id); several workers can share a process.
_RankKey = tuple[str, str]
_worker_ranks: dict[_RankKey, _WorkerRank] = {}


def commit_from_workers(commit: DatasetCommit, dask_client: Any) -> CommitResult:
    """Repeats the write in a new epoch if it aborts and a worker was lost."""
    attempt_count = 0
    while True:
        attempt_count += 1
        with _release_worker_thread(), contextlib.closing(_Attempt(dask_client)) as attempt:
            try:
                return attempt.commit_schema(commit)
            except EpochAbortedError:
                if attempt_count == _MAX_ATTEMPT_COUNT or not attempt.has_lost_worker():
                    raise


def _release_worker_thread() -> contextlib.AbstractContextManager[Any]:
    """A caller that is itself a task must not occupy a thread that the block tasks need."""
    return distributed.worker_client() if is_in_dask_task() else contextlib.nullcontext()


class _Attempt:
    """The calling process's side of one epoch."""

    def __init__(self, dask_client: Any) -> None:
        self._dask_client = dask_client
        self._id = uuid.uuid4().hex
        self._ranks = {address: rank for rank, address in enumerate(dask_client.nthreads(), 1)}
        self._lost_addresses: set[str] = set()

    def commit_schema(self, commit: DatasetCommit) -> CommitResult:
        container, run_id = commit.container, commit.container._client._default_run_id
        writer_count = len(self._ranks) + 1
        with commit.open_epoch(writer_count) as epoch:
            number = epoch.number
            epoch._start_array_log()

            def write_blocks(writes: list[DaskWrite]) -> None:
                epoch._check_datasets()
                # Unpickling a container connects, which must not block a worker's event loop.
                pickled, ranks = pickle.dumps(container), self._get_ranks_by_worker_id()
                self._run_on_workers(
                    _join_epoch, pickled, number, run_id, ranks, writer_count, self._dask_client.id
                )
                self._check_workers(number)
                self._compute_blocks(writes)
                self._run_on_workers(_finish_rank)
                self._check_workers(number)

            commit.write_updates(epoch, write_blocks)
            return epoch.commit()

    def has_lost_worker(self) -> bool:
        self._run_on_workers(_has_rank)
        return bool(self._lost_addresses)

    def close(self) -> None:
        # The epoch is decided, and a failure of the Dask cluster must not hide its outcome.
        with contextlib.suppress(Exception):
            self._run_on_workers(_remove_rank)
            self._remove_abandoned_ranks()

    def _remove_abandoned_ranks(self) -> None:
        """Asks the workers first, so that a caller that connects meanwhile keeps its ranks."""
        caller_ids = set().union(*self._dask_client.run(_list_callers, on_error="ignore").values())
        if caller_ids:
            # A lambda is pickled by value, so the scheduler need not import this package.
            caller_ids -= set(
                self._dask_client.run_on_scheduler(
                    lambda dask_scheduler: list(dask_scheduler.clients)
                )
            )
        if caller_ids:
            self._dask_client.run(_remove_ranks_of_callers, caller_ids, on_error="ignore")

    def _get_ranks_by_worker_id(self) -> dict[str, int]:
        """A worker does not know its address in the form that the scheduler has resolved."""
        ids = self._dask_client.run(_get_worker_id, on_error="ignore")
        return {ids[address]: rank for address, rank in self._ranks.items() if address in ids}

    def _check_workers(self, epoch_number: int) -> None:
        if self._lost_addresses:
            raise EpochAbortedError(
                f"epoch {epoch_number} aborted: {len(self._lost_addresses)} of {len(self._ranks)} "
                f"Dask workers were lost, including {min(self._lost_addresses)}"
            )

    def _run_on_workers(self, function: Callable[..., bool], *arguments: Any) -> None:
        """A worker is lost if it is unreachable, or if `function` returns that it has no rank."""
        addresses = list(self._ranks.keys() & self._dask_client.nthreads().keys())
        results = self._dask_client.run(
            _call_in_thread, function, self._id, arguments, workers=addresses, on_error="return"
        )
        for address in self._ranks:
            result = results.get(address, False)
            if isinstance(result, _WorkerFailure):
                result.error.add_note(f"raised on Dask worker {address}")
                raise result.error
            if result is False or isinstance(result, OSError):
                self._lost_addresses.add(address)
            elif isinstance(result, BaseException):
                raise result

    def _compute_blocks(self, writes: list[DaskWrite]) -> None:
        arrays = {array.name: array for array, _ in writes}
        tasks = [self._make_tasks(array, data) for array, data in writes]
        futures = distributed.futures_of(self._dask_client.persist(tasks))
        try:
            for future in distributed.as_completed(futures, loop=self._dask_client.loop):
                is_written = future.status == "finished" and future.type is NoneType
                if not is_written and (block := future.result()) is not None:
                    name, slab, values = block
                    arrays[name][slab] = values
                future.release()
        finally:
            for future in futures:
                future.release()

    def _make_tasks(self, array: ArrayWriter, data: Any) -> Any:
        # As an argument of map_blocks(), the slabs would reach the task as a token in Dask 2025.1.
        slabs = ArraySliceDep(data.chunks)
        write = functools.partial(_write_block, self._id, array.name, get_array_spec(array), slabs)
        return data.map_blocks(write, meta=np.empty((0,) * data.ndim))


async def _call_in_thread(
    function: Callable[..., bool], attempt_id: str, arguments: tuple[Any, ...], dask_worker: Any
) -> "bool | _WorkerFailure":
    try:
        return await asyncio.to_thread(function, (attempt_id, dask_worker.id), *arguments)
    except Exception as error:
        return _WorkerFailure(error)


@dataclasses.dataclass
class _WorkerFailure:
    """Distinguishes an error on a worker, such as TimeoutError, from one in reaching it."""

    error: Exception


def _get_worker_id(dask_worker: Any) -> str:
    return str(dask_worker.id)


def _join_epoch(
    key: _RankKey,
    pickled_container: bytes,
    number: int,
    run_id: str,
    ranks: Mapping[str, int],
    writer_count: int,
    caller_id: str,
) -> bool:
    if key[1] not in ranks:
        return False
    container: Container = pickle.loads(pickled_container)
    # An independent rank has no read_epoch, so the epoch's is that of rank 0.
    epoch = container.open_epoch(
        number, run_id=run_id, rank=ranks[key[1]], writer_count=writer_count, independent=True
    )
    _worker_ranks[key] = _WorkerRank(epoch, caller_id)
    return True


def _write_block(
    attempt_id: str,
    name: str,
    spec: Mapping[str, Any],
    slabs: ArraySliceDep,
    values: Any,
    block_id: tuple[int, ...],
) -> tuple[str, Slab, Any] | None:
    """A worker that started after the epoch opened has no rank, and returns the block to rank 0."""
    slab = slabs[block_id]
    rank = _worker_ranks.get((attempt_id, distributed.get_worker().id))
    if rank is None:
        return name, slab, values
    with rank.epoch._lock:
        if name not in rank.arrays:
            rank.arrays[name] = replace_array(rank.epoch, name, **spec)
    rank.arrays[name][slab] = values
    return None


def _finish_rank(key: _RankKey) -> bool:
    if rank := _worker_ranks.get(key):
        # Rank 0 reports the outcome; an unobserved abort would also be printed here.
        rank.epoch.commit_async().add_done_callback(lambda future: future.exception())
    return rank is not None


def _has_rank(key: _RankKey) -> bool:
    return key in _worker_ranks


def _remove_rank(key: _RankKey) -> bool:
    return _worker_ranks.pop(key, None) is not None


def _list_callers() -> list[str]:
    return [rank.caller_id for rank in _worker_ranks.copy().values()]


async def _remove_ranks_of_callers(caller_ids: set[str]) -> None:
    for key in [key for key, rank in _worker_ranks.copy().items() if rank.caller_id in caller_ids]:
        await asyncio.to_thread(_remove_rank, key)
