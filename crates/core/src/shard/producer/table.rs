//! The producers of one log, their checkpoint entries and their expiry.

use std::borrow::Cow;

use forklog_kafka::records::BatchHeader;
use smallvec::SmallVec;

use super::archive::{PRODUCERS_PER_PAGE, ProducerArchive};
use super::{
    BatchEvidence, EarlierBatch, Producer, RecentBatch, SessionId, WINDOW_SIZE, is_sequence_after,
};
use crate::LogId;
use crate::changes::ChangeList;
use crate::shard::checkpoint::Key;
use crate::shard::{AppendError, FirstSequence};

/// A log keeps this many trimmed producers, which take about 100 KB.
const MAX_TRIMMED_COUNT: usize = 1024;

#[derive(Clone, Copy)]
pub(in crate::shard) struct ProducedBatch<'a> {
    pub header: &'a BatchHeader,
    pub first_sequence: FirstSequence,
    pub evidence: Option<&'a BatchEvidence>,
    /// The command is `ProduceKeepingFirstRecord`.
    pub keeps_first_record: bool,
    /// See [`AppendItem::records_gap`](crate::shard::AppendItem::records_gap).
    pub records_gap: bool,
}

#[derive(Clone)]
pub(in crate::shard) struct ProducerTable {
    /// Sorted by ID.
    producers: Vec<Producer>,
    /// The IDs of `producers`. A search of those would miss the cache at each step.
    ids: SmallVec<[i64; 2]>,
    pub archive: ProducerArchive,
    dirty_ids: SmallVec<[i64; 2]>,
    /// The state of a producer with a higher ID cannot have expired.
    pub max_expired_id: i64,
    /// A lower bound on the last append times of the producers that are not trimmed. Each expiry
    /// makes it exact.
    pub min_append_time_ms: i64,
}

impl Default for ProducerTable {
    fn default() -> Self {
        Self::new(Vec::new(), -1)
    }
}

fn find_min_append_time_ms(producers: &[Producer]) -> i64 {
    let producers = producers.iter().filter(|producer| !producer.is_trimmed);
    producers.map(|producer| producer.last_append_time_ms).min().unwrap_or(i64::MAX)
}

impl Producer {
    fn write_entry(&self, log_id: LogId, changes: &mut ChangeList) {
        match self.to_sequence_only() {
            Some(value) => changes.set(&Key::SequenceOnlyProducer(log_id, self.id), &value),
            None => {
                // Without its last field, the value has the encoding of release 0.2.
                let mut value = changes.serialize(self);
                value.truncate(value.len() - usize::from(self.displaced_batches.is_none()));
                changes.set_encoded(&Key::Producer(log_id, self.id), Some(value));
            }
        }
    }

    fn mark_dirty(&mut self, dirty_ids: &mut SmallVec<[i64; 2]>) {
        if !std::mem::replace(&mut self.is_dirty, true) {
            dirty_ids.push(self.id);
        }
    }
}

impl ProducerTable {
    /// `producers` is sorted by ID.
    pub fn new(producers: Vec<Producer>, max_expired_id: i64) -> Self {
        let min_append_time_ms = find_min_append_time_ms(&producers);
        let ids = producers.iter().map(|producer| producer.id).collect();
        Self {
            producers,
            ids,
            archive: ProducerArchive::default(),
            dirty_ids: SmallVec::new(),
            max_expired_id,
            min_append_time_ms,
        }
    }

    pub fn as_slice(&self) -> &[Producer] {
        &self.producers
    }

    fn find_index(&self, id: i64) -> Result<usize, usize> {
        self.ids.binary_search(&id)
    }

    pub(super) fn find_unarchived(&self, id: i64) -> Option<&Producer> {
        self.producers.get(self.find_index(id).ok()?)
    }

