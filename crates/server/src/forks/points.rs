//! Asks the leaders of a topic's or fork's partitions which records lie before a point. It writes
//! nothing to a shard, and reads blocks only for a time that cannot be left to the first use.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use forklog_core::fork::Prefix;
use forklog_core::shard::{LogSource, Shard};
use forklog_core::{NodeId, ShardId};
use forklog_kafka::protocol::ResponseError;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::{ForkWork, Principal, Target};
use crate::cluster::Request;
use crate::error::{RequestError, Result};
use crate::memory::MemoryUse;
use crate::node::{Node, TrafficClass};
use crate::shards::{LogReader, ShardMachine, ShardRequest, TimeSearch};

const RETRY_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(25);
/// The copies of a source and its prefix, on this node and on the leader.
const QUERY_BYTES_PER_PARTITION: usize = 1024;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum PointRequest {
    End,
    Offset(i64),
    Timestamp(i64),
    /// All records, now and later.
    Continuous,
    /// All records, with any timestamps resolved.
    ResolvedEnd,
    /// The fork's own prefix, with any timestamps resolved.
    ResolvedForkPoint,
}

type PartitionQuery = (LogSource, PointRequest);

/// The partitions that one node leads, by shard.
#[derive(Serialize, Deserialize)]
pub(crate) struct PointQuery {
    catalog_index: u64,
    principal_key: u64,
    history_ms: Option<i64>,
    shards: BTreeMap<ShardId, Vec<PartitionQuery>>,
}

/// Returns each partition's prefix, sorted by partition. A quorum confirms each, unless it
/// ends below the log's end: no later append changes that, so the leader's lease is enough.
pub(crate) async fn query_points(
    node: &Arc<Node>,
    principal: &Principal,
    target: &Target,
    points: &[(u32, PointRequest)],
    history_ms: Option<i64>,
) -> Result<Vec<(u32, Prefix)>> {
    node.admission.pacer.charge_work(principal.key, ForkWork::Partitions { count: points.len() });
    let query =
        |target| async move { query_leaders(node, principal, &target, points, history_ms).await };
    retry_on_target(node, target, query).await
}

/// Like [`query_points`], with the same `point` in each of `partitions`.
pub(crate) async fn query_prefixes(
    node: &Arc<Node>,
    principal: &Principal,
    target: &Target,
    partitions: impl IntoIterator<Item = u32>,
    point: PointRequest,
) -> Result<Vec<(u32, Prefix)>> {
    let points: Vec<_> = partitions.into_iter().map(|partition| (partition, point)).collect();
    query_points(node, principal, target, &points, None).await
}

/// Returns the confirmed readable offsets of each of `partitions`.
pub(crate) async fn query_offsets(
    node: &Arc<Node>,
    principal: &Principal,
    target: &Target,
    partitions: impl IntoIterator<Item = u32>,
) -> Result<BTreeMap<u32, Range<i64>>> {
    let contents =
        query_prefixes(node, principal, target, partitions, PointRequest::ResolvedEnd).await?;
    Ok(contents.into_iter().map(|(index, prefix)| (index, prefix.start..prefix.end)).collect())
}

/// Returns the fork point of each of `partitions`. Only an unresolved timestamp takes a request.
pub(crate) async fn resolve_fork_points(
    node: &Arc<Node>,
    principal: &Principal,
    fork: &Target,
    partitions: Vec<u32>,
) -> Result<BTreeMap<u32, i64>> {
    let ranges = resolve_inherited_offsets(node, principal, fork, partitions).await?;
    Ok(ranges.into_iter().map(|(partition, offsets)| (partition, offsets.end)).collect())
}

