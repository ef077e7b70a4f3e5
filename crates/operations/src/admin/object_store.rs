//! The status of the object store, from all storage nodes, and the claim of its prefix.

use std::collections::BTreeMap;

use forklog_access::{AuditedAction, LogAccess, Principal};
use forklog_api::{Health, NodeConfig, ObjectStoreStatus};
use forklog_cluster::protocol::{
    ClaimPrefix, GetObjectStatus, ListObjectProblems, MoveStep, MoveStore, ObjectStatus,
};
use forklog_cluster::{Cluster, ClusterView, RequestError, Result, TrafficClass, commit_change};
use forklog_core::catalog::CatalogCommand;
use forklog_core::{Feature, NodeId};
use futures::future::join_all;
use tokio::time::timeout;

use super::problems::{Problem, QUERY_TIMEOUT, format_items};

/// Three times the longest wait of a chunk for others to fill its object.
const MAX_UPLOAD_LAG_MS: u64 = 90_000;
/// Deletions are late after this fraction of the grace period and [`MAX_UPLOAD_LAG_MS`] more.
const DELETION_LAG_DIVISOR: u64 = 8;

/// Returns each effect with its cause.
fn explain_node(cluster: &Cluster, status: &ObjectStatus) -> Vec<(&'static str, String)> {
    let ObjectStatus { obstacle, last_error, progress, .. } = status;
    let max_deletion_lag_ms =
        cluster.config.object_deletion_delay_ms / DELETION_LAG_DIVISOR + MAX_UPLOAD_LAG_MS;
    let get_cause = || obstacle.as_ref().or(last_error.as_ref()).cloned().unwrap_or_default();
    let effects = [
        ("nothing is uploaded to the object store, evicted or deleted", obstacle.clone()),
        (
            "uploads to the object store lag",
            (progress.upload_lag_ms > MAX_UPLOAD_LAG_MS).then(get_cause),
        ),
        (
            "deletions from the object store lag",
            (progress.deletion_lag_ms > max_deletion_lag_ms).then(get_cause),
        ),
    ];
    effects.into_iter().filter_map(|(effect, cause)| Some((effect, cause?))).collect()
}

/// With `includes_cause`, it names one of the failed reads.
fn explain_read_errors(
    statuses: &[(NodeId, ObjectStatus)],
    includes_cause: bool,
) -> Option<Problem> {
    let (node_ids, errors): (Vec<NodeId>, Vec<_>) =
        statuses.iter().filter_map(|(id, status)| Some((*id, status.read_error.as_ref()?))).unzip();
    let error = errors.first()?;
    let cause = if includes_cause { format!(", such as at {error}") } else { String::new() };
    let nodes = format_items("node", node_ids);
    let message = format!("production's reads from the object store fail on {nodes}{cause}");
    Some((Health::Unavailable, message))
}

/// Returns `None` without an object store. A store's errors name its bucket and its access key, so
/// they are left out unless `includes_causes`. The flag tells that a move only waits for restarts.
pub(crate) async fn describe_object_store(
    cluster: &Cluster,
    view: &ClusterView,
    includes_causes: bool,
) -> Option<(ObjectStoreStatus, Vec<Problem>, bool)> {
    if cluster.config.object_store_url.is_none() && cluster.map.load().object_store.is_none() {
        return None;
    }
    // A sweep that ends between the two calls is then reported as pending, and not as without a loss.
    let query_node = async |node_id: NodeId| {
        let problems = cluster.call(node_id, TrafficClass::Production, ListObjectProblems).await;
        let status = cluster.call(node_id, TrafficClass::Production, GetObjectStatus).await;
        Some(((node_id, status.ok()?), problems.ok()?))
    };
    let queries = view.live_nodes.keys().map(|&id| timeout(QUERY_TIMEOUT, query_node(id)));
    let (statuses, problem_lists): (Vec<_>, Vec<_>) =
        join_all(queries).await.into_iter().flatten().flatten().unzip();
    // A move delays only the nodes for which it is an obstacle.
    let steps = Vec::from_iter(statuses.iter().map(|(_, status)| {
        let is_explained = status.obstacle.is_some() || explain_node(cluster, status).is_empty();
        status.move_step.filter(|_| is_explained)
    }));
    let read_problem = explain_read_errors(&statuses, includes_causes);
    let is_moving = steps.contains(&Some(MoveStep::AwaitsRestart))
        && !steps.contains(&None)
        && read_problem.is_none();
    let (mut total, mut affected) = (ObjectStoreStatus::default(), BTreeMap::new());
    for (node_id, status) in statuses {
        total.upload_lag_ms = total.upload_lag_ms.max(status.progress.upload_lag_ms);
        total.pending_bytes += status.progress.led_pending_bytes;
        total.stored_bytes += status.progress.uploaded_bytes;
        total.missing_object_count += status.progress.missing_object_count;
        for (effect, cause) in explain_node(cluster, &status) {
            // The errors of one outage differ only in their details.
            let key = (effect, String::from_iter(cause.chars().take(32)));
            affected.entry(key).or_insert((cause, Vec::new())).1.push(node_id);
        }
    }
    let mut messages =
        Vec::from_iter(affected.into_iter().map(|((effect, _), (cause, node_ids))| {
            let cause = if includes_causes && !cause.is_empty() {
                format!(": {cause}")
            } else {
                String::new()
            };
            let (nodes, lag_s) = (format_items("node", node_ids), total.upload_lag_ms / 1000);
            format!("{effect} on {nodes}, and the upload lag is {lag_s} s{cause}")
        }));
    messages.extend((total.missing_object_count > 0).then(|| {
        format!(
            "the object store lacks {} objects, whose records cannot be read; the logs of the shards' \
             leaders name them; restore them in the bucket",
            total.missing_object_count
        )
    }));
    messages.extend(problem_lists.into_iter().flatten());
    let problems = messages.into_iter().map(|message| (Health::Degraded, message));
    let problems = problems.chain(read_problem).collect();
    Some((total, problems, is_moving && total.missing_object_count == 0))
}

fn get_controller_leader(cluster: &Cluster) -> Result<NodeId> {
    let node_id = cluster.gossip.get_view().controller_leader;
    node_id.ok_or_else(|| RequestError::not_leader("the controller has no leader"))
}

pub(crate) async fn claim_objects(access: &LogAccess, principal: &Principal) -> Result<()> {
    let cluster = &access.cluster;
    cluster.call(get_controller_leader(cluster)?, TrafficClass::Production, ClaimPrefix).await?;
    let action = AuditedAction::new("objects.claim", &cluster.config.cluster_id);
    let command = access.guards.audit_command(principal, action, CatalogCommand::NoChange);
    commit_change(cluster, command).await.map(drop)
}

pub(crate) async fn move_store(
    access: &LogAccess,
    principal: &Principal,
    url: String,
) -> Result<()> {
    let cluster = &access.cluster;
    cluster.require_feature(Feature::Restores, "moving the object store")?;
    NodeConfig::check_object_store_url(&url).map_err(RequestError::invalid_request)?;
    let request = MoveStore { destination_url: url.clone() };
    cluster.call(get_controller_leader(cluster)?, TrafficClass::Production, request).await?;
    let action = AuditedAction::new("objects.move", &url);
    let command = access.guards.audit_command(principal, action, CatalogCommand::NoChange);
    commit_change(cluster, command).await.map(drop)
}
