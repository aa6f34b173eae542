"""What a container keeps readable; see Container.set_retention() and set_quota()."""

from datetime import datetime
from typing import NamedTuple


class AgeRule(NamedTuple):
    """Retains the first epoch that commits in each `interval`, for `duration`, both in seconds."""

    interval: float
    duration: float


class RetentionPolicy(NamedTuple):
    retain_count: int
    retain_by_age: list[AgeRule]


class Quota(NamedTuple):
    """An epoch that writes data aborts if its bytes and `used_bytes` exceed `quota_bytes`."""

    quota_bytes: int | None
    used_bytes: int
    """An estimate of one copy of the retained epochs, after compression."""


class RetainedEpoch(NamedTuple):
    epoch: int
    commit_time: datetime | None
    """In UTC. None if it committed before an upgrade to 0.4.0 or a rebuild of the log."""
