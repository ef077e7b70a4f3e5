//! Faults of replay nodes. They hold no durable state, so any number of them can lose anything.

use std::time::Duration;

use anyhow::Result;
use forklog_api::AdminRequest;
use rand::seq::IteratorRandom;
use tokio::time::sleep;

use super::{MembershipFault, Nemesis, NetworkFault, NodeFault};
use crate::{Node, RECOVERY_TIMEOUT, wait_until};

const CACHE_DIRECTORY: &str = "chunk-cache";
/// Most bytes of a cache are never read again, so one flip would rarely be seen.
const FLIPPED_BIT_COUNT: usize = 100;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ReplayFault {
    Pause,
    Kill,
    Shutdown,
    PowerLoss,
    HungDisk,
    FullDisk,
    EmptyDisk,
    CacheBitFlips,
    ClockJump,
    ConnectionReset,
    IsolatedNode,
    IsolatedSuspend,
    OneWayPartition,
    /// The node and one shard's leader cannot reach each other.
    LeaderLinkCut,
    /// The node and the controller's leader cannot reach each other.
    ControllerLinkCut,
    /// The node and one shard's leader reach only each other, and are paused until that has a successor.
    DeposedLeader,
    /// It can be the cluster's first replay node.
    Join,
    Drain,
    /// It can be the cluster's last replay node.
    Remove,
}

impl ReplayFault {
    pub const ALL: [Self; 19] = [
        Self::Pause,
        Self::Kill,
        Self::Shutdown,
        Self::PowerLoss,
        Self::HungDisk,
        Self::FullDisk,
        Self::EmptyDisk,
        Self::CacheBitFlips,
        Self::ClockJump,
        Self::ConnectionReset,
        Self::IsolatedNode,
        Self::IsolatedSuspend,
        Self::OneWayPartition,
        Self::LeaderLinkCut,
        Self::ControllerLinkCut,
        Self::DeposedLeader,
        Self::Join,
        Self::Drain,
        Self::Remove,
    ];
}

impl Nemesis<'_> {
    pub(super) fn choose_replay_node(&self) -> Option<&Node> {
        let members = self.cluster.replay_nodes.iter().filter(|node| node.is_member());
        members.choose(&mut *self.random.borrow_mut())
    }

    /// `node` is a storage node if the cluster has no replay node.
    pub(super) async fn inject_replay_fault(&self, fault: ReplayFault, node: &Node) -> Result<()> {
        let inject_node_fault = |fault| self.inject_node_fault(fault, node);
        let inject_network_fault = |fault| self.inject_network_fault(fault, node);
        match fault {
            ReplayFault::Join => self.cluster.start_spare_replay_node().map(drop),
            _ if !node.config.is_replay_node() => Ok(()),
            ReplayFault::Pause => inject_node_fault(NodeFault::Pause).await,
            ReplayFault::Kill => inject_node_fault(NodeFault::Kill).await,
            ReplayFault::Shutdown => inject_node_fault(NodeFault::Shutdown).await,
            ReplayFault::PowerLoss => inject_node_fault(NodeFault::PowerLoss).await,
            ReplayFault::HungDisk => inject_node_fault(NodeFault::HungDisk).await,
            ReplayFault::FullDisk => inject_node_fault(NodeFault::FullDisk).await,
            ReplayFault::EmptyDisk => {
                node.host.erase_disk();
                inject_node_fault(NodeFault::Kill).await
            }
            ReplayFault::CacheBitFlips => {
                for _ in 0..FLIPPED_BIT_COUNT {
                    node.host.get_disk().flip_random_bit(node.get_data_path(CACHE_DIRECTORY));
                }
                // A restart empties the memory cache, which hides the damage.
                inject_node_fault(self.choose_value(&[NodeFault::Kill, NodeFault::Pause])).await
            }
            ReplayFault::ClockJump => {
                self.inject_clock_jump(node).await;
                Ok(())
            }
            ReplayFault::ConnectionReset => {
                inject_network_fault(NetworkFault::ConnectionReset).await
            }
            ReplayFault::IsolatedNode => inject_network_fault(NetworkFault::IsolatedNode).await,
            ReplayFault::IsolatedSuspend => {
                inject_network_fault(NetworkFault::IsolatedSuspend).await
            }
            ReplayFault::OneWayPartition => {
                inject_network_fault(NetworkFault::OneWayPartition).await
            }
            ReplayFault::LeaderLinkCut => self.cut_link(node, self.choose_leader().await).await,
            ReplayFault::ControllerLinkCut => {
                let status = self.choose_node().get_cluster_status().await.unwrap_or_default();
                let leader = status.controller_leader.map(|node_id| self.cluster.get_node(node_id));
                self.cut_link(node, leader.unwrap_or_else(|| self.choose_node())).await
            }
            ReplayFault::DeposedLeader => self.isolate_with_leader(node).await,
            ReplayFault::Drain => self.change_membership(MembershipFault::Drain, node).await,
            ReplayFault::Remove => self.change_membership(MembershipFault::Remove, node).await,
        }
    }

    async fn cut_link(&self, left: &Node, right: &Node) -> Result<()> {
        let network = self.cluster.get_network();
        tracing::warn!("link {} <-> {} is blocked", left.get_id(), right.get_id());
        network.block_link(&left.host, &right.host);
        network.block_link(&right.host, &left.host);
        self.wait_for_fault_duration().await;
        network.heal_links(self.choose_value(&[0.0, 0.5, 1.0]));
        Ok(())
    }

    async fn isolate_with_leader(&self, node: &Node) -> Result<()> {
        let (nodes, network) =
            ([node, self.choose_leader().await].map(Node::clone), self.cluster.get_network());
        self.cluster.isolate_nodes(&nodes);
        nodes.iter().for_each(|node| node.host.set_paused(true));
        // After a longer pause, `node` no longer trusts the leader's last report.
        sleep(Duration::from_millis(node.config.election_timeout_ms)).await;
        self.sleep_up_to(2 * node.config.election_timeout_ms).await;
        nodes.iter().for_each(|node| node.host.set_paused(false));
        self.wait_for_fault_duration().await;
        network.heal_links(self.choose_value(&[0.0, 0.5, 1.0]));
        Ok(())
    }

    /// The request that ends a drain can fail during other faults, and agents need one active node.
    pub(super) async fn resume_replay_nodes(&self) -> Result<()> {
        for node in &self.cluster.replay_nodes {
            let resume_node = async || match node.is_member() {
                true => {
                    let request = AdminRequest::ResumeNode { node_id: node.get_id() };
                    self.choose_node().execute_admin(request).await.map(drop)
                }
                false => Ok(()),
            };
            wait_until(RECOVERY_TIMEOUT, resume_node).await?;
        }
        Ok(())
    }
}
