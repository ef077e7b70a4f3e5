//! Which live forks read each fork's tails.
//!
//! The ascending IDs of the ancestors that a fork reads are a path in a trie. So the descendants of a
//! deep chain share one path, and a change updates only the nodes whose oldest reader it changes.

use std::collections::{BTreeMap, BTreeSet};

use crate::TopicId;

type NodeId = u64;

const ROOT_ID: NodeId = 0;

#[derive(Default)]
pub(super) struct TailReaders {
    /// By node: its parent node, and the ancestor that it stands for.
    nodes: BTreeMap<NodeId, (NodeId, TopicId)>,
    /// The inverse of `nodes`.
    node_ids: BTreeMap<(NodeId, TopicId), NodeId>,
    last_node_id: NodeId,
    /// (node, reader): the readers whose paths end there, and the oldest reader of each child node.
    members: BTreeSet<(NodeId, TopicId)>,
    /// (ancestor, reader): the oldest reader of each node.
    oldest_readers: BTreeSet<(TopicId, TopicId)>,
    /// Where each reader's path ends.
    path_ends: BTreeMap<TopicId, NodeId>,
}

fn find_first(pairs: &BTreeSet<(u64, TopicId)>, key: u64) -> Option<TopicId> {
    pairs.range((key, 0)..=(key, TopicId::MAX)).next().map(|(_, reader_id)| *reader_id)
}

impl TailReaders {
    /// The oldest live fork that reads a tail of `ancestor_id`.
    pub fn find_oldest(&self, ancestor_id: TopicId) -> Option<TopicId> {
        find_first(&self.oldest_readers, ancestor_id)
    }

    pub fn insert_reader(&mut self, reader_id: TopicId, ancestor_ids: BTreeSet<TopicId>) {
        let mut node_id = ROOT_ID;
        for ancestor_id in ancestor_ids {
            let edge = (node_id, ancestor_id);
            node_id = *self.node_ids.entry(edge).or_insert_with(|| {
                self.last_node_id += 1;
                self.nodes.insert(self.last_node_id, edge);
                self.last_node_id
            });
        }
        if node_id != ROOT_ID {
            self.path_ends.insert(reader_id, node_id);
            self.replace_member(node_id, None, Some(reader_id));
        }
    }

    /// Returns the ancestors whose oldest reader it was.
    pub fn remove_reader(&mut self, reader_id: TopicId) -> Vec<TopicId> {
        let node_id = self.path_ends.remove(&reader_id).unwrap_or(ROOT_ID);
        let mut ancestor_ids = self.replace_member(node_id, Some(reader_id), None);
        ancestor_ids.retain(|&id| self.find_oldest(id).is_none_or(|oldest| oldest > reader_id));
        ancestor_ids
    }

    /// Returns the ancestors of the nodes whose oldest reader has changed.
    fn replace_member(
        &mut self,
        mut node_id: NodeId,
        mut removed: Option<TopicId>,
        mut added: Option<TopicId>,
    ) -> Vec<TopicId> {
        let mut ancestor_ids = Vec::new();
        while let Some(&(parent_id, ancestor_id)) = self.nodes.get(&node_id) {
            let previous_oldest = find_first(&self.members, node_id);
            removed.map(|reader_id| self.members.remove(&(node_id, reader_id)));
            self.members.extend(added.map(|reader_id| (node_id, reader_id)));
            (removed, added) = (previous_oldest, find_first(&self.members, node_id));
            if removed == added {
                break;
            }
            removed.map(|reader_id| self.oldest_readers.remove(&(ancestor_id, reader_id)));
            self.oldest_readers.extend(added.map(|reader_id| (ancestor_id, reader_id)));
            if added.is_none() {
                self.nodes.remove(&node_id);
                self.node_ids.remove(&(parent_id, ancestor_id));
            }
            ancestor_ids.push(ancestor_id);
            node_id = parent_id;
        }
        ancestor_ids
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn oldest_readers_match_a_list_of_all_pairs() {
        let mut random = StdRng::seed_from_u64(1);
        let (mut readers, mut pairs) = (TailReaders::default(), BTreeSet::new());
        for _ in 0..5000 {
            let reader_id = random.random_range(10..40);
            if pairs.iter().any(|&(_, id)| id == reader_id) {
                let expected = (1..6).rev().filter(|&id| find_first(&pairs, id) == Some(reader_id));
                assert_eq!(readers.remove_reader(reader_id), Vec::from_iter(expected));
                pairs.retain(|&(_, id)| id != reader_id);
            } else {
                let ancestor_ids = BTreeSet::from_iter((1..6).filter(|_| random.random()));
                pairs.extend(ancestor_ids.iter().map(|&id| (id, reader_id)));
                readers.insert_reader(reader_id, ancestor_ids);
            }
            assert!((1..6).all(|id| readers.find_oldest(id) == find_first(&pairs, id)));
        }
    }

    #[test]
    fn descendants_of_a_chain_share_its_entries() {
        let mut readers = TailReaders::default();
        for reader_id in 2..=300 {
            readers.insert_reader(reader_id, (1..reader_id.min(101)).collect());
        }
        assert!(readers.members.len() + readers.oldest_readers.len() < 600);
        for reader_id in (2..=300).rev() {
            assert_eq!(readers.remove_reader(reader_id).len(), usize::from(reader_id <= 101));
        }
        assert!(readers.nodes.is_empty() && readers.members.is_empty());
    }
}
