//! Records [branch points](forklog_core::branch_point) on the controller's leader, as fork work.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use forklog_cluster::protocol::{GetEndOffsets, GroupOffsets, ListProductionOffsets};
use forklog_cluster::{Cluster, ObservedLogs, Result, TrafficClass, TransactionObserver};
use forklog_core::branch_point::{
    BranchPoint, BranchPointChange, EncodedOffsets, PointSize, TopicOffsets, list_excess_points,
};
use forklog_core::catalog::{Catalog, CatalogCommand};
use forklog_core::fork::CopiedOffset;
use forklog_core::{Feature, LogId, Placement, TopicId};
use forklog_groups::PartitionId;
use tokio::time::{Instant, sleep_until};

use crate::replica::CatalogReplica;

/// It leaves time for a failover within the promised 10 s.
const RECORDING_INTERVAL: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// A point is one Raft entry.
const MAX_POINT_BYTES: u64 = 4 << 20;
/// The offsets' metadata in one point. No branch can copy more.
const MAX_METADATA_BYTES: u64 = 1 << 20;
/// Bounds one call on the controller's task.
const SWEPT_BYTES_PER_ROUND: u64 = 1 << 20;

type EncodedTopics = BTreeMap<TopicId, EncodedOffsets>;

async fn query_group_offsets(
    cluster: &Cluster,
    topic_ids: &BTreeSet<TopicId>,
) -> Result<GroupOffsets> {
    let map = cluster.map.load_full();
    let shard_ids = map.list_coordinator_shards().into_iter();
    let call = |leader, split_counts| {
        let topic_ids = topic_ids.clone();
        cluster.call(leader, TrafficClass::Fork, ListProductionOffsets { split_counts, topic_ids })
    };
    let shards = Vec::from_iter(shard_ids.map(|id| (id, map.shard_table.count_splits(id))));
    Ok(cluster.call_leaders(shards, call).await?.into_iter().flatten().collect())
}

/// Reads the end offsets of `topics`, which come with their start offsets.
async fn query_end_offsets(
    cluster: &Cluster,
    topics: &[(Placement, Vec<i64>)],
    requires_quorum: bool,
) -> Result<BTreeMap<TopicId, TopicOffsets>> {
    let (mut offsets_by_topic, mut shards) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
    let table = cluster.map.load().shard_table.clone();
    for (placement, start_offsets) in topics {
        // A partition that was never written has no log, and ends at its start.
        let offsets =
            TopicOffsets { end_offsets: start_offsets.clone(), ..TopicOffsets::default() };
        offsets_by_topic.insert(placement.root_id, offsets);
        for partition in 0..placement.partition_count {
            let log_id = LogId { owner_id: placement.root_id, partition };
            shards.entry(table.get_shard_id(placement, partition)).or_default().push(log_id);
        }
    }
    let call = |leader, shards| {
        cluster.call(leader, TrafficClass::Fork, GetEndOffsets { shards, requires_quorum })
    };
    for (log_id, end_offset) in cluster.call_leaders(shards, call).await?.into_iter().flatten() {
        let offsets = offsets_by_topic.get_mut(&log_id.owner_id).expect("the log was requested");
        offsets.end_offsets[log_id.partition as usize] = end_offset;
    }
    Ok(offsets_by_topic)
}

fn encode_topics(
    mut offsets_by_topic: BTreeMap<TopicId, TopicOffsets>,
    groups: &GroupOffsets,
    max_bytes: u64,
) -> EncodedTopics {
    for (group_id, offsets) in groups {
        for CopiedOffset { partition: PartitionId { topic_id, index }, offset, metadata, .. } in
            offsets
        {
            if let Some(topic) = offsets_by_topic.get_mut(topic_id)
                && (*index as usize) < topic.end_offsets.len()
                && *offset >= 0
            {
                topic.groups.entry(group_id.clone()).or_default().push((*index, *offset));
                if !metadata.is_empty() {
                    topic
                        .metadata
                        .entry(group_id.clone())
                        .or_default()
                        .insert(*index, metadata.clone());
                }
            }
        }
    }
    let encode_all = |topics: &BTreeMap<TopicId, TopicOffsets>| -> EncodedTopics {
        topics.iter().map(|(id, offsets)| (*id, offsets.encode())).collect()
    };
    let point = BranchPoint { time_ms: 0, topics: encode_all(&offsets_by_topic) };
    let excess_bytes = point.count_bytes().saturating_sub(max_bytes);
    match omit_largest_metadata(&mut offsets_by_topic, excess_bytes) {
        true => encode_all(&offsets_by_topic),
        false => point.topics,
    }
}

/// Omits at least `excess_bytes`, and all above [`MAX_METADATA_BYTES`], so that one group's metadata
/// does not stop the points of all. Returns whether it has omitted any.
fn omit_largest_metadata(topics: &mut BTreeMap<TopicId, TopicOffsets>, excess_bytes: u64) -> bool {
    let groups = topics.values_mut().flat_map(|topic| topic.metadata.values_mut());
    let mut groups = Vec::from_iter(
        groups.map(|group| (group.values().map(|text| text.len() as u64).sum::<u64>(), group)),
    );
    groups.sort_by_key(|(byte_count, _)| *byte_count);
    let total_bytes: u64 = groups.iter().map(|(byte_count, _)| byte_count).sum();
    let max_bytes = total_bytes.saturating_sub(excess_bytes).min(MAX_METADATA_BYTES);
    let mut cumulative_bytes = 0;
    for (byte_count, group) in groups {
        cumulative_bytes += byte_count;
        if cumulative_bytes > max_bytes {
            group.clear();
        }
    }
    total_bytes > max_bytes
}

