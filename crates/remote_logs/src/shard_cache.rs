//! One shard's cache: which logs it subscribes to, and how recently a leader has confirmed it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use forklog_cluster::protocol::{HistoryId, LogSubscription, ShardDelta, SubscriptionChanges};
use forklog_cluster::{RequestError, Result};
use forklog_core::fork::is_base_id;
use forklog_core::shard::{LogCursor, LogDelta, LogSource, Shard};
use forklog_core::{LogId, NodeId, ShardId};
use forklog_env::HashMap;
use forklog_logs::{ContinuousWatchers, ReadTicket, ShardAccess, WatchNotifier, Watchers};
use tokio::time::Instant;

use crate::chunks::{ChunkStore, LogHistory};
use crate::end_leases::EndLeases;

const SWEEP_INTERVAL: Duration = Duration::from_secs(1);
const LOG_MEMORY_BYTES: usize = 256;

/// How long a log can be unused.
struct IdleLimits {
    /// Then its next change ends its subscription, so that records which nobody reads are not sent.
    subscribed: Duration,
    cached: Duration,
}

const TOPIC_LIMITS: IdleLimits =
    IdleLimits { subscribed: Duration::from_secs(5), cached: Duration::from_secs(600) };
const TAIL_LIMITS: IdleLimits =
    IdleLimits { subscribed: Duration::from_millis(50), cached: Duration::from_secs(30) };
const SHORT_OF_MEMORY_LIMIT: Duration = Duration::from_secs(5);

/// What a read requires besides the subscription of its logs.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Freshness {
    /// It concerns only records that existed when its log was first read or last confirmed.
    Any,
    /// The shard cache has all that was acknowledged before the ticket, by a lease or a quorum.
    Lease(ReadTicket),
    /// The same by a quorum, which depends on no clock.
    Quorum(ReadTicket),
}

/// The start of a sync or a quorum round. It confirms the tickets up to its own.
#[derive(Clone, Copy)]
pub(crate) struct Round {
    pub ticket: ReadTicket,
    pub start_time: Instant,
    pub time_since_boot: Duration,
}

struct CachedLog {
    cursor: LogCursor,
    is_topic: bool,
    /// Present while the log is subscribed. A leader must confirm it before the log is read.
    subscription_ticket: Option<ReadTicket>,
    /// It has its state at the last sync.
    is_current: bool,
    /// As the leader is told.
    is_watched: bool,
    use_time: Instant,
    /// It stays subscribed until then, for the prefetcher.
    retained_until: Instant,
    /// A tail has a clone of [`TailBudget::token`].
    _token: Option<Arc<()>>,
}

/// Bounds the tails in all shard caches. A connection is charged for one log of each partition, but a
/// nested fork needs the tail of each ancestor too.
#[derive(Clone, Default)]
pub(crate) struct TailBudget {
    token: Arc<()>,
    max_count: usize,
}

impl TailBudget {
    pub fn new(max_bytes: usize) -> Self {
        Self { token: Arc::default(), max_count: max_bytes / LOG_MEMORY_BYTES }
    }

    fn check_room(&self, tail_count: usize) -> Result<()> {
        if tail_count > 1 && Arc::strong_count(&self.token) + tail_count > self.max_count {
            return Err(RequestError::not_leader(format!(
                "the replay node follows its limit of {} tails of forks and their ancestors; read \
                 fewer nested forks at a time, or raise its memory_limit_mb",
                self.max_count
            )));
        }
        Ok(())
    }
}

#[derive(Clone, Copy, Default)]
pub(crate) struct ShardCacheSize {
    pub batch_bytes: usize,
    pub metadata_bytes: usize,
}

#[derive(Default)]
pub(crate) struct ShardCache {
    pub shard_id: ShardId,
    pub shard: Shard,
    pub history_id: HistoryId,
    pub leader: Option<NodeId>,
    /// As of the last sweep.
    pub size: ShardCacheSize,
    /// Since when reads wait without any confirmation.
    pub demand_time: Option<Instant>,
    pub end_leases: EndLeases,
    watchers: Watchers,
    continuous_watchers: ContinuousWatchers,
    logs: HashMap<LogId, CachedLog>,
    tail_budget: TailBudget,
    /// The logs whose subscription the leader has yet to be told of.
    changed_log_ids: BTreeSet<LogId>,
    /// A reader waits for one of those, or for a delta that the leader has deferred.
    has_awaited_logs: bool,
    previous_sync: Option<ReadTicket>,
    running_sync: Option<ReadTicket>,
    running_quorum_round: Option<ReadTicket>,
    has_lease: bool,
    /// Of the latest sync in `history_id` that found the lease of the leader valid.
    lease_ticket: ReadTicket,
    quorum: (HistoryId, ReadTicket),
    demanded_ticket: ReadTicket,
    demanded_quorum_ticket: ReadTicket,
    sweep_time: Option<Instant>,
}

