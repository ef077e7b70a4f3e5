//! Frees the space of deletions and uploads that a replica has not applied. A full node gets none of
//! the entries that carry them, so it reads them from the leader's checkpoint, which takes no space.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use forklog_cluster::Cluster;
use forklog_core::ShardId;
use forklog_replication::{Host, Priority, ReplicaError};
use forklog_storage::{SegmentId, SegmentStore};

use crate::disk_account::compute_growth;
use crate::machine::ShardMachine;
use crate::reserve_file::{extend_reserve_file, release_reserve_file};
use crate::service::ShardService;

const PASS_INTERVAL: Duration = Duration::from_secs(5);
/// Bounds one call on the replication thread.
const MANIFESTS_PER_PAGE: usize = 32;

/// Whether a second copy of this node's files might not fit.
pub(crate) async fn is_space_scarce(cluster: &Cluster) -> bool {
    let space = cluster.environment.disk.get_space(&cluster.config.data_dir).await;
    cluster.config.disk_limit_mb.is_some()
        || space.is_ok_and(|space| space.available_bytes < space.total_bytes / 2)
}

/// Returns, by seal index, the ordinals that the local replica keeps and `snapshot` has folded. A
/// manifest names no segment, so only the local state can tell these chunks from deleted ones.
async fn list_folded_ordinals(
    host: &Host<ShardMachine>,
    shard_id: ShardId,
    snapshot: &ShardMachine,
) -> Result<BTreeMap<u64, Vec<u32>>, ReplicaError> {
    let mut ordinals = BTreeMap::<u64, Vec<u32>>::new();
    for manifests in snapshot.shard.list_manifests().chunks(MANIFESTS_PER_PAGE) {
        let manifests = manifests.to_vec();
        let page = host.call(Priority::Low, move |replicas| {
            let shard = &replicas.get_mut(shard_id)?.get_machine_mut().shard;
            let positions = manifests.iter().flat_map(|(id, chunk)| {
                shard.list_kept_positions(*id, &(chunk.base_offset..chunk.end_offset))
            });
            Ok::<_, ReplicaError>(Vec::from_iter(positions))
        });
        for (seal_index, ordinal) in page.await? {
            ordinals.entry(seal_index).or_default().push(ordinal);
        }
    }
    Ok(ordinals)
}

/// Frees the chunks that `snapshot`, a committed state, has deleted. It skips `kept_indexes`, and
/// keeps the uploaded and folded chunks for which the local state may have no object. The segments
/// after `kept_indexes` are from interrupted copies, and the local state names none of their chunks.
pub(crate) async fn free_deleted_chunks(
    host: &Host<ShardMachine>,
    segments: &SegmentStore,
    shard_id: ShardId,
    snapshot: &ShardMachine,
    kept_indexes: Range<u64>,
) {
    let Ok(mut folded_ordinals) = list_folded_ordinals(host, shard_id, snapshot).await else {
        return;
    };
    for seal_index in segments.list_segments(shard_id).await.unwrap_or_default() {
        if seal_index <= snapshot.durable_index && !kept_indexes.contains(&seal_index) {
            let id = SegmentId { shard_id, seal_index };
            let mut ordinals = match seal_index < kept_indexes.end {
                true => snapshot.shard.list_kept_ordinals(seal_index),
                false => snapshot.shard.get_live_ordinals(seal_index).to_vec(),
            };
            ordinals.extend(folded_ordinals.remove(&seal_index).unwrap_or_default());
            ordinals.sort_unstable();
            if let Err(error) = segments.retain_chunks(id, &ordinals).await {
                tracing::debug!(?id, %error, "cannot free a segment's deleted chunks");
            }
        }
    }
}

/// It also frees the segments of checkpoints that are not durable yet, since they can take the
/// space that those need. A restart then finds blobs of its WAL missing, and recovers from its peers.
/// With a manifest in the leader's state it keeps them: the local state may not name their chunks yet.
pub(crate) async fn free_space_of_lagging_replicas(service: Arc<ShardService>) {
    loop {
        tokio::time::sleep(PASS_INTERVAL).await;
        let report = service.disk_report.load_full();
        if service.tiering.is_some()
            && let Err(error) = extend_reserve_file(&service.cluster, &report).await
        {
            tracing::debug!(%error, "cannot extend the reserve file");
        }
        for (&shard_id, status) in service.router.get_status().iter() {
            let view = service.cluster.gossip.get_view().clone();
            let (shard, node_id) = (view.get_shard(shard_id), service.cluster.config.node_id);
            if service.disk_report.load().is_full
                && !status.is_diverged
                && !shard.in_sync_replicas.contains(&node_id)
                && let Some(leader) = shard.leader.filter(|&leader| leader != node_id)
                && let Ok(snapshot) =
                    service.router.host_for(shard_id).fetch_peer_state(leader, shard_id).await
                && let Ok(durable_index) = service
                    .access_shard(Priority::Low, shard_id, |machine| machine.durable_index)
                    .await
            {
                let kept_indexes = match snapshot.shard.get_objects().count_manifests() {
                    0 => u64::MAX..u64::MAX,
                    _ => durable_index + 1..u64::MAX,
                };
                let (host, segments) = (service.router.host_for(shard_id), &service.segments);
                free_deleted_chunks(host, segments, shard_id, &snapshot, kept_indexes).await;
                if compute_growth(host, shard_id, &snapshot).await == 0 {
                    if let Err(error) = release_reserve_file(&service.cluster, &report).await {
                        tracing::debug!(%error, "cannot release the reserve file");
                    }
                    host.skip_to_leader_checkpoint(shard_id);
                }
            }
        }
    }
}
