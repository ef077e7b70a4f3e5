//! Decides each group's target from the topology and what the controller observes. A plan starts
//! only a few moves on each node, so the planner runs again as they finish.

use std::collections::BTreeMap;

use super::balancing::{PEER_COST, balance_replicas, cancel_needless_moves};
use super::layout::{Layout, MoveLimits};
use super::leaders::{balance_leaders, spread_successors};
use super::scale::Scale;
use super::{Group, NodeState, Plan, REPLICATION_FACTOR, Topology, get_controller_size};
use crate::{Growth, NodeId, ShardId};

/// The replicas that one node copies at a time.
pub const MAX_INCOMING_REPLICAS: usize = 4;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Health {
    Up,
    #[default]
    Down,
    /// Down for so long that its replicas are rebuilt elsewhere.
    Lost,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct NodeObservation {
    pub health: Health,
    pub is_slow: bool,
    pub disk_used_bytes: u64,
    pub disk_capacity_bytes: u64,
    /// What a move could have copied since the node was last up.
    pub missed_copy_bytes: u64,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct ShardObservation {
    pub has_leader: bool,
    /// Of the voters that are up.
    pub is_fully_in_sync: bool,
    pub disk_bytes: u64,
    pub append_bytes_per_second: u64,
    /// The rate covers a long time, so that it alone can justify a move.
    pub has_full_rate_window: bool,
}

#[derive(Clone, Debug, Default)]
pub struct Observation {
    pub controller_leader: Option<NodeId>,
    pub nodes: BTreeMap<NodeId, NodeObservation>,
    /// By shard ID.
    pub shards: Vec<ShardObservation>,
    /// The disk bytes of each replica on a node that is up.
    pub replica_bytes: BTreeMap<(ShardId, NodeId), u64>,
    /// The free space that forks need for each 100 bytes that a node stores.
    pub pin_headroom_percent: u64,
    pub growth: Growth,
}

/// Returns the default plan if nothing is to change. Without `is_balancing`, replicas move only to
/// leave a node or to gain a rack.
pub fn create_plan(topology: &Topology, observation: &Observation, is_balancing: bool) -> Plan {
    let mut layout = Layout::new(topology, observation);
    let groups: Vec<_> = layout.targets.keys().copied().collect();
    // A group without a leader cannot change its members.
    let led_groups = groups.into_iter().filter(|&group| layout.get_observation(group).has_leader);
    let led_groups: Vec<_> = led_groups.collect();
    cancel_needless_moves(&mut layout, &led_groups);
    led_groups.iter().for_each(|&group| cancel_stalled_moves(&mut layout, group));
    // Groups that lack a replica get the nodes' capacity first.
    for is_urgent in [true, false] {
        for &group in &led_groups {
            replace_departing_voters(&mut layout, group, is_urgent);
            resize_group(&mut layout, group);
        }
    }
    // A node that is down may return, and until then the groups have no redundancy to spare.
    let are_all_nodes_up = layout
        .nodes
        .values()
        .all(|node| node.state != NodeState::Active || node.observation.health != Health::Down);
    if are_all_nodes_up {
        split_shards(&mut layout);
        add_shards(&mut layout);
        led_groups.iter().for_each(|&group| spread_over_racks(&mut layout, group));
    }
    keep_controller_leader(&mut layout);
    led_groups.iter().for_each(|&group| replace_ineligible_leader(&mut layout, group));
    if are_all_nodes_up && is_balancing {
        balance_replicas(&mut layout);
    }
    if is_balancing {
        balance_leaders(&mut layout);
    }
    if are_all_nodes_up && is_balancing && layout.peers.is_some() {
        spread_successors(&mut layout);
    }
    let inactive_shards = observation.shards.iter().skip(topology.active_shard_count as usize);
    let is_formed = |(id, shard): &(ShardId, &ShardObservation)| {
        shard.has_leader && topology.is_shard_complete(*id)
    };
    let formed_count =
        (topology.active_shard_count..).zip(inactive_shards).take_while(is_formed).count() as u32;
    let active_shard_count = (formed_count > 0).then(|| topology.active_shard_count + formed_count);
    Plan { active_shard_count, ..layout.into_plan() }
}

enum Destination {
    Node(NodeId),
    /// The suitable nodes are copying other replicas.
    Busy,
    None,
}

/// Finds the node for a new voter of `group`, or for one that replaces `departing`: of those that
/// share their rack with the fewest voters, and at most `max_rack_peers`, the least loaded.
fn find_destination(
    layout: &Layout,
    group: Group,
    departing: Option<NodeId>,
    max_rack_peers: usize,
    limits: MoveLimits,
) -> Destination {
    let count_rack_peers = |node_id| layout.count_rack_peers(group, node_id, departing);
    let candidates =
        || layout.nodes.keys().copied().filter(|&id| layout.can_hold(group, id, limits));
    let Some(rack_peer_count) =
        candidates().map(count_rack_peers).min().filter(|&count| count <= max_rack_peers)
    else {
        return Destination::None;
    };
    let scale = Scale::for_replicas(layout);
    // A rebuild spreads over many nodes, so that it is fast. Balancing removes the added peers later.
    let peers = layout.peers.as_ref().filter(|_| layout.get_current_voters(group).is_none());
    let voters = layout.targets.get(&group).map_or(&[][..], Vec::as_slice);
    let get_cost = |node_id| {
        let excess = peers
            .map_or(0, |peers| peers.compute_excess_change(voters, &[voters, &[node_id]].concat()));
        let node = &layout.nodes[&node_id];
        (
            layout.is_copy_required(group, node_id),
            node.observation.is_slow,
            scale.get_level(node) + PEER_COST * scale.mean_potential * f64::from(excess),
        )
    };
    let is_free = |&node_id: &NodeId| {
        !layout.lacks_data(group, node_id)
            || layout.nodes[&node_id].incoming_count < limits.max_incoming_count
    };
    candidates()
        .filter(|&node_id| count_rack_peers(node_id) == rack_peer_count)
        .filter(|node_id| is_free(node_id) || peers.is_some() && !voters.is_empty())
        .min_by(|&left, &right| get_cost(left).partial_cmp(&get_cost(right)).expect("no NaN"))
        .filter(is_free)
        .map_or(Destination::Busy, Destination::Node)
}

/// Cancels the move to a node that has been down for as long as a new copy takes. So a restart
/// discards no long copy, and a failure at most doubles the move's duration.
fn cancel_stalled_moves(layout: &mut Layout, group: Group) {
    for voter in layout.targets[&group].clone() {
        if layout.is_copy_required(group, voter)
            && layout.nodes[&voter].observation.missed_copy_bytes
                > layout.get_observation(group).disk_bytes
        {
            abandon_voter(layout, group, voter);
        }
    }
}

/// With `is_urgent`, replaces the voters that are gone, and otherwise those that are draining.
fn replace_departing_voters(layout: &mut Layout, group: Group, is_urgent: bool) {
    for voter in layout.targets[&group].clone() {
        let (state, health) = (layout.nodes[&voter].state, layout.nodes[&voter].observation.health);
        let is_departing = state != NodeState::Active || health == Health::Lost;
        if !is_departing || is_urgent != (state == NodeState::Removed || health != Health::Up) {
            continue;
        }
        // Only an operator gives up a rack. Otherwise, once a lost rack had returned, the failure
        // of another one could take a majority.
        let max_rack_peers = match state {
            NodeState::Active => layout.count_rack_peers(group, voter, Some(voter)),
            _ => usize::MAX,
        };
        match find_destination(layout, group, Some(voter), max_rack_peers, MoveLimits::REQUIRED) {
            Destination::Node(node_id) => layout.replace_voter(group, voter, node_id),
            Destination::Busy => {}
            Destination::None => abandon_voter(layout, group, voter),
        }
    }
}

/// Cancels the move to `voter`, or drops it if it was removed. Any other voter stays.
fn abandon_voter(layout: &mut Layout, group: Group, voter: NodeId) {
    let is_incoming = layout.is_copy_required(group, voter);
    if !is_incoming && layout.nodes[&voter].state != NodeState::Removed {
        return;
    }
    let mut voters = layout.targets[&group].clone();
    let displaced = layout.get_current_voters(group).into_iter().flatten().filter(|node_id| {
        !voters.contains(node_id)
            && layout.nodes.get(node_id).is_some_and(|node| node.state != NodeState::Removed)
    });
    match displaced.min_by_key(|&&node_id| layout.count_rack_peers(group, node_id, Some(voter))) {
        Some(&displaced) => {
            layout.replace_voter(group, voter, displaced);
            // The rest of a move of several replicas could put two on one rack.
            if layout.count_rack_pairs(&layout.targets[&group]) > layout.count_rack_pairs(&voters)
                && let Some(&other) =
                    voters.iter().find(|&&id| id != voter && layout.is_copy_required(group, id))
            {
                abandon_voter(layout, group, other);
            }
        }
        None => {
            voters.retain(|&node_id| node_id != voter);
            layout.set_target(group, voters);
        }
    }
}

fn count_active_nodes(layout: &Layout) -> usize {
    layout.nodes.values().filter(|node| node.state == NodeState::Active).count()
}

fn resize_group(layout: &mut Layout, group: Group) {
    let node_count = count_active_nodes(layout);
    let size = match group {
        Group::Controller => get_controller_size(node_count),
        Group::Shard(_) => REPLICATION_FACTOR,
    };
    add_voters(layout, group, size, MoveLimits::REQUIRED);
    // Five voters stay while five nodes can hold them.
    let mut voters = layout.targets[&group].clone();
    if voters.len() > node_count.max(REPLICATION_FACTOR) {
        voters.sort_by_key(|voter| !layout.nodes[voter].is_available());
        voters.truncate(REPLICATION_FACTOR);
        layout.set_target(group, voters);
    }
}

fn add_voters(layout: &mut Layout, group: Group, size: usize, limits: MoveLimits) {
    let mut voters = layout.targets.get(&group).cloned().unwrap_or_default();
    while voters.len() < size
        && let Destination::Node(node_id) =
            find_destination(layout, group, None, usize::MAX, limits)
    {
        voters.push(node_id);
        layout.set_target(group, voters.clone());
    }
}

/// A child starts on the nodes that keep it, so its records are copied only once.
fn split_shards(layout: &mut Layout) {
    for proposal in &layout.observation.growth.proposals {
        if layout.get_observation(Group::Shard(proposal.parent_id)).has_leader {
            let mut trial = layout.clone();
            let group = trial.add_split(proposal);
            add_voters(&mut trial, group, REPLICATION_FACTOR, MoveLimits::OPTIONAL);
            if trial.targets[&group].len() == REPLICATION_FACTOR {
                choose_leader(&mut trial, group);
                *layout = trial;
            }
        }
    }
}

/// A node that replaces a lost one adds no shard. Splits come first, since they add shards too.
fn add_shards(layout: &mut Layout) {
    if !layout.splits.is_empty() || !layout.observation.growth.proposals.is_empty() {
        return;
    }
    let node_count = layout.nodes.values().filter(|node| node.is_available()).count();
    let shard_count = layout.topology.compute_shard_count(node_count);
    for group in (layout.topology.shards.len() as u32..shard_count).map(Group::Shard) {
        add_voters(layout, group, REPLICATION_FACTOR, MoveLimits::REQUIRED);
        choose_leader(layout, group);
    }
}

fn spread_over_racks(layout: &mut Layout, group: Group) {
    for voter in layout.targets[&group].clone().into_iter().rev() {
        if layout.is_stable(group)
            && let Some(max_rack_peers) =
                layout.count_rack_peers(group, voter, Some(voter)).checked_sub(1)
            && let Destination::Node(node_id) =
                find_destination(layout, group, Some(voter), max_rack_peers, MoveLimits::OPTIONAL)
        {
            layout.replace_voter(group, voter, node_id);
        }
    }
}

/// A new leader of the controller starts its observations anew, so a node that keeps losing that
/// role and getting it back would never be found slow.
fn keep_controller_leader(layout: &mut Layout) {
    if let Some(leader) = layout.observation.controller_leader
        && layout.targets[&Group::Controller].contains(&leader)
        && layout.nodes[&leader].can_lead()
    {
        layout.set_preferred_leader(Group::Controller, leader);
    }
}

fn replace_ineligible_leader(layout: &mut Layout, group: Group) {
    let leader = layout.iter_running_voters(group).next();
    if leader.is_some_and(|leader| !layout.nodes[&leader].can_lead()) {
        choose_leader(layout, group);
        // If the third voter wins the election, it hands over to the first one above it that is in sync.
        let mut voters = layout.targets[&group].clone();
        voters.sort_by_key(|id| layout.nodes[id].observation.is_slow);
        layout.set_target(group, voters);
    }
}

fn choose_leader(layout: &mut Layout, group: Group) {
    let (voters, leader) = (&layout.targets[&group], layout.iter_running_voters(group).next());
    let get_led_count = |voter: &&NodeId| {
        layout.nodes[*voter].leader_load[0] as u64
            - u64::from(group != Group::Controller && Some(**voter) == leader)
    };
    let candidates = voters.iter().filter(|voter| layout.nodes[voter].can_lead());
    if let Some(&leader) = candidates.min_by_key(get_led_count) {
        layout.set_preferred_leader(group, leader);
    }
}
