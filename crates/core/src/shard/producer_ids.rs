//! The layouts of a producer ID, from the highest bit.
//!
//! | Layout | Fields and their bits |
//! | --- | --- |
//! | Plain, as a shard allocates it | 0 (2), second (32), sequence (14), shard (16) |
//! | Tagged | 1 (2), second since [`FIRST_TAGGED_SECOND`] (30), sequence (7), shard (11), tag (14) |
//! | Overflow | 1 (3), that second (30), shard (6), sequence (9), 1 (1), sequence (1), tag (14) |
//!
//! An overflow ID follows the tagged IDs of its second. As a plain ID, it would be of a shard above 32,767.
//!
//! The tag is a part of the cluster's UID. Nothing else in a Produce request identifies the cluster
//! that its sender means.

use crate::ShardId;

const SHARD_BITS: u32 = 16;
const SEQUENCES_PER_SECOND: i64 = 1 << 14;

const TAGGED_FLAG: i64 = 1 << 62;
/// In January 2021.
const FIRST_TAGGED_SECOND: i64 = 3 << 29;
const TAGGED_SECOND_BITS: u32 = 30;
const TAGGED_SEQUENCE_BITS: u32 = 7;
const TAGGED_SHARD_BITS: u32 = 11;
const TAG_BITS: u32 = 14;

const OVERFLOW_FLAG: i64 = 1 << 61;
const OVERFLOW_SEQUENCE_BITS: u32 = 10;
const OVERFLOW_SHARD_BITS: u32 = 6;
const OVERFLOW_SHARD_FLAG: i64 = 1 << (SHARD_BITS - 1);

/// The times of a shard's commands can be this far out of order. If its counter is further ahead, the
/// clock was set back, and a refusal would last until it has caught up.
const MAX_LEAD_SECONDS: i64 = 2;

/// The IDs with a tag that the shard has for one second, or the plain ones if it has none.
fn count_ids_per_second(shard_id: ShardId) -> i64 {
    match i64::from(shard_id) {
        id if id < 1 << OVERFLOW_SHARD_BITS => {
            (1 << TAGGED_SEQUENCE_BITS) + (1 << OVERFLOW_SEQUENCE_BITS)
        }
        id if id < 1 << TAGGED_SHARD_BITS => 1 << TAGGED_SEQUENCE_BITS,
        _ => SEQUENCES_PER_SECOND - 1,
    }
}

fn convert_to_second(time_ms: i64) -> i64 {
    // A clock that is wrong by centuries must not exhaust the sequence.
    (time_ms / 1000).clamp(0, i64::from(u32::MAX))
}

/// Whether the current second has an ID left. Fork work can take only the first half of them.
///
/// After a forced recovery only the time keeps IDs from repeating, so a burst must take none of a later second.
pub(super) fn has_unused_id(
    next_sequence: i64,
    shard_id: ShardId,
    time_ms: i64,
    is_fork_work: bool,
) -> bool {
    let lead_seconds = next_sequence / SEQUENCES_PER_SECOND - convert_to_second(time_ms);
    let max_count = count_ids_per_second(shard_id) / if is_fork_work { 2 } else { 1 };
    next_sequence % SEQUENCES_PER_SECOND < max_count
        || !(0..=MAX_LEAD_SECONDS).contains(&lead_seconds)
}

/// Returns a plain ID, and advances the shard's `next_sequence`. With `needs_tag`, it continues in the
/// next second unless [`has_unused_id`].
pub(super) fn allocate_plain_id(
    next_sequence: &mut i64,
    shard_id: ShardId,
    time_ms: i64,
    needs_tag: bool,
) -> i64 {
    let mut sequence = (*next_sequence).max(convert_to_second(time_ms) * SEQUENCES_PER_SECOND);
    if needs_tag && sequence % SEQUENCES_PER_SECOND >= count_ids_per_second(shard_id) {
        sequence = (sequence / SEQUENCES_PER_SECOND + 1) * SEQUENCES_PER_SECOND;
    }
    *next_sequence = sequence + 1;
    sequence << SHARD_BITS | i64::from(shard_id)
}

fn get_tag(number: u64) -> i64 {
    (number % (1 << TAG_BITS)) as i64
}

/// Each field is a value and its number of bits. Returns `None` if a value does not fit.
fn pack_fields(fields: &[(i64, u32)]) -> Option<i64> {
    fields.iter().try_fold(0, |id, &(value, bit_count)| {
        (0..1 << bit_count).contains(&value).then_some(id << bit_count | value)
    })
}

/// Returns `plain_id` itself if its fields fit no layout with a tag. `allows_overflow` needs
/// [`crate::Feature::TaggedProducerIds`].
pub fn tag_producer_id(plain_id: i64, cluster_uid: u64, allows_overflow: bool) -> i64 {
    let (sequence, shard_id) = (plain_id >> SHARD_BITS, plain_id % (1 << SHARD_BITS));
    let second = (sequence / SEQUENCES_PER_SECOND - FIRST_TAGGED_SECOND, TAGGED_SECOND_BITS);
    let (sequence, tag) = (sequence % SEQUENCES_PER_SECOND, (get_tag(cluster_uid), TAG_BITS));
    let id = match sequence - (1 << TAGGED_SEQUENCE_BITS) {
        overflow @ 0.. if allows_overflow => pack_fields(&[
            (1, 1),
            second,
            (shard_id, OVERFLOW_SHARD_BITS),
            (overflow / 2, OVERFLOW_SEQUENCE_BITS - 1),
            (1, 1),
            (overflow % 2, 1),
            tag,
        ]),
        _ => pack_fields(&[
            (1, 1),
            second,
            (sequence, TAGGED_SEQUENCE_BITS),
            (shard_id, TAGGED_SHARD_BITS),
            tag,
        ]),
    };
    id.unwrap_or(plain_id)
}

