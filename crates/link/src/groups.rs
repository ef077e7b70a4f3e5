//! Copies the offsets of consumer groups.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use forklog_api::{
    CopyChange, CopyState, CopyStep, Link, LinkedGroups, LinkedOffset, LinkedPartitionId,
    MAX_STOP_REASON_LENGTH, matches_any_pattern,
};
use forklog_client::{
    Client, ClientError, Connection, FetchOptions, GroupListing, OffsetQuery, ResponseError,
    TopicPartition, check_error_code,
};
use forklog_kafka::protocol::messages::offset_fetch_request::OffsetFetchRequestTopic;
use forklog_kafka::protocol::messages::{
    ConsumerGroupDescribeRequest, GroupId, OffsetFetchRequest, TopicName,
};
use futures::{StreamExt, TryStreamExt};
use tokio::time::sleep;

use crate::Clients;
use crate::administration::{find_link, read_copies};
use crate::source_topics::{list_topic_names, read_source_metadata};
use crate::start_offsets::{add_placeholders, add_start_offsets};

pub(crate) const CONCURRENT_REQUEST_COUNT: usize = 16;
pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// While a round waits for records, it adds start offsets at every so many polls.
const POLLS_PER_START_CHECK: usize = 4;
const MAX_REQUEST_BYTES: usize = 4 << 20;
/// A larger group is sent in parts, which needs protocol version 7. The target accepts 64 MiB.
const MAX_WHOLE_GROUP_BYTES: usize = 48 << 20;
const REQUIRE_STABLE_VERSION: i16 = 7;

