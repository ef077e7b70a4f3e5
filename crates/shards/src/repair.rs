//! Finds corrupt or missing segments, and replaces them with a peer's copy.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use forklog_cluster::Result;
use forklog_core::ShardId;
use forklog_storage::{SegmentError, SegmentId, TransferClass};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until};

use crate::reclamation::{get_live_chunks, get_live_ordinals, list_live_segments, shrink_segment};
use crate::segment_identity::check_segment_identity;
use crate::service::ShardService;

const SCRUB_START_DELAY: Duration = Duration::from_secs(1);
const REPAIR_RETRY_DELAY: Duration = Duration::from_secs(1);

fn list_local_shards(service: &ShardService) -> Vec<ShardId> {
    service.router.get_status().keys().copied().collect()
}

/// Returns whether the segment may have chunks to free.
async fn verify_segment(
    service: &ShardService,
    segment_id: SegmentId,
) -> Result<bool, SegmentError> {
    match get_live_chunks(service, segment_id).await {
        Ok(Some(chunks)) if !chunks.get_ordinals().is_empty() => {
            let segments = &service.segments;
            check_segment_identity(segments, TransferClass::Repair, segment_id, &chunks).await?;
            Ok(segments.verify_segment(segment_id, chunks.get_ordinals()).await?.has_dead_chunks)
        }
        _ => Ok(true),
    }
}

/// Reads every segment and checkpoint once, within `scrub_interval_ms`, at an even pace. It starts
/// at a random file, so that a node that restarts often still reaches all.
pub async fn scrub_files(service: &ShardService) {
    let interval = Duration::from_millis(service.cluster.config.scrub_interval_ms);
    sleep(SCRUB_START_DELAY.min(interval)).await;
    // `None` is the shard's checkpoint.
    let mut files = Vec::new();
    for shard_id in list_local_shards(service) {
        let seal_indexes = list_live_segments(service, shard_id, 0).await.unwrap_or_default();
        let seal_indexes = seal_indexes.into_iter().map(Some).chain([None]);
        files.extend(seal_indexes.map(|seal_index| (shard_id, seal_index)));
    }
    let (start_time, file_count) = (Instant::now(), files.len() as u32);
    files.rotate_left(
        (service.cluster.environment.generate_random_u64() % u64::from(file_count.max(1))) as usize,
    );
    for (position, (shard_id, seal_index)) in (1..).zip(files) {
        sleep_until(start_time + interval / file_count * position).await;
        let Some(seal_index) = seal_index else {
            service.router.host_for(shard_id).verify_checkpoint(shard_id).await;
            continue;
        };
        let segment_id = SegmentId { shard_id, seal_index };
        match verify_segment(service, segment_id).await {
            Ok(false) => {}
            Ok(true) => shrink_segment(service, segment_id).await,
            Err(error) => _ = service.report_segment_error(segment_id, error),
        }
    }
}

/// Returns whether the segment is now intact. A read that raced a deletion also reports a segment,
/// so it is verified first.
async fn repair_segment(service: &ShardService, segment_id: SegmentId) -> bool {
    if matches!(get_live_ordinals(service, segment_id).await, Ok(None)) {
        // The snapshot that names it is still being installed.
        return false;
    }
    let replicas = service.cluster.map.load().topology.get_replicas(segment_id.shard_id).to_vec();
    let Err(damage) = verify_segment(service, segment_id).await else {
        shrink_segment(service, segment_id).await;
        return true;
    };
    if matches!(&damage, SegmentError::Io(error) if error.kind() == io::ErrorKind::Unsupported) {
        // A segment of a later release is intact, and must not be replaced.
        return service.cluster.environment.stop_node(&damage.to_string()).await;
    }
    for source in replicas.into_iter().filter(|&replica| replica != service.cluster.config.node_id)
    {
        let result = service.files.copy_segment(source, segment_id, TransferClass::Repair).await;
        if result.is_ok() && verify_segment(service, segment_id).await.is_ok() {
            tracing::warn!(?segment_id, source, %damage, "repaired a segment");
            service.repaired_segments.inc();
            shrink_segment(service, segment_id).await;
            return true;
        }
        tracing::debug!(?segment_id, source, %damage, ?result, "cannot repair a segment from this peer");
    }
    false
}

pub(crate) async fn repair_segments(
    service: Arc<ShardService>,
    mut suspects: mpsc::UnboundedReceiver<SegmentId>,
) {
    let mut damaged = BTreeSet::new();
    loop {
        // A repair that cannot free a segment's dead chunks reports that segment again.
        if damaged.is_empty() && suspects.is_empty() {
            damaged.extend(suspects.recv().await);
        } else {
            sleep(REPAIR_RETRY_DELAY).await;
        }
        damaged.extend(std::iter::from_fn(|| suspects.try_recv().ok()));
        for segment_id in damaged.clone() {
            if repair_segment(&service, segment_id).await {
                damaged.remove(&segment_id);
            }
        }
        service.files.damaged_segments.set(damaged.len() as i64);
    }
}
