//! Lists, describes and renews forks.

use std::time::Duration;

use forklog_access::{AuditedAction, HIDDEN_NAME, LogAccess, NameResolver, Permission, Principal};
use forklog_api::{ForkDescription, ForkMode, ForkPage, ForkPartition, ForkSummary, ForkUsage};
use forklog_cluster::protocol::{
    FindStoppedForks, GetForkSummary, HasUnfinishedStop, ListForks, MeasureForks, PointRequest,
};
use forklog_cluster::{Cluster, RequestError, Result, TrafficClass, commit_command};
use forklog_core::Feature;
use forklog_core::catalog::CatalogCommand;
use forklog_kafka::protocol::ResponseError;
use forklog_logs::{Target, get_mode};
use tokio::time::{Instant, sleep};

use super::options::check_lease;
use super::points::query_prefixes;
use crate::traffic::get_throttle_state;

const STOP_TIMEOUT: Duration = Duration::from_secs(2);
const STOP_POLL_INTERVAL: Duration = Duration::from_millis(50);

pub(crate) async fn list_forks(
    access: &LogAccess,
    principal: &Principal,
    root_topic: Option<String>,
    after_name: Option<String>,
    limit: u32,
) -> Result<ForkPage> {
    if root_topic.as_ref().is_some_and(|name| is_topic_hidden(principal, name)) {
        return Ok(ForkPage { forks: Vec::new(), next_name: None });
    }
    let after_name = after_name.map(|name| principal.get_stored_name(name)).unwrap_or_default();
    let request = ListForks { scope: principal.get_fork_scope(), root_topic, after_name, limit };
    let mut page: ForkPage = access.cluster.query_catalog(request).await?;
    complete_summaries(access, principal, &mut page.forks).await?;
    // A list has no ends, and an operator needs it to free a disk while a shard is down.
    let stopped_ids = page.forks.iter().filter(|fork| fork.is_stopped).map(|fork| fork.id);
    let _ = wait_for_stops(&access.cluster, stopped_ids.collect()).await;
    page.next_name = page.next_name.map(|name| principal.strip_branch_name(&name).into());
    Ok(page)
}

/// A branch's credential sees the topics that its forks stand for.
fn is_topic_hidden(principal: &Principal, name: &str) -> bool {
    principal.get_branch().is_none()
        && !name.is_empty()
        && principal.authorize_topic(Permission::Inspect, name).is_err()
}

/// Returns once no shard gives the stopped `fork_ids` another record of their topics.
async fn wait_for_stops(cluster: &Cluster, fork_ids: Vec<u64>) -> Result<()> {
    if fork_ids.is_empty() {
        return Ok(());
    }
    let deadline = Instant::now() + STOP_TIMEOUT;
    while cluster.query_catalog(HasUnfinishedStop { fork_ids: fork_ids.clone() }).await? {
        if Instant::now() >= deadline {
            let message = "the fork is being stopped, and a shard has not committed its end; retry";
            return Err(RequestError::timed_out(message));
        }
        sleep(STOP_POLL_INTERVAL).await;
    }
    Ok(())
}

/// Renames `forks` for `principal`, and sets `is_stopped`, which the peers' encoding lacks.
async fn complete_summaries(
    access: &LogAccess,
    principal: &Principal,
    forks: &mut [ForkSummary],
) -> Result<()> {
    let cluster = &access.cluster;
    let continuous_forks = forks.iter().filter(|fork| fork.mode == ForkMode::Continuous);
    let fork_ids = Vec::from_iter(continuous_forks.map(|fork| fork.id));
    let mut stopped_ids = std::collections::BTreeSet::<u64>::new();
    if !fork_ids.is_empty() {
        stopped_ids.extend(cluster.query_catalog(FindStoppedForks { fork_ids }).await?);
    }
    let parent_names = Vec::from_iter(forks.iter().map(|fork| {
        let parent = (fork.parent_id, fork.parent_name.as_str());
        access.names.get_visible_parent_name(principal, (fork.id, &fork.owner), parent)
    }));
    let parent_names = futures::future::try_join_all(parent_names).await?;
    for (fork, parent_name) in forks.iter_mut().zip(parent_names) {
        fork.is_stopped = stopped_ids.contains(&fork.id);
        fork.name = principal.strip_branch_name(&fork.name).into();
        if fork.root_topic != parent_name && is_topic_hidden(principal, &fork.root_topic) {
            fork.root_topic = HIDDEN_NAME.into();
        }
        fork.parent_name = parent_name;
    }
    Ok(())
}

pub async fn summarize_fork(
    access: &LogAccess,
    principal: &Principal,
    fork_id: u64,
) -> Result<ForkSummary> {
    let mut summary = access.cluster.query_catalog(GetForkSummary { fork_id }).await?;
    complete_summaries(access, principal, std::slice::from_mut(&mut summary)).await?;
    wait_for_stops(&access.cluster, Vec::from_iter(summary.is_stopped.then_some(fork_id))).await?;
    Ok(summary)
}

