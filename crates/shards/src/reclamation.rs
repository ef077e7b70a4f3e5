//! Frees the chunks and segment files that a shard's state no longer has.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use forklog_cluster::Result;
use forklog_core::ShardId;
use forklog_core::catalog::ClusterMap;
use forklog_core::shard::LiveChunks;
use forklog_replication::Priority;
use forklog_storage::{SegmentError, SegmentId};
use futures::{StreamExt, stream};
use tokio::time::sleep;

use crate::machine::ShardMachine;
use crate::paging::list_ids_in_pages;
use crate::service::ShardService;

const PASS_INTERVAL: Duration = Duration::from_secs(1);
/// About 70 microseconds on the replication thread.
const SEGMENTS_PER_PAGE: usize = 4096;
/// A restart at once reads the indexes of at least this many of a shard's newest segments.
const RECONCILED_SEGMENT_COUNT: usize = 16;
/// The others follow after this part of `erasure_deadline_ms`, in which the node can catch up.
const DEFERRED_DELAY_PERCENT: u64 = 20;
const DEFERRED_SEGMENT_INTERVAL: Duration = Duration::from_millis(100);
/// Indexes and summaries, relative to the batches.
const MAX_OVERHEAD_PERCENT: u64 = 5;
/// Syncs limit the rate at which files up to this size are freed, so several are freed at a time.
const MAX_SMALL_FILE_BYTES: u64 = 256 << 10;
const CONCURRENT_SMALL_FILES: usize = 8;

pub(crate) async fn list_live_segments(
    service: &ShardService,
    shard_id: ShardId,
    first_index: u64,
) -> Result<Vec<u64>> {
    let read_page = |first_index| {
        service.access_shard(Priority::Low, shard_id, move |machine| {
            Vec::from_iter(machine.shard.iter_segments(first_index).take(SEGMENTS_PER_PAGE))
        })
    };
    list_ids_in_pages(first_index, SEGMENTS_PER_PAGE, read_page).await
}

/// Returns `None` for a segment that is not written yet. One that this replica's state does not
/// reach is never taken for garbage, so a lost checkpoint deletes nothing.
pub(crate) async fn get_live_chunks(
    service: &ShardService,
    segment_id: SegmentId,
) -> Result<Option<LiveChunks>> {
    let SegmentId { shard_id, seal_index } = segment_id;
    let get_chunks = move |machine: &mut ShardMachine| {
        (seal_index <= machine.durable_index).then(|| machine.shard.get_live_chunks(seal_index))
    };
    service.access_shard(Priority::Low, shard_id, get_chunks).await
}

pub(crate) async fn get_live_ordinals(
    service: &ShardService,
    segment_id: SegmentId,
) -> Result<Option<Vec<u32>>> {
    Ok(get_live_chunks(service, segment_id).await?.map(|chunks| chunks.get_ordinals().to_vec()))
}

/// Like [`get_live_ordinals`], with those of the local copies of uploaded chunks.
async fn get_kept_ordinals(service: &ShardService, segment_id: SegmentId) -> Option<Vec<u32>> {
    let SegmentId { shard_id, seal_index } = segment_id;
    let get_ordinals = move |machine: &mut ShardMachine| {
        (seal_index <= machine.durable_index).then(|| machine.shard.list_kept_ordinals(seal_index))
    };
    service.access_shard(Priority::Low, shard_id, get_ordinals).await.ok()?
}

pub(crate) async fn shrink_segment(service: &ShardService, segment_id: SegmentId) {
    let Some(ordinals) = get_kept_ordinals(service, segment_id).await else { return };
    let mut result = service.segments.retain_chunks(segment_id, &ordinals).await;
    // Copies of uploaded chunks are not worth a repair.
    if let Err(SegmentError::Missing | SegmentError::Corrupt(_)) = result
        && let Ok(Some([])) =
            get_live_ordinals(service, segment_id).await.as_ref().map(Option::as_deref)
    {
        let forget = move |machine: &mut ShardMachine| {
            machine.shard.forget_local_copies(segment_id.seal_index)
        };
        let _ = service.access_shard(Priority::Low, segment_id.shard_id, forget).await;
        result = service.segments.retain_chunks(segment_id, &[]).await;
    }
    if let Err(error) = result {
        service.report_segment_error(segment_id, error);
    }
}

/// Large files take turns, since each is freed at the highest rate that delays no WAL sync.
async fn shrink_segments(service: &ShardService, shard_id: ShardId, seal_indexes: Vec<u64>) {
    let large_file_lock = &tokio::sync::Mutex::new(());
    let shrink = |seal_index| async move {
        let segment_id = SegmentId { shard_id, seal_index };
        let _guard = match service.segments.measure_segment(segment_id).await {
            Ok(..=MAX_SMALL_FILE_BYTES) => None,
            _ => Some(large_file_lock.lock().await),
        };
        shrink_segment(service, segment_id).await;
    };
    stream::iter(seal_indexes).for_each_concurrent(CONCURRENT_SMALL_FILES, shrink).await;
}

