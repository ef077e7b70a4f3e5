//! A promotion's requests to its shards.

use std::sync::Arc;

use forklog_cluster::RequestError;
use forklog_cluster::protocol::{FencePromotions, PromoteWithKeyScope, ResponseTo};
use forklog_env::Pool;
use forklog_replication::Priority;
use tokio::sync::oneshot;

use crate::promotion::{self, answer_promotion_query};
use crate::service::ShardService;

/// It runs in a detached task, so that a caller's timeout does not cancel a begun staging.
pub(super) async fn promote_partitions(
    service: &Arc<ShardService>,
    PromoteWithKeyScope { mut query, fencing, key_scope, record_scope }: PromoteWithKeyScope,
) -> ResponseTo<PromoteWithKeyScope> {
    (query.fencing, query.key_scope, query.record_scope) = (fencing, key_scope, record_scope);
    let ((sender, receiver), task_service) = (oneshot::channel(), service.clone());
    service.cluster.environment.spawn(Pool::Fork, async move {
        let _ = sender.send(answer_promotion_query(&task_service, query).await);
    });
    receiver.await.map_err(|_| RequestError::timed_out("the node is stopping"))?
}

pub(super) async fn fence_promotions(
    service: &ShardService,
    FencePromotions { shard_id, catalog_index, fork_log_ids, split_count }: FencePromotions,
) -> ResponseTo<FencePromotions> {
    promotion::fence_promotions(service, shard_id, catalog_index, fork_log_ids).await?;
    service.check_split_count(Priority::Low, shard_id, split_count).await
}
