//! Lets the consumer groups of a branch start where those of its parent were.
//!
//! The offsets are copied into the branch's catalog entry, so they appear with the branch, and its
//! creation writes nothing to a shard. A group uses one until it has committed its own.

use std::collections::BTreeMap;
use std::sync::Arc;

use forklog_access::{LogAccess, Principal};
use forklog_api::{BRANCH_SEPARATOR, BranchSummary, matches_any_pattern};
use forklog_cluster::protocol::{
    GetCopiedOffsets, GroupOffsets, ListGroupOffsets, RecordBranchTopicDeletion,
};
use forklog_cluster::{RequestError, Result, TrafficClass};
use forklog_core::catalog::CopiedOffsets;
use forklog_core::fork::{CopiedOffset, ForkDescriptor, TransactionSelection};
use forklog_core::{Feature, TopicId, encode};
use forklog_groups::{CommittedOffset, PartitionId};
use forklog_logs::Target;
use futures::{StreamExt, TryStreamExt};

use crate::forks::resolve_inherited_offsets;
use crate::truncations::clamp_truncated_offsets;

const CONCURRENT_SHARD_QUERIES: usize = 16;
const MAX_COPIED_BYTES: usize = 1 << 20;

/// The offsets that groups have committed for some topics in one namespace.
struct NamespaceOffsets {
    namespace: String,
    topic_ids: Vec<TopicId>,
    groups: GroupOffsets,
}

/// What [`query_current_offsets`] has read. Each part takes precedence over the earlier ones.
#[derive(Default)]
pub(super) struct CurrentOffsets {
    initial: GroupOffsets,
    namespaces: Vec<NamespaceOffsets>,
    is_in_branch: bool,
}

impl CurrentOffsets {
    pub fn apply_selection(&mut self, selection: &TransactionSelection) {
        for NamespaceOffsets { namespace, groups, .. } in &mut self.namespaces {
            selection.correct_offsets(namespace, groups);
        }
    }

    /// Returns the offsets of the groups that match `patterns`.
    pub fn merge_groups(&self, principal: &Principal, patterns: &[String]) -> GroupOffsets {
        let initial = self.namespaces.first().map(|first| (&first.topic_ids, &self.initial));
        let committed = self.namespaces.iter().map(|part| (&part.topic_ids, &part.groups));
        let mut groups = BTreeMap::<_, BTreeMap<_, _>>::new();
        for (topic_ids, part) in initial.into_iter().chain(committed) {
            for (group_id, offsets) in part {
                if matches_any_pattern(patterns, group_id)
                    && (self.is_in_branch || principal.can_use_group(group_id))
                {
                    let selected =
                        offsets.iter().filter(|c| topic_ids.contains(&c.partition.topic_id));
                    groups.entry(group_id).or_default().extend(selected.map(|c| (c.partition, c)));
                }
            }
        }
        let groups = groups.into_iter().map(|(group_id, mut offsets)| {
            // A negative offset, such as -1, means that the group has none.
            offsets.retain(|_, copied| copied.offset >= 0);
            (group_id.clone(), Vec::from_iter(offsets.into_values().cloned()))
        });
        groups.filter(|(_, offsets)| !offsets.is_empty()).collect()
    }
}

/// Lowers the offsets that have an epoch as OffsetFetch does, and removes their epochs.
async fn clamp_listed_offsets(
    access: &Arc<LogAccess>,
    principal: &Principal,
    responses: &mut [GroupOffsets],
) -> Result<()> {
    let mut offsets = Vec::new();
    for copied in responses.iter_mut().flat_map(BTreeMap::values_mut).flatten() {
        if let Some(leader_epoch) = copied.leader_epoch.take() {
            let (offset, metadata) = (copied.offset, String::new());
            let committed = CommittedOffset {
                offset,
                leader_epoch,
                metadata,
                retention_ms: None,
                is_reset: false,
            };
            offsets.push((copied, committed));
        }
    }
    let positions = offsets.iter_mut().map(|(copied, committed)| (copied.partition, committed));
    clamp_truncated_offsets(access, principal, positions.collect()).await?;
    for (copied, committed) in offsets {
        copied.offset = committed.offset;
    }
    Ok(())
}