/// Lists the shard's segment files, and forgets the local copies in all other written segments.
async fn list_stored_segments(
    service: &ShardService,
    shard_id: ShardId,
) -> Result<Arc<BTreeSet<u64>>> {
    let durable_index =
        service.access_shard(Priority::Low, shard_id, |machine| machine.durable_index).await?;
    let Ok(stored) = service.segments.list_segments(shard_id).await else {
        return Ok(Arc::default());
    };
    let (stored, mut next_index) = (Arc::new(BTreeSet::from_iter(stored)), Some(0));
    while let Some(first_index) = next_index {
        let stored = stored.clone();
        let forget_page = move |machine: &mut ShardMachine| {
            machine.shard.forget_absent_copies(first_index..=durable_index, &stored)
        };
        next_index = service.access_shard(Priority::Low, shard_id, forget_page).await?;
    }
    Ok(stored)
}

/// Whether the shard's files are about as large as its live chunks, so that few dead ones remain.
async fn has_expected_size(service: &ShardService, shard_id: ShardId) -> bool {
    let get_bytes = |machine: &mut ShardMachine| {
        machine.shard.get_segment_bytes() + machine.shard.get_local_copy_bytes()
    };
    let live_bytes = service.access_shard(Priority::Low, shard_id, get_bytes).await.unwrap_or(0);
    let expected_bytes = live_bytes..live_bytes / 100 * (100 + MAX_OVERHEAD_PERCENT);
    let byte_count = service.segments.measure_shard(shard_id).await;
    byte_count.is_ok_and(|byte_count| expected_bytes.contains(&byte_count))
}

/// False for the child of a split until `map` has that split.
pub(crate) fn has_shard_state(map: &ClusterMap, shard_id: ShardId) -> bool {
    map.topology.is_shard_complete(shard_id) || map.shard_table.find_origin(shard_id).is_some()
}

/// After a restart or a snapshot: repeats deletions that were interrupted or never seen, and finds
/// missing files. Only its index shows whether a segment has lost its last chunks, so an old one
/// without a gap in its ordinals is read last, and slowly.
async fn reconcile_shard(service: Arc<ShardService>, shard_id: ShardId) {
    // The child of a split has its files before the state that refers to them.
    while !has_shard_state(&service.cluster.map.load(), shard_id) {
        sleep(PASS_INTERVAL).await;
    }
    let Ok(live) = list_live_segments(&service, shard_id, 0).await else { return };
    let live = BTreeSet::from_iter(live);
    let Ok(stored) = list_stored_segments(&service, shard_id).await else { return };
    let has_expected_size = has_expected_size(&service, shard_id).await;
    let mut deferred_ids = Vec::new();
    for (age, seal_index) in (&live | &*stored).into_iter().rev().enumerate() {
        let segment_id = SegmentId { shard_id, seal_index };
        if has_expected_size
            && age >= RECONCILED_SEGMENT_COUNT
            && stored.contains(&seal_index)
            && let Some(ordinals) = get_kept_ordinals(&service, segment_id).await
            && ordinals.last().is_some_and(|&last| last as usize + 1 == ordinals.len())
        {
            deferred_ids.push(segment_id);
            continue;
        }
        shrink_segment(&service, segment_id).await;
    }
    let delay_ms = service.cluster.config.erasure_deadline_ms * DEFERRED_DELAY_PERCENT / 100;
    sleep(Duration::from_millis(delay_ms)).await;
    for segment_id in deferred_ids {
        shrink_segment(&service, segment_id).await;
        sleep(DEFERRED_SEGMENT_INTERVAL).await;
    }
}

pub(crate) async fn free_dead_chunks(service: Arc<ShardService>) {
    loop {
        service.wait_for_deletion_pass(PASS_INTERVAL).await;
        let take_work = |machine: &mut ShardMachine| {
            let seal_indexes: Vec<_> =
                std::iter::from_fn(|| machine.shard.pop_shrunk_segment(machine.durable_index))
                    .take(SEGMENTS_PER_PAGE)
                    .collect();
            (std::mem::take(&mut machine.is_reconciliation_due), seal_indexes)
        };
        for (shard_id, (is_reconciliation_due, seal_indexes)) in
            service.access_local_shards(take_work).await
        {
            if is_reconciliation_due {
                service.cluster.environment.spawn(
                    forklog_env::Pool::Background,
                    reconcile_shard(service.clone(), shard_id),
                );
            }
            shrink_segments(&service, shard_id, seal_indexes).await;
        }
    }
}
