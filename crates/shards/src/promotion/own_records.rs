//! Reads the records that a promotion would append. They keep their holes, so a promotion takes as
//! many offsets in the parent as in the fork.

use std::ops::Range;

use bytes::Bytes;
use forklog_admission::ForkWork;
use forklog_api::{MAX_PROMOTED_PARTITION_BYTES, MAX_PROMOTED_PARTITION_RECORDS};
use forklog_cluster::{RequestError, Result, convert_batch_error};
use forklog_core::shard::{OwnRun, ReadError};
use forklog_kafka::records::{
    BatchBuilder, Compression, ProducerStamp, Record, StoredBatch, create_gap_batches,
    stamp_append_time, validate_batch,
};
use forklog_logs::{PartitionReader, ReadPlan, Target};

use super::conflicts::{ConflictFinder, KeyWrite};
use crate::machine::ShardMachine;
use crate::service::ShardService;

/// An examined byte does not use the network, and the I/O scheduler paces its read.
const SCANNED_BYTES_PER_SENT_BYTE: usize = 8;
/// A promoted batch of several records has at most this many bytes before compression. With the
/// fork's own batches, apply would do work for each of up to 100,000.
pub(crate) const BATCH_BYTES: usize = 64 << 10;
/// No codec adds more to [`BATCH_BYTES`] of incompressible records.
const MAX_CODEC_OVERHEAD_BYTES: usize = 256;
pub(crate) const READ_BYTES: usize = 256 << 10;
const RUNS_PER_READ: usize = 1024;

#[derive(Default)]
pub(crate) struct OwnRecords {
    /// Each with the codec of the fork's batch that had its first record.
    builders: Vec<(BatchBuilder, Compression)>,
    byte_count: u64,
    /// The own offsets after the last record in `builders`.
    uncovered_offsets: Range<i64>,
    /// Present if the parent has `LogAppendTime`.
    log_append_time_ms: Option<i64>,
    pub finder: ConflictFinder,
    /// The fork had the parent's records below this offset when it wrote the first record.
    pub parent_offset: Option<i64>,
    /// The records in `builders`.
    pub record_count: i64,
}

pub(crate) async fn read_paced(
    reader: &PartitionReader<'_>,
    plan: ReadPlan,
) -> Result<Vec<StoredBatch>> {
    if plan.byte_count > 0 {
        let work = ForkWork::Response { byte_count: plan.byte_count / SCANNED_BYTES_PER_SENT_BYTE };
        reader.admission.pacer.admit_work(reader.address.principal_key, work).await;
    }
    reader.read_batches(plan).await
}

fn create_size_error(size: String) -> RequestError {
    let message = format!(
        "the fork has {size} to promote; the limits for a partition are {MAX_PROMOTED_PARTITION_RECORDS} records and {MAX_PROMOTED_PARTITION_BYTES} bytes before compression"
    );
    RequestError::refused(message)
}

/// A lower bound of the encoded size of `record`.
fn get_min_size(record: &Record) -> u64 {
    let get_length = |field: Option<&[u8]>| 1 + field.map_or(0, <[u8]>::len);
    let headers = record.headers.clone().map(|h| get_length(Some(h.key)) + get_length(h.value));
    (get_length(record.key) + get_length(record.value) + headers.sum::<usize>()) as u64
}

impl OwnRecords {
    /// The source of `reader` has no prefix, so it reads the tail at its own offsets. With `checked`,
    /// the records of the keys that have left its `writes` become holes.
    pub async fn read(
        service: &ShardService,
        reader: &PartitionReader<'_>,
        mut offsets: Range<i64>,
        parent: &Target,
        checked: Option<&ConflictFinder>,
    ) -> Result<Self> {
        if offsets.end - offsets.start > MAX_PROMOTED_PARTITION_RECORDS {
            return Err(create_size_error(format!("{} records", offsets.end - offsets.start)));
        }
        let mut records = Self { uncovered_offsets: offsets.clone(), ..Self::default() };
        records.log_append_time_ms = parent.get_log_append_time(&service.cluster);
        while !offsets.is_empty() {
            let (source, Range { start, end }) = (reader.address.source.clone(), offsets.clone());
            let plan_read = move |machine: &mut ShardMachine| {
                let runs = machine.shard.iter_own_runs(source.log_id, start).take(RUNS_PER_READ);
                let runs = Vec::from_iter(runs);
                let end = runs.last().ok_or(ReadError::Unavailable)?.own_offsets.end.min(end);
                ReadPlan::new(&machine.shard, &source, start..end, READ_BYTES)
                    .map(|plan| (runs, plan, end))
            };
            let priority = reader.address.class.get_priority();
            let (runs, plan, end) =
                service.access_shard(priority, reader.address.shard_id, plan_read).await??;
            for batch in read_paced(reader, plan).await?.iter().take_while(|b| b.base_offset < end)
            {
                let index = runs.partition_point(|run| run.own_offsets.end <= batch.base_offset);
                records.add_batch(batch, &runs[index], parent, checked)?;
                offsets.start = batch.get_end_offset();
            }
        }
        Ok(records)
    }

