//! Merges the small appends of one round into one entry, so that Raft, the WAL and the links handle
//! them once. See `journal/decisions/merged-entries.md`.

use std::ops::Range;

use bytes::Bytes;
use smallvec::SmallVec;

use super::command::{decode_entry, encode_with_batches};
use super::{ShardCommand, ShardOutput};

/// Bounds the memory that one cached batch keeps alive. It is jemalloc's largest small size class.
const MAX_MERGED_ENTRY_BYTES: usize = 14 << 10;

/// Returns one entry with the items of the leading `entries`, and the item count of each of those.
/// Returns `None` unless at least two can be merged.
pub fn merge_append_entries<'a>(
    entries: impl Iterator<Item = &'a Bytes> + Clone,
) -> Option<(Bytes, Vec<usize>)> {
    let sizes = entries.clone().scan(0, |total_size, entry| {
        *total_size += entry.len();
        Some(*total_size)
    });
    let max_count = sizes.take_while(|&size| size <= MAX_MERGED_ENTRY_BYTES).count();
    if max_count < 2 {
        return None;
    }
    let mut item_counts = Vec::with_capacity(max_count);
    let mut batches = Vec::with_capacity(max_count);
    let (mut items, mut evidence) =
        (SmallVec::with_capacity(max_count), SmallVec::with_capacity(max_count));
    let mut append_time_ms = i64::MIN;
    for entry in entries.take(max_count) {
        let Ok((
            None,
            ShardCommand::ProduceKeepingFirstRecord {
                append_time_ms: entry_time_ms,
                items: entry_items,
                evidence: mut entry_evidence,
            },
            entry_batches,
        )) = decode_entry(entry)
        else {
            break;
        };
        append_time_ms = append_time_ms.max(entry_time_ms);
        item_counts.push(entry_items.len());
        entry_evidence.resize(entry_items.len(), None);
        items.extend(entry_items);
        evidence.extend(entry_evidence);
        batches.push(entry_batches);
    }
    let command = ShardCommand::ProduceKeepingFirstRecord { append_time_ms, items, evidence };
    (item_counts.len() >= 2).then(|| (encode_with_batches(&command, &batches), item_counts))
}

impl ShardOutput {
    /// The results of the items at `indexes` of an entry from [`merge_append_entries`].
    pub fn select_results(&self, indexes: Range<usize>) -> Self {
        match self {
            Self::Appended(results) => Self::Appended(SmallVec::from_slice(&results[indexes])),
            output => unreachable!("an append returned {output:?}"),
        }
    }
}
