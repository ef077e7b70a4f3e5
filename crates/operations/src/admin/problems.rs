//! Explains what is unhealthy in a cluster: the effect, its cause and the next step.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::time::Duration;

use forklog_access::{Permission, Principal};
use forklog_admission::explain_disk_use;
use forklog_api::{ClusterStatus, ForkUsage, Health, ShardStatus};
use forklog_cluster::protocol::{IsSplitFrozen, ListDivergedGroups};
use forklog_cluster::{Cluster, ClusterView, NodeReport, RequestError, TrafficClass};
use forklog_core::catalog::ClusterMap;
use forklog_core::membership::{Group, SlowResource};
use forklog_core::{Feature, NodeId, ShardId};
use tokio::time::timeout;

pub(super) const QUERY_TIMEOUT: Duration = Duration::from_millis(500);

const MAX_LISTED_ITEMS: usize = 8;

pub(super) type Problem = (Health, String);

/// Returns `singular 1`, or `singulars 1, 2 and 3 more`.
pub(super) fn format_items(
    singular: &str,
    items: impl IntoIterator<Item = impl Display>,
) -> String {
    let items: Vec<_> = items.into_iter().map(|item| item.to_string()).collect();
    let (listed, omitted) = items.split_at(items.len().min(MAX_LISTED_ITEMS));
    let suffix =
        if omitted.is_empty() { String::new() } else { format!(" and {} more", omitted.len()) };
    format!("{singular}{} {}{suffix}", if items.len() == 1 { "" } else { "s" }, listed.join(", "))
}

/// Names only the topics that `principal` may see.
pub(super) fn describe_affected_topics(
    map: &ClusterMap,
    principal: &Principal,
    shards: &[&ShardStatus],
) -> String {
    let shard_ids = BTreeSet::from_iter(shards.iter().map(|shard| shard.shard_id));
    let topics = map.iter_topics().filter(|topic| {
        map.shard_table.list_shard_ids(&topic.placement).iter().any(|id| shard_ids.contains(id))
            && principal.authorize_topic(Permission::Inspect, &topic.name).is_ok()
    });
    let names: Vec<_> = topics.map(|topic| &topic.name).collect();
    if names.is_empty() { "no visible topic".into() } else { format_items("topic", names) }
}

fn explain_leaderless_shards(
    status: &ClusterStatus,
    view: &ClusterView,
    map: &ClusterMap,
    principal: &Principal,
    stalled_groups: &BTreeSet<Group>,
) -> Vec<Problem> {
    let is_down = |node_id: &NodeId| !view.live_nodes.contains_key(node_id);
    let active_shards = status.shards.iter().filter(|shard| map.is_shard_in_use(shard.shard_id));
    let leaderless = active_shards.filter(|shard| {
        shard.leader.is_none() && !stalled_groups.contains(&Group::Shard(shard.shard_id))
    });
    let (without_quorum, with_quorum): (Vec<_>, Vec<_>) = leaderless.partition(|shard| {
        2 * shard.replicas.iter().filter(|node_id| is_down(node_id)).count() >= shard.replicas.len()
    });
    let explain = |shards: Vec<&ShardStatus>, has_quorum: bool| {
        let replicas =
            BTreeSet::from_iter(shards.iter().flat_map(|shard| &shard.replicas).copied());
        let down_nodes = format_items("node", replicas.iter().copied().filter(is_down));
        let is_recovering = |node_id: &NodeId| {
            view.live_nodes.get(node_id).is_some_and(|report| report.recovering_replica_count > 0)
        };
        let links = view.list_saturated_links().into_iter();
        let ends = links.flat_map(|(sender, receiver)| [sender, receiver]);
        let saturated_ids = BTreeSet::from_iter(ends.filter(|id| replicas.contains(id)));
        let cause = if !has_quorum {
            format!(
                "a majority of the replicas is down; start {down_nodes}, or see `forklog cluster recover`"
            )
        } else if replicas.iter().any(is_down) && replicas.iter().any(is_recovering) {
            format!(
                "a replica with an empty or old disk needs a response from all others; start {down_nodes}"
            )
        } else if !saturated_ids.is_empty() {
            format!(
                "an election is due, or its winner's first commit waits for the saturated links of {}",
                format_items("node", saturated_ids)
            )
        } else {
            "an election is due; if this lasts, check the network between the replicas".into()
        };
        let shard_ids = format_items("shard", shards.iter().map(|shard| shard.shard_id));
        let topics = describe_affected_topics(map, principal, &shards);
        (Health::Unavailable, format!("no leader for {shard_ids}, which affects {topics}: {cause}"))
    };
    let groups = [(without_quorum, false), (with_quorum, true)].into_iter();
    let groups = groups.filter(|(shards, _)| !shards.is_empty());
    groups.map(|(shards, has_quorum)| explain(shards, has_quorum)).collect()
}

