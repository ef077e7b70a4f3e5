//! Lists and descriptions of topics.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TopicPage {
    pub topics: Vec<TopicSummary>,
    /// Null on the last page.
    pub next_cursor: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TopicSummary {
    pub name: String,
    pub partition_count: u32,
    /// Null if records never expire.
    pub retention_ms: Option<i64>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TopicDescription {
    pub name: String,
    /// A name that is dropped and created again gets another ID. A node of release 0.1 sends none.
    #[serde(default)]
    pub topic_id: u64,
    pub is_fork: bool,
    pub partition_count: u32,
    /// Whether all records were appended with `partition_count`. It is false if partitions were added
    /// to the topic, or to the topic of a fork, and if a link has copied that topic.
    #[serde(default)]
    pub has_initial_partition_count: bool,
    /// The config `partitioner`, which selects the partition of a key.
    pub partitioner: Option<crate::Partitioner>,
    /// Above 0 for a recreated topic and its forks. A partition that starts here also serves lower
    /// offsets, from its first record.
    #[serde(default)]
    pub first_offset: i64,
    /// The readable records of all partitions.
    pub record_count: i64,
    pub partitions: Vec<PartitionOffsets>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AppendConfigs {
    /// The config `partitioner`, which selects the partition of a key.
    pub partitioner: Option<crate::Partitioner>,
    /// The size limit of a batch.
    pub max_message_bytes: u32,
}

/// A partition's readable records are `start_offset..end_offset`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PartitionOffsets {
    pub partition: u32,
    pub start_offset: i64,
    pub end_offset: i64,
    /// Compaction has kept only the latest of each key's records below this offset.
    #[serde(default, with = "crate::json_only")]
    pub compaction_horizon: i64,
    /// Compaction can have removed the tombstones of a topic below this offset.
    #[serde(default, with = "crate::json_only")]
    pub purged_offset: i64,
    /// Only in a topic's description: the leader epochs at which splits began the partition's shard and
    /// its ancestors. A split raises the epoch as much as a forced recovery does.
    #[serde(default, with = "crate::json_only")]
    pub split_epochs: Option<Vec<i32>>,
    /// Only in the response to `DescribePartitions`, for a topic that a link has copied.
    #[serde(default, with = "crate::json_only", skip_serializing_if = "Option::is_none")]
    #[schema(ignore)]
    pub copy_origin: Option<crate::CopyOrigin>,
}

/// The error of a read of a topic up to `end_offset`, which is below the `compaction_horizon` afterwards.
pub fn describe_late_compaction(name: &str, partition: u32, end_offset: i64) -> String {
    format!(
        "partition {partition} of {name} was compacted beyond the end offset {end_offset} during the read, so the result could lack keys; repeat it from the start, or read a fork"
    )
}
