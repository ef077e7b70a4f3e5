//! The local [`LogReader`]: asks this node's replicas, and reads its segments.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::time::Duration;

use async_trait::async_trait;
use forklog_cluster::protocol::PartitionAddress;
use forklog_cluster::{RequestError, Result, TrafficClass, create_stopped_error};
use forklog_core::ShardId;
use forklog_core::fork::Prefix;
use forklog_core::shard::{Location, LogSource, ReadError, Shard};
use forklog_kafka::records::{RecordPosition, StoredBatch};
use forklog_logs::{
    FetchContext, LogReader, ReadPlan, SealedChunkReader, SlotRead, SlotResult, Span, Subscriber,
    Watcher,
};
use forklog_storage::{BlockQuery, ChunkId, ReadClass};
use tokio::time::timeout;

use crate::fetch::SlotReader;
use crate::machine::ShardMachine;
use crate::service::ShardService;

const MAX_LOGS_PER_READ: usize = 256;

/// It bounds one call on the replication thread.
const MAX_SPAN_COUNT: usize = 128;

/// Examining a smaller chunk in the write cache takes less time than reading its index.
const MIN_INDEXED_CACHED_BYTES: u32 = 256 << 10;

/// Lists spans from the start of `offsets`, up to the first that is examined in memory.
fn list_spans(
    ShardMachine { shard, durable_index, .. }: &ShardMachine,
    source: &LogSource,
    mut offsets: Range<i64>,
) -> Result<Vec<Span>, ReadError> {
    let mut spans = Vec::new();
    while !offsets.is_empty() && spans.len() < MAX_SPAN_COUNT {
        let (location, log_end) = shard.locate_batches(source, offsets.start, 0)?;
        let indexed_location = shard.locate_chunk(source, offsets.start).filter(|location| {
            matches!(location, Location::Sealed { chunk, .. }
                if chunk.seal_index <= *durable_index && chunk.byte_count >= MIN_INDEXED_CACHED_BYTES)
        });
        let (end_offset, chunk) = match indexed_location.unwrap_or(location) {
            Location::Sealed { chunk, shift } => (chunk.end_offset, Some((chunk, shift))),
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

impl ShardService {
    /// Runs `query` on the local replica of the log at `address`.
    pub(crate) async fn query_log<T: Send + 'static>(
        &self,
        address: &PartitionAddress,
        query: impl FnOnce(&Shard, &LogSource) -> Result<T, ReadError> + Send + 'static,
    ) -> Result<T> {
        let source = address.source.clone();
        let access = move |machine: &mut ShardMachine| query(&machine.shard, &source);
        Ok(self.access_shard(address.class.get_priority(), address.shard_id, access).await??)
    }
}

#[async_trait]
impl SealedChunkReader for ShardService {
    async fn read_chunk(
        &self,
        class: ReadClass,
        chunk_id: ChunkId,
        offsets: Range<i64>,
        max_bytes: usize,
    ) -> Result<Vec<StoredBatch>> {
        let result = self
            .segments
            .read_batches(class, chunk_id, offsets.start, offsets.end, max_bytes)
            .await;
        result.map_err(|error| self.report_segment_error(chunk_id.segment_id, error))
    }

    async fn find_timestamp_in_chunk(
        &self,
        class: ReadClass,
        chunk_id: ChunkId,
        offsets: Range<i64>,
        timestamp: i64,
    ) -> Result<Option<RecordPosition>> {
        let result = self.segments.find_timestamp(class, chunk_id, offsets, timestamp).await;
        result.map_err(|error| self.report_segment_error(chunk_id.segment_id, error))
    }

    async fn select_summarized_blocks(
        &self,
        class: ReadClass,
        chunk_id: ChunkId,
        query: &BlockQuery,
        read_bytes: &AtomicUsize,
    ) -> Result<Option<Vec<Range<i64>>>> {
        let result =
            self.segments.select_summarized_blocks(class, chunk_id, query, read_bytes).await;
        result.map_err(|error| self.report_segment_error(chunk_id.segment_id, error))
    }

    async fn select_blocks(
        &self,
        class: ReadClass,
        chunk_id: ChunkId,
        offsets: Range<i64>,
        query: &BlockQuery,
        read_bytes: &AtomicUsize,
    ) -> Result<Vec<Range<i64>>> {
        let result = self.segments.select_blocks(class, chunk_id, offsets, query, read_bytes).await;
        result.map_err(|error| self.report_segment_error(chunk_id.segment_id, error))
    }
}

#[async_trait]
impl LogReader for ShardService {
    fn serves_shard(&self, shard_id: ShardId) -> bool {
        self.host.get_status().get(&shard_id).is_some_and(|status| status.is_established_leader)
    }

    async fn read_slots(
        &self,
        class: TrafficClass,
        context: &mut FetchContext,
        reads: Vec<SlotRead>,
    ) -> Vec<SlotResult> {
        let mut slot_reader =
            SlotReader { context: context.clone(), notifier: self.notifier.clone() };
        let results = slot_reader.read_slots(&self.host, class, reads).await;
        *context = slot_reader.context;
        results
    }

    async fn confirm_contents(
        &self,
        class: TrafficClass,
        addresses: Vec<PartitionAddress>,
    ) -> Vec<Result<Prefix>> {
        let mut indexes_by_shard = BTreeMap::<ShardId, Vec<usize>>::new();
        for (index, address) in addresses.iter().enumerate() {
            indexes_by_shard.entry(address.shard_id).or_default().push(index);
        }
        let mut reads = Vec::new();
        for (&shard_id, indexes) in &indexes_by_shard {
            for indexes in indexes.chunks(MAX_LOGS_PER_READ) {
                let page = Vec::from_iter(indexes.iter().map(|&index| addresses[index].clone()));
                let read_page = move |ShardMachine { shard, .. }: &mut ShardMachine, _| {
                    Vec::from_iter(
                        page.iter().map(|log| shard.get_contents(&log.source, log.catalog_index)),
                    )
                };
                reads.push((
                    indexes,
                    self.host.read_confirmed(class.get_priority(), shard_id, read_page),
                ));
            }
        }
        let mut results = vec![Ok(Prefix::default()); addresses.len()];
        for (indexes, read) in reads {
            let outcome = read.await;
            for (position, &index) in indexes.iter().enumerate() {
                results[index] = match &outcome {
                    Ok(contents) => contents[position].clone().map_err(RequestError::from),
                    Err(error) => Err((*error).into()),
                };
            }
        }
        results
    }

    async fn confirm_offsets(&self, address: &PartitionAddress) -> Result<(Range<i64>, bool)> {
        let PartitionAddress { class, shard_id, source, catalog_index, .. } = address.clone();
        let get_offsets = move |machine: &mut ShardMachine, _| {
            let is_stopped = machine.shard.find_stop_offset(&source).is_some();
            machine.shard.get_offsets(&source, catalog_index).map(|offsets| (offsets, is_stopped))
        };
        Ok(self.host.read_confirmed(class.get_priority(), shard_id, get_offsets).await??)
    }

    async fn wait_for_record(
        &self,
        address: &PartitionAddress,
        offset: i64,
        max_wait: Duration,
    ) -> Result<()> {
        let PartitionAddress { class, shard_id, source, catalog_index, .. } = address.clone();
        let ((subscriber, mut changes), token) = (Subscriber::new(), Arc::new(()));
        let watcher = Watcher {
            subscriber,
            slot_index: 0,
            token: Arc::downgrade(&token),
            is_sent_batches: false,
        };
        let notifier = self.notifier.clone();
        // A watcher that is not added is dropped, which closes the channel and so ends the wait.
        let watch = move |machine: &mut ShardMachine| {
            let offsets = machine.shard.get_offsets(&source, catalog_index);
            if offsets.is_ok_and(|offsets| offsets.end <= offset) {
                if machine.shard.find_stop_offset(&source).is_some() {
                    return Err(create_stopped_error());
                }
                match source.prefix.is_continuous {
                    true => drop(machine.continuous_watchers.add(&source, watcher, &notifier)),
                    false => machine.watchers.add(source.log_id, watcher),
                }
            }
            Ok(())
        };
        self.access_shard(class.get_priority(), shard_id, watch).await??;
        let _ = timeout(max_wait, changes.recv()).await;
        Ok(())
    }

    async fn plan_read(
        &self,
        address: &PartitionAddress,
        offsets: Range<i64>,
        max_bytes: usize,
    ) -> Result<ReadPlan> {
        self.query_log(address, move |shard, source| {
            ReadPlan::new(shard, source, offsets, max_bytes)
        })
        .await
    }

    async fn get_inherited_offsets(
        &self,
        address: &PartitionAddress,
    ) -> Result<Option<Range<i64>>> {
        let get_offsets = |shard: &Shard, source: &LogSource| {
            Ok(shard.get_log(source.log_id).map(|log| log.get_inherited_offsets()))
        };
        self.query_log(address, get_offsets).await
    }

    async fn find_timestamp_candidate(
        &self,
        address: &PartitionAddress,
        prefix: Option<Prefix>,
        offset: i64,
        timestamp: i64,
    ) -> Result<Option<(Range<i64>, Location)>> {
        let catalog_index = address.catalog_index;
        let find = move |shard: &Shard, source: &LogSource| {
            let prefix = prefix.map_or_else(|| shard.get_contents(source, catalog_index), Ok)?;
            shard.find_timestamp_candidate(source, &prefix, offset, timestamp)
        };
        self.query_log(address, find).await
    }

    async fn find_own_records(
        &self,
        address: &PartitionAddress,
        offset: i64,
    ) -> Result<Option<Range<i64>>> {
        self.query_log(address, move |shard, source| {
            Ok(shard.find_own_records(source.log_id, offset))
        })
        .await
    }

    async fn list_spans(
        &self,
        address: &PartitionAddress,
        offsets: Range<i64>,
    ) -> Result<Vec<Span>> {
        let source = address.source.clone();
        let list = move |machine: &mut ShardMachine| list_spans(machine, &source, offsets);
        Ok(self.access_shard(address.class.get_priority(), address.shard_id, list).await??)
    }
}
