"""What the package needs of mpi4py, which is optional."""

import uuid
from array import array
from typing import Any, Protocol, TypedDict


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


def reduce_max(communicator: Communicator, values: list[int]) -> list[int]:
    from mpi4py import MPI

    maxima = array("q", values)
    communicator.Allreduce(MPI.IN_PLACE, maxima, MPI.MAX)
    return maxima.tolist()
