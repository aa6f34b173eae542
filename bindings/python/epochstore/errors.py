"""One exception class for each error code of the client library."""

import builtins
from typing import ClassVar, NoReturn


class Error(Exception):
    """The base of all errors of this package. `code` is the error code of the C API."""

    code: ClassVar[int] = 0

    def __str__(self) -> str:
        # KeyError, a base of NotFoundError, would quote the message.
        return Exception.__str__(self)


class InvalidArgumentError(Error, ValueError):
    """An argument is invalid; the call changed nothing."""

    code = 1


class NotFoundError(Error, KeyError):
    """The container, object, key or snapshot does not exist."""

    code = 2


class AlreadyExistsError(Error):
    """The name is in use."""

    code = 3


class ConflictError(Error):
    """A declaration, rank, run_id or writer_count contradicts an earlier one."""

    code = 4


class EpochClosedError(Error):
    """The epoch accepts no more updates."""

    code = 5


class EpochAbortedError(Error):
    """The epoch aborted; none of its updates will ever be visible."""

    code = 6


class SnapshotReleasedError(Error):
    """The snapshot was released, or its epoch is no longer retained."""

    code = 7


class PermissionDeniedError(Error):
    """The credential does not allow the call."""

    code = 8


class UnavailableError(Error):
    """A node is unreachable or cannot answer yet; a retry can succeed."""

    code = 9


class TimeoutError(Error, builtins.TimeoutError):
    """A timeout passed. After commit(), the outcome of the epoch is unknown."""

    code = 10


class NoSpaceError(Error):
    """The storage servers are full."""

    code = 11


class CorruptionError(Error):
    """Data failed its checksum."""

    code = 12


class IoError(Error):
    """A system call failed."""

    code = 13


class LimitExceededError(Error, ValueError):
    """An argument is above a documented limit."""

    code = 14


class VersionMismatchError(Error):
    """A peer uses an incompatible format version."""

    code = 15


class DataLostError(Error):
    """No intact copy of the data exists. Reads fail until it is overwritten or deleted."""

    code = 18


class FencedError(Error):
    """Another run owns the container. The epoch did not commit, and this run must stop."""

    code = 19


_CLASS_BY_CODE = {error_class.code: error_class for error_class in Error.__subclasses__()}


def raise_error(code: int, message: bytes) -> NoReturn:
    """Raises the exception for `code`. The extension module calls this."""
    raise _CLASS_BY_CODE.get(code, Error)(message.decode(errors="backslashreplace"))
