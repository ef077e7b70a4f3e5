//! Writes a shard's segments, and copies them from a peer for catch-up and repair.

use std::convert::Infallible;
use std::io;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use forklog_cluster::protocol::{
    CountSegments, DescribeSegment, GetShardSnapshot, PeerRequest, ReadSegment, ShardRequest,
};
use forklog_cluster::{Cluster, TrafficClass};
use forklog_core::NodeId;
use forklog_core::shard::{CachedBatch, SealedChunks};
use forklog_kafka::protocol::ResponseError;
use forklog_replication::{Channel, GroupFiles, GroupId, Host};
use forklog_storage::{Blob, ChunkBatch, SegmentId, SegmentStore, TransferClass};
use futures::TryStreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use prometheus_client::metrics::gauge::Gauge;
use tokio::sync::mpsc;

use crate::disk_account::{DiskAccount, compute_growth};
use crate::machine::ShardMachine;
use crate::moves::{MoveTransfers, choose_transfer_class};
use crate::segment_identity::check_segment_identity;
use crate::space_recovery::{free_deleted_chunks, is_space_scarce};

const GROWTH_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// The queue keeps no batch alive, so a segment that is evicted before its turn is skipped.
pub(crate) type NewSegment = (SegmentId, Weak<Vec<Vec<CachedBatch>>>);

pub(crate) fn convert_chunks(chunks: &SealedChunks) -> Vec<Vec<ChunkBatch>> {
    let convert_batch = |cached: &CachedBatch| ChunkBatch {
        batch: cached.batch.clone(),
        append_time_ms: cached.append_time_ms,
    };
    chunks.iter().map(|batches| batches.iter().map(convert_batch).collect()).collect()
}

#[derive(Clone)]
pub(crate) struct ShardFiles {
    /// Segments that may be missing or corrupt.
    pub suspect_segments: mpsc::UnboundedSender<SegmentId>,
    pub new_segments: mpsc::Sender<NewSegment>,
    pub damaged_segments: Gauge,
    /// The batches of all segments whose write has begun since this node started.
    pub submitted_bytes: Arc<AtomicU64>,
    pub disk_account: Arc<DiskAccount>,
    pub cluster: Arc<Cluster>,
    pub segments: Arc<SegmentStore>,
    pub moves: Arc<MoveTransfers>,
}

impl ShardFiles {
    pub async fn call<R: PeerRequest<Service = ShardRequest>>(
        &self,
        source: NodeId,
        request: R,
    ) -> io::Result<R::Response> {
        let result = match source == self.cluster.config.node_id {
            true => self.cluster.call(source, TrafficClass::Production, request).await,
            false => self.cluster.peers.call(source, Channel::RepairRpc, request).await,
        };
        result.map_err(|error| {
            let is_damaged = error.is(ResponseError::KafkaStorageError);
            io::Error::new(
                if is_damaged { io::ErrorKind::InvalidData } else { io::ErrorKind::Other },
                error.message,
            )
        })
    }

    /// With `is_paced`, the bytes count against `move_rate_mb` on both nodes.
    pub async fn read_range(
        &self,
        (source, segment_id): (NodeId, SegmentId),
        (position, length): (u64, u32),
        class: TransferClass,
        is_paced: bool,
    ) -> io::Result<Bytes> {
        let paced_length = if is_paced { length } else { 0 };
        self.moves.admit_inbound(paced_length).await;
        self.call(source, ReadSegment { segment_id, position, length, paced_length, class }).await
    }

    /// Copies the chunks that are live on `source`. Any other chunk was deleted by a committed entry,
    /// which this replica applies before it serves the chunk's offsets.
    pub async fn copy_segment(
        &self,
        source: NodeId,
        segment_id: SegmentId,
        class: TransferClass,
    ) -> io::Result<()> {
        let describe_segment = || {
            let request = DescribeSegment { segment_id, class };
            self.call(source, request)
        };
        let read_range = |position, length| {
            let is_paced = self.moves.is_paced(segment_id.shard_id, class);
            self.read_range((source, segment_id), (position, length), class, is_paced)
        };
        let mut live_manifest = describe_segment().await?;
        while let Some(manifest) = live_manifest {
            let import =
                self.segments.import_segment(class, segment_id, manifest.clone(), read_range);
            let error = match import.await.map_err(io::Error::from) {
                Err(error) if error.kind() == io::ErrorKind::InvalidData => error,
                result => return result,
            };
            // A chunk that `source` has deleted meanwhile reads as zeros, which is no damage.
            live_manifest = describe_segment().await?;
            if live_manifest == Some(manifest) {
                return Err(error);
            }
        }
        Ok(())
    }

