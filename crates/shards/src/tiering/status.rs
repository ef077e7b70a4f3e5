//! Measures how far uploads lag, and reports the node's use of the object store.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use forklog_cluster::protocol::{ObjectStatus, UploadProgress};
use forklog_cluster::register_constants;
use forklog_core::shard::ObjectState;
use forklog_core::{Feature, LogId, ShardId};
use forklog_storage::ReadClass;
use prometheus_client::registry::Registry;
use tokio::time::{Instant, sleep};

use super::state::Tiering;
use crate::machine::ShardMachine;
use crate::service::ShardService;

const PASS_INTERVAL: Duration = Duration::from_secs(1);
const ERROR_LIFETIME: Duration = Duration::from_secs(120);

struct ShardSample {
    durable_index: u64,
    /// The seal index of the oldest segment with a chunk to upload.
    pending_index: Option<u64>,
    /// When the oldest queued object became unused.
    queue_time_ms: Option<i64>,
    pending_bytes: u64,
    uploaded_bytes: u64,
    local_copy_bytes: u64,
    unused_object_count: u64,
}

fn sample_shard(ShardMachine { shard, durable_index, .. }: &mut ShardMachine) -> ShardSample {
    ShardSample {
        durable_index: *durable_index,
        pending_index: shard.iter_segments(0).next(),
        queue_time_ms: shard.get_objects().iter_garbage().next().and_then(|entry| match entry.0 {
            ObjectState::Queued { time_ms } => Some(time_ms),
            _ => None,
        }),
        pending_bytes: shard.get_segment_bytes(),
        uploaded_bytes: shard.get_uploaded_bytes(),
        local_copy_bytes: shard.get_local_copy_bytes(),
        unused_object_count: shard.get_objects().iter_garbage().len() as u64,
    }
}

pub(crate) async fn measure_uploads(service: Arc<ShardService>, tiering: Arc<Tiering>) {
    // For each shard, when it was first seen at each durable index from its oldest pending segment.
    let mut seal_times = BTreeMap::<ShardId, VecDeque<(u64, Instant)>>::new();
    loop {
        sleep(PASS_INTERVAL).await;
        let samples = service.access_local_shards(sample_shard).await;
        let (mut progress, led_ids) = (UploadProgress::default(), service.list_led_shards());
        let due_time_ms = service.cluster.gossip.get_view().clock.get_time_ms()
            - service.cluster.config.object_deletion_delay_ms as i64;
        let mut previous_times = std::mem::take(&mut seal_times);
        for (shard_id, sample) in samples {
            let mut times = previous_times.remove(&shard_id).unwrap_or_default();
            if times.back().is_none_or(|last| last.0 < sample.durable_index) {
                times.push_back((sample.durable_index, Instant::now()));
            }
            let pending_index = sample.pending_index.unwrap_or(u64::MAX);
            times.drain(..times.partition_point(|entry| entry.0 < pending_index));
            let lag = times.front().map_or(Duration::ZERO, |oldest| oldest.1.elapsed());
            seal_times.insert(shard_id, times);
            progress.upload_lag_ms = progress.upload_lag_ms.max(lag.as_millis() as u64);
            progress.pending_bytes += sample.pending_bytes;
            progress.local_copy_bytes += sample.local_copy_bytes;
            if led_ids.contains(&shard_id) {
                let lag_ms = sample.queue_time_ms.map_or(0, |time_ms| due_time_ms - time_ms);
                progress.deletion_lag_ms = progress.deletion_lag_ms.max(lag_ms.max(0) as u64);
                progress.led_pending_bytes += sample.pending_bytes;
                progress.uploaded_bytes += sample.uploaded_bytes;
                progress.unused_object_count += sample.unused_object_count;
            }
        }
        *tiering.progress.lock() = progress;
    }
}

pub(crate) fn get_object_status(tiering: Option<&Tiering>) -> ObjectStatus {
    let Some(tiering) = tiering else {
        let obstacle = Some("object_store_url is not set".into());
        return ObjectStatus { obstacle, ..ObjectStatus::default() };
    };
    let last_error = tiering.last_error.lock().clone();
    ObjectStatus {
        progress: UploadProgress {
            missing_object_count: tiering.missing_counts.lock().values().sum(),
            ..*tiering.progress.lock()
        },
        last_error: last_error
            .filter(|error| error.0.elapsed() < ERROR_LIFETIME)
            .map(|error| error.1),
        ..tiering.objects.ownership.get_status(tiering.get_incarnation())
    }
}