    fn get_producer(&self, id: i64) -> Option<Cow<'_, Producer>> {
        match self.find_index(id) {
            Ok(index) => Some(Cow::Borrowed(&self.producers[index])),
            Err(_) => self.archive.find_producer(id).map(Cow::Owned),
        }
    }

    /// Like [`Self::find_index`], but first restores the producer if it is archived.
    fn find_or_restore(&mut self, id: i64) -> Result<usize, usize> {
        self.find_index(id).or_else(|index| {
            let mut producer = self.archive.find_producer(id).ok_or(index)?;
            producer.mark_dirty(&mut self.dirty_ids);
            self.min_append_time_ms = self.min_append_time_ms.min(producer.last_append_time_ms);
            self.ids.insert(index, id);
            self.producers.insert(index, producer);
            Ok(index)
        })
    }

    /// The producer's window at its own offsets, if `header` has a newer epoch.
    pub fn list_earlier_epoch_batches(
        &self,
        header: &BatchHeader,
        session_id: SessionId,
    ) -> Vec<EarlierBatch> {
        let is_earlier =
            |producer: &Cow<Producer>| producer.get_last_batch().epoch < header.producer_epoch;
        let Some(producer) = self.get_producer(header.producer_id).filter(is_earlier) else {
            return Vec::new();
        };
        let describe_batch = |batch: &RecentBatch| EarlierBatch {
            offsets: batch.base_offset..batch.base_offset + i64::from(batch.record_count),
            digest: batch.digest,
            may_be_unanswered: producer.may_be_unanswered(batch, session_id),
            timestamp_bounds: batch.timestamp_bounds,
            has_create_time_bounds: batch.log_append_time_ms.is_some(),
        };
        producer.batches[producer.get_window_start()..].iter().map(describe_batch).collect()
    }

    /// The stored batch of which `produced` is a retry.
    pub fn find_original(&self, produced: ProducedBatch) -> Option<RecentBatch> {
        let ProducedBatch { header, evidence, .. } = produced;
        let batch = RecentBatch::new(header, evidence, 0);
        let stored_digest = evidence.and_then(|evidence| evidence.stored_digest);
        let producer = self.get_producer(header.producer_id)?;
        producer
            .batches
            .iter()
            .map(|stored| RecentBatch { digest: stored.digest.or(stored_digest), ..*stored })
            .find(|stored| batch.is_retry_of(stored))
            .map(|original| original.verify_retry(&batch))
    }

    /// Whether `produced` is a retry of its producer's last stored batch.
    pub fn repeats_last_batch(&self, produced: ProducedBatch) -> bool {
        let producer = self.get_producer(produced.header.producer_id);
        self.find_original(produced).zip(producer).is_some_and(|(original, producer)| {
            original.base_offset == producer.get_last_batch().base_offset
        })
    }

    /// Whether the producer's batches here can have started at another sequence than 0.
    pub fn may_lack_first_batch(&self, id: i64) -> bool {
        self.get_producer(id).is_some_and(|producer| producer.may_lack_first_batch())
    }

    /// Whether the client may have missed the response to a batch that can be in flight together
    /// with `produced`, and precedes it.
    pub fn has_unanswered_predecessor(&self, produced: ProducedBatch) -> bool {
        let ProducedBatch { header, evidence, .. } = produced;
        let Some((producer, evidence)) = self.get_producer(header.producer_id).zip(evidence) else {
            return false;
        };
        let predecessors = producer.batches.iter().rev().filter(|stored| {
            stored.epoch == header.producer_epoch
                && is_sequence_after(header.base_sequence, stored.base_sequence)
        });
        predecessors
            .take(WINDOW_SIZE - 1)
            .any(|stored| producer.may_be_unanswered(stored, evidence.session_id))
    }

    /// Checks the batch of a producer that is not in the table.
    pub fn check_first_batch(&self, produced: ProducedBatch) -> Result<(), AppendError> {
        let ProducedBatch { header, first_sequence, evidence, .. } = produced;
        let accepts_any_sequence = match first_sequence {
            _ if evidence.is_some_and(|e| e.may_skip_sequences) && !header.is_transactional => true,
            _ if header.is_transactional && produced.records_gap => true,
            FirstSequence::Zero | FirstSequence::RetryOnly => false,
            FirstSequence::AnyIfExpired => header.producer_id <= self.max_expired_id,
            FirstSequence::Any => true,
        };
        if header.producer_id < 0 || header.base_sequence == 0 || accepts_any_sequence {
            return Ok(());
        }
        Err(AppendError::OutOfOrderSequence { expected_sequence: 0 })
    }

    /// Returns the original of a retry, or else records the batch at `base_offset`.
    pub fn accept_batch(
        &mut self,
        produced: ProducedBatch,
        base_offset: i64,
        append_time_ms: i64,
    ) -> Result<Option<RecentBatch>, AppendError> {
        let ProducedBatch { header, evidence, .. } = produced;
        let id = header.producer_id;
        if id < 0 {
            return Ok(None);
        }
        let mut batch = RecentBatch::new(header, evidence, base_offset);
        let may_rewind = produced.keeps_first_record && !header.is_transactional;
        let producer = match self.find_or_restore(id) {
            Ok(index) => {
                let producer = &mut self.producers[index];
                let original = match evidence {
                    _ if header.is_transactional => {
                        producer.check_transactional_batch(batch, produced.records_gap)?
                    }
                    Some(evidence) => {
                        // A retry and a refusal change the producer too.
                        producer.mark_dirty(&mut self.dirty_ids);
                        producer.check_batch(batch, evidence)?
                    }
                    None => producer.check_by_sequence(batch)?,
                };
                if let Some(original) = original {
                    if may_rewind {
                        producer.displace_rivals(&original, append_time_ms);
                    }
                    return Ok(Some(original));
                }
                if may_rewind {
                    producer.check_rewind(&batch, append_time_ms)?;
                }
                producer
            }
            Err(index) => {
                self.check_first_batch(produced)?;
                self.ids.insert(index, id);
                self.producers.insert_mut(index, Producer { id, ..Producer::default() })
            }
        };
        if produced.records_gap {
            batch.skipped_count = producer.count_skipped_sequences(&batch);
        }
        match evidence {
            Some(_) => {
                let first_record = producer.find_epoch_first_record(batch.epoch);
                producer.record_batch(batch, append_time_ms);
                if produced.keeps_first_record && first_record.is_some() {
                    producer.epoch_first_record = first_record;
                }
            }
            None => producer.record_by_sequence(batch),
        }
        producer.last_append_time_ms = append_time_ms;
        producer.mark_dirty(&mut self.dirty_ids);
        self.min_append_time_ms = self.min_append_time_ms.min(append_time_ms);
        Ok(None)
    }

    /// Writes the producers that changed since the last call.
    pub fn write_changes(&mut self, log_id: LogId, changes: &mut ChangeList) {
        for id in std::mem::take(&mut self.dirty_ids) {
            let Ok(index) = self.find_index(id) else { continue };
            let producer = &mut self.producers[index];
            producer.is_dirty = false;
            if std::mem::take(&mut producer.is_converted) {
                changes.remove(&Key::SequenceOnlyProducer(log_id, id));
            }
            producer.write_entry(log_id, changes);
        }
    }

    pub fn write_all(&self, log_id: LogId, changes: &mut ChangeList) {
        self.producers.iter().for_each(|producer| producer.write_entry(log_id, changes));
        self.archive.write_all(log_id, changes);
    }

    /// Takes up to `max_count` producers out of the table, by ascending ID.
    fn take_producers(
        &mut self,
        is_selected: impl FnMut(&mut Producer) -> bool,
        max_count: usize,
        (log_id, changes): (LogId, &mut ChangeList),
    ) -> Vec<Producer> {
        let taken = Vec::from_iter(self.producers.extract_if(.., is_selected).take(max_count));
        for producer in &taken {
            if producer.sequence_only_count.is_some() || producer.is_converted {
                changes.remove(&Key::SequenceOnlyProducer(log_id, producer.id));
            }
            if producer.sequence_only_count.is_none() {
                changes.remove(&Key::Producer(log_id, producer.id));
            }
        }
        self.producers.shrink_to(2 * self.producers.len());
        self.ids = self.producers.iter().map(|producer| producer.id).collect();
        self.min_append_time_ms = find_min_append_time_ms(&self.producers);
        taken
    }

    /// Removes up to `max_count` producers, and returns their number.
    fn remove_producers(
        &mut self,
        is_expired: impl FnMut(&mut Producer) -> bool,
        max_count: usize,
        checkpoint: (LogId, &mut ChangeList),
    ) -> usize {
        let removed = self.take_producers(is_expired, max_count, checkpoint);
        self.max_expired_id = self.max_expired_id.max(removed.last().map_or(-1, |last| last.id));
        removed.len()
    }

    /// Removes up to `max_count` archived pages from before `before_ms`, except those of the last
    /// `kept_count` producers. Returns their number.
    fn expire_pages(
        &mut self,
        (before_ms, kept_count): (i64, usize),
        max_count: usize,
        (log_id, changes): (LogId, &mut ChangeList),
    ) -> usize {
        for count in 0..max_count {
            if self.archive.get_expirable_time_ms(kept_count).is_none_or(|time| time >= before_ms) {
                return count;
            }
            self.max_expired_id =
                self.max_expired_id.max(self.archive.remove_page((log_id, changes)));
        }
        max_count
    }

    /// Can be true of a producer that has appended since the last [`Self::trim_history`].
    pub fn has_history_before(&self, time_ms: i64) -> bool {
        let archived_time_ms = self.archive.get_expirable_time_ms(MAX_TRIMMED_COUNT);
        self.min_append_time_ms.min(archived_time_ms.unwrap_or(i64::MAX)) < time_ms
    }

    /// Whether a whole page of producers can be archived, so that `kept_count` remain.
    pub fn has_archivable_page(&self, kept_count: usize, before_ms: i64) -> bool {
        let mut idle = self.producers.iter().filter(|producer| producer.can_be_archived(before_ms));
        self.producers.len() >= kept_count + PRODUCERS_PER_PAGE
            && idle.nth(PRODUCERS_PER_PAGE - 1).is_some()
    }

    /// Archives up to `max_count` of the least recently used producers, in whole pages, so that
    /// `kept_count` remain. Returns whether more can be archived.
    pub fn archive_producers(
        &mut self,
        (kept_count, max_count): (usize, usize),
        before_ms: i64,
        (log_id, changes): (LogId, &mut ChangeList),
    ) -> bool {
        let get_rank = |producer: &Producer| (producer.last_append_time_ms, producer.id);
        let idle = self.producers.iter().filter(|producer| producer.can_be_archived(before_ms));
        let mut ranks = Vec::from_iter(idle.map(get_rank));
        let idle_count = ranks.len().min(self.producers.len().saturating_sub(kept_count));
        let count = idle_count.min(max_count) / PRODUCERS_PER_PAGE * PRODUCERS_PER_PAGE;
        let Some(last_index) = count.checked_sub(1) else { return false };
        let max_rank = *ranks.select_nth_unstable(last_index).1;
        let is_selected = |producer: &mut Producer| {
            get_rank(producer) <= max_rank && producer.can_be_archived(before_ms)
        };
        let producers = self.take_producers(is_selected, count, (log_id, changes));
        for page in producers.chunks(PRODUCERS_PER_PAGE) {
            self.archive.add_page(page, (log_id, changes));
        }
        idle_count >= count + PRODUCERS_PER_PAGE
    }

    /// Removes up to `max_count` producers whose last append was before `before_ms`, and returns
    /// their number.
    pub fn expire_producers(
        &mut self,
        before_ms: i64,
        max_count: usize,
        checkpoint: (LogId, &mut ChangeList),
    ) -> usize {
        // The pages go first, since the collector looks only for unarchived producers.
        let page_count = self.expire_pages((before_ms, 0), max_count, (checkpoint.0, checkpoint.1));
        if page_count == max_count {
            return page_count;
        }
        let is_expired = |producer: &mut Producer| producer.last_append_time_ms < before_ms;
        page_count + self.remove_producers(is_expired, max_count - page_count, checkpoint)
    }

    /// Trims the producers whose last append was before `before_ms`, and removes the oldest
    /// trimmed ones above their limit. Returns how many it has trimmed, at most `max_count`.
    pub fn trim_history(
        &mut self,
        before_ms: i64,
        max_count: usize,
        checkpoint: (LogId, &mut ChangeList),
    ) -> usize {
        self.expire_pages((before_ms, MAX_TRIMMED_COUNT), max_count, (checkpoint.0, checkpoint.1));
        if self.min_append_time_ms >= before_ms || max_count == 0 {
            return 0;
        }
        let is_idle = |producer: &&mut Producer| {
            !producer.is_trimmed && producer.last_append_time_ms < before_ms
        };
        let mut trimmed_count = 0;
        for producer in self.producers.iter_mut().filter(is_idle).take(max_count) {
            producer.convert_from_sequence_only();
            producer.forget_batches(0..producer.batches.len() - 1);
            producer.batches.shrink_to_fit();
            (producer.refused_batch, producer.is_trimmed) = (None, true);
            producer.displaced_batches = None;
            producer.mark_dirty(&mut self.dirty_ids);
            trimmed_count += 1;
        }
        let get_rank = |producer: &Producer| {
            producer.is_trimmed.then_some((producer.last_append_time_ms, producer.id))
        };
        let mut ranks: Vec<_> = self.producers.iter().filter_map(get_rank).collect();
        let excess_count = ranks.len().checked_sub(MAX_TRIMMED_COUNT);
        let min_rank = excess_count.map(|count| *ranks.select_nth_unstable(count).1);
        // Each producer that was trimmed displaces at most one.
        let is_displaced =
            |producer: &mut Producer| producer.is_trimmed && get_rank(producer) < min_rank;
        self.remove_producers(is_displaced, trimmed_count, checkpoint);
        trimmed_count
    }
}
