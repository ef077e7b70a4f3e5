//! Which logs each replay node caches, and which of them have changed since its last sync. An append
//! costs one lookup, however many readers wait on replay nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::task::Poll;
use std::time::Duration;

use forklog_cluster::protocol::{HistoryId, LogSubscription, ShardDelta, SubscriptionChanges};
use forklog_core::shard::{LogCursor, Shard, StopTable};
use forklog_core::{LogId, NodeId};
use forklog_env::{Environment, HashMap};
use forklog_storage::MAX_BLOCK_LENGTH;
use futures::task::AtomicWaker;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use smallvec::SmallVec;
use tokio::time::Instant;

const SUBSCRIPTION_TIMEOUT: Duration = Duration::from_secs(30);

/// Raised when a log that one replay node watches has changed. It takes no lock.
#[derive(Default)]
pub(crate) struct ChangeSignal {
    is_raised: AtomicBool,
    waker: AtomicWaker,
}

impl ChangeSignal {
    pub fn set_raised(&self, is_raised: bool) {
        self.is_raised.store(is_raised, SeqCst);
        if is_raised {
            self.waker.wake();
        }
    }

    pub fn wait_until_raised(&self) -> impl Future<Output = ()> {
        std::future::poll_fn(|context| {
            self.waker.register(context.waker());
            if self.is_raised.load(SeqCst) { Poll::Ready(()) } else { Poll::Pending }
        })
    }
}

/// What a storage node keeps for all replay nodes.
pub(crate) struct ShardCacheClients {
    pub process_id: u64,
    /// Only fork threads take the lock.
    signals: Mutex<HashMap<NodeId, Arc<ChangeSignal>>>,
    pub sent_bytes: Counter,
    pub requests: Family<[(&'static str, &'static str); 1], Counter>,
}

impl ShardCacheClients {
    pub fn new(environment: &Environment) -> Self {
        let (signals, sent_bytes, requests) = Default::default();
        Self { process_id: environment.generate_random_u64(), signals, sent_bytes, requests }
    }

    pub fn get_signal(&self, node_id: NodeId) -> Arc<ChangeSignal> {
        self.signals.lock().entry(node_id).or_default().clone()
    }
}

/// One sync of one replay node, across shards.
pub(crate) struct SyncContext {
    pub node_id: NodeId,
    pub sync_id: u64,
    pub signal: Arc<ChangeSignal>,
    /// What its deltas may still hold. See `LogDelta::count_items`.
    pub remaining_items: usize,
    pub remaining_record_bytes: usize,
}

struct Subscription {
    sync_id: u64,
    sync_time: Instant,
    signal: Arc<ChangeSignal>,
    logs: HashMap<LogId, LogSubscription>,
    changed_log_ids: BTreeSet<LogId>,
    /// These three are as of the last sync.
    durable_index: u64,
    stops: Option<StopTable>,
    split_count: usize,
}

#[derive(Default)]
pub(crate) struct Subscriptions {
    by_node: BTreeMap<NodeId, Subscription>,
    /// The nodes that have the current state of each log. It can list former subscribers.
    current_node_ids: HashMap<LogId, SmallVec<[NodeId; 4]>>,
}

impl Subscriptions {
    pub fn record_change(&mut self, log_id: LogId) {
        if self.current_node_ids.is_empty() {
            return;
        }
        for node_id in self.current_node_ids.remove(&log_id).unwrap_or_default() {
            if let Some(subscription) = self.by_node.get_mut(&node_id)
                && let Some(log) = subscription.logs.get(&log_id)
            {
                subscription.changed_log_ids.insert(log_id);
                if log.is_watched {
                    subscription.signal.set_raised(true);
                }
            }
        }
    }

    pub fn record_change_of_all(&mut self) {
        self.current_node_ids.clear();
        for subscription in self.by_node.values_mut() {
            subscription.changed_log_ids.extend(subscription.logs.keys());
            subscription.signal.set_raised(true);
        }
    }

    pub fn remove_all(&mut self) {
        std::mem::take(self).by_node.values().for_each(|removed| removed.signal.set_raised(true));
    }

    pub fn remove_expired(&mut self) {
        let expired =
            self.by_node.iter().filter(|(_, s)| s.sync_time.elapsed() > SUBSCRIPTION_TIMEOUT);
        for node_id in Vec::from_iter(expired.map(|(node_id, _)| *node_id)) {
            self.remove_node(node_id);
        }
    }

    fn remove_node(&mut self, node_id: NodeId) {
        for log_id in self.by_node.remove(&node_id).into_iter().flat_map(|s| s.logs.into_keys()) {
            self.set_current(log_id, node_id, false);
        }
    }

    fn set_current(&mut self, log_id: LogId, node_id: NodeId, is_current: bool) {
        let node_ids = self.current_node_ids.entry(log_id).or_default();
        node_ids.retain(|other| *other != node_id);
        node_ids.extend(is_current.then_some(node_id));
        if node_ids.is_empty() {
            self.current_node_ids.remove(&log_id);
        }
    }

