//! A rerun: a branch at a past branch point, whose input topics continue to the present.

use std::collections::{BTreeMap, BTreeSet};

use forklog_api::{BranchOptions, MIN_COMPACTION_LAG_MS};
use forklog_cluster::protocol::GroupOffsets;
use forklog_cluster::{Cluster, RequestError, Result};
use forklog_core::catalog::NewFork;
use forklog_core::{Feature, TopicId};
use forklog_groups::PartitionId;

use super::start::BranchStart;
use crate::edits::{IndexedEdit, create_edit_error};

pub(super) fn is_rerun_topic(options: &BranchOptions, topic: &str) -> bool {
    options.rerun_topics.iter().any(|name| name == topic)
}

pub(super) fn check_rerun_options(cluster: &Cluster, options: &BranchOptions) -> Result<()> {
    if options.rerun_topics.is_empty() {
        return Ok(());
    }
    if options.timestamp.is_none() || options.copy_groups.is_empty() {
        return Err(RequestError::invalid_config(
            "rerun_topics needs timestamp (--at) and copy_groups, which select the time and the consumer groups to rewind",
        ));
    }
    cluster.require_feature(Feature::EditedForks, "rerun_topics")
}

/// Gives each group that reads one of `inputs` the start of the partitions in which it had committed
/// nothing. With `auto.offset.reset=latest`, it would otherwise skip all records to rerun there.
pub(super) fn add_missing_offsets(groups: &mut GroupOffsets, inputs: &[&NewFork]) {
    for offsets in groups.values_mut() {
        for fork in inputs {
            let (topic_id, partitions) = (fork.parent_id, offsets.iter().map(|(id, _)| id));
            let committed = partitions.filter(|id| id.topic_id == topic_id).map(|id| id.index);
            let committed = BTreeSet::from_iter(committed);
            let partition_count = fork.expected_partition_count.filter(|_| !committed.is_empty());
            for index in (0..partition_count.unwrap_or(0)).filter(|i| !committed.contains(i)) {
                offsets.push((PartitionId { topic_id, index }, fork.prefixes.get(index).start));
            }
        }
    }
}

/// Fails if compaction can have removed records that one of `inputs` has received since the branch point.
pub(super) fn check_inputs_uncompacted(
    start: &BranchStart,
    topics: &[String],
    inputs: &[&NewFork],
) -> Result<()> {
    for (topic, fork) in topics.iter().zip(inputs) {
        for (partition, &end_offset) in (0..).zip(&start.end_offsets[&fork.parent_id]) {
            let horizon = fork.prefixes.get(partition).base.horizon;
            if end_offset < horizon {
                return Err(RequestError::invalid_config(format!(
                    "partition {partition} of {topic} ended at {end_offset} at the branch point, and is compacted up to {horizon}, so the rerun would skip input; choose a later time, or raise {MIN_COMPACTION_LAG_MS} for later reruns"
                )));
            }
        }
    }
    Ok(())
}

/// The lag of `groups` in `inputs` at the branch point.
pub(super) fn count_uncommitted_records(
    start: &BranchStart,
    groups: &GroupOffsets,
    inputs: &[&NewFork],
) -> i64 {
    let ends = inputs.iter().map(|fork| (fork.parent_id, &start.end_offsets[&fork.parent_id]));
    let ends = BTreeMap::from_iter(ends);
    let get_lag = |(partition, offset): &(PartitionId, i64)| {
        Some((ends.get(&partition.topic_id)?.get(partition.index as usize)? - offset).max(0))
    };
    groups.values().flatten().filter_map(get_lag).sum()
}

/// A group would never read an edit below its offset, and an insertion there would shift the record
/// that the offset denotes. `edits` are those of the topic `topic_id`, sorted.
pub(super) fn check_edits_follow_offsets(
    groups: &GroupOffsets,
    topic_id: TopicId,
    edits: &[IndexedEdit],
) -> Result<()> {
    for (group_id, offsets) in groups {
        for (partition, offset) in offsets.iter().filter(|(id, _)| id.topic_id == topic_id) {
            let first_index = edits.partition_point(|(_, edit)| edit.partition < partition.index);
            if let Some((index, edit)) = edits.get(first_index)
                && edit.partition == partition.index
                && edit.offset < *offset
            {
                let problem = format!(
                    "the group {group_id:.249} starts at offset {offset} of partition {}, after the edited offset {}; choose an earlier time, or omit the group from copy_groups",
                    edit.partition, edit.offset
                );
                return Err(create_edit_error(*index, problem));
            }
        }
    }
    Ok(())
}
