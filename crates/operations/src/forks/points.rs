//! Asks the leaders of a topic's or fork's partitions which records lie before a point.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use forklog_access::{LogAccess, Principal};
use forklog_admission::{ForkWork, MemoryUse};
use forklog_cluster::protocol::{PointRequest, QueryPoints};
use forklog_cluster::{Result, TrafficClass};
use forklog_core::fork::Prefix;
use forklog_core::{Feature, NodeId, ShardId};
use forklog_kafka::protocol::ResponseError;
use forklog_logs::{LogDirectory, Target};
use futures::future::try_join_all;
use tokio::time::{Instant, sleep};

const RETRY_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(25);
/// The copies of a source and its prefix, on this node and on the leader.
const QUERY_BYTES_PER_PARTITION: usize = 1024;

/// Returns each partition's prefix, sorted by partition. A quorum confirms each, unless it
/// ends below the log's end: no later append changes that, so the leader's lease is enough.
pub(crate) async fn query_points(
    access: &LogAccess,
    principal: &Principal,
    target: &Target,
    points: &[(u32, PointRequest)],
    (history_ms, is_for_new_fork): (Option<i64>, bool),
) -> Result<Vec<(u32, Prefix)>> {
    let options =
        (history_ms, is_for_new_fork && access.cluster.supports(Feature::LinkReadDetails));
    access.admission.pacer.charge_work(principal.key, ForkWork::Partitions { count: points.len() });
    let query =
        |target| async move { query_leaders(access, principal, &target, points, options).await };
    retry_on_target(&access.directory, target, query).await
}

/// Like [`query_points`], with the same `point` in each of `partitions`.
pub(crate) async fn query_prefixes(
    access: &LogAccess,
    principal: &Principal,
    target: &Target,
    partitions: impl IntoIterator<Item = u32>,
    point: PointRequest,
) -> Result<Vec<(u32, Prefix)>> {
    let points: Vec<_> = partitions.into_iter().map(|partition| (partition, point)).collect();
    query_points(access, principal, target, &points, (None, false)).await
}

/// Returns the confirmed readable offsets of each of `partitions`.
pub(crate) async fn query_offsets(
    access: &LogAccess,
    principal: &Principal,
    target: &Target,
    partitions: impl IntoIterator<Item = u32>,
) -> Result<BTreeMap<u32, Range<i64>>> {
    let contents =
        query_prefixes(access, principal, target, partitions, PointRequest::ResolvedEnd).await?;
    Ok(contents.into_iter().map(|(index, prefix)| (index, prefix.start..prefix.end)).collect())
}

/// Returns the fork point of each of `partitions`. Only an unresolved timestamp takes a request.
pub async fn resolve_fork_points(
    access: &LogAccess,
    principal: &Principal,
    fork: &Target,
    partitions: Vec<u32>,
) -> Result<BTreeMap<u32, i64>> {
    let ranges = resolve_inherited_offsets(access, principal, fork, partitions).await?;
    Ok(ranges.into_iter().map(|(partition, offsets)| (partition, offsets.end)).collect())
}

/// Like [`resolve_fork_points`], with each partition's start.
pub(crate) async fn resolve_inherited_offsets(
    access: &LogAccess,
    principal: &Principal,
    fork: &Target,
    partitions: Vec<u32>,
) -> Result<BTreeMap<u32, Range<i64>>> {
    let get_prefix = |partition| (partition, fork.get_source(partition).prefix);
    let (mut prefixes, unresolved): (Vec<_>, Vec<_>) =
        partitions.into_iter().map(get_prefix).partition(|(_, prefix)| prefix.is_resolved());
    let unresolved = Vec::from_iter(unresolved.into_iter().map(|(partition, _)| partition));
    prefixes.extend(
        query_prefixes(access, principal, fork, unresolved, PointRequest::ResolvedForkPoint)
            .await?,
    );
    Ok(prefixes
        .into_iter()
        .map(|(partition, prefix)| (partition, prefix.start..prefix.end))
        .collect())
}

/// Repeats `attempt` after a retriable error, with `target` validated again.
pub(crate) async fn retry_on_target<T, F: Future<Output = Result<T>>>(
    directory: &LogDirectory,
    target: &Target,
    attempt: impl Fn(Target) -> F,
) -> Result<T> {
    let deadline = Instant::now() + RETRY_TIMEOUT;
    let mut target = target.clone();
    loop {
        match attempt(target.clone()).await {
            Err(error)
                if error.is_retriable()
                    && !error.is(ResponseError::UnknownTopicOrPartition)
                    && Instant::now() < deadline =>
            {
                sleep(RETRY_DELAY).await;
                // A shard refuses a fork that was validated before its last collection.
                target = directory.revalidate(target.get_id()).await.map_err(|error| {
                    if error.is(ResponseError::UnknownTopicId) {
                        forklog_core::shard::ReadError::Dropped.into()
                    } else {
                        error
                    }
                })?;
            }
            result => return result,
        }
    }
}

async fn query_leaders(
    access: &LogAccess,
    principal: &Principal,
    target: &Target,
    points: &[(u32, PointRequest)],
    (history_ms, is_for_new_fork): (Option<i64>, bool),
) -> Result<Vec<(u32, Prefix)>> {
    let byte_count = points.len() * QUERY_BYTES_PER_PARTITION;
    let _permit =
        access.reserve_memory_if_large(principal, MemoryUse::PartitionQuery, byte_count).await;
    let view = access.cluster.gossip.get_view().clone();
    let mut shards_by_leader = BTreeMap::<NodeId, BTreeMap<ShardId, Vec<_>>>::new();
    for &(partition, point) in points {
        target.check_partition(partition)?;
        let shard_id = target.get_shard_id(&access.cluster, partition);
        let leader = view.get_partition_leader(shard_id, partition)?;
        shards_by_leader
            .entry(leader)
            .or_default()
            .entry(shard_id)
            .or_default()
            .push((target.get_source(partition), point));
    }
    let calls = shards_by_leader.into_iter().map(|(leader, shards)| async move {
        let query = QueryPoints {
            catalog_index: target.get_catalog_index(),
            principal_key: principal.key,
            history_ms,
            shards,
            is_for_new_fork,
        };
        access.cluster.call(leader, TrafficClass::Fork, query).await
    });
    let mut prefixes: Vec<_> = try_join_all(calls).await?.into_iter().flatten().collect();
    prefixes.sort_unstable_by_key(|(partition, _)| *partition);
    Ok(prefixes)
}
