//! How a node enters the cluster map, and finds the map again when no peer contacts it.

use std::sync::Arc;
use std::time::Duration;

use forklog_core::NodeId;
use forklog_core::catalog::{CatalogError, ClusterMap};
use forklog_core::membership::{NodeState, Topology, TopologyCommand};
use tokio::time::sleep;

use super::{MembershipRequest, change_topology, list_peer_addresses};
use crate::cluster::{Request, publish_map};
use crate::error::Result;
use crate::node::Node;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// A failure is logged at every so many attempts.
const ATTEMPTS_PER_WARNING: usize = 20;

/// A removed node counts as registered, so that it gets the map and learns of its removal.
fn is_registered(
    topology: &Topology,
    node_id: NodeId,
    address: &str,
    rack: &Option<String>,
) -> bool {
    topology.nodes.get(&node_id).is_some_and(|entry| {
        entry.state == NodeState::Removed || (entry.peer_address == address && entry.rack == *rack)
    })
}

/// A node that is registered already needs no controller.
pub(super) async fn admit_node(
    node: &Arc<Node>,
    node_id: NodeId,
    peer_address: String,
    rack: Option<String>,
    is_new: bool,
) -> Result<()> {
    let map = node.map.load_full();
    if is_new {
        let check = map.topology.check_registration(node_id, &peer_address, is_new);
        check.map_err(CatalogError::from)?;
    }
    if is_registered(&map.topology, node_id, &peer_address, &rack) {
        return Ok(());
    }
    let command = TopologyCommand::RegisterNode { node_id, peer_address, rack, is_new };
    let version = change_topology(node, command).await?;
    crate::cluster::wait_for_map_everywhere(node, version).await;
    Ok(())
}

/// No peer reports to a removed node, or to one whose address it lacks. And this node cannot fetch
/// a newer map from a peer whose address it lacks.
fn is_possibly_cut_off(node: &Node, map: &ClusterMap) -> bool {
    let (view, entry) = (node.gossip.get_view(), map.topology.nodes.get(&node.config.node_id));
    entry.is_some_and(|entry| entry.state == NodeState::Removing)
        || view.controller_leader.is_none()
        || view.live_nodes.keys().any(|node_id| !map.topology.nodes.contains_key(node_id))
}

/// Asks the seeds and the known peers in turn, while this node's entry is missing or outdated, and
/// while it may be cut off from the map.
pub(super) async fn maintain_registration(node: Arc<Node>) {
    let config = &node.config;
    let (peer_address, rack) = (config.get_advertised_peer_address(), &config.rack);
    let is_founder = !config.get_initial_nodes().is_empty();
    let mut attempt_count = 0;
    loop {
        let map = node.map.load_full();
        let peers = list_peer_addresses(config, &map.topology);
        let contacts: Vec<_> = config
            .seed_addresses
            .iter()
            .chain(peers.values())
            .filter(|&a| a != peer_address)
            .collect();
        let is_isolated = is_possibly_cut_off(&node, &map);
        let is_outdated = !is_registered(&map.topology, config.node_id, peer_address, rack)
            && (map.version > 0 || !is_founder);
        if contacts.is_empty() && is_outdated && map.version > 0 {
            let _ =
                admit_node(&node, config.node_id, peer_address.into(), rack.clone(), false).await;
        } else if !contacts.is_empty() && (is_outdated || is_isolated) {
            let contact = contacts[attempt_count % contacts.len()];
            attempt_count += 1;
            let is_new = map.version == 0 && !is_founder;
            let (peer_address, rack) = (peer_address.into(), rack.clone());
            let request = Request::Membership(MembershipRequest::Join {
                peer_address,
                rack,
                is_new,
                map_version: map.version,
            });
            match node.peers.call_address::<Option<Arc<ClusterMap>>>(contact, &request).await {
                Ok(Some(map)) => publish_map(&node, map),
                Err(error) if is_new && !error.is_retriable() => {
                    let reason = format!("cannot join the cluster: {}", error.message);
                    return node.environment.stop_node(&reason).await;
                }
                Err(error) if is_outdated && attempt_count % ATTEMPTS_PER_WARNING == 1 => {
                    tracing::warn!(contact, error.message, "cannot register this node; retrying");
                }
                _ => {}
            }
        }
        sleep(CHECK_INTERVAL).await;
    }
}
