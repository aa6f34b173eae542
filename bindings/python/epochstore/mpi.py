"""An optional helper for mpi4py programs. It does not import mpi4py."""

import uuid
from typing import Any, Protocol, TypedDict


class Communicator(Protocol):
    @property
    def rank(self) -> int: ...

    @property
    def size(self) -> int: ...

    def bcast(self, obj: Any, root: int = 0) -> Any: ...


class Job(TypedDict):
    run_id: str
    rank: int
    writer_count: int


def create_job(communicator: Communicator) -> Job:
    """Collective; call it once per launch. Use the result as `open_epoch(number, **job)`."""
    run_id = communicator.bcast(uuid.uuid4().hex, root=0)
    return Job(run_id=run_id, rank=communicator.rank, writer_count=communicator.size)