/// Why a replica is not in sync.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum LagCause {
    Absence,
    Network,
    Disk,
}

fn explain_missing_quorums(
    status: &ClusterStatus,
    view: &ClusterView,
    map: &ClusterMap,
    principal: &Principal,
) -> Option<Problem> {
    let lacks_quorum =
        |shard: &&ShardStatus| view.get_shard(shard.shard_id).lacks_quorum(shard.replicas.len());
    let active_shards = status.shards.iter().filter(|shard| map.is_shard_in_use(shard.shard_id));
    let shards = Vec::from_iter(active_shards.filter(lacks_quorum));
    let links = view.list_saturated_links();
    let list_causes = |shard: &&ShardStatus| {
        let find_cause = |node_id| {
            let Some(report) = view.live_nodes.get(&node_id) else {
                return (LagCause::Absence, node_id);
            };
            // A link shares the capacity of its sender and its receiver with their other links.
            let is_writable = !report.write_blocked_shards.contains(&shard.shard_id);
            let match_counts = links.iter().map(|&(sender, receiver)| {
                (u8::from(Some(sender) == shard.leader) + u8::from(receiver == node_id), sender)
            });
            match match_counts.max() {
                Some((2, sender)) => (LagCause::Network, sender),
                Some((1, sender)) if is_writable => (LagCause::Network, sender),
                _ => (LagCause::Disk, node_id),
            }
        };
        Vec::from_iter(shard.iter_lagging_replicas().map(find_cause))
    };
    let causes = BTreeSet::from_iter(shards.iter().flat_map(list_causes));
    let describe_cause = |(cause, prefix, advice)| {
        let node_ids = Vec::from_iter(causes.iter().filter(|c| c.0 == cause).map(|c| c.1));
        (!node_ids.is_empty())
            .then(|| format!("{prefix}{}{advice}", format_items("node", node_ids)))
    };
    let kinds = [
        (LagCause::Absence, "the start of ", ""),
        (LagCause::Network, "the saturated links from ", ""),
        (LagCause::Disk, "", "; check the disks"),
    ];
    let cause = Vec::from_iter(kinds.into_iter().filter_map(describe_cause)).join(", or for ");
    (!shards.is_empty()).then(|| {
        let message = format!(
            "no majority of the replicas of {} is in sync, which affects {}: appends wait for {cause}",
            format_items("shard", shards.iter().map(|shard| shard.shard_id)),
            describe_affected_topics(map, principal, &shards),
        );
        (Health::Unavailable, message)
    })
}

/// Returns `the controller`, `shards 1, 2`, or both.
pub(super) fn format_groups(groups: impl IntoIterator<Item = Group>) -> String {
    let (shard_ids, controllers): (Vec<_>, Vec<_>) =
        groups.into_iter().map(Group::get_shard_id).partition(Option::is_some);
    let controller = controllers.first().map(|_| Group::Controller.to_string());
    let shards = (!shard_ids.is_empty()).then(|| format_items("shard", shard_ids.iter().flatten()));
    Vec::from_iter(controller.into_iter().chain(shards)).join(" and ")
}