/// For readers.
impl ShardCache {
    pub fn new(shard_id: ShardId, tail_budget: TailBudget) -> Self {
        Self { shard_id, tail_budget, has_lease: true, ..Self::default() }
    }

    fn get_quorum_ticket(&self) -> ReadTicket {
        if self.quorum.0 == self.history_id { self.quorum.1 } else { ReadTicket::default() }
    }

    /// A sync and a quorum round of one term can come in either order: if both began after a request,
    /// the sync saw every append that was acknowledged before it.
    pub fn is_fresh(&self, freshness: Freshness) -> bool {
        let (ticket, leadership_ticket) = match freshness {
            Freshness::Any => return true,
            Freshness::Lease(ticket) => (ticket, self.get_quorum_ticket().max(self.lease_ticket)),
            Freshness::Quorum(ticket) => (ticket, self.get_quorum_ticket()),
        };
        Some(ticket) <= self.previous_sync && ticket <= leadership_ticket
    }

    /// Returns whether the shard cache has `freshness` already.
    pub fn demand_freshness(&mut self, freshness: Freshness) -> bool {
        if let Freshness::Lease(ticket) | Freshness::Quorum(ticket) = freshness {
            self.demanded_ticket = self.demanded_ticket.max(ticket);
        }
        if let Freshness::Quorum(ticket) = freshness {
            self.demanded_quorum_ticket = self.demanded_quorum_ticket.max(ticket);
        }
        self.is_fresh(freshness)
    }

    fn subscribe_log(&mut self, log_id: LogId, is_topic: bool, next: Round) -> &mut CachedLog {
        let log = self.logs.entry(log_id).or_insert_with(|| CachedLog {
            cursor: LogCursor::default(),
            is_topic,
            subscription_ticket: None,
            is_current: false,
            is_watched: false,
            use_time: next.start_time,
            retained_until: next.start_time,
            _token: (!is_topic).then(|| self.tail_budget.token.clone()),
        });
        if log.subscription_ticket.is_none() {
            log.subscription_ticket = Some(next.ticket);
            self.demanded_ticket = self.demanded_ticket.max(next.ticket);
            self.changed_log_ids.insert(log_id);
            self.has_awaited_logs = true;
        }
        log
    }

    /// Subscribes to the logs of `source`, and returns whether they can be read. `next` is the round
    /// that would start now.
    pub fn demand_logs(&mut self, source: &LogSource, next: Round) -> Result<bool> {
        let is_topic = |id: &LogId| id.owner_id == source.root_id || is_base_id(id.owner_id);
        let new_tails =
            source.iter_log_ids().filter(|id| !is_topic(id) && !self.logs.contains_key(id));
        self.tail_budget.check_room(new_tails.count())?;
        let base_log_id = self.shard.get_base(source.log_id).get_log_id(source.log_id.partition);
        Ok(source.iter_log_ids().chain(base_log_id).fold(true, |are_readable, log_id| {
            let log = self.subscribe_log(log_id, is_topic(&log_id), next);
            log.use_time = next.start_time;
            let ticket = log.subscription_ticket.filter(|_| log.is_current);
            are_readable & ticket.is_some_and(|ticket| self.is_fresh(Freshness::Lease(ticket)))
        }))
    }

    /// Keeps a topic's log subscribed for `duration`. Returns the end of its last real chunk.
    pub fn retain_log(&mut self, log_id: LogId, next: Round, duration: Duration) -> Option<i64> {
        let log = self.subscribe_log(log_id, true, next);
        log.retained_until = next.start_time + duration;
        log.is_current.then(|| log.cursor.get_sealed_end())
    }

    /// Runs `access` for `source`, whose logs can be read.
    pub fn access_shard<T>(
        &mut self,
        source: &LogSource,
        notifier: &WatchNotifier,
        access: impl FnOnce(ShardAccess) -> T,
    ) -> T {
        let Self { shard, watchers, continuous_watchers, .. } = self;
        let durable_index = u64::MAX;
        let result =
            access(ShardAccess { shard, durable_index, watchers, continuous_watchers, notifier });
        for log_id in source.list_growing_logs() {
            if self.has_watchers(log_id)
                && let Some(log) = self.logs.get_mut(&log_id)
                && !std::mem::replace(&mut log.is_watched, true)
            {
                self.changed_log_ids.insert(log_id);
                self.has_awaited_logs = true;
            }
        }
        result
    }

