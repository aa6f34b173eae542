"""Connections and containers. Threads may share both. Timeouts are in seconds."""

import contextlib
import functools
import os
import uuid
import weakref
from collections.abc import Callable, Iterable
from datetime import UTC, datetime
from typing import Any, Literal, NamedTuple, Self

from . import _core
from ._commit_future import mark_awaited_failures
from ._container_handle import ContainerHandle, DatasetState
from ._conversion import check_optional_unsigned, check_unsigned
from ._lazy_handle import HandleOwner
from .checkpointer import Checkpointer
from .errors import InvalidArgumentError, NotFoundError
from .mpi import Communicator, OwnedCommunicator, make_max_reduction
from .reader import Snapshot
from .retention import AgeRule, Quota, RetainedEpoch, RetentionPolicy
from .writer import CommitResult, Epoch


class Takeover(NamedTuple):
    run_id: str
    snapshot: Snapshot
    """The epoch to restart from. No epoch of an earlier run commits after it."""
    next_epoch: int
    owner_generation: int


def _unpack_communicator(
    communicator: Communicator | None,
) -> tuple[int, int, Callable[[Any], None] | None]:
    if communicator is None:
        return 0, 1, None
    reduce_max = make_max_reduction(communicator) if communicator.size > 1 else None
    return communicator.rank, communicator.size, reduce_max


