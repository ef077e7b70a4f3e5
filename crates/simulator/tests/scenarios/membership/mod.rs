//! Nodes that join, leave and die, and the replicas that move as a result.

mod formation;
mod growth;
mod identities;
mod lost_majority;
mod moves;
mod placement;
mod races;
mod recovery_races;
mod slow_nodes;
mod split_faults;
mod splits;
mod topic_turnover;

use std::time::Duration;

use anyhow::{Result, ensure};
use forklog_api::{AdminRequest, ClusterStatus};
use forklog_simulator::{ClusterSettings, Node, wait_until};
use futures::future::try_join;
use tokio::time::{Instant, sleep};

use crate::scenario::*;

const REBUILD_TIMEOUT: Duration = Duration::from_secs(10);

pub fn create_settings(
    node_count: u32,
    spare_node_count: u32,
    shard_count: u32,
) -> ClusterSettings {
    let mut settings =
        ClusterSettings { node_count, spare_node_count, ..ClusterSettings::default() };
    settings.node_config.initial_shard_count = Some(shard_count);
    settings.node_config.rebuild_timeout_ms = REBUILD_TIMEOUT.as_millis() as u64;
    settings
}

fn count_replicas(status: &ClusterStatus, node_id: u32) -> usize {
    let groups = status.shards.iter().map(|shard| &shard.replicas);
    groups.chain([&status.controller_replicas]).filter(|ids| ids.contains(&node_id)).count()
}

impl Scenario {
    pub async fn join_spare_nodes(&self) -> Result<()> {
        while self.cluster.start_spare_node()?.is_some() {}
        self.cluster.wait_until_healthy().await
    }

    pub async fn execute_until_accepted(&self, node: &Node, request: AdminRequest) -> Result<()> {
        wait_until(TIMEOUT, async || node.execute_admin(request.clone()).await.map(drop)).await
    }

    /// Waits until `observer` sees no replica on `node_id`, and none that moves.
    pub async fn wait_until_vacant(&self, observer: &Node, node_id: u32) -> Result<ClusterStatus> {
        wait_until(TIMEOUT, async || {
            let status = observer.get_cluster_status().await?;
            ensure!(count_replicas(&status, node_id) == 0 && status.moves.is_empty(), "{status:?}");
            Ok(status)
        })
        .await
    }

    /// Drains `node_id`, and returns within milliseconds after `shard_id` has got its new target.
    async fn start_move(&self, node_id: u32, shard_id: u32) -> Result<()> {
        let (observer, deadline) = (self.cluster.get_node(node_id), Instant::now() + TIMEOUT);
        let wait_for_target = async {
            while !observer
                .get_cluster_status()
                .await?
                .moves
                .iter()
                .any(|m| m.shard_id == Some(shard_id))
            {
                ensure!(Instant::now() < deadline, "shard {shard_id} does not move");
                sleep(Duration::from_millis(2)).await;
            }
            Ok(())
        };
        let drain = self.execute_until_accepted(observer, AdminRequest::DrainNode { node_id });
        try_join(drain, wait_for_target).await.map(drop)
    }
}