/// Like [`resolve_fork_points`], with each partition's start.
pub(crate) async fn resolve_inherited_offsets(
    node: &Arc<Node>,
    principal: &Principal,
    fork: &Target,
    partitions: Vec<u32>,
) -> Result<BTreeMap<u32, Range<i64>>> {
    let get_prefix = |partition| (partition, fork.get_source(partition).prefix);
    let (mut prefixes, unresolved): (Vec<_>, Vec<_>) =
        partitions.into_iter().map(get_prefix).partition(|(_, prefix)| prefix.is_resolved());
    let unresolved = Vec::from_iter(unresolved.into_iter().map(|(partition, _)| partition));
    prefixes.extend(
        query_prefixes(node, principal, fork, unresolved, PointRequest::ResolvedForkPoint).await?,
    );
    Ok(prefixes
        .into_iter()
        .map(|(partition, prefix)| (partition, prefix.start..prefix.end))
        .collect())
}

/// Repeats `attempt` after a retriable error, with `target` validated again.
pub(crate) async fn retry_on_target<T, F: Future<Output = Result<T>>>(
    node: &Node,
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
                target = node.revalidate(target.get_id()).await.map_err(|error| {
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
    node: &Arc<Node>,
    principal: &Principal,
    target: &Target,
    points: &[(u32, PointRequest)],
    history_ms: Option<i64>,
) -> Result<Vec<(u32, Prefix)>> {
    let byte_count = points.len() * QUERY_BYTES_PER_PARTITION;
    let _permit =
        node.reserve_memory_if_large(principal, MemoryUse::PartitionQuery, byte_count).await;
    let (placement, view) = (target.get_placement(), node.gossip.get_view().clone());
    let mut shards_by_leader = BTreeMap::<NodeId, BTreeMap<ShardId, Vec<_>>>::new();
    for &(partition, point) in points {
        target.check_partition(partition)?;
        let shard_id = placement.get_shard_id(partition);
        let leader = view.get_partition_leader(shard_id, partition)?;
        shards_by_leader
            .entry(leader)
            .or_default()
            .entry(shard_id)
            .or_default()
            .push((target.get_source(partition), point));
    }
    let calls = shards_by_leader.into_iter().map(|(leader, shards)| async move {
        let query = PointQuery {
            catalog_index: target.get_catalog_index(),
            principal_key: principal.key,
            history_ms,
            shards,
        };
        node.call::<Vec<(u32, Prefix)>>(
            leader,
            TrafficClass::Fork,
            &Request::Shard(ShardRequest::QueryPoints(query)),
        )
        .await
    });
    let mut prefixes: Vec<_> = try_join_all(calls).await?.into_iter().flatten().collect();
    prefixes.sort_unstable_by_key(|(partition, _)| *partition);
    Ok(prefixes)
}

/// The part of a partition that a request selects.
#[derive(Clone, Copy)]
struct Cut {
    point: PointRequest,
    history_ms: Option<i64>,
    now_ms: i64,
}

impl Cut {
    /// Without a `point_time_ms`, the point is at the present.
    fn get_start_time(self, point_time_ms: Option<i64>) -> Option<i64> {
        Some(point_time_ms.unwrap_or(self.now_ms).saturating_sub(self.history_ms?).max(0))
    }

    /// Cuts `contents` by resident summaries, and leaves its timestamps to the first use. Returns
    /// `None` if that could give another result than [`Self::resolve_prefix`].
    fn bound_prefix(
        self,
        shard: &Shard,
        source: &LogSource,
        contents: &Prefix,
    ) -> Result<Option<Prefix>> {
        let end_time_ms = match self.point {
            PointRequest::Timestamp(time_ms) => Some(time_ms),
            PointRequest::End => None,
            _ => return Ok(None),
        };
        let mut prefix = contents.clone();
        if let Some(time_ms) = end_time_ms {
            prefix.end_at_timestamp(time_ms);
        }
        if let Some(time_ms) = self.get_start_time(end_time_ms) {
            prefix.start_at_timestamp(time_ms);
        }
        if shard.may_resolve_to_postdated_record(source, &prefix)? {
            return Ok(None);
        }
        shard.tighten_bounds(source, &mut prefix)?;
        Ok(Some(prefix))
    }

    /// Cuts `contents` at offsets, which can take reads of records.
    async fn resolve_prefix(self, reader: &LogReader<'_>, contents: Prefix) -> Result<Prefix> {
        let contents = match self.point {
            PointRequest::ResolvedForkPoint => reader.source.prefix.clone(),
            _ => contents,
        };
        let mut prefix = reader.resolve_prefix(contents).await?;
        let (partition, start, end) = (reader.source.log_id.partition, prefix.start, prefix.end);
        let mut search = TimeSearch::new(reader, &prefix);
        let (end_offset, point_time_ms) = match self.point {
            PointRequest::Timestamp(time_ms) => (search.find_offset(time_ms).await?, Some(time_ms)),
            PointRequest::Offset(offset) if !(start..=end).contains(&offset) => {
                return Err(RequestError::invalid_config(format!(
                    "the fork point {offset} of partition {partition} is outside the parent's range, {start} to {end}"
                )));
            }
            PointRequest::Offset(offset) if self.history_ms.is_none() => (offset, None),
            PointRequest::Offset(offset) => (offset, search.find_time(offset).await?),
            _ if self.history_ms.is_none() => return Ok(prefix),
            _ => (end, None),
        };
        let start_offset = match self.get_start_time(point_time_ms) {
            Some(time_ms) => search.find_offset(time_ms).await?.min(end_offset),
            None => start,
        };
        prefix.restrict(start_offset..end_offset);
        Ok(prefix)
    }
}

pub(crate) async fn answer_point_query(
    node: &Node,
    query: PointQuery,
) -> Result<Vec<(u32, Prefix)>> {
    let PointQuery { catalog_index, principal_key, history_ms, shards } = query;
    let now_ms = node.gossip.get_view().clock.get_time_ms();
    let answer_shard = |(shard_id, mut partitions): (ShardId, Vec<PartitionQuery>)| async move {
        let create_reader = |source| LogReader {
            node,
            class: TrafficClass::Fork,
            principal_key,
            shard_id,
            source: Arc::new(source),
        };
        for (source, point) in &mut partitions {
            if matches!(point, PointRequest::Continuous) && !source.prefix.is_resolved() {
                *source = create_reader(source.clone()).resolve_source().await?;
            }
        }
        let read_shard = move |machine: &mut ShardMachine, is_confirmed: bool| {
            let read_partition = |(source, point): &PartitionQuery| {
                let contents = match point {
                    PointRequest::Continuous => {
                        machine.shard.get_continuous_prefix(source, catalog_index)?
                    }
                    _ => machine.shard.get_contents(source, catalog_index)?,
                };
                let (offsets, is_resolved) = (contents.start..contents.end, contents.is_resolved());
                let cut = Cut { point: *point, history_ms, now_ms };
                let bounded = cut.bound_prefix(&machine.shard, source, &contents)?;
                let pending_cut = bounded.is_none().then(|| (cut, source.clone()));
                let contents = bounded.unwrap_or(contents);
                let is_below_end = match point {
                    PointRequest::Offset(offset) => is_resolved && offsets.contains(offset),
                    PointRequest::Timestamp(_) => contents.end < offsets.end,
                    _ => false,
                };
                let answer = (source.log_id.partition, contents, pending_cut);
                Ok((is_confirmed || is_below_end).then_some(answer))
            };
            partitions.iter().map(read_partition).collect::<Result<Option<Vec<_>>>>().transpose()
        };
        let read = node.shards.read_leased_or_confirmed(
            TrafficClass::Fork.get_priority(),
            shard_id,
            read_shard,
        );
        let mut prefixes = Vec::new();
        for (partition, mut prefix, pending_cut) in read.await?? {
            if let Some((cut, source)) = pending_cut {
                prefix = Box::pin(cut.resolve_prefix(&create_reader(source), prefix)).await?;
            }
            prefixes.push((partition, prefix));
        }
        Result::<_>::Ok(prefixes)
    };
    Ok(try_join_all(shards.into_iter().map(answer_shard)).await?.into_iter().flatten().collect())
}
