//! Reads the committed offsets of the consumer groups in this node's shards.

use forklog_api::matches_any_pattern;
use forklog_cluster::Result;
use forklog_cluster::protocol::{CommittedOffsets, GroupOffsets, ListGroupOffsets};
use forklog_core::fork::CopiedOffset;
use forklog_core::{Feature, ShardId};
use forklog_groups::{GroupKey, list_stored_groups};
use forklog_replication::Priority;

use crate::machine::ShardMachine;
use crate::service::ShardService;

pub(crate) async fn read_group_offsets(
    service: &ShardService,
    shard_id: ShardId,
    key: GroupKey,
) -> Result<CommittedOffsets> {
    let read = move |ShardMachine { shard, .. }: &mut ShardMachine, _| {
        shard.check_group(&key).map(|()| shard.get_groups().get_group(&key).cloned())
    };
    let group =
        service.router.host_for(shard_id).read_confirmed(Priority::Low, shard_id, read).await??;
    Ok(group.unwrap_or_default().iter_offsets().collect())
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
        .map(|(key, group)| (key.group_id, group.iter_offsets().collect()))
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
    let includes_metadata = service.cluster.supports(Feature::CompleteCopiedOffsets);
    let selected = groups.map(|(key, group)| {
        let is_selected = |topic_id: &_| topic_ids.contains(topic_id);
        let mut offsets = CopiedOffset::list_in_group(&group, is_selected, includes_metadata);
        for copied in offsets.iter_mut().filter(|_| includes_epochs) {
            copied.leader_epoch = group.find_committed(copied.partition).map(|c| c.leader_epoch);
        }
        (key.group_id, offsets)
    });
    Ok(selected.filter(|(_, offsets)| !offsets.is_empty()).collect())
}
