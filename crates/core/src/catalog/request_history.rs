//! When clients last reused each name and changed each setting, and which requests have ended.

use std::collections::BTreeSet;

use forklog_api::AdminErrorKind;
use forklog_encoding::wire_format;
use forklog_env::HashMap;
use serde::{Deserialize, Serialize};

use super::ClusterMap;
use crate::{Feature, LogId, NodeId, TopicId, compute_digest};

/// For fork work and for the rest, so that a burst of forks cannot evict the entry of a topic.
const MAX_ENTRY_COUNT: usize = 65_536;

/// A connection, and how many responses it had been sent before a request.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExchangeId(pub u64);

impl ExchangeId {
    pub fn new(connection_id: u32, response_count: u32) -> Self {
        Self(u64::from(response_count) << 32 | u64::from(connection_id))
    }

    /// Whether both are of one connection, and this one is earlier. The count can wrap.
    fn precedes(self, other: Self) -> bool {
        let distance = other.0.wrapping_sub(self.0);
        distance as u32 == 0 && distance as i64 > 0
    }
}

/// Where a request comes from, and what had happened before it was sent.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct RequestOrigin {
    pub exchange_id: ExchangeId,
    /// The catalog had committed this index before the request was sent.
    pub catalog_index: u64,
    /// Release 0.3 also ordered requests by wall time, and its entries must keep their results. In
    /// later entries it is 0, which precedes every event.
    pub legacy_time_us: i64,
}

impl RequestOrigin {
    pub fn new(exchange_id: ExchangeId, catalog_index: u64) -> Self {
        Self { exchange_id, catalog_index, legacy_time_us: 0 }
    }
}

/// What a request acts on.
#[wire_format]
#[derive(Clone, Debug)]
pub enum Subject {
    /// The name of a topic or fork.
    LogName(String) = 0,
    BranchName(String) = 1,
    UserName(String) = 2,
    /// The configs of a topic, the lease of a fork or branch, or the settings of a user.
    Settings(TopicId) = 3,
    Shares(TopicId) = 4,
    Password(TopicId) = 5,
    Promotions(TopicId) = 6,
    StartOffset(LogId) = 7,
    NodeState(NodeId) = 8,
    /// The digest of a request with an ID.
    Request(u64) = 9,
    /// The failed logins of the configured administrator, whose hash only the nodes have. In place of
    /// an exchange ID, the event has the digest of the refusing node's hash, or 0 once a node with
    /// another hash has taken note of it. Since protocol version 5.
    AdminLogin = 10,
    /// The digest of a principal and a name. Only release 0.3 records it.
    RefusedCreation(u64) = 11,
}

impl Subject {
    pub(super) fn compute_key(&self) -> u64 {
        u64::from_le_bytes(compute_digest(self))
    }
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Event {
    pub exchange_id: ExchangeId,
    pub catalog_index: u64,
    pub legacy_time_us: i64,
}

impl Event {
    /// Whether the request of `origin` can have been sent before this event. A connection's own
    /// requests are in order, but a command that outlived its response precedes the later ones.
    pub fn supersedes(&self, origin: &RequestOrigin, map: &ClusterMap) -> bool {
        let is_own_earlier_request = self.exchange_id == origin.exchange_id
            || (map.supports(Feature::RequestOrder)
                && self.exchange_id.precedes(origin.exchange_id));
        !is_own_earlier_request
            && self.catalog_index > origin.catalog_index
            && self.legacy_time_us >= origin.legacy_time_us
    }
}

/// The default event supersedes nothing.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct HistoryEntry {
    /// The last change of a setting, or the last request to create a name.
    pub change: Event,
    /// The last creation of a name that already had an entry.
    pub reuse: Event,
    /// The final answer to a request.
    pub outcome: Option<Result<(), AdminErrorKind>>,
    is_production: bool,
    update_index: u64,
}

#[derive(Default)]
pub(super) struct RequestHistory {
    /// By [`Subject::compute_key`]. Boxed, because up to three quarters of the buckets are empty.
    entries: HashMap<u64, Box<HistoryEntry>>,
    /// (update index, key), by `is_production`.
    eviction_queues: [BTreeSet<(u64, u64)>; 2],
    /// See [`super::Catalog::has_superseded_requests`]. Checkpoints lack it.
    pub last_superseding_index: u64,
}

impl RequestHistory {
    pub fn get_entry(&self, key: u64) -> Option<&HistoryEntry> {
        self.entries.get(&key).map(Box::as_ref)
    }

    /// Whether an entry that was updated after the catalog index `index` can have been evicted.
    pub fn may_have_evicted_since(&self, index: u64) -> bool {
        let mut full_queues =
            self.eviction_queues.iter().filter(|queue| queue.len() >= MAX_ENTRY_COUNT);
        full_queues
            .any(|queue| queue.first().is_some_and(|&(oldest_index, _)| oldest_index > index))
    }

    pub fn insert_entry(&mut self, key: u64, entry: HistoryEntry) {
        self.eviction_queues[usize::from(entry.is_production)].insert((entry.update_index, key));
        self.entries.insert(key, Box::new(entry));
    }

    fn remove_entry(&mut self, key: u64) -> Option<HistoryEntry> {
        let entry = self.entries.remove(&key)?;
        self.eviction_queues[usize::from(entry.is_production)].remove(&(entry.update_index, key));
        Some(*entry)
    }

    /// Creates the entry if necessary. Returns the key of the entry that this evicts.
    pub fn update_entry(
        &mut self,
        key: u64,
        update_index: u64,
        is_production: bool,
        update: impl FnOnce(&mut HistoryEntry),
    ) -> Option<u64> {
        let mut entry = self.remove_entry(key).unwrap_or_default();
        update(&mut entry);
        let is_production = is_production || entry.is_production;
        self.insert_entry(key, HistoryEntry { is_production, update_index, ..entry });
        let queue = &self.eviction_queues[usize::from(is_production)];
        let &(_, oldest_key) = queue.first().filter(|_| queue.len() > MAX_ENTRY_COUNT)?;
        self.remove_entry(oldest_key).map(|_| oldest_key)
    }
}
