//! A promotion's requests to its shards.

use forklog_cluster::protocol::{FencePromotions, PromoteWithKeyScope, ResponseTo};

use crate::promotion::{self, answer_promotion_query};
use crate::service::ShardService;

pub(super) async fn promote_partitions(
    service: &ShardService,
    PromoteWithKeyScope { mut query, fencing, key_scope }: PromoteWithKeyScope,
) -> ResponseTo<PromoteWithKeyScope> {
    (query.fencing, query.key_scope) = (fencing, key_scope);
    answer_promotion_query(service, query).await
}

pub(super) async fn fence_promotions(
    service: &ShardService,
    FencePromotions { shard_id, catalog_index, fork_log_ids }: FencePromotions,
) -> ResponseTo<FencePromotions> {
    promotion::fence_promotions(service, shard_id, catalog_index, fork_log_ids).await
}
