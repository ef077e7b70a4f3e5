//! The recent traffic of the whole cluster.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TrafficHistory {
    pub interval_ms: i64,
    /// Oldest first, for up to five minutes. It lacks the traffic of nodes that do not answer.
    pub samples: Vec<TrafficSample>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TrafficSample {
    /// The end of the interval.
    pub time_ms: i64,
    /// The storage nodes whose traffic it has. A node forgets its traffic when it restarts.
    pub node_count: u32,
    /// From an append request to its response. It is interpolated between the bounds of a
    /// histogram's buckets, and null without appends.
    pub production_append_p50_us: Option<u64>,
    pub production_append_p99_us: Option<u64>,
    #[serde(flatten)]
    pub counts: TrafficCounts,
}

/// Totals for one interval.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TrafficCounts {
    pub production_appended_bytes: u64,
    pub production_fetched_bytes: u64,
    pub fork_appended_bytes: u64,
    pub fork_fetched_bytes: u64,
    pub created_fork_count: u64,
    /// The time for which fork work was held back for production, summed over the nodes.
    pub fork_delay_us: u64,
}

impl TrafficCounts {
    pub fn combine(self, other: Self, combine: fn(u64, u64) -> u64) -> Self {
        macro_rules! combine_fields {
            ($($field:ident),*) => { Self { $($field: combine(self.$field, other.$field)),* } };
        }
        combine_fields!(
            production_appended_bytes,
            production_fetched_bytes,
            fork_appended_bytes,
            fork_fetched_bytes,
            created_fork_count,
            fork_delay_us
        )
    }
}