    fn has_watchers(&self, log_id: LogId) -> bool {
        self.watchers.is_watched(log_id) || self.continuous_watchers.is_watched(log_id)
    }
}

/// For the task that syncs. At most one sync of a shard cache runs at a time.
impl ShardCache {
    fn needs_quorum_round(&self) -> bool {
        let lacks_lease = !self.has_lease && self.demanded_ticket > self.lease_ticket;
        let ticket = if lacks_lease { self.demanded_ticket } else { self.demanded_quorum_ticket };
        self.running_quorum_round.is_none() && ticket > self.get_quorum_ticket()
    }

    pub fn has_demand(&self) -> bool {
        self.has_awaited_logs
            || self.end_leases.has_demand()
            || self.demanded_ticket > self.previous_sync.unwrap_or_default()
            || self.needs_quorum_round()
    }

    pub fn is_idle(&self) -> bool {
        self.logs.is_empty() && !self.has_demand()
    }

    /// Keeps the logs' contents. Their readers wake, and subscribe again.
    pub fn end_subscription(&mut self) {
        for log in self.logs.values_mut() {
            (log.subscription_ticket, log.is_current, log.is_watched) = (None, false, false);
        }
        (self.previous_sync, self.running_sync, self.running_quorum_round) = (None, None, None);
        (self.changed_log_ids, self.has_awaited_logs, self.end_leases) = Default::default();
        self.watchers.remove_all();
        self.continuous_watchers.remove_all();
    }

    pub fn start_quorum_round(&mut self, round: Round) -> bool {
        self.needs_quorum_round() && self.running_quorum_round.replace(round.ticket).is_none()
    }

    pub fn finish_quorum_round(&mut self, round: Round, history_id: Option<HistoryId>) {
        if self.running_quorum_round.take_if(|ticket| *ticket == round.ticket).is_some()
            && let Some(history_id) = history_id
        {
            self.quorum = (history_id, round.ticket);
            self.record_confirmation(round);
        }
    }

    fn record_confirmation(&mut self, round: Round) {
        if self.is_fresh(Freshness::Lease(round.ticket)) {
            self.demand_time = None;
        }
    }

    /// Takes up to `remaining_count` changes, and subtracts their number.
    pub fn start_sync(&mut self, round: Round, remaining_count: &mut usize) -> SubscriptionChanges {
        self.running_sync = Some(round.ticket);
        let describe_log = |log_id| {
            let log = self.logs.get(&log_id).filter(|log| log.subscription_ticket.is_some());
            (
                log_id,
                log.map(|log| LogSubscription { cursor: log.cursor, is_watched: log.is_watched }),
            )
        };
        let log_ids = std::iter::from_fn(|| self.changed_log_ids.pop_first());
        let logs = Vec::from_iter(log_ids.take(*remaining_count).map(describe_log));
        *remaining_count -= logs.len();
        self.has_awaited_logs = !self.changed_log_ids.is_empty();
        let Self { shard_id, history_id, previous_sync, .. } = *self;
        let previous_sync_id = previous_sync.map(|ticket| ticket.0);
        let leased_fork_ids = self.end_leases.start_sync();
        SubscriptionChanges { shard_id, previous_sync_id, history_id, logs, leased_fork_ids }
    }

    fn get_history(&self, log_id: LogId) -> LogHistory {
        let is_topic = self.logs.get(&log_id).is_some_and(|log| log.is_topic);
        LogHistory { shard_id: self.shard_id, log_id, history_id: self.history_id, is_topic }
    }

    fn notify_watchers(&mut self, log_id: LogId) {
        self.watchers.notify(log_id, None, &[]);
        self.continuous_watchers.notify(log_id);
    }

    fn apply_log_delta(&mut self, round: Round, delta: LogDelta, chunks: &ChunkStore) {
        let (log_id, has_watchers) = (delta.log_id, self.has_watchers(delta.log_id));
        let Some(log) = self.logs.get_mut(&log_id) else { return };
        if has_watchers {
            log.use_time = Instant::now();
        }
        let limits = if log.is_topic { TOPIC_LIMITS } else { TAIL_LIMITS };
        if log.is_current && log.use_time + limits.subscribed < round.start_time {
            log.subscription_ticket.take_if(|_| log.retained_until < round.start_time);
            if std::mem::take(&mut log.is_watched) || log.subscription_ticket.is_none() {
                self.changed_log_ids.insert(log_id);
            }
        }
        log.is_current = delta.is_complete && log.subscription_ticket.is_some();
        let cursor = std::mem::replace(&mut log.cursor, delta.cursor);
        if cursor.get_end_offset() != delta.cursor.get_end_offset() {
            self.end_leases.record_append(log_id.owner_id, round.time_since_boot);
        }
        chunks.apply_changes(self.get_history(log_id), self.shard.apply_log_delta(cursor, delta));
        self.notify_watchers(log_id);
    }

