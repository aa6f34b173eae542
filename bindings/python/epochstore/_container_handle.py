"""The part of a Container that its snapshots and epochs use."""

from collections.abc import Callable
from typing import Any

from . import _core
from ._lazy_handle import HandleOwner


class ContainerHandle(HandleOwner[_core.Container]):
    def __init__(
        self,
        handle: _core.Container | Callable[[], _core.Container],
        name: str,
        identity: str,
        cluster_identity: str,
    ) -> None:
        super().__init__(handle)
        self.name = name
        self._identity = identity
        self._cluster_identity = cluster_identity
        # The coordinates that datasets have written, by epoch and name; see coordinate_order.py.
        self._undecided_coordinates: dict[int, dict[str, Any]] = {}

    def _open_unpinned_snapshot(self, epoch: int) -> _core.Snapshot:
        """For the library's own reads, which do not tell a replaced run about later commits."""
        return self._handle.create_separate_handle().open_unpinned_snapshot(epoch)
