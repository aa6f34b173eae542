"""The role of this process in Dask, which is not imported unless the program has done so."""

import multiprocessing
import sys
from typing import Any


def is_in_dask_task() -> bool:
    try:
        sys.modules["distributed"].get_worker()
    except (KeyError, ValueError):
        return False
    return True


def list_clients() -> list[Any]:
    return _list_instances("Client")


def is_user_process() -> bool:
    """False in a `multiprocessing` child, and in a worker or scheduler without a user's client."""
    if any(not client.id.startswith("Client-worker-") for client in list_clients()):
        return True
    nodes = _list_instances("Worker") + _list_instances("Scheduler")
    return multiprocessing.parent_process() is None and all(map(_is_closed, nodes))


def get_published_entries(scheduler: Any) -> dict[Any, Any]:
    return {} if _is_closed(scheduler) else dict(scheduler.extensions["publish"].datasets)


def load_published_entry(entry: Any) -> Any:
    data = entry["data"]
    return sys.modules["distributed.protocol"].deserialize(data.header, data.frames)


def _is_closed(node: Any) -> bool:
    return bool(node.status.name == "closed")


def _list_instances(class_name: str) -> list[Any]:
    owner = getattr(sys.modules.get("distributed"), class_name, None)
    # The copy of the references is atomic, while other threads add instances.
    references = () if owner is None else owner._instances.data.copy()
    return [instance for reference in references if (instance := reference()) is not None]
