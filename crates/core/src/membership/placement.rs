//! The first placement of a cluster's replicas.

use std::collections::BTreeMap;

use super::REPLICATION_FACTOR;
use super::peers::MIN_SPARSE_NODE_COUNT;
use crate::NodeId;

/// From this many nodes, the controller has five voters instead of three.
const LARGE_CLUSTER_SIZE: usize = 15;

pub fn get_controller_size(node_count: usize) -> usize {
    if node_count >= LARGE_CLUSTER_SIZE { 5 } else { node_count.min(REPLICATION_FACTOR) }
}

/// Returns each node's position on a ring, around which the nodes of each rack are spread evenly.
fn list_ring_positions(nodes: &[(NodeId, Option<String>)]) -> Vec<usize> {
    let mut racks = BTreeMap::<_, Vec<usize>>::new();
    nodes
        .iter()
        .enumerate()
        .for_each(|(index, (_, rack))| racks.entry(rack).or_default().push(index));
    let mut ring = Vec::new();
    for indexes in racks.values() {
        ring.extend(
            (0..)
                .zip(indexes)
                .map(|(rank, &index)| ((f64::from(rank) + 0.5) / indexes.len() as f64, index)),
        );
    }
    ring.sort_by(|left, right| left.0.total_cmp(&right.0));
    let mut positions = vec![0; nodes.len()];
    ring.iter().enumerate().for_each(|(position, &(_, index))| positions[index] = position);
    positions
}

/// Gives each node an equal share of preferred leaders and of replicas. In a large cluster, a leader's
/// followers are in turn the two nodes before it and the two after it on a ring. Replicas are on different racks as
/// far as there are racks. The second replica takes over from a failed leader, and each node is
/// that for an equal share of another rack's leaders.
pub fn assign_replicas(nodes: &[(NodeId, Option<String>)], shard_count: u32) -> Vec<Vec<NodeId>> {
    let node_count = nodes.len();
    let mut follower_counts = vec![0; node_count];
    let mut pair_counts = vec![vec![0; node_count]; node_count];
    let mut successor_counts = BTreeMap::new();
    let (positions, is_sparse) = (list_ring_positions(nodes), node_count >= MIN_SPARSE_NODE_COUNT);
    let assign_shard = |shard_index: usize| {
        let (leader, round) = (shard_index % node_count, shard_index / node_count);
        let side = [1, node_count - 1][round % 2];
        let center = positions[leader] + side;
        let get_distance = |index: usize| {
            let distance = (center + node_count - positions[index]) % node_count;
            is_sparse.then_some(distance.min(node_count - distance))
        };
        let mut chosen = vec![leader];
        while chosen.len() < REPLICATION_FACTOR.min(node_count) {
            let rotation = (0..node_count).map(|step| (leader + 1 + 2 * round + step) % node_count);
            let count_rack_peers = |index: usize| {
                chosen
                    .iter()
                    .filter(|&&other| nodes[index].1.is_some() && nodes[other].1 == nodes[index].1)
                    .count()
            };
            let candidates = rotation.filter(|index| !chosen.contains(index));
            let best = candidates.min_by_key(|&index| {
                (
                    count_rack_peers(index),
                    get_distance(index),
                    follower_counts[index],
                    pair_counts[leader][index],
                )
            });
            let follower = best.expect("there are more nodes than chosen replicas");
            follower_counts[follower] += 1;
            pair_counts[leader][follower] += 1;
            chosen.push(follower);
        }
        // A node without a rack fails alone. On the ring, even shares of each node add up to those of a rack.
        let failure_domain = nodes[leader].1.as_ref().filter(|_| !is_sparse).ok_or(leader);
        let counts = successor_counts.entry(failure_domain).or_insert_with(|| vec![0; node_count]);
        chosen[1..].sort_by_key(|&follower| counts[follower]);
        chosen.iter().skip(1).take(1).for_each(|&successor| counts[successor] += 1);
        chosen.into_iter().map(|index| nodes[index].0).collect()
    };
    (0..shard_count as usize).map(assign_shard).collect()
}
