//! Ends the first offsets of recreated topics in a group that may never commit.

use super::Coordinator;
use crate::shard::Shard;
use crate::{GroupBackend, GroupCommand, GroupKey, KafkaResult, RequestContext};

impl<B: GroupBackend> Coordinator<B> {
    /// Call it when a classic member has left. It can have kept its positions across a recreation,
    /// and so have read the new topic without an OffsetFetch.
    pub(super) async fn clear_recreated_topics(
        &self,
        context: &RequestContext<B::Principal>,
        key: GroupKey,
        shard: &Shard<B>,
    ) -> KafkaResult<()> {
        let group = shard.read_group(key.clone()).await?.group;
        let Some(group) = group.filter(|group| !group.deleted_topics.is_empty()) else {
            return Ok(());
        };
        let names = Vec::from_iter(group.deleted_topics.keys().map(String::as_str));
        let logs = names.iter().zip(self.resolve_logs(context, &names).await);
        let logs = logs.filter_map(|(&name, log)| Some((name, log.ok()??)));
        let names =
            Vec::from_iter(group.list_unused_deletions(logs).into_iter().map(|(name, _)| name));
        if names.is_empty() {
            return Ok(());
        }
        shard.commit_command(GroupCommand::ClearTopicDeletions { key, names }).await
    }
}
