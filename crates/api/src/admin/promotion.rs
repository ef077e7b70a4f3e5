//! The request to append a fork's own records to its parent, and its report.

use std::collections::BTreeMap;

use forklog_encoding::wire_format;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Blob;

/// These two limit what one promotion appends to one partition. Sizes are before compression.
pub const MAX_PROMOTED_PARTITION_BYTES: u64 = 8 << 20;
pub const MAX_PROMOTED_PARTITION_RECORDS: i64 = 100_000;
/// The limit for all partitions together.
pub const MAX_PROMOTED_BYTES: u64 = 256 << 20;
pub const MAX_LISTED_CONFLICTS: usize = 1000;
pub const MAX_LISTED_KEY_BYTES: usize = 256;

/// What the parent must not have received, in each partition that has records to promote.
#[wire_format(json)]
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ConflictCheck {
    /// A record with a key that the fork wrote, unless the fork had that record when it last wrote
    /// the key. The parent's other partitions are searched from their fork points.
    #[default]
    Keys = 0,
    /// Any record that the fork did not have when it wrote the first of these records.
    Unchanged = 1,
    /// Nothing is checked.
    None = 2,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PromotionRequest {
    /// The fork.
    pub name: String,
    #[serde(default)]
    pub check: ConflictCheck,
    /// With the check `keys`: leave out the records of each key in conflict, and promote the others.
    #[serde(default, rename = "skip_conflicts", skip_serializing_if = "std::ops::Not::not")]
    pub skips_conflicts: bool,
    /// Check and report, but append nothing.
    #[serde(default, rename = "dry_run")]
    pub is_dry_run: bool,
    /// Refuse unless the fork has exactly this many own offsets, promoted ones included. It keeps
    /// out records that were written after a review.
    #[schema(minimum = 0)]
    pub expected_record_count: Option<i64>,
    /// The `fork_id` of the dry run. A newer fork of the same name counts as not found.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expected_fork_id: Option<u64>,
    /// From the fork's description: how many of each partition's first own records can be promoted.
    /// Later records stay in the fork, however long this request is delayed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub record_limits: Option<BTreeMap<u32, u64>>,
}

#[wire_format(json)]
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum PromotionStatus {
    /// Every record that the fork had when the request began is in the parent.
    Promoted = 0,
    /// The dry run found no conflict and no exceeded limit.
    Ready = 1,
    /// A conflict or a limit stops the promotion, and none of its records entered the parent.
    Refused = 2,
    /// Time ran out, a leader was unavailable, or the fork can have gained records since the request
    /// was sent. The same request resumes the promotion.
    #[default]
    Incomplete = 3,
    /// Some of the promotion's records entered the parent. A conflict or a limit stops the others.
    Partial = 4,
    /// All records entered the parent. A check failed meanwhile, in another partition or within a
    /// transaction that had partly entered.
    PromotedWithConflict = 5,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PromotionReport {
    pub name: String,
    #[serde(default)]
    pub fork_id: u64,
    pub parent_name: String,
    pub status: PromotionStatus,
    /// One sentence on the outcome.
    pub message: String,
    /// The fork's own records that are known to be in the parent, by this or an earlier request.
    pub promoted_record_count: i64,
    pub pending_record_count: i64,
    /// The pending offsets that have no record: transaction markers, aborted records and holes.
    #[serde(default)]
    pub pending_hole_count: i64,
    /// The promoted offsets that have no record in the parent: those that `skip_conflicts` has left
    /// out for good, transaction markers and aborted records.
    #[serde(default)]
    pub skipped_record_count: i64,
    /// If a request without limits is incomplete: the fork's present records. Repeat it with these.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub record_limits: Option<BTreeMap<u32, u64>>,
    /// The keys in conflict. The partitions list the first 1,000.
    pub conflict_count: u64,
    /// Each partition in which the fork has own records, or whose search for keys has not passed.
    pub partitions: Vec<PartitionPromotion>,
}

#[wire_format(json)]
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum PartitionState {
    Promoted = 0,
    /// It passed the check. This request did not append its pending records.
    Ready = 1,
    /// Its check has not finished. This request did not append its pending records.
    #[default]
    Unchecked = 2,
    /// `reason` says why. This request did not append its pending records.
    Refused = 3,
    /// Its leader did not answer: all or none of its pending records are in the parent.
    Unknown = 4,
}

#[wire_format]
#[derive(Clone, Debug, Default, PartialEq, Eq, ToSchema)]
pub struct PartitionPromotion {
    pub partition: u32,
    pub state: PartitionState,
    pub reason: Option<String>,
    /// Where the parent has the fork's records: one range for each promotion, oldest first.
    pub promoted_ranges: Vec<OffsetRange>,
    /// It includes `pending_hole_count` until the records were read.
    pub pending_record_count: i64,
    /// Before compression. It is 0 until the records were read.
    pub pending_bytes: u64,
    pub conflict_count: u64,
    pub conflicts: Vec<Conflict>,
    /// The offsets of `promoted_ranges` that have no record.
    #[tag(160)]
    pub skipped_record_count: i64,
    /// The pending offsets, or else the last promoted ones, have transactions, and so markers and aborted records.
    #[tag(109)]
    pub has_transactions: bool,
    /// The pending offsets that have no record. It is 0 until the records were read.
    #[tag(249)]
    pub pending_hole_count: i64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct OffsetRange {
    pub start_offset: i64,
    /// The offset after the last record.
    pub end_offset: i64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Conflict {
    /// Its first 256 bytes.
    pub key: Blob,
    /// The fork's last record with the key.
    pub fork_offset: i64,
    /// The parent's first record with the key that the fork did not have.
    pub parent_offset: i64,
}

impl PartitionPromotion {
    pub fn count_promoted_records(&self) -> i64 {
        self.promoted_ranges.iter().map(|range| range.end_offset - range.start_offset).sum()
    }
}
