//! How many shards each pair of nodes shares. A node sends one frame to each Raft peer at a time, so it
//! should have few. See `journal/decisions/few-peers.md`.

use std::collections::{BTreeMap, BTreeSet};

use smallvec::SmallVec;

use crate::NodeId;

/// Also the number of nodes that take over the leaderships of a failed one.
const TARGET_PEER_COUNT: usize = 4;
/// In a smaller cluster, each node has few peers wherever the replicas are.
pub(super) const MIN_SPARSE_NODE_COUNT: usize = 8;

#[derive(Clone, Default)]
pub(super) struct PeerGraph {
    /// By node and peer. No count is 0.
    shard_counts: BTreeMap<NodeId, BTreeMap<NodeId, i32>>,
    /// By node. See [`Self::compute_excess`].
    excesses: BTreeMap<NodeId, i32>,
}

/// Descending.
fn sort_counts(counts: impl Iterator<Item = i32>) -> SmallVec<[i32; 32]> {
    let mut counts = SmallVec::from_iter(counts);
    counts.sort_unstable_by(|left: &i32, right| right.cmp(left));
    counts
}

/// Two thirds of a node's shards, each of which is in two of its `counts`.
fn get_max_count(counts: &[i32]) -> i32 {
    (counts.iter().sum::<i32>() + 2) / 3
}

impl PeerGraph {
    /// Adds a shard with `voters` if `sign` is 1, and removes it if that is -1.
    pub fn count_shard(&mut self, voters: &[NodeId], sign: i32) {
        for &node_id in voters {
            let counts = self.shard_counts.entry(node_id).or_default();
            for &peer in voters.iter().filter(|&&peer| peer != node_id) {
                *counts.entry(peer).or_default() += sign;
            }
            counts.retain(|_, count| *count != 0);
            self.excesses.insert(node_id, self.compute_excess(node_id, &[], &[]));
        }
    }

    /// A node's *excess* if one shard moved from `old` to `new`: what it shares with all but its closest
    /// peers, and with its closest one beyond two thirds of its shards.
    fn compute_excess(&self, node_id: NodeId, old: &[NodeId], new: &[NodeId]) -> i32 {
        let is_shared = |voters: &[NodeId], peer| {
            i32::from(voters.contains(&node_id) && voters.contains(&peer))
        };
        let known = self.shard_counts.get(&node_id);
        let added = new.iter().filter(|&peer| {
            *peer != node_id && known.is_none_or(|known| !known.contains_key(peer))
        });
        let peers = known.into_iter().flatten().chain(added.map(|peer| (peer, &0)));
        let counts = sort_counts(
            peers.map(|(&peer, count)| count + is_shared(new, peer) - is_shared(old, peer)),
        );
        let max_count = get_max_count(&counts);
        counts.iter().skip(TARGET_PEER_COUNT).sum::<i32>()
            + counts.first().map_or(0, |count| (count - max_count).max(0))
    }

    /// By how much the nodes' excess rises if a shard moves from the voters `old` to `new`.
    pub fn compute_excess_change(&self, old: &[NodeId], new: &[NodeId]) -> i32 {
        let node_ids = old.iter().chain(new.iter().filter(|id| !old.contains(id)));
        node_ids
            .map(|&id| self.compute_excess(id, old, new) - self.excesses.get(&id).unwrap_or(&0))
            .sum()
    }

    /// Lists each node with each peer that counts towards its excess.
    pub fn list_excess_pairs(&self) -> BTreeSet<(NodeId, NodeId)> {
        let mut pairs = BTreeSet::new();
        for (&node_id, peers) in &self.shard_counts {
            let counts = sort_counts(peers.values().copied());
            let allowed = counts.get(TARGET_PEER_COUNT).unwrap_or(&0) + 1..=get_max_count(&counts);
            pairs.extend(
                peers
                    .iter()
                    .filter(|(_, count)| !allowed.contains(count))
                    .map(|(peer, _)| (node_id, *peer)),
            );
        }
        pairs
    }
}
