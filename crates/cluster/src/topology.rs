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

/// Part of the stored format: groups are found by this hash, which is FNV-1a.
pub fn find_group_shard(map: &ClusterMap, key: &GroupKey) -> Option<ShardId> {
    let bytes = key.namespace.bytes().chain([0]).chain(key.group_id.bytes());
    let hash =
        bytes.fold(0x811c_9dc5u32, |hash, byte| (hash ^ u32::from(byte)).wrapping_mul(0x0100_0193));
    map.find_coordinator_shard(hash)
}
