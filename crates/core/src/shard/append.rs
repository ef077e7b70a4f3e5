//! Appends a batch to a log, and creates the log on its first append.

use bytes::Bytes;
use forklog_kafka::records::{BatchHeader, StoredBatch};

use super::idempotency::KeyState;
use super::producer::{ProducedBatch, ProducerTable};
use super::{
    AppendCondition, AppendError, AppendItem, AppendResult, Appended, BatchEvidence, EarlierBatch,
    EntryOrigin, Log, SessionId, Shard, ShardOutput, TailOrigin,
};
use crate::{LogId, compute_digest};

pub(super) fn create_batch(term: u64, bytes: Bytes) -> StoredBatch {
    StoredBatch { base_offset: 0, leader_epoch: term as i32, bytes }
}

impl Shard {
    /// Returns the item's log, or `None` if this append would create it.
    pub(super) fn get_writable_log(&self, item: &AppendItem) -> Result<Option<&Log>, AppendError> {
        if self.has_moved_log(item) {
            return Err(AppendError::Moved);
        }
        if self.is_closed(item.log_id.owner_id) {
            return Err(AppendError::Dropped);
        }
        match (self.get_log(item.log_id), &item.tail_origin) {
            (None, Some(origin)) if origin.catalog_index < self.counters.min_catalog_index => {
                Err(AppendError::StaleCatalog)
            }
            (log, _) => Ok(log),
        }
    }

    pub(super) fn append_if(
        &mut self,
        (item, origin): (&AppendItem, Option<EntryOrigin>),
        AppendCondition { expected_offset, idempotency_key }: AppendCondition,
        batch: StoredBatch,
        append_time_ms: i64,
        on_change: &mut impl FnMut((LogId, Option<&StoredBatch>)),
    ) -> AppendResult {
        let compute_key = |origin: &EntryOrigin| {
            u64::from_le_bytes(compute_digest(&(item.log_id, origin.attempt.request_digest)))
        };
        let record_refusal = |shard: &mut Self| {
            if let Some(origin) = &origin {
                let key = compute_key(origin);
                shard.refusals.record_refusal(origin, key, append_time_ms, &mut shard.changes);
            }
        };
        if expected_offset == Some(AppendCondition::LOOKUP_OFFSET) {
            record_refusal(self);
        }
        if let Some(key) = &idempotency_key {
            let start_offset = self.get_writable_log(item)?.map_or(0, Log::get_start_offset);
            if let Some(base_offset) =
                self.idempotency_keys.check_key(key, append_time_ms, &mut self.changes)?
            {
                return Ok(Appended {
                    base_offset,
                    start_offset,
                    is_retry: true,
                    ..Appended::default()
                });
            }
            self.idempotency_keys.check_other_scope(key, item)?;
            self.idempotency_keys.record_reservation(key, append_time_ms, &mut self.changes);
        }
        let end_check = expected_offset.map(|offset| self.check_end_offset(item, offset));
        // No attempt can succeed once the log has passed its `expected_offset`.
        if let Some(Err(AppendError::UnexpectedOffset { expected_offset, end_offset })) = end_check
            && end_offset < expected_offset
        {
            record_refusal(self);
        }
        end_check.transpose()?;
        if let Some(origin) = &origin {
            self.refusals.check_attempt(origin, || compute_key(origin), append_time_ms)?;
        }
        let appended = self.append_batch(item, (None, false), batch, append_time_ms, on_change)?;
        if let Some(key) = &idempotency_key {
            self.idempotency_keys.record_key(
                key,
                KeyState::Appended { base_offset: appended.base_offset },
                append_time_ms,
                &mut self.changes,
            );
        }
        Ok(appended)
    }

    /// The end offset of the parent, if the item is of a continuous fork.
    pub(super) fn get_parent_end(&self, item: &AppendItem) -> Result<Option<i64>, AppendError> {
        let Some(TailOrigin { followed: Some(followed), catalog_index, .. }) = &item.tail_origin
        else {
            return Ok(None);
        };
        let parent_end = self.get_followed_end(followed, item.log_id, *catalog_index);
        parent_end.map(Some).ok_or(AppendError::StaleCatalog)
    }

