//! The status of links, and their problems.

use std::time::Duration;

use forklog_api::{
    Link, LinkState, LinkStatus, LinkedPartitionId, LinkedPartitionState, LinkedPartitionStatus,
    LinkedTopicStatus,
};
use forklog_cluster::{Cluster, TrafficClass};
use forklog_core::catalog::ClusterMap;
use futures::future::join_all;

use super::copies::{READ_TIMEOUT, read_copies};

/// A link process reads each partition at least every 2 s.
const MAX_REPORT_AGE_MS: i64 = 30_000;

/// Describes the partitions that pass `is_selected`.
pub(super) async fn describe_link(
    cluster: &Cluster,
    link: &Link,
    is_selected: impl Fn(LinkedPartitionId) -> bool,
    max_wait: Duration,
) -> LinkStatus {
    let ids = link.iter_partitions().map(|(_, id)| id).filter(|id| is_selected(*id));
    let ids = Vec::from_iter(ids);
    let is_writable = link.state == LinkState::CutOver;
    let copies = read_copies(
        cluster,
        TrafficClass::Production,
        if is_writable { &[] } else { &ids },
        max_wait,
    )
    .await;
    let offsets_error = copies.iter().flatten().find_map(|c| c.position.offsets_error.clone());
    let offsets_error = offsets_error.filter(|_| link.state == LinkState::Following);
    let (mut copies, mut ids) = (copies.into_iter(), ids.iter().peekable());
    let topics = link.topics.iter().map(|topic| {
        let topic_ids = std::iter::from_fn(|| ids.next_if(|id| id.topic_id == topic.topic_id));
        let partitions = topic_ids.map(|&LinkedPartitionId { partition, .. }| {
            let state = match copies.next() {
                Some(Ok(copy)) => return LinkedPartitionStatus::new(partition, copy),
                Some(Err(_)) => LinkedPartitionState::Unavailable,
                None => LinkedPartitionState::Writable,
            };
            LinkedPartitionStatus { partition, state, ..LinkedPartitionStatus::default() }
        });
        LinkedTopicStatus::new(topic.source.name.clone(), partitions.collect())
    });
    let (name, source) = (link.settings.name.clone(), link.settings.source_address.clone());
    LinkStatus { name, source, state: link.state, topics: topics.collect(), offsets_error }
}

pub(super) async fn get_status(cluster: &Cluster, link: &Link) -> LinkStatus {
    describe_link(cluster, link, |_| true, READ_TIMEOUT).await
}

/// The time for which no process has read the partition. `additions` are its topic's
/// `earlier_partition_counts`, of which only the oldest expire.
fn compute_report_age(
    status: &LinkedPartitionStatus,
    (topic_time_ms, additions): (i64, &[(u32, i64)]),
    now_ms: i64,
) -> Option<i64> {
    let addition = additions.iter().rfind(|(count, _)| *count <= status.partition);
    let creation_time_ms = addition.map_or(topic_time_ms, |(_, time_ms)| *time_ms);
    let is_unread = status.state == LinkedPartitionState::NotStarted;
    status.report_age_ms.or(is_unread.then_some(now_ms - creation_time_ms))
}

fn find_report_age(map: &ClusterMap, status: &LinkedTopicStatus, now_ms: i64) -> Option<i64> {
    let topic = map.get_topic(&status.name)?;
    let creation = (topic.created_at_ms, &topic.earlier_partition_counts[..]);
    status.partitions.iter().filter_map(|status| compute_report_age(status, creation, now_ms)).max()
}

fn find_problem(map: &ClusterMap, status: &LinkStatus, now_ms: i64) -> Option<String> {
    let LinkStatus { name, state, topics, offsets_error, .. } = status;
    let partitions = topics.iter().flat_map(|topic| &topic.partitions);
    let stopped_count = partitions.filter(|p| p.stop_reason.is_some()).count();
    let report_age_ms =
        topics.iter().filter_map(|topic| find_report_age(map, topic, now_ms)).max().unwrap_or(0);
    if stopped_count > 0 {
        Some(format!(
            "the link {name} has stopped {stopped_count} of its partitions, and copies no group \
             offsets: see `forklog link status {name}`"
        ))
    } else if report_age_ms <= MAX_REPORT_AGE_MS {
        Some(format!("the link {name} copies no group offsets: {}", offsets_error.as_ref()?))
    } else if *state == LinkState::Closed {
        Some(format!("the link {name} is closed: repeat `forklog link cutover {name}`"))
    } else {
        Some(format!(
            "the link {name} has not read a partition of its source for {} s: check that \
             `forklog link run {name}` runs, and see its output",
            report_age_ms / 1000
        ))
    }
}

/// Returns the links that are not cut over, with only their stopped partitions, and their problems.
pub(crate) async fn summarize_links(
    cluster: &Cluster,
    max_wait: Duration,
) -> (Vec<LinkStatus>, Vec<String>) {
    let map = cluster.map.load_full();
    let links = map.links.values().filter(|link| link.state != LinkState::CutOver);
    let reads = Vec::from_iter(links.map(|link| describe_link(cluster, link, |_| true, max_wait)));
    let mut statuses = join_all(reads).await;
    let now_ms = cluster.gossip.get_view().clock.get_append_time_ms();
    let problems =
        statuses.iter().filter_map(|status| find_problem(&map, status, now_ms)).collect();
    for topic in statuses.iter_mut().flat_map(|status| &mut status.topics) {
        topic.partitions.retain(|partition| partition.stop_reason.is_some());
    }
    (statuses, problems)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unread_partition_counts_from_its_creation() {
        let find_age = |partition, state| {
            let status = LinkedPartitionStatus { partition, state, ..Default::default() };
            compute_report_age(&status, (1000, &[(2, 5000), (4, 8000)]), 9000)
        };
        let ages = [1, 2, 4].map(|index| find_age(index, LinkedPartitionState::NotStarted));
        assert_eq!(ages, [Some(8000), Some(4000), Some(1000)]);
        assert_eq!(find_age(0, LinkedPartitionState::Unavailable), None);
    }
}
