//! What a promotion's coordinator and the partitions' leaders exchange.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use forklog_api::{ConflictCheck, MAX_LISTED_CONFLICTS, PartitionPromotion};
use forklog_core::shard::LogSource;
use forklog_core::{ShardId, TopicId};
use forklog_encoding::wire_format;
use serde::{Deserialize, Serialize};

use crate::error::Result;

/// A search of one partition of the parent for keys that the fork wrote to other partitions.
#[derive(Serialize, Deserialize)]
pub struct KeySearch {
    /// Always empty, but part of the encoding.
    pub keys: KeyList,
    pub partition_counts: PartitionCounts,
    /// The search starts at the end of its prefix.
    pub fork: LogSource,
}

#[derive(Serialize, Deserialize)]
pub struct PartitionTask {
    pub parent: LogSource,
    pub is_continuous: bool,
    /// Promote the records below this own offset. Without it, only check all.
    pub own_end: Option<i64>,
    /// Replaces the check of the partition's own records.
    pub search: Option<KeySearch>,
}

/// The response has one [`PartitionAnswer`] for each task, in order.
#[derive(Serialize, Deserialize)]
pub struct PromotionQuery {
    pub fork_id: TopicId,
    pub fork_catalog_index: u64,
    pub parent_catalog_index: u64,
    pub principal_key: u64,
    pub check: ConflictCheck,
    pub timeout: Duration,
    /// `PromoteWithKeyScope` carries this field and the next two.
    #[serde(skip)]
    pub fencing: Option<Fencing>,
    #[serde(skip)]
    pub key_scope: KeyScope,
    #[serde(skip)]
    pub record_scope: RecordScope,
    pub shards: Vec<(ShardId, Vec<PartitionTask>)>,
}

/// The records that a promotion takes.
#[wire_format]
#[derive(Clone, Default, PartialEq, Eq)]
pub struct RecordScope {
    /// Those of the request. A check ignores later records, and all of a partition that is missing.
    pub record_limits: Option<BTreeMap<u32, u64>>,
    pub skips_conflicts: bool,
    /// The request was sent at most this long ago. It asks for `has_later_records`.
    #[tag(220)]
    pub max_request_age: Option<Duration>,
    /// To store in [`forklog_core::shard::SkippedRecords`].
    #[tag(228)]
    pub overwriting_count: Option<i64>,
}

/// The keys that all searches of a query look for.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct KeyScope {
    /// With equal digests, a later scope has no new key.
    pub digest: u64,
    /// The hashes of the pending keys, by partition of the fork. Without them, a search of a
    /// partition that has records to examine answers `Unchecked`.
    pub key_hashes: Option<BTreeMap<u32, KeyList>>,
    /// For these partitions, a check also returns the keys of the promotions from this index.
    pub first_promotion_indexes: BTreeMap<u32, usize>,
}

/// Keeps a delayed query from promoting after its request was refused.
#[wire_format]
#[derive(Clone, Copy)]
pub enum Fencing {
    /// The attempt started at this catalog index.
    Check { start_index: u64 } = 0,
    /// Before the tasks run, the attempts that started up to this catalog index are fenced.
    Raise { catalog_index: u64 } = 1,
    /// Only release 0.3 sends it. It is ignored.
    RefuseLaterRecords { send_time_ms: i64 } = 2,
}

#[wire_format]
#[derive(Clone)]
pub struct PartitionResult {
    /// Its `pending_record_count` includes the holes, unlike that of a client's report.
    pub report: PartitionPromotion,
    /// The own offset after the records that the report is about.
    pub own_end: i64,
    /// The key hashes of those records, if the task only checked them, with `ConflictCheck::Keys`.
    pub keys: KeyList,
    /// Whether a pending record can have been appended after the request was sent.
    #[tag(221)]
    pub has_later_records: bool,
    /// That of the [`forklog_core::shard::SkippedRecords`] of the partition's last promotion.
    #[tag(229)]
    pub overwriting_count: Option<i64>,
}

impl PartitionResult {
    /// The own offset after the records that are known to be in the parent.
    pub fn get_promoted_end(&self) -> i64 {
        self.own_end - self.report.pending_record_count
    }

    /// Whether a fence has stopped the attempt, and not a failed check.
    pub fn is_fenced(&self) -> bool {
        let message = forklog_core::shard::AppendError::PromotionFenced.to_string();
        self.report.reason == Some(message)
    }
}

/// `None` if the fork has no own record there. Only REQUEST_TIMED_OUT leaves the outcome unknown.
pub type PartitionAnswer = Result<Option<PartitionResult>>;

#[derive(Clone, Copy, Hash, Serialize, Deserialize)]
pub struct PartitionCounts {
    pub fork: u32,
    pub parent: u32,
}

/// Key hashes in one allocation, since a promotion can have millions.
#[derive(Clone, Default, Hash, Serialize, Deserialize)]
pub struct KeyList(Bytes);

impl KeyList {
    pub fn from_hashes(hashes: &[u64]) -> Self {
        Self(hashes.iter().flat_map(|hash| hash.to_le_bytes()).collect())
    }

    pub fn get_hashes(&self) -> &[[u8; 8]] {
        self.0.as_chunks().0
    }

    pub fn get_byte_count(&self) -> usize {
        self.0.len()
    }
}

/// Keeps the first [`MAX_LISTED_CONFLICTS`] of all partitions.
pub fn truncate_conflicts<'a>(partitions: impl Iterator<Item = &'a mut PartitionPromotion>) {
    let mut remaining_count = MAX_LISTED_CONFLICTS;
    for partition in partitions {
        partition.conflicts.truncate(remaining_count);
        remaining_count -= partition.conflicts.len();
    }
}
