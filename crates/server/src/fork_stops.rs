//! Commits and reads the ends of stopped continuous forks in a shard.

use forklog_core::shard::{ShardCommand, StopTable};
use forklog_core::{ShardId, TopicId};
use forklog_replication::Priority;

use crate::error::{RequestError, Result};
use crate::node::Node;

pub(crate) async fn get_stops(node: &Node, shard_id: ShardId) -> Result<StopTable> {
    node.access_shard(Priority::Low, shard_id, |machine| machine.shard.get_stops().clone()).await
}

/// The controller repeats the request until every shard has answered it.
pub(crate) async fn stop_forks(
    node: &Node,
    shard_id: ShardId,
    topic_id: TopicId,
    stop_ids: Vec<TopicId>,
) -> Result<()> {
    let last_stop_id = node.access_shard(Priority::High, shard_id, move |machine| {
        machine.shard.get_stops().get_last_stop_id(topic_id)
    });
    if Some(last_stop_id.await?) < stop_ids.last().copied() {
        let command = ShardCommand::StopForks { topic_id, stop_ids };
        node.commit_to_shard(Priority::High, shard_id, &command).await?;
    }
    Ok(())
}

/// For a reader that waits at the end of a stopped fork.
pub(crate) fn create_stopped_error() -> RequestError {
    RequestError::refused(
        "the continuous fork was stopped by disk pressure: it keeps its records, but receives no \
         more of its topic's. Create a new fork to follow the topic",
    )
}
