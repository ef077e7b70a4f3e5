//! When clients last reused each name and changed each setting, and which requests have ended.

use std::collections::BTreeSet;

use forklog_api::AdminErrorKind;
use forklog_encoding::wire_format;
use forklog_env::HashMap;
use serde::{Deserialize, Serialize};

use crate::{LogId, NodeId, TopicId, compute_digest};

/// For fork work and for the rest, so that a burst of forks cannot evict the entry of a topic.
const MAX_ENTRY_COUNT: usize = 65_536;

/// The bits of a connection ID that all Kafka connections of one client share.
const CLIENT_MASK: u64 = 0xffff_0000;

/// A point in time on two clocks. A node's index can lag, and wall clocks differ, so one time
/// precedes another if either clock says so.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct CatalogTime {
    pub index: u64,
    pub time_us: i64,
}

/// A connection, and a time before which its current request was not sent.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct RequestOrigin {
    pub connection_id: u64,
    pub min_send_time: CatalogTime,
}

impl RequestOrigin {
    pub fn set_client(&mut self, client_digest: u64) {
        let client_bits = (client_digest & CLIENT_MASK).max(1 << CLIENT_MASK.trailing_zeros());
        self.connection_id = self.connection_id & !CLIENT_MASK | client_bits;
    }

    /// An origin that only the events of other clients supersede. Its ID has only the client's bits.
    pub fn to_client_origin(self, min_send_time: CatalogTime) -> Self {
        Self { connection_id: self.connection_id & CLIENT_MASK, min_send_time }
    }

    fn includes_connection(&self, connection_id: u64) -> bool {
        self.connection_id == connection_id
            || (self.connection_id != 0 && self.connection_id == connection_id & CLIENT_MASK)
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
    /// a connection ID, the event has the digest of the refusing node's hash, or 0 once a node with
    /// another hash has taken note of it. Since protocol version 5.
    AdminLogin = 10,
    /// See [`Subject::to_refused_creation`]. Since protocol version 5.
    RefusedCreation(u64) = 11,
}

impl Subject {
    /// The refusals of one principal's requests to create this name. They affect no other principal.
    pub fn to_refused_creation(&self, principal_name: &str) -> Self {
        Self::RefusedCreation(u64::from_le_bytes(compute_digest(&(principal_name, self))))
    }

    pub(super) fn compute_key(&self) -> u64 {
        u64::from_le_bytes(compute_digest(self))
    }
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Event {
    pub connection_id: u64,
    pub time: CatalogTime,
}

impl Event {
    /// Pipelined requests share a `connection_id` and run in order, so none supersedes a later one.
    pub fn supersedes(&self, origin: &RequestOrigin) -> bool {
        !origin.includes_connection(self.connection_id)
            && self.time.index > origin.min_send_time.index
            && self.time.time_us >= origin.min_send_time.time_us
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
