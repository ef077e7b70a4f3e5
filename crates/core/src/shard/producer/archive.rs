//! The idle producers of a log that has very many, in about 8 bytes each and 10 for each batch.
//!
//! An archived batch keeps its sequence, its offset and the digest that identifies its retry. The leader
//! compares any other batch of that sequence with the stored one. See `journal/decisions/producer-archive.md`.

use std::collections::BTreeMap;
use std::num::{NonZeroI64, NonZeroU64};
use std::ops::RangeInclusive;

use forklog_encoding::wire_format;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{Producer, RecentBatch, SessionId, WINDOW_SIZE, add_sequences};
use crate::LogId;
use crate::changes::ChangeList;
use crate::shard::checkpoint::Key;

/// A lookup decodes a whole page.
pub const PRODUCERS_PER_PAGE: usize = 128;
/// A producer that has returned from the archive must be idle for this much longer. Each return leaves
/// a useless entry there, so a slow producer would otherwise add one with each batch.
const RETURNED_IDLE_TIME_MS: i64 = 3_600_000;

/// Its batches have consecutive sequences. IDs and offsets are relative to the previous ones.
#[derive(Serialize, Deserialize)]
struct ArchivedProducer {
    id_delta: u64,
    epoch: i16,
    base_sequence: i32,
    epoch_first_record: Option<[u8; 4]>,
    /// (record count, base offset delta, digest of the records or zeros)
    batches: SmallVec<[(i32, i64, [u8; 8]); WINDOW_SIZE]>,
}

#[wire_format]
#[derive(Clone)]
pub(in crate::shard) struct ProducerPage {
    ids: RangeInclusive<i64>,
    /// Of this page and all earlier ones. It ends the search for a new producer.
    max_archived_id: i64,
    last_append_time_ms: i64,
    /// They cover those of all its batches.
    timestamp_bounds: (i64, i64),
    /// An encoded list of [`ArchivedProducer`], by ascending ID.
    producers: Box<[u8]>,
    /// All its batches had a `log_append_time_ms`.
    #[tag(182)]
    has_create_time_bounds: bool,
}

impl RecentBatch {
    /// No other batch has bounds without a digest.
    pub(super) fn was_archived(&self) -> bool {
        self.digest.is_none() && self.timestamp_bounds.is_some()
    }

    fn get_records_digest(&self) -> Option<NonZeroU64> {
        self.digest.map(|digest| digest.records).or(self.archived_digest)
    }

    /// Returns this batch, with a digest if the archived one shows that `retry` has the same records.
    pub(super) fn verify_retry(&self, retry: &Self) -> Self {
        let digest = retry.digest.filter(|digest| Some(digest.records) == self.archived_digest);
        Self { digest: self.digest.or(digest), ..*self }
    }
}

impl Producer {
    pub(super) fn has_returned(&self) -> bool {
        self.batches.last().is_some_and(|batch| batch.has_returned)
    }

    /// Whether it has been idle since `before_ms`, and its sequences alone identify its batches.
    pub(super) fn can_be_archived(&self, before_ms: i64) -> bool {
        let is_successor = |pair: &[RecentBatch]| {
            (pair[0].epoch, pair[0].get_end_sequence()) == (pair[1].epoch, pair[1].base_sequence)
        };
        let delay_ms = if self.has_returned() { RETURNED_IDLE_TIME_MS } else { 0 };
        self.last_append_time_ms < before_ms - delay_ms
            && self.batches.windows(2).all(is_successor)
            && !self.can_be_forgotten(&self.batches[0])
            && self.refused_batch.is_none()
            && self.displaced_batches.is_none()
    }
}

impl ProducerPage {
    /// `producers` is sorted by ID, and not empty.
    fn new(producers: &[Producer]) -> Self {
        let ids = producers[0].id..=producers[producers.len() - 1].id;
        let (mut id, mut offset) = (*ids.start(), 0);
        let archive = |producer: &Producer| {
            let RecentBatch { epoch, base_sequence, .. } = producer.batches[0];
            let archive_batch = |batch: &RecentBatch| {
                let previous_offset = std::mem::replace(&mut offset, batch.base_offset);
                let digest = batch.get_records_digest().map_or(0, NonZeroU64::get);
                (batch.record_count, batch.base_offset - previous_offset, digest.to_le_bytes())
            };
            ArchivedProducer {
                id_delta: producer.id.abs_diff(std::mem::replace(&mut id, producer.id)),
                epoch,
                base_sequence,
                epoch_first_record: producer
                    .find_epoch_first_record(epoch)
                    .or(producer.epoch_first_record),
                batches: producer.batches.iter().map(archive_batch).collect(),
            }
        };
        let archived = Vec::from_iter(producers.iter().map(archive));
        let batches = producers.iter().flat_map(|producer| &producer.batches);
        let widen_bounds = |(min, max): (i64, i64), batch: &RecentBatch| {
            let (first, last) = batch.timestamp_bounds.unwrap_or((i64::MIN, i64::MAX));
            (min.min(first), max.max(last))
        };
        Self {
            max_archived_id: *ids.end(),
            ids,
            last_append_time_ms: producers.iter().map(|p| p.last_append_time_ms).fold(0, i64::max),
            has_create_time_bounds: batches.clone().all(|batch| batch.log_append_time_ms.is_some()),
            timestamp_bounds: batches.fold((i64::MAX, i64::MIN), widen_bounds),
            producers: crate::encode(&archived)[..].into(),
        }
    }