fn explain_incomplete_groups(map: &ClusterMap) -> Option<Problem> {
    let groups = Vec::from_iter(map.topology.iter_incomplete_groups().map(|(group, _)| group));
    (!groups.is_empty()).then(|| {
        let message = format!(
            "fewer than {} replicas exist of {}; stop no node and replace no disk until the copies \
             are complete",
            map.topology.get_required_replica_count(),
            format_groups(groups)
        );
        (Health::Degraded, message)
    })
}

fn explain_absence(view: &ClusterView, node_id: NodeId, replica_count: u32) -> Problem {
    let cause = view.absent_nodes.get(&node_id).map_or_else(
        || "it has not reported since the reporting node started".into(),
        |absence| {
            let age_s = absence.last_report_time.elapsed().as_secs();
            let state = if absence.is_disconnected {
                "its connection has closed, so its process has probably ended"
            } else {
                "its connection is silent, so it is paused, cut off or without power"
            };
            format!("its last report was {age_s} s ago, and {state}")
        },
    );
    let message = format!("node {node_id} is down, with {replica_count} replicas: {cause}");
    (Health::Degraded, message)
}

fn explain_slow_node(node_id: NodeId, resource: SlowResource, leader_count: u32) -> Problem {
    let cause = match resource {
        SlowResource::Network => "network round trips take longer",
        SlowResource::Disk => "disk takes longer to sync",
        SlowResource::Cpu => "CPU keeps requests waiting longer",
    };
    let message = format!(
        "node {node_id} is slow: its {cause} than the other nodes', and it leads {leader_count} \
         shards; check its machine"
    );
    (Health::Degraded, message)
}

/// `lagging_count` of its replicas are not in sync with their leaders.
fn explain_live_node(
    view: &ClusterView,
    node_id: NodeId,
    report: &NodeReport,
    lagging_count: usize,
    shards: &[ShardStatus],
    largest_forks: &[ForkUsage],
) -> Vec<Problem> {
    let (mut problems, disk_use) = (Vec::new(), explain_disk_use(&report.disk, largest_forks));
    if report.disk.is_full {
        let is_other_full = |id: &NodeId| {
            *id != node_id && view.live_nodes.get(id).is_some_and(|report| report.disk.is_full)
        };
        let is_refusing = shards.iter().any(|shard| {
            shard.leader == Some(node_id)
                || (shard.replicas.contains(&node_id) && shard.replicas.iter().any(is_other_full))
        });
        let (health, effect) = match is_refusing {
            true => (Health::Unavailable, "appends are refused"),
            false => (Health::Degraded, "its replicas can fall behind"),
        };
        let message = format!("the disk of node {node_id} is full: {effect}; {disk_use}");
        problems.push((health, message));
    }
    let mut add_problem = |message| problems.push((Health::Degraded, message));
    if report.disk.is_over_fork_budget && !report.disk.is_full {
        add_problem(format!(
            "the pin budget of node {node_id} is exhausted: forks are refused, and production will \
             be if that disk fills; {disk_use}"
        ));
    }
    if let Some(relay) = view.relays.get(&node_id) {
        add_problem(format!(
            "the reporting node reaches node {node_id} only through node {relay}: replicas across \
             that link fall behind; check the network and the firewalls between them"
        ));
    }
    let is_live = |peer: &&NodeId| view.live_nodes.contains_key(peer);
    let saturated_peers = Vec::from_iter(report.saturated_peers.iter().filter(is_live));
    if !saturated_peers.is_empty() {
        add_problem(format!(
            "the network from node {node_id} to {} is saturated: appends wait, or replicas fall \
             behind; check that network, or reduce the load",
            format_items("node", saturated_peers)
        ));
    }
    if !report.write_blocked_shards.is_empty() && !report.disk.is_full {
        add_problem(format!(
            "node {node_id} cannot write {}: its writes fail or hang; check its disk",
            format_items("shard", &report.write_blocked_shards)
        ));
    }
    if report.is_memory_exhausted {
        add_problem(format!(
            "the memory of node {node_id} is exhausted: forks are refused; drop forks, or raise \
             memory_limit_mb"
        ));
    }
    if report.recovering_replica_count > 0 {
        add_problem(format!(
            "node {node_id} has {} replicas that are catching up, and do not vote until then",
            report.recovering_replica_count
        ));
    } else if lagging_count > 0 {
        add_problem(format!(
            "node {node_id} has {lagging_count} replicas that are not in sync: it has just started, \
             or its disk or its network is slow"
        ));
    }
    if report.damaged_segment_count > 0 {
        add_problem(format!(
            "node {node_id} has {} damaged segments that no reachable peer has replaced; check its disk",
            report.damaged_segment_count
        ));
    }
    let error_ms = view.get_clock_error_ms(node_id);
    if error_ms.abs() > Cluster::MAX_CLOCK_ERROR_MS {
        add_problem(format!(
            "the clock of node {node_id} is {} s {} the cluster's; check its time synchronization",
            error_ms.abs() / 1000,
            if error_ms > 0 { "ahead of" } else { "behind" }
        ));
    }
    problems
}

