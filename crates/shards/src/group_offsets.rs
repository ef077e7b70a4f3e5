//! Reads the committed offsets of the consumer groups in this node's shards.

use forklog_api::matches_any_pattern;
use forklog_cluster::Result;
use forklog_cluster::protocol::{CommittedOffsets, GroupOffsets, ListGroupOffsets};
use forklog_core::catalog::ClusterMap;
use forklog_core::fork::CopiedOffset;
use forklog_core::{Feature, ShardId, TopicId};
use forklog_groups::{GroupKey, StoredGroup, TopicReference, list_stored_groups};
use forklog_replication::Priority;

use crate::machine::ShardMachine;
use crate::service::ShardService;

/// The committed offsets of `group`, and those that it starts from in production's recreated topics, sorted.
fn list_positions(map: &ClusterMap, key: &GroupKey, group: &StoredGroup) -> CommittedOffsets {
    let mut offsets = group.list_initial_offsets(|name| {
        let topic = map.get_topic(name).filter(|_| key.is_production())?;
        let (id, partition_count) = (topic.placement.root_id, topic.placement.partition_count);
        Some((TopicReference { id, is_fork: false, partition_count }, topic.first_offset))
    });
    offsets.extend(group.iter_offsets());
    offsets.sort();
    offsets
}

/// The offsets that a branch copies of `group`, in the topics that pass `is_selected`.
pub(crate) fn copy_offsets(
    service: &ShardService,
    (key, group): (&GroupKey, &StoredGroup),
    is_selected: impl Fn(&TopicId) -> bool,
) -> Vec<CopiedOffset> {
    let includes_metadata = service.cluster.supports(Feature::CompleteCopiedOffsets);
    let offsets = list_positions(&service.cluster.map.load(), key, group).into_iter();
    let copy = |(partition, offset)| {
        let metadata = includes_metadata.then(|| group.find_metadata(partition)).flatten();
        CopiedOffset {
            metadata: metadata.unwrap_or_default(),
            ..CopiedOffset::new(partition, offset)
        }
    };
    offsets.filter(|(partition, _)| is_selected(&partition.topic_id)).map(copy).collect()
}

pub(crate) async fn read_group_offsets(
    service: &ShardService,
    shard_id: ShardId,
    key: GroupKey,
) -> Result<CommittedOffsets> {
    let read_key = key.clone();
    let read = move |ShardMachine { shard, .. }: &mut ShardMachine, _| {
        shard.check_group(&read_key).map(|()| shard.get_groups().get_group(&read_key).cloned())
    };
    let group =
        service.router.host_for(shard_id).read_confirmed(Priority::Low, shard_id, read).await??;
    Ok(list_positions(&service.cluster.map.load(), &key, &group.unwrap_or_default()))
}

/// Production's namespace is the empty string, which sorts first.
pub async fn list_production_groups(
    service: &ShardService,
    shard_id: ShardId,
) -> Vec<(String, CommittedOffsets)> {
    let read_page = |key| {
        let list =
            move |machine: &mut ShardMachine| machine.shard.get_groups().list_groups_from(&key);
        service.access_shard(Priority::Low, shard_id, list)
    };
    let groups = list_stored_groups("", |key| key.namespace.is_empty(), read_page).await;
    let map = service.cluster.map.load();
    groups
        .into_iter()
        .flatten()
        .filter(|(key, _)| forklog_cluster::find_group_shard(&map, key) == Some(shard_id))
        .map(|(key, group)| (key.group_id.clone(), list_positions(&map, &key, &group)))
        .collect()
}

/// Runs on the shard's leader.
pub(crate) async fn list_committed_offsets(
    service: &ShardService,
    request: ListGroupOffsets,
) -> Result<GroupOffsets> {
    let ListGroupOffsets { shard_id, namespace, topic_ids, patterns, split_count, includes_epochs } =
        request;
    let read_page = |key| async move {
        let list = move |ShardMachine { shard, .. }: &mut ShardMachine, _| -> Result<_> {
            shard.check_released_count(split_count)?;
            Ok(shard.get_groups().list_groups_from(&key))
        };
        service.router.host_for(shard_id).read_confirmed(Priority::Low, shard_id, list).await?
    };
    let groups =
        list_stored_groups(&namespace, |key| key.namespace == namespace, read_page).await?;
    let groups =
        groups.into_iter().filter(|(key, _)| matches_any_pattern(&patterns, &key.group_id));
    let selected = groups.map(|(key, group)| {
        let is_selected = |topic_id: &_| topic_ids.contains(topic_id);
        let mut offsets = copy_offsets(service, (&key, &group), is_selected);
        for copied in offsets.iter_mut().filter(|_| includes_epochs) {
            copied.leader_epoch = group.find_committed(copied.partition).map(|c| c.leader_epoch);
        }
        (key.group_id, offsets)
    });
    Ok(selected.filter(|(_, offsets)| !offsets.is_empty()).collect())
}
