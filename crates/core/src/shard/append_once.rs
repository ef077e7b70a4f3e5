//! Appends to several partitions of a shard under one idempotency key.

use bytes::Bytes;
use forklog_kafka::records::StoredBatch;
use smallvec::smallvec;

use super::idempotency::KeyState;
use super::{
    AppendCondition, AppendError, AppendItem, Appended, IdempotencyKey, Shard, ShardOutput,
};
use crate::LogId;

impl Shard {
    /// Returns whether an earlier attempt has appended `items`. Otherwise no item can be refused.
    fn check_items(
        &mut self,
        items: &[AppendItem],
        key: &IdempotencyKey,
        append_time_ms: i64,
    ) -> Result<bool, AppendError> {
        items.iter().try_for_each(|item| self.get_writable_log(item).map(drop))?;
        if self.idempotency_keys.check_key(key, append_time_ms, &mut self.changes)?.is_some() {
            return Ok(true);
        }
        for item in items {
            self.idempotency_keys.check_other_scope(key, item)?;
            self.check_run_count(item.log_id, self.get_parent_end(item)?)?;
        }
        self.idempotency_keys.record_reservation(key, append_time_ms, &mut self.changes);
        Ok(false)
    }

    /// The batches have no producer ID.
    pub(super) fn append_once(
        &mut self,
        items: &[AppendItem],
        AppendCondition { expected_offset, idempotency_key }: AppendCondition,
        batches: (u64, Bytes),
        append_time_ms: i64,
        on_change: &mut impl FnMut((LogId, Option<&StoredBatch>)),
    ) -> ShardOutput {
        let key = &idempotency_key.expect("`AppendOnce` has a key");
        let result = match self.check_items(items, key, append_time_ms) {
            Err(error) => Err(error),
            Ok(true) => Ok(Appended { is_retry: true, ..Appended::default() }),
            Ok(false) if expected_offset.is_some() => Err(AppendError::NotStored),
            Ok(false) => {
                let state = KeyState::Appended { base_offset: 0 };
                self.idempotency_keys.record_key(key, state, append_time_ms, &mut self.changes);
                return self.append_items(
                    (items, None),
                    (&[], false),
                    batches,
                    append_time_ms,
                    on_change,
                );
            }
        };
        ShardOutput::Appended(smallvec![result; items.len()])
    }
}
