//! The uploaded chunks that this replica's segments may still hold. It is neither replicated nor
//! stored: a restored replica starts with all resident uploaded chunks, and evicts them again.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};

use super::{Chunk, Log, Shard};
use crate::{LogId, TopicId};

/// Bounds the time that one call takes.
const COPIES_PER_PAGE: usize = 512;

/// A seal index and an ordinal.
type SegmentPosition = (u64, u32);

#[derive(Default)]
pub(super) struct LocalCopies {
    chunks: BTreeMap<SegmentPosition, (LogId, Chunk)>,
    /// By log and base offset.
    positions: BTreeMap<(LogId, i64), SegmentPosition>,
    byte_count: u64,
}

impl LocalCopies {
    pub fn insert_copy(&mut self, log_id: LogId, chunk: Chunk) {
        self.chunks.insert((chunk.seal_index, chunk.ordinal), (log_id, chunk));
        self.positions.insert((log_id, chunk.base_offset), (chunk.seal_index, chunk.ordinal));
        self.byte_count += u64::from(chunk.byte_count);
    }

    pub fn update_copy(&mut self, chunk: Chunk) {
        self.chunks.entry((chunk.seal_index, chunk.ordinal)).and_modify(|copy| copy.1 = chunk);
    }

    /// Returns whether there was one.
    fn remove_copy(&mut self, position: SegmentPosition) -> bool {
        let Some((log_id, chunk)) = self.chunks.remove(&position) else { return false };
        self.positions.remove(&(log_id, chunk.base_offset));
        self.byte_count -= u64::from(chunk.byte_count);
        true
    }

    pub fn count_copies(&self) -> usize {
        self.chunks.len()
    }

    fn iter_ordinals(&self, seal_index: u64) -> impl Iterator<Item = u32> {
        self.chunks.range((seal_index, 0)..=(seal_index, u32::MAX)).map(|(position, _)| position.1)
    }
}

impl Shard {
    pub fn get_local_copy_bytes(&self) -> u64 {
        self.local_copies.byte_count
    }

    /// Oldest first.
    pub fn iter_local_copies(&self) -> impl Iterator<Item = (LogId, Chunk)> {
        self.local_copies.chunks.values().copied()
    }

    /// Iterates over the copies that follow `previous`, or over all without it.
    pub fn iter_local_copies_after(
        &self,
        previous: Option<Chunk>,
    ) -> impl Iterator<Item = (LogId, Chunk)> {
        let first = previous.map_or((0, 0), |chunk| (chunk.seal_index, chunk.ordinal + 1));
        self.local_copies.chunks.range(first..).map(|(_, copy)| *copy)
    }

    /// Lists at most `max_count` copies that are below their log's start, or were appended before
    /// the cutoff of their topic or fork.
    pub fn list_expired_copies(
        &self,
        get_cutoff_ms: impl Fn(TopicId) -> i64,
        max_count: usize,
    ) -> Vec<(LogId, Chunk)> {
        let LocalCopies { chunks, positions, .. } = &self.local_copies;
        let (mut expired, mut remaining) = (Vec::new(), positions.range(..));
        while expired.len() < max_count
            && let Some((_, position)) = remaining.next()
        {
            let (log_id, chunk) = chunks[position];
            if chunk.max_append_time_ms < get_cutoff_ms(log_id.owner_id)
                || self.get_log(log_id).is_none_or(|log| chunk.end_offset <= log.start_offset)
            {
                expired.push((log_id, chunk));
            } else {
                remaining = positions.range((log_id, i64::MAX)..);
            }
        }
        expired
    }

    pub fn has_local_copy(&self, chunk: &Chunk) -> bool {
        self.local_copies.chunks.contains_key(&(chunk.seal_index, chunk.ordinal))
    }

    /// See [`Self::pop_shrunk_segment`].
    pub fn evict_local_copy(&mut self, chunk: &Chunk) {
        if self.local_copies.remove_copy((chunk.seal_index, chunk.ordinal)) {
            self.shrunk_segments.insert(chunk.seal_index);
        }
    }

    /// Forgets the copies in a segment whose file is missing or unreadable.
    pub fn forget_local_copies(&mut self, seal_index: u64) {
        for ordinal in Vec::from_iter(self.local_copies.iter_ordinals(seal_index)) {
            self.local_copies.remove_copy((seal_index, ordinal));
        }
    }

    /// Forgets the copies in some of the segments `seal_indexes` that are not `stored`. Returns the
    /// seal index at which to go on.
    pub fn forget_absent_copies(
        &mut self,
        seal_indexes: RangeInclusive<u64>,
        stored: &BTreeSet<u64>,
    ) -> Option<u64> {
        let positions = (*seal_indexes.start(), 0)..=(*seal_indexes.end(), u32::MAX);
        let mut indexes = self.local_copies.chunks.range(positions).map(|(position, _)| position.0);
        let page = BTreeSet::from_iter(indexes.by_ref().take(COPIES_PER_PAGE));
        let next_index = indexes.find(|index| !page.contains(index));
        page.difference(stored).for_each(|&index| self.forget_local_copies(index));
        next_index
    }

    /// The seal index and ordinal of each live chunk and local copy that begins within `offsets`.
    pub fn list_kept_positions(&self, log_id: LogId, offsets: &Range<i64>) -> Vec<SegmentPosition> {
        let keys = (log_id, offsets.start)..(log_id, offsets.end);
        let mut positions =
            Vec::from_iter(self.local_copies.positions.range(keys).map(|(_, position)| *position));
        if let Some(state) = self.get_log(log_id).map(Log::get_state) {
            let chunks = state.chunks.iter_from(offsets.start);
            let chunks = chunks.take_while(|chunk| chunk.base_offset < offsets.end);
            let live = chunks.filter(|chunk| chunk.object.is_none());
            positions.extend(live.map(|chunk| (chunk.seal_index, chunk.ordinal)));
        }
        positions
    }

    /// The sorted ordinals of a segment's live chunks and local copies.
    pub fn list_kept_ordinals(&self, seal_index: u64) -> Vec<u32> {
        let mut ordinals = Vec::from_iter(self.local_copies.iter_ordinals(seal_index));
        ordinals.extend(self.get_live_ordinals(seal_index));
        ordinals.sort_unstable();
        ordinals
    }
}
