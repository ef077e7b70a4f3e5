//! Which fork descends from which, also through dropped forks, and the drop of a whole tree.
//!
//! The tree's nodes are the live forks, and the dropped forks with at least two children in it. So
//! it has fewer than two nodes for each live fork, and a drop changes a constant number of them.

use std::collections::{BTreeMap, BTreeSet};

use super::checkpoint::Key;
use super::{Catalog, CatalogError, CatalogResult, ForkEntry, ForkScope};
use crate::{Feature, TopicId};

#[derive(Default)]
pub(super) struct ForkTree {
    /// (parent, child)
    pub edges: BTreeSet<(TopicId, TopicId)>,
    /// The parent of each dropped node, and of each live one whose descriptor names another.
    pub stored_parent_ids: BTreeMap<TopicId, TopicId>,
}

impl ForkTree {
    fn iter_children(&self, id: TopicId) -> impl Iterator<Item = TopicId> {
        self.edges.range((id, 0)..=(id, TopicId::MAX)).map(|(_, child_id)| *child_id)
    }
}

impl Catalog {
    /// Returns `None` unless `id` is a node.
    fn find_tree_parent(&self, id: TopicId) -> Option<TopicId> {
        let stored_id = self.tree.stored_parent_ids.get(&id).copied();
        stored_id.or_else(|| Some(self.forks.get(&id)?.descriptor.parent_id))
    }

    pub(super) fn set_tree_parent(&mut self, id: TopicId, parent_id: TopicId) {
        if let Some(previous_id) = self.find_tree_parent(id) {
            self.tree.edges.remove(&(previous_id, id));
        }
        self.tree.edges.insert((parent_id, id));
        self.tree.stored_parent_ids.insert(id, parent_id);
        self.dirty_keys.insert(Key::TreeParent(id));
    }

    /// Call it after the fork `id`, whose descriptor has `parent_id`, has left `forks`.
    pub(super) fn remove_tree_node(&mut self, id: TopicId, parent_id: TopicId) {
        let parent_id = self.find_tree_parent(id).unwrap_or(parent_id);
        // An earlier release cannot read the stored parents, so the children then lose their ancestors.
        let max_count = if self.map.supports(Feature::ForkTrees) { 2 } else { 0 };
        let child_ids = Vec::from_iter(self.tree.iter_children(id).take(max_count));
        if child_ids.len() == 2 {
            return self.set_tree_parent(id, parent_id);
        }
        self.tree.edges.remove(&(parent_id, id));
        if self.tree.stored_parent_ids.remove(&id).is_some() {
            self.dirty_keys.insert(Key::TreeParent(id));
        }
        if let [child_id] = child_ids[..] {
            self.set_tree_parent(child_id, parent_id);
        } else if !self.forks.contains_key(&parent_id)
            && let Some(grandparent_id) = self.find_tree_parent(parent_id)
        {
            self.remove_tree_node(parent_id, grandparent_id);
        }
    }

    /// The fork `fork_id` and its live ancestors, nearest first.
    pub fn iter_lineage(&self, fork_id: TopicId) -> impl Iterator<Item = &ForkEntry> {
        let ids = std::iter::successors(Some(fork_id), |&id| self.find_tree_parent(id));
        ids.filter_map(|id| self.forks.get(&id))
    }

    /// The fork `fork_id` and its live descendants, each before its children.
    pub fn list_tree_fork_ids(&self, fork_id: TopicId) -> Vec<TopicId> {
        let mut ids = Vec::from_iter(self.forks.contains_key(&fork_id).then_some(fork_id));
        let mut visited_count = 0;
        while let Some(&id) = ids.get(visited_count) {
            ids.extend(self.tree.iter_children(id));
            visited_count += 1;
        }
        ids.retain(|id| self.forks.contains_key(id));
        ids
    }

    /// The result is the number of dropped forks.
    pub(super) fn drop_fork_tree(&mut self, fork_id: TopicId, scope: &ForkScope) -> CatalogResult {
        let fork_ids = self.list_tree_fork_ids(fork_id);
        if fork_ids.is_empty() {
            return Err(CatalogError::NotFound);
        }
        if !fork_ids.iter().all(|id| scope.contains_fork(&self.forks[id].descriptor)) {
            return Err(CatalogError::DescendantOutOfScope);
        }
        // Children go first, so that no drop has followers to update.
        for &fork_id in fork_ids.iter().rev() {
            self.drop_fork(fork_id);
        }
        Ok(fork_ids.len() as u64)
    }
}
