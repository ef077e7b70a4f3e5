"""Fork a forklog topic, replay its history, append what-if records and drop the fork."""

from forklog.branch import Branch
from forklog.client import Client
from forklog.errors import (
    AlreadyExistsError,
    DeliveryError,
    ForklogError,
    InvalidArgumentError,
    NotFoundError,
    PermissionDeniedError,
    PromotionError,
    UnavailableError,
)
from forklog.fork import Fork
from forklog.models import (
    AppendReceipt,
    Conflict,
    ContentDiff,
    DiffSide,
    ForkDiff,
    ForkSummary,
    OffsetRange,
    PartitionDiff,
    PartitionPromotion,
    PromotionReport,
    QueryResult,
    Record,
    RecordDifference,
)
from forklog.topic import Topic

__all__ = [
    "AlreadyExistsError",
    "AppendReceipt",
    "Branch",
    "Client",
    "Conflict",
    "ContentDiff",
    "DeliveryError",
    "DiffSide",
    "Fork",
    "ForkDiff",
    "ForkSummary",
    "ForklogError",
    "InvalidArgumentError",
    "NotFoundError",
    "OffsetRange",
    "PartitionDiff",
    "PartitionPromotion",
    "PermissionDeniedError",
    "PromotionError",
    "PromotionReport",
    "QueryResult",
    "Record",
    "RecordDifference",
    "Topic",
    "UnavailableError",
]
