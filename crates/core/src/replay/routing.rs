//! Rendezvous hashing over the serving replay nodes. A node that joins or leaves moves only its own
//! share of the partitions, so the other nodes' caches stay warm.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use crate::{LogId, NodeId, ShardId, TopicId};

pub struct ReplayRouter {
    /// Each serving node's ID and the hash of that.
    nodes: Vec<(NodeId, u64)>,
    hot_partitions: BTreeMap<LogId, u32>,
}

/// SplitMix64. Nodes of all releases must compute the same routes, so it cannot change.
fn hash_integer(value: u64) -> u64 {
    let value = value.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

fn hash_log(owner_id: TopicId, partition: u32) -> u64 {
    hash_integer(hash_integer(owner_id) ^ u64::from(partition))
}

fn select_node(nodes: &[(NodeId, u64)], key: u64) -> Option<NodeId> {
    nodes.iter().max_by_key(|(_, hash)| hash_integer(key ^ hash)).map(|(node_id, _)| *node_id)
}

impl ReplayRouter {
    pub(super) fn new(
        node_ids: impl Iterator<Item = NodeId>,
        hot_partitions: BTreeMap<LogId, u32>,
    ) -> Self {
        let nodes = node_ids.map(|node_id| (node_id, hash_integer(node_id.into()))).collect();
        Self { nodes, hot_partitions }
    }

    /// Differs between two sets of serving nodes.
    pub fn compute_node_digest(&self) -> u64 {
        self.nodes.iter().fold(0, |digest, (_, hash)| digest ^ hash)
    }

    /// The node that caches a topic's partition, and serves it and its forks unless it is hot.
    pub fn find_primary_node(&self, root_id: TopicId, partition: u32) -> Option<NodeId> {
        select_node(&self.nodes, hash_log(root_id, partition))
    }

    /// The node that clients see as the leader of `log_id`, whose root topic is `root_id`.
    pub fn find_leader(&self, root_id: TopicId, log_id: LogId) -> Option<NodeId> {
        let LogId { owner_id, partition } = log_id;
        let node_count = self.hot_partitions.get(&LogId { owner_id: root_id, partition });
        let Some(&node_count) = node_count.filter(|_| owner_id != root_id) else {
            return self.find_primary_node(root_id, partition);
        };
        let (mut nodes, key) = (self.nodes.clone(), hash_log(root_id, partition));
        nodes.sort_by_cached_key(|(_, hash)| Reverse(hash_integer(key ^ hash)));
        nodes.truncate(node_count.max(1) as usize);
        select_node(&nodes, hash_log(owner_id, partition))
    }

    /// The node that clients see as the coordinator of the groups of `shard_id`.
    pub fn find_coordinator(&self, shard_id: ShardId) -> Option<NodeId> {
        // No topic has the ID 0.
        select_node(&self.nodes, hash_log(0, shard_id))
    }
}