class Container(ContainerHandle):
    """The unit of atomicity: named objects and one sequence of epochs."""

    def __init__(
        self, client: "Client", name: str, identity: str, handle: _core.Container | None = None
    ) -> None:
        source = handle or functools.partial(client._reopen_container, name, identity)
        dataset_state = client._dataset_states.setdefault(identity, DatasetState())
        super().__init__(source, name, identity, client._key.cluster_identity, dataset_state)
        self._client = client
        self._pickled_epoch = 0  # The observed epoch of the container that this is a copy of.

    def start_checkpointer(
        self,
        communicator: Communicator | None = None,
        *,
        force: bool = False,
        writer_timeout: float | None = None,
        restart_time_to_live: float | None = None,
    ) -> Checkpointer:
        """Takes the container over for the ranks of an mpi4py communicator, or for this process.

        Collective; call it once per launch. `force` and `restart_time_to_live` are as in
        take_over().
        """
        ranks = OwnedCommunicator(communicator)
        try:
            rank, size, reduction = _unpack_communicator(ranks.communicator)
            handle = self._handle.start_checkpointer(
                rank, size, reduction, bool(force), writer_timeout, restart_time_to_live
            )
        except BaseException:
            ranks.free_duplicate()
            raise
        return Checkpointer(self, handle, size, ranks)

    def take_over(
        self,
        run_id: str | None = None,
        *,
        force: bool = False,
        restart_time_to_live: float | None = None,
    ) -> Takeover:
        """Makes a run the owner; one of its processes calls this.

        Aborts all undecided epochs, and fences their runs and the previous owner. Without `force`,
        raises ConflictError while that owner is alive. The snapshot's pin expires after
        `restart_time_to_live`, so that a launch that is killed on another host does not leak it.
        """
        if run_id is None:
            run_id = self._client._default_run_id
        granted_generation: int | None = None

        def make_takeover(snapshot: _core.Snapshot, next_epoch: int, generation: int) -> Takeover:
            nonlocal granted_generation
            granted_generation = generation
            return Takeover(
                run_id, Snapshot(self, snapshot, restart_time_to_live), next_epoch, generation
            )

        try:
            return self._handle.take_over(run_id, bool(force), restart_time_to_live, make_takeover)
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
        omit_lost: bool = False,
    ) -> CommitResult:
        """Takes the container over, and commits a new epoch with the contents of an earlier one.

        The source is a retained `epoch`, the snapshot called `name`, or a `snapshot` of any
        container, which is thereby cloned. With an mpi4py `communicator` the call is collective,
        and each rank copies a share. `force` is as in take_over(). `omit_lost` leaves out the
        objects, attributes and keys that the source has lost, and lists them on standard error.
        """
        if sum(source is not None for source in (epoch, name, snapshot)) != 1:
            raise InvalidArgumentError("rollback() needs exactly one of epoch, name and snapshot")
        if not isinstance(snapshot, Snapshot | None):
            raise TypeError(f"snapshot is {snapshot!r}; expected a Snapshot")
        if thread_count is not None:
            thread_count = check_unsigned("thread_count", thread_count, 32)
        rank, size, reduction = _unpack_communicator(communicator)
        with contextlib.ExitStack() as stack:
            if snapshot is None:
                snapshot = stack.enter_context(self.acquire_snapshot(epoch, name=name))
            result = self._handle.rollback(
                snapshot._handle, rank, size, reduction, bool(force), thread_count, bool(omit_lost)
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
        read_epoch: int | None = None,
        base_epoch: int | None = None,
        overwrite: bool = False,
        owner_generation: int = 0,
    ) -> Epoch:
        """Joins `epoch` as one rank; the first caller creates it.

        `run_id` is unique per job launch and equal on all ranks. A single writer may omit it: the
        client's epochs then form one run, but each with a `read_epoch` or `base_epoch` is a
        separate run for the conflict check.

        The epoch aborts with a conflict if another run has updated one of its arrays, keys or
        attributes after `read_epoch`, the epoch that the program has read. The default is 0, or
        for the owner the epoch of its takeover; `overwrite` stands for the highest committed
        epoch. After a `base_epoch`, any update of the container conflicts. The epoch also aborts
        if an earlier epoch of this rank aborts whose outcome the caller has not observed. An
        `independent` epoch aborts for neither reason.

        With the `owner_generation` of a Takeover, the call raises FencedError after any later one.
        """
        if run_id is None and writer_count != 1:
            raise InvalidArgumentError(f"run_id is required if writer_count is {writer_count}")
        return self._join_epoch(
            epoch,
            run_id=run_id,
            rank=rank,
            writer_count=writer_count,
            independent=independent,
            writer_timeout=writer_timeout,
            read_epoch=read_epoch,
            base_epoch=base_epoch,
            overwrite=overwrite,
            owner_generation=owner_generation,
        )

    def acquire_snapshot(
        self,
        epoch: int | None = None,
        *,
        name: str | None = None,
        time_to_live: float | None = None,
    ) -> Snapshot:
        """Pins the highest committed epoch, a retained `epoch`, or the snapshot called `name`."""
        number = check_optional_unsigned("epoch", epoch)
        return Snapshot(
            self, self._handle.acquire_snapshot(number, name, time_to_live), time_to_live
        )

    def borrow_snapshot(self, epoch: int) -> Snapshot:
        """Like acquire_snapshot(epoch), but accepts the empty epoch 0 at any time."""
        return Snapshot(self, self._handle.borrow_snapshot(check_unsigned("epoch", epoch)))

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
        state = {"_pickled_epoch": self._get_observed_epoch()}
        return Container, (self._client, self.name, self._identity), state

    def __dask_tokenize__(self) -> tuple[object, ...]:
        # Dask reuses the result of an equal task, but must not once the client knows a later epoch.
        return self._client._id, self._identity, self._get_observed_epoch()

    def __deepcopy__(self, memo: object) -> Self:
        return self

    def __copy__(self) -> Self:
        return self

    def __repr__(self) -> str:
        return f"<epochstore.Container {self.name!r}>"

    def _get_observed_epoch(self) -> int:
        native_epoch = self._handle.get_observed_epoch() if self._has_handle() else 0
        return max(native_epoch, self._pickled_epoch)

    def _join_epoch(
        self,
        epoch: int,
        *,
        run_id: str | None = None,
        rank: int = 0,
        writer_count: int = 1,
        independent: bool = False,
        writer_timeout: float | None = None,
        read_epoch: int | None = None,
        base_epoch: int | None = None,
        overwrite: bool = False,
        owner_generation: int = 0,
    ) -> Epoch:
        """Like open_epoch(), but the client's default run_id can have several ranks."""
        number = check_unsigned("epoch", epoch)
        mark_awaited_failures()
        handle = self._handle.open_epoch(
            number,
            self._client._default_run_id if run_id is None else run_id,
            check_unsigned("rank", rank, 32),
            check_unsigned("writer_count", writer_count, 32),
            bool(independent),
            writer_timeout,
            check_optional_unsigned("base_epoch", base_epoch),
            check_unsigned("owner_generation", owner_generation),
            check_optional_unsigned("read_epoch", read_epoch),
            bool(overwrite),
            is_separate_run=run_id is None and (read_epoch is not None or base_epoch is not None),
        )
        return Epoch(self, number, handle, writer_count)


