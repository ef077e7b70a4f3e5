//! On the controller's leader: observes the nodes, runs the planner, and commits its plans.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use forklog_cluster::protocol::{
    CheckLocalCopies, GetLoad, LOAD_SAMPLE_INTERVAL, LoadReport, ShardLoad,
};
use forklog_cluster::{Cluster, TrafficClass, change_topology, check_split_size};
use forklog_core::catalog::ClusterMap;
use forklog_core::membership::{
    Health, NodeObservation, NodeState, Observation, Plan, ShardObservation, Topology,
    TopologyCommand, create_plan,
};
use forklog_core::{Growth, NodeId};
use forklog_kafka::protocol::ResponseError;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::pin_budget::PinBudget;
use crate::replica::CatalogReplica;
use crate::slow_nodes::DemotedNodes;
use crate::topic_ages::TopicAges;

const CHECK_INTERVAL: Duration = Duration::from_millis(250);
const LOAD_TIMEOUT: Duration = Duration::from_secs(1);
/// A node whose WAL sync has taken this long counts as down.
const HUNG_SYNC_DURATION: Duration = Duration::from_secs(10);

/// What one leader has seen since its election. So no node is lost before it has been down for a
/// whole timeout during which the controller had a quorum.
#[derive(Default)]
struct Observer {
    /// When each node was last up, or first known.
    up_times: BTreeMap<NodeId, Instant>,
    reports: BTreeMap<NodeId, LoadReport>,
    demoted_nodes: DemotedNodes,
    last_poll_time: Option<Instant>,
    topic_ages: TopicAges,
}

impl Observer {
    async fn poll_nodes(&mut self, replica: &CatalogReplica) {
        let poll_node = async |node_id| {
            let call = replica.cluster.call(node_id, TrafficClass::Production, GetLoad);
            Some((node_id, timeout(LOAD_TIMEOUT, call).await.ok()?.ok()?))
        };
        self.last_poll_time = Some(Instant::now());
        let node_ids: Vec<_> =
            replica.cluster.gossip.get_view().live_nodes.keys().copied().collect();
        self.reports.retain(|node_id, _| node_ids.contains(node_id));
        let reports = futures::future::join_all(node_ids.into_iter().map(poll_node)).await;
        self.reports.extend(reports.into_iter().flatten());
    }

    fn observe(&mut self, replica: &CatalogReplica, topology: &Topology) -> Observation {
        let (view, now) = (replica.cluster.gossip.get_view(), Instant::now());
        let rebuild_timeout = Duration::from_millis(replica.cluster.config.rebuild_timeout_ms);
        let controller_leader = Some(replica.cluster.config.node_id);
        let mut observation = Observation { controller_leader, ..Observation::default() };
        for (node_id, _) in topology.iter_members() {
            let up_time = self.up_times.entry(node_id).or_insert(now);
            let report = self.reports.get(&node_id).filter(|report| {
                // A node that has just started has not measured its disk.
                view.live_nodes.contains_key(&node_id)
                    && report.disk_capacity_bytes > 0
                    && report.sync_latency < HUNG_SYNC_DURATION
            });
            let observed = match report {
                Some(report) => {
                    *up_time = now;
                    let sizes =
                        report.shards.iter().map(|(&id, load)| ((id, node_id), load.disk_bytes));
                    observation.replica_bytes.extend(sizes);
                    NodeObservation {
                        health: Health::Up,
                        is_slow: replica.cluster.config.balancing_enabled
                            && self
                                .demoted_nodes
                                .as_ref()
                                .is_some_and(|ids| ids.contains(&node_id)),
                        disk_used_bytes: report.disk_used_bytes,
                        disk_capacity_bytes: report.disk_capacity_bytes,
                        missed_copy_bytes: 0,
                    }
                }
                None if now >= *up_time + rebuild_timeout => {
                    NodeObservation { health: Health::Lost, ..NodeObservation::default() }
                }
                None => {
                    let missed_mb =
                        (now - *up_time).as_secs() * replica.cluster.config.move_rate_mb;
                    NodeObservation {
                        missed_copy_bytes: missed_mb << 20,
                        ..NodeObservation::default()
                    }
                }
            };
            observation.nodes.insert(node_id, observed);
        }
        let window = Duration::from_millis(replica.cluster.config.load_window_ms);
        for (shard_id, assignment) in (0..).zip(&topology.shards) {
            let (shard, voters) = (view.get_shard(shard_id), &assignment.configuration.voters);
            let loads =
                || voters.iter().filter_map(|id| self.reports.get(id)?.shards.get(&shard_id));
            let load: ShardLoad =
                loads().max_by_key(|load| load.measured_time).copied().unwrap_or_default();
            let is_lagging = |voter| {
                observation.nodes.get(voter).is_some_and(|observed| observed.health == Health::Up)
                    && !shard.in_sync_replicas.contains(voter)
            };
            observation.shards.push(ShardObservation {
                has_leader: shard.leader.is_some(),
                is_fully_in_sync: !voters.iter().any(is_lagging),
                disk_bytes: loads().map(|load| load.disk_bytes).max().unwrap_or(0),
                append_bytes_per_second: load.append_bytes_per_second as u64,
                has_full_rate_window: load.measured_time >= window,
            });
        }
        observation
    }
}

