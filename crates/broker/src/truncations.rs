//! Validates positions from before a restore or a forced recovery, whose offsets new records can reuse.

use forklog_cluster::protocol::FindTruncationEnd;
use forklog_cluster::{Cluster, RequestError, Result, TrafficClass};
use forklog_groups::{CommittedOffset, LogEpoch, PartitionId};
use forklog_logs::Target;
use futures::future::select_ok;
use futures::{FutureExt, StreamExt, TryStreamExt};

use crate::offsets::CONCURRENT_LOOKUPS;

/// Returns the end of `epoch`, if a restore or a forced recovery has ended it. With `position`, it can
/// return any lower bound that reaches that offset, which needs one replica and no leader.
pub(crate) async fn find_truncation_end(
    cluster: &Cluster,
    class: TrafficClass,
    target: &Target,
    partition: u32,
    epoch: i32,
    position: Option<i64>,
) -> Result<Option<i64>> {
    let log_epoch = target.get_log_epoch();
    if !log_epoch.may_be_truncated(epoch) {
        return Ok(None);
    }
    let shard_id = target.get_shard_id(cluster, partition);
    let truncation_count = log_epoch.find_earlier_truncation_count(epoch);
    let source = target.get_source(partition);
    let create_request = |recorded_count| FindTruncationEnd {
        shard_id,
        source: source.clone(),
        truncation_count,
        recorded_count,
    };
    let mut calls = vec![cluster.call_shard_leader(class, shard_id, create_request(None)).boxed()];
    if let Some(position) = position {
        let map = cluster.map.load();
        for node_id in map.topology.shards[shard_id as usize].configuration.iter_members() {
            let request = create_request(Some(log_epoch.get_truncation_count()));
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

/// Lowers each offset from before a truncation to at most the truncation's end, and gives it the current
/// epoch. Only Java validates an offset from OffsetFetch, and sarama commits all later ones with its epoch.
pub(crate) async fn clamp_truncated_offsets(
    cluster: &Cluster,
    class: TrafficClass,
    offsets: Vec<(PartitionId, &mut CommittedOffset)>,
) -> Result<()> {
    let (map, mut queries) = (cluster.map.load_full(), Vec::new());
    for (PartitionId { topic_id, index }, committed) in offsets {
        let Some(topic) = map.get_topic_by_id(topic_id) else { continue };
        let target = Target::Topic(topic.clone());
        let log_epoch = target.get_log_epoch();
        // From a topic's first truncation on, only a link stores an offset without an epoch.
        let epoch = match committed.leader_epoch {
            epoch if LogEpoch::identifies_log(epoch) || committed.is_copy() => epoch,
            _ => log_epoch.get_first_value(),
        };
        if log_epoch.may_be_truncated(epoch) {
            queries.push(async move {
                let position = Some(committed.offset);
                let end =
                    find_truncation_end(cluster, class, &target, index, epoch, position).await?;
                committed.offset = committed.offset.min(end.unwrap_or(i64::MAX));
                committed.leader_epoch = log_epoch.get_value();
                Ok(())
            });
        }
    }
    futures::stream::iter(queries).buffer_unordered(CONCURRENT_LOOKUPS).try_collect().await
}
