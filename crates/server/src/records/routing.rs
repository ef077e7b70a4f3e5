//! Sends a request to the leader of a partition, and again after a failure.

use std::sync::Arc;

use forklog_core::ShardId;
use forklog_core::shard::LogSource;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::RecordRequest;
use crate::cluster::Request;
use crate::error::Result;
use crate::forks::{Principal, Target, retry_on_target};
use crate::node::{Node, TrafficClass};
use crate::shards::{LogReader, ShardRequest};

/// A partition, and on whose behalf its leader reads it.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct PartitionAddress {
    pub class: TrafficClass,
    principal_key: u64,
    shard_id: ShardId,
    source: LogSource,
    pub catalog_index: u64,
}

impl PartitionAddress {
    /// The reader's prefix is resolved.
    pub async fn create_reader<'a>(&self, node: &'a Node) -> Result<LogReader<'a>> {
        let Self { class, principal_key, shard_id, .. } = *self;
        let source = Arc::new(self.source.clone());
        let mut reader = LogReader { node, class, principal_key, shard_id, source };
        if !reader.source.prefix.is_resolved() {
            reader.source = Arc::new(reader.resolve_source().await?);
        }
        Ok(reader)
    }
}

/// A topic or fork that `principal` is authorized to read.
#[derive(Clone, Copy)]
pub(super) struct TargetReader<'a> {
    pub node: &'a Arc<Node>,
    pub principal: &'a Principal,
    pub target: &'a Target,
    pub class: TrafficClass,
}

impl TargetReader<'_> {
    pub async fn call_leader<T: DeserializeOwned>(
        self,
        partition: u32,
        request: RecordRequest,
    ) -> Result<T> {
        let Self { node, principal, target, class } = self;
        let shard_id = target.get_placement().get_shard_id(partition);
        let request = &request;
        let call = |target: Target| async move {
            let leader = node.gossip.get_view().get_partition_leader(shard_id, partition)?;
            let address = PartitionAddress {
                class,
                principal_key: principal.key,
                shard_id,
                source: target.get_source(partition),
                catalog_index: target.get_catalog_index(),
            };
            let request = ShardRequest::Records(Box::new((address, request.clone())));
            node.call(leader, class, &Request::Shard(request)).await
        };
        retry_on_target(node, target, call).await
    }
}
