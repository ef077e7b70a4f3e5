//! Lists and describes topics.

use std::collections::BTreeSet;

use forklog_access::{LogAccess, Permission, Principal};
use forklog_api::{AppendConfigs, PartitionOffsets, TopicDescription, TopicPage, TopicSummary};
use forklog_cluster::protocol::PointRequest;
use forklog_cluster::{RequestError, Result};
use forklog_kafka::protocol::ResponseError;
use forklog_logs::Target;

use crate::forks::query_prefixes;
use crate::links::add_copy_origins;
use crate::records::{describe_partition, has_initial_partition_count};

const MAX_PAGE_SIZE: usize = 10_000;

/// A branch's topics are its forks.
pub(crate) async fn list_topics(
    access: &LogAccess,
    principal: &Principal,
    after_name: Option<String>,
    limit: u32,
) -> Result<TopicPage> {
    let limit = (limit as usize).clamp(1, MAX_PAGE_SIZE);
    let (names, map) = (&access.names, access.confirmer.confirm_map(principal).await?);
    let targets = match principal.get_branch() {
        Some(_) => names.list_own_forks(principal).await?,
        None => names.list_visible_topics(principal, &map),
    };
    let summarize = |target: &Target| TopicSummary {
        name: principal.get_visible_name(target).into(),
        partition_count: target.get_placement().partition_count,
        retention_ms: match target {
            Target::Topic(topic) => topic.config.get_retention_ms(),
            Target::Fork { .. } => None,
        },
    };
    let mut topics: Vec<_> = targets.iter().map(summarize).collect();
    topics.retain(|topic| after_name.as_ref().is_none_or(|name| topic.name > *name));
    topics.sort_unstable_by(|left, right| left.name.cmp(&right.name));
    let next_cursor = (topics.len() > limit).then(|| topics[limit - 1].name.clone());
    topics.truncate(limit);
    Ok(TopicPage { topics, next_cursor })
}

pub(crate) async fn describe_append_configs(
    access: &LogAccess,
    principal: &Principal,
    name: &str,
) -> Result<AppendConfigs> {
    let map = access.cluster.map.load_full();
    let target = access.names.resolve_request_target(principal, name, Permission::Inspect).await?;
    access.confirmer.confirm_configs(principal, map.version).await?;
    Ok(AppendConfigs {
        partitioner: target.get_key_placement(&map).partitioner,
        max_message_bytes: target.get_max_batch_size() as u32,
    })
}

async fn read_partitions(
    access: &LogAccess,
    principal: &Principal,
    target: &Target,
    indexes: impl IntoIterator<Item = u32>,
) -> Result<Vec<PartitionOffsets>> {
    let point = PointRequest::ResolvedEnd;
    let contents = query_prefixes(access, principal, target, indexes, point).await?;
    let (map, placement) = (access.cluster.map.load(), target.get_placement());
    let partitions = contents.into_iter().map(describe_partition).map(|mut offsets| {
        let table = &map.shard_table;
        let lineage = table.iter_lineage(table.get_shard_id(&placement, offsets.partition));
        let splits = lineage.filter_map(|shard_id| table.find_origin(shard_id));
        let epochs = splits.map(|(_, split)| target.get_leader_epoch(split.term_offset.into()));
        offsets.split_epochs = Some(epochs.collect());
        offsets
    });
    Ok(partitions.collect())
}

pub(crate) async fn describe_partitions(
    access: &LogAccess,
    principal: &Principal,
    name: &str,
    indexes: BTreeSet<u32>,
) -> Result<Vec<PartitionOffsets>> {
    let target = access.names.resolve_request_target(principal, name, Permission::Inspect).await?;
    if let Some(index) = indexes.range(target.get_placement().partition_count..).next() {
        let message = format!("{name} has no partition {index}");
        return Err(RequestError::new(ResponseError::UnknownTopicOrPartition, message));
    }
    let mut partitions = read_partitions(access, principal, &target, indexes).await?;
    add_copy_origins(&access.cluster, principal, target.get_id(), &mut partitions).await?;
    Ok(partitions)
}

pub(crate) async fn describe_topic(
    access: &LogAccess,
    principal: &Principal,
    name: String,
) -> Result<TopicDescription> {
    let target = access.names.resolve_request_target(principal, &name, Permission::Inspect).await?;
    let partition_count = target.get_placement().partition_count;
    let partitions = read_partitions(access, principal, &target, 0..partition_count).await?;
    let record_count = partitions.iter().map(|p| p.end_offset - p.start_offset).sum();
    let (map, topic_id, is_fork) = (access.cluster.map.load(), target.get_id(), target.is_fork());
    Ok(TopicDescription {
        name,
        topic_id,
        is_fork,
        partition_count,
        has_initial_partition_count: has_initial_partition_count(&map, &target),
        partitioner: target.get_key_placement(&map).partitioner,
        first_offset: target.get_source(0).first_offset,
        record_count,
        partitions,
    })
}