/// With `is_final`, it waits for the offsets of an open transaction. Only with `topics` does forklog
/// also return the offsets at which the group starts a recreated topic.
pub(crate) async fn fetch_offsets(
    connection: Connection,
    topic_ids: &BTreeMap<&str, u64>,
    group_id: &str,
    is_final: bool,
    topics: Option<&[OffsetFetchRequestTopic]>,
) -> Result<Vec<LinkedOffset>, ClientError> {
    let version = connection.get_version::<OffsetFetchRequest>()?;
    let request = OffsetFetchRequest::default()
        .with_group_id(GroupId(group_id.to_owned().into()))
        .with_topics(topics.map(Vec::from))
        .with_require_stable(is_final && version >= REQUIRE_STABLE_VERSION);
    let response = connection.send(&request).await?;
    check_error_code(response.error_code, None)?;
    let mut offsets = Vec::new();
    for topic in response.topics {
        let Some(&topic_id) = topic_ids.get(topic.name.as_str()) else { continue };
        for entry in topic.partitions {
            check_error_code(entry.error_code, None)?;
            offsets.extend((entry.committed_offset >= 0).then(|| LinkedOffset {
                partition_id: LinkedPartitionId {
                    topic_id,
                    partition: entry.partition_index as u32,
                },
                offset: entry.committed_offset,
                metadata: entry.metadata.unwrap_or_default().to_string(),
                is_placeholder: false,
            }));
        }
    }
    Ok(offsets)
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum OffsetRead {
    /// Only the groups that the source lists.
    Listed,
    /// Also the target's groups, whose offsets the source can lack, and placeholders.
    All,
    /// Like `All` without placeholders. It names the link's partitions, and waits for the offsets of open transactions.
    Final,
}

pub(crate) async fn read_source_offsets(
    clients @ Clients { source, target }: &Clients,
    link: &Link,
    read: OffsetRead,
) -> Result<LinkedGroups> {
    let patterns = &link.settings.group_patterns;
    if patterns.is_empty() {
        return Ok(LinkedGroups::new());
    }
    let source_groups = source.list_groups().await.context("cannot list the source's groups")?;
    let (is_listed, is_final) = (read == OffsetRead::Listed, read == OffsetRead::Final);
    let target_groups = if is_listed { BTreeMap::new() } else { target.list_groups().await? };
    let group_ids = source_groups.keys().cloned().chain(target_groups.into_keys());
    let group_ids = BTreeSet::from_iter(group_ids.filter(|id| matches_any_pattern(patterns, id)));
    let topic_ids = link.topics.iter().map(|topic| (topic.source.name.as_str(), topic.topic_id));
    let (topic_ids, source_groups) = (&BTreeMap::from_iter(topic_ids), &source_groups);
    let topics = &Vec::from_iter(link.topics.iter().map(|topic| {
        OffsetFetchRequestTopic::default()
            .with_name(TopicName(topic.source.name.clone().into()))
            .with_partition_indexes(Vec::from_iter(0..topic.source.partition_count as i32))
    }));
    let reads = Vec::from_iter(group_ids.iter().map(|group_id| async move {
        let topics = (is_final && source_groups.contains_key(group_id)).then_some(&topics[..]);
        let attempt = |connection| fetch_offsets(connection, topic_ids, group_id, is_final, topics);
        let offsets = source.retry_on_coordinator(group_id, attempt).await.or_else(|error| {
            match error.get_code() {
                Some(ResponseError::GroupIdNotFound) => Ok(Vec::new()),
                Some(ResponseError::GroupAuthorizationFailed)
                    if !source_groups.contains_key(group_id) =>
                {
                    Ok(Vec::new())
                }
                _ => Err(error),
            }
        });
        let offsets =
            offsets.with_context(|| format!("cannot read the source's group {group_id:?}"));
        anyhow::Ok((group_id.clone(), offsets?))
    }));
    let reads = futures::stream::iter(reads).buffered(CONCURRENT_REQUEST_COUNT);
    let mut groups = reads.try_collect().await?;
    if read == OffsetRead::All {
        add_placeholders(clients, link, source_groups, &mut groups).await?;
    }
    Ok(groups)
}

/// The high watermarks, in the order of [`Link::iter_partitions`].
pub(crate) async fn read_source_ends(source: &Client, link: &Link) -> Result<Vec<i64>> {
    list_source_offsets(source, link, OffsetQuery::Latest).await
}

/// In the order of [`Link::iter_partitions`].
pub(crate) async fn list_source_offsets(
    source: &Client,
    link: &Link,
    query: OffsetQuery,
) -> Result<Vec<i64>> {
    for topic in link.topics.iter().map(|topic| &topic.source) {
        let cached = source.get_topic_metadata(&topic.name).await?;
        if cached.partitions.len() < topic.partition_count as usize {
            source.invalidate_topic_metadata(&topic.name);
        }
    }
    let queries =
        Vec::from_iter(link.iter_partitions().map(|(topic, id)| {
            (TopicPartition::new(&topic.source.name, id.partition as i32), query)
        }));
    let ends =
        source.list_offsets(&queries).await.context("cannot read the source's end offsets")?;
    Ok(ends.iter().map(|end| end.offset).collect())
}

/// Like [`read_source_ends`]. Returns `None` if the source has a partition that `link` lacks.
pub(crate) async fn read_all_source_ends(source: &Client, link: &Link) -> Result<Option<Vec<i64>>> {
    let ends = read_source_ends(source, link).await?;
    for (topic, metadata) in link.topics.iter().zip(read_source_metadata(source, link).await?) {
        if metadata?.partitions.len() != topic.source.partition_count as usize {
            return Ok(None);
        }
    }
    Ok(Some(ends))
}

/// Whether the source serves a fetch at `offset`, which is below its start. A recreated topic of
/// forklog does.
async fn is_offset_served(
    source: &Client,
    partition: &TopicPartition,
    offset: i64,
) -> Result<bool> {
    let options =
        FetchOptions { max_wait: Duration::ZERO, partition_max_bytes: 1, ..Default::default() };
    match source.get_leader_connection(partition).await?.fetch(partition, offset, options).await {
        Err(error) if error.get_code() == Some(ResponseError::OffsetOutOfRange) => Ok(false),
        result => Ok(result.map(|_| true)?),
    }
}

/// Raises each offset that the copy would refuse, but from which the source reads its first record.
async fn raise_early_offsets(
    clients: &Clients,
    link: &Link,
    groups: &mut LinkedGroups,
) -> Result<()> {
    let copies = link.iter_partitions().zip(read_copies(&clients.target, link).await?);
    let starts = copies.map(|((topic, id), copy)| (id, (topic, copy.position.first_offset)));
    let (starts, mut results) = (BTreeMap::from_iter(starts), BTreeMap::new());
    let offsets = groups.values_mut().flatten().filter(|offset| !offset.is_placeholder);
    for LinkedOffset { partition_id: id, offset, .. } in offsets {
        let Some(&(topic, start)) = starts.get(id).filter(|(_, start)| *offset < *start) else {
            continue;
        };
        let partition = TopicPartition::new(&topic.source.name, id.partition as i32);
        let is_served = match results.get(id) {
            Some(&is_served) => is_served,
            None => is_offset_served(&clients.source, &partition, *offset).await?,
        };
        results.insert(*id, is_served);
        if is_served {
            *offset = start;
        }
    }
    Ok(())
}

/// The copy has reached `ends`, which were read after `groups`. Returns the groups that keep an
/// offset which the source does not have.
pub(crate) async fn commit_offsets(
    clients: &Clients,
    link: &Link,
    mut groups: LinkedGroups,
    ends: &[i64],
) -> Result<Vec<String>> {
    let ends = BTreeMap::from_iter(link.iter_partitions().map(|(_, id)| id).zip(ends));
    // A broker accepts the commit of any offset.
    for linked in groups.values_mut().flatten() {
        linked.offset = ends.get(&linked.partition_id).map_or(0, |end| linked.offset.min(**end));
    }
    raise_early_offsets(clients, link, &mut groups).await?;
    send_offsets(&clients.target, link, groups).await
}

/// The `groups` and the `partition_ids` of one request.
type OffsetPart = (LinkedGroups, Option<Range<LinkedPartitionId>>);

fn get_offset_size(offset: &LinkedOffset) -> usize {
    size_of_val(offset) + offset.metadata.len()
}

/// The ranges of the parts cover all partitions. The target deletes an offset that the source lacks only
/// if its part has another of its topic, so a part that covers some of a listed topic has one.
fn split_large_group(group_id: &str, mut offsets: Vec<LinkedOffset>) -> Vec<OffsetPart> {
    offsets.sort_unstable_by_key(|offset| offset.partition_id);
    let (mut parts, mut start_id) = (Vec::new(), LinkedPartitionId::default());
    let (mut part, mut byte_count) = (Vec::<LinkedOffset>::new(), 0);
    let mut add_part = |offsets, ids| parts.push(([(group_id.into(), offsets)].into(), Some(ids)));
    for offset in offsets {
        if let Some(last) = part.last().filter(|_| byte_count >= MAX_REQUEST_BYTES) {
            let last_id = last.partition_id;
            let end_id = match offset.partition_id {
                id if id.topic_id == last_id.topic_id => id,
                id => LinkedPartitionId { partition: 0, ..id },
            };
            add_part(std::mem::take(&mut part), start_id..end_id);
            (start_id, byte_count) = (end_id, 0);
        }
        byte_count += get_offset_size(&offset);
        part.push(offset);
    }
    add_part(part, start_id..LinkedPartitionId { topic_id: u64::MAX, partition: u32::MAX });
    parts
}

/// Divides `groups` into parts that exceed [`MAX_REQUEST_BYTES`] by at most [`MAX_WHOLE_GROUP_BYTES`].
fn split_groups(groups: LinkedGroups) -> Vec<OffsetPart> {
    let (mut parts, mut large_parts) = (Vec::<OffsetPart>::new(), Vec::new());
    let mut byte_count = MAX_REQUEST_BYTES;
    for (group_id, offsets) in groups {
        let size = group_id.len() + offsets.iter().map(get_offset_size).sum::<usize>();
        if size > MAX_WHOLE_GROUP_BYTES {
            large_parts.extend(split_large_group(&group_id, offsets));
            continue;
        }
        if byte_count >= MAX_REQUEST_BYTES {
            parts.push(OffsetPart::default());
            byte_count = 0;
        }
        byte_count += size;
        parts.last_mut().expect("the first group has added a part").0.insert(group_id, offsets);
    }
    parts.extend(large_parts);
    parts
}

/// Returns the groups that keep an offset which `groups` do not have.
pub(crate) async fn send_offsets(
    target: &Client,
    link: &Link,
    groups: LinkedGroups,
) -> Result<Vec<String>> {
    let mut group_ids = Vec::new();
    for (groups, partition_ids) in split_groups(groups) {
        let (name, epoch) = (link.settings.name.clone(), link.epoch);
        group_ids
            .extend(execute_link!(target, CopyOffsets { name, epoch, groups, partition_ids })?);
    }
    group_ids.dedup();
    Ok(group_ids)
}

/// Copies the offsets once. They take effect only after all partitions have reached the ends that
/// followed them, or a failover would skip inputs whose outputs were not copied.
pub(crate) async fn follow_groups(clients: &Clients, link: &Link, read: OffsetRead) -> Result<()> {
    let Clients { source, target } = clients;
    let groups = read_source_offsets(clients, link, read).await?;
    if groups.is_empty() {
        return Ok(());
    }
    let Some(ends) = read_all_source_ends(source, link).await? else { return Ok(()) };
    let earlier = read_copies(target, link).await?;
    for poll_count in 1.. {
        let copies = read_copies(target, link).await?;
        let has_reached_ends = copies.iter().zip(&ends).all(|(copy, end)| copy.end_offset >= *end);
        if has_reached_ends && is_read_since(&copies, &earlier) {
            return commit_offsets(clients, link, groups, &ends).await.map(drop);
        }
        let is_stopped = copies.iter().any(|copy| copy.position.stop_reason.is_some());
        if is_stopped || !has_reached_ends && poll_count % POLLS_PER_START_CHECK == 0 {
            if find_link(target, &link.settings.name).await?.epoch != link.epoch {
                break;
            }
            let current = read_source_offsets(clients, link, OffsetRead::Listed).await?;
            add_start_offsets(target, link, &current).await?;
        }
        if is_stopped {
            break;
        }
        sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

/// Makes the link's status show `error`, or no error.
pub(crate) async fn set_offsets_error(
    target: &Client,
    link: &Link,
    error: Option<&anyhow::Error>,
) -> Result<()> {
    let (_, partition_id) = link.iter_partitions().next().context("the link has no partition")?;
    let error = error.map(|error| {
        let text = format!("{error:#}");
        text[..text.floor_char_boundary(MAX_STOP_REASON_LENGTH)].to_owned()
    });
    let step = CopyStep::SetOffsetsError { error };
    let changes =
        vec![CopyChange { partition_id, expected_offset: 0, step, batches: Bytes::new() }];
    let results =
        execute_link!(target, ChangeCopies { name: link.settings.name.clone(), changes })?;
    Ok(results.into_iter().try_for_each(|result| result.map(drop))?)
}

/// Whether a link process has read each partition since the copies were `earlier`. Until then, an
/// offset from the source can belong to a truncated or recreated log.
pub(crate) fn is_read_since(copies: &[CopyState], earlier: &[CopyState]) -> bool {
    let mut pairs = copies.iter().zip(earlier);
    pairs.all(|(copy, earlier)| copy.position.report_time_ms > Some(earlier.read_time_ms))
}

/// The topics of which the group's members have partitions. `None` if those are unknown, as in a rebalance.
pub(crate) async fn list_consumed_topics(
    source: &Client,
    (group_id, listing): (&str, &GroupListing),
) -> Result<Option<BTreeSet<String>>, ClientError> {
    match (listing.state.as_str(), listing.protocol.to_ascii_lowercase().as_str()) {
        ("Empty" | "Dead", _) | (_, "share") => Ok(Some(BTreeSet::new())),
        (_, "" | "classic") => {
            let Some(group) = source.describe_group(group_id).await? else {
                return Ok(Some(BTreeSet::new()));
            };
            let partitions = group.members.iter().flat_map(|member| &member.partitions);
            let topics = partitions.map(|partition| partition.topic.to_string());
            Ok((group.state == "Stable" || group.members.is_empty()).then(|| topics.collect()))
        }
        ("Stable", "consumer") => {
            let group_ids = vec![GroupId(group_id.to_owned().into())];
            let request = &ConsumerGroupDescribeRequest::default().with_group_ids(group_ids);
            let attempt = |connection: Connection| async move {
                let groups = connection.send(request).await?.groups;
                groups.iter().try_for_each(|group| check_error_code(group.error_code, None))?;
                let members = groups.iter().flat_map(|group| &group.members);
                let topics = members.flat_map(|member| &member.assignment.topic_partitions);
                Ok(Some(topics.map(|topic| topic.topic_name.to_string()).collect()))
            };
            source.retry_on_coordinator(group_id, attempt).await
        }
        _ => Ok(None),
    }
}

/// The linked groups whose members can still commit offsets of linked topics in the source.
pub(crate) async fn list_active_groups(source: &Client, link: &Link) -> Result<Vec<String>> {
    let (patterns, topic_names) = (&link.settings.group_patterns, list_topic_names(link));
    let mut group_ids = Vec::new();
    if patterns.is_empty() {
        return Ok(group_ids);
    }
    for (group_id, listing) in source.list_groups().await? {
        if matches_any_pattern(patterns, &group_id)
            && list_consumed_topics(source, (&group_id, &listing))
                .await?
                .is_none_or(|consumed| topic_names.iter().any(|name| consumed.contains(*name)))
        {
            group_ids.push(group_id);
        }
    }
    Ok(group_ids)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_offsets_are_sent_in_several_requests_of_whole_groups() {
        let offset = LinkedOffset { metadata: "x".repeat(4096), ..LinkedOffset::default() };
        let groups = (0..5).map(|index| (format!("group-{index}"), vec![offset.clone(); 600]));
        let groups = LinkedGroups::from_iter(groups);
        let parts = split_groups(groups.clone());
        assert_eq!(Vec::from_iter(parts.iter().map(|(groups, _)| groups.len())), [2, 2, 1]);
        assert!(parts.into_iter().flat_map(|(groups, _)| groups).eq(groups));
    }

    #[test]
    fn parts_of_a_large_group_cover_each_topic_only_with_one_of_its_offsets() {
        let create_id = |topic_id, partition| LinkedPartitionId { topic_id, partition };
        let ids = [create_id(1, 2), create_id(1, 5), create_id(3, 4)];
        let metadata = "x".repeat(MAX_WHOLE_GROUP_BYTES / 2);
        let offset = LinkedOffset { metadata, ..LinkedOffset::default() };
        let offsets = ids.map(|partition_id| LinkedOffset { partition_id, ..offset.clone() });
        let parts = split_groups([("group".into(), offsets.to_vec())].into());
        let bounds = [create_id(0, 0), ids[1], create_id(3, 0), create_id(u64::MAX, u32::MAX)];
        assert_eq!(parts.len(), 3);
        for (index, (groups, partition_ids)) in parts.into_iter().enumerate() {
            assert!(groups["group"] == offsets[index..=index]);
            assert_eq!(partition_ids, Some(bounds[index]..bounds[index + 1]));
        }
    }
}
