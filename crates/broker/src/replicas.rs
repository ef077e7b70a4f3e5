//! What the Kafka front end needs of the node's own replicas.

use std::collections::BTreeMap;
use std::sync::Arc;

use async_trait::async_trait;
use forklog_cluster::TrafficClass;
use forklog_core::shard::{Shard, ShardCommand};
use forklog_core::{ShardId, TopicId};
use forklog_groups::BackendError;
use futures::future::BoxFuture;
use tokio::time::Instant;

#[async_trait]
pub trait LocalReplicas: Send + Sync {
    fn has_replica(&self, shard_id: ShardId) -> bool;

    fn list_led_shards(&self) -> Vec<ShardId>;

    /// The bytes of each log of `owner_ids`, by owner and partition.
    async fn measure_logs(&self, owner_ids: Arc<[TopicId]>) -> BTreeMap<(TopicId, u32), u64>;
}

/// It is dropped without a call if the shard cannot be read.
pub type GroupRead = Box<dyn FnOnce(&Shard) + Send>;

/// The replicated state of the consumer groups in the shards that this node leads.
pub trait GroupStorage: LocalReplicas {
    fn get_leader_term(&self, shard_id: ShardId) -> Option<u64>;

    /// See [`forklog_groups::GroupBackend::get_term_start`].
    fn get_term_start(&self, shard_id: ShardId, term: u64) -> Option<Instant>;

    /// Queues `read`, to run once a quorum has confirmed that this node leads in `term`.
    fn read_confirmed(&self, class: TrafficClass, shard_id: ShardId, term: u64, read: GroupRead);

    /// Queues `read` for the local replica, which may be behind its group.
    fn read_local(&self, class: TrafficClass, shard_id: ShardId, read: GroupRead);

    /// Whether a fork-class command must wait, because the shard's entries are not committed or flushed
    /// fast enough. A small one has a higher threshold than fork appends, which would starve it.
    fn is_backlogged(&self, shard_id: ShardId, is_small: bool) -> BoxFuture<'static, bool>;

    /// Queues `command` before it returns. Only the leader of `term` accepts it.
    fn commit_command(
        &self,
        class: TrafficClass,
        shard_id: ShardId,
        term: u64,
        command: &ShardCommand,
    ) -> BoxFuture<'static, Result<(), BackendError>>;
}
