//! Where a new branch's topics end and its consumer groups start.

use std::collections::BTreeMap;

use forklog_access::{LogAccess, Principal};
use forklog_api::{BranchOptions, MIN_COMPACTION_LAG_MS, format_time_ms, matches_any_pattern};
use forklog_cluster::protocol::{FindBranchPoint, GroupOffsets, PointRequest};
use forklog_cluster::{Cluster, RequestError, Result};
use forklog_core::catalog::NewFork;
use forklog_core::fork::{CopiedOffset, Prefix, TransactionCut};
use forklog_core::{Feature, TopicId};
use forklog_groups::PartitionId;
use forklog_logs::Target;

use super::rerun::{check_groups_exist, is_rerun_topic};
use crate::forks::{PreparedFork, find_compacted_cut, replace_cuts};

pub(super) struct BranchStart {
    /// By the IDs of the parents. No offset is negative.
    pub groups: GroupOffsets,
    /// The time of its branch point, if it has one.
    pub point_time_ms: Option<i64>,
    /// The branch point's end offsets, by topic and partition.
    pub end_offsets: BTreeMap<TopicId, Vec<i64>>,
    /// Its cuts, by topic and partition.
    cuts: BTreeMap<(TopicId, u32), Vec<TransactionCut>>,
}

fn check_has_branch_points(options: &BranchOptions, parents: &[(&String, Target)]) -> Result<()> {
    if !options.offsets.is_empty() {
        return Err(RequestError::invalid_config(
            "offsets cannot be combined with both timestamp and copy_groups, since a branch point then gives all fork points",
        ));
    }
    match parents.iter().find(|(_, parent)| parent.is_fork()) {
        Some((topic, _)) => Err(RequestError::invalid_config(format!(
            "{topic} is a fork or in a branch, and past group offsets are recorded only for production's topics; branch those at that time, or omit timestamp or copy_groups"
        ))),
        None => Ok(()),
    }
}

impl BranchStart {
    pub fn from_current_offsets(groups: GroupOffsets) -> Self {
        Self { groups, point_time_ms: None, end_offsets: BTreeMap::new(), cuts: BTreeMap::new() }
    }

    /// Starts from the latest branch point at or before `time_ms`.
    pub async fn query_branch_point(
        access: &LogAccess,
        principal: &Principal,
        options: &BranchOptions,
        parents: &[(&String, Target)],
        time_ms: i64,
    ) -> Result<Self> {
        check_has_branch_points(options, parents)?;
        access.cluster.require_feature(Feature::BranchPoints, "timestamp with copy_groups")?;
        let topic_ids = parents.iter().map(|(_, parent)| parent.get_id()).collect();
        let point = access.cluster.query_catalog(FindBranchPoint { time_ms, topic_ids }).await?;
        let mut start = Self::from_current_offsets(GroupOffsets::new());
        start.point_time_ms = point.as_ref().map(|point| point.time_ms);
        for (topic, parent) in parents {
            let topic_id = parent.get_id();
            let Some(offsets) = point.as_ref().and_then(|point| point.topics.get(&topic_id)) else {
                return Err(RequestError::invalid_config(format!(
                    "{topic}: no branch point at or before {} has this topic, so its groups' offsets at that time are unknown: points start up to 10 s after a topic's creation or the cluster's upgrade, and end with the deletion of their records; choose a later time, or omit copy_groups",
                    format_time_ms(time_ms)
                )));
            };
            let mut offsets = offsets.decode().expect("a committed branch point is valid");
            start.end_offsets.insert(topic_id, offsets.end_offsets);
            for (partition, cut) in offsets.cuts {
                start.cuts.entry((topic_id, partition)).or_default().push(cut);
            }
            for (group_id, committed) in offsets.groups {
                if matches_any_pattern(&options.copy_groups, &group_id)
                    && principal.can_use_group(&group_id)
                {
                    let metadata = offsets.metadata.remove(&group_id);
                    if metadata.as_ref().is_some_and(BTreeMap::is_empty) {
                        return Err(RequestError::refused(format!(
                            "{topic}: the offsets of the group {group_id:.249} had too much metadata for the branch point; omit the group from copy_groups"
                        )));
                    }
                    let mut metadata = metadata.unwrap_or_default();
                    let convert = |(index, offset)| CopiedOffset {
                        metadata: metadata.remove(&index).unwrap_or_default(),
                        ..CopiedOffset::new(PartitionId { topic_id, index }, offset)
                    };
                    start
                        .groups
                        .entry(group_id)
                        .or_default()
                        .extend(committed.into_iter().map(convert));
                }
            }
        }
        check_groups_exist(options, &start.groups)?;
        Ok(start)
    }

    /// Whether the fork of `topic` can lack records of its parent that a copied group must read next.
    fn can_exclude_offsets(&self, options: &BranchOptions, topic: &str) -> bool {
        !self.groups.is_empty()
            && (self.point_time_ms.is_some()
                || options.history_ms.is_some()
                || options.offsets.contains_key(topic))
    }

