//! Appends a batch to a log, and creates the log on its first append.

use bytes::Bytes;
use forklog_kafka::records::StoredBatch;

use super::{AppendCondition, AppendError, AppendItem, AppendResult, Appended, Log, Shard};
use crate::LogId;

pub(super) fn create_batch(term: u64, bytes: Bytes) -> StoredBatch {
    StoredBatch { base_offset: 0, leader_epoch: term as i32, bytes }
}

impl Shard {
    /// Returns the item's log, or `None` if this append would create it.
    fn get_writable_log(&self, item: &AppendItem) -> Result<Option<&Log>, AppendError> {
        if self.is_dropped(item.log_id.owner_id) {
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
        item: &AppendItem,
        AppendCondition { expected_offset, idempotency_key }: AppendCondition,
        batch: StoredBatch,
        append_time_ms: i64,
        on_change: &mut impl FnMut((LogId, Option<&StoredBatch>)),
    ) -> AppendResult {
        if let Some(key) = &idempotency_key {
            let start_offset = self.get_writable_log(item)?.map_or(0, Log::get_start_offset);
            if let Some(base_offset) = self.idempotency_keys.check_key(key, &mut self.changes)? {
                return Ok(Appended { base_offset, start_offset });
            }
        }
        expected_offset.map(|offset| self.check_end_offset(item, offset)).transpose()?;
        let appended = self.append_batch(item, batch, append_time_ms, on_change)?;
        if let Some(key) = &idempotency_key {
            self.idempotency_keys.record_key(
                key,
                appended.base_offset,
                append_time_ms,
                &mut self.changes,
            );
        }
        Ok(appended)
    }

    pub(super) fn check_end_offset(
        &self,
        item: &AppendItem,
        expected_offset: i64,
    ) -> Result<(), AppendError> {
        let end_offset = match self.get_writable_log(item)? {
            Some(log) => log.end_offset,
            None => item.tail_origin.as_ref().map_or(0, |origin| origin.inherited.end),
        };
        if end_offset != expected_offset {
            return Err(AppendError::UnexpectedOffset { expected_offset, end_offset });
        }
        Ok(())
    }

    pub(super) fn append_batch(
        &mut self,
        item: &AppendItem,
        batch: StoredBatch,
        append_time_ms: i64,
        on_change: &mut impl FnMut((LogId, Option<&StoredBatch>)),
    ) -> AppendResult {
        if self.get_writable_log(item)?.is_none() {
            let LogId { owner_id, partition } = item.log_id;
            let inherited = item.tail_origin.as_ref().map_or(0..0, |tail| tail.inherited.clone());
            self.owners.entry(owner_id).or_default().insert_log(partition, Log::new(inherited));
            self.collection_version += 1;
        }
        let log = self.get_log_for_update(item.log_id).expect("the log exists");
        let appended = log.append(batch.clone(), append_time_ms)?;
        on_change((item.log_id, Some(&StoredBatch { base_offset: appended.base_offset, ..batch })));
        Ok(appended)
    }
}
