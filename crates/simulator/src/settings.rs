//! The settings of one run. Each seed enables its own subset of faults and draws every size and
//! delay independently (swarm testing), because a fault that is always present masks the bugs of others.

use std::time::Duration;

use forklog_api::NodeConfig;
use forklog_simenv::{Latency, NetworkProfile, SchedulingProfile};
use forklog_verify::generate_clock_offsets_ms;
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::nemesis::Fault;

/// Of generated settings, with the spare nodes and the replay nodes.
const MAX_NODE_COUNT: usize = 13;

pub(crate) fn choose_value<T: Copy>(random: &mut impl Rng, values: &[T]) -> T {
    *values.choose(random).expect("`values` is not empty")
}

#[derive(Clone, Debug)]
pub struct ClusterSettings {
    pub node_count: u32,
    /// Nodes with the next IDs, which [`crate::Cluster::start_spare_node`] joins to the cluster.
    pub spare_node_count: u32,
    /// They have the IDs after the spare nodes'.
    pub replay_node_count: u32,
    /// For [`crate::Cluster::start_spare_replay_node`].
    pub spare_replay_node_count: u32,
    /// Nodes take the racks in turn. With 0, they have none.
    pub rack_count: u32,
    /// The settings that all nodes share. The cluster sets IDs, addresses and the data directory.
    pub node_config: NodeConfig,
    pub network_profile: NetworkProfile,
    pub disk_latency: Latency,
    pub scheduling_profile: SchedulingProfile,
    /// The errors of the wall clocks, which the nodes take in turn.
    pub clock_offsets_ms: Vec<i64>,
}

impl Default for ClusterSettings {
    /// Three nodes and one shard, so that a partition and a group have the same leader.
    fn default() -> Self {
        Self {
            node_count: 3,
            spare_node_count: 0,
            replay_node_count: 0,
            spare_replay_node_count: 0,
            rack_count: 0,
            node_config: NodeConfig {
                initial_shard_count: Some(1),
                memory_limit_mb: 32,
                segment_size_kb: Some(8),
                wal_file_size_kb: Some(64),
                scrub_interval_ms: 3000,
                ..NodeConfig::default()
            },
            network_profile: NetworkProfile::default(),
            disk_latency: Latency { delay_probability: 0.3, max_delay_ms: 2, ..Latency::default() },
            scheduling_profile: SchedulingProfile::default(),
            clock_offsets_ms: vec![3, -20, 35, -47, 12],
        }
    }
}

impl ClusterSettings {
    pub fn generate(random: &mut impl Rng) -> Self {
        let has_replay_nodes = random.random_bool(0.5);
        Self {
            node_count: choose_value(random, &[3, 3, 3, 4, 5]),
            spare_node_count: 3,
            replay_node_count: if has_replay_nodes {
                choose_value(random, &[0, 1, 1, 2, 2, 2, 3, 3])
            } else {
                0
            },
            spare_replay_node_count: if has_replay_nodes { 2 } else { 0 },
            rack_count: choose_value(random, &[0, 0, 2, 3]),
            node_config: NodeConfig {
                initial_shard_count: Some(random.random_range(1..=4)),
                memory_limit_mb: choose_value(random, &[32, 32, 64]),
                segment_size_kb: Some(choose_value(random, &[2, 8, 32, 256])),
                wal_file_size_kb: Some(choose_value(random, &[16, 64, 256, 1024])),
                blob_min_batch_bytes: choose_value(random, &[64, 500, 3000, 1 << 20]),
                blob_min_rate_mb_s: 0,
                election_timeout_ms: choose_value(random, &[300, 600, 600, 1000]),
                scrub_interval_ms: choose_value(random, &[2000, 5000, 10_000]),
                rebuild_timeout_ms: choose_value(random, &[1000, 3000, 300_000]),
                load_window_ms: 4000,
                production_threads: random.random_range(1..=2),
                fork_threads: random.random_range(1..=2),
                ..NodeConfig::default()
            },
            network_profile: NetworkProfile {
                latency: generate_latency(random, &[0.1, 0.5, 1.0], &[1, 3, 10]),
                buffer_bytes: choose_value(random, &[16 << 10, 256 << 10, 4 << 20]),
                short_read_probability: choose_value(random, &[0.0, 0.05, 0.3]),
                ..NetworkProfile::default()
            },
            disk_latency: generate_latency(random, &[0.05, 0.3, 1.0], &[1, 2, 5]),
            scheduling_profile: SchedulingProfile {
                requeue_probability: choose_value(random, &[0.0, 0.1, 0.5]),
                latency: generate_latency(random, &[0.0, 0.01, 0.05], &[1, 3]),
            },
            clock_offsets_ms: generate_clock_offsets_ms(random, MAX_NODE_COUNT),
        }
    }
}

fn generate_latency(random: &mut impl Rng, probabilities: &[f64], delays_ms: &[u64]) -> Latency {
    Latency {
        delay_probability: choose_value(random, probabilities),
        max_delay_ms: choose_value(random, delays_ms),
        spike_probability: choose_value(random, &[0.0, 0.0002, 0.002]),
        max_spike_ms: choose_value(random, &[20, 100]),
    }
}

#[derive(Clone, Debug)]
pub struct FaultSettings {
    pub enabled_faults: Vec<Fault>,
    /// The time after which no new fault starts.
    pub injection_duration: Duration,
    /// The longest time between two faults of one lane.
    pub max_interval_ms: u64,
    pub max_fault_duration_ms: u64,
    /// The number of process and disk faults that can overlap.
    pub node_lane_count: usize,
}

impl FaultSettings {
    pub fn generate(random: &mut impl Rng) -> Self {
        let probability = choose_value(random, &[0.15, 0.4, 0.8]);
        Self {
            enabled_faults: Fault::list_all().filter(|_| random.random_bool(probability)).collect(),
            injection_duration: Duration::from_secs(random.random_range(10..=30)),
            max_interval_ms: choose_value(random, &[500, 3000, 8000]),
            max_fault_duration_ms: choose_value(random, &[500, 3000, 8000]),
            node_lane_count: random.random_range(1..=2),
        }
    }
}
