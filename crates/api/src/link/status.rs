//! The status of a link.

use forklog_encoding::wire_format;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{CopyState, LinkState};

#[wire_format]
#[derive(Clone, Debug, PartialEq, Eq, ToSchema)]
pub struct LinkStatus {
    pub name: String,
    /// The source's bootstrap servers.
    pub source: String,
    pub state: LinkState,
    pub topics: Vec<LinkedTopicStatus>,
    /// Why the latest attempts to copy the group offsets have failed.
    #[tag(1)]
    pub offsets_error: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LinkedTopicStatus {
    pub name: String,
    /// The worst of its partitions.
    pub state: LinkedPartitionState,
    /// The sum over the partitions in which it is known.
    pub lag: i64,
    /// The highest of its partitions.
    pub lag_ms: Option<i64>,
    /// The offsets that the link has copied.
    pub copied_count: i64,
    /// The cluster's status lists only the stopped ones.
    pub partitions: Vec<LinkedPartitionStatus>,
}

impl LinkedTopicStatus {
    pub fn new(name: String, partitions: Vec<LinkedPartitionStatus>) -> Self {
        let count_copied = |p: &LinkedPartitionStatus| Some(p.end_offset? - p.first_offset?);
        Self {
            name,
            state: partitions.iter().map(|partition| partition.state).max().unwrap_or_default(),
            lag: partitions.iter().filter_map(|p| p.lag).fold(0, i64::saturating_add),
            lag_ms: partitions.iter().filter_map(|partition| partition.lag_ms).max(),
            copied_count: partitions.iter().filter_map(count_copied).fold(0, i64::saturating_add),
            partitions,
        }
    }
}

/// Ordered from best to worst.
#[wire_format(json)]
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum LinkedPartitionState {
    Writable = 0,
    Following = 1,
    FirstCopy = 2,
    /// No link process has read it.
    NotStarted = 3,
    /// Its shard has not answered.
    #[default]
    Unavailable = 4,
    Stopped = 5,
}

/// A field is null while it is unknown, and after the cut-over.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LinkedPartitionStatus {
    pub partition: u32,
    pub state: LinkedPartitionState,
    /// Where the copy began.
    pub first_offset: Option<i64>,
    pub end_offset: Option<i64>,
    /// The offsets that the copy lacked when the source was last read.
    pub lag: Option<i64>,
    /// The copy has all that the source had this long ago. Null during the first copy.
    pub lag_ms: Option<i64>,
    /// The time since a link process last read the source.
    pub report_age_ms: Option<i64>,
    pub stop_reason: Option<String>,
}

impl LinkedPartitionStatus {
    pub fn new(partition: u32, copy: CopyState) -> Self {
        let CopyState { end_offset, position, read_time_ms, .. } = copy;
        let has_started = position.report_time_ms.is_some();
        let compute_age = |earlier_ms: i64| (read_time_ms - earlier_ms).max(0);
        Self {
            partition,
            state: match (&position.stop_reason, has_started, position.has_first_copy) {
                (Some(_), ..) => LinkedPartitionState::Stopped,
                (None, false, _) => LinkedPartitionState::NotStarted,
                (None, true, false) => LinkedPartitionState::FirstCopy,
                (None, true, true) => LinkedPartitionState::Following,
            },
            first_offset: has_started.then_some(position.first_offset),
            end_offset: Some(end_offset),
            lag: has_started.then_some(position.source_end_offset.max(end_offset) - end_offset),
            lag_ms: position.has_first_copy.then(|| compute_age(position.complete_time_ms)),
            report_age_ms: position.report_time_ms.map(compute_age),
            stop_reason: position.stop_reason,
        }
    }
}
