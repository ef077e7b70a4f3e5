//! Serves the cache misses of replay nodes, on any replica, as fork work. Another replica that cannot
//! read an object asks in the same way, and gets only local copies.

use std::sync::Arc;

use bytes::Bytes;
use forklog_admission::{ForkWork, MemoryUse};
use forklog_cluster::protocol::{
    ChunkAddress, HistoryId, ListUploadedChunks, PartitionAddress, ReadChunkIndex,
    ReadChunkSummaries, ReadRecords,
};
use forklog_cluster::{Result, TrafficClass};
use forklog_core::shard::{Chunk, Location, LogSource, ReadError, Shard};
use forklog_core::{LogId, NodeId};
use forklog_logs::{LogReader, PartitionReader, Piece};
use forklog_replication::{Priority, ReplicaError, Replicas};
use forklog_storage::{ReadClass, StoredSummaries, read_with_permit};

use crate::machine::ShardMachine;
use crate::service::ShardService;

/// The pacer delays all other fork work by the cost that it admits at once.
const MAX_ADMITTED_BYTES: usize = 256 << 10;

/// A replay node's reads of each topic or fork count as one principal. As a single one, it would get
/// the share of one appending agent, and the agents that it serves could not read their tails.
fn get_principal_key(peer: NodeId, log_id: LogId) -> u64 {
    !(log_id.owner_id << 16 | u64::from(peer))
}

fn is_storage_node(service: &ShardService, peer: NodeId) -> bool {
    service.cluster.map.load().topology.iter_members().any(|(node_id, _)| node_id == peer)
}

/// Returns `chunk` without its object, so that its read uses neither the store nor another replica.
fn select_local_copy(shard: &Shard, chunk: Chunk) -> Option<Chunk> {
    (chunk.object.is_none() || shard.has_local_copy(&chunk)).then(|| chunk.get_identity())
}

pub(crate) async fn read_records(
    service: &ShardService,
    peer: NodeId,
    request: ReadRecords,
) -> Result<Bytes> {
    let ReadRecords { shard_id, log_id, byte_count, .. } = request;
    let source = Arc::new(LogSource::from_stored_log(log_id));
    let (class, principal_key) = (TrafficClass::Fork, get_principal_key(peer, log_id));
    let address = PartitionAddress { class, principal_key, shard_id, source, catalog_index: 0 };
    let (reader, is_local_only) = (service.open_partition(address), is_storage_node(service, peer));
    let byte_count = (byte_count as usize).min(forklog_logs::MAX_BATCH_BYTES as usize);
    service.admission.pacer.admit_work(principal_key, ForkWork::Request).await;
    for admitted_bytes in (0..byte_count).step_by(MAX_ADMITTED_BYTES) {
        let byte_count = (byte_count - admitted_bytes).min(MAX_ADMITTED_BYTES);
        service.admission.pacer.admit_work(principal_key, ForkWork::Response { byte_count }).await;
    }
    let memory = &service.admission.memory;
    let reserve = || memory.reserve_bytes(principal_key, MemoryUse::ForkResponse, byte_count);
    let read = || collect_records(service, &reader, &request, byte_count, is_local_only);
    let (_permit, records) =
        read_with_permit(service.cluster.has_object_store(), reserve, read).await?;
    service.shard_caches.sent_bytes.inc_by(records.len() as u64);
    Ok(records)
}

