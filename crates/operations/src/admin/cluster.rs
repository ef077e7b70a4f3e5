//! The status of the cluster, as this node sees it.

use forklog_access::{LogAccess, Principal};
use forklog_admission::MAX_NAMED_FORK_COUNT;
use forklog_api::{ClusterStatus, ForkUsage, Health};
use forklog_cluster::protocol::CountForks;
use forklog_cluster::{Cluster, NodeReport, RequestError, TrafficClass, describe_cluster};
use tokio::time::timeout;

use super::client_problems::find_client_problems;
use super::group_problems::find_group_problems;
use super::object_store::describe_object_store;
use super::problems::{QUERY_TIMEOUT, find_divergences, find_frozen_splits, find_problems};
use super::replay_nodes::{add_replay_reports, find_replay_problems};
use crate::forks::measure_forks;
use crate::links::summarize_links;

/// Lists those that `principal` can see, if forks hold space on a disk that is short of it.
async fn list_largest_forks(cluster: &Cluster, principal: &Principal) -> Vec<ForkUsage> {
    let is_short = |NodeReport { disk, .. }: &NodeReport| {
        disk.fork_held_bytes > 0 && (disk.is_full || disk.is_over_fork_budget)
    };
    if !cluster.gossip.get_view().live_nodes.values().any(|report| is_short(report)) {
        return Vec::new();
    }
    match timeout(QUERY_TIMEOUT, measure_forks(cluster, principal, None, MAX_NAMED_FORK_COUNT))
        .await
    {
        Ok(Ok(usages)) => usages,
        _ if principal.require_admin().is_ok() => cluster.gossip.largest_forks.load().to_vec(),
        _ => Vec::new(),
    }
}

pub(crate) async fn get_cluster_status(access: &LogAccess, principal: &Principal) -> ClusterStatus {
    let cluster = &access.cluster;
    let view = cluster.gossip.get_view().clone();
    let mut status = describe_cluster(cluster, &view);
    for node in &mut status.nodes {
        node.waiting_replay_count = access.admission.backlogs.get_node_count(node.node_id);
    }
    let fork_count = match view.controller_leader {
        Some(_) => cluster.call_controller(TrafficClass::Production, CountForks).await,
        None => Err(RequestError::not_leader("it has no leader")),
    };
    let (mut problems, (stalled_groups, group_problems), client_problems, largest_forks) = futures::join!(
        find_divergences(cluster, &status),
        find_group_problems(cluster, &status, principal),
        find_client_problems(access, &status, principal),
        list_largest_forks(cluster, principal)
    );
    problems.extend(group_problems);
    problems.extend(find_frozen_splits(cluster, &status, principal).await);
    problems.extend(find_problems(
        &status,
        &view,
        &cluster.map.load_full(),
        principal,
        fork_count.as_ref().err(),
        &stalled_groups,
        &largest_forks,
    ));
    if fork_count.is_ok() {
        add_replay_reports(cluster, &mut status.replay_nodes).await;
    }
    problems.extend(find_replay_problems(&status.replay_nodes));
    let is_admin = principal.require_admin().is_ok();
    let store = describe_object_store(cluster, &view, is_admin).await;
    if let Some((store, store_problems, is_moving)) = store {
        let mut others = problems.iter().chain(&client_problems);
        status.awaits_restarts = is_moving && others.all(|(health, _)| *health == Health::Healthy);
        status.object_store = Some(store);
        problems.extend(store_problems);
    }
    if is_admin {
        let (links, link_problems) = summarize_links(cluster, QUERY_TIMEOUT).await;
        status.links = links;
        problems.extend(link_problems.into_iter().map(|message| (Health::Healthy, message)));
    }
    problems.extend(client_problems);
    problems.sort_by_key(|(health, _)| std::cmp::Reverse(*health));
    status.fork_count = fork_count.ok();
    status.health = problems.first().map(|(health, _)| *health).unwrap_or_default();
    status.problems = problems.into_iter().map(|(_, message)| message).collect();
    status
}
