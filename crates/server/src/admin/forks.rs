//! Lists, describes and renews forks.

use std::sync::Arc;

use forklog_api::{ForkDescription, ForkPage, ForkPartition, ForkSummary, ForkUsage};
use forklog_core::catalog::CatalogCommand;
use forklog_kafka::protocol::ResponseError;

use super::ask_controller;
use crate::controller::{ControllerRequest, commit_command};
use crate::error::{RequestError, Result};
use crate::forks::{Access, PointRequest, Principal, Target, check_lease, get_mode, query_points};
use crate::node::{Node, TrafficClass};

pub(super) async fn list_forks(
    node: &Arc<Node>,
    root_topic: Option<String>,
    after_name: Option<String>,
    limit: u32,
) -> Result<ForkPage> {
    let after_name = after_name.unwrap_or_default();
    ask_controller(node, ControllerRequest::ListForks { root_topic, after_name, limit }).await
}

pub(super) async fn renew_fork(
    node: &Arc<Node>,
    principal: &Principal,
    name: &str,
    lease_ms: Option<i64>,
) -> Result<ForkSummary> {
    let fork = resolve_fork(node, principal, name, Access::Manage).await?;
    let Target::Fork { descriptor, .. } = &fork else { unreachable!("the target is a fork") };
    let (fork_id, mode) = (descriptor.id, get_mode(descriptor));
    lease_ms.map(|lease_ms| check_lease(&node.config, principal, mode, lease_ms)).transpose()?;
    let command = CatalogCommand::RenewForks { fork_ids: vec![fork_id], lease_ms };
    commit_command(node, TrafficClass::Fork, command).await?;
    ask_controller(node, ControllerRequest::GetForkSummary { fork_id }).await
}

pub(crate) async fn resolve_fork(
    node: &Node,
    principal: &Principal,
    name: &str,
    access: Access,
) -> Result<Target> {
    let target = node.resolve_name(principal, name, access).await?;
    if !target.is_fork() {
        return Err(RequestError::new(
            ResponseError::InvalidRequest,
            format!("{name} is a topic, not a fork"),
        ));
    }
    Ok(target)
}

pub(super) async fn describe_fork(
    node: &Arc<Node>,
    principal: &Principal,
    name: &str,
) -> Result<ForkDescription> {
    let target = resolve_fork(node, principal, name, Access::Inspect).await?;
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
        own_record_count: match contents.merges.last() {
            Some(merge) if merge.owner_id == fork_id => merge.record_count,
            _ if prefix.is_continuous => 0,
            _ => contents.end - prefix.end,
        },
    });
    let mut usages: Vec<ForkUsage> =
        ask_controller(node, ControllerRequest::MeasureForks { fork_id: Some(fork_id), limit: 1 })
            .await?;
    Ok(ForkDescription {
        summary: ask_controller(node, ControllerRequest::GetForkSummary { fork_id }).await?,
        partitions: partitions.collect(),
        usage: usages.pop().unwrap_or_default(),
        throttle: Default::default(),
    })
}
