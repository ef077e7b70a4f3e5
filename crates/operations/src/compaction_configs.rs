//! Keeps a compaction pass from completing under configs that a client has replaced.

use forklog_api::{
    CLEANUP_POLICY, DELETE_RETENTION_MS, MAX_COMPACTION_LAG_MS, MIN_COMPACTION_LAG_MS,
};
use forklog_cluster::protocol::AbortPasses;
use forklog_cluster::{Cluster, Freshness, RequestError, Result, TrafficClass};
use forklog_core::{Feature, TopicId};
use futures::future::try_join_all;

/// The configs that decide which records a pass removes.
pub(crate) const COMPACTION_CONFIGS: [&str; 4] =
    [CLEANUP_POLICY, DELETE_RETENTION_MS, MAX_COMPACTION_LAG_MS, MIN_COMPACTION_LAG_MS];

/// Call it after `AlterTopic` has committed. A shard that the map does not have yet starts its passes
/// after that.
pub(crate) async fn abort_earlier_passes(cluster: &Cluster, topic_id: TopicId) -> Result<()> {
    let abort_passes = async {
        let map = cluster.read_map(Freshness::Linearizable(TrafficClass::Production)).await?;
        let topic = map.get_topic_by_id(topic_id).filter(|_| map.supports(Feature::PassAborts));
        let Some(topic) = topic else { return Ok(()) };
        let abort_in_shard = |shard_id| {
            let kafka_configs = topic.config.kafka_configs.clone();
            let request = AbortPasses { shard_id, topic_id, kafka_configs };
            cluster.call_shard_leader(TrafficClass::Production, shard_id, request)
        };
        let shard_ids = map.shard_table.list_shard_ids(&topic.placement);
        try_join_all(shard_ids.into_iter().map(abort_in_shard)).await.map(drop)
    };
    abort_passes.await.map_err(|error: RequestError| {
        RequestError::timed_out(format!(
            "the configs are changed, but a compaction pass under the earlier ones can still \
             complete; retry: {}",
            error.message
        ))
    })
}
