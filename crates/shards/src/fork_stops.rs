//! Commits and reads the ends of stopped continuous forks in a shard.

use forklog_cluster::Result;
use forklog_core::shard::{ShardCommand, StopTable};
use forklog_core::{ShardId, TopicId};
use forklog_replication::Priority;

use crate::service::ShardService;

pub(crate) async fn get_stops(service: &ShardService, shard_id: ShardId) -> Result<StopTable> {
    service.access_shard(Priority::Low, shard_id, |machine| machine.shard.get_stops().clone()).await
}

/// The controller repeats the request until every shard has answered it.
pub(crate) async fn stop_forks(
    service: &ShardService,
    shard_id: ShardId,
    topic_id: TopicId,
    stop_ids: Vec<TopicId>,
) -> Result<()> {
    let last_stop_id = service.access_shard(Priority::High, shard_id, move |machine| {
        machine.shard.get_stops().get_last_stop_id(topic_id)
    });
    if Some(last_stop_id.await?) < stop_ids.last().copied() {
        let command = ShardCommand::StopForks { topic_id, stop_ids };
        service.commit_to_shard(Priority::High, shard_id, &command).await?;
    }
    Ok(())
}
