//! The steps of a read that need a shard's state, which is a replica or a shard cache.

use std::ops::Range;
use std::sync::Arc;

use forklog_cluster::protocol::{ChunkAddress, PartitionAddress};
use forklog_cluster::{RequestError, Result, TrafficClass, create_stopped_error};
use forklog_core::shard::{Location, LogSource, Shard};
use forklog_kafka::protocol::ResponseError;

use crate::continuous_watchers::{ChangeFlags, ContinuousWatchers, WatchNotifier};
use crate::fetch::{FetchContext, ReadLease, ReadableOffsets, SlotRead, SlotState};
use crate::read_plan::{Isolation, ReadPlan};
use crate::watchers::{Watcher, Watchers};

/// It bounds one call on the replication thread.
const MAX_SPAN_COUNT: usize = 128;

/// Examining a smaller chunk in the write cache takes less time than reading its index.
const MIN_INDEXED_CACHED_BYTES: u32 = 256 << 10;

/// Consecutive offsets and, if they are sealed, their chunk and the shift of its offsets.
pub(crate) type Span = (Range<i64>, Option<(ChunkAddress, i64)>);

pub struct ShardAccess<'a> {
    pub shard: &'a Shard,
    /// The chunks up to this seal index can be opened.
    pub durable_index: u64,
    pub watchers: &'a mut Watchers,
    pub continuous_watchers: &'a mut ContinuousWatchers,
    pub notifier: &'a WatchNotifier,
}

impl ShardAccess<'_> {
    fn add_watcher(&mut self, source: &LogSource, watcher: Watcher) -> Option<ChangeFlags> {
        if source.prefix.is_continuous {
            return Some(self.continuous_watchers.add(source, watcher, self.notifier));
        }
        self.watchers.add(source.log_id, watcher);
        None
    }

    /// Adds `watcher` unless the log is stable past `offset`.
    pub(crate) fn watch_offset(
        &mut self,
        address: &PartitionAddress,
        offset: i64,
        watcher: Watcher,
    ) -> Result<()> {
        if let Ok(offsets) =
            ReadableOffsets::read(self.shard, &address.source, address.catalog_index)
            && offsets.get_end_offset(Isolation::ReadCommitted) <= offset
        {
            if offsets.is_stopped && offsets.range.end <= offset {
                return Err(create_stopped_error());
            }
            self.add_watcher(&address.source, watcher);
        }
        Ok(())
    }

    fn watch_slot(&mut self, context: &FetchContext, read: &SlotRead) -> Option<ChangeFlags> {
        let watcher = Watcher {
            token: read.watch_token.clone()?,
            subscriber: context.subscriber.clone(),
            slot_index: read.slot_index,
            is_sent_batches: read.address.class == TrafficClass::Production,
        };
        self.add_watcher(&read.address.source, watcher)
    }

    pub fn read_slot(
        &mut self,
        context: &mut FetchContext,
        read: &SlotRead,
        lease: &Arc<impl ReadLease + 'static>,
    ) -> Result<(ReadableOffsets, SlotState)> {
        let PartitionAddress { class, source, catalog_index, .. } = &read.address;
        let offsets = ReadableOffsets::read(self.shard, source, *catalog_index)?;
        let fetch_offset = source.find_read_offset(read.fetch_offset, offsets.range.start);
        let end_offset = offsets.get_end_offset(context.isolation);
        if (end_offset..=offsets.range.end).contains(&fetch_offset) {
            // Only a batch moves the client's position to the first offset.
            if read.fetch_offset < fetch_offset {
                return Ok((offsets, SlotState::Readable(ReadPlan::create_gap(fetch_offset))));
            }
            let flags = self.watch_slot(context, read);
            let is_stopped = offsets.is_stopped && fetch_offset == offsets.range.end;
            return Ok((offsets, SlotState::AtEnd { lease: lease.clone(), flags, is_stopped }));
        }
        if !offsets.range.contains(&fetch_offset) {
            return Err(RequestError::new(ResponseError::OffsetOutOfRange, ""));
        }
        if context.remaining_bytes == 0 && !context.is_response_empty {
            return Ok((offsets, SlotState::Deferred));
        }
        let max_bytes = read.max_bytes.min(context.remaining_bytes);
        let (unread, isolation) = (fetch_offset..end_offset, context.isolation);
        let plan = ReadPlan::with_isolation(self.shard, source, unread, max_bytes, isolation)?;
        if !context.reserve_bytes(plan.byte_count) {
            return Ok((offsets, SlotState::Deferred));
        }
        let is_pushed = *class == TrafficClass::Production && context.ticket.is_none();
        if is_pushed && read.is_continuation && !plan.is_full {
            self.watch_slot(context, read);
            return Ok((offsets, SlotState::ReadableToEnd(plan, lease.clone())));
        }
        Ok((offsets, SlotState::Readable(plan)))
    }

    /// Lists spans from the start of `offsets`, up to the first that is examined in memory.
    pub(crate) fn list_spans(
        &self,
        address: &PartitionAddress,
        mut offsets: Range<i64>,
    ) -> Result<Vec<Span>> {
        let (shard, source, mut spans) = (self.shard, &address.source, Vec::new());
        while !offsets.is_empty() && spans.len() < MAX_SPAN_COUNT {
            let (location, log_end) = shard.locate_batches(source, offsets.start, 0)?;
            let indexed_location = shard.locate_chunk(source, offsets.start).filter(|location| {
                matches!(location, Location::Sealed { chunk, .. }
                    if chunk.seal_index <= self.durable_index && chunk.byte_count >= MIN_INDEXED_CACHED_BYTES)
            });
            let (end_offset, chunk) = match indexed_location.unwrap_or(location) {
                Location::Sealed { chunk, shift, log_id } => {
                    (chunk.end_offset, Some((address.locate_chunk(log_id, chunk, shift), shift)))
                }
                // All later records of that log are in memory too.
                Location::Cached(_) => (log_end, None),
            };
            let end_offset = end_offset.min(log_end).min(offsets.end);
            spans.push((std::mem::replace(&mut offsets.start, end_offset)..end_offset, chunk));
            if chunk.is_none() {
                break;
            }
        }
        Ok(spans)
    }
}
