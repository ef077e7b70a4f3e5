//! Reads of consumer groups' committed offsets.

use forklog_cluster::protocol::{GetGroupOffsets, ListGroupOffsets, ResponseTo};

use crate::group_offsets::{list_committed_offsets, read_group_offsets};
use crate::service::ShardService;

pub(super) async fn get_offsets(
    service: &ShardService,
    GetGroupOffsets { shard_id, key }: GetGroupOffsets,
) -> ResponseTo<GetGroupOffsets> {
    read_group_offsets(service, shard_id, key).await
}

pub(super) async fn list_offsets(
    service: &ShardService,
    ListGroupOffsets { shard_id, namespace, topic_ids, patterns, split_count }: ListGroupOffsets,
) -> ResponseTo<ListGroupOffsets> {
    list_committed_offsets(service, (shard_id, split_count), namespace, topic_ids, patterns).await
}