    fn find_producer(&self, expected_id: i64) -> Option<Producer> {
        if !self.ids.contains(&expected_id) {
            return None;
        }
        let producers: Vec<ArchivedProducer> =
            crate::decode(&self.producers).expect("`ProducerPage::new` has encoded them");
        let (mut id, mut offset) = (*self.ids.start(), 0);
        let archived = producers.into_iter().find(|archived| {
            id += archived.id_delta as i64;
            if id != expected_id {
                offset += archived.batches.iter().map(|(_, delta, _)| delta).sum::<i64>();
            }
            id == expected_id
        })?;
        let ArchivedProducer { epoch, base_sequence, epoch_first_record, .. } = archived;
        let mut sequence = base_sequence;
        let restore_batch = |(record_count, offset_delta, digest)| {
            offset += offset_delta;
            let end_sequence = add_sequences(sequence, record_count);
            RecentBatch {
                epoch,
                base_sequence: std::mem::replace(&mut sequence, end_sequence),
                record_count,
                base_offset: offset,
                digest: None,
                session_id: SessionId::default(),
                timestamp_bounds: Some(self.timestamp_bounds),
                archived_digest: NonZeroU64::new(u64::from_le_bytes(digest)),
                has_returned: true,
                log_append_time_ms: NonZeroI64::new(-1).filter(|_| self.has_create_time_bounds),
                skipped_count: 0,
            }
        };
        Some(Producer {
            id,
            last_append_time_ms: self.last_append_time_ms,
            batches: archived.batches.into_iter().map(restore_batch).collect(),
            max_forgotten: Some((epoch, add_sequences(base_sequence, -1))),
            epoch_first_record,
            ..Producer::default()
        })
    }
}

/// The pages by ascending number. A producer that was archived again is current in its last page.
#[derive(Clone, Default)]
pub(in crate::shard) struct ProducerArchive(BTreeMap<u64, ProducerPage>);

impl ProducerArchive {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn write_all(&self, log_id: LogId, changes: &mut ChangeList) {
        changes.set_all(&self.0, |&number| Key::ProducerPage(log_id, number));
    }

    pub fn restore_page(&mut self, number: u64, page: ProducerPage) {
        self.0.insert(number, page);
    }

    pub(super) fn find_producer(&self, id: i64) -> Option<Producer> {
        let mut pages = self.0.values().rev().take_while(|page| id <= page.max_archived_id);
        pages.find_map(|page| page.find_producer(id))
    }

    pub(super) fn add_page(
        &mut self,
        producers: &[Producer],
        (log_id, changes): (LogId, &mut ChangeList),
    ) {
        let (mut number, mut page) = (0, ProducerPage::new(producers));
        if let Some((last_number, last_page)) = self.0.last_key_value() {
            number = last_number + 1;
            page.max_archived_id = page.max_archived_id.max(last_page.max_archived_id);
        }
        changes.set(&Key::ProducerPage(log_id, number), &page);
        self.0.insert(number, page);
    }

    /// The last append time of the first page, unless it is among those of the last `kept_count` producers.
    pub(super) fn get_expirable_time_ms(&self, kept_count: usize) -> Option<i64> {
        let (_, page) = self.0.first_key_value()?;
        (self.0.len() * PRODUCERS_PER_PAGE > kept_count).then_some(page.last_append_time_ms)
    }

    /// Removes the first page, and returns its highest ID.
    pub(super) fn remove_page(&mut self, (log_id, changes): (LogId, &mut ChangeList)) -> i64 {
        let (number, page) = self.0.pop_first().expect("the archive has a page");
        changes.remove(&Key::ProducerPage(log_id, number));
        *page.ids.end()
    }
}
