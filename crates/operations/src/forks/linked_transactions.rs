//! Gives a fork or branch at the end of linked topics whole transactions of their source, or refuses
//! it. See `docs/internals/links.md`.

use std::time::Duration;

use forklog_api::{LinkPosition, LinkedPartitionId};
use forklog_cluster::protocol::PointRequest;
use forklog_cluster::{Cluster, RequestError, Result, TrafficClass};
use forklog_core::Feature;
use forklog_logs::Target;
use tokio::time::{Instant, sleep};

use super::whole_transactions::PreparedFork;
use crate::links::{READ_TIMEOUT, read_copies};

/// Covers two rounds of a link process.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Returns those of `points` that are at the end of a linked topic, also through continuous forks.
pub(super) fn list_linked_ends(
    cluster: &Cluster,
    parent: &Target,
    points: &[(u32, PointRequest)],
) -> Vec<LinkedPartitionId> {
    let (map, topic_id) = (cluster.map.load(), parent.get_placement().root_id);
    let is_linked = map.get_topic_by_id(topic_id).is_some_and(|topic| topic.is_read_only);
    if !is_linked || !map.supports(Feature::LinkReadDetails) {
        return Vec::new();
    }
    let ends = points.iter().filter(|(partition, point)| {
        let log_ids = parent.get_source(*partition).list_growing_logs();
        matches!(point, PointRequest::End | PointRequest::ResolvedEnd)
            && log_ids.iter().any(|log_id| log_id.owner_id == topic_id)
    });
    ends.map(|&(partition, _)| LinkedPartitionId { topic_id, partition }).collect()
}

async fn read_positions(cluster: &Cluster, ids: &[LinkedPartitionId]) -> Result<Vec<LinkPosition>> {
    let copies = read_copies(cluster, TrafficClass::Fork, ids, READ_TIMEOUT).await;
    copies.into_iter().map(|copy| Ok(copy?.position)).collect()
}

/// Whether end offsets that were read after `earlier`, and before `later`, have whole transactions.
/// A topic that was added to its link has not counted for the earlier confirmations.
fn has_whole_transactions(earlier: &[LinkPosition], later: &[LinkPosition]) -> bool {
    earlier.iter().zip(later).all(|(earlier, later)| {
        earlier.has_first_copy && later.transactions.end_offset <= earlier.transactions.whole_offset
    })
}

/// Returns the result of `prepare`, which runs again if it ends linked topics that have transactions.
pub(crate) async fn prepare_linked_forks<F: Future<Output = Result<Vec<PreparedFork>>>>(
    cluster: &Cluster,
    prepare: impl Fn() -> F,
) -> Result<Vec<PreparedFork>> {
    let (deadline, mut confirmed) = (Instant::now() + CONFIRMATION_TIMEOUT, None);
    loop {
        let forks = prepare().await?;
        let ids = Vec::from_iter(forks.iter().flat_map(|fork| &fork.linked_ends).copied());
        if ids.is_empty() {
            return Ok(forks);
        }
        let mut positions = Box::pin(read_positions(cluster, &ids)).await?;
        let is_whole = |(earlier_ids, earlier): (Vec<_>, Vec<_>)| {
            earlier_ids == ids && has_whole_transactions(&earlier, &positions)
        };
        if positions.iter().all(|position| position.transactions.end_offset == 0)
            || confirmed.is_some_and(is_whole)
        {
            return Ok(forks);
        }
        drop(forks);
        while !has_whole_transactions(&positions, &positions) {
            if Instant::now() >= deadline {
                return Err(RequestError::refused(
                    "the end of a linked topic can have a part of a transaction of its source: the link \
                     is stopped or lags, or the source has had a running or open transaction in any \
                     topic of the link; repeat the request while `forklog link run` runs and all \
                     those transactions pause for 2 s, or create a continuous fork, or a fork at a \
                     time or at offsets",
                ));
            }
            sleep(POLL_INTERVAL).await;
            positions = Box::pin(read_positions(cluster, &ids)).await?;
        }
        confirmed = Some((ids, positions));
    }
}
