//! Delays the producer IDs that a burst has taken from later seconds.

use std::time::Duration;

use forklog_cluster::Cluster;
use forklog_core::shard::get_allocation_time_ms;

/// A greater lead comes from a clock that was set back, which must not stop new producers. A burst
/// would need more than 1,280 concurrent requests in one shard.
const MAX_LEAD_MS: i64 = 10_000;

/// Returns once the second of `producer_id` has begun. A forced recovery can lose the shard's counter,
/// which then continues from the time, so no client may have an ID of a later second.
pub(crate) async fn wait_for_allocation_time(cluster: &Cluster, producer_id: i64) {
    let now_ms = cluster.gossip.get_view().clock.get_time_ms();
    let lead_ms = get_allocation_time_ms(producer_id).saturating_sub(now_ms);
    if (1..=MAX_LEAD_MS).contains(&lead_ms) {
        tokio::time::sleep(Duration::from_millis(lead_ms as u64)).await;
    }
}