class _ConnectionKey(NamedTuple):
    """Unpickled clients with equal keys share one connection per process."""

    config_path: str
    options: "_Options"
    cluster_identity: str
    config_modification_time: float
    # A log rebuild fences earlier connections. These are the rebuilds that the client knows from
    # its containers, or a random number until it has opened one.
    rebuild_ids: tuple[int, ...] | int


class Client(HandleOwner[_core.Client]):
    """One library thread and its connections. After fork() the child must connect again.

    An unpickled copy is a client of its own, with another default run_id.
    """

    def __init__(self, key: _ConnectionKey, handle: _core.Client | None = None) -> None:
        super().__init__(handle or (lambda: _get_shared_connection(key, os.getpid())))
        self._id = uuid.uuid4().hex
        self.config_path = key.config_path
        self._key = key
        self._default_run_id = uuid.uuid4().hex
        self._is_connection_shared = handle is None
        # By container identity, for a shared connection.
        self._container_handles: dict[str, _core.Container] = {}
        self._dataset_states = weakref.WeakValueDictionary[str, DatasetState]()  # By identity.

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
        code: str | None = None,
        group_count: int | None = None,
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
            code,
            check_optional_unsigned("group_count", group_count, 32),
        )
        return self._wrap_container(name, handle)

    def open_container(self, name: str) -> Container:
        return self._wrap_container(name, self._handle.open_container(name))

    def list_containers(self) -> list[str]:
        return self._handle.list_containers()

    def delete_container(self, name: str, *, force: bool = False) -> None:
        """Pins prevent it; so do named snapshots and open epochs, unless `force` is set."""
        self._handle.delete_container(name, force)

    def get_metrics(self) -> dict[str, float]:
        """Returns this client's counters and gauges, and with the prefix `agent_` its agent's."""
        return self._handle.get_metrics()

    def __reduce__(self) -> tuple[Any, ...]:
        # Dask merges tasks whose arguments have equal pickles.
        return Client, (self._key,), {"_original_id": self._id}

    def __dask_tokenize__(self) -> tuple[object, ...]:
        return "epochstore.Client", self._id

    def __deepcopy__(self, memo: object) -> Self:
        return self  # A copy through __reduce__ would be another run.

    def __repr__(self) -> str:
        return f"<epochstore.Client {self.config_path!r}>"

    def _wrap_container(self, name: str, handle: _core.Container) -> Container:
        known_ids = self._key.rebuild_ids if isinstance(self._key.rebuild_ids, tuple) else ()
        rebuild_ids = {*known_ids, handle.get_rebuild_id()} - {0}
        self._key = self._key._replace(rebuild_ids=tuple(sorted(rebuild_ids)))
        return Container(self, name, handle.get_identity(), self._get_own_handle(handle))

    def _reopen_container(self, name: str, identity: str) -> _core.Container:
        handle = self._handle.open_container(name)
        if handle.get_identity() != identity:
            raise NotFoundError(
                f"the pickled container {name!r} (identity {identity}) no longer exists; "
                f"that name now belongs to another container (identity {handle.get_identity()})"
            )
        return self._get_own_handle(handle)

    def _get_own_handle(self, handle: _core.Container) -> _core.Container:
        """Returns the handle of the same container that tracks this client's dependencies."""
        if not self._is_connection_shared:
            return handle
        identity, handle = handle.get_identity(), handle.create_separate_handle()
        return self._container_handles.setdefault(identity, handle)


_Options = tuple[int | None, float | None, float | None]


def resolve_config_path(config_path: str | os.PathLike[str] | None) -> str:
    path = os.fspath(config_path or os.environ.get("EPOCHSTORE_CONFIG", ""))
    # Worker processes that unpickle the client can have another working directory.
    return path and os.path.join(os.getcwd(), path)


def connect(
    config_path: str | os.PathLike[str] | None = None,
    *,
    write_buffer_bytes: int | None = None,
    unreachable_timeout: float | None = None,
    connect_timeout: float | None = None,
) -> Client:
    """Connects to the cluster that `config_path` (default: EPOCHSTORE_CONFIG) describes.

    `write_buffer_bytes` bounds the written data that is not yet acknowledged. The default is
    128 MiB, and after a commit_async() also spare memory for an epoch of that size. A call raises
    TimeoutError once the nodes that it needs have been unreachable for `unreachable_timeout`
    (default 300); `connect_timeout` is that limit for this call (default 10).
    """
    buffer_bytes = check_optional_unsigned("write_buffer_bytes", write_buffer_bytes)
    absolute_path = resolve_config_path(config_path)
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
