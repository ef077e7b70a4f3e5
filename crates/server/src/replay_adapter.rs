//! Implements the upper layers' interfaces to a node's own services for a replay node, which has no replica.

use std::collections::BTreeMap;
use std::sync::Arc;

use async_trait::async_trait;
use forklog_admission::{CacheUsage, ElasticCaches};
use forklog_api::{ClusterFormation, RecoveredGroup, RecoveryRequest};
use forklog_broker::{GroupRead, GroupStorage, LocalReplicas};
use forklog_cluster::{RequestError, Result, TrafficClass};
use forklog_core::shard::ShardCommand;
use forklog_core::{NodeId, ShardId, TopicId};
use forklog_groups::BackendError;
use forklog_operations::ClusterControl;
use forklog_replay::MISSING_MAP_REASON;
use futures::future::BoxFuture;
use tokio::time::Instant;

use crate::services::ReplayServices;

/// The shard caches and the chunk cache take the share of the write cache.
impl ElasticCaches for ReplayServices {
    fn get_usage(&self) -> CacheUsage {
        let replay_bytes = self.reader.get_block_cache().get_cache_bytes();
        CacheUsage {
            write_bytes: self.reader.get_fixed_memory_bytes(),
            unflushed_bytes: 0,
            replay_bytes,
        }
    }

    fn set_limits(&self, _withheld_write_bytes: u64, replay_capacity: u64) {
        self.reader.get_block_cache().set_cache_capacity(replay_capacity);
    }
}

fn create_role_error() -> RequestError {
    RequestError::refused("this is a replay node; send the request to a storage node")
}

#[async_trait]
impl ClusterControl for ReplayServices {
    fn explain_missing_map(&self) -> &'static str {
        MISSING_MAP_REASON
    }

    async fn initialize_cluster(&self) -> Result<ClusterFormation> {
        Err(create_role_error())
    }

    async fn confirm_disks(&self) -> Result<Vec<NodeId>> {
        Err(create_role_error())
    }

    async fn recover_groups(&self, _: &RecoveryRequest) -> Result<Vec<RecoveredGroup>> {
        Err(create_role_error())
    }
}

#[async_trait]
impl LocalReplicas for ReplayServices {
    fn has_replica(&self, _: ShardId) -> bool {
        false
    }

    fn list_led_shards(&self) -> Vec<ShardId> {
        Vec::new()
    }

    async fn measure_logs(&self, _: Arc<[TopicId]>) -> BTreeMap<(TopicId, u32), u64> {
        BTreeMap::new()
    }
}

impl GroupStorage for ReplayServices {
    fn get_leader_term(&self, _: ShardId) -> Option<u64> {
        None
    }

    fn get_term_start(&self, _: ShardId, _: u64) -> Option<Instant> {
        None
    }

    fn read_confirmed(&self, _: TrafficClass, _: ShardId, _: u64, _: GroupRead) {}

    fn read_local(&self, _: TrafficClass, _: ShardId, _: GroupRead) {}

    fn is_backlogged(&self, _: ShardId, _: bool) -> BoxFuture<'static, bool> {
        Box::pin(async { false })
    }

    fn commit_command(
        &self,
        _: TrafficClass,
        _: ShardId,
        _: u64,
        _: &ShardCommand,
    ) -> BoxFuture<'static, Result<(), BackendError>> {
        Box::pin(async { Err(BackendError::NotCoordinator) })
    }
}
