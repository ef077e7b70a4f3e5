//! The highest end offset of each deleted topic, at which the next topic of its name starts.

use std::collections::{BTreeMap, BTreeSet};

use forklog_encoding::wire_format;

use super::retired_names::Digest;

/// For branches and for the rest, so that agents cannot evict the entry of a production topic.
const MAX_ENTRY_COUNT: usize = 65_536;

#[wire_format]
#[derive(Clone, Copy)]
pub(super) struct TopicEnd {
    pub end_offset: i64,
    /// The catalog index at which the deletion finished.
    pub deletion_index: u64,
    pub is_in_branch: bool,
}

#[derive(Default)]
pub(super) struct TopicEnds {
    entries: BTreeMap<Digest, TopicEnd>,
    /// (deletion index, name), by `is_in_branch`.
    eviction_queues: [BTreeSet<(u64, Digest)>; 2],
}

impl TopicEnds {
    pub fn get_entry(&self, name: Digest) -> Option<&TopicEnd> {
        self.entries.get(&name)
    }

    /// Returns the name that this evicts.
    pub fn insert_entry(&mut self, name: Digest, entry: TopicEnd) -> Option<Digest> {
        self.remove_entry(name);
        self.entries.insert(name, entry);
        let queue = &mut self.eviction_queues[usize::from(entry.is_in_branch)];
        queue.insert((entry.deletion_index, name));
        let &(_, oldest_name) = queue.first().filter(|_| queue.len() > MAX_ENTRY_COUNT)?;
        self.remove_entry(oldest_name).map(|_| oldest_name)
    }

    pub fn remove_entry(&mut self, name: Digest) -> Option<TopicEnd> {
        let entry = self.entries.remove(&name)?;
        self.eviction_queues[usize::from(entry.is_in_branch)].remove(&(entry.deletion_index, name));
        Some(entry)
    }
}