/// Asks the controller's voters, and the nodes with a replica that is not in sync.
pub(crate) async fn find_divergences(cluster: &Cluster, status: &ClusterStatus) -> Vec<Problem> {
    let shards = status.shards.iter().filter(|shard| shard.is_under_replicated());
    let mut node_ids = BTreeSet::from_iter(shards.flat_map(ShardStatus::iter_lagging_replicas));
    node_ids.extend(&status.controller_replicas);
    let explain = async |node_id| {
        let groups =
            query_diverged_groups(cluster, node_id).await.filter(|groups| !groups.is_empty())?;
        let message = format!(
            "node {node_id} has diverged from the leaders of the {}: it holds acknowledged entries \
             that they lack, because another node's disk was rolled back; copy its data_dir, and \
             then erase it",
            format_items("group", groups)
        );
        Some((Health::Degraded, message))
    };
    futures::future::join_all(node_ids.into_iter().map(explain))
        .await
        .into_iter()
        .flatten()
        .collect()
}

/// Asks the parent of each pending split whose child has no leader.
pub(crate) async fn find_frozen_splits(
    cluster: &Cluster,
    status: &ClusterStatus,
    principal: &Principal,
) -> Vec<Problem> {
    let map = cluster.map.load_full();
    let find_shard = |id| status.shards.iter().find(|shard| shard.shard_id == id);
    let explain = async |(shard_id, child_id): (ShardId, ShardId)| {
        let child = find_shard(child_id).filter(|child| child.leader.is_none())?;
        let request = IsSplitFrozen { shard_id, child_id };
        let call = cluster.call_shard_leader(TrafficClass::Production, shard_id, request);
        timeout(QUERY_TIMEOUT, call).await.ok()?.ok().filter(|is_frozen| *is_frozen)?;
        let message = format!(
            "the partitions and groups that shard {shard_id} passes to shard {child_id} are \
             unavailable until that has a leader, which affects {}; it needs a majority of the {}, \
             or `forklog cluster recover` if they are lost permanently",
            describe_affected_topics(&map, principal, &[find_shard(shard_id)?]),
            format_items("node", &child.replicas)
        );
        Some((Health::Unavailable, message))
    };
    let splits = map.topology.pending_splits.iter().map(|(id, split)| (*id, split.child_id));
    let splits = Vec::from_iter(splits.filter(|_| map.supports(Feature::ReopenedSplits)));
    futures::future::join_all(splits.into_iter().map(explain)).await.into_iter().flatten().collect()
}

