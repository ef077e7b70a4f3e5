//! Descriptions of forks.

use std::collections::BTreeMap;

use forklog_encoding::wire_format;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::deprecated_names::add_deprecated_names;

/// The value of the config `fork.mode`.
#[wire_format(json)]
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ForkMode {
    /// The fork sees nothing that its parent receives later.
    #[default]
    Severed = 0,
    /// The fork keeps receiving its parent's records, interleaved with its own.
    Continuous = 1,
}

impl std::fmt::Display for ForkMode {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(match self {
            Self::Severed => "severed",
            Self::Continuous => "continuous",
        })
    }
}

impl std::str::FromStr for ForkMode {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let mut modes = [Self::Severed, Self::Continuous].into_iter();
        let mode = modes.find(|mode| mode.to_string() == text.trim());
        mode.ok_or_else(|| format!("expected severed or continuous, but got \"{text:.40}\""))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ForkPage {
    pub forks: Vec<ForkSummary>,
    /// The `after_name` of the next page, or `None` on the last page.
    pub next_name: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ForkSummary {
    pub name: String,
    pub id: u64,
    /// The parent can have been dropped, and its name reused: `parent_id` identifies it.
    pub parent_name: String,
    pub parent_id: u64,
    pub root_topic: String,
    /// The principal that created the fork.
    pub owner: String,
    pub mode: ForkMode,
    /// Disk pressure has stopped this continuous fork. It receives no more records of its topic.
    #[serde(default, with = "crate::json_only")]
    pub is_stopped: bool,
    /// The users who can reach the fork like its owner.
    pub shared_with: Vec<String>,
    /// 1 for a fork of a topic.
    pub depth: u32,
    pub partition_count: u32,
    pub inherited_partition_count: u32,
    pub created_at_ms: i64,
    /// -1 if the fork never expires.
    pub lease_ms: i64,
    pub expires_at_ms: Option<i64>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ForkDescription {
    pub summary: ForkSummary,
    pub partitions: Vec<ForkPartition>,
    pub usage: ForkUsage,
    pub throttle: ThrottleState,
    /// The `record_limits` with which a promotion takes no later record. Null below protocol version 6.
    #[serde(default)]
    pub record_limits: Option<BTreeMap<u32, u64>>,
}

/// Whether work on a fork is now delayed or refused to protect production.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ThrottleState {
    pub is_throttled: bool,
    /// One sentence for each cause.
    pub reasons: Vec<String>,
}

/// A fork inherits `start_offset..fork_offset`. Its own records follow, which in a continuous fork
/// are interleaved with those that its parent has received since.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self")]
pub struct ForkPartition {
    pub partition: u32,
    pub start_offset: i64,
    pub fork_offset: i64,
    pub end_offset: i64,
    /// Transaction markers, aborted records and holes have offsets too.
    #[serde(rename(deserialize = "own_record_count"))]
    pub own_offset_count: i64,
}

add_deprecated_names!(ForkPartition { own_record_count: own_offset_count });

/// The disk that a fork holds, in bytes of one replica.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ForkUsage {
    pub name: String,
    /// History that the fork can read and that retention has passed.
    pub pinned_bytes: u64,
    /// What dropping this fork alone would free.
    pub exclusive_bytes: u64,
    /// The fork's own records.
    pub tail_bytes: u64,
}
