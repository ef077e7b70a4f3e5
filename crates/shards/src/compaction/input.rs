//! Reads the batches of a pass, as fork work.

use std::ops::Range;
use std::sync::Arc;

use forklog_admission::ForkWork;
use forklog_cluster::protocol::PartitionAddress;
use forklog_cluster::{Result, TrafficClass};
use forklog_core::shard::{Location, LogSource, ReadError};
use forklog_core::{LogId, ShardId};
use forklog_kafka::records::StoredBatch;
use forklog_logs::{PartitionReader, Piece, ShardAccess};

use super::PRINCIPAL_KEY;
use super::selection::BatchSource;
use crate::service::ShardService;
use crate::time_search::read_append_marks;

const READ_BYTES: usize = 512 << 10;

/// Each batch with the time of its append, which is up to 4 s late for a sealed one.
pub(super) type TimedBatches = Vec<(StoredBatch, i64)>;

pub(super) struct PassInput<'a>(PartitionReader<'a>);

impl<'a> PassInput<'a> {
    pub fn new(service: &'a ShardService, shard_id: ShardId, log_id: LogId) -> Self {
        Self(service.open_partition(PartitionAddress {
            class: TrafficClass::Fork,
            principal_key: PRINCIPAL_KEY,
            shard_id,
            source: Arc::new(LogSource::from_log(log_id, log_id.owner_id)),
            catalog_index: 0,
        }))
    }
}

impl BatchSource for PassInput<'_> {
    async fn read_next(&self, unread: &mut Range<i64>) -> Result<(Range<i64>, TimedBatches)> {
        let (reader, Range { start, end }) = (&self.0, unread.clone());
        let locate = move |ShardAccess { shard, .. }: ShardAccess, log: &PartitionAddress| {
            // Retention can delete the records that the pass has not read yet.
            let offset = start.max(shard.get_offsets(&log.source, 0)?.start);
            if offset >= end {
                return Ok(None);
            }
            let (mut offsets, mut location, times) =
                shard.locate_timed_batches(&log.source, offset..end, READ_BYTES)?;
            let aborted = shard.list_aborted_batches(&log.source, &mut offsets)?;
            if let Location::Cached(batches) = &mut location {
                batches.retain(|batch| batch.base_offset < offsets.end);
            }
            Ok(Some((offsets, location, times, aborted)))
        };
        let Some((offsets, location, mut append_times, aborted)) =
            reader.logs.query_shard(&reader.address, locate).await?
        else {
            unread.start = end;
            return Ok((end..end, Vec::new()));
        };
        let candidate = reader.narrow_candidate((offsets, location), |_| true).await?;
        let (offsets, location) = candidate.ok_or(ReadError::Unavailable)?;
        if let Location::Sealed { chunk, shift, log_id } = location {
            let marks = read_append_marks(reader, log_id, chunk, shift).await?;
            append_times
                .extend(marks.iter().map(|mark| (mark.end_offset, mark.max_append_time_ms)));
        }
        let (offset, end_offset) = (offsets.start, offsets.end);
        let piece = Piece { location, offset, end_offset, max_bytes: READ_BYTES, aborted };
        let batches = reader.read_piece(piece).await?;
        unread.start = batches.last().ok_or(ReadError::Unavailable)?.get_end_offset();
        let byte_count = batches.iter().map(|batch| batch.bytes.len()).sum();
        reader.admission.pacer.admit_work(PRINCIPAL_KEY, ForkWork::Response { byte_count }).await;
        let add_time = |batch: StoredBatch| {
            let index = append_times.partition_point(|(end, _)| *end <= batch.base_offset);
            Ok((batch, append_times.get(index).ok_or(ReadError::Unavailable)?.1))
        };
        Ok((offset..unread.start, batches.into_iter().map(add_time).collect::<Result<_>>()?))
    }
}
