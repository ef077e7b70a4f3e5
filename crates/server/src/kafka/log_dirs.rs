//! DescribeLogDirs: the sizes of this node's replicas. A node has one log directory.

use std::collections::BTreeMap;
use std::sync::Arc;

use forklog_core::TopicId;
use forklog_kafka::protocol::messages::describe_log_dirs_response::{
    DescribeLogDirsPartition, DescribeLogDirsResult, DescribeLogDirsTopic,
};
use forklog_kafka::protocol::messages::{
    DescribeLogDirsRequest, DescribeLogDirsResponse, TopicName,
};
use forklog_replication::Priority;
use futures::future::join_all;

use super::Client;
use crate::error::Result;
use crate::forks::Target;
use crate::node::Node;
use crate::security::Access;

/// The bytes of each log of `owner_ids` in this node's shards, by owner and partition.
async fn measure_logs(node: &Node, owner_ids: Arc<[TopicId]>) -> BTreeMap<(TopicId, u32), u64> {
    let mut sizes = BTreeMap::new();
    for shard_id in Vec::from_iter(node.shards.get_status().keys().copied()) {
        let owner_ids = owner_ids.clone();
        let shard_sizes = node.access_shard(Priority::Low, shard_id, move |machine| {
            Vec::from_iter(owner_ids.iter().flat_map(|&owner_id| {
                let logs = machine.shard.get_logs(owner_id).iter();
                logs.map(move |(partition, log)| ((owner_id, *partition), log.count_bytes()))
            }))
        });
        // A replica that has just left this node has no bytes here.
        sizes.extend(shard_sizes.await.unwrap_or_default());
    }
    sizes
}

impl Client {
    pub(super) async fn describe_log_dirs(
        &mut self,
        request: DescribeLogDirsRequest,
    ) -> DescribeLogDirsResponse {
        match self.describe_data_dir(request).await {
            Ok(result) => DescribeLogDirsResponse::default().with_results(vec![result]),
            Err(error) => DescribeLogDirsResponse::default().with_error_code(error.code),
        }
    }

    /// As in Kafka, this omits partitions that do not exist or have no replica here.
    async fn select_partitions(
        &mut self,
        request: DescribeLogDirsRequest,
    ) -> Result<Vec<(Target, Vec<u32>)>> {
        let mut selection = Vec::new();
        if let Some(topics) = request.topics {
            let resolutions = topics.iter().map(|topic| {
                self.node.resolve_name(&self.principal, &topic.topic, Access::Inspect)
            });
            for (topic, target) in topics.iter().zip(join_all(Vec::from_iter(resolutions)).await) {
                let target = match target {
                    Ok(target) => target,
                    Err(error) if error.is_retriable() && !error.is_not_found() => {
                        return Err(error);
                    }
                    Err(_) => continue,
                };
                let partitions = topic.partitions.iter().flat_map(|&i| target.check_partition(i));
                selection.push((target.clone(), partitions.collect()));
            }
        } else {
            for target in self.node.list_visible_topics(&self.principal) {
                let partitions = Vec::from_iter(0..target.get_placement().partition_count);
                selection.push((target, partitions));
            }
        }
        let shards = self.node.shards.get_status();
        selection.retain_mut(|(target, partitions)| {
            let placement = target.get_placement();
            partitions.retain(|&partition| shards.contains_key(&placement.get_shard_id(partition)));
            !partitions.is_empty()
        });
        Ok(selection)
    }

    async fn describe_data_dir(
        &mut self,
        request: DescribeLogDirsRequest,
    ) -> Result<DescribeLogDirsResult> {
        self.principal.require_admin()?;
        let selection = self.select_partitions(request).await?;
        let (node, principal) = (self.node.clone(), self.principal.clone());
        let describe = async move {
            let owner_ids = selection.iter().map(|(target, _)| target.get_id());
            let sizes = measure_logs(&node, owner_ids.collect()).await;
            let topics = selection.into_iter().map(|(target, partitions)| {
                let partitions = partitions.into_iter().map(|partition| {
                    let size = sizes.get(&(target.get_id(), partition)).copied().unwrap_or(0);
                    DescribeLogDirsPartition::default()
                        .with_partition_index(partition.cast_signed())
                        .with_partition_size(size.cast_signed())
                });
                DescribeLogDirsTopic::default()
                    .with_name(TopicName(principal.get_visible_name(&target).to_owned().into()))
                    .with_partitions(partitions.collect())
            });
            let mut result = DescribeLogDirsResult::default()
                .with_log_dir(node.config.data_dir.display().to_string().into())
                .with_topics(topics.collect());
            if let Ok(space) = node.environment.disk.get_space(&node.config.data_dir).await {
                result.total_bytes = space.total_bytes.cast_signed();
                result.usable_bytes = space.available_bytes.cast_signed();
            }
            result
        };
        Ok(self
            .node
            .environment
            .spawn_with_handle(self.get_class().get_worker_pool(), describe)
            .await)
    }
}
