//! Bounds what misses write to a full cache. If the readers' working set exceeds the cache, most of
//! those entries would be evicted unread. See `journal/decisions/cache-admission.md`.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use forklog_env::HashMap;

use super::entries::count_bytes;

/// Reads of this many bytes, hits or misses, allow the write of one.
const READ_BYTES_PER_WRITTEN_BYTE: u64 = 8;
/// A key in the table and in the queue, and the entry's allocations.
const BYPASSED_ENTRY_OVERHEAD_BYTES: usize = 192;

/// A token bucket whose burst is the cache's capacity, so a new working set that fits is written at once.
#[derive(Default)]
pub(super) struct WriteBudget {
    /// The reads that would refill the bucket.
    deficit_bytes: u64,
}

impl WriteBudget {
    pub fn record_read(&mut self, byte_count: usize) {
        self.deficit_bytes = self.deficit_bytes.saturating_sub(byte_count as u64);
    }

    pub fn try_spend(&mut self, byte_count: usize, capacity_bytes: u64) -> bool {
        let deficit_bytes = self.deficit_bytes + byte_count as u64 * READ_BYTES_PER_WRITTEN_BYTE;
        let is_allowed = deficit_bytes / READ_BYTES_PER_WRITTEN_BYTE <= capacity_bytes;
        if is_allowed {
            self.deficit_bytes = deficit_bytes;
        }
        is_allowed
    }
}

/// The latest missed entries that are not written. They serve the reader for which one was read ahead,
/// or that has read only its first blocks.
#[derive(Default)]
pub(super) struct BypassedEntries {
    by_key: HashMap<u64, Arc<[Bytes]>>,
    /// Oldest first.
    keys: VecDeque<u64>,
    pub byte_count: usize,
}

impl BypassedEntries {
    pub fn get_entry(&self, key: u64) -> Option<&Arc<[Bytes]>> {
        self.by_key.get(&key)
    }

    /// Keeps the new entry even if it alone exceeds `max_bytes`.
    pub fn insert_entry(&mut self, key: u64, pieces: Arc<[Bytes]>, max_bytes: usize) {
        if self.by_key.contains_key(&key) {
            return;
        }
        self.byte_count += count_bytes(&pieces) + BYPASSED_ENTRY_OVERHEAD_BYTES;
        while self.byte_count > max_bytes
            && let Some(oldest_key) = self.keys.pop_front()
        {
            let oldest = self.by_key.remove(&oldest_key).expect("a queued key has an entry");
            self.byte_count -= count_bytes(&oldest) + BYPASSED_ENTRY_OVERHEAD_BYTES;
        }
        self.by_key.insert(key, pieces);
        self.keys.push_back(key);
    }
}
