//! Whether a node can serve its share of production.

use crate::node::Node;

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
