//! Refuses a failover in which a group could skip records, until the operator has decided on it.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use forklog_api::{Link, LinkedOffset, READ_DETAILS_PROTOCOL_VERSION, matches_any_pattern};
use forklog_client::Client;

use crate::administration::{read_copies, read_protocol_version};
use crate::start_offsets::{list_target_groups, read_starts, read_target_offsets};

/// Checks the groups that `kept_group_patterns` does not match.
pub(crate) async fn check_failover(
    target: &Client,
    link: &Link,
    kept_group_patterns: &[String],
) -> Result<()> {
    let mut group_ids = list_target_groups(target, link).await?;
    group_ids.retain(|group_id| !matches_any_pattern(kept_group_patterns, group_id));
    if group_ids.is_empty() {
        return Ok(());
    }
    check_absent_groups(target, link, group_ids.clone()).await?;
    check_added_topics(target, link, &group_ids).await
}

/// The source can have dropped such a group so that it starts again, or because it has moved here.
/// Likewise, a client's offset can be that of a trial or of a group that has moved.
async fn check_absent_groups(target: &Client, link: &Link, group_ids: Vec<String>) -> Result<()> {
    if read_protocol_version(target).await? < READ_DETAILS_PROTOCOL_VERSION {
        return Ok(());
    }
    let name = link.settings.name.clone();
    let mut group_ids = execute_link!(target, ListAbsentGroups { name, group_ids })?;
    group_ids.sort_unstable();
    ensure!(
        group_ids.is_empty(),
        "the groups {group_ids:?} have offsets that a client has committed in this cluster, or that the \
         source has dropped or hidden: correct those that are wrong with `forklog group reset-offsets` \
         or `forklog group drop`, and name all that remain in --keep-offsets"
    );
    Ok(())
}

/// Offsets that were copied before a topic joined the link can pass inputs whose outputs that topic
/// lacks, until its first copy is complete.
async fn check_added_topics(target: &Client, link: &Link, group_ids: &[String]) -> Result<()> {
    let copies = link.iter_partitions().zip(read_copies(target, link).await?);
    let incomplete_topics = BTreeMap::from_iter(copies.filter_map(|((topic, id), copy)| {
        (id.partition < topic.initial_partition_count && !copy.position.has_first_copy)
            .then_some((id.topic_id, topic.source.name.as_str()))
    }));
    let Some(&first_id) = incomplete_topics.keys().next() else { return Ok(()) };
    let starts = read_starts(target, link).await?;
    // A round of offsets waits for all topics, and an added topic has a higher ID.
    let passes_input = |LinkedOffset { partition_id: id, offset, .. }: &LinkedOffset| {
        id.topic_id < first_id && starts.get(id).is_some_and(|start| offset > start)
    };
    let lists = read_target_offsets(target, link, group_ids).await?;
    let groups = group_ids.iter().zip(lists).filter(|(_, list)| list.iter().any(passes_input));
    let group_ids = Vec::from_iter(groups.map(|(group_id, _)| group_id));
    ensure!(
        group_ids.is_empty(),
        "the first copy of the topics {:?} is incomplete, so the groups {group_ids:?} can have passed \
         inputs whose outputs are missing: move back the offsets of those that write to these topics \
         with `forklog group reset-offsets`, and name all in --keep-offsets",
        Vec::from_iter(incomplete_topics.values())
    );
    Ok(())
}
