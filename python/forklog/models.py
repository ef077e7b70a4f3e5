"""Records, and the results of operations. Their fields are those of the HTTP API."""

from dataclasses import dataclass
from typing import Any, Literal, NamedTuple

ForkMode = Literal["severed", "continuous"]
ConflictCheck = Literal["keys", "unchanged", "none"]
Partitioner = Literal["murmur2", "crc32", "fnv1a"]


class Record(NamedTuple):
    partition: int
    offset: int
    timestamp_ms: int
    key: bytes | None
    value: bytes | None
    headers: list[tuple[str, bytes | None]]


class AppendReceipt(NamedTuple):
    """Where a record is saved. `offset` is `None` if librdkafka has not learned it."""

    partition: int
    offset: int | None


@dataclass(frozen=True)
class ForkSummary:
    name: str
    id: int
    parent_name: str
    root_topic: str
    owner: str
    mode: ForkMode
    depth: int
    partition_count: int
    created_at_ms: int
    lease_ms: int
    expires_at_ms: int | None
    is_stopped: bool = False


@dataclass(frozen=True)
class DiffSide:
    """What a fork or its parent has appended to a partition since the fork point."""

    offset_count: int
    start_offset: int
    end_offset: int
    records: list[Record]

    @property
    def record_count(self) -> int:
        """Deprecated name of `offset_count`."""
        return self.offset_count


@dataclass(frozen=True)
class PartitionDiff:
    partition: int
    fork_offset: int
    fork: DiffSide
    parent: DiffSide | None


@dataclass(frozen=True)
class ForkDiff:
    """`partitions` has those in which either side has records from the fork point on.

    Transaction markers, aborted records and holes have offsets too.
    """

    fork_offset_count: int
    parent_offset_count: int
    is_parent_readable: bool
    partitions: list[PartitionDiff]

    @property
    def fork_record_count(self) -> int:
        """Deprecated name of `fork_offset_count`."""
        return self.fork_offset_count

    @property
    def parent_record_count(self) -> int:
        """Deprecated name of `parent_offset_count`."""
        return self.parent_offset_count


@dataclass(frozen=True)
class RecordDifference:
    """A changed record has both sides, an added one only `fork`, a removed one only `parent`."""

    fork: Record | None
    parent: Record | None


@dataclass(frozen=True)
class ContentDiff:
    """With `is_truncated`, the counts include differences that are not listed."""

    equal_record_count: int
    changed_record_count: int
    added_record_count: int
    removed_record_count: int
    is_truncated: bool
    differences: list[RecordDifference]


@dataclass(frozen=True)
class OffsetRange:
    """`end_offset` is the offset after the last record."""

    start_offset: int
    end_offset: int


@dataclass(frozen=True)
class Conflict:
    key: bytes
    fork_offset: int
    parent_offset: int


@dataclass(frozen=True)
class PartitionPromotion:
    partition: int
    state: Literal["promoted", "ready", "unchecked", "refused", "unknown"]
    reason: str | None
    promoted_ranges: list[OffsetRange]
    pending_record_count: int
    conflicts: list[Conflict]


@dataclass(frozen=True)
class PromotionReport:
    status: Literal[
        "promoted", "ready", "refused", "partial", "promoted_with_conflict", "incomplete"
    ]
    message: str
    promoted_record_count: int
    pending_record_count: int
    conflict_count: int
    partitions: list[PartitionPromotion]
    skipped_record_count: int = 0
    pending_hole_count: int = 0


@dataclass(frozen=True)
class QueryResult:
    """A cell has the type `bytes` only if it is no UTF-8."""

    columns: list[str]
    rows: list[tuple[Any, ...]]
    is_truncated: bool
    invalid_json_count: int
    scanned_bytes: int