/// Measures one fork, or the `limit` largest that the principal can see.
pub(crate) async fn measure_forks(
    cluster: &Cluster,
    principal: &Principal,
    fork_id: Option<u64>,
    limit: u32,
) -> Result<Vec<ForkUsage>> {
    let request = MeasureForks { scope: principal.get_fork_scope(), fork_id, limit };
    let usages: Vec<ForkUsage> = cluster.query_catalog(request).await?;
    let rename = |usage: ForkUsage| ForkUsage {
        name: principal.strip_branch_name(&usage.name).into(),
        ..usage
    };
    Ok(usages.into_iter().map(rename).collect())
}

pub(crate) async fn renew_fork(
    access: &LogAccess,
    principal: &Principal,
    name: &str,
    lease_ms: Option<i64>,
) -> Result<ForkSummary> {
    let fork = resolve_fork(&access.names, principal, name, Permission::Manage).await?;
    let Target::Fork { descriptor, .. } = &fork else { unreachable!("the target is a fork") };
    if descriptor.branch_id.is_some() && lease_ms.is_some() {
        let message =
            format!("{name} has the lease of its branch, which `forklog branch renew` sets");
        return Err(RequestError::invalid_config(message));
    }
    let action = AuditedAction::new("fork.renew", &descriptor.name);
    renew_lease(access, principal, action, (descriptor.id, get_mode(descriptor)), lease_ms).await?;
    summarize_fork(access, principal, descriptor.id).await
}

pub(crate) async fn resolve_fork(
    names: &NameResolver,
    principal: &Principal,
    name: &str,
    permission: Permission,
) -> Result<Target> {
    let target = names.resolve_name(principal, name, permission).await?;
    if !target.is_fork() {
        return Err(RequestError::new(
            ResponseError::InvalidRequest,
            format!("{name} is a topic, not a fork"),
        ));
    }
    principal.attempt.check_id(name, target.get_id()).map(|()| target)
}

pub(crate) async fn describe_fork(
    access: &LogAccess,
    principal: &Principal,
    name: &str,
) -> Result<ForkDescription> {
    let target = resolve_fork(&access.names, principal, name, Permission::Inspect).await?;
    let fork_id = target.get_id();
    let partition_count = target.get_placement().partition_count;
    // It precedes the ends, so that those of a stopped fork are final.
    let summary = summarize_fork(access, principal, fork_id).await?;
    let query_all = |point| query_prefixes(access, principal, &target, 0..partition_count, point);
    let (prefixes, contents) = (
        query_all(PointRequest::ResolvedForkPoint).await?,
        query_all(PointRequest::ResolvedEnd).await?,
    );
    let partitions = prefixes.into_iter().zip(contents).filter(|(_, (partition, contents))| {
        contents.end > target.get_source(*partition).get_lowest_offset()
    });
    let partitions = partitions.map(|((partition, prefix), (_, contents))| ForkPartition {
        partition,
        start_offset: prefix.start,
        fork_offset: prefix.end,
        end_offset: contents.end,
        own_offset_count: contents.count_own_records(fork_id, &prefix),
    });
    let partitions = Vec::from_iter(partitions);
    let record_limits = access.cluster.supports(Feature::RequestOrder).then(|| {
        let written = partitions.iter().filter(|entry| entry.own_offset_count > 0);
        written.map(|entry| (entry.partition, entry.own_offset_count as u64)).collect()
    });
    let mut usages = measure_forks(&access.cluster, principal, Some(fork_id), 1).await?;
    let shard_ids = access.cluster.map.load().shard_table.list_shard_ids(&target.get_placement());
    Ok(ForkDescription {
        summary,
        partitions,
        record_limits,
        usage: usages.pop().unwrap_or_default(),
        throttle: get_throttle_state(&access.cluster, shard_ids.into_iter()).await,
    })
}

/// Restarts the lease of the fork or branch `id`. Only a change of its length is audited.
pub(crate) async fn renew_lease(
    access: &LogAccess,
    principal: &Principal,
    action: AuditedAction<'_>,
    (id, mode): (u64, ForkMode),
    lease_ms: Option<i64>,
) -> Result<()> {
    let mut command = CatalogCommand::RenewForks { fork_ids: vec![id], lease_ms };
    if let Some(lease_ms) = lease_ms {
        check_lease(&access.cluster.config, principal, mode, lease_ms)?;
        command = access.guards.audit_command(
            principal,
            action.with_detail(format!("lease_ms={lease_ms}")),
            command,
        );
    }
    commit_command(&access.cluster, TrafficClass::Fork, command).await?.result?;
    Ok(())
}