    fn add_batch(
        &mut self,
        batch: &StoredBatch,
        run: &OwnRun,
        parent: &Target,
        checked: Option<&ConflictFinder>,
    ) -> Result<()> {
        // A new CRC must not hide corruption of the source.
        batch.check_crc().map_err(convert_batch_error)?;
        let decoded = batch.decode().map_err(convert_batch_error)?;
        let parent_offset = run.parent_offset;
        self.parent_offset.get_or_insert(parent_offset);
        for record in decoded.iter() {
            let record = record.map_err(convert_batch_error)?;
            // A request's `record_limits` can be inside a batch.
            if !self.uncovered_offsets.contains(&record.offset) {
                continue;
            }
            if record.key.zip(checked).is_some_and(|(key, finder)| !finder.writes.contains_key(key))
            {
                continue;
            }
            self.record_count += 1;
            let fork_offset = run.fork_offset + (record.offset - run.own_offsets.start);
            // A record can have 64 MiB, which must not be copied.
            let byte_count = self.byte_count + get_min_size(&record);
            if byte_count > MAX_PROMOTED_PARTITION_BYTES {
                return Err(create_size_error(format!("at least {byte_count} bytes")));
            }
            if let Some(key) = record.key {
                let write = KeyWrite { fork_offset, own_offset: record.offset, parent_offset };
                self.finder.writes.insert(key.into(), write);
            }
            self.add_record(record, decoded.header.compression, parent).map_err(|error| {
                RequestError::refused(format!(
                    "the parent refuses the record at offset {fork_offset}: {}",
                    error.message
                ))
            })?;
            if self.get_byte_count() > MAX_PROMOTED_PARTITION_BYTES {
                return Err(create_size_error(format!("at least {} bytes", self.get_byte_count())));
            }
        }
        Ok(())
    }

    fn add_record(&mut self, record: Record, codec: Compression, parent: &Target) -> Result<()> {
        let Record { offset, timestamp, key, value, headers } = record;
        if key.is_none() {
            parent.check_null_key()?;
        }
        // `read` has limited the number of offsets.
        let hole_length = (offset - self.uncovered_offsets.start) as i32;
        self.uncovered_offsets.start = offset + 1;
        let max_size = parent.get_max_batch_size().saturating_sub(MAX_CODEC_OVERHEAD_BYTES);
        let max_size = max_size.min(BATCH_BYTES);
        let mut single = BatchBuilder::new();
        single.skip_offsets(hole_length);
        single.append_record_from(timestamp, key, value, headers.clone());
        match self.builders.last_mut() {
            Some((builder, _))
                if builder.get_size() + single.get_size() <= max_size
                    && builder.accepts_timestamp(timestamp) =>
            {
                let earlier_size = builder.get_size();
                builder.skip_offsets(hole_length);
                builder.append_record_from(timestamp, key, value, headers);
                self.byte_count += (builder.get_size() - earlier_size) as u64;
            }
            _ => {
                if single.get_size() > max_size {
                    parent.check_batch_size(&single.clone().finish(codec, ProducerStamp::NONE))?;
                }
                self.byte_count += single.get_size() as u64;
                self.builders.push((single, codec));
            }
        }
        Ok(())
    }

    pub fn get_byte_count(&self) -> u64 {
        self.byte_count
    }

    /// The batches have no producer ID: the fork's producers can also write to the parent.
    pub fn take_batches(&mut self) -> Result<Vec<Bytes>> {
        let finish_batch = |(builder, codec): (BatchBuilder, Compression)| {
            let has_holes = builder.has_holes();
            let batch = builder.finish(codec, ProducerStamp::NONE);
            // `validate_batch` accepts only what a client may produce.
            if has_holes {
                return Ok(batch);
            }
            validate_batch(batch).map(|(_, batch)| batch).map_err(|error| {
                RequestError::refused(format!("the fork's records form an invalid batch: {error}"))
            })
        };
        let gaps = create_gap_batches(std::mem::take(&mut self.uncovered_offsets), 0);
        let stamp_batch =
            |batch| self.log_append_time_ms.into_iter().fold(batch, stamp_append_time);
        let batches = self.builders.drain(..).map(|builder| finish_batch(builder).map(stamp_batch));
        batches.chain(gaps.map(|gap| Ok(gap.bytes))).collect()
    }
}
