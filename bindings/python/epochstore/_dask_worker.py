"""State that a task leaves on its Dask worker. Importing this does not import Dask."""

import asyncio
import sys
from collections.abc import Callable
from functools import partial

from .reader import Snapshot

_held_snapshots: dict[str, Snapshot] = {}


def is_in_dask_task() -> bool:
    try:
        sys.modules["distributed"].get_worker()
    except (KeyError, ValueError):
        return False
    return True


def hold_snapshot(snapshot: Snapshot) -> Callable[[], None]:
    """Keeps the pin until this worker exits, or a Dask client's process calls the result."""
    token = snapshot._token
    _held_snapshots[token] = snapshot
    return partial(_release_from_client, token)


def _release_from_client(token: str) -> None:
    if is_in_dask_task():  # Another task only borrows the pin.
        return
    try:
        dask_client = sys.modules["distributed"].default_client()
    except (KeyError, ValueError):  # The cluster is closed.
        return
    dask_client.run(_release_held_snapshot, token, on_error="ignore")


async def _release_held_snapshot(token: str) -> None:
    if (snapshot := _held_snapshots.pop(token, None)) is not None:
        await asyncio.to_thread(snapshot.release)
