"""The part of a Container that its snapshots and epochs use."""

import dataclasses
import threading
from collections.abc import Callable
from typing import Any

from . import _core
from ._lazy_handle import HandleOwner


@dataclasses.dataclass
class DatasetState:
    """Shared by a client's handles of one container, whose epochs do not conflict."""

    # The coordinates that datasets have written, by epoch and name; see coordinate_order.py.
    undecided_coordinates: dict[int, dict[str, Any]] = dataclasses.field(default_factory=dict)
    # A dataset is checked against the stored variables, so one commits at a time.
    commit_lock: threading.RLock = dataclasses.field(default_factory=threading.RLock)


class ContainerHandle(HandleOwner[_core.Container]):
    def __init__(
        self,
        handle: _core.Container | Callable[[], _core.Container],
        name: str,
        identity: str,
        cluster_identity: str,
        dataset_state: DatasetState,
    ) -> None:
        super().__init__(handle)
        self.name = name
        self._identity = identity
        self._cluster_identity = cluster_identity
        self._dataset_state = dataset_state

    def _open_unpinned_snapshot(self, epoch: int) -> _core.Snapshot:
        """For the library's own reads, which do not tell a replaced run about later commits."""
        return self._handle.create_separate_handle().open_unpinned_snapshot(epoch)
