//! Whether a node can serve its share of production.

use forklog_core::membership::Assignment;

use crate::formation::explain_missing_map;
use crate::membership::Membership;

/// The controller's leader is not required, since production does not need it.
pub fn check_readiness(membership: &Membership) -> Result<(), String> {
    let (map, view, status) = (
        membership.cluster.map.load(),
        membership.cluster.gossip.get_view(),
        membership.shards.host.get_status(),
    );
    if map.topology.shards.is_empty() {
        return Err(explain_missing_map(membership).into());
    }
    if map.topology.is_removed(membership.cluster.config.node_id) {
        return Err("the node was removed from the cluster".into());
    }
    // A replica that is moving in or out takes nothing away from the node.
    let is_lasting_voter = |assignment: &Assignment| {
        [&assignment.configuration.voters, &assignment.target.voters]
            .iter()
            .all(|voters| voters.contains(&membership.cluster.config.node_id))
    };
    for shard_id in 0..map.topology.active_shard_count {
        let (shard, assignment) =
            (view.get_shard(shard_id), &map.topology.shards[shard_id as usize]);
        if shard.leader.is_none() {
            return Err(format!("shard {shard_id} has no known leader"));
        }
        let is_caught_up = || {
            status.get(&shard_id).is_some_and(|s| !s.is_recovering)
                && shard.in_sync_replicas.contains(&membership.cluster.config.node_id)
        };
        if is_lasting_voter(assignment) && !is_caught_up() {
            return Err(format!("the replica of shard {shard_id} is catching up"));
        }
    }
    if membership.shards.count_damaged_segments() > 0 {
        return Err("segments wait for repair".into());
    }
    let controller = membership.controller.get_status();
    if is_lasting_voter(&map.topology.controller) && controller.values().all(|s| s.is_recovering) {
        return Err("the replica of the controller is catching up".into());
    }
    Ok(())
}
