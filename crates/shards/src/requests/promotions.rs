//! A promotion's requests to its shards.

use forklog_cluster::protocol::{FencePromotions, PromoteWithKeyScope, ResponseTo};
use forklog_replication::Priority;

use crate::promotion::{self, answer_promotion_query};
use crate::service::ShardService;

pub(super) async fn promote_partitions(
    service: &ShardService,
    PromoteWithKeyScope { mut query, fencing, key_scope, job }: PromoteWithKeyScope,
) -> ResponseTo<PromoteWithKeyScope> {
    (query.fencing, query.key_scope, query.job) = (fencing, key_scope, job);
    answer_promotion_query(service, query).await
}

pub(super) async fn fence_promotions(
    service: &ShardService,
    FencePromotions { shard_id, catalog_index, fork_log_ids, split_count }: FencePromotions,
) -> ResponseTo<FencePromotions> {
    promotion::fence_promotions(service, shard_id, catalog_index, fork_log_ids).await?;
    service.check_split_count(Priority::Low, shard_id, split_count).await
}
