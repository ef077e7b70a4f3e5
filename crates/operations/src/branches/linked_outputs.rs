//! A link copies group offsets only behind the records of all its topics. Those that it had copied before
//! a topic was added can pass inputs whose outputs are in that topic's first copy.

use std::collections::{BTreeMap, BTreeSet};

use forklog_api::{BranchOptions, LinkState, LinkedPartitionId};
use forklog_cluster::protocol::GroupOffsets;
use forklog_cluster::{Cluster, RequestError, Result, TrafficClass};
use forklog_core::TopicId;
use forklog_core::catalog::NewFork;
use forklog_core::fork::CopiedOffset;
use forklog_logs::Target;

use crate::links::{READ_TIMEOUT, find_topic_link, read_copies};

/// The topic that `parent` is, or follows.
fn find_root_id(parent: &Target) -> Option<TopicId> {
    let root_id = parent.get_placement().root_id;
    let log_ids = parent.get_source(0).list_growing_logs();
    log_ids.iter().any(|id| id.owner_id == root_id).then_some(root_id)
}

/// Returns the linked partitions that a fork among `parents` follows, and whose first copy is incomplete.
/// Call it before the query of the fork points. Such a parent's own records raise its offsets, so those
/// do not show whether a point is within that copy.
pub(super) async fn list_incomplete_copies(
    cluster: &Cluster,
    options: &BranchOptions,
    parents: &[&Target],
) -> Result<BTreeSet<LinkedPartitionId>> {
    let mut ids = Vec::new();
    for parent in parents.iter().filter(|p| p.is_fork() && !options.copy_groups.is_empty()) {
        if let Some(topic_id) = find_root_id(parent)
            && let Some(link) = find_topic_link(cluster, topic_id)
            && link.state != LinkState::CutOver
            && let Some(topic) = link.topics.iter().find(|topic| topic.topic_id == topic_id)
        {
            let partitions = 0..topic.initial_partition_count;
            ids.extend(partitions.map(|partition| LinkedPartitionId { topic_id, partition }));
        }
    }
    let mut incomplete_ids = BTreeSet::new();
    for (id, copy) in
        ids.iter().zip(read_copies(cluster, TrafficClass::Fork, &ids, READ_TIMEOUT).await)
    {
        if !copy?.position.has_first_copy {
            incomplete_ids.insert(*id);
        }
    }
    Ok(incomplete_ids)
}

/// Refuses `forks` if one ends within the first copy of a linked topic, and one of `groups` has passed
/// a record of an earlier topic of that link.
pub(super) async fn check_linked_outputs(
    cluster: &Cluster,
    options: &BranchOptions,
    (parents, forks): (&[&Target], &[NewFork]),
    groups: &GroupOffsets,
    incomplete_ids: &BTreeSet<LinkedPartitionId>,
) -> Result<()> {
    let root_ids = BTreeMap::from_iter(
        parents.iter().filter_map(|parent| Some((parent.get_id(), find_root_id(parent)?))),
    );
    let get_root_id = |fork: &NewFork| root_ids.get(&fork.parent_id).copied();
    // A continuous fork receives the outputs later.
    for fork in forks.iter().filter(|fork| !fork.prefixes.is_continuous()) {
        let Some(topic_id) = get_root_id(fork) else { continue };
        let Some(link) = find_topic_link(cluster, topic_id) else { continue };
        let Some(topic) = link.topics.iter().find(|t| t.topic_id == topic_id) else { continue };
        // An added topic has a higher ID.
        let passes_input = |CopiedOffset { partition: id, offset, .. }: &CopiedOffset| {
            let input = forks.iter().find(|input| input.parent_id == id.topic_id);
            let input = input.filter(|input| *offset > input.prefixes.get(id.index).start);
            input.and_then(get_root_id).is_some_and(|input_id| {
                input_id < topic_id
                    && link.has_partition(LinkedPartitionId { topic_id: input_id, partition: 0 })
            })
        };
        let group = groups.iter().find(|(_, offsets)| offsets.iter().any(passes_input));
        let name = &topic.source.name;
        let Some((group_id, _)) = group.filter(|_| !options.offsets.contains_key(name)) else {
            continue;
        };
        let partitions = 0..topic.initial_partition_count;
        let ids =
            Vec::from_iter(partitions.map(|partition| LinkedPartitionId { topic_id, partition }));
        let copies = read_copies(cluster, TrafficClass::Fork, &ids, READ_TIMEOUT).await;
        for (id, copy) in ids.iter().zip(copies) {
            let position = copy?.position;
            // After a failover, no first copy can complete, and the operator has decided on the groups.
            let is_pending = incomplete_ids.contains(id)
                || (!position.has_first_copy && link.state != LinkState::CutOver);
            if is_pending || fork.prefixes.get(id.partition).end < position.first_copy_end_offset {
                return Err(RequestError::refused(format!(
                    "{name}: the branch would end within the link's first copy of partition {}, so the group {group_id:.249} can have passed inputs whose outputs it lacks; branch after that copy is complete, or omit the group from copy_groups",
                    id.partition
                )));
            }
        }
    }
    Ok(())
}
