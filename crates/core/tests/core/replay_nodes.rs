//! The set of replay nodes, and the routes that follow from it.

use std::collections::{BTreeMap, BTreeSet};

use forklog_core::catalog::{Catalog, CatalogCommand, CatalogError, CatalogResult, ClusterMap};
use forklog_core::membership::{NodeEntry, NodeState, Topology, TopologyCommand, TopologyError};
use forklog_core::replay::{ReplayAddresses, ReplayCommand, ReplaySet};
use forklog_core::{LogId, NodeId, decode, encode};

fn create_registration(node_id: NodeId, peer_address: &str) -> ReplayCommand {
    let addresses = ReplayAddresses { peer_address: peer_address.into(), ..Default::default() };
    ReplayCommand::RegisterNode { node_id, addresses }
}

fn create_set(node_count: u32) -> ReplaySet {
    let mut set = ReplaySet::default();
    for node_id in 1..=node_count {
        set.apply(create_registration(node_id, "host:1")).unwrap();
        set.apply(ReplayCommand::SetAvailability(vec![(node_id, true)])).unwrap();
    }
    set
}

fn list_leaders(set: &ReplaySet, owner_id: u64) -> Vec<NodeId> {
    let router = set.create_router();
    (0..2000)
        .map(|partition| router.find_leader(1, LogId { owner_id, partition }).unwrap())
        .collect()
}

fn apply_command(catalog: &mut Catalog, command: CatalogCommand) -> CatalogResult {
    catalog.apply(catalog.get_index() + 1, command)
}

fn create_catalog(version: u32) -> Catalog {
    let topology = Topology::new([(1, NodeEntry::default())].into(), vec![1], vec![vec![1]]);
    let mut catalog = Catalog::default();
    apply_command(&mut catalog, CatalogCommand::Bootstrap { cluster_uid: 7, topology }).unwrap();
    apply_command(&mut catalog, CatalogCommand::RaiseProtocolVersion { version }).unwrap();
    catalog
}

#[test]
fn forks_share_their_topics_nodes_and_a_joining_node_takes_only_its_share() {
    let (before, after) = (list_leaders(&create_set(4), 1), list_leaders(&create_set(5), 1));
    assert_eq!(before, list_leaders(&create_set(4), 99));
    assert!(before.iter().zip(&after).all(|(old, new)| new == old || *new == 5));
    for node_id in 1..=5 {
        let partition_count = after.iter().filter(|leader| **leader == node_id).count();
        assert!((340..460).contains(&partition_count), "node {node_id}: {partition_count}");
    }
}

#[test]
fn only_the_forks_of_a_hot_partition_spread() {
    let mut set = create_set(5);
    let before = list_leaders(&set, 1);
    let hot_partitions = BTreeMap::from([(LogId { owner_id: 1, partition: 0 }, 3)]);
    set.apply(ReplayCommand::SetHotPartitions(hot_partitions)).unwrap();
    assert_eq!(list_leaders(&set, 1), before);
    let fork_leaders = Vec::from_iter((2..40).map(|fork_id| list_leaders(&set, fork_id)));
    assert!(fork_leaders.iter().all(|leaders| leaders[1..] == before[1..]));
    let node_ids = BTreeSet::from_iter(fork_leaders.iter().map(|leaders| leaders[0]));
    assert!(node_ids.len() == 3 && node_ids.contains(&before[0]), "{node_ids:?}");
}

#[test]
fn storage_epochs_change_only_when_the_last_node_leaves() {
    let mut set = create_set(2);
    set.apply(ReplayCommand::SetAvailability(vec![(1, false), (2, false)])).unwrap();
    assert_eq!(set.create_router().find_coordinator(0), None);
    set.set_node_state(1, NodeState::Draining).unwrap();
    assert_eq!(set.set_node_state(2, NodeState::Draining), Err(TopologyError::LastReplayNode(2)));
    assert_eq!((set.is_in_use(), set.storage_version), (true, 0));
    let last_version = set.version;
    set.set_node_state(2, NodeState::Removing).unwrap();
    assert_eq!((set.is_in_use(), set.storage_version), (false, last_version + 1));
}

#[test]
fn node_id_moves_to_another_address_only_while_its_node_is_unavailable() {
    let mut set = create_set(1);
    let result = set.apply(create_registration(1, "other:1"));
    assert!(matches!(result, Err(TopologyError::NodeIdInUse { .. })));
    set.apply(ReplayCommand::SetAvailability(vec![(1, false)])).unwrap();
    set.apply(create_registration(1, "other:1")).unwrap();
    set.set_node_state(1, NodeState::Removed).unwrap();
    assert_eq!(set.apply(create_registration(1, "other:1")), Err(TopologyError::RemovedNode(1)));
}

#[test]
fn node_id_keeps_its_role() {
    let mut catalog = create_catalog(4);
    apply_command(&mut catalog, CatalogCommand::Replay(create_registration(2, "a:1"))).unwrap();
    let peer_address = "a:1".into();
    let storage_registration =
        TopologyCommand::RegisterNode { node_id: 2, peer_address, rack: None, is_new: true };
    for command in [
        CatalogCommand::Replay(create_registration(1, "a:1")),
        CatalogCommand::Topology(storage_registration),
    ] {
        let result = apply_command(&mut catalog, command);
        assert!(matches!(result, Err(CatalogError::Topology(TopologyError::OtherRole { .. }))));
    }
}

#[test]
fn map_has_replay_nodes_only_from_protocol_version_4() {
    for (version, expected_count) in [(3, 0), (4, 1)] {
        let mut catalog = create_catalog(version);
        let command = CatalogCommand::Replay(create_registration(2, "a:1"));
        assert_eq!(apply_command(&mut catalog, command).is_ok(), expected_count == 1);
        let (map, suffix): (ClusterMap, u8) = decode(&encode(&(catalog.get_map(), 9u8))).unwrap();
        assert_eq!((map.replay.nodes.len(), suffix), (expected_count, 9));
    }
}
