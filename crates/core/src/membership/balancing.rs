//! Moves replicas so that the nodes have even loads and few peers. A cost for each unit of the
//! [peers' excess](super::peers) is part of the [potential](super::scale).

use std::collections::BTreeSet;

use smallvec::SmallVec;

use super::layout::{Layout, Load, MoveLimits};
use super::peers::PeerGraph;
use super::scale::{MARGIN, Scale};
use super::{Group, REPLICATION_FACTOR};
use crate::NodeId;

/// Bounds the time that one plan takes.
const MAX_MOVES_PER_PLAN: usize = 8;
/// The cost of one unit of excess, as a margin on the move of an average shard.
pub(super) const PEER_COST: f64 = 0.05;

/// Replaces [`MARGIN`] for a move that lowers the excess. Its reversal still needs the whole margin.
const PEER_MARGIN: f64 = 0.02;

type Voters = SmallVec<[NodeId; REPLICATION_FACTOR]>;

/// The shards that can take a move without risk.
pub(super) fn list_movable_shards(layout: &Layout) -> Vec<Group> {
    let is_movable =
        |&group: &Group| layout.is_stable(group) && layout.get_observation(group).is_fully_in_sync;
    layout.targets.keys().copied().filter(is_movable).collect()
}

/// Pairs each of `old` that `new` lacks with one of `new` that `old` lacks.
fn iter_replacements(old: &[NodeId], new: &[NodeId]) -> impl Iterator<Item = (NodeId, NodeId)> {
    let sources = old.iter().copied().filter(|id| !new.contains(id));
    sources.zip(new.iter().copied().filter(|id| !old.contains(id)))
}

/// Returns by how much more than `margin` the potential of the loads falls if `group` gets `voters`.
fn compute_load_gains(
    layout: &Layout,
    scale: &Scale,
    group: Group,
    voters: &[NodeId],
    mut margin: f64,
) -> Load {
    let load = layout.get_load(group);
    iter_replacements(&layout.targets[&group], voters).fold(Load::default(), |sum, (from, to)| {
        let gains = scale.compute_gains(
            load,
            [from, to].map(|id| &layout.nodes[&id]),
            std::mem::take(&mut margin),
        );
        std::array::from_fn(|dimension| sum[dimension] + gains[dimension])
    })
}

fn compute_peer_cost(layout: &Layout, scale: &Scale, group: Group, voters: &[NodeId]) -> f64 {
    let change = layout
        .peers
        .as_ref()
        .map_or(0, |peers| peers.compute_excess_change(&layout.targets[&group], voters));
    PEER_COST * scale.get_shard_weight() * f64::from(change)
}

fn sum_levels(layout: &Layout, scale: &Scale, voters: &[NodeId]) -> Load {
    let levels = voters.iter().map(|id| scale.get_levels(&layout.nodes[id]));
    levels.fold(Load::default(), |sums, levels| std::array::from_fn(|i| sums[i] + levels[i]))
}

/// What rules out most of a shard's moves in a few instructions.
struct MovableShard {
    group: Group,
    voters: Voters,
    rack_pair_count: usize,
    shares: Load,
    /// By voter.
    levels: SmallVec<[Load; REPLICATION_FACTOR]>,
    level_sums: Load,
    /// The most that the peer cost and the margin can add to the gain of a move.
    max_extra_gain: f64,
}

impl MovableShard {
    fn describe_all(layout: &Layout, scale: &Scale, groups: &[Group]) -> Vec<Self> {
        let excess_pairs =
            layout.peers.as_ref().map(PeerGraph::list_excess_pairs).unwrap_or_default();
        let describe_shard = |&group: &Group| {
            let (voters, shares) =
                (&layout.targets[&group], scale.get_shares(layout.get_load(group)));
            let pairs = voters.iter().flat_map(|&id| voters.iter().map(move |&peer| (id, peer)));
            let excess = pairs.filter(|pair| excess_pairs.contains(pair)).count();
            let margin = if excess > 0 { PEER_MARGIN } else { MARGIN };
            Self {
                group,
                voters: Voters::from_slice(voters),
                rack_pair_count: layout.count_rack_pairs(voters),
                shares,
                levels: voters.iter().map(|id| scale.get_levels(&layout.nodes[id])).collect(),
                level_sums: sum_levels(layout, scale, voters),
                max_extra_gain: PEER_COST * scale.get_shard_weight() * excess as f64
                    - margin * shares.iter().sum::<f64>(),
            }
        };
        groups.iter().map(describe_shard).collect()
    }

    /// An upper bound of the gain of a move to `voters`, whose levels add up to `level_sums`.
    fn bound_gain(&self, level_sums: Load, voters: &[NodeId]) -> f64 {
        let moved_count = voters.iter().filter(|id| !self.voters.contains(id)).count() as f64;
        // What a shard adds to a node's disk level depends on that node's capacity.
        let counts = [moved_count, moved_count, 0.0, moved_count];
        let get_gain = |i: usize| {
            self.shares[i] * (self.level_sums[i] - level_sums[i] - counts[i] * self.shares[i])
        };
        (0..counts.len()).map(get_gain).sum::<f64>() + self.max_extra_gain + 1e-12
    }
}

