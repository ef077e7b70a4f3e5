//! Facts about a client's connection. A proxy passes them to the coordinator and back with each request.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use parking_lot::Mutex;

#[derive(Clone, Copy)]
pub enum ConnectionFlag {
    /// See [`crate::RequestContext::retries_refusals`].
    RetriesRefusals,
    /// See [`crate::SendOrigin::is_abandoned`].
    Closed,
    /// Like `RetriesRefusals`, for only the current request.
    RetriesRequest,
    /// The current request's refusal must be COORDINATOR_NOT_AVAILABLE. sarama repeats a request after
    /// COORDINATOR_LOAD_IN_PROGRESS only from 1.62.
    RetriesUnavailableCoordinator,
    /// See [`crate::TransactionalProducer::checks_aborts`].
    KeepsUnansweredOffsets,
}

impl ConnectionFlag {
    fn compute_key(self) -> u64 {
        compute_hash(match self {
            Self::RetriesRefusals => "/retries-refusals",
            Self::Closed => "/closed",
            Self::RetriesRequest => "/retries-request",
            Self::RetriesUnavailableCoordinator => "/retries-unavailable-coordinator",
            Self::KeepsUnansweredOffsets => "/keeps-unanswered-offsets",
        })
    }
}

/// The value of each is the hash of a group ID.
const FORMER_MEMBER_KEY: u64 = 0;
const FETCHED_GROUP_KEY: u64 = 1;

fn compute_hash(name: &str) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(("", name))
}

/// The flags that are set, as the peer protocol has them: the keys of a map.
#[derive(Debug, Default)]
pub struct ConnectionFlags(Mutex<BTreeMap<u64, u64>>);

impl ConnectionFlags {
    pub fn from_entries(entries: BTreeMap<u64, u64>) -> Self {
        Self(Mutex::new(entries))
    }

    pub fn list_entries(&self) -> BTreeMap<u64, u64> {
        self.0.lock().clone()
    }

    /// Adopts the entries that a coordinator has returned.
    pub fn merge_entries(&self, entries: BTreeMap<u64, u64>) {
        self.0.lock().extend(entries);
    }

    /// Whether the client has lost its membership of the group, and has since neither joined it nor
    /// fetched its offsets. Its positions can be older than those offsets.
    pub(crate) fn is_former_member(&self, group_id: &str) -> bool {
        self.0.lock().get(&FORMER_MEMBER_KEY) == Some(&compute_hash(group_id))
    }

    /// It replaces the state of any other group, unless `is_former_member` is false.
    pub(crate) fn set_former_member(&self, group_id: &str, is_former_member: bool) {
        if is_former_member != self.is_former_member(group_id) {
            let value = if is_former_member { compute_hash(group_id) } else { 0 };
            self.0.lock().extend([(FORMER_MEMBER_KEY, value), (FETCHED_GROUP_KEY, 0)]);
        }
    }

    /// Whether the connection's last OffsetFetch was for this group, and no membership has ended since.
    pub(crate) fn has_fetched_offsets(&self, group_id: &str) -> bool {
        self.0.lock().get(&FETCHED_GROUP_KEY) == Some(&compute_hash(group_id))
    }

    pub(crate) fn record_offset_fetch(&self, group_id: &str) {
        self.set_former_member(group_id, false);
        self.0.lock().insert(FETCHED_GROUP_KEY, compute_hash(group_id));
    }

    pub fn set_flag(&self, flag: ConnectionFlag) {
        self.0.lock().insert(flag.compute_key(), u64::MAX);
    }

    pub fn update_flag(&self, flag: ConnectionFlag, is_set: bool) {
        match is_set {
            true => self.set_flag(flag),
            false => _ = self.0.lock().remove(&flag.compute_key()),
        }
    }

    pub fn has_flag(&self, flag: ConnectionFlag) -> bool {
        self.0.lock().contains_key(&flag.compute_key())
    }
}
