//! Copies chunks from a parent's segments to those of its pending child on this node.

use std::collections::BTreeMap;
use std::time::Duration;

use forklog_cluster::protocol::{CopyParentSegment, DescribeSegment, ListSegmentFiles};
use forklog_cluster::{RequestError, Result};
use forklog_core::shard::LiveChunks;
use forklog_core::{NodeId, ShardId};
use forklog_env::Pool;
use forklog_storage::{SegmentError, SegmentId, TransferClass};
use futures::FutureExt;
use futures::future::{RemoteHandle, Shared};
use parking_lot::Mutex;
use tokio::time::timeout;

use super::wait_while_live;
use crate::files::ShardFiles;
use crate::segment_identity::check_segment_identity;
use crate::service::ShardService;

/// A paced copy can take longer than a call may.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(1);

type RunningCopy = Shared<RemoteHandle<Result<bool>>>;

/// By the child's segment. A repeated request joins the running copy.
#[derive(Default)]
pub(crate) struct ParentCopies(Mutex<BTreeMap<SegmentId, RunningCopy>>);

pub(crate) async fn list_segment_files(
    service: &ShardService,
    ListSegmentFiles { shard_id }: ListSegmentFiles,
) -> Result<Vec<u64>> {
    Ok(service.segments.list_segments(shard_id).await.map_err(SegmentError::Io)?)
}

struct SegmentCopy {
    files: ShardFiles,
    parent_id: ShardId,
    segment_id: SegmentId,
    chunks: LiveChunks,
    class: TransferClass,
}

impl SegmentCopy {
    async fn check_identity(&self) -> Result<(), SegmentError> {
        check_segment_identity(&self.files.segments, self.class, self.segment_id, &self.chunks)
            .await
    }

    /// Returns `false` if one of the chunks is no longer live.
    async fn copy_from(&self, source: NodeId) -> Result<bool, SegmentError> {
        let Self { ref files, segment_id, class, .. } = *self;
        let source_id = SegmentId { shard_id: self.parent_id, ..segment_id };
        let manifest = files.call(source, DescribeSegment { segment_id: source_id, class }).await?;
        let Some(manifest) = manifest else { return Ok(false) };
        let manifest =
            manifest.select_chunks(source_id, segment_id.shard_id, self.chunks.get_ordinals())?;
        let Some(manifest) = manifest else { return Ok(false) };
        let is_paced = class == TransferClass::Repair;
        let read_range = |position, length| {
            files.read_range((source, source_id), (position, length), class, is_paced)
        };
        files.segments.import_segment(class, segment_id, manifest, read_range).await?;
        self.check_identity().await.map(|()| true)
    }

    /// A segment only loses chunks, and a copy has all that were requested. So a file from an earlier
    /// request has these too.
    async fn run(self) -> Result<bool> {
        let cluster = &self.files.cluster;
        let mut result = self.check_identity().await.map(|()| true).map_err(RequestError::from);
        let mut sources = cluster.map.load().topology.get_replicas(self.parent_id).to_vec();
        let rotation = self.segment_id.seal_index as usize % sources.len().max(1);
        sources.rotate_left(rotation);
        sources.retain(|source| cluster.gossip.get_view().live_nodes.contains_key(source));
        for source in sources {
            if result.is_err() {
                let copy = async { Ok(self.copy_from(source).await?) };
                result = wait_while_live(cluster, source, copy).await.flatten();
            }
        }
        result
    }
}

pub(crate) async fn copy_parent_segment(
    service: &ShardService,
    request: CopyParentSegment,
) -> Result<Option<bool>> {
    let CopyParentSegment { child_id, chunks: mut listed_chunks, class } = request;
    let parent_id = service.cluster.map.load().topology.find_pending_parent(child_id);
    let (Some(parent_id), Some(first), true) =
        (parent_id, listed_chunks.first(), service.router.get_status().contains_key(&child_id))
    else {
        return Err(RequestError::timed_out(format!(
            "this node has no pending replica of shard {child_id}"
        )));
    };
    let segment_id = SegmentId { shard_id: child_id, seal_index: first.seal_index };
    let start_copy = || {
        let mut chunks = LiveChunks::default();
        listed_chunks.sort_unstable_by_key(|chunk| chunk.ordinal);
        listed_chunks.iter().for_each(|chunk| chunks.add_chunk(chunk));
        let copy =
            SegmentCopy { files: service.files.clone(), parent_id, segment_id, chunks, class };
        service.cluster.environment.spawn_with_handle(Pool::Background, copy.run()).shared()
    };
    let copy = {
        let mut copies = service.parent_copies.0.lock();
        copies.retain(|_, copy| copy.clone().now_or_never().is_none());
        copies.entry(segment_id).or_insert_with(start_copy).clone()
    };
    timeout(RESPONSE_TIMEOUT, copy).await.ok().transpose()
}