    pub(super) fn check_run_count(
        &self,
        log_id: LogId,
        parent_end: Option<i64>,
    ) -> Result<(), AppendError> {
        match parent_end.zip(self.merge_lists.get(log_id)) {
            Some((end, list)) if list.is_full(end) => Err(AppendError::TooManyRuns),
            _ => Ok(()),
        }
    }

    pub(super) fn check_end_offset(
        &self,
        item: &AppendItem,
        expected_offset: i64,
    ) -> Result<(), AppendError> {
        let end_offset = match (self.get_writable_log(item)?, self.get_parent_end(item)?) {
            (_, Some(parent_end)) => self.get_merged_end(item.log_id, parent_end),
            (Some(log), None) => log.end_offset,
            (None, None) => item.get_initial_offsets().end,
        };
        if end_offset != expected_offset {
            return Err(AppendError::UnexpectedOffset { expected_offset, end_offset });
        }
        Ok(())
    }

    /// Where readers see the record that the log has appended at `own_offset`.
    pub(super) fn get_visible_offset(&self, log_id: LogId, own_offset: i64) -> i64 {
        self.iter_own_runs(log_id, own_offset).next().expect("the log has the record").fork_offset
    }

    /// The latest batches of a producer whose new epoch `header` starts in the session `session_id`,
    /// oldest first, at the offsets that readers see.
    pub fn list_earlier_epoch_batches(
        &self,
        log_id: LogId,
        header: &BatchHeader,
        session_id: SessionId,
    ) -> Vec<EarlierBatch> {
        let Some(log) = header.starts_later_epoch().then(|| self.get_log(log_id)).flatten() else {
            return Vec::new();
        };
        let mut batches = log.get_state().producers.list_earlier_epoch_batches(header, session_id);
        for EarlierBatch { offsets, .. } in &mut batches {
            let start = self.get_visible_offset(log_id, offsets.start);
            *offsets = start..start + (offsets.end - offsets.start);
        }
        batches
    }

    /// Returns the offset of the stored batch of which `produced` is a retry.
    fn look_up_batch(&self, log_id: LogId, produced: ProducedBatch) -> AppendResult {
        let log = self.get_log(log_id).ok_or(AppendError::NotStored)?;
        let producers = &log.get_state().producers;
        let original = producers.find_original(produced).ok_or(AppendError::NotStored)?;
        Ok(Appended {
            base_offset: self.get_visible_offset(log_id, original.base_offset),
            start_offset: log.get_start_offset(),
            is_first: false,
            log_append_time_ms: None,
            is_retry: true,
            is_unverified: original.digest.is_none(),
            may_follow_gap: producers.may_lack_first_batch(produced.header.producer_id),
            may_follow_unanswered_batch: producers.has_unanswered_predecessor(produced),
        })
    }

    /// Records the refusal of a batch that `item` only looks up. Fails for an earlier attempt of such
    /// a batch.
    fn order_against_refusals(
        &mut self,
        (item, origin): (&AppendItem, &EntryOrigin),
        (batch, evidence): (&Bytes, &BatchEvidence),
        append_time_ms: i64,
    ) -> Result<(), AppendError> {
        let compute_key = || {
            let header = BatchHeader::parse(batch).expect("the leader validated the batch");
            let identity = (header.producer_id, header.base_sequence, evidence.content.digest);
            u64::from_le_bytes(compute_digest(&(item.log_id, identity)))
        };
        if item.is_lookup() {
            self.refusals.record_refusal(origin, compute_key(), append_time_ms, &mut self.changes);
            return Ok(());
        }
        self.refusals.check_attempt(origin, compute_key, append_time_ms)
    }