pub(crate) fn find_problems(
    status: &ClusterStatus,
    view: &ClusterView,
    map: &ClusterMap,
    principal: &Principal,
    controller_error: Option<&RequestError>,
    stalled_groups: &BTreeSet<Group>,
    largest_forks: &[ForkUsage],
) -> Vec<Problem> {
    let mut problems = Vec::new();
    if status.shards.is_empty() {
        let message = "the node is in no cluster: it waits for a peer that is; a new cluster needs \
                       all initial nodes and `forklog cluster init`";
        problems.push((Health::Unavailable, message.into()));
    } else if 2 * view.live_nodes.len() <= status.nodes.len() {
        let message = format!(
            "node {} has reports from no majority of the nodes; it may be the one that is cut off, so ask \
             another",
            status.reporting_node
        );
        problems.push((Health::Unavailable, message));
    }
    problems.extend(explain_leaderless_shards(status, view, map, principal, stalled_groups));
    problems.extend(explain_missing_quorums(status, view, map, principal));
    problems.extend(explain_incomplete_groups(map));
    let new_shards = status.shards.iter().filter(|shard| !map.is_shard_in_use(shard.shard_id));
    let unformed_ids =
        Vec::from_iter(new_shards.filter(|s| s.leader.is_none()).map(|s| s.shard_id));
    if !unformed_ids.is_empty() {
        let message = format!(
            "the new {} cannot take partitions without a leader, which first needs all replicas and later a majority; if one is lost permanently, see `forklog cluster recover`",
            format_items("shard", unformed_ids)
        );
        problems.push((Health::Degraded, message));
    }
    problems.extend(controller_error.map(|error| {
        let effect = "forks, topic changes, retention and repair wait for it";
        (Health::Degraded, format!("the controller is unavailable: {}; {effect}", error.message))
    }));
    let waiting_splits = map.topology.pending_splits.keys().filter(|_| controller_error.is_some());
    problems.extend(waiting_splits.map(|parent_id| {
        let message = format!(
            "the split of shard {parent_id} waits for the controller, and its records can take \
             twice their space until then"
        );
        (Health::Degraded, message)
    }));
    let under_replicated = status.shards.iter().filter(|shard| shard.is_under_replicated());
    let mut lagging_counts = BTreeMap::<NodeId, usize>::new();
    for node_id in under_replicated.clone().flat_map(ShardStatus::iter_lagging_replicas) {
        *lagging_counts.entry(node_id).or_default() += 1;
    }
    if !lagging_counts.is_empty() {
        let message = format!(
            "a replica of {} is not in sync, on {}; stop no other node",
            format_items("shard", under_replicated.map(|shard| shard.shard_id)),
            format_items("node", lagging_counts.keys())
        );
        problems.push((Health::Degraded, message));
    }
    for member in &status.nodes {
        let lagging_count = lagging_counts.get(&member.node_id).copied().unwrap_or(0);
        match view.live_nodes.get(&member.node_id) {
            Some(report) => problems.extend(explain_live_node(
                view,
                member.node_id,
                report,
                lagging_count,
                &status.shards,
                largest_forks,
            )),
            None => problems.push(explain_absence(view, member.node_id, member.replica_count)),
        }
        let slow_resource = map.slow_nodes.get(&member.node_id).filter(|_| member.is_alive);
        let explain = |&resource| explain_slow_node(member.node_id, resource, member.leader_count);
        problems.extend(slow_resource.map(explain));
    }
    problems
}

/// Returns `None` if the node is down or slow.
async fn query_diverged_groups(cluster: &Cluster, node_id: NodeId) -> Option<Vec<Group>> {
    cluster.gossip.get_view().live_nodes.get(&node_id)?;
    let call = cluster.call(node_id, TrafficClass::Production, ListDivergedGroups);
    timeout(QUERY_TIMEOUT, call).await.ok()?.ok()
}
