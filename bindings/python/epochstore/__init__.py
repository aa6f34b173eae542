"""Client for EpochStore: many writers group updates into epochs, and readers see whole epochs.

The xarray functions are in `epochstore.dataset`.
"""

from . import _core
from .checkpointer import Checkpoint, Checkpointer, CheckpointOutcome
from .client import Client, Container, Takeover, connect
from .errors import (
    AlreadyExistsError,
    ConflictError,
    CorruptionError,
    DataLostError,
    EpochAbortedError,
    EpochClosedError,
    Error,
    FencedError,
    InvalidArgumentError,
    IoError,
    LimitExceededError,
    NoSpaceError,
    NotFoundError,
    PermissionDeniedError,
    SnapshotReleasedError,
    TimeoutError,
    UnavailableError,
    VersionMismatchError,
)
from .reader import ArrayReader, KeyValueReader, ObjectInfo, Snapshot
from .retention import AgeRule, Quota, RetainedEpoch, RetentionPolicy
from .writer import ArrayWriter, AttributeWriter, CommitResult, Epoch, KeyValueWriter

__version__ = _core.VERSION

__all__ = [
    "AgeRule",
    "AlreadyExistsError",
    "ArrayReader",
    "ArrayWriter",
    "AttributeWriter",
    "Checkpoint",
    "CheckpointOutcome",
    "Checkpointer",
    "Client",
    "CommitResult",
    "ConflictError",
    "Container",
    "CorruptionError",
    "DataLostError",
    "Epoch",
    "EpochAbortedError",
    "EpochClosedError",
    "Error",
    "FencedError",
    "InvalidArgumentError",
    "IoError",
    "KeyValueReader",
    "KeyValueWriter",
    "LimitExceededError",
    "NoSpaceError",
    "NotFoundError",
    "ObjectInfo",
    "PermissionDeniedError",
    "Quota",
    "RetainedEpoch",
    "RetentionPolicy",
    "Snapshot",
    "SnapshotReleasedError",
    "Takeover",
    "TimeoutError",
    "UnavailableError",
    "VersionMismatchError",
    "connect",
]
