//! The last aborts of a shard's logs, bounded by count.

use std::collections::BTreeSet;

use super::aborts::LastAbort;
use super::tracked_map::TrackedMap;
use crate::changes::ChangeList;
use crate::shard::checkpoint::Key;
use crate::{LogId, ShardSplit};

/// In one shard: for topics, and again for forks.
const MAX_ABORT_COUNT: usize = 2048;

/// A log and a producer ID.
type AbortKey = (LogId, i64);

#[derive(Default)]
pub(in crate::shard) struct AbortTable {
    aborts: TrackedMap<AbortKey, LastAbort>,
    /// For topics and for forks: each key, after its transaction's number.
    eviction_orders: [BTreeSet<(u64, AbortKey)>; 2],
}

impl AbortTable {
    pub fn get_abort(&self, key: AbortKey) -> Option<LastAbort> {
        self.aborts.get(&key).copied()
    }

    /// For an entry that the checkpoint has.
    pub fn restore_entry(&mut self, key: AbortKey, abort: LastAbort) {
        self.index_abort(key, abort);
        self.aborts.restore_entry(key, abort);
    }

    fn index_abort(&mut self, key: AbortKey, abort: LastAbort) {
        if let Some(old) = self.aborts.get(&key) {
            self.eviction_orders[usize::from(old.is_fork)].remove(&(old.number, key));
        }
        self.eviction_orders[usize::from(abort.is_fork)].insert((abort.number, key));
    }

    /// For a `key` that has an entry.
    pub fn replace_abort(&mut self, key: AbortKey, abort: LastAbort) {
        self.index_abort(key, abort);
        self.aborts.insert(key, abort);
    }

    /// At the limit, forgets the abort of the oldest transaction.
    pub fn insert_abort(&mut self, key: AbortKey, abort: LastAbort) {
        self.replace_abort(key, abort);
        let order = &mut self.eviction_orders[usize::from(abort.is_fork)];
        if order.len() > MAX_ABORT_COUNT
            && let Some((_, oldest_key)) = order.pop_first()
        {
            self.aborts.remove(&oldest_key);
        }
    }

    pub fn remove_moved_logs(&mut self, split: &ShardSplit) {
        self.aborts.remove_entries(|(log_id, _)| split.has_log(*log_id));
        for order in &mut self.eviction_orders {
            order.retain(|(_, (log_id, _))| !split.has_log(*log_id));
        }
    }

    pub fn count_changes(&self) -> usize {
        self.aborts.count_changes()
    }

    pub fn write_all(&self, changes: &mut ChangeList) {
        changes.set_all(&self.aborts, |&(log_id, id)| Key::LastAbort(log_id, id));
    }

    pub fn write_changes(&mut self, changes: &mut ChangeList) {
        self.aborts.write_changes(changes, |&(log_id, id)| Key::LastAbort(log_id, id));
    }
}
