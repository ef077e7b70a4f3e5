//! Refuses work for which the reports of the nodes show no disk space or memory.

use forklog_api::ForkUsage;
use forklog_cluster::{Cluster, ClusterView, DiskReport, RequestError, Result, TrafficClass};
use forklog_core::{NodeId, ShardId};
use forklog_kafka::protocol::ResponseError;

/// A message names at most this many forks.
pub const MAX_NAMED_FORK_COUNT: u32 = 5;

/// In each refusal for disk space that forks hold. The refusing node may not know the principal, so
/// the node that answers it adds the names with [`name_largest_forks`].
pub const FORK_USAGE_HINT: &str = " (see `forklog fork usage`)";

/// Returns a remark in parentheses, or nothing.
fn describe_largest_forks(usages: &[ForkUsage]) -> String {
    match Vec::from_iter(usages.iter().map(|usage| usage.name.as_str())).join(", ") {
        names if names.is_empty() => names,
        names => format!(" (largest first: {names})"),
    }
}

/// Adds the names of `usages` to `error` if it has [`FORK_USAGE_HINT`].
pub fn name_largest_forks(mut error: RequestError, usages: &[ForkUsage]) -> RequestError {
    if let Some(index) = error.message.find(FORK_USAGE_HINT) {
        error.message.insert_str(index, &describe_largest_forks(usages));
    }
    error
}

/// Says whether forks take space on `disk`, and what frees some.
pub fn explain_disk_use(disk: &DiskReport, largest_forks: &[ForkUsage]) -> String {
    if disk.fork_held_bytes <= disk.limit_bytes / 100 {
        return "forks hold at most 1% of it; shorten retention or add space".into();
    }
    format!(
        "forks hold {} of its {} MiB{}; drop forks{FORK_USAGE_HINT}, shorten retention \
         or add space",
        disk.fork_held_bytes.div_ceil(1 << 20),
        disk.limit_bytes.div_ceil(1 << 20),
        describe_largest_forks(largest_forks)
    )
}

pub fn create_pin_budget_error(error: ResponseError, node_id: NodeId) -> RequestError {
    let message = format!(
        "the pin budget of node {node_id} is exhausted: its remaining disk space is reserved for production. \
         Drop forks{FORK_USAGE_HINT}, shorten retention, or add disk space"
    );
    RequestError::new(error, message)
}

/// Fails with `code` if one of `node_ids` has no memory for more fork metadata.
pub fn check_fork_memory(
    view: &ClusterView,
    node_ids: impl IntoIterator<Item = NodeId>,
    code: ResponseError,
) -> Result<()> {
    let is_exhausted = |node_id: &NodeId| {
        view.live_nodes.get(node_id).is_some_and(|report| report.is_memory_exhausted)
    };
    node_ids.into_iter().find(is_exhausted).map_or(Ok(()), |node_id| {
        let message = format!(
            "the memory of node {node_id} is exhausted: the rest of its memory_limit_mb is reserved for production. \
             Drop forks, close connections, or raise memory_limit_mb"
        );
        Err(RequestError::new(code, message))
    })
}

pub fn check_replica_capacity(
    cluster: &Cluster,
    class: TrafficClass,
    shard_id: ShardId,
) -> Result<()> {
    let (map, view) = (cluster.map.load(), cluster.gossip.get_view());
    let replicas = map.topology.get_replicas(shard_id);
    if class == TrafficClass::Fork
        && let Some(node_id) = view.find_node_over_fork_budget(replicas.iter().copied())
    {
        return Err(create_pin_budget_error(ResponseError::KafkaStorageError, node_id));
    }
    if class == TrafficClass::Fork {
        check_fork_memory(&view, replicas.iter().copied(), ResponseError::KafkaStorageError)?;
    }
    let full_replicas = || {
        replicas
            .iter()
            .filter(|id| view.live_nodes.get(id).is_some_and(|report| report.disk.is_full))
    };
    // One full follower falls behind instead, unless the leader will soon stop the shard anyway.
    let own_report = view.live_nodes.get(&cluster.config.node_id);
    let tolerated_count = usize::from(own_report.is_none_or(|report| !report.disk.is_low));
    match full_replicas()
        .find(|&&node_id| node_id == cluster.config.node_id)
        .or(full_replicas().nth(tolerated_count))
    {
        Some(node_id) => {
            let cause = explain_disk_use(&view.live_nodes[node_id].disk, &[]);
            let message = format!("the disk of node {node_id} is full: {cause}");
            Err(RequestError::new(ResponseError::KafkaStorageError, message))
        }
        None => Ok(()),
    }
}