    /// Returns the fork point of `partition`, whose fork configs select `requested_point`.
    pub fn select_fork_point(
        &self,
        options: &BranchOptions,
        (topic, parent): (&str, &Target),
        partition: u32,
        requested_point: PointRequest,
    ) -> PointRequest {
        match (self.point_time_ms.filter(|_| !is_rerun_topic(options, topic)), requested_point) {
            (Some(time_ms), _) => {
                let offset = self.end_offsets[&parent.get_id()].get(partition as usize).copied();
                PointRequest::BranchPoint { offset, time_ms }
            }
            // The check of the copied offsets needs exact ranges.
            (None, PointRequest::End) if self.can_exclude_offsets(options, topic) => {
                PointRequest::ResolvedEnd
            }
            (None, point) => point,
        }
    }

    /// Gives `fork` the cuts of the branch point, if it ends there.
    pub fn apply_cuts(
        &self,
        cluster: &Cluster,
        options: &BranchOptions,
        topic: &str,
        fork: &mut NewFork,
    ) -> Result<()> {
        if self.point_time_ms.is_none() || is_rerun_topic(options, topic) {
            return Ok(());
        }
        let topic_id = fork.parent_id;
        replace_cuts(cluster, fork, |partition, prefix| {
            prefix.cuts.clear();
            prefix.add_cuts(self.cuts.get(&(topic_id, partition)).into_iter().flatten().copied());
        })?;
        find_compacted_cut(fork).map_or(Ok(()), |partition| {
            Err(RequestError::invalid_config(format!(
                "the branch point lies within a transaction of which partition {partition} has compacted a part; choose a later time"
            )))
        })
    }

    /// Returns the groups with each offset raised to its start in `forks`, or `None` if none is lower.
    pub fn skip_deleted_input<'a>(
        &self,
        forks: impl IntoIterator<Item = &'a NewFork>,
    ) -> Option<GroupOffsets> {
        let forks = BTreeMap::from_iter(forks.into_iter().map(|fork| (fork.parent_id, fork)));
        let mut groups = self.groups.clone();
        for CopiedOffset { partition: PartitionId { topic_id, index }, offset, .. } in
            groups.values_mut().flatten()
        {
            *offset = forks[topic_id].prefixes.get(*index).start.max(*offset);
        }
        (groups != self.groups).then_some(groups)
    }

    /// Returns why a fork with `prefix` lacks input of a reader that starts at `offset`, and a remedy.
    fn find_missing_input(
        &self,
        options: &BranchOptions,
        prefix: &Prefix,
        offset: i64,
    ) -> Option<String> {
        let (start, end, horizon) = (prefix.start, prefix.end, prefix.base.horizon);
        let remedy = match (options.history_ms, self.point_time_ms) {
            (Some(_), _) if offset < start => "inherit more history",
            (_, Some(_)) => "choose a later time",
            (_, None) => "give a timestamp instead of offsets",
        };
        if !(start..=end).contains(&offset) {
            return Some(format!(
                "the branch can inherit only the offsets {start} to {end}; {remedy}"
            ));
        }
        let kind = if options.rerun_topics.is_empty() { "branch" } else { "rerun" };
        // A pass keeps its last record. Without a branch point, production's reader gets the same.
        (offset < horizon - 1 && self.point_time_ms.is_some()).then(|| format!(
            "the partition is compacted up to {horizon}, so the {kind} would skip input; {remedy}, or raise {MIN_COMPACTION_LAG_MS} for later branches"
        ))
    }

    /// Refuses `forks`, one for each of `parents`, if one lacks the input from a copied offset, or a
    /// rerun topic lacks that from the branch point.
    pub fn check_offsets_are_inherited(
        &self,
        options: &BranchOptions,
        parents: &[(&String, Target)],
        forks: &[PreparedFork],
    ) -> Result<()> {
        let forks =
            parents.iter().zip(forks).map(|((topic, parent), PreparedFork { fork, .. })| {
                (fork.parent_id, (topic, parent, fork))
            });
        let forks = BTreeMap::from_iter(
            forks.filter(|(_, (topic, ..))| self.can_exclude_offsets(options, topic)),
        );
        let find_problem = |PartitionId { topic_id, index }, offset| {
            let (topic, parent, fork) = forks.get(&topic_id)?;
            let prefix = fork.prefixes.get(index);
            let offset = parent.get_source(index).find_read_offset(offset, prefix.start);
            Some((topic, offset, self.find_missing_input(options, &prefix, offset)?))
        };
        for (group_id, offsets) in &self.groups {
            for &CopiedOffset { partition, offset, .. } in offsets {
                if let Some((topic, offset, problem)) = find_problem(partition, offset) {
                    return Err(RequestError::invalid_config(format!(
                        "{topic}: the group {group_id:.249} would start at offset {offset} of partition {}, but {problem}, or omit the group from copy_groups",
                        partition.index
                    )));
                }
            }
        }
        for (_, parent) in parents.iter().filter(|(topic, _)| is_rerun_topic(options, topic)) {
            let topic_id = parent.get_id();
            for index in 0..parent.get_placement().partition_count {
                // A partition that was added after the point was empty.
                let end_offset = self.end_offsets[&topic_id].get(index as usize).copied();
                if let Some((topic, offset, problem)) =
                    find_problem(PartitionId { topic_id, index }, end_offset.unwrap_or(0))
                {
                    return Err(RequestError::invalid_config(format!(
                        "{topic}: partition {index} ended at offset {offset} at the branch point, but {problem}"
                    )));
                }
            }
        }
        Ok(())
    }
}
