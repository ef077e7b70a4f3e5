//! The size and the timing of a workload.

use std::time::Duration;

use clap::ValueEnum;

use super::Generator;

#[derive(Clone, Debug)]
pub struct WorkloadOptions {
    pub seed: u64,
    /// Starts the name of every topic and fork. Workloads on one cluster need different prefixes.
    pub topic_prefix: String,
    /// Of each topic; at least 1.
    pub partition_count: i32,
    pub producer_count: usize,
    /// The number of tail readers, and of random readers.
    pub reader_count: usize,
    /// Clients that own forks. Two of every three are agents.
    pub forker_count: usize,
    /// Clients that promote the continuous and severed forks of one more topic.
    pub promoter_count: usize,
    /// The most that the cluster can have. Unless it is 0, the agents and half of the other clients
    /// use them.
    pub replay_node_count: usize,
    /// Further clients, each with its own topics.
    pub generators: Vec<Generator>,
    /// The mean time between two steps of a client. A step has about two operations.
    pub step_interval: Duration,
    pub request_timeout: Duration,
    /// Bounds [`Workload::finish`] and [`Workload::clean_up`].
    pub finish_timeout: Duration,
    pub short_retention_ms: u64,
    pub short_lease_ms: u64,
    pub long_lease_ms: u64,
    pub temporary_topic_lifetime: Duration,
}

impl WorkloadOptions {
    /// About 200 operations a second, for the simulator.
    pub fn new_light(seed: u64) -> Self {
        Self {
            seed,
            topic_prefix: "verify".into(),
            partition_count: 3,
            producer_count: 3,
            reader_count: 1,
            forker_count: 3,
            promoter_count: 2,
            replay_node_count: 0,
            generators: Generator::value_variants().into(),
            step_interval: Duration::from_millis(100),
            request_timeout: Duration::from_secs(2),
            finish_timeout: Duration::from_secs(120),
            short_retention_ms: 3000,
            short_lease_ms: 2000,
            long_lease_ms: 3_600_000,
            temporary_topic_lifetime: Duration::from_secs(7),
        }
    }

    /// About 2,000 operations a second, for real processes.
    pub fn new_heavy(seed: u64) -> Self {
        Self {
            partition_count: 6,
            producer_count: 6,
            reader_count: 3,
            forker_count: 6,
            promoter_count: 3,
            step_interval: Duration::from_millis(20),
            finish_timeout: Duration::from_secs(300),
            temporary_topic_lifetime: Duration::from_secs(15),
            ..Self::new_light(seed)
        }
    }
}
