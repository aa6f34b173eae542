"""Connections and containers. Threads may share both. Timeouts are in seconds."""

import contextlib
import copy
import functools
import operator
import os
import uuid
import weakref
from collections.abc import Callable, Iterable, Iterator
from datetime import UTC, datetime
from typing import Any, Literal, NamedTuple, Self, cast

from . import _core
from ._base_tracker import BaseTrackers, client_trackers, make_task_epoch
from ._commit_future import mark_awaited_failures
from ._conversion import check_optional_unsigned, check_unsigned
from ._dask_futures import record_scattered_types, versioned_types
from ._dask_worker import is_forwarded_by_dask
from ._lazy_handle import HandleOwner
from ._timed_call import call_with_timeout
from ._xarray_calls import drop_ended_frames
from .checkpointer import Checkpointer
from .errors import Error, InvalidArgumentError, NotFoundError
from .mpi import Communicator, reduce_max
from .reader import Snapshot
from .retention import AgeRule, Quota, RetainedEpoch, RetentionPolicy
from .writer import CommitResult, Epoch

# After this time, a bound of the base is the highest committed epoch that the client already knows.
_BOUND_TIMEOUT_SECONDS = 1.0


class Takeover(NamedTuple):
    run_id: str
    snapshot: Snapshot
    """The epoch to restart from. No epoch of an earlier run commits after it."""
    next_epoch: int
    owner_generation: int


def _unpack_communicator(
    communicator: Communicator | None,
) -> tuple[int, int, Callable[[list[int]], list[int]] | None]:
    if communicator is None:
        return 0, 1, None
    return communicator.rank, communicator.size, functools.partial(reduce_max, communicator)


