//! Deduplication of appends that carry an idempotency key. See `journal/decisions/idempotency-keys.md`.

use std::collections::{BTreeMap, BTreeSet};

use forklog_encoding::wire_format;
use serde::{Deserialize, Serialize};

use super::checkpoint::Key;
use super::{AppendError, AppendItem};
use crate::changes::ChangeList;

/// The keys that one owner can hold in a shard, if no other holds any and there is no overflow slot.
pub const MAX_IDEMPOTENCY_KEY_COUNT: usize = 65_536;
/// An owner holds at most this many keys for each free slot, so it cannot fill the table.
const KEYS_PER_FREE_SLOT: usize = 2;
const TABLE_CAPACITY: usize =
    MAX_IDEMPOTENCY_KEY_COUNT + MAX_IDEMPOTENCY_KEY_COUNT / KEYS_PER_FREE_SLOT;
/// A key expires at this age, by its shard's [`IdempotencyKey::expiry_time_ms`].
pub const IDEMPOTENCY_KEY_LIFETIME_MS: i64 = 3_600_000;
/// A key that is younger by that time is never evicted. The new key is refused instead.
pub const MIN_IDEMPOTENCY_KEY_LIFETIME_MS: i64 = 120_000;
/// More than one, so that the table shrinks after a burst.
const MAX_EXPIRATIONS_PER_APPEND: usize = 8;

pub(super) type KeyDigest = [u8; 16];

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct IdempotencyKey {
    /// Covers the principal, the log and the key's text.
    pub key_digest: KeyDigest,
    /// Covers all that the request would append.
    pub request_digest: u64,
    pub owner: KeyOwner,
    /// Fork work has a table of its own, so that it cannot displace production's keys.
    pub is_fork_work: bool,
    /// See [`Self::compute_expiry_time_ms`]. Without one, no key expires.
    pub expiry_time_ms: Option<i64>,
    pub routing: KeyRouting,
}

/// The principal whose share of the table a key uses.
#[wire_format]
#[derive(Clone, Copy, Debug)]
pub struct KeyOwner {
    /// Free slots beyond the table's capacity, for which the nodes have memory. The proposer decides
    /// it, so that all replicas agree. It needs [`Feature::KeyOverflow`](crate::Feature::KeyOverflow).
    #[tag(1)]
    pub overflow_slot_count: u32,
    pub digest: u64,
}

impl IdempotencyKey {
    /// The cluster agrees that `now_ms` has passed. The result lags it, so that a full table evicts
    /// no key within [`IDEMPOTENCY_KEY_LIFETIME_MS`], whichever release applies the entry.
    pub fn compute_expiry_time_ms(now_ms: i64) -> i64 {
        now_ms.saturating_sub(IDEMPOTENCY_KEY_LIFETIME_MS - MIN_IDEMPOTENCY_KEY_LIFETIME_MS)
    }
}

/// Why an attempt is sent to this partition. Attempts that see different partition counts or
/// partitioners can select different partitions, and only one of them may append.
#[wire_format]
#[derive(Clone, Copy, Debug)]
pub enum KeyRouting {
    /// The request names the partition.
    Named = 0,
    /// The records' keys select it under this [version](crate::catalog::KeyPlacement::get_version).
    Selected { version: u32 } = 1,
    /// They selected it under a lower version. The attempt appends nothing here, and fences all
    /// attempts below `version`.
    Superseded { version: u32 } = 2,
    /// A lookup that keeps the key's text from an append to one partition. It needs
    /// [`Feature::ExclusiveKeyScopes`](crate::Feature::ExclusiveKeyScopes).
    Reserving = 3,
}

