//! Keeps a split from freezing a shard whose state would take seconds to import.

use forklog_core::{Feature, ShardId};

use crate::cluster::Cluster;
use crate::error::Result;
use crate::protocol::CheckSplitSize;
use crate::traffic_class::TrafficClass;

/// Fails with `PolicyViolation` if `shard_id` has more tails than its leader's `max_split_tails`.
pub async fn check_split_size(cluster: &Cluster, shard_id: ShardId) -> Result<()> {
    if !cluster.supports(Feature::SplitSizeChecks) {
        return Ok(());
    }
    cluster.call_shard_leader(TrafficClass::Production, shard_id, CheckSplitSize { shard_id }).await
}
