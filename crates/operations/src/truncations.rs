//! Validates positions from before a restore or a forced recovery, whose offsets new records can reuse.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use forklog_access::{LogAccess, Principal};
use forklog_cluster::protocol::{FindTruncationEnd, PartitionAddress, TopicKey};
use forklog_cluster::{RequestError, Result};
use forklog_core::TopicId;
use forklog_core::shard::LogSource;
use forklog_groups::{CommittedOffset, LogEpoch, PartitionId};
use forklog_logs::Target;
use futures::future::{select_ok, try_join_all};
use futures::{FutureExt, StreamExt, TryStreamExt};

const CONCURRENT_LOOKUPS: usize = 32;

/// A fork point that is a timestamp takes a search, which runs in the worker pool.
async fn resolve_source(
    access: &Arc<LogAccess>,
    address: PartitionAddress,
) -> Result<Arc<LogSource>> {
    if address.source.prefix.is_resolved() {
        return Ok(address.source);
    }
    let (environment, pool) = (&access.cluster.environment, address.class.get_worker_pool());
    let access = access.clone();
    let search =
        async move { Ok(access.open_partition(address).resolve_source().await?.address.source) };
    environment.spawn_with_handle(pool, search).await
}

/// Returns the end of `epoch`, if a restore or a forced recovery has ended it. With `position`, it can
/// return any lower bound that reaches that offset, which needs one replica and no leader.
pub async fn find_truncation_end(
    access: &Arc<LogAccess>,
    target: &Target,
    address: PartitionAddress,
    epoch: i32,
    position: Option<i64>,
) -> Result<Option<i64>> {
    let log_epoch = target.get_log_epoch();
    if !log_epoch.may_be_truncated(epoch) {
        return Ok(None);
    }
    let (cluster, PartitionAddress { class, shard_id, .. }) = (&access.cluster, address.clone());
    let (preceding_count, catalog_index) = match target {
        Target::Topic(_) => (0, None),
        Target::Fork { descriptor, catalog_index } => {
            (descriptor.preceding_truncation_count, Some(*catalog_index))
        }
    };
    let truncation_count =
        log_epoch.find_earlier_truncation_count(epoch).map(|count| preceding_count + count);
    let source = resolve_source(access, address).await?;
    let create_request = |recorded_count| {
        let source = LogSource::clone(&source);
        FindTruncationEnd { shard_id, source, truncation_count, recorded_count, catalog_index }
    };
    let mut calls = vec![cluster.call_shard_leader(class, shard_id, create_request(None)).boxed()];
    if let Some(position) = position {
        let map = cluster.map.load();
        let assignment = map.topology.shards.get(shard_id as usize);
        for node_id in assignment.into_iter().flat_map(|shard| shard.configuration.iter_members()) {
            let request = create_request(Some(preceding_count + log_epoch.get_truncation_count()));
            let call = cluster.call(node_id, class, request).map(move |end| match end? {
                end if end >= position => Ok(end),
                _ => Err(RequestError::not_leader("only the shard's leader can lower an offset")),
            });
            calls.push(call.boxed());
        }
    }
    let (end, _) = select_ok(calls).await.map_err(|e| RequestError::not_leader(e.message))?;
    Ok(Some(end))
}

/// Omits the logs that no longer exist. A cluster without a truncation looks up no fork.
async fn resolve_targets(
    access: &LogAccess,
    ids: BTreeSet<TopicId>,
) -> Result<BTreeMap<TopicId, Target>> {
    let has_truncation = access.cluster.map.load().truncation_count > 0;
    let mut lookups = Vec::new();
    for key in ids.into_iter().map(TopicKey::Id) {
        if has_truncation || access.directory.find_topic(&key).is_some() {
            lookups.push(access.directory.look_up(key, None).map(|result| match result {
                Err(error) if error.is_not_found() => Ok(None),
                result => result.map(Some),
            }));
        }
    }
    let targets = try_join_all(lookups).await?.into_iter().flatten();
    Ok(targets.map(|target| (target.get_id(), target)).collect())
}

/// Lowers each offset from before a truncation to at most the truncation's end, and gives it the current
/// epoch. Only Java validates an offset from OffsetFetch, and sarama commits all later ones with its epoch.
pub async fn clamp_truncated_offsets(
    access: &Arc<LogAccess>,
    principal: &Principal,
    offsets: Vec<(PartitionId, &mut CommittedOffset)>,
) -> Result<()> {
    let ids = BTreeSet::from_iter(offsets.iter().map(|(partition, _)| partition.topic_id));
    let (targets, mut queries) = (resolve_targets(access, ids).await?, Vec::new());
    for (PartitionId { topic_id, index }, committed) in offsets {
        let Some(target) = targets.get(&topic_id) else { continue };
        let log_epoch = target.get_log_epoch();
        // From a log's first truncation on, only a link stores an offset without an epoch.
        let epoch = match committed.leader_epoch {
            epoch if LogEpoch::identifies_log(epoch) || committed.is_copy() => epoch,
            _ => log_epoch.get_first_value(),
        };
        if log_epoch.may_be_truncated(epoch) {
            queries.push(async move {
                let shard_id = target.get_shard_id(&access.cluster, index);
                let address =
                    principal.create_address(target, shard_id, target.get_source(index).into());
                let position = Some(committed.offset);
                let end = find_truncation_end(access, target, address, epoch, position).await?;
                committed.offset = committed.offset.min(end.unwrap_or(i64::MAX));
                committed.leader_epoch = log_epoch.get_value();
                Ok(())
            });
        }
    }
    futures::stream::iter(queries).buffer_unordered(CONCURRENT_LOOKUPS).try_collect().await
}
