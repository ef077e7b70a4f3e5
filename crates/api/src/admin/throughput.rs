//! The busiest topics, partitions and principals.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Rates over the last 5 s, highest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ThroughputReport {
    pub topics: Vec<ThroughputRow>,
    pub partitions: Vec<ThroughputRow>,
    /// Users, or client IDs without authentication. A branch counts for its owner.
    pub principals: Vec<ThroughputRow>,
    /// The nodes that did not answer. The rates lack their traffic.
    pub missing_nodes: Vec<u32>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ThroughputRow {
    pub name: String,
    /// Null for a topic or a principal.
    pub partition: Option<u32>,
    pub bytes_per_second: ByteCounts,
}

/// A fork's bytes count for its root topic.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ByteCounts {
    pub production_appended: u64,
    pub production_fetched: u64,
    pub fork_appended: u64,
    pub fork_fetched: u64,
}

impl ByteCounts {
    /// In the order of the fields.
    pub fn to_array(self) -> [u64; 4] {
        [self.production_appended, self.production_fetched, self.fork_appended, self.fork_fetched]
    }
}

impl From<[u64; 4]> for ByteCounts {
    fn from(counts: [u64; 4]) -> Self {
        let [production_appended, production_fetched, fork_appended, fork_fetched] = counts;
        Self { production_appended, production_fetched, fork_appended, fork_fetched }
    }
}

impl std::ops::AddAssign for ByteCounts {
    fn add_assign(&mut self, other: Self) {
        *self =
            std::array::from_fn(|index| self.to_array()[index] + other.to_array()[index]).into();
    }
}
