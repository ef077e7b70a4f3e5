//! Advances the start offsets of the topic partitions that this node leads. The catalog commits a
//! start first, which orders it against fork creation. Data is deleted later, by the collector.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use forklog_cluster::protocol::ChunkAddress;
use forklog_cluster::{Result, TrafficClass, commit_command};
use forklog_core::catalog::{CatalogCommand, ClusterMap, RequestGuard};
use forklog_core::fork::is_base_id;
use forklog_core::shard::{Chunk, Shard, ShardCommand};
use forklog_core::{LogId, ShardId, TopicId};
use forklog_env::Pool;
use forklog_logs::NewStarts;
use forklog_objects::ReadPurpose;
use forklog_replication::Priority;
use forklog_storage::{AppendMark, ChunkId, ReadClass, SegmentId};
use futures::FutureExt;
use futures::future::RemoteHandle;

use crate::postdated_appends::ObservedEnd;
use crate::segment_identity::CommittedChunk;
use crate::service::ShardService;

const PASS_INTERVAL: Duration = Duration::from_secs(2);
/// Clock reports are delayed by the network, so an append time can be slightly early.
pub(crate) const CLOCK_SLACK_MS: i64 = 1000;
const PRODUCER_EXPIRY_MS: i64 = 24 * 3_600_000;
/// Producers are expired in batches, once the oldest is this far past its expiry.
const PRODUCER_EXPIRY_SLACK_MS: i64 = 3_600_000;

struct Candidate {
    log_id: LogId,
    current_start: i64,
    start: i64,
    /// A chunk, with its log, whose older batches may have expired, and the time before which they have.
    boundary: Option<((LogId, Chunk), i64)>,
    /// The log's end and `retention.ms`, if an append time in the future holds its start back.
    postdated_end: Option<(i64, i64)>,
}

/// Returns where each log should start, and the topics that have expired producers.
/// No right clock has dated an append after `max_append_time_ms`.
fn inspect_shard(
    shard: &Shard,
    map: &ClusterMap,
    now_ms: i64,
    max_append_time_ms: i64,
) -> (Vec<Candidate>, Vec<TopicId>) {
    let (mut candidates, mut topic_ids) = (Vec::new(), Vec::new());
    for topic in map.iter_topics() {
        let (owner_id, config) = (topic.placement.root_id, &topic.config);
        if shard.iter_unmoved_logs(owner_id).any(|(_, log)| {
            log.has_producers_idle_since(now_ms - PRODUCER_EXPIRY_MS - PRODUCER_EXPIRY_SLACK_MS)
        }) {
            topic_ids.push(owner_id);
        }
        for (partition, log) in shard.iter_unmoved_logs(owner_id) {
            let (log_id, current_start) =
                (LogId { owner_id, partition: *partition }, log.get_start_offset());
            let mut candidate = Candidate {
                log_id,
                current_start,
                start: current_start,
                boundary: None,
                postdated_end: None,
            };
            if let Some(retention_ms) = config.get_retention_ms() {
                let cutoff_ms = now_ms - retention_ms;
                let point = shard.find_start_by_time(log_id, log, cutoff_ms);
                candidate.start = point.start_offset;
                candidate.boundary = point.boundary_chunk.map(|chunk| (chunk, cutoff_ms));
                let kept_time_ms =
                    (point.boundary_chunk.map(|(_, chunk)| chunk.max_append_time_ms))
                        .or_else(|| log.find_append_time_ms(point.start_offset));
                candidate.postdated_end = (kept_time_ms > Some(max_append_time_ms))
                    .then(|| (log.get_end_offset(), retention_ms));
            }
            if let Some(byte_count) = config.get_retention_bytes() {
                candidate.start =
                    candidate.start.max(shard.find_start_by_size(log_id, log, byte_count));
            }
            candidate.start = candidate.start.max(log.get_first_linked_offset());
            candidates.push(candidate);
        }
    }
    (candidates, topic_ids)
}

/// For each log: its boundary chunk's seal index, and the append time of the first batches that were
/// kept. Until the cutoff passes that time, the chunk's index need not be read again.
type BoundaryTimes = BTreeMap<LogId, (u64, i64)>;

