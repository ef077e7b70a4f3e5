//! The problems of Raft groups that no node's periodic report shows.

use std::collections::BTreeSet;

use forklog_access::Principal;
use forklog_api::{ClusterStatus, Health};
use forklog_cluster::{Cluster, query_replica_health};
use forklog_core::NodeId;
use forklog_core::membership::Group;
use futures::future::join_all;
use tokio::time::timeout;

use super::problems::{
    Problem, QUERY_TIMEOUT, describe_affected_topics, format_groups, format_items,
};

/// Returns the groups that wait for the operator, and the problems. It asks the controller's leader,
/// and the voters of each group that has no leader.
pub(super) async fn find_group_problems(
    cluster: &Cluster,
    status: &ClusterStatus,
    principal: &Principal,
) -> (BTreeSet<Group>, Vec<Problem>) {
    let leaderless = status.shards.iter().filter(|shard| shard.leader.is_none());
    let mut node_ids = BTreeSet::from_iter(leaderless.flat_map(|shard| &shard.replicas));
    match &status.controller_leader {
        Some(leader_id) => node_ids.extend([leader_id]),
        None => node_ids.extend(&status.controller_replicas),
    }
    let query = async |&node_id: &NodeId| {
        let health = timeout(QUERY_TIMEOUT, query_replica_health(cluster, node_id)).await;
        Some((node_id, health.ok()?.ok()??))
    };
    let answers = join_all(Vec::from_iter(node_ids.into_iter().map(query))).await;
    let (answers, map) = (Vec::from_iter(answers.into_iter().flatten()), cluster.map.load_full());

    let mut stalled_groups = BTreeSet::new();
    for (group, assignment) in map.topology.iter_groups() {
        let can_vote = |voter| {
            answers
                .iter()
                .all(|(id, health)| *id != voter || !health.stalled_groups.contains(&group))
        };
        if map.version > 0 && !assignment.configuration.has_quorum(can_vote) {
            stalled_groups.insert(group);
        }
    }
    let mut problems = Vec::new();
    if !stalled_groups.is_empty() {
        let shards = status.shards.iter();
        let shards =
            Vec::from_iter(shards.filter(|s| stalled_groups.contains(&Group::Shard(s.shard_id))));
        let message = format!(
            "a majority of the replicas of {} has lost data or is on copied disks, which affects \
             {}: start the nodes on their earlier disks if those exist, and then see `forklog cluster \
             confirm-disks` for current copies, or `forklog cluster recover`",
            format_groups(stalled_groups.iter().copied()),
            describe_affected_topics(&map, principal, &shards)
        );
        problems.push((
            if shards.is_empty() { Health::Degraded } else { Health::Unavailable },
            message,
        ));
    }
    // A node that is down, and a voter that the leader has replaced, are no problem of the controller.
    let in_sync_ids = answers.iter().find_map(|(_, health)| health.in_sync_controllers.as_ref());
    if let Some(in_sync_ids) =
        in_sync_ids.filter(|ids| ids.len() < status.controller_replicas.len())
    {
        let live_nodes = status.nodes.iter().filter(|node| node.is_alive).map(|node| node.node_id);
        let is_lagging =
            |id: &NodeId| status.controller_replicas.contains(id) && !in_sync_ids.contains(id);
        let lagging_ids = Vec::from_iter(live_nodes.filter(is_lagging));
        if !lagging_ids.is_empty() {
            let message = format!(
                "a replica of the controller is not in sync, on {}; stop no other node",
                format_items("node", lagging_ids)
            );
            problems.push((Health::Degraded, message));
        }
    }
    (stalled_groups, problems)
}