    /// Returns `None` if a sync or its response was lost.
    fn take_subscription(
        &mut self,
        context: &SyncContext,
        previous_sync_id: Option<u64>,
    ) -> Option<Subscription> {
        let (node_id, sync_id, sync_time) = (context.node_id, context.sync_id, Instant::now());
        if let Some(previous_sync_id) = previous_sync_id {
            self.by_node.get(&node_id).filter(|known| known.sync_id == previous_sync_id)?;
            return Some(Subscription { sync_id, sync_time, ..self.by_node.remove(&node_id)? });
        }
        self.remove_node(node_id);
        let (signal, (logs, changed_log_ids, durable_index, stops)) =
            (context.signal.clone(), Default::default());
        Some(Subscription {
            sync_id,
            sync_time,
            signal,
            logs,
            changed_log_ids,
            durable_index,
            stops,
            split_count: 0,
        })
    }

    pub fn create_delta(
        &mut self,
        (shard, durable_index): (&Shard, u64),
        (history_id, has_lease): (HistoryId, bool),
        context: &mut SyncContext,
        changes: SubscriptionChanges,
    ) -> Option<ShardDelta> {
        // A shard cache would take the missing logs for unwritten ones.
        if shard.is_awaiting_import() {
            return None;
        }
        let mut subscription = self.take_subscription(context, changes.previous_sync_id)?;
        let split_count = shard.get_splits().len();
        let has_new_split =
            std::mem::replace(&mut subscription.split_count, split_count) != split_count;
        let Subscription { logs, changed_log_ids, stops, durable_index: synced_index, .. } =
            &mut subscription;
        let requested_log_ids = BTreeSet::from_iter(changes.logs.iter().map(|(log_id, _)| *log_id));
        for (log_id, change) in changes.logs {
            if let Some(mut log) = change {
                if changes.history_id != history_id {
                    log.cursor = LogCursor::default();
                }
                logs.insert(log_id, log);
                changed_log_ids.insert(log_id);
            } else {
                logs.remove(&log_id);
                changed_log_ids.remove(&log_id);
                self.set_current(log_id, context.node_id, false);
            }
        }
        if std::mem::replace(synced_index, durable_index) != durable_index {
            let unsealed = logs.iter().filter(|(_, log)| log.cursor.has_unsealed_records());
            changed_log_ids.extend(unsealed.map(|(log_id, _)| log_id));
        }
        let (mut deltas, mut skipped_log_ids) = (Vec::new(), Vec::new());
        while context.remaining_items > 0
            && let Some(log_id) = changed_log_ids.pop_first()
        {
            // Its few new batches would become a tiny provisional chunk, which takes a read of its own.
            if context.remaining_record_bytes < MAX_BLOCK_LENGTH
                && !requested_log_ids.contains(&log_id)
            {
                skipped_log_ids.push(log_id);
                continue;
            }
            let cursor = &mut logs.get_mut(&log_id).expect("a changed log is subscribed").cursor;
            let max_bytes = context.remaining_record_bytes;
            let delta = shard.create_log_delta(log_id, *cursor, durable_index, max_bytes);
            *cursor = delta.cursor;
            context.remaining_record_bytes -= delta.count_record_bytes();
            context.remaining_items = context.remaining_items.saturating_sub(delta.count_items());
            self.set_current(log_id, context.node_id, delta.is_complete);
            changed_log_ids.extend((!delta.is_complete).then_some(log_id));
            deltas.push(delta);
        }
        changed_log_ids.extend(skipped_log_ids);
        let has_new_stops = stops.as_ref() != Some(shard.get_stops());
        let delta = ShardDelta {
            history_id,
            has_lease,
            min_catalog_index: shard.get_min_catalog_index(),
            stops: has_new_stops.then(|| stops.insert(shard.get_stops().clone()).clone()),
            splits: if has_new_split { shard.get_splits().to_vec() } else { Vec::new() },
            logs: deltas,
            deferred_log_ids: changed_log_ids.iter().copied().collect(),
        };
        self.by_node.insert(context.node_id, subscription);
        Some(delta)
    }
}

#[cfg(test)]
mod tests {
    use forklog_core::encode;
    use forklog_core::shard::{ShardCommand, SplitCommand};

    use super::*;

    fn start_subscription(shard: &Shard) -> Option<ShardDelta> {
        let history_id = HistoryId { process_id: 1, term: 1 };
        let mut context = SyncContext {
            node_id: 4,
            sync_id: 1,
            signal: Arc::default(),
            remaining_items: 1,
            remaining_record_bytes: 0,
        };
        let changes = SubscriptionChanges {
            shard_id: 1,
            previous_sync_id: None,
            history_id,
            logs: Vec::new(),
            leased_fork_ids: Vec::new(),
        };
        Subscriptions::default().create_delta((shard, 0), (history_id, true), &mut context, changes)
    }

    #[test]
    fn a_shard_that_awaits_its_import_refuses_a_sync() {
        let mut shard = Shard::restore(1, BTreeMap::new()).unwrap();
        assert!(start_subscription(&shard).is_some());
        shard.apply(
            1,
            &encode(&ShardCommand::Split(SplitCommand::AwaitImport { splits: Vec::new() })),
            |_| (),
        );
        assert!(start_subscription(&shard).is_none());
    }
}