    /// `batches` has the batch of each item.
    pub(super) fn append_items(
        &mut self,
        (items, origin): (&[AppendItem], Option<EntryOrigin>),
        (evidence, keeps_first_record): (&[Option<BatchEvidence>], bool),
        (term, mut batches): (u64, Bytes),
        append_time_ms: i64,
        on_change: &mut impl FnMut((LogId, Option<&StoredBatch>)),
    ) -> ShardOutput {
        self.has_topic_activity |= items.iter().any(|item| item.tail_origin.is_none());
        self.preload_producers(items, &batches);
        let append_item = |(index, item): (usize, &AppendItem)| {
            self.has_deleted_batches |= self.closed_topics.contains(&item.log_id.owner_id);
            let batch = create_batch(term, batches.split_to(item.batch_size as usize));
            if let Some(position) = item.get_edit_position() {
                return self.append_edit((item, position), batch, append_time_ms, on_change);
            }
            let evidence = evidence.get(index).and_then(Option::as_ref);
            if let Some((origin, evidence)) = origin.as_ref().zip(evidence) {
                let batch = (&batch.bytes, evidence);
                self.order_against_refusals((item, origin), batch, append_time_ms)?;
            }
            self.append_batch(
                item,
                (evidence, keeps_first_record),
                batch,
                append_time_ms,
                on_change,
            )
        };
        let results = items.iter().enumerate().map(append_item).collect();
        assert!(batches.is_empty(), "each batch of an entry has an item");
        ShardOutput::Appended(results)
    }

    pub(super) fn append_batch(
        &mut self,
        item: &AppendItem,
        (evidence, keeps_first_record): (Option<&BatchEvidence>, bool),
        batch: StoredBatch,
        append_time_ms: i64,
        on_change: &mut impl FnMut((LogId, Option<&StoredBatch>)),
    ) -> AppendResult {
        let (is_new, parent_end) =
            (self.get_writable_log(item)?.is_none(), self.get_parent_end(item)?);
        let header = BatchHeader::parse(&batch.bytes).expect("the leader validated the batch");
        let first_sequence = item.first_sequence;
        let records_gap = item.records_gap
            && (!header.is_transactional || self.is_first_after_abort(item.log_id, &header));
        let produced = ProducedBatch {
            header: &header,
            first_sequence,
            evidence,
            keeps_first_record,
            records_gap,
        };
        if header.is_transactional {
            self.check_open_transaction(item, &header)?;
            self.confirm_session(item, produced)?;
        }
        if item.is_lookup() {
            let lookup = self.look_up_batch(item.log_id, produced);
            let appended = lookup.inspect_err(|_| self.record_refused_batch(item, produced))?;
            return self.check_transactional_retry(item, &header, appended).map(|()| appended);
        }
        self.check_run_count(item.log_id, parent_end)?;
        if evidence.is_none()
            && let Some(last_batch) =
                self.list_earlier_epoch_batches(item.log_id, &header, SessionId::default()).last()
            && item.compared_offset != Some(last_batch.offsets.end)
        {
            return Err(AppendError::UncomparedEpoch);
        }
        if is_new {
            // A refused batch creates no log, because quotas count a tail at its first append.
            ProducerTable::default().check_first_batch(produced)?;
            let LogId { owner_id, partition } = item.log_id;
            let inherited = item.get_initial_offsets();
            self.owners.entry(owner_id).or_default().insert_log(partition, Log::new(inherited));
            self.log_count += 1;
            self.collection_version += 1;
        }
        let log = self.get_log_for_update(item.log_id).expect("the log exists");
        let own_end = log.end_offset;
        let mut appended = log
            .append(batch.clone(), produced, append_time_ms)
            .map_err(|error| self.convert_sequence_error(item.log_id, &header, error))?;
        appended.is_first = is_new;
        if let Some(parent_end) = parent_end {
            // A retry has a lower offset, and keeps its position.
            if appended.base_offset == own_end {
                self.merge_lists.start_run(item.log_id, own_end, parent_end..parent_end);
            }
            appended.base_offset = self.get_visible_offset(item.log_id, appended.base_offset);
        }
        if header.is_transactional && !appended.is_retry {
            self.record_transactional_batch(item, produced, own_end, append_time_ms);
        }
        self.check_transactional_retry(item, &header, appended)?;
        // A retry can have other timestamps than the stored batch.
        let batch = StoredBatch { base_offset: appended.base_offset, ..batch };
        on_change((item.log_id, (!appended.is_retry).then_some(&batch)));
        Ok(appended)
    }
}
