//! Administration requests, and the node's health.

use std::sync::Arc;

use forklog_api::{
    AdminError, AdminErrorKind, AdminRequest, AdminResponse, ClusterStatus, ForkDescription,
    ForkPartition, ForkUsage, NodeStatus, ShardStatus,
};
use forklog_core::catalog::CatalogCommand;
use forklog_kafka::protocol::ResponseError;
use serde::de::DeserializeOwned;

use crate::controller::{ControllerRequest, commit_command};
use crate::error::{RequestError, Result};
use crate::forks::{Access, PointRequest, Principal, Target, check_lease, query_points};
use crate::node::{Node, TrafficClass};

impl From<RequestError> for AdminError {
    fn from(error: RequestError) -> Self {
        let kind = match ResponseError::try_from_code(error.code) {
            Some(ResponseError::UnknownTopicOrPartition | ResponseError::UnknownTopicId) => {
                AdminErrorKind::NotFound
            }
            Some(ResponseError::PolicyViolation | ResponseError::TopicAuthorizationFailed) => {
                AdminErrorKind::Refused
            }
            _ if error.is_retriable() => AdminErrorKind::Unavailable,
            _ => AdminErrorKind::InvalidArgument,
        };
        Self::new(kind, error.message)
    }
}

async fn ask_controller<T: DeserializeOwned>(
    node: &Arc<Node>,
    request: ControllerRequest,
) -> Result<T> {
    node.call_controller(TrafficClass::Fork, request).await
}

pub(crate) async fn execute(
    node: &Arc<Node>,
    principal: &Principal,
    request: AdminRequest,
) -> Result<AdminResponse, AdminError> {
    Ok(match request {
        AdminRequest::ClusterStatus => AdminResponse::ClusterStatus(get_cluster_status(node).await),
        AdminRequest::ListForks { root_topic, after_name, limit } => {
            let request = ControllerRequest::ListForks {
                root_topic,
                after_name: after_name.unwrap_or_default(),
                limit,
            };
            AdminResponse::ListForks(ask_controller(node, request).await?)
        }
        AdminRequest::DescribeFork { name } => {
            AdminResponse::DescribeFork(describe_fork(node, principal, &name).await?)
        }
        AdminRequest::GetForkUsage { limit } => AdminResponse::GetForkUsage(
            ask_controller(node, ControllerRequest::MeasureForks { fork_id: None, limit }).await?,
        ),
        AdminRequest::RenewFork { name, lease_ms } => {
            lease_ms.map(|lease_ms| check_lease(&node.config, principal, lease_ms)).transpose()?;
            let fork_id = resolve_fork(node, &name).await?.get_id();
            commit_command(
                node,
                TrafficClass::Fork,
                CatalogCommand::RenewForks { fork_ids: vec![fork_id], lease_ms },
            )
            .await?;
            AdminResponse::RenewFork(
                ask_controller(node, ControllerRequest::GetForkSummary { fork_id }).await?,
            )
        }
    })
}

async fn resolve_fork(node: &Node, name: &str) -> Result<Target> {
    let target = node.resolve_name(name, Access::Inspect).await?;
    if !target.is_fork() {
        return Err(RequestError::new(
            ResponseError::InvalidRequest,
            format!("{name} is a topic, not a fork"),
        ));
    }
    Ok(target)
}

async fn describe_fork(
    node: &Arc<Node>,
    principal: &Principal,
    name: &str,
) -> Result<ForkDescription> {
    let target = resolve_fork(node, name).await?;
    let fork_id = target.get_id();
    let query_all = async |point| {
        let points: Vec<_> = (0..target.get_placement().partition_count)
            .map(|partition| (partition, point))
            .collect();
        query_points(node, principal, &target, &points, None).await
    };
    let (prefixes, contents) = (
        query_all(PointRequest::ResolvedForkPoint).await?,
        query_all(PointRequest::ResolvedEnd).await?,
    );
    let partitions =
        prefixes.into_iter().zip(contents).filter(|(_, (_, contents))| contents.end > 0);
    let partitions = partitions.map(|((partition, prefix), (_, contents))| ForkPartition {
        partition,
        start_offset: prefix.start,
        fork_offset: prefix.end,
        end_offset: contents.end,
    });
    let mut usages: Vec<ForkUsage> =
        ask_controller(node, ControllerRequest::MeasureForks { fork_id: Some(fork_id), limit: 1 })
            .await?;
    Ok(ForkDescription {
        summary: ask_controller(node, ControllerRequest::GetForkSummary { fork_id }).await?,
        partitions: partitions.collect(),
        usage: usages.pop().unwrap_or_default(),
    })
}

