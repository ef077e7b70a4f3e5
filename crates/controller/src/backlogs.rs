//! Passes each node's backlog of replays to all nodes. It is a hint, which a new leader learns again.

use std::collections::BTreeMap;
use std::time::Duration;

use forklog_cluster::protocol::{ExchangeBacklogs, ReplayBacklog};
use forklog_core::NodeId;
use parking_lot::Mutex;
use tokio::time::Instant;

/// A node that has not reported for this long refuses no fork.
const MAX_REPORT_AGE: Duration = Duration::from_secs(3);

/// Only fork threads take its lock.
#[derive(Default)]
pub(crate) struct BacklogTable(Mutex<BTreeMap<NodeId, (ReplayBacklog, Instant)>>);

impl BacklogTable {
    pub fn exchange_backlogs(&self, request: ExchangeBacklogs) -> BTreeMap<NodeId, ReplayBacklog> {
        let (mut table, now) = (self.0.lock(), Instant::now());
        table.insert(request.node_id, (request.backlog, now));
        table.retain(|_, (backlog, time)| backlog.replay_count > 0 && now - *time < MAX_REPORT_AGE);
        table.iter().map(|(&node_id, (backlog, _))| (node_id, backlog.clone())).collect()
    }
}