    /// `surplus` is what all shard caches hold beyond their budget.
    pub fn finish_sync(
        &mut self,
        round: Round,
        delta: Option<ShardDelta>,
        chunks: &ChunkStore,
        surplus: ShardCacheSize,
    ) {
        if self.running_sync.take_if(|ticket| *ticket == round.ticket).is_none() {
            return;
        }
        let is_valid = |delta: &ShardDelta| {
            delta.history_id == self.history_id || self.previous_sync.is_none()
        };
        let Some(delta) = delta.filter(is_valid) else { return self.end_subscription() };
        if delta.history_id != self.history_id {
            for log_id in Vec::from_iter(self.logs.keys().copied()) {
                self.clear_log(log_id, chunks);
            }
            (self.shard, self.lease_ticket) = Default::default();
            self.history_id = delta.history_id;
        }
        self.shard.set_min_catalog_index(delta.min_catalog_index);
        if !delta.splits.is_empty() {
            self.shard.set_splits(delta.splits);
            self.watchers.remove_all();
            self.continuous_watchers.remove_all();
        }
        if let Some(stops) = delta.stops {
            self.shard.set_stops(stops);
            self.continuous_watchers.remove_all();
        }
        delta.logs.into_iter().for_each(|log| self.apply_log_delta(round, log, chunks));
        for log_id in delta.deferred_log_ids {
            self.logs.entry(log_id).and_modify(|log| log.is_current = false);
            self.notify_watchers(log_id);
            self.has_awaited_logs = true;
        }
        (self.previous_sync, self.has_lease) = (Some(round.ticket), delta.has_lease);
        if delta.has_lease {
            self.lease_ticket = round.ticket;
            self.end_leases.record_grants(round.time_since_boot);
        }
        self.record_confirmation(round);
        if self.sweep_time.is_none_or(|time| time + SWEEP_INTERVAL <= round.start_time) {
            self.end_leases.remove_unused(round.time_since_boot);
            self.sweep_logs(round.start_time, chunks, surplus);
        }
    }

    fn clear_log(&mut self, log_id: LogId, chunks: &ChunkStore) {
        let cursor = self.logs.get_mut(&log_id).map(|log| std::mem::take(&mut log.cursor));
        let provisional = self.shard.list_provisional_chunks(log_id, cursor.unwrap_or_default());
        chunks.remove_provisional_chunks(self.get_history(log_id), provisional);
        self.shard.remove_cached_log(log_id);
    }

    /// Removes unused logs. No sync may be running, since its deltas would not fit a log that is added again.
    fn sweep_logs(&mut self, now: Instant, chunks: &ChunkStore, surplus: ShardCacheSize) {
        while self.watchers.sweep_page() {}
        while self.continuous_watchers.sweep_page() {}
        (self.sweep_time, self.size) = (Some(now), ShardCacheSize::default());
        for log_id in Vec::from_iter(self.logs.keys().copied()) {
            let has_watchers = self.has_watchers(log_id);
            let log = self.logs.get_mut(&log_id).expect("the key was just listed");
            let idle_limit = match surplus.metadata_bytes {
                0 => if log.is_topic { TOPIC_LIMITS } else { TAIL_LIMITS }.cached,
                _ => SHORT_OF_MEMORY_LIMIT,
            };
            if !has_watchers && (log.use_time + idle_limit).max(log.retained_until) < now {
                (log.is_current, log.is_watched) = (false, false);
                if log.subscription_ticket.take().is_some() {
                    self.changed_log_ids.insert(log_id);
                } else if !self.changed_log_ids.contains(&log_id) {
                    self.clear_log(log_id, chunks);
                    self.logs.remove(&log_id);
                }
            }
            if surplus.batch_bytes > 0 {
                chunks.apply_changes(self.get_history(log_id), self.shard.release_batches(log_id));
            }
            let (batch_bytes, list_bytes) = self.shard.measure_cached_log(log_id);
            self.size.batch_bytes += batch_bytes;
            self.size.metadata_bytes += list_bytes + LOG_MEMORY_BYTES;
        }
        if self.is_idle() {
            // The leader forgets a subscription without syncs.
            (self.previous_sync, self.demanded_ticket) = Default::default();
        }
    }
}
