//! Keeps a former member on a new connection from replacing an offset that was reset or restored.
//!
//! aiokafka commits its old position without a generation before it joins again. An aiokafka consumer
//! that assigns its own partitions sends the same request, but has usually fetched the offsets first.

use kafka_protocol::ResponseError;
use kafka_protocol::messages::OffsetCommitRequest;

use super::topic_ids::Resolution;
use crate::shard::Shard;
use crate::{GroupBackend, GroupKey, GroupStore, KafkaResult, PartitionId, RequestContext};

/// Of the two clients that retry refusals, `forklog-client` sends a later version.
const MAX_AIOKAFKA_COMMIT_VERSION: i16 = 3;

/// `context` is that of an OffsetCommit.
pub(super) fn is_aiokafka_commit<P>(context: &RequestContext<P>) -> bool {
    context.retries_refusals && context.version <= MAX_AIOKAFKA_COMMIT_VERSION
}

/// Call it for an OffsetCommit without a generation.
pub(super) async fn check_reset_offsets<B: GroupBackend>(
    context: &RequestContext<B::Principal>,
    (key, shard): (&GroupKey, &Shard<B>),
    request: &OffsetCommitRequest,
    resolutions: &[Resolution],
) -> KafkaResult<()> {
    if !is_aiokafka_commit(context) || context.connection_flags.has_fetched_offsets(&key.group_id) {
        return Ok(());
    }
    let (key, lacks_history) = (key.clone(), shard.dependencies.backend.lacks_member_history());
    let read_group = move |store: &GroupStore| {
        store.get_group(&key).filter(|_| lacks_history || store.may_have_had_members(&key)).cloned()
    };
    let Some(group) = shard.read_store(read_group).await? else { return Ok(()) };
    for (topic, resolution) in request.topics.iter().zip(resolutions) {
        let Ok(Some(log)) = resolution else { continue };
        for partition in &topic.partitions {
            let index = partition.partition_index.cast_unsigned();
            let stored = group.offsets.get_offset(PartitionId { topic_id: log.topic.id, index });
            if stored.is_some_and(|stored| stored.is_reset) {
                return Err(ResponseError::UnknownMemberId);
            }
        }
    }
    Ok(())
}