async fn collect_records(
    service: &ShardService,
    reader: &PartitionReader<'_>,
    &ReadRecords { shard_id, log_id, ref offsets, history_id, .. }: &ReadRecords,
    byte_count: usize,
    is_local_only: bool,
) -> Result<Bytes> {
    let (mut offsets, process_id) = (offsets.clone(), service.shard_caches.process_id);
    let mut records = Vec::with_capacity(byte_count);
    while !offsets.is_empty() && records.len() < byte_count {
        let (source, start, max_bytes) =
            (reader.address.source.clone(), offsets.start, byte_count - records.len());
        let locate_piece = move |replicas: &mut Replicas<ShardMachine>| -> Result<Piece> {
            let replica = replicas.get_mut(shard_id)?;
            let own_history_id =
                replica.get_leader_term().map(|term| HistoryId { process_id, term });
            if history_id.is_some() && history_id != own_history_id {
                return Err(ReplicaError::NotLeader.into());
            }
            let shard = &replica.get_machine().shard;
            shard.check_partition(log_id.owner_id, log_id.partition)?;
            let offset = shard.skip_deleted_offsets(log_id, start);
            let (mut location, end_offset) = shard.locate_batches(&source, offset, max_bytes)?;
            if is_local_only && let Location::Sealed { chunk, .. } = &mut location {
                *chunk = select_local_copy(shard, *chunk).ok_or(ReadError::Unavailable)?;
            }
            Ok(Piece::new(location, offset..end_offset, max_bytes))
        };
        let piece = service.router.host_for(shard_id).call(Priority::Low, locate_piece).await?;
        for batch in reader.read_piece(piece).await? {
            if batch.base_offset < offsets.end {
                batch.encode(&mut records);
            }
            offsets.start = batch.get_end_offset();
        }
    }
    Ok(records.into())
}

/// A wide fork makes thousands of small requests, which cost more than their bytes.
async fn admit_read(service: &ShardService, peer: NodeId, log_id: LogId) -> ReadClass {
    let principal = get_principal_key(peer, log_id);
    service.admission.pacer.admit_work(principal, ForkWork::Request).await;
    ReadClass::Fork { principal, fork_id: log_id.owner_id }
}

/// Fails unless this replica has exactly that chunk. Returns it with its present object, if any.
async fn find_own_chunk(
    service: &ShardService,
    peer: NodeId,
    class: ReadClass,
    address: ChunkAddress,
) -> Result<ChunkAddress> {
    let ChunkAddress { shard_id, log_id, chunk: Chunk { base_offset, .. } } = address;
    let is_local_only = is_storage_node(service, peer);
    let find_chunk = move |ShardMachine { shard, durable_index, .. }: &mut ShardMachine| {
        let chunk = shard.find_durable_chunk(log_id, base_offset, *durable_index)?;
        if is_local_only { select_local_copy(shard, chunk) } else { Some(chunk) }
    };
    let mut own = service.access_shard(Priority::Low, shard_id, find_chunk).await?;
    if let Some(chunk) = own.filter(Chunk::is_manifest) {
        let chunks = service.read_manifest(class, ChunkAddress { chunk, ..address }).await?;
        own = chunks.iter().copied().find(|chunk| chunk.base_offset == base_offset);
    }
    let own = own.filter(|chunk| chunk.get_identity() == address.chunk.get_identity());
    Ok(ChunkAddress { chunk: own.ok_or(ReadError::Unavailable)?, ..address })
}

pub(crate) async fn list_uploaded_chunks(
    service: &ShardService,
    peer: NodeId,
    ListUploadedChunks { shard_id, log_id, offset }: ListUploadedChunks,
) -> Result<Vec<Chunk>> {
    let class = admit_read(service, peer, log_id).await;
    service.get_tiering()?.list_uploaded_chunks(class, shard_id, log_id, offset, false).await
}

pub(crate) async fn read_chunk_index(
    service: &ShardService,
    peer: NodeId,
    ReadChunkIndex { address }: ReadChunkIndex,
) -> Result<Bytes> {
    let class = admit_read(service, peer, address.log_id).await;
    let address = find_own_chunk(service, peer, class, address).await?;
    let (reader, source) = service.open_chunk(class, address);
    let index = reader.read_index(&*source).await;
    Ok(index.map_err(|error| service.report_chunk_error(address, error))?.encode())
}

pub(crate) async fn read_chunk_summaries(
    service: &ShardService,
    peer: NodeId,
    ReadChunkSummaries { address }: ReadChunkSummaries,
) -> Result<StoredSummaries> {
    let class = admit_read(service, peer, address.log_id).await;
    let address = find_own_chunk(service, peer, class, address).await?;
    let (_, source) = service.open_chunk(class, address);
    Ok(source.read_summaries().await?)
}