pub(super) fn has_tag(producer_id: i64) -> bool {
    producer_id >= TAGGED_FLAG
        || (producer_id >= OVERFLOW_FLAG && producer_id & OVERFLOW_SHARD_FLAG != 0)
}

/// Whether the shard and the time fit the tagged layout.
pub(super) fn can_tag_ids(shard_id: ShardId, time_ms: i64) -> bool {
    has_tag(tag_producer_id(allocate_plain_id(&mut 0, shard_id, time_ms, false), 0, false))
}

/// Whether `producer_id` has the tag of another cluster. A `cluster_uid` of 0 is an unknown one.
pub fn is_foreign_producer_id(producer_id: i64, cluster_uid: u64) -> bool {
    has_tag(producer_id) && cluster_uid != 0 && get_tag(producer_id as u64) != get_tag(cluster_uid)
}

/// Whether two clusters would accept each other's producers.
pub fn have_same_producer_tag(cluster_uid: u64, other_uid: u64) -> bool {
    get_tag(cluster_uid) == get_tag(other_uid)
}

/// The start of the second in which `producer_id` was allocated.
pub fn get_allocation_time_ms(producer_id: i64) -> i64 {
    let second = if has_tag(producer_id) {
        // It follows the highest bit in both layouts.
        let shift = producer_id.ilog2() - TAGGED_SECOND_BITS;
        FIRST_TAGGED_SECOND + (producer_id >> shift) % (1 << TAGGED_SECOND_BITS)
    } else {
        (producer_id >> SHARD_BITS) / SEQUENCES_PER_SECOND
    };
    second * 1000
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    const TIME_MS: i64 = 1_800_000_000_000;

    fn allocate_until_refused(
        next_sequence: &mut i64,
        shard_id: ShardId,
        is_fork_work: bool,
    ) -> Vec<i64> {
        let mut ids = Vec::new();
        while has_unused_id(*next_sequence, shard_id, TIME_MS, is_fork_work) {
            let plain_id = allocate_plain_id(next_sequence, shard_id, TIME_MS, true);
            ids.push(tag_producer_id(plain_id, 1, true));
        }
        ids
    }

    #[test]
    fn burst_gets_tagged_ids_of_its_own_second_and_leaves_half_to_production() {
        let mut all_ids = BTreeSet::new();
        for (shard_id, half_count) in [(0, 576), (1, 576), (63, 576), (64, 64), (2047, 64)] {
            let mut next_sequence = 0;
            for is_fork_work in [true, false] {
                let ids = allocate_until_refused(&mut next_sequence, shard_id, is_fork_work);
                assert_eq!(ids.len(), half_count);
                for id in ids {
                    assert!(all_ids.insert(id));
                    assert!(is_foreign_producer_id(id, 2) && !is_foreign_producer_id(id, 1));
                    assert_eq!(get_allocation_time_ms(id), TIME_MS);
                }
            }
            assert!(has_unused_id(next_sequence, shard_id, TIME_MS + 1000, true));
            assert!(!has_unused_id(next_sequence, shard_id, TIME_MS - 1, false));
        }
    }

    /// An expected failure: see `docs/known-issues.md`.
    #[test]
    #[should_panic(expected = "a producer must wait")]
    fn burst_of_producers_waits_for_no_later_second() {
        let ids = allocate_until_refused(&mut 0, 0, false);
        assert!(ids.len() >= 2000, "a producer must wait after {} IDs", ids.len());
    }

    #[test]
    fn clock_that_was_set_back_stops_no_producer() {
        let (mut next_sequence, time_ms) = (0, TIME_MS - 3_600_000);
        let mut ids = BTreeSet::from_iter(allocate_until_refused(&mut next_sequence, 0, false));
        for _ in 0..3000 {
            assert!(has_unused_id(next_sequence, 0, time_ms, true));
            let id =
                tag_producer_id(allocate_plain_id(&mut next_sequence, 0, time_ms, true), 1, true);
            assert!(ids.insert(id) && is_foreign_producer_id(id, 2));
        }
    }

    #[test]
    fn ids_stay_unique_and_keep_their_time_whether_or_not_the_tag_fits() {
        let (own_uid, other_uid, mut ids) = (u64::MAX, u64::MAX - 1, BTreeSet::new());
        for shard_id in [0, 1, 2047, 2048, 32_767] {
            let mut next_sequence = 0;
            for (second, is_in_range) in [
                (5, false),
                (FIRST_TAGGED_SECOND, true),
                (1_800_000_000, true),
                (1_800_000_001, true),
                (FIRST_TAGGED_SECOND + (1 << 30), false),
            ] {
                for index in 0..300 {
                    let plain_id =
                        allocate_plain_id(&mut next_sequence, shard_id, second * 1000, false);
                    let id = tag_producer_id(plain_id, own_uid, false);
                    assert!(id >= 0 && ids.insert(id));
                    assert_eq!(get_allocation_time_ms(id), second * 1000);
                    assert!(!is_foreign_producer_id(id, own_uid) && !is_foreign_producer_id(id, 0));
                    let is_tagged = is_in_range && index < 128 && shard_id < 2048;
                    assert_eq!(is_foreign_producer_id(id, other_uid), is_tagged);
                }
            }
        }
    }
}
