//! The potential that balancing lowers: the sum of the squares of the nodes' loads, relative to the mean.
//!
//! Each move lowers it by more than a margin. So under a steady load the moves end, and noise within the
//! margin cannot reverse one.

use super::layout::{Layout, Load, NodeLayout};

/// After a move, its source still exceeds what its destination had by this share of the mean load.
pub(super) const MARGIN: f64 = 0.1;
/// Lower means count as these, so that the differences of a nearly idle cluster move nothing.
const MIN_MEAN_BYTES_PER_SECOND: f64 = 1e6;
const MIN_MEAN_DISK_SHARE: f64 = 0.05;
const MIN_MEAN_PARTITION_COUNT: f64 = 8.0;
/// The level of a node with the mean load. Partitions outweigh shards, since some shards are empty.
const WEIGHTS: Load = [1.0, 1.0, 1.0, 2.0];

/// The mean load of the nodes, of either their replicas or their leaders.
pub(super) struct Scale {
    mean: Load,
    /// The potential of a node with the mean load.
    pub mean_potential: f64,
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
        let mut mean_potential = 0.0;
        let mean = std::array::from_fn(|dimension| {
            let total: f64 = nodes().map(|node| get_load(node)[dimension]).sum();
            let mean = (total / node_count / WEIGHTS[dimension]).max(floors[dimension]);
            mean_potential += (total / node_count / mean).powi(2);
            mean
        });
        Self { mean, mean_potential, mean_capacity, get_load }
    }

    /// Divides `load` by the node's fair share, which for disk bytes follows its capacity.
    pub fn normalize(&self, load: Load, node: &NodeLayout) -> Load {
        let mut shares = self.mean;
        shares[2] *= get_capacity(node) / self.mean_capacity;
        std::array::from_fn(|dimension| load[dimension] / shares[dimension])
    }

    /// `load` relative to the mean.
    pub fn get_shares(&self, load: Load) -> Load {
        std::array::from_fn(|dimension| load[dimension] / self.mean[dimension])
    }

    pub fn get_levels(&self, node: &NodeLayout) -> Load {
        self.normalize((self.get_load)(node), node)
    }

    pub fn get_level(&self, node: &NodeLayout) -> f64 {
        self.get_levels(node).iter().sum()
    }

    /// What the move of an average shard gains for each 100% by which its source exceeds its destination.
    pub fn get_shard_weight(&self) -> f64 {
        self.mean_potential / self.mean[0]
    }

    /// Returns by how much more than `margin` the potential of each dimension falls if `load` moves.
    pub fn compute_gains(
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

    /// Returns the total of `gains`, if it is positive. Unless `has_full_rate_window`, the shard and
    /// partition counts alone must also call for the move.
    pub fn sum_gains(gains: Load, has_full_rate_window: bool) -> Option<f64> {
        Some(gains.iter().sum())
            .filter(|&gain| gain > 0.0 && (has_full_rate_window || gains[0] + gains[3] > 0.0))
    }
}
