//! A rerun: a branch at a past branch point, whose input topics continue to the present.

use std::collections::{BTreeMap, BTreeSet};

use forklog_api::{BranchOptions, matches_any_pattern};
use forklog_cluster::protocol::GroupOffsets;
use forklog_cluster::{Cluster, RequestError, Result};
use forklog_core::catalog::{CopiedOffsets, NewFork};
use forklog_core::fork::{CopiedOffset, PrefixTable};
use forklog_core::{Feature, TopicId, encode};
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
/// nothing, so that its lag counts them. It gets the start of any other partition once it asks for it.
pub(super) fn add_missing_offsets(groups: &mut GroupOffsets, inputs: &[&NewFork]) {
    for offsets in groups.values_mut() {
        for fork in inputs {
            let (topic_id, partitions) =
                (fork.parent_id, offsets.iter().map(|copied| copied.partition));
            let committed = partitions.filter(|id| id.topic_id == topic_id).map(|id| id.index);
            let committed = BTreeSet::from_iter(committed);
            let partition_count = fork.expected_partition_count.filter(|_| !committed.is_empty());
            for index in (0..partition_count.unwrap_or(0)).filter(|i| !committed.contains(i)) {
                let start_offset = fork.prefixes.get(index).start;
                offsets.push(CopiedOffset::new(PartitionId { topic_id, index }, start_offset));
            }
        }
    }
}

/// Returns the branch point's end offsets in those `inputs` that none of `groups` reads, as the offsets
/// of one group. `inputs` have them. The catalog does not store them, so no limit applies.
pub(super) fn encode_unread_input_offsets<'a>(
    end_offsets: &BTreeMap<TopicId, Vec<i64>>,
    groups: &GroupOffsets,
    inputs: impl Iterator<Item = (TopicId, &'a PrefixTable)>,
) -> Option<CopiedOffsets> {
    let read_ids = BTreeSet::from_iter(groups.values().flatten().map(|c| c.partition.topic_id));
    let mut offsets = Vec::new();
    for (topic_id, prefixes) in inputs.filter(|(topic_id, _)| !read_ids.contains(topic_id)) {
        let ends = &end_offsets[&topic_id];
        prefixes.visit_rows(|index, prefix| {
            let offset = ends.get(index as usize).map_or(0, |end| *end).max(prefix.start);
            offsets.push(CopiedOffset::new(PartitionId { topic_id, index }, offset));
        });
    }
    (!offsets.is_empty()).then(|| CopiedOffsets::from([(Default::default(), encode(&offsets))]))
}

/// A group that a rerun does not copy follows `auto.offset.reset`, so it can skip all input.
pub(super) fn check_groups_exist(options: &BranchOptions, groups: &GroupOffsets) -> Result<()> {
    let mut patterns = options.copy_groups.chunks(1).filter(|_| !options.rerun_topics.is_empty());
    match patterns.find(|pattern| !groups.keys().any(|id| matches_any_pattern(pattern, id))) {
        Some(pattern) => Err(RequestError::invalid_config(format!(
            "no group that matches {:.249} had an offset in the branch's topics at the branch point, so the rerun could skip input; choose a later time, or omit it from copy_groups",
            pattern[0]
        ))),
        None => Ok(()),
    }
}

/// The lag of `groups` in `inputs` at the branch point.
pub(super) fn count_uncommitted_records(
    start: &BranchStart,
    groups: &GroupOffsets,
    inputs: &[&NewFork],
) -> i64 {
    let ends = inputs.iter().map(|fork| (fork.parent_id, &start.end_offsets[&fork.parent_id]));
    let ends = BTreeMap::from_iter(ends);
    let get_lag = |CopiedOffset { partition, offset, .. }: &_| {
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
        let offsets = offsets.iter().filter(|copied| copied.partition.topic_id == topic_id);
        for CopiedOffset { partition, offset, .. } in offsets {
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

#[cfg(test)]
mod tests {
    use forklog_core::decode;
    use forklog_core::fork::Prefix;

    use super::*;
    use crate::branches::group_offsets::encode_copied_offsets;

    #[test]
    fn unread_inputs_can_exceed_the_limit_of_copied_offsets() {
        let (partition_count, end) = (100_000, 1 << 30);
        let create_row = |index| (index, Prefix { end, ..Prefix::default() });
        let prefixes = PrefixTable::new(&Vec::from_iter((0..partition_count).map(create_row)));
        let ends = BTreeMap::from([1, 2].map(|id| (id, vec![end; partition_count as usize])));
        let inputs = [(1, &prefixes), (2, &prefixes)].into_iter();
        let encoded = encode_unread_input_offsets(&ends, &GroupOffsets::new(), inputs).unwrap();
        let offsets: Vec<CopiedOffset> = decode(encoded.values().next().unwrap()).unwrap();
        assert_eq!(offsets.len(), 2 * partition_count as usize);
        let groups = GroupOffsets::from([(Default::default(), offsets)]);
        assert!(encode_copied_offsets(&groups).is_err());
    }
}
