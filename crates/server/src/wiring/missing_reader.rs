//! Refuses every read, until replay nodes have their reader.

use std::ops::Range;
use std::sync::atomic::AtomicUsize;
use std::time::Duration;

use async_trait::async_trait;
use forklog_cluster::protocol::PartitionAddress;
use forklog_cluster::{RequestError, Result, TrafficClass};
use forklog_core::ShardId;
use forklog_core::fork::Prefix;
use forklog_core::shard::Location;
use forklog_kafka::records::{RecordPosition, StoredBatch};
use forklog_logs::{
    FetchContext, LogReader, ReadPlan, SealedChunkReader, SlotRead, SlotResult, Span,
};
use forklog_storage::{BlockQuery, ChunkId, ReadClass};

pub(super) struct MissingReader;

fn refuse_read<T>() -> Result<T> {
    Err(RequestError::not_leader("this replay node has no reader"))
}

#[async_trait]
impl SealedChunkReader for MissingReader {
    async fn read_chunk(
        &self,
        _: ReadClass,
        _: ChunkId,
        _: Range<i64>,
        _: usize,
    ) -> Result<Vec<StoredBatch>> {
        refuse_read()
    }

    async fn find_timestamp_in_chunk(
        &self,
        _: ReadClass,
        _: ChunkId,
        _: Range<i64>,
        _: i64,
    ) -> Result<Option<RecordPosition>> {
        refuse_read()
    }

    async fn select_summarized_blocks(
        &self,
        _: ReadClass,
        _: ChunkId,
        _: &BlockQuery,
        _: &AtomicUsize,
    ) -> Result<Option<Vec<Range<i64>>>> {
        refuse_read()
    }

    async fn select_blocks(
        &self,
        _: ReadClass,
        _: ChunkId,
        _: Range<i64>,
        _: &BlockQuery,
        _: &AtomicUsize,
    ) -> Result<Vec<Range<i64>>> {
        refuse_read()
    }
}

#[async_trait]
impl LogReader for MissingReader {
    fn serves_shard(&self, _: ShardId) -> bool {
        true
    }

    async fn read_slots(
        &self,
        _: TrafficClass,
        _: &mut FetchContext,
        reads: Vec<SlotRead>,
    ) -> Vec<SlotResult> {
        reads.into_iter().map(|read| (read, refuse_read())).collect()
    }

    async fn confirm_contents(
        &self,
        _: TrafficClass,
        addresses: Vec<PartitionAddress>,
    ) -> Vec<Result<Prefix>> {
        addresses.iter().map(|_| refuse_read()).collect()
    }

    async fn confirm_offsets(&self, _: &PartitionAddress) -> Result<(Range<i64>, bool)> {
        refuse_read()
    }

    async fn wait_for_record(&self, _: &PartitionAddress, _: i64, _: Duration) -> Result<()> {
        refuse_read()
    }

    async fn plan_read(&self, _: &PartitionAddress, _: Range<i64>, _: usize) -> Result<ReadPlan> {
        refuse_read()
    }

    async fn get_inherited_offsets(&self, _: &PartitionAddress) -> Result<Option<Range<i64>>> {
        refuse_read()
    }

    async fn find_timestamp_candidate(
        &self,
        _: &PartitionAddress,
        _: Option<Prefix>,
        _: i64,
        _: i64,
    ) -> Result<Option<(Range<i64>, Location)>> {
        refuse_read()
    }

    async fn find_own_records(&self, _: &PartitionAddress, _: i64) -> Result<Option<Range<i64>>> {
        refuse_read()
    }

    async fn list_spans(&self, _: &PartitionAddress, _: Range<i64>) -> Result<Vec<Span>> {
        refuse_read()
    }
}
