//! Which partitions get load, and the rate of each key.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::ensure;
use forklog_client::PartitionMetadata;

use crate::record::get_key_partition;
use crate::workload::Workload;

/// A partition that has a replica on a measured node.
pub struct LoadedPartition {
    pub id: u32,
    /// In [`Layout::leader_addresses`].
    pub leader_index: usize,
    /// Whether a measured node leads it. Only the records of such partitions are timed.
    pub is_measured: bool,
    /// A partition that is not measured has one session, which only checks its records.
    pub session_count: u32,
}

pub struct Key {
    /// In [`Layout::partitions`].
    pub partition_index: usize,
    pub records_per_s: f64,
}

pub struct Layout {
    pub node_count: usize,
    pub measured_node_count: usize,
    /// The followers and the leaders of each measured node's partitions, summed over those nodes.
    pub peer_count: usize,
    pub leader_addresses: Vec<String>,
    pub partitions: Vec<LoadedPartition>,
    pub keys: Vec<Key>,
}

impl Layout {
    /// Each partition's leader must be its first replica. A leader gets the share of `node_rate`
    /// that its loaded partitions have among all its partitions.
    pub fn new(
        addresses: &BTreeMap<i32, String>,
        metadata: &[PartitionMetadata],
        measured_node_count: usize,
        node_rate: f64,
        workload: &Workload,
    ) -> anyhow::Result<Self> {
        let node_count = addresses.len();
        ensure!(
            measured_node_count <= node_count,
            "--measured-nodes must be at most the node count {node_count}, but is {measured_node_count}"
        );
        let measured_ids = BTreeSet::from_iter(addresses.keys().rev().take(measured_node_count));
        let (mut leader_addresses, mut leader_rates) = (Vec::new(), Vec::new());
        let (mut partitions, mut links) = (Vec::new(), BTreeSet::new());
        for (leader_id, address) in addresses {
            let is_measured = measured_ids.contains(leader_id);
            let (leader_index, previous_count) = (leader_addresses.len(), partitions.len());
            let session_count = if is_measured { workload.fan_out } else { 1 };
            let led = (0..).zip(metadata).filter(|(_, entry)| entry.leader == Some(*leader_id));
            for (id, PartitionMetadata { replicas, .. }) in led.clone() {
                if replicas.iter().any(|node_id| measured_ids.contains(node_id)) {
                    partitions.push(LoadedPartition {
                        id,
                        leader_index,
                        is_measured,
                        session_count,
                    });
                    links.extend(
                        replicas[1..].iter().flat_map(|id| [(leader_id, id), (id, leader_id)]),
                    );
                }
            }
            let loaded_count = partitions.len() - previous_count;
            ensure!(
                loaded_count > 0 || !is_measured,
                "node {leader_id} leads no partition; raise --partitions-per-node"
            );
            if loaded_count > 0 {
                leader_addresses.push(address.clone());
                leader_rates.push(node_rate * loaded_count as f64 / led.count() as f64);
            }
        }
        Ok(Self {
            node_count,
            measured_node_count,
            peer_count: links.iter().filter(|(node_id, _)| measured_ids.contains(node_id)).count(),
            keys: assign_keys(&partitions, &leader_rates, workload),
            leader_addresses,
            partitions,
        })
    }
}

/// Hashes the keys to `partitions`, and divides each leader's rate by the weights of its keys.
fn assign_keys(
    partitions: &[LoadedPartition],
    leader_rates: &[f64],
    workload: &Workload,
) -> Vec<Key> {
    let keys = (0..workload.keys).map(|key_index| {
        let partition_index = get_key_partition(key_index, partitions.len() as u32) as usize;
        (
            partition_index,
            partitions[partition_index].leader_index,
            workload.get_key_weight(key_index),
        )
    });
    let mut leader_weights = vec![0.0; leader_rates.len()];
    keys.clone().for_each(|(_, leader_index, weight)| leader_weights[leader_index] += weight);
    Vec::from_iter(keys.map(|(partition_index, leader_index, weight)| Key {
        partition_index,
        records_per_s: leader_rates[leader_index] * weight / leader_weights[leader_index],
    }))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::Profile;

    /// Each of 20 nodes leads four partitions, each with two other followers.
    fn create_layout(measured_node_count: usize) -> anyhow::Result<Layout> {
        let addresses = (0..20).map(|node_id| (node_id, node_id.to_string())).collect();
        let metadata = Vec::from_iter((0..80).map(|index| {
            let steps = [0, 1 + index / 20 * 2, 2 + index / 20 * 2];
            let replicas = Vec::from(steps.map(|step| (index + step) % 20));
            let in_sync_replicas = replicas.clone();
            PartitionMetadata {
                leader: Some(replicas[0]),
                leader_epoch: 0,
                replicas,
                in_sync_replicas,
            }
        }));
        Layout::new(
            &addresses,
            &metadata,
            measured_node_count,
            1000.0,
            &Profile::Full.get_workload(),
        )
    }

    fn sum_rates(layout: &Layout, is_measured: bool) -> f64 {
        let is_selected =
            |key: &&Key| layout.partitions[key.partition_index].is_measured == is_measured;
        layout.keys.iter().filter(is_selected).map(|key| key.records_per_s).sum::<f64>().round()
    }

    #[test]
    fn measured_node_leads_its_rate_and_follows_twice_that() {
        let layout = create_layout(1).unwrap();
        assert_eq!((sum_rates(&layout, true), sum_rates(&layout, false)), (1000.0, 2000.0));
        assert_eq!((layout.partitions.len(), layout.peer_count), (12, 16));
        assert!(layout.keys[0].records_per_s > 100.0 * layout.keys[1000].records_per_s);
    }

    #[test]
    fn all_nodes_can_be_measured() {
        let layout = create_layout(20).unwrap();
        assert_eq!((sum_rates(&layout, true), sum_rates(&layout, false)), (20_000.0, 0.0));
        assert!(create_layout(21).err().unwrap().to_string().contains("--measured-nodes"));
    }
}
