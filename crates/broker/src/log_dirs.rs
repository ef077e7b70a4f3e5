//! DescribeLogDirs: the sizes of this node's replicas. A node has one log directory.

use forklog_access::{MapDependence, Permission};
use forklog_cluster::{Freshness, Result};
use forklog_kafka::protocol::messages::describe_log_dirs_response::{
    DescribeLogDirsPartition, DescribeLogDirsResult, DescribeLogDirsTopic,
};
use forklog_kafka::protocol::messages::{
    DescribeLogDirsRequest, DescribeLogDirsResponse, TopicName,
};
use forklog_logs::Target;
use futures::future::join_all;

use crate::client::Client;

pub(crate) async fn describe_log_dirs(
    client: &mut Client,
    request: DescribeLogDirsRequest,
) -> DescribeLogDirsResponse {
    match describe_data_dir(client, request).await {
        Ok(result) => DescribeLogDirsResponse::default().with_results(vec![result]),
        Err(error) => DescribeLogDirsResponse::default().with_error_code(error.code),
    }
}

/// As in Kafka, this omits partitions that do not exist or have no replica here.
async fn select_partitions(
    client: &mut Client,
    request: DescribeLogDirsRequest,
) -> Result<Vec<(Target, Vec<u32>)>> {
    let map = client.access.cluster.read_map(Freshness::Leased).await?;
    let mut selection = Vec::new();
    if let Some(topics) = request.topics {
        let resolutions = topics.iter().map(|topic| {
            client.access.names.resolve_name(&client.principal, &topic.topic, Permission::Inspect)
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
        for target in client.access.names.list_visible_topics(&client.principal, &map) {
            let partitions = Vec::from_iter(0..target.get_placement().partition_count);
            selection.push((target, partitions));
        }
    }
    let (cluster, replicas) = (&client.access.cluster, &client.broker.replicas);
    selection.retain_mut(|(target, partitions)| {
        partitions
            .retain(|&partition| replicas.has_replica(target.get_shard_id(cluster, partition)));
        !partitions.is_empty()
    });
    Ok(selection)
}

async fn describe_data_dir(
    client: &mut Client,
    request: DescribeLogDirsRequest,
) -> Result<DescribeLogDirsResult> {
    let (confirmer, principal) = (&client.access.confirmer, &client.principal);
    let check_role = || async { principal.require_admin() };
    confirmer.run_on_confirmed_map(principal, MapDependence::Refusal, check_role).await?;
    let selection = select_partitions(client, request).await?;
    let (access, principal) = (client.access.clone(), client.principal.clone());
    let replicas = client.broker.replicas.clone();
    let describe = async move {
        let owner_ids = selection.iter().map(|(target, _)| target.get_id());
        let sizes = replicas.measure_logs(owner_ids.collect()).await;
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
            .with_log_dir(access.cluster.config.data_dir.display().to_string().into())
            .with_topics(topics.collect());
        if let Ok(space) =
            access.cluster.environment.disk.get_space(&access.cluster.config.data_dir).await
        {
            result.total_bytes = space.total_bytes.cast_signed();
            result.usable_bytes = space.available_bytes.cast_signed();
        }
        result
    };
    Ok(client
        .access
        .cluster
        .environment
        .spawn_with_handle(client.get_class().get_worker_pool(), describe)
        .await)
}
