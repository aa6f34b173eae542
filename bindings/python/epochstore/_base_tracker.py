"""Decides how reads move a client's base.

Lowering the base can only cause a conflict, whereas raising it can hide one. Data that may have
reached the caller therefore lowers the base at once. Only a read that the caller is known to have
received raises it, and never above an overlapping read.
"""

import os
import threading
import weakref
from collections.abc import Sequence
from typing import Any, NamedTuple

from . import _core
from ._xarray_calls import XarrayCall, find_parallel_calls


class _Read(NamedTuple):
    epoch: int
    calls: Sequence[XarrayCall]  # The caller receives the data if all of them return.


class BaseTracker:
    """The changes of one client's base in one container that its native handle has yet to get.

    The methods are thread-safe and do not block.
    """

    def __init__(self) -> None:
        self._has_base = False
        self._retry_epoch: int | None = None  # Of the first copy since the abort.
        self._has_aborted = False  # The caller has seen an abort, and has read nothing since.
        self._lock = threading.RLock()
        self._reads: list[_Read] = []
        self._min_epoch = 0
        self._max_epoch: int | None = None

    def lower_base(self, epoch: int) -> None:
        with self._lock:
            self._collect_reads()
            self._min_epoch = min(self._min_epoch, epoch)
            self._max_epoch = epoch if self._max_epoch is None else min(self._max_epoch, epoch)
            self._has_base = True

    def needs_copy_epoch(self) -> bool:
        return not self._has_base or (self._has_aborted and self._retry_epoch is None)

    def record_copy(self, epoch: int) -> None:
        """A copy can return values of `epoch` or a later one, which carry no TaskEpoch."""
        with self._lock:
            self.lower_base(epoch)
            self._retry_epoch = epoch

    def record_read(self, epoch: int, calls: Sequence[XarrayCall] = ()) -> None:
        with self._lock:
            self.lower_base(epoch)
            self._reads.append(_Read(epoch, calls))

    def record_task_result(self, epoch: int) -> None:
        """The task may be unrelated to the next write, unless the caller is retrying that."""
        calls = find_parallel_calls(self._may_be_own_container)
        with self._lock:
            self.lower_base(epoch)
            if calls:
                self.record_read(epoch, calls)
            elif self._has_aborted:
                self.record_read(
                    epoch if self._retry_epoch is None else min(epoch, self._retry_epoch)
                )

    def record_join(self) -> None:
        """The caller has opened an epoch or taken the container over."""
        self._has_base, self._has_aborted = True, False

    def record_abort(self) -> None:
        with self._lock:
            self._collect_reads()
            self._has_aborted, self._retry_epoch = True, None

    def update_handle(self, handle: _core.Container) -> None:
        with self._lock:
            self._collect_reads()
            if self._min_epoch == self._max_epoch:
                handle.record_snapshot(self._min_epoch)
            else:
                handle.clamp_base(self._min_epoch, self._max_epoch)
            self._min_epoch, self._max_epoch = 0, None

    def _may_be_own_container(self, source: object) -> bool:
        is_wrapped = type(source).__module__.startswith(("dask.", "distributed."))
        return is_wrapped or getattr(source, "_base_tracker", None) is self

    def _collect_reads(self) -> None:
        calls = {call for read in self._reads for call in read.calls}
        running_calls = {call for call in calls if call.is_running()}
        ended_reads = [read for read in self._reads if running_calls.isdisjoint(read.calls)]
        if any(all(call.has_returned for call in read.calls) for read in ended_reads):
            self._min_epoch = min(read.epoch for read in self._reads)
            if self._max_epoch is not None:
                self._max_epoch = max(self._max_epoch, self._min_epoch)
            self._has_aborted = False
        self._reads = [read for read in self._reads if not running_calls.isdisjoint(read.calls)]


class BaseTrackers(dict[str, BaseTracker]):
    """A client's trackers, by container identity."""

    def __missing__(self, identity: str) -> BaseTracker:
        return self.setdefault(identity, BaseTracker())


# By client id and process id.
client_trackers = weakref.WeakValueDictionary[tuple[str, int], BaseTrackers]()


class TaskEpoch(int):
    """An epoch that a copy of a client has read. Unpickling reports it to that copy's ancestors."""

    ancestor_ids: tuple[str, ...]
    identity: str

    def __reduce__(self) -> tuple[Any, ...]:
        return report_task_epoch, (int(self), self.ancestor_ids, self.identity)

    def __deepcopy__(self, memo: object) -> int:
        return self

    def __copy__(self) -> int:
        return self


def make_task_epoch(epoch: int, ancestor_ids: tuple[str, ...], identity: str) -> int:
    if not ancestor_ids:
        return epoch
    result = TaskEpoch(epoch)
    result.ancestor_ids, result.identity = ancestor_ids, identity
    return result


def report_task_epoch(epoch: int, ancestor_ids: tuple[str, ...], identity: str) -> int:
    """The result omits this process's ancestors, so that its further copies do not report again."""
    remaining_ids = []
    for client_id in ancestor_ids:
        if (trackers := client_trackers.get((client_id, os.getpid()))) is None:
            remaining_ids.append(client_id)
        else:
            trackers[identity].record_task_result(epoch)
    return make_task_epoch(epoch, tuple(remaining_ids), identity)