/// Returns the value of [`ObjectStatus::read_error`].
pub(crate) fn describe_read_failure(service: &ShardService) -> Option<String> {
    let reader = service.tiering.as_ref()?.objects.get_reader(ReadClass::CatchUp);
    let (LogId { owner_id, partition }, offset, cause) =
        reader.peers.failures.find_last_failure()?;
    let map = service.cluster.map.load();
    // Production reads no other log than a topic's and its bases.
    let name = map.get_topic_by_id(owner_id).map_or("a compacted topic", |topic| &topic.name);
    map.supports(Feature::ObjectReadErrors)
        .then(|| format!("offset {offset} of partition {partition} of {name}: {cause}"))
}

/// Adds to [`list_object_faults`] the sweeps that follow each move of the store.
pub(crate) fn list_object_problems(service: &ShardService) -> Vec<String> {
    let Some(tiering) = &service.tiering else { return Vec::new() };
    let (led_ids, mut problems) = (service.list_led_shards(), list_object_faults(service));
    let map = service.cluster.map.load();
    if map.object_store.as_ref().is_some_and(|binding| binding.last_move.is_some()) {
        let missing_counts = tiering.missing_counts.lock();
        let unswept_count = led_ids.iter().filter(|id| !missing_counts.contains_key(id)).count();
        problems.extend((unswept_count > 0).then(|| {
            format!(
                "{unswept_count} shards that node {} leads have not compared their objects with the \
                 moved object store yet, which needs the permission to list it; keep the old prefix",
                service.cluster.config.node_id
            )
        }));
    }
    problems
}

/// Describes what the node keeps until an operator acts.
pub(crate) fn list_object_faults(service: &ShardService) -> Vec<String> {
    let Some(tiering) = &service.tiering else { return Vec::new() };
    let (led_ids, mut kept_objects) = (service.list_led_shards(), tiering.kept_objects.lock());
    kept_objects.retain(|shard_id, (object_count, first_epoch)| {
        led_ids.contains(shard_id)
            && *object_count > 0
            && *first_epoch > tiering.get_takeover_epoch()
    });
    let mut problems = Vec::from_iter(kept_objects.iter().map(|(shard_id, (object_count, _))| {
        format!(
            "shard {shard_id} has {object_count} objects that are older than its state, which it \
             must have lost; restore a backup to read their records, or run `forklog cluster \
             claim-objects` to delete them"
        )
    }));
    let failing_count = tiering.failing_sweeps.lock().len();
    problems.extend((failing_count > 0).then(|| {
        format!(
            "the sweeps of {failing_count} shards fail on node {}, so lost objects are not counted, and \
             unused ones can remain; the node's log has the cause",
            service.cluster.config.node_id
        )
    }));
    let blocked_count = tiering.move_checks.count_blocked_shards();
    problems.extend((blocked_count > 0).then(|| {
        format!(
            "{blocked_count} replicas cannot leave node {} until the object store has the objects \
             of their local records",
            service.cluster.config.node_id
        )
    }));
    problems
}

pub(crate) fn register_tiering_metrics(registry: &mut Registry, tiering: Option<&Tiering>) {
    let ObjectStatus { progress, obstacle, .. } = get_object_status(tiering);
    let is_unusable = tiering.is_some() && obstacle.is_some();
    let gauges = [
        ("object_store_unusable", "1 while the node must not upload or evict", is_unusable.into()),
        (
            "object_upload_lag_seconds",
            "Age of the oldest segment to upload",
            progress.upload_lag_ms / 1000,
        ),
        ("object_pending_bytes", "Sealed records that no object holds", progress.pending_bytes),
        (
            "object_local_copy_bytes",
            "Uploaded records that are on the disk",
            progress.local_copy_bytes,
        ),
        ("object_stored_bytes", "Live uploaded records of led shards", progress.uploaded_bytes),
        (
            "unused_objects",
            "Objects of led shards that await deletion",
            progress.unused_object_count,
        ),
        (
            "missing_objects",
            "Objects of led shards that the store lacks",
            progress.missing_object_count,
        ),
    ];
    register_constants(registry, gauges);
    if let Some(tiering) = tiering {
        tiering.objects.register_metrics(registry);
    }
}
