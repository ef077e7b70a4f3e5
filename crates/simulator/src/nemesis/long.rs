//! Faults that take as long as all others together, and need a healthy cluster. Each runs once, after
//! the others.

use anyhow::{Context, Result};
use forklog_api::AdminRequest;
use forklog_simenv::Host;
use forklog_verify::{Generator, LinkCutRecorder};
use tokio::time::sleep;

use super::{FAILOVER_DURATION, Fault, Nemesis};
use crate::{Node, RECOVERY_TIMEOUT, wait_until};

const REPLICA_COUNT: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum LongFault {
    /// The controller's leader and a shard's leader cannot reach each other for two fork leases.
    LongLinkCut,
    /// All replicas move to nodes that joined. The initial nodes then restart with empty disks, and
    /// reach only each other and the clients.
    ErasedInitialNodes,
}

impl LongFault {
    pub const ALL: [Self; 2] = [Self::LongLinkCut, Self::ErasedInitialNodes];
}

fn list_hosts(nodes: &[&Node]) -> Vec<Host> {
    nodes.iter().map(|node| node.host.clone()).collect()
}

impl Nemesis<'_> {
    /// Returns the injected faults.
    pub async fn inject_long_faults(&self, recorder: &LinkCutRecorder) -> Result<Vec<Fault>> {
        let mut injected_faults = Vec::new();
        for &fault in &self.settings.enabled_faults {
            let Fault::Long(long_fault) = fault else { continue };
            self.cluster.wait_until_healthy().await?;
            tracing::warn!(%fault, "fault starts");
            let result = match long_fault {
                LongFault::LongLinkCut => self.cut_controller_link(recorder).await,
                LongFault::ErasedInitialNodes => self.erase_initial_nodes().await,
            };
            result.with_context(|| format!("during {fault}"))?;
            injected_faults.push(fault);
        }
        Ok(injected_faults)
    }

    async fn cut_controller_link(&self, recorder: &LinkCutRecorder) -> Result<()> {
        let find_leaders = async || {
            let status = self.choose_node().get_cluster_status().await?;
            Ok((status.controller_leader.context("the controller has no leader")?, status.shards))
        };
        let (controller_id, shards) = wait_until(RECOVERY_TIMEOUT, find_leaders).await?;
        let mut other_ids = Vec::from_iter(shards.iter().filter_map(|shard| shard.leader));
        if other_ids.iter().all(|node_id| *node_id == controller_id) {
            other_ids.extend(self.cluster.list_members().into_iter().map(Node::get_id));
        }
        other_ids.retain(|node_id| *node_id != controller_id);
        let node_ids = [controller_id, self.choose_value(&other_ids)];
        tracing::warn!(?node_ids, "cutting the link");
        let [left, right] = node_ids.map(|node_id| [self.cluster.get_node(node_id).host.clone()]);
        self.cluster.get_network().partition_hosts(&left, &right);
        recorder.record_cut(sleep(Generator::LONG_CUT_DURATION)).await;
        self.cluster.get_network().heal_links(self.choose_value(&[0.0, 1.0]));
        Ok(())
    }

    /// Only adds nodes if earlier faults have removed a spare one, since replicas would be erased.
    async fn erase_initial_nodes(&self) -> Result<()> {
        while self.cluster.start_spare_node()?.is_some() {}
        sleep(FAILOVER_DURATION).await;
        self.cluster.wait_until_healthy().await?;
        let members = self.cluster.list_members().into_iter();
        let (joined, initial): (Vec<_>, Vec<_>) =
            members.partition(|node| node.config.initial_nodes.is_empty());
        if joined.len() < REPLICA_COUNT {
            return Ok(());
        }
        // An earlier drain can have missed its end.
        let resumptions =
            joined.iter().map(|node| AdminRequest::ResumeNode { node_id: node.get_id() });
        let drains = initial.iter().map(|node| AdminRequest::DrainNode { node_id: node.get_id() });
        for request in resumptions.chain(drains) {
            let execute = async || joined[0].execute_admin(request.clone()).await;
            wait_until(RECOVERY_TIMEOUT, execute).await?;
        }
        let check_drained = async || {
            let status = joined[0].get_cluster_status().await?;
            let replicas = status.shards.iter().flat_map(|shard| &shard.replicas);
            let is_joined = |node_id: &u32| joined.iter().any(|node| node.get_id() == *node_id);
            anyhow::ensure!(
                replicas.chain(&status.controller_replicas).all(is_joined),
                "{status:?}"
            );
            Ok(())
        };
        wait_until(RECOVERY_TIMEOUT, check_drained).await.context("a drained node has replicas")?;
        self.cluster.wait_until_healthy().await?;

        tracing::warn!("erasing the initial nodes");
        self.cluster.get_network().partition_hosts(&list_hosts(&initial), &list_hosts(&joined));
        initial.iter().for_each(|node| node.host.erase_disk());
        self.cluster.start_servers()?;
        sleep(2 * FAILOVER_DURATION).await;
        self.cluster.get_network().heal_links(1.0);
        Ok(())
    }
}
