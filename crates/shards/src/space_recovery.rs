//! Frees the space of deletions that a replica has not applied. A full node cannot store the entries
//! that carry them, so it reads them from the leader's checkpoint, which takes no space.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use forklog_cluster::Cluster;
use forklog_core::ShardId;
use forklog_storage::{SegmentId, SegmentStore};

use crate::machine::ShardMachine;
use crate::service::ShardService;

const PASS_INTERVAL: Duration = Duration::from_secs(5);

/// Whether a second copy of this node's files might not fit.
pub(crate) async fn is_space_scarce(cluster: &Cluster) -> bool {
    let space = cluster.environment.disk.get_space(&cluster.config.data_dir).await;
    cluster.config.disk_limit_mb.is_some()
        || space.is_ok_and(|space| space.available_bytes < space.total_bytes / 2)
}

/// Frees the chunks that `snapshot`, a committed state, no longer has. It skips `kept_indexes`.
pub(crate) async fn free_deleted_chunks(
    segments: &SegmentStore,
    shard_id: ShardId,
    snapshot: &ShardMachine,
    kept_indexes: Range<u64>,
) {
    for seal_index in segments.list_segments(shard_id).await.unwrap_or_default() {
        if seal_index <= snapshot.durable_index && !kept_indexes.contains(&seal_index) {
            let (id, ordinals) =
                (SegmentId { shard_id, seal_index }, snapshot.shard.list_kept_ordinals(seal_index));
            if let Err(error) = segments.retain_chunks(id, &ordinals).await {
                tracing::debug!(?id, %error, "cannot free a segment's deleted chunks");
            }
        }
    }
}

/// It also frees the segments of checkpoints that are not durable yet, since they can take the
/// space that those need. A restart then finds blobs of its WAL missing, and recovers from its peers.
pub(crate) async fn free_space_of_lagging_replicas(service: Arc<ShardService>) {
    loop {
        tokio::time::sleep(PASS_INTERVAL).await;
        for (&shard_id, status) in service.host.get_status().iter() {
            let view = service.cluster.gossip.get_view().clone();
            let (shard, node_id) = (view.get_shard(shard_id), service.cluster.config.node_id);
            if service.disk_report.load().is_full
                && !status.is_diverged
                && !shard.in_sync_replicas.contains(&node_id)
                && let Some(leader) = shard.leader.filter(|&leader| leader != node_id)
                && let Ok(snapshot) = service.host.fetch_peer_state(leader, shard_id).await
            {
                free_deleted_chunks(&service.segments, shard_id, &snapshot, 0..0).await;
            }
        }
    }
}