class Container(HandleOwner[_core.Container]):
    """The unit of atomicity: named objects and one sequence of epochs."""

    def __init__(
        self, client: "Client", name: str, identity: str, handle: _core.Container | None = None
    ) -> None:
        super().__init__(handle or functools.partial(client._reopen_container, name, identity))
        self.name = name
        self._client = client
        self._identity = identity
        self._cluster_identity = client._key.cluster_identity
        self._base_tracker = client._base_trackers[identity]
        client._containers[self] = None

    def start_checkpointer(
        self,
        communicator: Communicator | None = None,
        *,
        force: bool = False,
        writer_timeout: float | None = None,
    ) -> Checkpointer:
        """Takes the container over for the ranks of an mpi4py communicator, or for this process.

        Collective; call it once per launch. `force` is as in take_over().
        """
        rank, size, reduction = _unpack_communicator(communicator)
        with self._restore_base_on_failure():
            handle = self._handle.start_checkpointer(
                rank, size, reduction, bool(force), writer_timeout
            )
            return Checkpointer(self, handle, size)

    def take_over(self, run_id: str | None = None, *, force: bool = False) -> Takeover:
        """Makes a run the owner; one of its processes calls this.

        Aborts all undecided epochs, and fences their runs and the previous owner. Without `force`,
        raises ConflictError while that owner is alive.
        """
        if run_id is None:
            run_id = self._client._default_run_id
        granted_generation: int | None = None

        def make_takeover(snapshot: _core.Snapshot, next_epoch: int, generation: int) -> Takeover:
            nonlocal granted_generation
            granted_generation = generation
            return Takeover(run_id, Snapshot(self, snapshot), next_epoch, generation)

        try:
            with self._restore_base_on_failure():
                return self._handle.take_over(run_id, bool(force), make_takeover)
        except BaseException:
            if granted_generation is not None:
                self._handle.abandon_ownership(run_id, granted_generation)
            raise

    def release_ownership(self, takeover: Takeover) -> None:
        """Lets other runs write although this process lives on."""
        self._handle.release_ownership(takeover.run_id, takeover.owner_generation)

    def rollback(
        self,
        epoch: int | None = None,
        *,
        name: str | None = None,
        snapshot: Snapshot | None = None,
        communicator: Communicator | None = None,
        force: bool = False,
        thread_count: int | None = None,
    ) -> CommitResult:
        """Takes the container over, and commits a new epoch with the contents of an earlier one.

        The source is a retained `epoch`, the snapshot called `name`, or a `snapshot` of any
        container, which is thereby cloned. With an mpi4py `communicator` the call is collective,
        and each rank copies a share. `force` is as in take_over().
        """
        if sum(source is not None for source in (epoch, name, snapshot)) != 1:
            raise InvalidArgumentError("rollback() needs exactly one of epoch, name and snapshot")
        if not isinstance(snapshot, Snapshot | None):
            raise TypeError(f"snapshot is {snapshot!r}; expected a Snapshot")
        if thread_count is not None:
            thread_count = check_unsigned("thread_count", thread_count, 32)
        rank, size, reduction = _unpack_communicator(communicator)
        with self._restore_base_on_failure(), contextlib.ExitStack() as stack:
            if snapshot is None:
                snapshot = stack.enter_context(self._pin_snapshot(epoch, name, None))
            result = self._handle.rollback(
                snapshot._handle, rank, size, reduction, bool(force), thread_count
            )
        return CommitResult(result.epoch, result.min_copy_count)

    def open_epoch(
        self,
        epoch: int,
        *,
        run_id: str | None = None,
        rank: int = 0,
        writer_count: int = 1,
        independent: bool = False,
        writer_timeout: float | None = None,
        base_epoch: int | None = None,
        owner_generation: int = 0,
    ) -> Epoch:
        """Joins `epoch` as one rank; the first caller creates it.

        `run_id` is unique per job launch and equal on all ranks; a single writer may omit it.

        Unless it is `independent`, the epoch is an increment to the one that this client last
        opened as a snapshot or committed. It aborts if another run has since updated an array, key
        or attribute that it updates, or anything since an explicit `base_epoch`. It also aborts if
        an earlier epoch of this rank aborts whose outcome the caller has not observed. With the
        `owner_generation` of a Takeover, the call raises FencedError after any later takeover.
        """
        if run_id is None:
            if writer_count != 1:
                raise InvalidArgumentError(f"run_id is required if writer_count is {writer_count}")
            run_id = self._client._default_run_id
        number = check_unsigned("epoch", epoch)
        self._update_base()
        handle = self._handle.open_epoch(
            number,
            run_id,
            check_unsigned("rank", rank, 32),
            check_unsigned("writer_count", writer_count, 32),
            bool(independent),
            writer_timeout,
            check_optional_unsigned("base_epoch", base_epoch),
            check_unsigned("owner_generation", owner_generation),
        )
        self._base_tracker.record_join(number)
        return Epoch(self, number, handle, writer_count)

    def acquire_snapshot(
        self,
        epoch: int | None = None,
        *,
        name: str | None = None,
        time_to_live: float | None = None,
    ) -> Snapshot:
        """Pins the highest committed epoch, a retained `epoch`, or the snapshot called `name`."""
        return self._record_snapshot(self._pin_snapshot(epoch, name, time_to_live))

    def borrow_snapshot(self, epoch: int) -> Snapshot:
        """Returns a snapshot that relies on a pin that another process of the job holds."""
        handle = self._borrow_handle(check_unsigned("epoch", epoch))
        return self._record_snapshot(Snapshot(self, handle))

    def create_named_snapshot(self, name: str, epoch: int | None = None) -> int:
        """Retains `epoch` (default: the highest committed one) under `name`, and returns it."""
        return self._handle.create_named_snapshot(name, check_optional_unsigned("epoch", epoch))

    def delete_named_snapshot(self, name: str) -> None:
        self._handle.delete_named_snapshot(name)

    def list_named_snapshots(self) -> dict[str, int]:
        """Returns the epoch of each name."""
        return self._handle.list_named_snapshots()

    def list_retained_epochs(self) -> list[RetainedEpoch]:
        """Returns the committed epochs that acquire_snapshot() accepts now, ascending."""
        return [
            RetainedEpoch(epoch, None if seconds is None else datetime.fromtimestamp(seconds, UTC))
            for epoch, seconds in self._handle.list_retained_epochs()
        ]

    def get_retention(self) -> RetentionPolicy:
        retain_count, rules = self._handle.get_retention()
        return RetentionPolicy(retain_count, [AgeRule(*rule) for rule in rules])

    def set_retention(
        self, retain_count: int, retain_by_age: Iterable[tuple[float, float]] = ()
    ) -> None:
        """Retains the newest `retain_count` epochs, and one per interval of each AgeRule.

        Releases the others at once, unless they are pinned or named. Needs the cluster key.
        """
        self._handle.set_retention(
            check_unsigned("retain_count", retain_count, 32), list(retain_by_age)
        )

    def get_quota(self) -> Quota:
        return Quota(*self._handle.get_quota())

    def set_quota(self, quota_bytes: int | None) -> None:
        """None removes the quota. Deletes nothing, and needs the cluster key."""
        self._handle.set_quota(check_optional_unsigned("quota_bytes", quota_bytes, 64))

    def get_committed_epoch(self) -> int:
        """Returns the highest committed epoch, or 0 before the first commit."""
        return self._handle.get_committed_epoch()

    def get_next_epoch(self) -> int:
        """Returns the lowest number above every epoch that was ever opened."""
        return self._handle.get_next_epoch()

    def wait_for_epoch(self, epoch: int, timeout: float | None = None) -> int:
        """Waits until the highest committed epoch is at least `epoch`, and returns it."""
        return self._handle.wait_for_epoch(check_unsigned("epoch", epoch), timeout)

    def __reduce__(self) -> tuple[Any, ...]:
        record_scattered_types()
        if self._has_handle() or not is_forwarded_by_dask():
            self._base_tracker.record_copy(self._fetch_epoch_bound)
        state = {"_original_version": self._base_tracker.version}
        return Container, (self._client._pickler, self.name, self._identity), state

    def __dask_tokenize__(self) -> tuple[object, ...]:
        record_scattered_types()
        # Dask's default compares two pickles, between which another thread can change the version.
        return self._client._origin_id, self._identity, self._base_tracker.version

    def __deepcopy__(self, memo: object) -> Self:
        return self

    def __copy__(self) -> Self:
        return self

    def __repr__(self) -> str:
        return f"<epochstore.Container {self.name!r}>"

    def _pin_snapshot(
        self, epoch: int | None, name: str | None, time_to_live: float | None
    ) -> Snapshot:
        """Like acquire_snapshot(), but leaves the base unchanged."""
        number = check_optional_unsigned("epoch", epoch)
        handle = self._handle.create_separate_handle()
        return Snapshot(self, handle.acquire_snapshot(number, name, time_to_live))

    def _borrow_handle(self, epoch: int) -> _core.Snapshot:
        return self._handle.create_separate_handle().borrow_snapshot(epoch)

    def _record_snapshot(self, snapshot: Snapshot) -> Snapshot:
        """Moves the base. This is a call's last step, since a signal can fail any earlier one."""
        self._base_tracker.record_read(snapshot.epoch)
        self._update_base()
        return snapshot

    def _update_base(self) -> None:
        """Must precede each native call that uses or sets the base."""
        mark_awaited_failures()
        self._base_tracker.update_handle(self._handle)

    def _tag_epoch(self, epoch: int) -> int:
        return make_task_epoch(epoch, self._client._ancestor_ids, self._identity)

    def _make_bound_fetcher(self) -> Callable[[], int]:
        """Returns a _fetch_epoch_bound() that does not keep the client and its descriptors."""
        reference, name, identity = weakref.ref(self._client), self.name, self._identity

        def fetch_bound() -> int:
            client = reference()
            return Container(client, name, identity)._fetch_epoch_bound() if client else 0

        return fetch_bound

    def _fetch_epoch_bound(self) -> int:
        """Returns the highest committed epoch, or a lower one if the cluster does not answer."""
        if not self._has_handle():
            return call_with_timeout(self.get_committed_epoch, _BOUND_TIMEOUT_SECONDS) or 0
        return self._get_known_epoch(_BOUND_TIMEOUT_SECONDS)

    def _get_known_epoch(self, refresh_timeout: float) -> int:
        try:
            return self.wait_for_epoch(0, refresh_timeout)
        except Error:
            return 0

    @contextlib.contextmanager
    def _restore_base_on_failure(self) -> Iterator[None]:
        """Python raises a pending signal's exception even after a successful native call."""
        self._update_base()
        restore_base = self._handle.save_base()
        try:
            yield
        except BaseException:
            restore_base()
            raise
        self._base_tracker.record_join()


