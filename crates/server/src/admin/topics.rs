//! Lists and describes topics.

use std::sync::Arc;

use forklog_api::{PartitionOffsets, TopicDescription, TopicPage, TopicSummary};

use crate::error::Result;
use crate::forks::{Access, PointRequest, Principal, Target};
use crate::node::Node;
use crate::records::query_offsets;

const MAX_PAGE_SIZE: usize = 10_000;

pub(super) fn list_topics(
    node: &Node,
    principal: &Principal,
    after_name: Option<String>,
    limit: u32,
) -> TopicPage {
    let (map, limit) = (node.map.load_full(), (limit as usize).clamp(1, MAX_PAGE_SIZE));
    let mut topics: Vec<_> = map
        .iter_topics()
        .filter(|topic| after_name.as_ref().is_none_or(|name| topic.name > *name))
        .filter(|&topic| {
            principal.authorize(Access::Inspect, &Target::Topic(topic.clone())).is_ok()
        })
        .collect();
    topics.sort_unstable_by_key(|topic| &topic.name);
    let next_cursor = (topics.len() > limit).then(|| topics[limit - 1].name.clone());
    let topics = topics.into_iter().take(limit).map(|topic| TopicSummary {
        name: topic.name.clone(),
        partition_count: topic.placement.partition_count,
        retention_ms: topic.config.get_retention_ms(),
    });
    TopicPage { topics: topics.collect(), next_cursor }
}

pub(super) async fn describe_topic(
    node: &Arc<Node>,
    principal: &Principal,
    name: String,
) -> Result<TopicDescription> {
    let target = node.resolve_name(principal, &name, Access::Inspect).await?;
    let partition_count = target.get_placement().partition_count;
    let ranges =
        query_offsets(node, principal, &target, 0..partition_count, PointRequest::ResolvedEnd)
            .await?;
    let record_count = ranges.iter().map(|(_, range)| range.end - range.start).sum();
    let partitions = ranges.into_iter().map(|(partition, range)| PartitionOffsets {
        partition,
        start_offset: range.start,
        end_offset: range.end,
    });
    let (is_fork, partitions) = (target.is_fork(), partitions.collect());
    Ok(TopicDescription { name, is_fork, partition_count, record_count, partitions })
}