/// Returns a cached manifest, or starts to load it, so that a slow store delays no other log.
fn poll_manifest(service: &ShardService, address: ChunkAddress) -> Option<Arc<[Chunk]>> {
    let tiering = service.tiering.clone()?;
    let reader = tiering.objects.get_reader(ReadClass::CatchUp).clone();
    let mut read = Box::pin(async move {
        reader.read_manifest(&*tiering, address, ReadPurpose::Maintenance).await.ok()
    });
    (&mut read).now_or_never().unwrap_or_else(|| {
        service.cluster.environment.spawn(Pool::Background, read.map(drop));
        None
    })
}

/// The running reads of the append marks of evicted chunks, by log and base offset.
type MarkReads = BTreeMap<(LogId, i64), RemoteHandle<Option<Vec<AppendMark>>>>;

/// Returns the marks of the chunk at `address` once a read that an earlier pass has started has ended.
/// A running read moves from `previous_reads` to `reads`, so a slow store delays no other log.
fn poll_append_marks(
    service: &Arc<ShardService>,
    address: ChunkAddress,
    (previous_reads, reads): (&mut MarkReads, &mut MarkReads),
) -> Option<Vec<AppendMark>> {
    let (key, task_service) = ((address.log_id, address.chunk.base_offset), service.clone());
    let read_marks = async move {
        let (reader, source) =
            task_service.open_chunk_for(ReadPurpose::Maintenance, ReadClass::CatchUp, address);
        Some(reader.read_index(&*source).await.ok()?.marks.clone())
    };
    let start_read = || service.cluster.environment.spawn_with_handle(Pool::Background, read_marks);
    let mut read = previous_reads.remove(&key).unwrap_or_else(start_read);
    (&mut read).now_or_never().unwrap_or_else(|| {
        reads.insert(key, read);
        None
    })
}

async fn refine_start(
    service: &Arc<ShardService>,
    shard_id: ShardId,
    candidate: &mut Candidate,
    known: &BoundaryTimes,
    mark_reads: (&mut MarkReads, &mut MarkReads),
) -> Option<(u64, i64)> {
    let ((log_id, mut chunk), cutoff_ms) = candidate.boundary?;
    if chunk.is_manifest() {
        let chunks = poll_manifest(service, ChunkAddress { shard_id, log_id, chunk })?;
        let is_kept =
            |c: &&Chunk| c.end_offset > candidate.start && c.max_append_time_ms >= cutoff_ms;
        let kept = chunks.iter().find(is_kept);
        candidate.start = candidate.start.max(kept.map_or(chunk.end_offset, |c| c.base_offset));
        chunk = *kept?;
    }
    let is_current = |(seal_index, time_ms): &&(u64, i64)| {
        *seal_index == chunk.seal_index && *time_ms >= cutoff_ms
    };
    if let Some(known) = known.get(&log_id).filter(is_current) {
        return Some(*known);
    }
    let segment_id = SegmentId { shard_id, seal_index: chunk.seal_index };
    let chunk_id = ChunkId { segment_id, ordinal: chunk.ordinal };
    let source =
        CommittedChunk { chunk, source: service.segments.open_chunk(ReadClass::CatchUp, chunk_id) };
    let index = service.segments.get_chunk_reader(ReadClass::CatchUp).read_index(&source).await;
    let marks = match index {
        Ok(index) => index.marks.clone(),
        // A base's chunk can have the appends of the whole `retention.ms`.
        Err(_) if chunk.object.is_some() && is_base_id(log_id.owner_id) => {
            poll_append_marks(service, ChunkAddress { shard_id, log_id, chunk }, mark_reads)?
        }
        // Any other evicted chunk expires as a whole, which takes no request.
        Err(_) if chunk.object.is_some() => {
            return Some((chunk.seal_index, chunk.max_append_time_ms));
        }
        Err(error) => {
            service.report_segment_error(segment_id, error);
            return None;
        }
    };
    for mark in marks {
        if mark.max_append_time_ms >= cutoff_ms {
            return Some((chunk.seal_index, mark.max_append_time_ms));
        }
        candidate.start = candidate.start.max(mark.end_offset);
    }
    None
}