#[wire_format]
#[derive(Clone, Copy)]
pub(super) enum KeyState {
    Appended { base_offset: i64 } = 0,
    Fenced { min_version: u32 } = 1,
    Reserved = 2,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct KeyEntry {
    request_digest: u64,
    owner_digest: u64,
    state: KeyState,
    time_ms: i64,
}

/// (time, digest). Keys expire in this order, which a checkpoint restores exactly.
type ExpiryQueue = BTreeSet<(i64, KeyDigest)>;

#[derive(Default)]
struct KeyTable {
    entries: BTreeMap<KeyDigest, KeyEntry>,
    /// By owner. None is empty.
    queues: BTreeMap<u64, ExpiryQueue>,
    /// (time of its oldest key, owner)
    owners_by_age: BTreeSet<(i64, u64)>,
    /// (its key count, owner)
    owners_by_size: BTreeSet<(usize, u64)>,
}

impl KeyTable {
    fn update_queue<T>(&mut self, owner: u64, update: impl FnOnce(&mut ExpiryQueue) -> T) -> T {
        let mut queue = self.queues.remove(&owner).unwrap_or_default();
        if let Some(&(time_ms, _)) = queue.first() {
            self.owners_by_age.remove(&(time_ms, owner));
            self.owners_by_size.remove(&(queue.len(), owner));
        }
        let result = update(&mut queue);
        if let Some(&(time_ms, _)) = queue.first() {
            self.owners_by_age.insert((time_ms, owner));
            self.owners_by_size.insert((queue.len(), owner));
            self.queues.insert(owner, queue);
        }
        result
    }

    fn insert_entry(&mut self, digest: KeyDigest, entry: KeyEntry) {
        if let Some(previous) = self.entries.insert(digest, entry) {
            let rank = (previous.time_ms, digest);
            self.update_queue(previous.owner_digest, |queue| queue.remove(&rank));
        }
        self.update_queue(entry.owner_digest, |queue| queue.insert((entry.time_ms, digest)));
    }

    /// Removes the oldest key of `owner`, unless it is later than `max_time_ms`.
    fn remove_oldest_key(&mut self, owner: u64, max_time_ms: i64) -> Option<KeyDigest> {
        self.queues.get(&owner)?.first().filter(|(time_ms, _)| *time_ms <= max_time_ms)?;
        let (_, digest) = self.update_queue(owner, ExpiryQueue::pop_first)?;
        self.entries.remove(&digest).map(|_| digest)
    }

    fn remove_expired_key(&mut self, now_ms: Option<i64>) -> Option<KeyDigest> {
        let &(_, owner) = self.owners_by_age.first()?;
        self.remove_oldest_key(owner, now_ms?.checked_sub(IDEMPOTENCY_KEY_LIFETIME_MS)?)
    }

    fn has_room_for(&self, owner: KeyOwner) -> bool {
        let free_count =
            TABLE_CAPACITY.saturating_sub(self.entries.len()) + owner.overflow_slot_count as usize;
        self.queues.get(&owner.digest).map_or(0, ExpiryQueue::len) < KEYS_PER_FREE_SLOT * free_count
    }

    /// Evicts from the owner with the most keys, or else from `owner`, so shares become equal.
    fn evict_key_for(&mut self, owner: u64, now_ms: Option<i64>) -> Option<KeyDigest> {
        let max_time_ms = now_ms?.checked_sub(MIN_IDEMPOTENCY_KEY_LIFETIME_MS)?;
        let &(_, largest_owner) = self.owners_by_size.last()?;
        (self.remove_oldest_key(largest_owner, max_time_ms))
            .or_else(|| self.remove_oldest_key(owner, max_time_ms))
    }
}

#[derive(Default)]
pub(super) struct IdempotencyKeys([KeyTable; 2]);

impl IdempotencyKeys {
    pub fn write_all(&self, changes: &mut ChangeList) {
        for (table, is_fork_work) in self.0.iter().zip([false, true]) {
            changes.set_all(&table.entries, |&digest| Key::Idempotency(is_fork_work, digest));
        }
    }