/// Reads the offsets of `targets` in the groups that match `patterns`, in `parent` or in production.
/// For a fork outside a branch, those of the principal's own groups take precedence.
pub(super) async fn query_current_offsets(
    access: &Arc<LogAccess>,
    principal: &Principal,
    parent: Option<&BranchSummary>,
    targets: &[&Target],
    patterns: &[String],
) -> Result<CurrentOffsets> {
    if patterns.is_empty() {
        return Ok(CurrentOffsets::default());
    }
    let topic_ids: Vec<_> = targets.iter().map(|target| target.get_id()).collect();
    let namespace =
        parent.map(|parent| Principal::format_branch_namespace(parent.id)).unwrap_or_default();
    let (own_namespace, mut sources) =
        (principal.get_group_namespace(), vec![(namespace.clone(), topic_ids)]);
    let fork_ids = Vec::from_iter(targets.iter().filter(|t| t.is_fork()).map(|t| t.get_id()));
    if parent.is_none() && own_namespace != namespace && !fork_ids.is_empty() {
        sources.push((own_namespace, fork_ids));
    }
    let map = access.cluster.map.load_full();
    let includes_epochs = map.supports(Feature::TruncationEpochs)
        && targets.iter().any(|target| target.get_log_epoch().follows_truncation());
    let query_shard = |(shard_id, (namespace, topic_ids))| {
        let (patterns, split_count) = (patterns.to_vec(), map.shard_table.count_splits(shard_id));
        access.cluster.call_shard_leader(
            TrafficClass::Fork,
            shard_id,
            ListGroupOffsets {
                shard_id,
                namespace,
                topic_ids,
                patterns,
                split_count,
                includes_epochs,
            },
        )
    };
    let shard_ids = map.list_coordinator_shards().into_iter();
    let shard_count = shard_ids.len();
    let queries = Vec::from_iter(
        sources
            .iter()
            .flat_map(|source| shard_ids.clone().map(move |shard_id| (shard_id, source.clone()))),
    );
    let mut committed: Vec<_> = futures::stream::iter(queries)
        .map(query_shard)
        .buffered(CONCURRENT_SHARD_QUERIES)
        .try_collect()
        .await?;
    if includes_epochs {
        Box::pin(clamp_listed_offsets(access, principal, &mut committed)).await?;
    }
    let initial = match parent {
        Some(parent) => get_initial_offsets(access, principal, parent.id, None).await?,
        None => GroupOffsets::new(),
    };
    let mut committed = committed.into_iter();
    let namespaces = sources.into_iter().map(|(namespace, topic_ids)| {
        let groups = committed.by_ref().take(shard_count).flatten().collect();
        NamespaceOffsets { namespace, topic_ids, groups }
    });
    Ok(CurrentOffsets { initial, namespaces: namespaces.collect(), is_in_branch: parent.is_some() })
}

pub(crate) fn encode_copied_offsets(groups: &GroupOffsets) -> Result<CopiedOffsets> {
    let copied: CopiedOffsets =
        groups.iter().map(|(group_id, offsets)| (group_id.clone(), encode(offsets))).collect();
    if copied.iter().map(|(group_id, offsets)| group_id.len() + offsets.len()).sum::<usize>()
        > MAX_COPIED_BYTES
    {
        let message = format!(
            "the offsets of {} groups and their metadata exceed {MAX_COPIED_BYTES} bytes; select fewer with copy_groups",
            copied.len()
        );
        return Err(RequestError::refused(message));
    }
    Ok(copied)
}

/// Returns the offsets that one group, or all, of the branch start from: the copied ones, clamped to
/// the inherited offsets. The caller has authorized `branch_id`.
pub async fn get_initial_offsets(
    access: &LogAccess,
    principal: &Principal,
    branch_id: TopicId,
    group_id: Option<String>,
) -> Result<GroupOffsets> {
    let mut groups: GroupOffsets = access
        .cluster
        .query_catalog(GetCopiedOffsets { branch_id, group_id, includes_missing: false })
        .await?;
    clamp_copied_offsets(access, principal, &mut groups).await?;
    Ok(groups)
}

/// Clamps the copied offsets of `groups` to the inherited offsets. That can take a query of each fork.
/// It moves only an offset that was outside the parent's own range, or that release 0.3 or earlier copied.
pub async fn clamp_copied_offsets(
    access: &LogAccess,
    principal: &Principal,
    groups: &mut GroupOffsets,
) -> Result<()> {
    // A negative offset, such as -1, means that the group has none.
    groups.values_mut().for_each(|offsets| offsets.retain(|copied| copied.offset >= 0));
    let mut partitions_by_fork = BTreeMap::<_, Vec<_>>::new();
    for CopiedOffset { partition: PartitionId { topic_id, index }, .. } in groups.values().flatten()
    {
        partitions_by_fork.entry(*topic_id).or_default().push(*index);
    }
    let query_fork = |(fork_id, partitions): (TopicId, Vec<u32>)| async move {
        let target = access.directory.revalidate(fork_id).await?;
        let partitions = partitions.into_iter().collect();
        let ranges = resolve_inherited_offsets(access, principal, &target, partitions).await;
        ranges.map(|ranges| (fork_id, ranges))
    };
    let ranges: BTreeMap<_, _> = futures::stream::iter(partitions_by_fork)
        .map(query_fork)
        .buffered(CONCURRENT_SHARD_QUERIES)
        .try_collect()
        .await?;
    for CopiedOffset { partition, offset, .. } in groups.values_mut().flatten() {
        let inherited = &ranges[&partition.topic_id][&partition.index];
        *offset = (*offset).clamp(inherited.start, inherited.end);
    }
    Ok(())
}

/// Call it before `fork` is dropped. If that is a branch's topic, its running groups then start the
/// next topic of its name at the first record.
pub(crate) async fn record_topic_deletion(access: &LogAccess, fork: &ForkDescriptor) -> Result<()> {
    let is_supported = access.cluster.supports(Feature::RecreatedTopicOffsets);
    let branch_id = fork.branch_id.filter(|_| is_supported);
    let Some((branch_id, (_, name))) = branch_id.zip(fork.name.split_once(BRANCH_SEPARATOR)) else {
        return Ok(());
    };
    let map = access.cluster.map.load_full();
    let record_in_shard = |shard_id| {
        let request = RecordBranchTopicDeletion {
            shard_id,
            split_count: map.shard_table.count_splits(shard_id),
            namespace: Principal::format_branch_namespace(branch_id),
            topic_id: fork.id,
            name: name.to_owned(),
        };
        access.cluster.call_shard_leader(TrafficClass::Fork, shard_id, request)
    };
    let calls = futures::stream::iter(map.list_coordinator_shards()).map(record_in_shard);
    calls.buffered(CONCURRENT_SHARD_QUERIES).try_collect().await
}
