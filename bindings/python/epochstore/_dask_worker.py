"""State that a task leaves on its Dask worker. Importing this does not import Dask."""

import asyncio
import sys
from typing import Any

from .reader import Snapshot

_held_snapshots: dict[str, Snapshot] = {}


def is_in_dask_task() -> bool:
    try:
        sys.modules["distributed"].get_worker()
    except (KeyError, ValueError):
        return False
    return True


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
        try:
            dask_client = sys.modules["distributed"].get_client()
        except (KeyError, ValueError):  # The cluster is closed.
            return
        dask_client.run(_release_held_snapshot, self._token, on_error="ignore")

    def __reduce__(self) -> tuple[Any, ...]:
        # Workers pass the pin on with a result. A task only borrows that of a client's process.
        is_worker = "distributed" in sys.modules and sys.modules["distributed"].Worker._instances
        return HeldPinReleaser, (self._token if is_worker else None,)


async def _release_held_snapshot(token: str) -> None:
    if (snapshot := _held_snapshots.pop(token, None)) is not None:
        await asyncio.to_thread(snapshot.release)
