//! Requests about the logs of topics and forks.

use forklog_cluster::protocol::{
    CloseTopic, FindLostForks, GetHoldings, GetStops, ListInheritedExtents, ResponseTo, StopForks,
};
use forklog_core::TopicId;
use forklog_core::shard::ShardCommand;
use forklog_groups::GroupCommand;
use forklog_replication::Priority;

use crate::service::ShardService;
use crate::{fork_stops, holdings};

pub(super) async fn close_topic(
    service: &ShardService,
    CloseTopic { shard_id, topic_id, split_count, name }: CloseTopic,
) -> ResponseTo<CloseTopic> {
    if let Some(name) = name {
        let time_ms = service.cluster.gossip.get_view().clock.get_append_time_ms();
        let command = GroupCommand::RecordTopicDeletion { topic_id, name };
        let command = ShardCommand::Group { time_ms, command };
        service.commit_to_shard(Priority::High, shard_id, &command).await?;
    }
    let command = ShardCommand::CloseTopic { topic_id };
    service.commit_to_shard(Priority::High, shard_id, &command).await?;
    service.check_split_count(Priority::High, shard_id, split_count).await
}

pub(super) async fn stop_forks(
    service: &ShardService,
    StopForks { shard_id, topic_id, stop_ids, split_count }: StopForks,
) -> ResponseTo<StopForks> {
    fork_stops::stop_forks(service, shard_id, topic_id, stop_ids).await?;
    service.check_split_count(Priority::High, shard_id, split_count).await
}

pub(super) async fn get_stops(service: &ShardService, request: GetStops) -> ResponseTo<GetStops> {
    fork_stops::get_stops(service, request.shard_id).await
}

pub(super) async fn get_holdings(
    service: &ShardService,
    GetHoldings { shard_id, fork_id }: GetHoldings,
) -> ResponseTo<GetHoldings> {
    holdings::get_holdings(service, shard_id, fork_id).await
}

pub(super) async fn list_inherited_extents(
    service: &ShardService,
    ListInheritedExtents { shard_id, sources }: ListInheritedExtents,
) -> ResponseTo<ListInheritedExtents> {
    let read = service.router.host_for(shard_id).read_confirmed(
        Priority::Low,
        shard_id,
        move |machine, _| {
            sources.iter().map(|source| machine.shard.list_inherited_extents(source)).collect()
        },
    );
    Ok(read.await?)
}

pub(super) async fn find_lost_forks(
    service: &ShardService,
    FindLostForks { shard_id, mut sources }: FindLostForks,
) -> ResponseTo<FindLostForks> {
    // A source of `LogSource::from_stored_log` inherits nothing, and can lack only its own records.
    let stored = sources.extract_if(.., |source| source.root_id == TopicId::MAX);
    let logs = Vec::from_iter(stored.map(|source| (source.log_id, source.prefix.start)));
    let mut owner_ids = match logs.is_empty() {
        true => Vec::new(),
        false => service.list_freed_owners(shard_id, logs).await?,
    };
    let read = service.router.host_for(shard_id).read_forced_state(shard_id, move |machine| {
        sources.retain(|source| machine.shard.lacks_inherited_records(source));
        owner_ids.extend(sources.iter().map(|source| source.log_id.owner_id));
        owner_ids
    });
    Ok(read.await?)
}
