"""What the package needs of mpi4py, which is optional."""

import functools
import uuid
from collections.abc import Callable
from typing import Any, Protocol, TypedDict

from . import _core


class Communicator(Protocol):
    @property
    def rank(self) -> int: ...

    @property
    def size(self) -> int: ...

    def bcast(self, obj: Any, root: int = 0) -> Any: ...

    def Allreduce(self, sendbuf: Any, recvbuf: Any, op: Any) -> None: ...


class Job(TypedDict):
    run_id: str
    rank: int
    writer_count: int


def create_job(communicator: Communicator) -> Job:
    """For programs that number their epochs themselves: `open_epoch(number, **job)`.

    Collective; call it once per launch.
    """
    run_id = communicator.bcast(uuid.uuid4().hex, root=0)
    return Job(run_id=run_id, rank=communicator.rank, writer_count=communicator.size)


class OwnedCommunicator:
    """A duplicate of a communicator, which stays valid if the program frees the original.

    Garbage collection does not free it, since that can run on a thread that must not call MPI.
    """

    def __init__(self, original: Communicator | None) -> None:
        # An object that only implements the protocol has no MPI handle to duplicate.
        self._duplicate = original.Dup() if original and hasattr(original, "Dup") else None
        self.communicator: Communicator | None = self._duplicate or original

    def free_duplicate(self) -> None:
        duplicate, self._duplicate = self._duplicate, None
        if duplicate is None:
            return
        from mpi4py import MPI

        if not MPI.Is_finalized():
            duplicate.Free()


def make_max_reduction(communicator: Communicator) -> Callable[[Any], None]:
    """The result runs no Python code of its own, in which a signal handler could raise."""
    from mpi4py import MPI

    return functools.partial(_core.reduce_in_place, communicator.Allreduce, MPI.IN_PLACE, MPI.MAX)
