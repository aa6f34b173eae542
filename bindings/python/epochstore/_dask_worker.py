"""State that a task leaves on its Dask worker. Importing this does not import Dask."""

import asyncio
import itertools
import multiprocessing
import sys
import threading
from collections.abc import Collection
from typing import Any

from ._call_stack import get_module_name, iterate_stack
from ._copy_pin import release_copy_pin
from .reader import Snapshot

_held_snapshots: dict[str, Snapshot] = {}


def is_in_dask_task() -> bool:
    try:
        sys.modules["distributed"].get_worker()
    except (KeyError, ValueError):
        return False
    return True


def find_local_worker() -> Any:
    if (distributed := sys.modules.get("distributed")) is None:
        return None
    states = distributed.worker.WORKER_ANY_RUNNING
    return next((item for item in distributed.Worker._instances if item.status in states), None)


def is_in_pool_task() -> bool:
    """Returns whether this thread runs a task of Dask's scheduler="processes"."""
    if multiprocessing.parent_process() is None:
        return False
    # A forked process also has the frames of its parent.
    frames = itertools.takewhile(
        lambda item: get_module_name(item) != "multiprocessing.process",
        iterate_stack(sys._getframe(1)),
    )
    names = {(get_module_name(item), item.f_code.co_name) for item in frames}
    return (
        ("dask.local", "execute_task") in names
        and ("dask.local", "get_async") not in names
        and threading.current_thread() is threading.main_thread()
    )


def is_in_scheduler() -> bool:
    """A local cluster's scheduler shares its process and its thread with the client."""
    # Reading a frame's f_locals would keep its present message, and thus a lease, alive.
    return "distributed.scheduler" in map(get_module_name, iterate_stack(sys._getframe(1)))


def find_graph_keys() -> Collection[object]:
    """Returns the output keys of the graph that the scheduler is unpickling."""
    for frame in iterate_stack(sys._getframe(1)):
        if frame.f_code.co_qualname == "Scheduler.update_graph":
            return frame.f_locals.get("keys") or ()
    return ()


def hold_snapshot(snapshot: Snapshot) -> str:
    """Keeps the pin until this worker exits, or a HeldPinReleaser of the result is called."""
    _held_snapshots[snapshot._token] = snapshot
    return snapshot._token


class HeldPinReleaser:
    """The close function of a dataset that a task has opened, in any other process."""

    def __init__(self, token: str | None) -> None:
        self._token = token

    def __call__(self) -> None:
        if self._token is None:
            return
        release_copy_pin(self._token)
        try:
            dask_client = sys.modules["distributed"].get_client()
        except (KeyError, ValueError):  # The cluster is closed.
            return
        dask_client.run(_release_held_snapshot, self._token, on_error="ignore")

    def __reduce__(self) -> tuple[Any, ...]:
        # Workers pass the pin on with a result. A task only borrows that of a client's process.
        is_worker = find_local_worker() is not None
        # With a pool, open_mfdataset() passes each dataset to a second task to get this function.
        is_pool = is_in_pool_task() or any(
            get_module_name(frame) == "dask.multiprocessing"
            for frame in iterate_stack(sys._getframe(1))
        )
        return HeldPinReleaser, (self._token if is_worker or is_pool else None,)


async def _release_held_snapshot(token: str) -> None:
    await asyncio.to_thread(release_copy_pin, token)
    if (snapshot := _held_snapshots.pop(token, None)) is not None:
        await asyncio.to_thread(snapshot.release)