/// Removes from `plan` each move that would delete local copies on a running node, until that node
/// has found their objects. Returns whether it has removed one.
async fn defer_unchecked_moves(
    replica: &CatalogReplica,
    map: &ClusterMap,
    observation: &Observation,
    plan: &mut Plan,
) -> bool {
    if map.object_store.is_none() {
        return false;
    }
    let is_up = |id: &NodeId| observation.nodes.get(id).is_some_and(|n| n.health == Health::Up);
    let mut checks = Vec::new();
    for (group, voters) in &plan.targets {
        let Some(shard_id) = group.get_shard_id() else { continue };
        let assignment = &map.topology.shards[shard_id as usize];
        let is_leaving =
            |id: &NodeId| assignment.target.voters.contains(id) && !voters.contains(id);
        let current_ids = assignment.configuration.voters.iter().copied();
        checks.extend(current_ids.filter(is_leaving).filter(is_up).map(|node_id| async move {
            let request = CheckLocalCopies { shard_id };
            let call = replica.cluster.call(node_id, TrafficClass::Production, request);
            (!matches!(timeout(LOAD_TIMEOUT, call).await, Ok(Ok(true))))
                .then_some((*group, node_id))
        }));
    }
    let deferred = Vec::from_iter(futures::future::join_all(checks).await.into_iter().flatten());
    for (deferred_group, node_id) in &deferred {
        let old_ids =
            &map.topology.get_assignment(*deferred_group).expect("it moves").target.voters;
        let is_new = |id: &NodeId| !old_ids.contains(id);
        // The same target can also replace a lost replica, which must not wait.
        plan.targets.retain_mut(|(group, voters)| {
            if group != deferred_group {
                return true;
            }
            let get_rack = |id: &NodeId| &map.topology.nodes[id].rack;
            let new_voters = voters.iter_mut().filter(|id| is_new(id));
            if let Some(voter) = new_voters.max_by_key(|id| get_rack(id) == get_rack(node_id)) {
                *voter = *node_id;
            }
            voters.iter().any(is_new) && !old_ids.iter().all(is_up)
        });
    }
    !deferred.is_empty()
}

/// Removes the proposals whose parents have too many tails. If a parent does not answer, the split's
/// driver checks it before the freeze.
async fn defer_large_splits(cluster: &Cluster, observation: &mut Observation) {
    let Observation { growth, shards, .. } = observation;
    let shards = &*shards;
    let checks = growth.proposals.iter().map(|&proposal| async move {
        // The planner skips it, and the plan must not wait for its election.
        if !shards[proposal.parent_id as usize].has_leader {
            return Some(proposal);
        }
        let result =
            timeout(LOAD_TIMEOUT, check_split_size(cluster, proposal.parent_id, false)).await;
        let is_refused =
            matches!(result, Ok(Err(error)) if error.is(ResponseError::PolicyViolation));
        (!is_refused).then_some(proposal)
    });
    let proposals = futures::future::join_all(Vec::from_iter(checks)).await;
    growth.proposals = proposals.into_iter().flatten().collect();
}

pub(crate) async fn plan_placement(
    replica: Arc<CatalogReplica>,
    pin_budget: Arc<PinBudget>,
    demoted_nodes: watch::Receiver<DemotedNodes>,
) {
    let (mut observer, mut planned_version) = (Observer::default(), 0);
    loop {
        sleep(CHECK_INTERVAL).await;
        let map = replica.cluster.map.load_full();
        if !replica.is_leader() || map.version == 0 {
            observer = Observer::default();
            continue;
        }
        if observer.demoted_nodes != *demoted_nodes.borrow() {
            (observer.demoted_nodes, planned_version) = (demoted_nodes.borrow().clone(), 0);
        }
        let has_new_shards = map.topology.is_shard_complete(map.topology.active_shard_count);
        if observer.last_poll_time.is_none_or(|time| time.elapsed() >= LOAD_SAMPLE_INTERVAL) {
            observer.poll_nodes(&replica).await;
        } else if map.version == planned_version && !has_new_shards {
            continue;
        }
        let map = replica.cluster.map.load_full();
        let mut observation = observer.observe(&replica, &map.topology);
        let stored_bytes = observation.replica_bytes.values().sum();
        observation.pin_headroom_percent = pin_budget.compute_prefix_percent(stored_bytes);
        let is_up = |id: &NodeId| observation.nodes[id].health == Health::Up;
        let nodes = map.topology.iter_members();
        let node_count =
            nodes.filter(|(id, node)| node.state == NodeState::Active && is_up(id)).count();
        let topic_ids = map.iter_topics().map(|topic| topic.placement.root_id).collect();
        let window = Duration::from_millis(replica.cluster.config.load_window_ms);
        let end_id = observer.topic_ages.observe_topics(topic_ids, window, Instant::now());
        observation.growth = Growth::from_topics_before(&map, node_count, end_id);
        // A new leader would otherwise give a slow node its leaderships back.
        let is_balancing =
            replica.cluster.config.balancing_enabled && observer.demoted_nodes.is_some();
        defer_large_splits(&replica.cluster, &mut observation).await;
        let mut plan = create_plan(&map.topology, &observation, is_balancing);
        let is_deferred = defer_unchecked_moves(&replica, &map, &observation, &mut plan).await;
        planned_version = if is_deferred { 0 } else { map.version };
        if plan != Plan::default() {
            tracing::info!(?plan, "changing the placement");
            let command = TopologyCommand::ApplyPlan { map_version: map.version, plan };
            if let Err(error) = change_topology(&replica.cluster, command).await {
                tracing::debug!(error.message, "cannot commit a plan");
            }
        }
    }
}
