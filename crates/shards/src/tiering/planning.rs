//! Groups sealed chunks into objects. An object is the unit of deletion, so it holds chunks of one
//! log, or small ones of one topic, or small ones of forks.

use forklog_core::shard::Chunk;
use forklog_core::{LogId, TopicId};

/// From this size on, a log's chunks share no object with those of other logs.
pub(super) const MIN_UNPACKED_BYTES: u64 = 2 << 20;

pub(super) type PlannedObject = Vec<(LogId, Chunk)>;

pub(super) fn count_bytes(chunks: &[(LogId, Chunk)]) -> u64 {
    chunks.iter().map(|(_, chunk)| u64::from(chunk.byte_count)).sum()
}

/// Splits `chunks` into parts that have at least `target_bytes`, except for the last.
pub(super) fn split_chunks(
    chunks: &[(LogId, Chunk)],
    target_bytes: u64,
) -> impl Iterator<Item = &[(LogId, Chunk)]> {
    let mut byte_count = 0;
    chunks.split_inclusive(move |(_, chunk)| {
        byte_count += u64::from(chunk.byte_count);
        (byte_count >= target_bytes).then(|| byte_count = 0).is_some()
    })
}

/// Returns the objects that are full or have a chunk that `is_due`. `chunks` are sorted by log and
/// offset. `find_topic_id` returns the topic of a topic's log or of a base, and `None` for a fork.
pub(super) fn plan_objects(
    chunks: &[(LogId, Chunk)],
    target_bytes: u64,
    find_topic_id: impl Fn(TopicId) -> Option<TopicId>,
    is_due: impl Fn(&(LogId, Chunk)) -> bool,
) -> Vec<PlannedObject> {
    let (mut objects, mut packed) = (Vec::new(), Vec::new());
    for log_chunks in chunks.chunk_by(|first, next| first.0 == next.0) {
        for part in split_chunks(log_chunks, target_bytes) {
            match count_bytes(part) >= MIN_UNPACKED_BYTES.min(target_bytes) {
                true => objects.push(part.to_vec()),
                false => packed.extend_from_slice(part),
            }
        }
    }
    let get_topic_id = |entry: &(LogId, Chunk)| find_topic_id(entry.0.owner_id);
    packed.sort_by_key(get_topic_id);
    let groups = packed.chunk_by(|first, next| get_topic_id(first) == get_topic_id(next));
    objects.extend(groups.flat_map(|group| split_chunks(group, target_bytes)).map(<[_]>::to_vec));
    objects.retain(|object| count_bytes(object) >= target_bytes || object.iter().any(&is_due));
    objects
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each entry is an owner, a partition, a size in MiB or else 1 KiB, and an append time. Owners
    /// below 10 are topics. Returns the indexes of each object's entries.
    fn plan_entries(entries: &[(TopicId, u32, u32, i64)]) -> Vec<Vec<i64>> {
        let create_chunk =
            |(&(owner_id, partition, size_mb, time_ms), index): (&(_, _, u32, _), _)| {
                let chunk = Chunk {
                    base_offset: index,
                    end_offset: index + 1,
                    max_timestamp: 0,
                    max_append_time_ms: time_ms,
                    seal_index: 0,
                    ordinal: 0,
                    byte_count: (size_mb << 20).max(1024),
                    object: None,
                };
                (LogId { owner_id, partition }, chunk)
            };
        let chunks = Vec::from_iter(entries.iter().zip(0..).map(create_chunk));
        let is_due = |(_, chunk): &(LogId, Chunk)| chunk.max_append_time_ms == 0;
        let objects = plan_objects(&chunks, 16 << 20, |id| (id < 10).then_some(id), is_due);
        objects.iter().map(|object| object.iter().map(|(_, c)| c.base_offset).collect()).collect()
    }

    #[test]
    fn a_log_waits_for_a_full_object_until_it_is_due() {
        assert_eq!(plan_entries(&[(1, 0, 8, 1), (1, 0, 8, 1), (1, 0, 8, 1)]), [[0, 1]]);
        assert_eq!(plan_entries(&[(1, 0, 3, 0), (1, 0, 3, 1), (1, 1, 3, 1)]), [[0, 1]]);
    }

    #[test]
    fn a_pack_holds_one_topic_or_only_forks() {
        let entries =
            [(1, 0, 0, 0), (1, 1, 0, 1), (2, 0, 0, 0), (3, 0, 0, 1), (10, 0, 0, 0), (11, 0, 0, 1)];
        assert_eq!(plan_entries(&entries), [vec![4, 5], vec![0, 1], vec![2]]);
    }
}