class _ConnectionKey(NamedTuple):
    """Unpickled clients with equal keys share one connection per process."""

    config_path: str
    options: "_Options"
    cluster_identity: str
    config_modification_time: float
    # A log rebuild fences earlier connections. These are the rebuilds that the client knows from
    # its containers, or a random number until it has opened one.
    rebuild_ids: tuple[int, ...] | int


class _ClientPickler:
    """Unpickles as a copy of `client`. Unlike that, it sets the base of none of its containers."""

    def __init__(self, client: "Client") -> None:
        self._client = weakref.proxy(client)

    def __reduce__(self) -> tuple[Any, ...]:
        client = self._client
        return Client, (client._key,), {"_ancestor_ids": (*client._ancestor_ids, client._origin_id)}


class Client(HandleOwner[_core.Client]):
    """One library thread and its connections. After fork() the child must connect again.

    An unpickled copy is a client of its own for the base rule, with another default run_id.
    """

    def __init__(self, key: _ConnectionKey, handle: _core.Client | None = None) -> None:
        super().__init__(handle or (lambda: _get_shared_connection(key, os.getpid())))
        # Dask merges tasks whose arguments have equal pickles.
        self._origin_id = uuid.uuid4().hex
        self._ancestor_ids: tuple[str, ...] = ()  # Of the clients that this is a copy of.
        self._pickler = _ClientPickler(self)
        self._containers = weakref.WeakKeyDictionary[Container, None]()
        self.config_path = key.config_path
        self._key = key
        self._default_run_id = uuid.uuid4().hex
        self._is_connection_shared = handle is None
        # By container identity, for a shared connection.
        self._container_handles: dict[str, _core.Container] = {}
        self._base_trackers = BaseTrackers()
        client_trackers[self._origin_id, os.getpid()] = self._base_trackers

    def create_container(
        self,
        name: str,
        *,
        retain_count: int | None = None,
        retain_by_age: Iterable[tuple[float, float]] = (),
        writer_timeout: float | None = None,
        stall_timeout: float | None = None,
        epoch_timeout: float | None = None,
        replication: Literal["immediate", "deferred"] = "immediate",
        quota_bytes: int | None = None,
    ) -> Container:
        """Raises AlreadyExistsError if `name` is in use."""
        if replication not in ("immediate", "deferred"):
            raise InvalidArgumentError(
                f"replication is {replication!r}; it must be 'immediate' or 'deferred'"
            )
        handle = self._handle.create_container(
            name,
            check_optional_unsigned("retain_count", retain_count, 32),
            writer_timeout,
            stall_timeout,
            epoch_timeout,
            list(retain_by_age),
            replication == "deferred",
            check_optional_unsigned("quota_bytes", quota_bytes, 64),
        )
        return self._wrap_container(name, handle)

    def open_container(self, name: str) -> Container:
        return self._wrap_container(name, self._handle.open_container(name))

    def list_containers(self) -> list[str]:
        return self._handle.list_containers()

    def delete_container(self, name: str, *, force: bool = False) -> None:
        """Pins prevent it; so do named snapshots and open epochs, unless `force` is set."""
        drop_ended_frames()
        self._handle.delete_container(name, force)

    def get_metrics(self) -> dict[str, float]:
        """Returns this client's counters and gauges, and with the prefix `agent_` its agent's."""
        return self._handle.get_metrics()

    def __reduce__(self) -> tuple[Any, ...]:
        record_scattered_types()
        if self._has_handle() or not is_forwarded_by_dask():
            self._base_trackers.record_copy(self._fetch_epoch_bounds)
        return operator.getitem, ((self._pickler, self._base_trackers.sum_versions()), 0)

    def __dask_tokenize__(self) -> tuple[object, ...]:
        record_scattered_types()
        return self._origin_id, self._base_trackers.sum_versions()

    def __copy__(self) -> "Client":
        return cast(Client, copy.copy(self._pickler))

    def __deepcopy__(self, memo: object) -> Self:
        return self  # A copy through __reduce__ would not have the base.

    def __repr__(self) -> str:
        return f"<epochstore.Client {self.config_path!r}>"

    def _fetch_epoch_bounds(self) -> dict[str, int]:
        """Like Container._fetch_epoch_bound(), for all containers by identity."""
        epochs = call_with_timeout(
            lambda: self._handle.list_committed_epochs(), _BOUND_TIMEOUT_SECONDS
        )
        return epochs or {
            container._identity: container._get_known_epoch(0)
            for reference in self._containers.keyrefs()
            if (container := reference()) is not None and container._has_handle()
        }

    def _wrap_container(self, name: str, handle: _core.Container) -> Container:
        known_ids = self._key.rebuild_ids if isinstance(self._key.rebuild_ids, tuple) else ()
        rebuild_ids = {*known_ids, handle.get_rebuild_id()} - {0}
        self._key = self._key._replace(rebuild_ids=tuple(sorted(rebuild_ids)))
        return Container(self, name, handle.get_identity(), self._attach_base(handle))

    def _reopen_container(self, name: str, identity: str) -> _core.Container:
        handle = self._handle.open_container(name)
        if handle.get_identity() != identity:
            raise NotFoundError(
                f"the pickled container {name!r} (identity {identity}) no longer exists; "
                f"that name now belongs to another container (identity {handle.get_identity()})"
            )
        return self._attach_base(handle)

    def _attach_base(self, handle: _core.Container) -> _core.Container:
        """Returns the handle of the same container that has this client's base."""
        if not self._is_connection_shared:
            return handle
        identity, handle = handle.get_identity(), handle.create_separate_handle()
        return self._container_handles.setdefault(identity, handle)


