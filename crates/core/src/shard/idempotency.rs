//! Deduplication of appends that carry an idempotency key. See `journal/idempotency-keys.md`.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};

use super::AppendError;
use super::checkpoint::Key;
use crate::changes::ChangeList;

/// A table with this many keys takes about 6 MB.
pub const MAX_IDEMPOTENCY_KEY_COUNT: usize = 65_536;
pub const IDEMPOTENCY_KEY_LIFETIME_MS: i64 = 3_600_000;
/// A full table forgets a key of this age, and otherwise refuses the new one.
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
    /// Fork work has a table of its own, so that it cannot displace production's keys.
    pub is_fork_work: bool,
    /// A time that the cluster agrees has passed. Without one, no key expires.
    pub expiry_time_ms: Option<i64>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct KeyEntry {
    request_digest: u64,
    base_offset: i64,
    /// Keys expire in the order of (time, digest), which a checkpoint restores exactly.
    time_ms: i64,
}

#[derive(Default)]
struct KeyTable {
    entries: BTreeMap<KeyDigest, KeyEntry>,
    /// Sorted by the entries' (time, digest).
    expiry_order: VecDeque<KeyDigest>,
}

#[derive(Default)]
pub(super) struct IdempotencyKeys([KeyTable; 2]);

impl IdempotencyKeys {
    /// Returns the original offset of a retry, or `None` once the table has room for a new key.
    pub fn check_key(
        &mut self,
        key: &IdempotencyKey,
        changes: &mut ChangeList,
    ) -> Result<Option<i64>, AppendError> {
        let table = &mut self.0[usize::from(key.is_fork_work)];
        if let Some(entry) = table.entries.get(&key.key_digest) {
            return match entry.request_digest == key.request_digest {
                true => Ok(Some(entry.base_offset)),
                false => Err(AppendError::IdempotencyKeyReused),
            };
        }
        let now_ms = key.expiry_time_ms.unwrap_or(i64::MIN);
        for _ in 0..MAX_EXPIRATIONS_PER_APPEND {
            let lifetime_ms = match table.entries.len() < MAX_IDEMPOTENCY_KEY_COUNT {
                true => IDEMPOTENCY_KEY_LIFETIME_MS,
                false => MIN_IDEMPOTENCY_KEY_LIFETIME_MS,
            };
            let is_expired = |digest: &mut KeyDigest| {
                now_ms.saturating_sub(table.entries[digest].time_ms) >= lifetime_ms
            };
            let Some(digest) = table.expiry_order.pop_front_if(is_expired) else { break };
            table.entries.remove(&digest);
            changes.remove(&Key::Idempotency(key.is_fork_work, digest));
        }
        match table.entries.len() < MAX_IDEMPOTENCY_KEY_COUNT {
            true => Ok(None),
            false => Err(AppendError::TooManyIdempotencyKeys),
        }
    }

    pub fn record_key(
        &mut self,
        key: &IdempotencyKey,
        base_offset: i64,
        time_ms: i64,
        changes: &mut ChangeList,
    ) {
        let KeyTable { entries, expiry_order } = &mut self.0[usize::from(key.is_fork_work)];
        let get_rank = |digest: &KeyDigest| (entries[digest].time_ms, *digest);
        let rank = (time_ms, key.key_digest);
        let index = match expiry_order.back() {
            Some(last) if get_rank(last) > rank => {
                expiry_order.partition_point(|digest| get_rank(digest) < rank)
            }
            _ => expiry_order.len(),
        };
        expiry_order.insert(index, key.key_digest);
        let entry = KeyEntry { request_digest: key.request_digest, base_offset, time_ms };
        entries.insert(key.key_digest, entry);
        changes.set(&Key::Idempotency(key.is_fork_work, key.key_digest), &entry);
    }

    pub fn restore(mut entries: Vec<(bool, KeyDigest, KeyEntry)>) -> Self {
        entries.sort_unstable_by_key(|(_, digest, entry)| (entry.time_ms, *digest));
        let mut keys = Self::default();
        for (is_fork_work, digest, entry) in entries {
            let table = &mut keys.0[usize::from(is_fork_work)];
            table.entries.insert(digest, entry);
            table.expiry_order.push_back(digest);
        }
        keys
    }
}
