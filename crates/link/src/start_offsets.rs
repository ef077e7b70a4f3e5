//! Gives groups the start of each copied partition in which they have no usable offset. A consumer
//! would otherwise begin at the end after a failover, and skip copied records.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use forklog_api::{
    Link, LinkedGroups, LinkedOffset, LinkedPartitionId, READ_DETAILS_PROTOCOL_VERSION,
    matches_any_pattern,
};
use forklog_client::{Client, GroupListing, OffsetQuery, TopicPartition};
use futures::{StreamExt, TryStreamExt};

use crate::Clients;
use crate::administration::{read_copies, read_protocol_version};
use crate::groups::{CONCURRENT_REQUEST_COUNT, fetch_offsets, list_consumed_topics, send_offsets};

fn create_start_queries(link: &Link) -> Vec<(TopicPartition, OffsetQuery)> {
    Vec::from_iter(link.iter_partitions().map(|(topic, id)| {
        (TopicPartition::new(&topic.source.name, id.partition as i32), OffsetQuery::Earliest)
    }))
}

/// Omits the partitions that no process has read, whose start is not known yet.
pub(crate) async fn read_starts(
    target: &Client,
    link: &Link,
) -> Result<BTreeMap<LinkedPartitionId, i64>> {
    let queries = create_start_queries(link);
    let (copies, starts) = (read_copies(target, link).await?, target.list_offsets(&queries).await?);
    let rows = link.iter_partitions().zip(copies.into_iter().zip(starts));
    let starts = rows.filter_map(|((_, id), (copy, start))| {
        copy.position.report_time_ms?;
        Some((id, start.offset.max(copy.position.first_offset)))
    });
    Ok(starts.collect())
}

pub(crate) async fn list_target_groups(target: &Client, link: &Link) -> Result<Vec<String>> {
    let mut group_ids = Vec::from_iter(target.list_groups().await?.into_keys());
    group_ids.retain(|group_id| matches_any_pattern(&link.settings.group_patterns, group_id));
    Ok(group_ids)
}

/// Returns each group's offsets in the topics of `link`.
pub(crate) async fn read_target_offsets(
    target: &Client,
    link: &Link,
    group_ids: &[String],
) -> Result<Vec<Vec<LinkedOffset>>> {
    let topic_ids = link.topics.iter().map(|topic| (topic.source.name.as_str(), topic.topic_id));
    let topic_ids = &BTreeMap::from_iter(topic_ids);
    let reads = Vec::from_iter(group_ids.iter().map(|group_id| {
        let attempt = move |connection| fetch_offsets(connection, topic_ids, group_id, false, None);
        target.retry_on_coordinator(group_id, attempt)
    }));
    Ok(futures::stream::iter(reads).buffered(CONCURRENT_REQUEST_COUNT).try_collect().await?)
}

/// Gives each of `groups` a placeholder in each topic that it consumes without an offset, as librdkafka
/// does until the first record. A failover then covers that topic.
pub(crate) async fn add_placeholders(
    Clients { source, target }: &Clients,
    link: &Link,
    listings: &BTreeMap<String, GroupListing>,
    groups: &mut LinkedGroups,
) -> Result<()> {
    let listings = listings.iter().filter(|(group_id, _)| groups.contains_key(*group_id));
    let reads = Vec::from_iter(listings.map(|(group_id, listing)| async move {
        // Without its members, the group's offsets must still be copied.
        let topics = list_consumed_topics(source, (group_id, listing)).await;
        (group_id, topics.ok().flatten().unwrap_or_default())
    }));
    let reads = futures::stream::iter(reads).buffered(CONCURRENT_REQUEST_COUNT);
    let mut missing = Vec::new();
    for (group_id, consumed) in reads.collect::<Vec<_>>().await {
        let topic_ids =
            BTreeSet::from_iter(groups[group_id].iter().map(|o| o.partition_id.topic_id));
        let topics = link.topics.iter().filter(|topic| {
            consumed.contains(&topic.source.name) && !topic_ids.contains(&topic.topic_id)
        });
        missing.extend(topics.map(|topic| (group_id, topic.topic_id)));
    }
    if missing.is_empty() {
        return Ok(());
    }
    let starts = read_starts(target, link).await?;
    for (group_id, topic_id) in missing {
        let partition_id = LinkedPartitionId { topic_id, partition: 0 };
        let Some(&offset) = starts.get(&partition_id) else { continue };
        let placeholder =
            LinkedOffset { partition_id, offset, metadata: String::new(), is_placeholder: true };
        groups.entry(group_id.clone()).or_default().push(placeholder);
    }
    Ok(())
}

