//! Keeps a split from freezing a shard whose state would take seconds to import.

use forklog_core::{Feature, ShardId};

use crate::cluster::Cluster;
use crate::error::Result;
use crate::protocol::CheckSplitSize;
use crate::traffic_class::TrafficClass;

/// Fails with `PolicyViolation` if `shard_id` has more tails than its leader's `max_split_tails`.
/// A split that `is_started` has a higher limit, since the controller repeats no abandoned one.
pub async fn check_split_size(
    cluster: &Cluster,
    shard_id: ShardId,
    is_started: bool,
) -> Result<()> {
    if !cluster.supports(Feature::SplitSizeChecks) {
        return Ok(());
    }
    let request = CheckSplitSize { shard_id, is_started };
    cluster.call_shard_leader(TrafficClass::Production, shard_id, request).await
}
