//! The entries of the controller's Raft log, and their results.

use serde::{Deserialize, Serialize};

use super::{ClusterMap, TopicConfig};
use crate::fork::PrefixTable;
use crate::membership::{Topology, TopologyCommand, TopologyError};
use crate::{LogId, TopicId};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NewFork {
    pub name: String,
    pub parent_id: TopicId,
    /// If present, the fork is refused unless its parent topic still has this many partitions.
    pub expected_partition_count: Option<u32>,
    pub owner: String,
    pub created_at_ms: i64,
    /// -1 for no expiry.
    pub lease_ms: i64,
    pub requires_idempotence: Option<bool>,
    pub request_digest: u64,
    pub configs: Vec<(String, String)>,
    /// Read from the parent's shards. Apply checks them against retention.
    pub prefixes: PrefixTable,
    /// The highest term of any shard.
    pub highest_term: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CatalogCommand {
    Bootstrap {
        cluster_uid: u64,
        topology: Topology,
    },
    Topology(TopologyCommand),
    /// Continues after a forced recovery, which may have lost entries that nodes have acted on.
    /// `seen_index` and `map` are the latest that any node has.
    SkipLostEntries {
        seen_index: u64,
        map: std::sync::Arc<ClusterMap>,
    },
    CreateTopic {
        name: String,
        partition_count: u32,
        config: TopicConfig,
        highest_term: u32,
    },
    AlterTopic {
        topic_id: TopicId,
        expected: TopicConfig,
        config: TopicConfig,
    },
    /// Raises a topic's partition count to `partition_count`. Since protocol version 3.
    AddPartitions {
        topic_id: TopicId,
        partition_count: u32,
    },
    RaiseProtocolVersion {
        version: u32,
    },
    /// Drops a fork, or starts the deletion of a topic.
    Drop {
        name: String,
        expected_id: Option<TopicId>,
    },
    FinishTopicDeletion {
        topic_id: TopicId,
    },
    /// With a `map_version`, it is refused if topic configs have changed since.
    AdvanceStarts {
        map_version: Option<u64>,
        starts: Vec<(LogId, i64)>,
    },
    CreateFork(Box<NewFork>),
    /// Restarts the leases, and changes their length if `lease_ms` is given.
    RenewForks {
        fork_ids: Vec<TopicId>,
        lease_ms: Option<i64>,
    },
    /// Advances the catalog's clock, and drops the forks whose leases have ended.
    Tick {
        elapsed_ms: u64,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum CatalogError {
    #[error("a topic or fork of that name exists")]
    AlreadyExists,
    #[error("a topic of that name is still being deleted")]
    BeingDeleted,
    #[error("no topic or fork has that name")]
    NotFound,
    #[error("the parent was dropped")]
    ParentNotFound,
    #[error(
        "retention has passed the fork point {offset} of partition {partition}, which now starts at {start_offset}"
    )]
    BelowStart { partition: u32, offset: i64, start_offset: i64 },
    #[error(
        "the topic has {current_count} partitions, so the new count must be higher, but is {partition_count}"
    )]
    PartitionCountNotHigher { current_count: u32, partition_count: u32 },
    #[error("the catalog changed concurrently; retry")]
    Conflict,
    #[error(transparent)]
    Topology(#[from] TopologyError),
}

/// The ID of the topic or fork that was created or dropped, and 0 for other commands.
pub type CatalogResult = Result<TopicId, CatalogError>;
