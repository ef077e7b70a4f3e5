//! The layouts of a producer ID, from the highest bit.
//!
//! | Layout | Fields and their bits |
//! | --- | --- |
//! | Plain, as a shard allocates it | 0 (2), second (32), sequence (14), shard (16) |
//! | Tagged | 1 (2), second since [`FIRST_TAGGED_SECOND`] (30), sequence (7), shard (11), tag (14) |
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

/// Returns a plain ID, and advances the shard's `next_sequence`. With `needs_tag`, it continues in the
/// next second once the tagged layout has no sequence left.
pub(super) fn allocate_plain_id(
    next_sequence: &mut i64,
    shard_id: ShardId,
    time_ms: i64,
    needs_tag: bool,
) -> i64 {
    // A clock that is wrong by centuries must not exhaust the sequence.
    let seconds = (time_ms / 1000).clamp(0, i64::from(u32::MAX));
    let mut sequence = (*next_sequence).max(seconds * SEQUENCES_PER_SECOND);
    if needs_tag && sequence % SEQUENCES_PER_SECOND >= 1 << TAGGED_SEQUENCE_BITS {
        sequence = (sequence / SEQUENCES_PER_SECOND + 1) * SEQUENCES_PER_SECOND;
    }
    *next_sequence = sequence + 1;
    sequence << SHARD_BITS | i64::from(shard_id)
}

fn get_tag(number: u64) -> i64 {
    (number % (1 << TAG_BITS)) as i64
}

/// Returns `plain_id` itself if one of its fields does not fit the tagged layout.
pub fn tag_producer_id(plain_id: i64, cluster_uid: u64) -> i64 {
    let sequence = plain_id >> SHARD_BITS;
    let fields = [
        (sequence / SEQUENCES_PER_SECOND - FIRST_TAGGED_SECOND, TAGGED_SECOND_BITS),
        (sequence % SEQUENCES_PER_SECOND, TAGGED_SEQUENCE_BITS),
        (plain_id % (1 << SHARD_BITS), TAGGED_SHARD_BITS),
        (get_tag(cluster_uid), TAG_BITS),
    ];
    let append_field = |id: i64, (value, bit_count): (i64, u32)| {
        (0..1 << bit_count).contains(&value).then_some(id << bit_count | value)
    };
    fields.into_iter().try_fold(0, append_field).map_or(plain_id, |id| TAGGED_FLAG | id)
}

pub(super) fn has_tag(producer_id: i64) -> bool {
    producer_id >= TAGGED_FLAG
}

/// Whether the shard and the time fit the tagged layout.
pub(super) fn can_tag_ids(shard_id: ShardId, time_ms: i64) -> bool {
    has_tag(tag_producer_id(allocate_plain_id(&mut 0, shard_id, time_ms, false), 0))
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
        let shift = TAGGED_SEQUENCE_BITS + TAGGED_SHARD_BITS + TAG_BITS;
        FIRST_TAGGED_SECOND + ((producer_id - TAGGED_FLAG) >> shift)
    } else {
        (producer_id >> SHARD_BITS) / SEQUENCES_PER_SECOND
    };
    second * 1000
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn burst_continues_with_the_tagged_ids_of_later_seconds() {
        let (mut next_sequence, time_ms) = (0, 1_800_000_000_000);
        let allocate_id =
            |_| tag_producer_id(allocate_plain_id(&mut next_sequence, 0, time_ms, true), 1);
        let ids = Vec::from_iter((0..300).map(allocate_id));
        assert!(ids.is_sorted_by(|earlier, later| earlier < later));
        assert!(ids.iter().all(|&id| is_foreign_producer_id(id, 2)));
    }

    #[test]
    fn ids_stay_unique_and_keep_their_time_whether_or_not_the_tag_fits() {
        let (own_uid, other_uid, mut ids) = (u64::MAX, u64::MAX - 1, BTreeSet::new());
        for shard_id in [0, 1, 2047, 2048, 65_534] {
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
                    let id = tag_producer_id(plain_id, own_uid);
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
