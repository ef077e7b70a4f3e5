//! One log: its offsets, a summary of its sealed batches, its unsealed batches and its producers.

use std::borrow::Cow;
use std::num::NonZeroI64;
use std::ops::Range;

use forklog_api::LinkPosition;
use forklog_encoding::{deserialize_trailing, wire_format};
use forklog_kafka::records::StoredBatch;
use serde::Deserializer;
use smallvec::SmallVec;

use super::cache::OpenChunk;
use super::chunks::{Chunk, ChunkList};
use super::postdated::PostdatedOffsets;
use super::producer::{ProducedBatch, Producer, ProducerTable};
use super::{AppendResult, Appended};
use crate::fork::is_postdated;

/// These bound the time that a read takes to unpack a log.
const MAX_PACKED_CHUNK_COUNT: usize = 8;
const MAX_PACKED_PRODUCER_COUNT: usize = 4;

#[derive(Clone, Default)]
pub(super) struct LogState {
    pub chunks: ChunkList,
    /// The batches after the last seal, up to the log's end.
    pub open_chunk: OpenChunk,
    pub producers: ProducerTable,
    /// No record below the log's start was appended later. 0 if that is unknown.
    pub max_trimmed_time_ms: i64,
    /// Present in a log that a link has written. Such a log is never packed.
    pub link_position: Option<Box<LinkPosition>>,
    /// The log has changes that no checkpoint has.
    pub is_dirty: bool,
}

/// Most tails have one chunk and one producer and are never written again. Packed, they take
/// about 95 bytes.
enum StoredState {
    Packed(Box<[u8]>),
    Unpacked(Box<LogState>),
}

/// The chunks, the producers, the highest expired producer ID, and `max_trimmed_time_ms`.
type PackedFields = (SmallVec<[Chunk; MAX_PACKED_CHUNK_COUNT]>, Vec<Producer>, i64, i64);

/// The checkpoint value of a log. Its chunks and producers have their own keys.
#[wire_format]
pub(super) struct LogHeader {
    #[tag(40)]
    link_position: Option<Box<LinkPosition>>,
    start_offset: i64,
    base_offset: i64,
    end_offset: i64,
    max_expired_producer_id: i64,
    /// Releases before 0.3 ignore this field and the next, and do not write them.
    #[serde(deserialize_with = "decode_postdated_offsets")]
    postdated_offsets: Option<Box<PostdatedOffsets>>,
    #[serde(deserialize_with = "decode_trimmed_time")]
    max_trimmed_time_ms: i64,
}

fn decode_trimmed_time<'de, D: Deserializer<'de>>(deserializer: D) -> Result<i64, D::Error> {
    Ok(deserialize_trailing(deserializer)?.unwrap_or(0))
}

/// Without the field, any record can be postdated.
fn decode_postdated_offsets<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<Box<PostdatedOffsets>>, D::Error> {
    Ok(deserialize_trailing(deserializer)?.unwrap_or_else(|| Some(Box::default())))
}

pub struct Log {
    /// The first readable offset. For a tail, that of the fork's prefix.
    pub(super) start_offset: i64,
    /// The first offset that this log itself was given.
    pub(super) base_offset: i64,
    pub(super) end_offset: i64,
    postdated_offsets: Option<Box<PostdatedOffsets>>,
    state: StoredState,
}

impl LogState {
    fn new(
        chunks: impl IntoIterator<Item = Chunk>,
        producers: Vec<Producer>,
        max_expired_producer_id: i64,
    ) -> Self {
        let producers = ProducerTable::new(producers, max_expired_producer_id);
        Self { chunks: chunks.into_iter().collect(), producers, ..Self::default() }
    }
}

impl Log {
    pub(super) fn new(inherited: Range<i64>) -> Self {
        let Range { start: start_offset, end: base_offset } = inherited;
        let state = StoredState::Unpacked(Box::default());
        Self { start_offset, base_offset, end_offset: base_offset, postdated_offsets: None, state }
    }

    pub(super) fn restore(
        header: LogHeader,
        mut chunks: Vec<Chunk>,
        mut producers: Vec<Producer>,
    ) -> Self {
        // Checkpoint keys hold varints, whose byte order is not their numeric order.
        chunks.sort_unstable_by_key(|chunk| chunk.base_offset);
        producers.sort_unstable_by_key(|producer| producer.id);
        let LogHeader {
            link_position,
            start_offset,
            base_offset,
            end_offset,
            max_expired_producer_id,
            mut postdated_offsets,
            max_trimmed_time_ms,
        } = header;
        if let Some(unknown) = postdated_offsets.as_mut().filter(|offsets| offsets.is_empty()) {
            unknown.add_range(base_offset..end_offset);
        }
        let state = LogState::new(chunks, producers, max_expired_producer_id);
        let state = LogState { max_trimmed_time_ms, link_position, ..state };
        let state = StoredState::Unpacked(Box::new(state));
        let mut log = Self { start_offset, base_offset, end_offset, postdated_offsets, state };
        log.pack_if_small();
        log
    }

    pub(super) fn get_header(&self) -> LogHeader {
        let Self { start_offset, base_offset, end_offset, .. } = *self;
        let state = self.get_state();
        let max_expired_producer_id = state.producers.max_expired_id;
        let postdated_offsets = self.postdated_offsets.clone();
        LogHeader {
            link_position: state.link_position.clone(),
            start_offset,
            base_offset,
            end_offset,
            max_expired_producer_id,
            postdated_offsets,
            max_trimmed_time_ms: state.max_trimmed_time_ms,
        }
    }