    /// Returns the original offset of a retry, or `None` if the attempt may append and the table
    /// has capacity for its key.
    pub fn check_key(
        &mut self,
        key: &IdempotencyKey,
        time_ms: i64,
        changes: &mut ChangeList,
    ) -> Result<Option<i64>, AppendError> {
        let entry = self.0[usize::from(key.is_fork_work)].entries.get(&key.key_digest);
        if entry.is_some_and(|entry| entry.request_digest != key.request_digest) {
            return Err(AppendError::IdempotencyKeyReused);
        }
        let min_version = match entry.map(|entry| entry.state) {
            Some(KeyState::Appended { base_offset }) => return Ok(Some(base_offset)),
            Some(KeyState::Fenced { min_version }) => min_version,
            Some(KeyState::Reserved) => 0,
            None => self.reserve_slot(key, changes).map(|()| 0)?,
        };
        match key.routing {
            KeyRouting::Superseded { version } => {
                let min_version = version.max(min_version);
                self.record_key(key, KeyState::Fenced { min_version }, time_ms, changes);
                Err(AppendError::KeyFenced)
            }
            KeyRouting::Selected { version } if version < min_version => {
                Err(AppendError::KeyFenced)
            }
            KeyRouting::Selected { .. } | KeyRouting::Named | KeyRouting::Reserving => Ok(None),
        }
    }

    /// Fails if another request has appended with or reserved the text of `key` in the other scope of `item`.
    pub fn check_other_scope(
        &self,
        key: &IdempotencyKey,
        item: &AppendItem,
    ) -> Result<(), AppendError> {
        let entries = &self.0[usize::from(key.is_fork_work)].entries;
        match item.other_key_digest.and_then(|digest| entries.get(&digest)) {
            Some(KeyEntry { state: KeyState::Appended { .. } | KeyState::Reserved, .. }) => {
                Err(AppendError::IdempotencyKeyReused)
            }
            _ => Ok(()),
        }
    }

    /// Call it once `key` has passed both checks.
    pub fn record_reservation(
        &mut self,
        key: &IdempotencyKey,
        time_ms: i64,
        changes: &mut ChangeList,
    ) {
        if matches!(key.routing, KeyRouting::Reserving) {
            self.record_key(key, KeyState::Reserved, time_ms, changes);
        }
    }

    fn reserve_slot(
        &mut self,
        key: &IdempotencyKey,
        changes: &mut ChangeList,
    ) -> Result<(), AppendError> {
        let table = &mut self.0[usize::from(key.is_fork_work)];
        let expired_keys = std::iter::from_fn(|| table.remove_expired_key(key.expiry_time_ms));
        for digest in expired_keys.take(MAX_EXPIRATIONS_PER_APPEND) {
            changes.remove(&Key::Idempotency(key.is_fork_work, digest));
        }
        if !table.has_room_for(key.owner) {
            let digest = table.evict_key_for(key.owner.digest, key.expiry_time_ms);
            let digest = digest.ok_or(AppendError::TooManyIdempotencyKeys)?;
            changes.remove(&Key::Idempotency(key.is_fork_work, digest));
        }
        Ok(())
    }

    pub fn record_key(
        &mut self,
        key: &IdempotencyKey,
        state: KeyState,
        time_ms: i64,
        changes: &mut ChangeList,
    ) {
        let IdempotencyKey { request_digest, owner: KeyOwner { digest: owner_digest, .. }, .. } =
            *key;
        let entry = KeyEntry { request_digest, owner_digest, state, time_ms };
        self.0[usize::from(key.is_fork_work)].insert_entry(key.key_digest, entry);
        changes.set(&Key::Idempotency(key.is_fork_work, key.key_digest), &entry);
    }

    /// Of production and of fork work.
    pub fn count_overflow_keys(&self) -> [usize; 2] {
        self.0.each_ref().map(|table| table.entries.len().saturating_sub(TABLE_CAPACITY))
    }

    pub fn restore(entries: Vec<(bool, KeyDigest, KeyEntry)>) -> Self {
        let mut keys = Self::default();
        for (is_fork_work, digest, entry) in entries {
            keys.0[usize::from(is_fork_work)].insert_entry(digest, entry);
        }
        keys
    }
}
