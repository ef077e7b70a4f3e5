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

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    fn create_key(index: usize) -> AbortKey {
        (LogId { owner_id: 1, partition: index as u32 % 4 }, index as i64)
    }

    fn create_abort(number: usize, is_fork: bool) -> LastAbort {
        let mut abort = LastAbort::new((create_key(0).0, 1), number as u64, 0);
        abort.is_fork = is_fork;
        abort
    }

    /// A scan for each aborted partition stalled the shard's appends. Only a scan can find an entry that
    /// `eviction_orders` lacks, and it would count that entry, or evict it as the oldest.
    #[test]
    fn eviction_does_not_scan_the_table() {
        for is_fork in [false, true] {
            let mut table = AbortTable::default();
            table.aborts.insert(create_key(0), create_abort(0, is_fork));
            for index in 1..=MAX_ABORT_COUNT + 1 {
                table.insert_abort(create_key(index), create_abort(index, is_fork));
            }
            let evicted =
                (0..=MAX_ABORT_COUNT + 1).filter(|&i| table.get_abort(create_key(i)).is_none());
            assert_eq!(Vec::from_iter(evicted), [1]);
        }
    }

    #[test]
    fn index_evicts_the_same_aborts_as_a_scan_after_replacements_a_restart_and_a_split() {
        let (mut table, mut expected) = (AbortTable::default(), BTreeMap::new());
        let split = ShardSplit { first_partition: 3, last_root_id: 1, ..ShardSplit::default() };
        let mut eviction_count = 0;
        for step in 0..10_000 {
            // Keys repeat, and numbers repeat and are out of order.
            let index = step % 6000;
            let (key, abort) = (create_key(index), create_abort(step * 7919 % 4999, index % 7 < 3));
            table.insert_abort(key, abort);
            expected.insert(key, abort);
            let of_class = expected.iter().filter(|(_, other)| other.is_fork == abort.is_fork);
            if of_class.clone().count() > MAX_ABORT_COUNT {
                let oldest_key = *of_class.min_by_key(|(_, other)| other.number).unwrap().0;
                expected.remove(&oldest_key);
                eviction_count += 1;
            }
            if step == 5000 {
                table = AbortTable::default();
                expected.iter().for_each(|(&key, &abort)| table.restore_entry(key, abort));
            } else if step == 7000 {
                table.remove_moved_logs(&split);
                expected.retain(|(log_id, _), _| !split.has_log(*log_id));
            }
            if step % 100 == 99 {
                assert!(*table.aborts == expected, "the tables differ after step {step}");
            }
        }
        assert!(eviction_count > 1000, "only {eviction_count} aborts were evicted");
    }
}