/// Returns `None` if no offset has changed since the latest point.
async fn read_new_point(replica: &CatalogReplica, max_bytes: u64) -> Result<Option<BranchPoint>> {
    let cluster = &*replica.cluster;
    let topic_ids =
        BTreeSet::from_iter(cluster.map.load().iter_topics().map(|topic| topic.placement.root_id));
    if topic_ids.is_empty() {
        return Ok(None);
    }
    let now_ms = cluster.read_current_time_ms(true).await?;
    let observer = match cluster.supports(Feature::Transactions) {
        true => {
            let logs = ObservedLogs { owner_ids: topic_ids.clone(), ..ObservedLogs::default() };
            Some(TransactionObserver::start(cluster, &cluster.map.load_full(), logs).await?)
        }
        false => None,
    };
    // Each later step must see the output of all input below these offsets: first the partitions
    // that it can be in, and then their ends.
    let mut groups = query_group_offsets(cluster, &topic_ids).await?;
    let observer = match observer {
        Some(observer) => Some((observer.find_decided_transactions().await?, observer)),
        None => None,
    };
    let read_catalog = move |catalog: &Catalog| {
        let topics = topic_ids.iter().filter_map(|&topic_id| {
            let placement = catalog.get_map().get_topic_by_id(topic_id)?.placement;
            Some((placement, catalog.get_start_offsets(topic_id).to_vec()))
        });
        (Vec::from_iter(topics), catalog.get_branch_points().find_point(now_ms, |_| true))
    };
    // An idle cluster takes no quorum round.
    let (topics, latest_point) = replica.read_local(read_catalog.clone()).await;
    let unconfirmed_topics =
        encode_topics(query_end_offsets(cluster, &topics, false).await?, &groups, max_bytes);
    if latest_point.as_ref().is_some_and(|point| point.topics == unconfirmed_topics) {
        return Ok(None);
    }
    let (topics, _) = replica.read_confirmed(read_catalog).await?;
    let mut topics = query_end_offsets(cluster, &topics, true).await?;
    if let Some((decided, observer)) = observer {
        let selection = observer.finish(&decided).await?;
        selection.correct_offsets("", &mut groups);
        topics.iter_mut().for_each(|(&id, offsets)| offsets.add_cuts(id, &selection));
    }
    let topics = encode_topics(topics, &groups, max_bytes);
    let is_new = latest_point.is_none_or(|point| point.topics != topics);
    Ok(is_new.then(|| BranchPoint { time_ms: cluster.get_current_time_ms(), topics }))
}

/// A search for the points with topics that were deleted or trimmed.
#[derive(Default)]
struct Sweep {
    /// [`Catalog::get_release_index`] at its start.
    release_index: u64,
    /// Descending by time.
    remaining_points: Vec<PointSize>,
}

impl Sweep {
    async fn list_prunable_times(&mut self, replica: &CatalogReplica) -> Vec<i64> {
        let release_index = replica.read_local(Catalog::get_release_index).await;
        if self.remaining_points.is_empty() && release_index != self.release_index {
            let points = replica.read_local(|catalog| catalog.get_branch_points().list_sizes());
            *self = Self { release_index, remaining_points: points.await };
            self.remaining_points.reverse();
        }
        let (mut times_ms, mut byte_count) = (Vec::new(), 0);
        while byte_count < SWEPT_BYTES_PER_ROUND
            && let Some(point) = self.remaining_points.pop()
        {
            times_ms.push(point.time_ms);
            byte_count += point.byte_count;
        }
        let select_times = move |catalog: &Catalog| {
            times_ms.retain(|&time_ms| catalog.can_prune_branch_point(time_ms));
            times_ms
        };
        replica.read_local(select_times).await
    }
}

async fn update_points(replica: &CatalogReplica, sweep: &mut Sweep, budget: u64) -> Result<()> {
    // First, so that a deletion or trim that the new point misses starts another sweep.
    let pruned_times_ms = sweep.list_prunable_times(replica).await;
    let max_bytes = MAX_POINT_BYTES.min(budget / 2);
    let mut added_point =
        read_new_point(replica, max_bytes).await?.filter(|point| !point.topics.is_empty());
    if let Some(point) = added_point.take_if(|point| point.count_bytes() > max_bytes) {
        let byte_count = point.count_bytes();
        tracing::warn!(byte_count, max_bytes, "a branch point is too large to be recorded");
    }
    let mut removed_times_ms = Vec::new();
    if let Some(point) = &added_point {
        let measure_points = |catalog: &Catalog| {
            let table = catalog.get_branch_points();
            (table.list_sizes(), table.get_byte_count())
        };
        let (points, byte_count) = replica.read_local(measure_points).await;
        let excess_bytes = (byte_count + point.count_bytes()).saturating_sub(budget);
        removed_times_ms = list_excess_points(points, point.time_ms, excess_bytes);
    }
    let change = BranchPointChange { added_point, removed_times_ms, pruned_times_ms };
    if change != BranchPointChange::default() {
        replica.commit(&CatalogCommand::ChangeBranchPoints(Box::new(change))).await?;
    }
    Ok(())
}

/// The points take at most `budget` bytes of each replica's memory.
pub(crate) async fn record_branch_points(replica: Arc<CatalogReplica>, budget: u64) {
    let mut sweep = Sweep::default();
    loop {
        let (start_time, mut delay) = (Instant::now(), RETRY_DELAY);
        if replica.is_leader() && replica.cluster.supports(Feature::BranchPoints) {
            match update_points(&replica, &mut sweep, budget).await {
                Ok(()) => delay = RECORDING_INTERVAL,
                Err(error) => {
                    sweep = Sweep::default();
                    tracing::debug!(error.message, "no branch point was recorded");
                }
            }
        }
        sleep_until(start_time + delay).await;
    }
}