    /// Tries all `sources`, from the one at `turn`. The first of them is the leader. Any other is
    /// dropped from the list after an error that is not damage, since it may be down.
    ///
    /// Leaves a segment that no source can read to repair, so that it does not keep the shard
    /// without a quorum. After a crash, the leader may even need that quorum to learn that it had
    /// already deleted the unreadable chunks.
    async fn copy_or_defer_segment(
        &self,
        sources: &Mutex<Vec<NodeId>>,
        turn: usize,
        segment_id: SegmentId,
        class: TransferClass,
    ) -> io::Result<()> {
        let mut order = sources.lock().clone();
        let (leader, rotation) = (order[0], turn % order.len());
        order.rotate_left(rotation);
        let mut leader_result = Ok(());
        for source in order {
            match self.copy_segment(source, segment_id, class).await {
                Ok(()) => return Ok(()),
                Err(error) if source == leader => leader_result = Err(error),
                Err(error) if error.kind() == io::ErrorKind::InvalidData => {}
                Err(_) => sources.lock().retain(|&other| other != source),
            }
        }
        match leader_result {
            Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                tracing::warn!(?segment_id, leader, %error, "a snapshot's segment is left to repair");
                self.damaged_segments.inc();
                let _ = self.suspect_segments.send(segment_id);
                Ok(())
            }
            result => result,
        }
    }

    /// `segments` has each one's seal index and live bytes. `new_count` is the number of segments that
    /// the leader has written since the snapshot.
    async fn copy_segments(
        &self,
        leader: NodeId,
        shard_id: GroupId,
        segments: Vec<(u64, u64)>,
        new_count: &AtomicUsize,
    ) -> io::Result<()> {
        let sources = Mutex::new(self.moves.list_sources(shard_id, leader));
        let (share, mut copies) = (self.moves.copy_share.clone(), FuturesUnordered::new());
        for (turn, (seal_index, byte_count)) in segments.into_iter().enumerate() {
            let class = match self.moves.is_awaited_by_quorum(shard_id) {
                true => TransferClass::Urgent,
                false => choose_transfer_class(turn, new_count.load(Relaxed)),
            };
            while copies.len() >= share.get_concurrency(class, byte_count) {
                copies.try_next().await?;
            }
            let segment_id = SegmentId { shard_id, seal_index };
            copies.push(self.copy_or_defer_segment(&sources, turn, segment_id, class));
        }
        copies.try_collect().await
    }

    /// Keeps `count` at the number of the leader's segments from `first_index`.
    async fn track_growth(
        &self,
        leader: NodeId,
        shard_id: GroupId,
        first_index: u64,
        count: &AtomicUsize,
    ) -> Infallible {
        loop {
            tokio::time::sleep(GROWTH_POLL_INTERVAL).await;
            let request = CountSegments { shard_id, first_index };
            if let Ok(new_count) = self.call(leader, request).await {
                count.store(new_count, Relaxed);
            }
        }
    }
}

#[async_trait]
impl GroupFiles<ShardMachine> for ShardFiles {
    async fn write_files(
        &self,
        shard_id: GroupId,
        _: u64,
        (seal_index, chunks): &(u64, SealedChunks),
        blobs: &[Blob],
        is_urgent: bool,
    ) -> io::Result<()> {
        let batch_sizes = chunks.iter().flatten().map(|cached| cached.batch.bytes.len() as u64);
        self.submitted_bytes.fetch_add(batch_sizes.sum(), Relaxed);
        if chunks.is_empty() {
            return Ok(());
        }
        let id = SegmentId { shard_id, seal_index: *seal_index };
        self.segments.write_segment_at_pace(id, &convert_chunks(chunks), blobs, !is_urgent).await?;
        let _ = self.new_segments.try_send((id, Arc::downgrade(chunks)));
        Ok(())
    }

    async fn fetch_snapshot(&self, source: NodeId, shard_id: GroupId) -> io::Result<Bytes> {
        self.call(source, GetShardSnapshot { shard_id }).await
    }

    async fn fetch_files(
        &self,
        host: &Host<ShardMachine>,
        source: NodeId,
        shard_id: GroupId,
        machine: &ShardMachine,
        durable_index: u64,
    ) -> io::Result<()> {
        let mut present = self.segments.list_segments(shard_id).await?;
        present.sort_unstable();
        let mut missing = Vec::new();
        for seal_index in Vec::from_iter(machine.shard.iter_segments(0)) {
            // A later file is from an interrupted copy, or from an abandoned history.
            let is_committed = async {
                let (id, chunks) =
                    (SegmentId { shard_id, seal_index }, machine.shard.get_live_chunks(seal_index));
                check_segment_identity(&self.segments, TransferClass::Urgent, id, &chunks)
                    .await
                    .is_ok()
            };
            if present.binary_search(&seal_index).is_err()
                || seal_index > durable_index && !is_committed.await
            {
                missing.push((seal_index, machine.shard.count_live_bytes(&[seal_index])));
            }
        }
        let missing_bytes = missing.iter().map(|(_, byte_count)| byte_count).sum();
        let sizes = (missing_bytes, compute_growth(host, shard_id, machine).await);
        let _admission = self.disk_account.admit_snapshot(&self.cluster, shard_id, sizes).await?;
        let end_index = machine.shard.iter_segments(0).last().map_or(0, |index| index + 1);
        let new_count = AtomicUsize::new(0);
        tokio::select! {
            biased;
            result = self.copy_segments(source, shard_id, missing, &new_count) => result,
            never = self.track_growth(source, shard_id, end_index, &new_count) => match never {},
        }
    }

    async fn free_deleted_files(
        &self,
        host: &Host<ShardMachine>,
        shard_id: GroupId,
        machine: &ShardMachine,
        logged_indexes: Range<u64>,
    ) {
        if is_space_scarce(&self.cluster).await {
            let offset = machine.shard.get_seal_offset();
            let seal_indexes = logged_indexes.start + offset..logged_indexes.end + offset;
            free_deleted_chunks(host, &self.segments, shard_id, machine, seal_indexes).await;
        }
    }

    async fn remove_files(&self, shard_id: GroupId) -> io::Result<()> {
        Ok(self.segments.remove_shard(shard_id).await?)
    }
}
