//! Keeps a transfer of leadership from costing clients a retry backoff.

use std::time::Duration;

use forklog_core::ShardId;
use forklog_kafka::protocol::ResponseError;
use tokio::time::{Instant, timeout_at};

use crate::cluster::Cluster;
use crate::error::RequestError;
use crate::traffic_class::TrafficClass;

/// Several times a transfer, and not above the first retry backoff of stock clients.
const SUCCESSOR_TIMEOUT: Duration = Duration::from_millis(100);
/// Active clients learn of a split within this time.
const SPLIT_DISCOVERY_DURATION: Duration = Duration::from_secs(5);

impl Cluster {
    /// Delays a NOT_LEADER_OR_FOLLOWER until the response can name the new leader. A client that is
    /// told of none asks for metadata, which names none either, and then backs off.
    ///
    /// Fork threads do not wait, because `view_changed` has a lock.
    pub async fn delay_refusal(
        &self,
        class: TrafficClass,
        shard_id: ShardId,
        error: &RequestError,
    ) {
        if class == TrafficClass::Fork || !error.is(ResponseError::NotLeaderOrFollower) {
            return;
        }
        // After a split, the parent's leader has no successor. The connection's other partitions must not wait.
        let map = self.map.load_full();
        let is_split_recent = self
            .get_last_split_time()
            .is_some_and(|time| time.elapsed() < SPLIT_DISCOVERY_DURATION);
        if map.topology.pending_splits.contains_key(&shard_id)
            || is_split_recent && map.shard_table.count_splits(shard_id) > 0
        {
            return;
        }
        let wait_for_successor = async {
            loop {
                let view_changed = self.gossip.view_changed.notified();
                let leader = self.gossip.get_view().get_shard(shard_id).leader;
                if leader.is_some_and(|leader| leader != self.config.node_id) {
                    return;
                }
                view_changed.await;
            }
        };
        let loss_time = self.gossip.get_view().get_shard(shard_id).leaderless_since;
        let deadline = loss_time.unwrap_or_else(Instant::now) + SUCCESSOR_TIMEOUT;
        let _ = timeout_at(deadline, wait_for_successor).await;
    }
}
