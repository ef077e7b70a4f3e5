//! Removes cancelled watchers in pages, so that no call grows with the number of waiting readers.

use forklog_core::LogId;
use forklog_env::IndexMap;

/// An item is a watcher or a log.
const ITEMS_PER_PAGE: usize = 1024;

/// A sweep runs from high indexes to low ones. Between pages, entries move only to lower indexes and
/// new ones are added at the end, so the sweep misses no entry that existed at its start, and it ends.
pub(crate) struct SweepCursor {
    remaining_log_count: usize,
    /// The log that `remaining_watcher_count` refers to.
    log_id: Option<LogId>,
    remaining_watcher_count: usize,
}

impl Default for SweepCursor {
    fn default() -> Self {
        Self { remaining_log_count: usize::MAX, log_id: None, remaining_watcher_count: 0 }
    }
}

impl SweepCursor {
    /// Returns whether the sweep has another page. After its last page, the next call starts again.
    pub fn sweep_page<V, W>(
        &mut self,
        logs: &mut IndexMap<LogId, V>,
        get_watchers: impl Fn(&mut V) -> &mut Vec<W>,
        is_cancelled: impl Fn(&W) -> bool,
    ) -> bool {
        for _ in 0..ITEMS_PER_PAGE {
            self.remaining_log_count = self.remaining_log_count.min(logs.len());
            let Some(log_index) = self.remaining_log_count.checked_sub(1) else {
                *self = Self::default();
                return false;
            };
            let (&log_id, log) = logs.get_index_mut(log_index).expect("log_index is in range");
            let watchers = get_watchers(log);
            if self.log_id.replace(log_id) != Some(log_id) {
                self.remaining_watcher_count = watchers.len();
            }
            if let Some(index) = self.remaining_watcher_count.min(watchers.len()).checked_sub(1) {
                self.remaining_watcher_count = index;
                if is_cancelled(&watchers[index]) {
                    watchers.swap_remove(index);
                }
            } else {
                self.remaining_log_count = log_index;
                if watchers.is_empty() {
                    logs.swap_remove_index(log_index);
                }
            }
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    /// A watcher is a number, and an odd one is cancelled.
    type Logs = IndexMap<LogId, Vec<usize>>;

    fn create_log_id(owner_id: u64) -> LogId {
        LogId { owner_id, partition: 0 }
    }

    /// Calls `change_logs` between pages.
    fn run_sweep(
        cursor: &mut SweepCursor,
        logs: &mut Logs,
        mut change_logs: impl FnMut(&mut Logs),
    ) {
        let visit_count = Cell::new(0);
        let is_cancelled = |watcher: &usize| {
            visit_count.set(visit_count.get() + 1);
            assert!(visit_count.get() <= ITEMS_PER_PAGE);
            watcher % 2 == 1
        };
        while cursor.sweep_page(logs, |watchers| watchers, is_cancelled) {
            visit_count.set(0);
            change_logs(logs);
        }
        logs.values_mut().for_each(|watchers| watchers.sort_unstable());
    }

    #[test]
    fn each_sweep_removes_exactly_the_cancelled_watchers_in_bounded_pages() {
        let mut cursor = SweepCursor::default();
        for _ in 0..2 {
            let mut logs = Logs::from_iter((0..3000).map(|id| (create_log_id(id), vec![1])));
            logs[1500] = (0..5000).collect();
            run_sweep(&mut cursor, &mut logs, |_| {});
            let expected = [(create_log_id(1500), (0..5000).step_by(2).collect())];
            assert_eq!(logs, Logs::from_iter(expected));
        }
    }

    #[test]
    fn changes_between_pages_hide_no_cancelled_watcher() {
        for removed_id in 0..4 {
            let mut logs = Logs::from_iter((0..4).map(|id| (create_log_id(id), vec![1; 3000])));
            run_sweep(&mut SweepCursor::default(), &mut logs, |logs| {
                logs.swap_remove(&create_log_id(removed_id));
                for watchers in logs.values_mut().filter(|watchers| !watchers.is_empty()) {
                    watchers.remove(0);
                    watchers.push(0);
                }
            });
            assert!(logs.values().flatten().all(|&watcher| watcher == 0));
        }
    }
}