async fn get_cluster_status(node: &Arc<Node>) -> ClusterStatus {
    let (map, view) = (node.map.load_full(), node.gossip.get_view().clone());
    let to_status = |(shard_id, replicas): (u32, &Vec<u32>)| {
        let shard = view.get_shard(shard_id);
        let in_sync_replicas = shard.in_sync_replicas.clone();
        ShardStatus {
            shard_id,
            leader: shard.leader,
            term: shard.term,
            replicas: replicas.clone(),
            in_sync_replicas,
        }
    };
    let shards: Vec<_> = (0..).zip(&map.shards).map(to_status).collect();
    let (mut nodes, mut problems) = (Vec::new(), Vec::new());
    for node_id in node.config.get_initial_nodes().iter().map(|node| node.node_id) {
        let mut status = NodeStatus {
            node_id,
            leader_count: shards.iter().filter(|shard| shard.leader == Some(node_id)).count()
                as u32,
            replica_count: shards.iter().filter(|shard| shard.replicas.contains(&node_id)).count()
                as u32,
            ..NodeStatus::default()
        };
        match view.live_nodes.get(&node_id) {
            None => problems.push(format!("node {node_id} is down or unreachable")),
            Some(report) => {
                (status.kafka_address, status.rack) =
                    (report.kafka_address.clone(), report.rack.clone());
                (status.disk_used_bytes, status.fork_held_bytes) =
                    (report.disk.used_bytes, report.disk.fork_held_bytes);
                status.is_alive = true;
                if report.recovering_replica_count > 0 {
                    problems.push(format!(
                        "node {node_id} has {} replicas that are catching up",
                        report.recovering_replica_count
                    ));
                }
                if report.disk.is_full {
                    problems
                        .push(format!("the disk of node {node_id} is full: appends are refused"));
                } else if report.disk.is_over_fork_budget {
                    problems.push(format!(
                        "the pin budget of node {node_id} is exhausted: forks are refused"
                    ));
                }
            }
        }
        nodes.push(status);
    }
    let leaderless_count = shards.iter().filter(|shard| shard.leader.is_none()).count();
    let degraded_count =
        shards.iter().filter(|shard| shard.in_sync_replicas.len() < shard.replicas.len()).count()
            - leaderless_count;
    problems.extend(
        shards
            .is_empty()
            .then(|| "the cluster has not formed: it waits for all initial nodes".to_owned()),
    );
    problems.extend(
        (leaderless_count > 0).then(|| format!("{leaderless_count} shards have no leader")),
    );
    problems.extend(
        (degraded_count > 0)
            .then(|| format!("{degraded_count} shards have a replica that is not in sync")),
    );
    let fork_count = match view.controller_leader {
        Some(_) => {
            node.call_controller(TrafficClass::Production, ControllerRequest::CountForks).await
        }
        None => Err(RequestError::not_leader("it has no leader")),
    };
    let fork_count = fork_count.unwrap_or_else(|error| {
        problems.push(format!("the controller is unavailable: {}", error.message));
        0
    });
    ClusterStatus {
        cluster_id: node.config.cluster_id.clone(),
        controller_leader: view.controller_leader,
        nodes,
        shards,
        topic_count: map.iter_topics().len() as u64,
        fork_count,
        problems,
    }
}

/// The controller's leader is not required, since production does not need it.
pub(crate) fn check_readiness(node: &Node) -> Result<(), String> {
    let (map, view, status) = (node.map.load(), node.gossip.get_view(), node.shards.get_status());
    if map.shards.is_empty() {
        return Err("the cluster has not formed: it waits for all initial nodes".into());
    }
    for (shard_id, replicas) in (0..).zip(&map.shards) {
        let shard = view.get_shard(shard_id);
        if shard.leader.is_none() {
            return Err(format!("shard {shard_id} has no known leader"));
        }
        let is_caught_up = || {
            status.get(&shard_id).is_some_and(|s| !s.is_recovering)
                && shard.in_sync_replicas.contains(&node.config.node_id)
        };
        if replicas.contains(&node.config.node_id) && !is_caught_up() {
            return Err(format!("the replica of shard {shard_id} is catching up"));
        }
    }
    if node.metrics.damaged_segments.get() > 0 {
        return Err("segments wait for repair".into());
    }
    if node
        .controller
        .iter()
        .any(|controller| controller.host.get_status().values().any(|status| status.is_recovering))
    {
        return Err("the replica of the controller is catching up".into());
    }
    Ok(())
}