/// Fails if a group that `kept_group_patterns` does not match needs records which the source still has,
/// and the copy has deleted. The other groups get the copy's start.
pub(crate) async fn check_deleted_input(
    Clients { source, target }: &Clients,
    link: &Link,
    groups: &mut LinkedGroups,
    kept_group_patterns: &[String],
) -> Result<()> {
    let source_starts = source.list_offsets(&create_start_queries(link)).await?;
    let source_starts =
        BTreeMap::from_iter(link.iter_partitions().map(|(_, id)| id).zip(source_starts));
    let (starts, mut group_ids) = (read_starts(target, link).await?, BTreeSet::new());
    for (group_id, offsets) in groups {
        for LinkedOffset { partition_id: id, offset, .. } in offsets {
            if let Some((source_start, &start)) = source_starts.get(id).zip(starts.get(id))
                && source_start.offset.max(*offset) < start
            {
                *offset = start;
                group_ids.insert(group_id);
            }
        }
    }
    group_ids.retain(|group_id| !matches_any_pattern(kept_group_patterns, group_id));
    ensure!(
        group_ids.is_empty(),
        "the groups {:?} have not read offsets that the source has and the copy has deleted: let them \
         catch up in the source, or name them in --keep-offsets to continue at the copy's start",
        Vec::from_iter(group_ids)
    );
    Ok(())
}

/// `source_groups` has the partitions for which the source has offsets.
pub(crate) async fn add_start_offsets(
    target: &Client,
    link: &Link,
    source_groups: &LinkedGroups,
) -> Result<()> {
    let list_partitions = |group_id: &str, _: &[LinkedOffset]| {
        source_groups[group_id].iter().map(|offset| offset.partition_id).collect()
    };
    commit_starts(target, link, source_groups.keys().cloned().collect(), list_partitions).await
}

/// For a failover, which cannot ask the source: covers each topic in which a group has an offset
/// or a placeholder.
pub(crate) async fn complete_group_offsets(target: &Client, link: &Link) -> Result<()> {
    let group_ids = list_target_groups(target, link).await?;
    if read_protocol_version(target).await? >= READ_DETAILS_PROTOCOL_VERSION {
        let (name, group_ids) = (link.settings.name.clone(), group_ids.clone());
        execute_link!(target, ActivatePlaceholders { name, group_ids })?;
    }
    let list_partitions = |_: &str, offsets: &[LinkedOffset]| {
        let topic_ids =
            BTreeSet::from_iter(offsets.iter().map(|offset| offset.partition_id.topic_id));
        link.iter_partitions()
            .map(|(_, id)| id)
            .filter(|id| topic_ids.contains(&id.topic_id))
            .collect()
    };
    commit_starts(target, link, group_ids, list_partitions).await
}

/// `list_partitions` takes a group's ID and its offsets in `target`.
async fn commit_starts(
    target: &Client,
    link: &Link,
    group_ids: Vec<String>,
    list_partitions: impl Fn(&str, &[LinkedOffset]) -> Vec<LinkedPartitionId>,
) -> Result<()> {
    if group_ids.is_empty() {
        return Ok(());
    }
    let starts = read_starts(target, link).await?;
    let lists = read_target_offsets(target, link, &group_ids).await?;
    let mut groups = LinkedGroups::new();
    for (group_id, current) in group_ids.iter().zip(lists) {
        // A list has all offsets of its topics. Those of any other topic are absent in the source.
        let partition_ids = list_partitions(group_id, &current);
        let topic_ids = BTreeSet::from_iter(partition_ids.iter().map(|id| id.topic_id));
        let listed = current.into_iter().filter(|o| topic_ids.contains(&o.partition_id.topic_id));
        let mut offsets = BTreeMap::from_iter(listed.map(|o| (o.partition_id, o)));
        let mut has_changed = false;
        for partition_id in partition_ids {
            let Some(&offset) = starts.get(&partition_id) else { continue };
            if offsets.get(&partition_id).is_none_or(|current| current.offset < offset) {
                let metadata =
                    offsets.remove(&partition_id).map(|o| o.metadata).unwrap_or_default();
                offsets.insert(
                    partition_id,
                    LinkedOffset { partition_id, offset, metadata, is_placeholder: false },
                );
                has_changed = true;
            }
        }
        groups.extend(has_changed.then(|| (group_id.clone(), offsets.into_values().collect())));
    }
    send_offsets(target, link, groups).await.map(drop)
}
