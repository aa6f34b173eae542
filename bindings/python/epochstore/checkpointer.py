"""The checkpoints of one job launch. The logic is in the client library."""

from collections.abc import Iterator
from contextlib import contextmanager
from typing import NamedTuple, Self

from . import _core
from ._array_log import ArrayLog
from ._container_handle import ContainerHandle
from .errors import EpochAbortedError, InvalidArgumentError
from .mpi import OwnedCommunicator
from .reader import Snapshot
from .writer import Epoch


class CheckpointOutcome(NamedTuple):
    epoch: int
    """0 before the first checkpoint."""
    is_aborted: bool
    abort_reason: str


class Checkpoint(Epoch):
    """An epoch of a Checkpointer. If it aborts, later writes succeed without effect.

    Leaving a `with` block finishes this rank without waiting; an exception aborts.
    """

    def __init__(
        self,
        container: ContainerHandle,
        number: int,
        handle: _core.Epoch,
        is_full: bool,
        writer_count: int,
    ) -> None:
        super().__init__(container, number, handle, writer_count)
        self.is_full = is_full
        """The job must write its whole state, not only what has changed."""

    def _finish_block(self) -> None:
        self._finish_rank(self._handle.commit_async)


class Checkpointer:
    """Restarts a job and numbers its epochs; see Container.start_checkpointer().

    All methods except close() are collective: all ranks call them in the same order, and get the
    same result. FencedError means that another launch has taken over. Leaving a `with` block calls
    finish_run(), unless an exception was raised, and then close().
    """

    def __init__(
        self,
        container: ContainerHandle,
        handle: _core.Checkpointer,
        writer_count: int,
        ranks: OwnedCommunicator,
    ) -> None:
        self.restart_epoch = handle.get_restart_epoch()
        """The epoch to restart from, or 0 if the container has none."""
        self._container = container
        self._writer_count = writer_count
        self._ranks = ranks
        self._last_log: tuple[int, ArrayLog | None] = 0, None  # With its checkpoint's number.
        self._handle: _core.Checkpointer | None = handle

    @contextmanager
    def open_restart(self) -> Iterator[Snapshot]:
        """Yields the restart epoch, and releases it once all ranks have left the block."""
        with Snapshot(self._container, self._get_handle().open_restart()) as snapshot:
            yield snapshot
        self._get_handle().finish_restart()

    def open_checkpoint(self, *, incremental: bool = False) -> Checkpoint:
        """Waits for the previous checkpoint, and joins the next epoch.

        An `incremental` checkpoint is granted only directly after one that committed; see
        Checkpoint.is_full. If the previous one aborted and wait_for_checkpoint() was not called,
        rank 0 prints the reason to standard error.
        """
        checkpoint = Checkpoint(
            self._container,
            *self._get_handle().open_checkpoint(bool(incremental)),
            self._writer_count,
        )
        self._drop_last_log()
        self._last_log = checkpoint.number, checkpoint._array_log
        return checkpoint

    def wait_for_checkpoint(self) -> CheckpointOutcome:
        """Waits for the decision on the last checkpoint. An abort raises no error."""
        outcome = CheckpointOutcome(*self._get_handle().wait_for_checkpoint())
        self._drop_last_log()
        return outcome

    def finish_run(self) -> None:
        """Waits for the last checkpoint, and gives up the container.

        Raises EpochAbortedError if it aborted and wait_for_checkpoint() has not reported that.
        """
        try:
            self._get_handle().finish_run()
        except EpochAbortedError:
            self._drop_last_log()
            raise
        self._drop_last_log()

    def close(self) -> None:
        """Gives up the container without waiting for the other ranks or the last checkpoint."""
        self._handle = None
        self._ranks.free_duplicate()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, exception_type: type[BaseException] | None, *details: object) -> None:
        try:
            if exception_type is None and self._handle is not None:
                self.finish_run()
        finally:
            self.close()

    def _drop_last_log(self) -> None:
        self._container._dataset_state.drop_log(*self._last_log)
        self._last_log = 0, None

    def _get_handle(self) -> _core.Checkpointer:
        if self._handle is None:
            raise InvalidArgumentError("the checkpointer is closed")
        return self._handle
