//! Where the cluster map and the settings place nodes and consumer groups.

use std::collections::BTreeMap;

use forklog_api::NodeConfig;
use forklog_core::catalog::ClusterMap;
use forklog_core::membership::Topology;
use forklog_core::{NodeId, ShardId};
use forklog_groups::GroupKey;

/// Returns each member's address. `initial_nodes` overrides the map, so that a node can have its
/// own route to a peer.
pub fn list_peer_addresses(config: &NodeConfig, topology: &Topology) -> BTreeMap<NodeId, String> {
    let registered = topology.iter_members().map(|(id, entry)| (id, entry.peer_address.clone()));
    let configured = config.get_initial_nodes().into_iter().map(|n| (n.node_id, n.peer_address));
    registered.chain(configured).filter(|(node_id, _)| !topology.is_removed(*node_id)).collect()
}

pub fn is_only_node(config: &NodeConfig, topology: &Topology) -> bool {
    match topology.iter_members().take(2).count() {
        0 => config.get_initial_nodes().len() == 1,
        member_count => member_count == 1,
    }
}

pub fn find_group_shard(map: &ClusterMap, key: &GroupKey) -> Option<ShardId> {
    map.find_coordinator_shard(key.compute_hash())
}