versioned_types.update((Container, Client))

_Options = tuple[int | None, float | None, float | None]


def connect(
    config_path: str | os.PathLike[str] | None = None,
    *,
    write_buffer_bytes: int | None = None,
    unreachable_timeout: float | None = None,
    connect_timeout: float | None = None,
) -> Client:
    """Connects to the cluster that `config_path` (default: EPOCHSTORE_CONFIG) describes.

    `write_buffer_bytes` bounds the written data that is not yet acknowledged (default 128 MiB). A
    call raises TimeoutError once the nodes that it needs have been unreachable for
    `unreachable_timeout` (default 300); `connect_timeout` is that limit for this call (default 10).
    """
    path = os.fspath(config_path or os.environ.get("EPOCHSTORE_CONFIG", ""))
    buffer_bytes = check_optional_unsigned("write_buffer_bytes", write_buffer_bytes)
    # Worker processes that unpickle the client can have another working directory.
    absolute_path = path and os.path.join(os.getcwd(), path)
    options = (buffer_bytes, unreachable_timeout, connect_timeout)
    handle = _core.connect(os.fsencode(absolute_path), *options)
    key = _ConnectionKey(
        absolute_path,
        options,
        handle.get_cluster_identity(),
        os.path.getmtime(absolute_path),
        uuid.uuid4().int,
    )
    return Client(key, handle)


_shared_connections = weakref.WeakValueDictionary[tuple[_ConnectionKey, int], _core.Client]()


@functools.lru_cache(maxsize=8)  # Keeps a connection open between a worker's tasks.
def _get_shared_connection(key: _ConnectionKey, pid: int) -> _core.Client:
    return _shared_connections.get((key, pid)) or _shared_connections.setdefault(
        (key, pid), _core.connect(os.fsencode(key.config_path), *key.options)
    )