    /// Call it before the chunks below `start_offset` are deleted.
    pub(super) fn advance_start(&mut self, start_offset: i64) {
        if start_offset <= self.start_offset {
            return;
        }
        self.start_offset = start_offset;
        let state = self.get_state_mut();
        let batches = &state.open_chunk.batches;
        let trimmed_count = batches.partition_point(|c| c.batch.base_offset < start_offset);
        let open_time_ms = batches[..trimmed_count].last().map(|cached| cached.append_time_ms);
        let sealed_time_ms = || Some(state.chunks.find_chunk(start_offset - 1)?.max_append_time_ms);
        state.max_trimmed_time_ms = open_time_ms.or_else(sealed_time_ms).unwrap_or(0);
    }

    /// No record below the log's start was appended later. Returns `None` if that is unknown.
    pub fn get_max_trimmed_time_ms(&self) -> Option<i64> {
        Some(self.get_state().max_trimmed_time_ms).filter(|time_ms| *time_ms > 0)
    }

    /// Whether all records below `offset` are trimmed, and were appended before `time_ms`.
    pub fn has_trimmed_only_before(&self, offset: i64, time_ms: i64) -> bool {
        offset <= self.start_offset && (1..time_ms).contains(&self.get_state().max_trimmed_time_ms)
    }

    pub(super) fn may_have_postdated_records(&self, offsets: &Range<i64>) -> bool {
        self.postdated_offsets.as_ref().is_some_and(|postdated| postdated.has_overlap(offsets))
    }

    pub fn get_start_offset(&self) -> i64 {
        self.start_offset
    }

    pub fn get_end_offset(&self) -> i64 {
        self.end_offset
    }

    /// The resolved prefix with which a tail was created.
    pub fn get_inherited_offsets(&self) -> Range<i64> {
        self.start_offset..self.base_offset
    }

    pub(super) fn get_state(&self) -> Cow<'_, LogState> {
        match &self.state {
            StoredState::Unpacked(state) => Cow::Borrowed(state),
            StoredState::Packed(bytes) => {
                let (chunks, producers, max_expired_id, max_trimmed_time_ms): PackedFields =
                    forklog_encoding::decode(bytes).expect("`pack_if_small` wrote these fields");
                let state = LogState::new(chunks, producers, max_expired_id);
                Cow::Owned(LogState { max_trimmed_time_ms, ..state })
            }
        }
    }

    pub(super) fn get_unpacked_state(&self) -> Option<&LogState> {
        match &self.state {
            StoredState::Unpacked(state) => Some(state),
            StoredState::Packed(_) => None,
        }
    }

    pub(super) fn get_state_mut(&mut self) -> &mut LogState {
        if let Cow::Owned(state) = self.get_state() {
            self.state = StoredState::Unpacked(Box::new(state));
        }
        match &mut self.state {
            StoredState::Unpacked(state) => state,
            StoredState::Packed(_) => unreachable!("the state was just unpacked"),
        }
    }

    pub(super) fn pack_if_small(&mut self) {
        let StoredState::Unpacked(state) = &self.state else { return };
        let producers = state.producers.as_slice();
        if state.is_dirty
            || state.link_position.is_some()
            || !state.producers.archive.is_empty()
            || producers.len() > MAX_PACKED_PRODUCER_COUNT
            || state.chunks.iter().nth(MAX_PACKED_CHUNK_COUNT).is_some()
        {
            return;
        }
        let chunks: SmallVec<[_; MAX_PACKED_CHUNK_COUNT]> = state.chunks.iter().collect();
        let fields = (chunks, producers, state.producers.max_expired_id, state.max_trimmed_time_ms);
        let mut buffer = [0; 2048];
        let Ok(bytes) = postcard::to_slice(&fields, &mut buffer) else { return };
        drop(fields);
        self.state = StoredState::Packed(Box::from(&*bytes));
    }

    pub(super) fn append(
        &mut self,
        batch: StoredBatch,
        produced: ProducedBatch,
        append_time_ms: i64,
    ) -> AppendResult {
        let (base_offset, start_offset) = (self.end_offset, self.start_offset);
        let state = self.get_state_mut();
        let original = state.producers.accept_batch(produced, base_offset, append_time_ms)?;
        let may_follow_gap = state.producers.may_lack_first_batch(produced.header.producer_id);
        let log_append_time_ms = batch.get_log_append_time().and_then(|time_ms| {
            let original_ms = original.and_then(|original| original.get_log_append_time_ms());
            NonZeroI64::new(original_ms.unwrap_or(time_ms))
        });
        let appended = Appended {
            log_append_time_ms,
            base_offset,
            start_offset,
            may_follow_gap,
            may_follow_unanswered_batch: state.producers.has_unanswered_predecessor(produced),
            ..Appended::default()
        };
        if let Some(original) = original {
            assert!(original.base_offset < base_offset, "a retry is of a stored batch");
            let (base_offset, is_unverified) = (original.base_offset, original.digest.is_none());
            return Ok(Appended { base_offset, is_retry: true, is_unverified, ..appended });
        }
        self.push_batch(batch, append_time_ms);
        Ok(appended)
    }

    /// Gives `batch` the next offsets.
    #[inline]
    pub(super) fn push_batch(&mut self, mut batch: StoredBatch, append_time_ms: i64) {
        let (base_offset, state) = (self.end_offset, self.get_state_mut());
        if !state.open_chunk.batches.is_empty() {
            assert_eq!(state.open_chunk.end_offset, base_offset, "a log's batches are contiguous");
        }
        batch.base_offset = base_offset;
        let has_postdated_record = is_postdated(batch.get_max_timestamp(), append_time_ms);
        let end_offset = batch.get_end_offset();
        state.open_chunk.push(batch, append_time_ms);
        self.end_offset = end_offset;
        if has_postdated_record {
            self.postdated_offsets.get_or_insert_default().add_range(base_offset..self.end_offset);
        }
    }
}
