//! Evens out replicas over the nodes.
//!
//! Each move lowers one potential, the sum of the squares of the nodes' loads, by more than a margin.
//! So under a steady load the moves end, and noise within the margin cannot reverse one.

use std::collections::BTreeMap;

use super::Group;
use super::layout::{Layout, Load, MoveLimits, NodeLayout};
use crate::NodeId;

/// After a move, its source still exceeds what its destination had by this share of the mean load.
pub(super) const MARGIN: f64 = 0.1;
/// Lower means count as these, so that the differences of a nearly idle cluster move nothing.
const MIN_MEAN_BYTES_PER_SECOND: f64 = 1e6;
const MIN_MEAN_DISK_SHARE: f64 = 0.05;
const MIN_MEAN_PARTITION_COUNT: f64 = 8.0;

/// The mean load of the nodes, of either their replicas or their leaders.
pub(super) struct Scale {
    mean: Load,
    mean_capacity: f64,
    get_load: fn(&NodeLayout) -> Load,
}

fn get_capacity(node: &NodeLayout) -> f64 {
    node.observation.disk_capacity_bytes.max(1) as f64
}

impl Scale {
    pub fn for_replicas(layout: &Layout) -> Self {
        Self::new(layout, |node| node.replica_load)
    }

    pub fn for_leaders(layout: &Layout) -> Self {
        Self::new(layout, |node| node.leader_load)
    }

    fn new(layout: &Layout, get_load: fn(&NodeLayout) -> Load) -> Self {
        let nodes = || layout.nodes.values().filter(|node| node.is_available());
        let node_count = nodes().count().max(1) as f64;
        let mean_capacity = (nodes().map(get_capacity).sum::<f64>() / node_count).max(1.0);
        let floors = [
            1.0,
            MIN_MEAN_BYTES_PER_SECOND,
            mean_capacity * MIN_MEAN_DISK_SHARE,
            MIN_MEAN_PARTITION_COUNT,
        ];
        let mean = std::array::from_fn(|dimension| {
            let total: f64 = nodes().map(|node| get_load(node)[dimension]).sum();
            (total / node_count).max(floors[dimension])
        });
        Self { mean, mean_capacity, get_load }
    }

    /// Divides `load` by the node's fair share, which for disk bytes follows its capacity.
    pub fn normalize(&self, load: Load, node: &NodeLayout) -> Load {
        let mut shares = self.mean;
        shares[2] *= get_capacity(node) / self.mean_capacity;
        std::array::from_fn(|dimension| load[dimension] / shares[dimension])
    }

    pub fn get_levels(&self, node: &NodeLayout) -> Load {
        self.normalize((self.get_load)(node), node)
    }

    pub fn get_level(&self, node: &NodeLayout) -> f64 {
        self.get_levels(node).iter().sum()
    }

    /// Returns by how much more than `margin` the potential of each dimension falls if `load` moves.
    fn compute_gains(
        &self,
        load: Load,
        [source, destination]: [&NodeLayout; 2],
        margin: f64,
    ) -> Load {
        let (from, to) = (self.get_levels(source), self.get_levels(destination));
        let (removed, added) = (self.normalize(load, source), self.normalize(load, destination));
        std::array::from_fn(|i| {
            load[i] / self.mean[i] * (from[i] - to[i] - (removed[i] + added[i]) / 2.0 - margin)
        })
    }

    /// Returns the total gain of a move, if it is positive. Unless `has_full_rate_window`, the shard
    /// and partition counts alone must also call for the move.
    fn compute_gain(
        &self,
        load: Load,
        has_full_rate_window: bool,
        nodes: [&NodeLayout; 2],
    ) -> Option<f64> {
        Self::sum_gains(self.compute_gains(load, nodes, MARGIN), has_full_rate_window)
    }

    pub fn sum_gains(gains: Load, has_full_rate_window: bool) -> Option<f64> {
        Some(gains.iter().sum())
            .filter(|&gain| gain > 0.0 && (has_full_rate_window || gains[0] + gains[3] > 0.0))
    }
}

/// The shards that can take a move without risk.
pub(super) fn list_movable_shards(layout: &Layout) -> Vec<Group> {
    let is_movable =
        |&group: &Group| layout.is_stable(group) && layout.get_observation(group).is_fully_in_sync;
    layout.targets.keys().copied().filter(is_movable).collect()
}

