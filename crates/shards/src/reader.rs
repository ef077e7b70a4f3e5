//! The local [`LogReader`]: asks this node's replicas, and reads its segments.

use std::collections::BTreeMap;
use std::sync::Arc;

use async_trait::async_trait;
use forklog_admission::CallMeter;
use forklog_cluster::protocol::{ChunkAddress, PartitionAddress};
use forklog_cluster::{RequestError, Result, TrafficClass};
use forklog_core::ShardId;
use forklog_core::fork::Prefix;
use forklog_core::shard::Chunk;
use forklog_logs::{
    FetchContext, FollowerToken, LogReader, ReadableOffsets, ShardQuery, SlotRead, SlotResult,
};
use forklog_objects::{FallbackChunk, ObjectChunk, ReadPurpose};
use forklog_storage::{ChunkReader, ChunkSource, ReadClass, SegmentError};

use crate::fetch::SlotReader;
use crate::follower_reads::confirm_follower;
use crate::machine::ShardMachine;
use crate::segment_identity::CommittedChunk;
use crate::service::ShardService;

const MAX_LOGS_PER_READ: usize = 256;

impl ShardService {
    pub(crate) fn open_chunk_for(
        &self,
        purpose: ReadPurpose,
        class: ReadClass,
        address: ChunkAddress,
    ) -> (&ChunkReader, Box<dyn ChunkSource + '_>) {
        let local = self.segments.open_chunk(class, address.get_chunk_id());
        let object = self.tiering.as_ref().and_then(|tiering| {
            let reader = tiering.objects.get_reader(class);
            let object = ObjectChunk::open(reader.clone(), tiering.clone(), class, address)?;
            Some(reader.peers.open_chunk(address, Some(Box::new(object))).with_purpose(purpose))
        });
        let source: Box<dyn ChunkSource> = match object {
            Some(object) => Box::new(FallbackChunk::new(address.chunk, local, object)),
            None => Box::new(CommittedChunk { chunk: address.chunk, source: local }),
        };
        (self.segments.get_chunk_reader(class), source)
    }
}

#[async_trait]
impl LogReader for ShardService {
    fn serves_shard(&self, shard_id: ShardId) -> bool {
        self.router
            .host_for(shard_id)
            .get_status()
            .get(&shard_id)
            .is_some_and(|status| status.is_established_leader)
    }

    async fn confirm_follower(&self, shard_id: ShardId) -> Option<Arc<FollowerToken>> {
        confirm_follower(self, shard_id).await
    }

    fn list_problems(&self) -> Vec<String> {
        self.compaction.problems.load().to_vec()
    }

    async fn read_slots(
        &self,
        class: TrafficClass,
        context: &mut FetchContext,
        reads: Vec<SlotRead>,
    ) -> Vec<SlotResult> {
        let mut slot_reader =
            SlotReader { context: context.clone(), notifier: self.notifier.clone() };
        let principal_key = reads.first().map_or(0, |read| read.address.principal_key);
        let mut results = Vec::with_capacity(reads.len());
        // The hosts read one after another, since they share the response's byte budget.
        for (host, reads) in self.router.group_by_host(reads, |read| read.address.shard_id) {
            let meter = CallMeter::new(&self.admission, class, principal_key);
            results = slot_reader.read_slots(host, class, meter, reads, results).await;
        }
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
                let meter = CallMeter::new(&self.admission, class, page[0].principal_key);
                let read_page = move |ShardMachine { shard, .. }: &mut ShardMachine, _| {
                    let _timer = meter.start_timer();
                    Vec::from_iter(
                        page.iter().map(|log| shard.get_contents(&log.source, log.catalog_index)),
                    )
                };
                reads.push((
                    indexes,
                    self.router.host_for(shard_id).read_confirmed(
                        class.get_priority(),
                        shard_id,
                        read_page,
                    ),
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

    async fn confirm_offsets(&self, address: &PartitionAddress) -> Result<ReadableOffsets> {
        let PartitionAddress { class, shard_id, source, catalog_index, .. } = address.clone();
        let get_offsets = move |machine: &mut ShardMachine, _| {
            ReadableOffsets::read(&machine.shard, &source, catalog_index)
        };
        Ok(self
            .router
            .host_for(shard_id)
            .read_confirmed(class.get_priority(), shard_id, get_offsets)
            .await??)
    }

    async fn run_query(&self, address: &PartitionAddress, query: ShardQuery) -> Result<()> {
        let notifier = self.notifier.clone();
        let meter = CallMeter::new(&self.admission, address.class, address.principal_key);
        let (root_id, partition) = (address.source.root_id, address.source.log_id.partition);
        let access = move |machine: &mut ShardMachine| {
            let _timer = meter.start_timer();
            machine
                .shard
                .check_partition(root_id, partition)
                .map(|()| query(machine.open_access(&notifier)))
        };
        Ok(self.access_shard(address.class.get_priority(), address.shard_id, access).await??)
    }

    async fn read_manifest(&self, class: ReadClass, address: ChunkAddress) -> Result<Arc<[Chunk]>> {
        let tiering = self.get_tiering()?;
        Ok(tiering
            .objects
            .get_reader(class)
            .read_manifest(tiering, address, ReadPurpose::Request)
            .await?)
    }

    fn open_chunk(
        &self,
        class: ReadClass,
        address: ChunkAddress,
    ) -> (&ChunkReader, Box<dyn ChunkSource + '_>) {
        self.open_chunk_for(ReadPurpose::Request, class, address)
    }

    fn report_chunk_error(&self, address: ChunkAddress, error: SegmentError) -> RequestError {
        match address.chunk.object {
            Some(_) => error.into(),
            None => self.report_segment_error(address.get_chunk_id().segment_id, error),
        }
    }
}