pub(crate) async fn enforce_retention(service: Arc<ShardService>) {
    let (mut boundary_times, mut mark_reads) = (BoundaryTimes::new(), MarkReads::new());
    // A log leaves it with its leadership, after which a recovery could reuse its offsets.
    let mut observed_ends = BTreeMap::<LogId, ObservedEnd>::new();
    loop {
        service.wait_for_deletion_pass(PASS_INTERVAL).await;
        let clock = service.cluster.gossip.get_view().clock;
        let Some(now_ms) = clock.get_expiry_time_ms() else { continue };
        let previous_ends = std::mem::take(&mut observed_ends);
        let (now_ms, known_times) = (now_ms - CLOCK_SLACK_MS, std::mem::take(&mut boundary_times));
        let (map, mut previous_reads) =
            (service.cluster.map.load_full(), std::mem::take(&mut mark_reads));
        let mut starts = BTreeMap::<ShardId, Vec<_>>::new();
        for shard_id in service.list_led_complete_shards() {
            let map = map.clone();
            let inspection = service.access_shard(Priority::Low, shard_id, move |machine| {
                let max_append_time_ms = clock.get_append_time_ms() + clock.get_max_lead_ms();
                inspect_shard(&machine.shard, &map, now_ms, max_append_time_ms)
            });
            let Ok((candidates, topic_ids)) = inspection.await else { continue };
            for mut candidate in candidates {
                let reads = (&mut previous_reads, &mut mark_reads);
                let boundary_time =
                    refine_start(&service, shard_id, &mut candidate, &known_times, reads).await;
                let boundary_log_id = candidate.boundary.map(|((log_id, _), _)| log_id);
                boundary_times.extend(boundary_log_id.zip(boundary_time));
                if let Some((end_offset, retention_ms)) = candidate.postdated_end {
                    let time_since_boot = service.cluster.environment.get_time_since_boot();
                    let end = (previous_ends.get(&candidate.log_id).copied())
                        .filter(|end| {
                            (candidate.current_start + 1..=end_offset).contains(&end.end_offset)
                        })
                        .unwrap_or(ObservedEnd { end_offset, time_since_boot });
                    observed_ends.insert(candidate.log_id, end);
                    if end.has_expired(retention_ms, time_since_boot) {
                        candidate.start = candidate.start.max(end.end_offset);
                    }
                }
                if candidate.start > candidate.current_start {
                    starts.entry(shard_id).or_default().push((candidate.log_id, candidate.start));
                }
            }
            if !topic_ids.is_empty() {
                let before_ms = now_ms - PRODUCER_EXPIRY_MS;
                let command = ShardCommand::TrimProducerHistory { topic_ids, before_ms };
                let _ = service.commit_to_shard(Priority::Low, shard_id, &command).await;
            }
        }
        if !starts.is_empty()
            && let Err(error) = advance_starts(&service, Some(&map), None, starts).await
        {
            tracing::debug!(error.message, "retention did not advance");
            boundary_times.clear();
        }
    }
}

/// Commits new starts, which must not be past the committed ends, for shards that this node leads.
/// With a `map`, the catalog refuses them if topic configs have changed since, and with a
/// `guard` if the request is late.
pub(crate) async fn advance_starts(
    service: &ShardService,
    map: Option<&ClusterMap>,
    guard: Option<RequestGuard>,
    starts: NewStarts,
) -> Result<()> {
    let log_starts = Vec::from_iter(starts.values().flatten().copied());
    let mut command = match map {
        Some(map) => {
            let topic_ids = BTreeSet::from_iter(log_starts.iter().map(|(id, _)| id.owner_id));
            let find_config = |id| Some((id, map.get_topic_by_id(id)?.config.clone()));
            let configs = topic_ids.into_iter().filter_map(find_config).collect();
            CatalogCommand::ExpireRecords { configs, starts: log_starts }
        }
        None => CatalogCommand::AdvanceStarts { map_version: None, starts: log_starts },
    };
    if let Some(guard) = guard {
        command = CatalogCommand::Guarded { guard, command: Box::new(command) };
    }
    commit_command(&service.cluster, TrafficClass::Production, command).await?.result?;
    let trim_logs = |(shard_id, logs): (ShardId, Vec<(LogId, i64)>)| async move {
        let logs = logs.into_iter().map(|(log_id, start)| (log_id, start, None)).collect();
        service.commit_to_shard(Priority::High, shard_id, &ShardCommand::TrimLogs { logs }).await
    };
    let results = futures::future::join_all(starts.into_iter().map(trim_logs)).await;
    results.into_iter().try_for_each(|result| result.map(drop))
}
