//! Serves forks from followers, which confirm reads with the leader and forward appends to it.
//!
//! `EXPERIMENT_FOLLOWERS` spreads forks over both followers. `EXPERIMENT_REPLAY_NODE=ID` sets one node
//! aside: it leads nothing, serves all forks and limits none of them.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use forklog_core::shard::{AppendResult, ShardOutput};
use forklog_core::{NodeId, ShardId};
use forklog_env::experiment;
use forklog_replication::Priority;
use tokio::time::{sleep, timeout};

use super::Target;
use crate::error::Result;
use crate::node::{Node, TrafficClass};
use crate::shards::ShardRequest;

const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(2);

/// The node that Metadata names as the leader of a partition.
pub(crate) fn select_server(target: &Target, leader: NodeId, replicas: &[NodeId]) -> NodeId {
    let followers: Vec<_> = replicas.iter().copied().filter(|&id| id != leader).collect();
    if !target.is_fork() || followers.is_empty() {
        leader
    } else if experiment::is_set("FOLLOWERS") {
        followers[target.get_id() as usize % followers.len()]
    } else {
        experiment::get_value("REPLAY_NODE").filter(|id| followers.contains(id)).unwrap_or(leader)
    }
}

impl Node {
    pub fn is_serving_as_follower(&self, class: TrafficClass, shard_id: ShardId) -> bool {
        class == TrafficClass::Fork
            && (experiment::is_set("FOLLOWERS") || experiment::is_set("REPLAY_NODE"))
            && self.shards.get_status().get(&shard_id).is_some_and(|s| !s.is_established_leader)
    }

    /// Waits until the local replica has every append that was acknowledged before the call. Returns
    /// the leader's term.
    pub async fn catch_up_replica(self: &Arc<Self>, shard_id: ShardId) -> Result<u64> {
        let request = ShardRequest::GetReadIndex { shard_id };
        let (index, term): (u64, u64) =
            self.call_shard_leader(TrafficClass::Fork, shard_id, request).await?;
        let wait_for_apply = async {
            while self.access_shard(Priority::Low, shard_id, |m| m.applied_index).await? < index {
                sleep(Duration::from_millis(1)).await;
            }
            Ok(term)
        };
        timeout(CATCH_UP_TIMEOUT, wait_for_apply).await?
    }

    pub async fn commit_forwarded_entry(
        &self,
        shard_id: ShardId,
        entry: Bytes,
    ) -> Result<Vec<AppendResult>> {
        match self.shards.propose(Priority::Low, shard_id, None, entry).await? {
            ShardOutput::Appended(results) => Ok(results.into_vec()),
            output => unreachable!("an append returned {output:?}"),
        }
    }
}
