//! The leaders that a node's own replicas follow. They know of a change before any report can arrive.

use std::collections::BTreeMap;
use std::sync::Arc;

use arc_swap::{ArcSwap, ArcSwapOption};
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::{GroupId, NodeId};

/// For each group, the latest term that has committed an entry, and its leader.
pub type LeaderTable = BTreeMap<GroupId, (u64, NodeId)>;

/// Threads of idle priority must not wait on its notifications, which have locks.
#[derive(Default)]
pub struct KnownLeaders {
    table: ArcSwap<LeaderTable>,
    takeover_time: ArcSwapOption<Instant>,
    pub table_changed: Notify,
    pub takeover_time_changed: Notify,
}

impl KnownLeaders {
    pub fn get_table(&self) -> Arc<LeaderTable> {
        self.table.load_full()
    }

    /// When this node last became the leader of a group that had an earlier term.
    pub fn get_takeover_time(&self) -> Option<Instant> {
        self.takeover_time.load().as_deref().copied()
    }

    pub(crate) fn record_leader(&self, group_id: GroupId, term: u64, leader: NodeId) {
        self.table.rcu(|table| {
            let mut table = LeaderTable::clone(table);
            table.insert(group_id, (term, leader));
            table
        });
        self.table_changed.notify_waiters();
    }

    pub(crate) fn record_takeover(&self, time: Instant) {
        self.takeover_time.store(Some(Arc::new(time)));
        self.takeover_time_changed.notify_waiters();
    }
}
