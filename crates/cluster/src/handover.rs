//! Keeps a transfer of leadership from costing clients a retry backoff or a long poll.
//! See `journal/decisions/handover.md`.

use std::time::Duration;

use forklog_core::{NodeId, ShardId};
use forklog_kafka::protocol::ResponseError;
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::cluster::Cluster;
use crate::error::RequestError;
use crate::traffic_class::TrafficClass;

/// Several times a transfer, and not above the first retry backoff of stock clients.
const SUCCESSOR_TIMEOUT: Duration = Duration::from_millis(100);
/// Active clients learn of a split within this time.
const SPLIT_DISCOVERY_DURATION: Duration = Duration::from_secs(5);
/// The clients of a shard find its new leader within this time.
const TAKEOVER_DISCOVERY_DURATION: Duration = Duration::from_secs(1);
const MIN_SHORTENED_POLL: Duration = Duration::from_millis(2);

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
        let find_leader = || self.create_routes(false).find_shard_leader(shard_id);
        let (refusal_term, _) = find_leader();
        let wait_for_successor = async {
            loop {
                let view_changed = self.gossip.view_changed.notified();
                let table_changed = self.gossip.known_leaders.table_changed.notified();
                let (term, leader) = find_leader();
                if leader.is_some_and(|id| id != self.config.node_id || term > refusal_term) {
                    return;
                }
                tokio::select! {
                    biased;
                    () = table_changed => {}
                    () = view_changed => {}
                }
            }
        };
        let loss_time = self.gossip.get_view().get_shard(shard_id).leaderless_since;
        let deadline = loss_time.unwrap_or_else(Instant::now) + SUCCESSOR_TIMEOUT;
        let _ = timeout_at(deadline, wait_for_successor).await;
    }

    /// Completes once `node_id` is not live, which elections show long before a call to it fails.
    ///
    /// Call it on the production pool.
    pub async fn wait_for_absence(&self, node_id: NodeId) {
        loop {
            let view_changed = self.gossip.view_changed.notified();
            if !self.gossip.get_view().live_nodes.contains_key(&node_id) {
                return;
            }
            view_changed.await;
        }
    }

    /// Completes when a long poll that began at `start_time` should end, because this node has taken
    /// over a shard. A client sends a node one fetch at a time, so it cannot ask for that shard's
    /// partitions before. The polls grow by half each, and so add at most half to the time that a
    /// client takes to find this node.
    ///
    /// Call it on the production pool.
    pub async fn wait_for_shortened_poll(&self, start_time: Instant) {
        let leaders = &self.gossip.known_leaders;
        loop {
            let takeover = leaders.takeover_time_changed.notified();
            match leaders.get_takeover_time() {
                Some(time) if start_time < time + TAKEOVER_DISCOVERY_DURATION => {
                    let duration = ((start_time - time) / 2).max(MIN_SHORTENED_POLL);
                    tokio::select! {
                        biased;
                        () = Box::pin(sleep_until(start_time + duration)) => return,
                        () = takeover => {}
                    }
                }
                _ => takeover.await,
            }
        }
    }
}