pub(super) fn balance_replicas(layout: &mut Layout) {
    let scale = Scale::for_replicas(layout);
    let mut groups = list_movable_shards(layout);
    // A parent would be moved with the partitions that are about to leave it.
    groups.retain(|group| {
        layout.targets[group].iter().all(|&id| layout.is_up(id)) && !layout.is_splitting(*group)
    });
    let candidates = layout.nodes.iter().filter(|(_, node)| node.can_lead());
    let mut destinations: Vec<_> =
        candidates.map(|(id, node)| (scale.get_level(node), *id)).collect();
    destinations.sort_by(|left, right| left.0.total_cmp(&right.0));
    let min_group_count = groups.len().saturating_sub(MAX_MOVES_PER_PLAN);
    let mut shards = MovableShard::describe_all(layout, &scale, &groups);
    for (_, to) in destinations {
        while groups.len() > min_group_count
            && layout.nodes[&to].incoming_count < MoveLimits::OPTIONAL.max_incoming_count
            && let Some((group, voters)) = find_replica_move(layout, &scale, &shards, to)
        {
            for (from, to) in Vec::from_iter(iter_replacements(&layout.targets[&group], &voters)) {
                layout.replace_voter(group, from, to);
            }
            groups.retain(|&other| other != group);
            shards = MovableShard::describe_all(layout, &scale, &groups);
        }
    }
}

/// Returns the best move that gives the node `to` a replica. It replaces one voter, or gives the shard
/// the voters of another one, which adds no peer.
fn find_replica_move(
    layout: &Layout,
    scale: &Scale,
    shards: &[MovableShard],
    to: NodeId,
) -> Option<(Group, Voters)> {
    let own_shards = layout.targets.iter().filter(|(group, voters)| {
        layout.peers.is_some() && **group != Group::Controller && voters.contains(&to)
    });
    let voter_sets = BTreeSet::from_iter(
        own_shards
            .map(|(_, voters)| Voters::from_iter(BTreeSet::from_iter(voters.iter().copied()))),
    );
    let voter_sets = Vec::from_iter(
        voter_sets.into_iter().map(|voters| (sum_levels(layout, scale, &voters), voters)),
    );
    let levels = scale.get_levels(&layout.nodes[&to]);
    let (mut best_gain, mut best) = (0.0, None);
    for shard in shards.iter().filter(|shard| !shard.voters.contains(&to)) {
        let MovableShard { group, voters: ref old, .. } = *shard;
        let replace_voter = |index: usize| {
            let sums =
                std::array::from_fn(|i| shard.level_sums[i] - shard.levels[index][i] + levels[i]);
            let mut voters = old.clone();
            voters[index] = to;
            (sums, voters)
        };
        let can_take = |(_, id)| {
            let node = &layout.nodes[&id];
            node.can_lead()
                && node.incoming_count < MoveLimits::OPTIONAL.max_incoming_count
                && layout.can_hold(group, id, MoveLimits::OPTIONAL)
                && layout.has_pin_headroom(group, id)
        };
        for (level_sums, voters) in
            voter_sets.iter().cloned().chain((0..old.len()).map(replace_voter))
        {
            if shard.bound_gain(level_sums, &voters) >= best_gain
                && voters.len() == old.len()
                && layout.count_rack_pairs(&voters) <= shard.rack_pair_count
                && iter_replacements(old, &voters).all(can_take)
            {
                let peer_cost = compute_peer_cost(layout, scale, group, &voters);
                let margin = if peer_cost < 0.0 { PEER_MARGIN } else { MARGIN };
                let mut gains = compute_load_gains(layout, scale, group, &voters, margin);
                gains[0] -= peer_cost;
                let gain =
                    Scale::sum_gains(gains, layout.get_observation(group).has_full_rate_window);
                if let Some(gain) = gain.filter(|&gain| gain >= best_gain) {
                    (best_gain, best) = (gain, Some((group, voters)));
                }
            }
        }
    }
    best
}

/// Cancels each move away from voters that have returned with their data, or whose drain has ended.
/// They lack only the recent records, and balancing would otherwise refill their whole disks.
pub(super) fn cancel_needless_moves(layout: &mut Layout, groups: &[Group]) {
    let scale = Scale::for_replicas(layout);
    for &group in groups {
        for (destination, source) in find_needless_move(layout, &scale, group).unwrap_or_default() {
            layout.replace_voter(group, destination, source);
        }
    }
}

fn find_needless_move(
    layout: &Layout,
    scale: &Scale,
    group: Group,
) -> Option<Vec<(NodeId, NodeId)>> {
    let (shard_id, target) = (group.get_shard_id()?, &layout.targets[&group]);
    let current = layout.get_current_voters(group).filter(|voters| voters.len() == target.len())?;
    let replacements = Vec::from_iter(iter_replacements(target, current));
    let get_bytes = |id| layout.observation.replica_bytes.get(&(shard_id, id)).map_or(0, |n| *n);
    let has_data = |&(to, from): &(NodeId, NodeId)| {
        layout.nodes.get(&from).is_some_and(|node| node.is_available())
            && get_bytes(from) >= get_bytes(to).max(layout.get_observation(group).disk_bytes / 2)
    };
    if replacements.is_empty() || !replacements.iter().all(has_data) {
        return None;
    }
    // A move that balancing has started gains more than the margin, so it is not undone.
    let gain: f64 = compute_load_gains(layout, scale, group, current, 0.0).iter().sum();
    (gain > compute_peer_cost(layout, scale, group, current)
        && layout.count_rack_pairs(current) <= layout.count_rack_pairs(target))
    .then_some(replacements)
}