pub(super) fn balance_replicas(layout: &mut Layout) {
    let scale = Scale::for_replicas(layout);
    let mut groups_by_node = BTreeMap::<NodeId, Vec<Group>>::new();
    let is_redundant = |group: &Group| layout.targets[group].iter().all(|&id| layout.is_up(id));
    // A parent would be moved with the partitions that are about to leave it.
    let is_movable = |group: &Group| is_redundant(group) && !layout.is_splitting(*group);
    for group in list_movable_shards(layout).into_iter().filter(is_movable) {
        layout.targets[&group]
            .iter()
            .for_each(|&id| groups_by_node.entry(id).or_default().push(group));
    }
    let candidates = layout.nodes.iter().filter(|(_, node)| node.can_lead());
    let mut destinations: Vec<_> =
        candidates.map(|(id, node)| (scale.get_level(node), *id)).collect();
    destinations.sort_by(|left, right| left.0.total_cmp(&right.0));
    for (_, to) in destinations {
        while layout.nodes[&to].incoming_count < MoveLimits::OPTIONAL.max_incoming_count
            && let Some((group, from)) = find_replica_move(layout, &scale, &groups_by_node, to)
        {
            layout.replace_voter(group, from, to);
            groups_by_node.values_mut().for_each(|groups| groups.retain(|&other| other != group));
        }
    }
}

/// Returns the group and the source of the best move to the node `to`.
fn find_replica_move(
    layout: &Layout,
    scale: &Scale,
    groups_by_node: &BTreeMap<NodeId, Vec<Group>>,
    to: NodeId,
) -> Option<(Group, NodeId)> {
    let (destination, mut best) = (&layout.nodes[&to], None);
    let levels = scale.get_levels(destination);
    for (&from, groups) in groups_by_node {
        let source = &layout.nodes[&from];
        if scale.get_levels(source).into_iter().zip(levels).all(|(from, to)| from - to <= MARGIN) {
            continue;
        }
        for &group in groups {
            let has_full_rate_window = layout.get_observation(group).has_full_rate_window;
            let count_rack_peers = |node_id| layout.count_rack_peers(group, node_id, Some(from));
            if let Some(gain) = scale.compute_gain(
                layout.get_load(group),
                has_full_rate_window,
                [source, destination],
            ) && best.is_none_or(|(best_gain, _)| gain >= best_gain)
                && layout.can_hold(group, to, MoveLimits::OPTIONAL)
                && layout.has_pin_headroom(group, to)
                && count_rack_peers(to) <= count_rack_peers(from)
            {
                best = Some((gain, (group, from)));
            }
        }
    }
    best.map(|(_, best)| best)
}

/// Cancels each move away from a voter that has returned with its data, or whose drain has ended.
/// That voter lacks only the recent records, and balancing would otherwise refill its whole disk.
pub(super) fn cancel_needless_moves(layout: &mut Layout, groups: &[Group]) {
    let scale = Scale::for_replicas(layout);
    for &group in groups {
        if let Some((source, destination)) = find_needless_move(layout, &scale, group) {
            layout.replace_voter(group, destination, source);
        }
    }
}

fn find_needless_move(layout: &Layout, scale: &Scale, group: Group) -> Option<(NodeId, NodeId)> {
    let (shard_id, target) = (group.get_shard_id()?, &layout.targets[&group]);
    let to = *target.iter().find(|&&voter| layout.is_copy_required(group, voter))?;
    let from = *layout.get_current_voters(group)?.iter().find(|voter| {
        !target.contains(voter) && layout.nodes.get(voter).is_some_and(NodeLayout::is_available)
    })?;
    let get_bytes = |id| layout.observation.replica_bytes.get(&(shard_id, id)).map_or(0, |n| *n);
    let has_data =
        get_bytes(from) >= get_bytes(to).max(layout.get_observation(group).disk_bytes / 2);
    let count_rack_peers = |node_id| layout.count_rack_peers(group, node_id, Some(to));
    // A move that balancing has started gains more than the margin, so it is not undone.
    let nodes = [&layout.nodes[&to], &layout.nodes[&from]];
    let gain: f64 = scale.compute_gains(layout.get_load(group), nodes, 0.0).iter().sum();
    (has_data && gain > 0.0 && count_rack_peers(from) <= count_rack_peers(to)).then_some((from, to))
}
