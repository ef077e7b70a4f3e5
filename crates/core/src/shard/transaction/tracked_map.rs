//! A map whose checkpoint entries are written once for any number of changes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;

use serde::Serialize;

use crate::changes::ChangeList;
use crate::shard::checkpoint::Key;

pub(in crate::shard) struct TrackedMap<K, V> {
    entries: BTreeMap<K, V>,
    changed_keys: BTreeSet<K>,
}

impl<K, V> Default for TrackedMap<K, V> {
    fn default() -> Self {
        Self { entries: BTreeMap::new(), changed_keys: BTreeSet::new() }
    }
}

impl<K, V> Deref for TrackedMap<K, V> {
    type Target = BTreeMap<K, V>;

    fn deref(&self) -> &Self::Target {
        &self.entries
    }
}

impl<K: Clone + Ord, V: Serialize> TrackedMap<K, V> {
    /// For an entry that the checkpoint has.
    pub fn restore_entry(&mut self, key: K, value: V) {
        self.entries.insert(key, value);
    }

    pub fn insert(&mut self, key: K, value: V) {
        self.changed_keys.insert(key.clone());
        self.entries.insert(key, value);
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        let value = self.entries.get_mut(key)?;
        self.changed_keys.insert(key.clone());
        Some(value)
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        let (key, value) = self.entries.remove_entry(key)?;
        self.changed_keys.insert(key);
        Some(value)
    }

    pub fn remove_entries(&mut self, is_selected: impl Fn(&K) -> bool) {
        let removed = self.entries.extract_if(.., |key, _| is_selected(key));
        self.changed_keys.extend(removed.map(|(key, _)| key));
    }

    pub fn count_changes(&self) -> usize {
        self.changed_keys.len()
    }

    pub fn write_changes(
        &mut self,
        changes: &mut ChangeList,
        create_key: impl Fn(&K) -> Key<'static>,
    ) {
        for key in std::mem::take(&mut self.changed_keys) {
            match self.entries.get(&key) {
                Some(value) => changes.set(&create_key(&key), value),
                None => changes.remove(&create_key(&key)),
            }
        }
    }
}
