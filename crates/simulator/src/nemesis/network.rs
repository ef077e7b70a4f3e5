//! Faults of the links between nodes, and of the connections to clients.

use anyhow::Result;
use forklog_simenv::FrameFaults;
use tokio::time::sleep;

use super::{FAILOVER_DURATION, Nemesis};
use crate::Node;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum NetworkFault {
    /// Raft messages are lost, duplicated, delayed and reordered.
    MessageFaults,
    ConnectionReset,
    IsolatedNode,
    /// One node can send but not receive, or the reverse.
    OneWayPartition,
    /// Two random sets of nodes cannot reach each other.
    SplitCluster,
    /// Each direction of each link is blocked independently.
    RandomLinks,
    /// A leader is paused until it has a successor, and resumes while it is still isolated.
    IsolatedPause,
    /// Likewise, but its machine is suspended, so its time since boot is ahead of its timers.
    IsolatedSuspend,
    /// A leader hands over at shutdown, and does not hear that its successor was elected.
    UnconfirmedHandover,
}

impl NetworkFault {
    pub const ALL: [Self; 9] = [
        Self::MessageFaults,
        Self::ConnectionReset,
        Self::IsolatedNode,
        Self::OneWayPartition,
        Self::SplitCluster,
        Self::RandomLinks,
        Self::IsolatedPause,
        Self::IsolatedSuspend,
        Self::UnconfirmedHandover,
    ];
}

impl Nemesis<'_> {
    pub(super) async fn inject_network_fault(
        &self,
        fault: NetworkFault,
        node: &Node,
    ) -> Result<()> {
        let network = self.cluster.get_network();
        let choose_bool = || self.choose_value(&[false, true]);
        match fault {
            NetworkFault::MessageFaults => network.set_frame_faults(FrameFaults {
                drop_probability: self.choose_value(&[0.0, 0.02, 0.3]),
                duplicate_probability: self.choose_value(&[0.0, 0.05, 0.5]),
                delay_probability: self.choose_value(&[0.05, 0.5]),
                max_delay_ms: self.choose_value(&[10, 300, 10_000]),
            }),
            NetworkFault::ConnectionReset => {
                network.reset_connections(&node.host, self.choose_value(&[0.3, 1.0]));
            }
            NetworkFault::IsolatedNode => self.cluster.isolate_node(node),
            NetworkFault::OneWayPartition => {
                let is_outbound = choose_bool();
                self.block_links(|sender_id, receiver_id| {
                    node.get_id() == if is_outbound { sender_id } else { receiver_id }
                });
            }
            NetworkFault::SplitCluster => {
                let sides: Vec<bool> =
                    self.cluster.iter_all_nodes().map(|_| choose_bool()).collect();
                let get_side = |node_id: u32| sides[node_id as usize - 1];
                self.block_links(|sender_id, receiver_id| {
                    get_side(sender_id) != get_side(receiver_id)
                });
            }
            NetworkFault::RandomLinks => self.block_links(|_, _| choose_bool() && choose_bool()),
            NetworkFault::IsolatedPause | NetworkFault::IsolatedSuspend => {
                node.host.set_paused(true);
                self.cluster.isolate_node(node);
                sleep(FAILOVER_DURATION).await;
                self.wait_for_fault_duration().await;
                // Otherwise a client's new request waits behind an old one that needs a quorum.
                network.reset_connections(&node.host, self.choose_value(&[0.0, 1.0, 1.0]));
                if fault == NetworkFault::IsolatedSuspend {
                    node.host.add_suspended_time(FAILOVER_DURATION);
                }
                node.host.set_paused(false);
            }
            NetworkFault::UnconfirmedHandover => {
                self.block_links(|_, receiver_id| receiver_id == node.get_id());
                node.shut_down().await;
                node.start_server()?;
            }
        }
        self.wait_for_fault_duration().await;
        network.set_frame_faults(FrameFaults::default());
        network.heal_links(self.choose_value(&[0.0, 0.5, 1.0]));
        Ok(())
    }

    /// `is_blocked` takes the node IDs of a link's sender and receiver.
    fn block_links(&self, is_blocked: impl Fn(u32, u32) -> bool) {
        for sender in self.cluster.iter_all_nodes() {
            for receiver in self.cluster.iter_all_nodes() {
                if sender.get_id() != receiver.get_id()
                    && is_blocked(sender.get_id(), receiver.get_id())
                {
                    tracing::warn!("link {} -> {} is blocked", sender.get_id(), receiver.get_id());
                    self.cluster.get_network().block_link(&sender.host, &receiver.host);
                }
            }
        }
    }
}
