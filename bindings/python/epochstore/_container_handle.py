"""The part of a Container that its snapshots and epochs use."""

import threading
from collections.abc import Callable
from typing import Any

from . import _core
from ._array_log import ArrayLog
from ._lazy_handle import HandleOwner
from ._lifetime import register_handle


class DatasetState:
    """Shared by a client's handles of one container, whose epochs do not conflict."""

    def __init__(self) -> None:
        self.array_logs: dict[int, ArrayLog] = {}  # By the number of an undecided epoch.
        # A dataset is checked against the stored variables, so one commits at a time.
        self.commit_lock = threading.RLock()
        # The first dataset sets it to coordinate_order.check_epoch(), which needs xarray.
        self.check_epoch: Callable[[Any], None] | None = None
        register_handle(self)

    def drop_log(self, number: int, log: ArrayLog | None) -> None:
        """Follows the decision on the epoch `number`."""
        if self.array_logs.get(number) is log:
            self.array_logs.pop(number, None)

    def _close_at_exit(self) -> None:
        pass

    def _reset_after_fork(self) -> None:
        # Another thread of the parent may have held a lock.
        self.commit_lock = threading.RLock()
        for log in self.array_logs.values():
            log.check_lock = threading.RLock()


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
