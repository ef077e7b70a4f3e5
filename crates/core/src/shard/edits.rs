//! Writes an edit layer: a merge list whose runs lie in the parent's past.

use std::ops::Range;

use bytes::Bytes;
use forklog_encoding::wire_format;
use forklog_kafka::records::StoredBatch;

use super::{AppendError, AppendItem, AppendResult, Appended, LogSource, Shard};
use crate::catalog::ClusterMap;
use crate::{LogId, TopicId};

/// Where one batch of an edit layer goes. The layer's own offsets start at 0.
#[wire_format]
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EditPosition {
    /// The layer's end before this batch, which identifies a repeated or early attempt.
    pub own_offset: i64,
    /// The parent's offsets that the batch replaces. An insertion has an empty range.
    pub replaced_offsets: Range<i64>,
}

impl AppendItem {
    /// The layer of `log_id` was reserved at `catalog_index`.
    pub fn from_edit(
        (log_id, root_id): (LogId, TopicId),
        catalog_index: u64,
        position: EditPosition,
        batch: &Bytes,
        map: &ClusterMap,
    ) -> Self {
        let mut item = Self::new(&LogSource::from_log(log_id, root_id), catalog_index, batch, map);
        item.tail_origin.as_mut().expect("a layer is no topic").edit = Some(Box::new(position));
        item
    }

    pub fn get_edit_position(&self) -> Option<&EditPosition> {
        self.tail_origin.as_ref()?.edit.as_deref()
    }
}

impl Shard {
    pub(super) fn append_edit(
        &mut self,
        (item, position): (&AppendItem, &EditPosition),
        batch: StoredBatch,
        append_time_ms: i64,
        on_change: &mut impl FnMut((LogId, Option<&StoredBatch>)),
    ) -> AppendResult {
        let end_offset = self.get_log(item.log_id).map_or(0, |log| log.end_offset);
        let base_offset = position.own_offset;
        if base_offset < end_offset {
            return Ok(Appended { base_offset, is_retry: true, ..Appended::default() });
        }
        if base_offset > end_offset {
            return Err(AppendError::UnexpectedOffset { expected_offset: base_offset, end_offset });
        }
        let appended = self.append_batch(item, (None, false), batch, append_time_ms, on_change)?;
        self.merge_lists.start_run(item.log_id, base_offset, position.replaced_offsets.clone());
        Ok(appended)
    }
}
