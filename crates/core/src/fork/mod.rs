//! What a fork inherits. A descriptor names every log that it reads, so it stays whole when its
//! ancestors are dropped, and a read never climbs a chain of parents.

mod base;
mod column;
mod copied_offset;
mod cuts;
mod edits;
mod merges;
mod prefix;
mod selection;

use forklog_encoding::wire_format;
use serde::{Deserialize, Serialize};

pub use self::base::{Base, is_base_id};
pub(crate) use self::column::{Baseline, Column};
pub use self::copied_offset::CopiedOffset;
pub use self::cuts::{ExcludedTransactions, TransactionActivity, TransactionCut};
pub use self::edits::{EditedPartition, ForkEdits};
pub use self::merges::{MAX_CONTINUOUS_DEPTH, Merge};
pub use self::prefix::{Extent, Prefix, PrefixTable};
pub use self::selection::{DecidedTransactions, TransactionSelection};
use crate::catalog::{NameHistory, UserReference};
use crate::shard::LogSource;
use crate::{LogId, Placement, TopicId};

/// How far a producer's clock can be ahead of the cluster's.
pub const MAX_TIMESTAMP_LEAD_MS: i64 = 60_000;

/// Whether `timestamp` is too long after its record's append to decide a fork point or a history start.
pub fn is_postdated(timestamp: i64, append_time_ms: i64) -> bool {
    timestamp > append_time_ms.saturating_add(MAX_TIMESTAMP_LEAD_MS)
}

/// A topic, or another owner's fork, of which `reader` has created a continuous fork.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FollowedSource {
    pub source_id: TopicId,
    pub reader: UserReference,
}

impl FollowedSource {
    /// No user has this ID.
    const REVOKED_READER_ID: u64 = u64::MAX;

    /// For a fork that was dropped while the user `name` could not read it.
    pub(crate) fn create_revoked(source_id: TopicId, name: String) -> Self {
        Self { source_id, reader: UserReference { name, id: Self::REVOKED_READER_ID } }
    }

    pub fn is_revoked(&self) -> bool {
        self.reader.id == Self::REVOKED_READER_ID
    }
}

/// A fork, apart from its lease. Only `shared_with`, `accepting_user_ids` and `followed_sources`
/// ever change.
#[wire_format]
#[derive(Clone, Debug)]
pub struct ForkDescriptor {
    pub id: TopicId,
    pub name: String,
    pub parent_id: TopicId,
    pub parent_name: String,
    pub root_name: String,
    pub owner: String,
    pub shared_with: Vec<UserReference>,
    pub is_created_by_admin: bool,
    /// The users who have confirmed that they mean this fork by its name.
    pub accepting_user_ids: Box<[u64]>,
    /// The permissions through which a continuous fork receives records, its own last.
    pub followed_sources: Box<[FollowedSource]>,
    pub branch_id: Option<TopicId>,
    pub depth: u32,
    pub created_at_ms: i64,
    pub placement: Placement,
    /// Added to a shard's term to give a partition's leader epoch.
    pub epoch_base: u32,
    pub requires_idempotence: Option<bool>,
    /// The configs that chose the prefixes, as they were given, except `fork.offsets`.
    pub configs: Vec<(String, String)>,
    /// Identifies the request that created it, so that a repetition returns this fork.
    pub request_digest: u64,
    pub prefixes: PrefixTable,
    #[tag(50)]
    pub name_history: NameHistory,
    /// The first offset of the topic or private topic from which it descends.
    #[tag(51)]
    pub first_offset: i64,
    #[tag(160)]
    pub edits: Option<Box<ForkEdits>>,
    /// Those of the inherited partitions, if the fork is continuous or has a history limit, and they
    /// are known.
    #[tag(251)]
    pub excluded_transactions: Option<Box<ExcludedTransactions>>,
    /// No record that the fork lacks because its topic had deleted it was appended later. Absent if
    /// that is unknown, or if the fork has its topic's first offsets.
    #[tag(254)]
    pub max_trimmed_time_ms: Option<i64>,
    /// The cluster's restores and forced recoveries, from the first to the last one that can have
    /// truncated one of the fork's partitions.
    #[tag(70)]
    pub truncation_count: u32,
    /// The cluster's `truncation_count` before the first of those, or 0 without one.
    #[tag(71)]
    pub preceding_truncation_count: u32,
}

impl ForkDescriptor {
    pub fn get_source(&self, partition: u32) -> LogSource {
        LogSource {
            log_id: LogId { owner_id: self.id, partition },
            root_id: self.placement.root_id,
            prefix: self.prefixes.get(partition),
            first_offset: self.first_offset,
        }
    }

    /// Includes the entries of the tables that index it, but not its baselines.
    pub fn estimate_memory_bytes(&self) -> u64 {
        const INDEX_BYTES: usize = 320;
        let names = [&self.name, &self.parent_name, &self.root_name, &self.owner].into_iter();
        let configs = self.configs.iter().flat_map(|(name, value)| [name, value]);
        let text_bytes: usize = names.chain(configs).map(String::len).sum();
        let edit_bytes = self.edits.as_ref().map_or(0, |edits| edits.get_heap_size());
        let transaction_bytes =
            self.excluded_transactions.as_ref().map_or(0, |t| t.get_heap_size());
        let heap_bytes =
            text_bytes + edit_bytes + transaction_bytes + self.prefixes.get_heap_size();
        (size_of::<Self>() + INDEX_BYTES + heap_bytes) as u64
    }
}
