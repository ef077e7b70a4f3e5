//! The memory for idempotency keys beyond the fixed capacity of each shard's tables. All shards of a
//! node share it, so one busy shard can use all of it. See `journal/decisions/idempotency-keys.md`.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

/// An entry in each of two B-trees.
const KEY_BYTES: u64 = 160;
/// An owner may hold twice the free slots. So with the budget in use, each still gets 256 keys, until
/// those take another half of the budget.
const RESERVED_SLOT_COUNT: u64 = 128;

pub struct KeyOverflow {
    /// For each traffic class.
    capacity: u64,
    /// Indexed by traffic class.
    key_counts: [AtomicU64; 2],
}

impl KeyOverflow {
    pub(crate) fn new(budget_bytes: u64) -> Self {
        Self { capacity: budget_bytes / KEY_BYTES, key_counts: Default::default() }
    }

    pub fn record_key_counts(&self, key_counts: [usize; 2]) {
        for (stored_count, count) in self.key_counts.iter().zip(key_counts) {
            stored_count.store(count as u64, Relaxed);
        }
    }

    /// By traffic class.
    pub fn count_free_slots(&self) -> [u32; 2] {
        self.key_counts.each_ref().map(|count| match count.load(Relaxed) {
            count if count >= self.capacity * 3 / 2 => 0,
            count => {
                self.capacity.saturating_sub(count).clamp(RESERVED_SLOT_COUNT, u32::MAX.into())
                    as u32
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn full_budget_keeps_slots_for_small_owners_and_for_the_other_class() {
        let overflow = KeyOverflow::new(10_000 * KEY_BYTES);
        for (key_count, expected) in [(4000, 6000), (10_000, 128), (14_999, 128), (15_000, 0)] {
            overflow.record_key_counts([0, key_count]);
            assert_eq!(overflow.count_free_slots(), [10_000, expected]);
        }
    }
}
