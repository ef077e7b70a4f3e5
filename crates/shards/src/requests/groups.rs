//! Requests about consumer groups' offsets.

use forklog_cluster::protocol::{
    GetGroupOffsets, ListGroupOffsets, RecordBranchTopicDeletion, ResponseTo,
};
use forklog_core::shard::ShardCommand;
use forklog_groups::GroupCommand;
use forklog_replication::Priority;

use crate::group_offsets::{list_committed_offsets, read_group_offsets};
use crate::machine::ShardMachine;
use crate::service::ShardService;

pub(super) async fn get_offsets(
    service: &ShardService,
    GetGroupOffsets { shard_id, key }: GetGroupOffsets,
) -> ResponseTo<GetGroupOffsets> {
    read_group_offsets(service, shard_id, key).await
}

pub(super) async fn list_offsets(
    service: &ShardService,
    request: ListGroupOffsets,
) -> ResponseTo<ListGroupOffsets> {
    list_committed_offsets(service, request).await
}

/// Commits nothing unless a group consumes the topic.
pub(super) async fn record_branch_topic_deletion(
    service: &ShardService,
    request: RecordBranchTopicDeletion,
) -> ResponseTo<RecordBranchTopicDeletion> {
    let RecordBranchTopicDeletion { shard_id, split_count, namespace, topic_id, name } = request;
    let read = move |machine: &mut ShardMachine, _| {
        let keys = machine.shard.get_groups().list_consuming_groups(&namespace, topic_id, &name);
        let command = GroupCommand::RecordBranchTopicDeletion { namespace, topic_id, name };
        (!keys.is_empty()).then_some(command)
    };
    let host = service.router.host_for(shard_id);
    if let Some(command) = host.read_confirmed(Priority::Low, shard_id, read).await? {
        let time_ms = service.cluster.gossip.get_view().clock.get_append_time_ms();
        let command = ShardCommand::Group { time_ms, command };
        service.commit_to_shard(Priority::Low, shard_id, &command).await?;
    }
    service.check_split_count(Priority::Low, shard_id, split_count).await
}
