//! Requests that read, search, append and compare records.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::deprecated_names::add_deprecated_names;
use crate::{Blob, NewRecord, Record, Time, is_relative_time};

pub const MAX_PAGE_RECORD_COUNT: u32 = 10_000;
pub const MAX_PAGE_BYTES: u32 = 4 << 20;
pub const MAX_WAIT_MS: u32 = 20_000;
pub const MAX_IDEMPOTENCY_KEY_LENGTH: usize = 255;

/// A page ends at either limit, but has at least one record if any matches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PageLimits {
    /// From 1 to [`MAX_PAGE_RECORD_COUNT`].
    pub record_count: u32,
    /// From 1 to [`MAX_PAGE_BYTES`], as [`Record::get_size`] counts them.
    pub byte_count: u32,
    /// Longer values are cut to this length.
    pub max_value_bytes: Option<u32>,
}

/// A record matches if it meets every condition.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordFilter {
    pub key: Option<Blob>,
    /// Each name must be present, with the value if one is given.
    pub headers: Vec<(Blob, Option<Blob>)>,
    /// The lowest timestamp.
    pub since: Option<Time>,
    /// Timestamps must be below it.
    pub until: Option<Time>,
}

impl RecordFilter {
    pub fn has_relative_time(&self) -> bool {
        self.since.iter().chain(&self.until).any(|time| is_relative_time(&time.0))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadRequest {
    pub name: String,
    pub partition: u32,
    /// The default is the partition's start. `-10` selects the last 10 records.
    pub offset: Option<i64>,
    /// Only records below this offset.
    pub end_offset: Option<i64>,
    pub filter: RecordFilter,
    pub limits: PageLimits,
    /// Makes it fork work. A read with a filter always is.
    pub is_low_priority: bool,
    /// The `topic_id` of an earlier page. The read fails if the name now denotes another log.
    pub expected_id: Option<u64>,
    /// Only the own records of a continuous fork.
    #[serde(default)]
    pub is_own_only: bool,
    /// Asks for the partition's offsets after the read.
    #[serde(default, with = "crate::json_only")]
    pub needs_bounds: bool,
}

impl ReadRequest {
    /// Reads all records from the partition's start.
    pub fn new(name: String, partition: u32, limits: PageLimits) -> Self {
        Self {
            name,
            partition,
            offset: None,
            end_offset: None,
            filter: RecordFilter::default(),
            limits,
            is_low_priority: false,
            expected_id: None,
            is_own_only: false,
            needs_bounds: false,
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RecordPage {
    pub records: Vec<Record>,
    /// The `offset` of the next page. With a filter, a page can be empty before the end.
    pub next_offset: i64,
    /// The partition's first readable offset.
    pub start_offset: i64,
    /// The offset after the partition's last record, or the first of an open transaction.
    pub end_offset: i64,
    /// Disk pressure has stopped this continuous fork. It receives no more records of its topic.
    #[serde(default, with = "crate::json_only")]
    pub is_stopped: bool,
    /// The ID of the topic or fork. A name that is dropped and created again gets another.
    pub topic_id: u64,
    /// The bytes of records that the node examined.
    pub scanned_bytes: u64,
    /// For a request with `needs_bounds`.
    #[serde(default, with = "crate::json_only", skip_serializing_if = "Option::is_none")]
    #[schema(ignore)]
    pub bounds: Option<crate::PartitionOffsets>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SearchRequest {
    pub name: String,
    /// Such as `0-9,42`. The default is all.
    pub partitions: Option<String>,
    /// Searches only the partition to which it maps the filter's key.
    pub partitioner: Option<crate::Partitioner>,
    pub filter: RecordFilter,
    pub limits: PageLimits,
    /// The `next_cursor` of the previous page of the same search.
    pub cursor: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SearchPage {
    /// In partition order, and then in offset order.
    pub records: Vec<Record>,
    /// Null on the last page. The work for a page is bounded, so an earlier page can be empty.
    pub next_cursor: Option<String>,
    /// The selected partitions that have not been searched to their end.
    pub remaining_partition_count: u32,
    /// The bytes of records that the nodes examined.
    pub scanned_bytes: u64,
}

/// Appends records as one batch. It needs `idempotency_key`, `expected_offset` or both.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AppendRequest {
    pub name: String,
    /// The default is the partition that the partitioner selects for the records' keys.
    pub partition: Option<u32>,
    /// The default is the log's config `partitioner`.
    pub partitioner: Option<crate::Partitioner>,
    #[serde(deserialize_with = "crate::deserialize_new_records")]
    pub records: Vec<NewRecord>,
    pub idempotency_key: Option<String>,
    pub expected_offset: Option<i64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AppendReceipt {
    pub partition: u32,
    /// The offset of the first record.
    pub base_offset: i64,
    /// The offset after the last record.
    pub next_offset: i64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct KeyedAppendReceipt {
    pub record_count: u32,
    /// The partitions that the records' keys select.
    pub partition_count: u32,
    /// This field and the offsets are null unless `partition_count` is 1.
    pub partition: Option<u32>,
    pub base_offset: Option<i64>,
    pub next_offset: Option<i64>,
}

impl From<AppendReceipt> for KeyedAppendReceipt {
    fn from(AppendReceipt { partition, base_offset, next_offset }: AppendReceipt) -> Self {
        Self {
            record_count: (next_offset - base_offset) as u32,
            partition_count: 1,
            partition: Some(partition),
            base_offset: Some(base_offset),
            next_offset: Some(next_offset),
        }
    }
}

impl AppendRequest {
    /// Whether it is valid as [`crate::AdminRequest::AppendKeyedRecords`], and can need that.
    pub fn may_span_partitions(&self) -> bool {
        let mut keys = self.records.iter().map(|record| &record.key);
        (self.partition, self.expected_offset) == (None, None)
            && keys.clone().all(Option::is_some)
            && keys.any(|key| *key != self.records[0].key)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiffRequest {
    pub name: String,
    /// Lists only the partitions in which the fork has own records.
    #[serde(default)]
    pub is_own_only: bool,
    /// The page starts at this partition.
    pub first_partition: u32,
    /// The most partitions in the page.
    pub partition_limit: u32,
    /// The most records from each side of each partition. It can be 0.
    pub record_limit: u32,
    /// The page ends once its records have this many bytes.
    pub max_bytes: u32,
    pub max_value_bytes: Option<u32>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self")]
pub struct ForkDiff {
    pub name: String,
    pub parent_name: String,
    /// False if the parent was dropped, or the caller may not read it.
    pub is_parent_readable: bool,
    /// The fork also differs below its fork points, which only a diff by content shows.
    #[serde(default, with = "crate::json_only")]
    pub has_edits: bool,
    /// The fork's own offsets, in all partitions. Transaction markers, aborted records and holes have
    /// offsets too. A promotion's `expected_record_count` has the same unit.
    #[serde(rename(deserialize = "fork_record_count"))]
    pub fork_offset_count: i64,
    /// The parent's offsets from the fork points on, in all inherited partitions.
    #[serde(rename(deserialize = "parent_record_count"))]
    pub parent_offset_count: i64,
    pub changed_partition_count: u32,
    /// A page of the partitions in which either side has records from the fork point on.
    pub partitions: Vec<PartitionDiff>,
    /// The `first_partition` of the next page, or null on the last page.
    pub next_partition: Option<u32>,
}

add_deprecated_names!(ForkDiff {
    fork_record_count: fork_offset_count,
    parent_record_count: parent_offset_count
});

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PartitionDiff {
    pub partition: u32,
    /// The two sides have the same records below this offset.
    pub fork_offset: i64,
    pub fork: DiffSide,
    /// Null if the parent is not readable, or the fork did not inherit the partition.
    pub parent: Option<DiffSide>,
}

/// What a fork or its parent has appended to a partition since the fork point.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self")]
pub struct DiffSide {
    #[serde(rename(deserialize = "record_count"))]
    pub offset_count: i64,
    /// The fork point, or a later offset if retention has passed it.
    pub start_offset: i64,
    pub end_offset: i64,
    /// The first of those records. Read the partition for the rest.
    pub records: Vec<Record>,
}

add_deprecated_names!(DiffSide { record_count: offset_count });
