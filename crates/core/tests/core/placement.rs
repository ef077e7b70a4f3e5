//! The assignment of replicas to nodes.

use std::collections::BTreeSet;

use forklog_core::NodeId;
use forklog_core::membership::assign_replicas;

/// Checks that each node has its share of leaders and, within `tolerance`, of replicas.
fn assign_and_check(
    node_count: u32,
    get_rack: impl Fn(NodeId) -> Option<u32>,
    tolerance: usize,
) -> Vec<Vec<NodeId>> {
    let nodes = Vec::from_iter((0..node_count).map(|id| (id, get_rack(id).map(|r| r.to_string()))));
    let shards = assign_replicas(&nodes, (8 * node_count).max(48));
    let (share, replica_count) = (shards.len() / nodes.len(), nodes.len().min(3));
    assert!(shards.iter().all(|shard| BTreeSet::from_iter(shard).len() == replica_count));
    for id in 0..node_count {
        assert_eq!(shards.iter().filter(|shard| shard[0] == id).count(), share);
        let count = shards.iter().filter(|shard| shard.contains(&id)).count();
        let expected = share * replica_count;
        assert!(count.abs_diff(expected) <= tolerance, "node {id} of {node_count} has {count}");
    }
    shards
}

#[test]
fn nodes_have_equal_shares_of_leaders_and_replicas() {
    for node_count in [1, 2, 3, 6, 60] {
        assign_and_check(node_count, |_| None, 1);
    }
}

#[test]
fn failure_of_a_node_spreads_its_leadership() {
    for (node_count, min_follower_count) in [(6, 5), (60, 4)] {
        let shards = assign_and_check(node_count, |_| None, 1);
        for id in 0..node_count {
            let followers = shards.iter().filter(|s| s[0] == id).flat_map(|s| &s[1..]);
            let count = BTreeSet::from_iter(followers).len();
            assert!(count >= min_follower_count, "node {id} of {node_count} has {count} followers");
        }
    }
}

#[test]
fn replicas_are_on_as_many_racks_as_possible() {
    for (node_count, rack_count) in [(3, 3), (6, 2), (6, 3), (60, 3), (60, 4), (60, 10)] {
        for is_interleaved in [false, true] {
            let get_rack =
                |id| if is_interleaved { id % rack_count } else { id * rack_count / node_count };
            for shard in assign_and_check(node_count, |id| Some(get_rack(id)), 2) {
                let racks = BTreeSet::from_iter(shard.into_iter().map(get_rack));
                assert_eq!(racks.len() as u32, rack_count.min(3));
            }
        }
    }
}

#[test]
fn failure_of_a_rack_spreads_its_leaderships_evenly() {
    for node_count in [6, 9, 12, 60] {
        let shards = assign_and_check(node_count, |id| Some(id % 3), 2);
        for failed_rack in 0..3 {
            let orphans = || shards.iter().filter(|shard| shard[0] % 3 == failed_rack);
            let counts = (0..node_count).map(|id| orphans().filter(|shard| shard[1] == id).count());
            // Each node leads 8 shards, so the mean is 4.
            let max_count = counts.max().unwrap();
            assert!(max_count <= 5, "a node of {node_count} takes over {max_count} shards");
        }
    }
}
