//! The parameters of a run, and the profiles that give their defaults.

use std::ops::{Range, RangeInclusive};

use anyhow::ensure;
use clap::{Args, ValueEnum};
use serde::{Deserialize, Serialize};

use crate::record::RECORD_SIZE_RANGE;

pub const BYTES_PER_MB: f64 = 1e6;
/// As a lease, the minimum outlasts an agent's poll interval, and the maximum is an agent's limit.
const RETENTION_MS_RANGE: RangeInclusive<u64> = 10_000..=86_400_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Profile {
    /// 3 nodes; fits two cores.
    Small,
    /// 15 MB/s over 2,000 partitions, 400 groups, 3,000 agents that replay 450 MB/s.
    Freight,
    /// 3 nodes at 25 MB/s each, with their share of the partitions and agents.
    Node,
    /// `freight` with ten times the agents' demand.
    Overload,
    /// 1.5 GB/s, for a cluster on separate machines.
    Full,
    /// 300 MB/s over 20 partitions, without agents.
    Ingest,
    /// 15 MB/s over 2,000 partitions to one group on 3 nodes, without agents.
    Cpu,
}

/// What an agent does in each task.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Behavior {
    /// Forks, replays cold history of one partition, writes and reads back.
    Replay,
    /// Like `replay`, but every agent replays the same partition.
    HotPartition,
    /// Reads every partition of a fork from the beginning.
    Scan,
    /// Sends large fetches and never reads the responses.
    Stall,
    /// Appends to a fork without pause.
    AppendFlood,
    /// Forks repeatedly inside a highly compressed batch, and reads that batch.
    CompressedForkPoints,
    /// Creates and drops forks without pause.
    CreateStorm,
    /// Opens connections and requests all Metadata without pause.
    ConnectionStorm,
    /// Commits offsets of all partitions without pause, each time in a new group.
    GroupFlood,
    /// The same, always in one group.
    CommitLoop,
    /// Searches, streams and appends over HTTP and MCP, and reloads the console, without pause.
    Interfaces,
    /// Aggregates the history of one partition with SQL, without pause.
    Query,
    /// Replays history from the production topic, as a production client.
    Backfill,
    /// Holds its share of --idle-forks as continuous forks of all partitions, while agents run.
    ContinuousIdle,
    /// Reads the new records of a continuous fork, and appends one of its own each second.
    ContinuousRead,
    /// Forks, writes --fork-records, and has them promoted into the production topic.
    Promotion,
}

/// The Kafka client of production and of the agents' tasks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum ClientLibrary {
    /// forklog's own, which sends many partitions in one request.
    Builtin,
    /// librdkafka on its defaults; needs a build with `--features librdkafka`.
    Librdkafka,
    /// Kafka's Java client on its defaults, for production only; needs JDK 17, and its jars in CLASSPATH.
    Java,
}

/// What the values of the records contain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum RecordContent {
    /// A binary header and random JSON-like text.
    Text,
    /// A shipment event in JSON.
    Shipment,
}

/// The partitions to which a production producer writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum ProducerScope {
    /// All, by key.
    Topic,
    /// Those that the groups of its process read, as in release 0.1.
    Process,
}

/// The state of the replay nodes' caches when the run starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum ReplayCache {
    /// The whole history has been read through them once.
    Warm,
    /// Erased after the preload; needs a temporary cluster.
    Cold,
    /// Like `warm`, with room for a quarter of the history; needs a temporary cluster.
    Quarter,
    /// As the run finds them.
    Unchanged,
}

/// Declares each parameter once, as a field of `Workload` and as an optional flag.
macro_rules! define_workload {
    ($($(#[$attribute:meta])* $name:ident: $type:ty,)*) => {
        #[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
        pub struct Workload {
            $($(#[$attribute])* pub $name: $type,)*
        }

        #[derive(Args, Clone, Debug, Default)]
        #[command(next_help_heading = "Workload (the profile gives the defaults)")]
        pub struct WorkloadOverrides {
            $($(#[$attribute])* #[arg(long)] $name: Option<$type>,)*
        }

        impl WorkloadOverrides {
            pub fn apply(&self, defaults: Workload) -> Workload {
                Workload { $($name: self.$name.unwrap_or(defaults.$name),)* }
            }
        }
    };
}

define_workload! {
    /// Nodes of the local cluster
    nodes: u16,
    /// Replay nodes of the local cluster, in addition to --nodes
    replay_nodes: u16,
    /// State of the replay nodes' caches at the start
    replay_cache: ReplayCache,
    /// Kafka client of production and of the agents' tasks
    client: ClientLibrary,
    /// Partitions of the production topic
    partitions: u32,
    /// Production rate of keys and values, in MB/s
    ingest_mb_s: f64,
    /// Producers; each production process needs at least one
    producers: u32,
    /// Partitions to which each producer writes
    producer_scope: ProducerScope,
    /// How long a producer waits for more records
    linger_ms: u64,
    /// Size of every record; 0 means 200 B to 10 KB with a mean of 1 KB
    record_bytes: usize,
    /// What the values contain
    record_content: RecordContent,
    /// Distinct record keys
    keys: u32,
    /// Skew of the keys; 0 is uniform
    zipf_exponent: f64,
    /// Share of the producers and of the history's partitions that compress
    compressed_share: f64,
    /// Consumer groups that read each partition
    fan_out: u32,
    /// Partitions that each consumer group reads
    partitions_per_group: u32,
    /// Time between a group's offset commits
    commit_interval_ms: u64,
    /// Preloaded history that agents replay, in MB before replication
    history_mb: u64,
    /// Size of the preloaded batches; with 0 each has one record
    history_batch_kb: usize,
    /// Retention of the topic, and lease of the agents' forks, which then start in recent history;
    /// 0 keeps the cluster's default
    retention_ms: u64,
    /// Agents; each has its own connections and one active fork
    agents: u32,
    /// Agent tasks started each minute
    forks_per_minute: f64,
    /// Forks that exist and are not used
    idle_forks: u32,
    /// History that each task replays, in MB
    replay_mb: f64,
    /// Records that each task writes to its fork
    fork_records: u32,
    /// Share of the forks whose parent is a fork
    nested_share: f64,
    /// Share of the forks that inherit all partitions
    wide_share: f64,
    /// Share of the forks that are abandoned instead of dropped
    abandon_share: f64,
    /// Partitions that each agent reads with --behavior continuous-read
    followed_partitions: u32,
    /// What agents do
    behavior: Behavior,
    /// Forks that are created at once, a third into the agents' phase
    burst_forks: u32,
    /// Drop the idle forks and those of the burst at once, two thirds into the agents' phase
    drop_idle_forks: bool,
    /// Seconds of production before the first measured phase
    warmup_s: f64,
    /// Seconds of each measured phase
    phase_s: f64,
    /// Seconds of a control phase; 0 means --phase-s
    control_s: f64,
    /// Seconds for which agents run before their phase is measured
    ramp_s: f64,
    /// Seconds after the agents' phase in which started tasks can finish
    drain_s: f64,
    /// Pairs of a control phase and an agents' phase
    repeats: u32,
    /// Reverse the order of every second pair
    alternate: bool,
    /// Seconds between samples of the servers' disk, memory and file descriptors; 0 takes none
    sample_interval_s: u32,
    /// Seed of the arrival times, the keys and the agents' choices
    seed: u64,
}

const FREIGHT: Workload = Workload {
    nodes: 6,
    replay_nodes: 0,
    replay_cache: ReplayCache::Warm,
    client: ClientLibrary::Builtin,
    partitions: 2000,
    ingest_mb_s: 15.0,
    producers: 8,
    producer_scope: ProducerScope::Topic,
    linger_ms: 1,
    record_bytes: 0,
    record_content: RecordContent::Text,
    keys: 100_000,
    zipf_exponent: 0.9,
    compressed_share: 0.25,
    fan_out: 4,
    partitions_per_group: 20,
    commit_interval_ms: 5000,
    history_mb: 10_800,
    history_batch_kb: 0,
    retention_ms: 0,
    agents: 3000,
    forks_per_minute: 500.0,
    idle_forks: 27_000,
    replay_mb: 54.0,
    fork_records: 3000,
    nested_share: 1.0 / 3.0,
    wide_share: 0.2,
    abandon_share: 0.2,
    followed_partitions: 1,
    behavior: Behavior::Replay,
    burst_forks: 0,
    drop_idle_forks: false,
    warmup_s: 10.0,
    phase_s: 40.0,
    control_s: 0.0,
    ramp_s: 5.0,
    drain_s: 10.0,
    repeats: 1,
    alternate: false,
    sample_interval_s: 0,
    seed: 1,
};

const WITHOUT_AGENTS: Workload = Workload {
    nodes: 3,
    record_bytes: 1000,
    zipf_exponent: 0.0,
    compressed_share: 0.0,
    fan_out: 1,
    history_mb: 0,
    agents: 0,
    idle_forks: 0,
    phase_s: 20.0,
    ..FREIGHT
};

impl Profile {
    pub fn get_workload(self) -> Workload {
        match self {
            Self::Small => Workload {
                nodes: 3,
                partitions: 40,
                ingest_mb_s: 0.5,
                producers: 4,
                fan_out: 2,
                history_mb: 400,
                agents: 30,
                forks_per_minute: 180.0,
                idle_forks: 270,
                replay_mb: 5.0,
                fork_records: 300,
                warmup_s: 2.0,
                phase_s: 10.0,
                ramp_s: 1.0,
                drain_s: 3.0,
                ..FREIGHT
            },
            Self::Freight => FREIGHT,
            Self::Node => Workload {
                nodes: 3,
                partitions: 100,
                ingest_mb_s: 75.0,
                history_mb: 5400,
                agents: 150,
                idle_forks: 1350,
                phase_s: 30.0,
                ..FREIGHT
            },
            Self::Overload => Workload { forks_per_minute: 5000.0, ..FREIGHT },
            Self::Full => Workload {
                nodes: 60,
                ingest_mb_s: 1500.0,
                producers: 160,
                history_mb: 1_080_000,
                replay_mb: 5400.0,
                phase_s: 60.0,
                ramp_s: 60.0,
                drain_s: 120.0,
                ..FREIGHT
            },
            Self::Ingest => Workload {
                partitions: 20,
                ingest_mb_s: 300.0,
                producers: 4,
                linger_ms: 10,
                partitions_per_group: 5,
                warmup_s: 5.0,
                ..WITHOUT_AGENTS
            },
            Self::Cpu => Workload {
                producers: 1,
                linger_ms: 5,
                partitions_per_group: 2000,
                ..WITHOUT_AGENTS
            },
        }
    }
}

impl Workload {
    /// Returns an error that names the first invalid flag.
    pub fn validate(&self) -> anyhow::Result<()> {
        let history_minimum = if self.agents > 0 { self.replay_mb.max(1.0) } else { 0.0 };
        let checks = [
            ("partitions", self.partitions.into(), 1.0, 1e5),
            ("ingest-mb-s", self.ingest_mb_s, 0.001, 1e5),
            ("producers", self.producers.into(), 1.0, 1e3),
            ("linger-ms", self.linger_ms as f64, 0.0, 1e4),
            ("keys", self.keys.into(), 1.0, 1e7),
            ("zipf-exponent", self.zipf_exponent, 0.0, 10.0),
            ("compressed-share", self.compressed_share, 0.0, 1.0),
            ("fan-out", self.fan_out.into(), 1.0, 1e3),
            ("partitions-per-group", self.partitions_per_group.into(), 1.0, 1e5),
            ("commit-interval-ms", self.commit_interval_ms as f64, 1.0, 1e7),
            ("replay-mb", self.replay_mb, 0.01, 1e6),
            ("history-mb", self.history_mb as f64, history_minimum, 1e9),
            ("history-batch-kb", self.history_batch_kb as f64, 0.0, 900.0),
            ("agents", self.agents.into(), 0.0, 1e6),
            ("forks-per-minute", self.forks_per_minute, 0.01, 1e7),
            ("fork-records", self.fork_records.into(), 0.0, 1e6),
            ("followed-partitions", self.followed_partitions.into(), 1.0, self.partitions.into()),
            ("nested-share", self.nested_share, 0.0, 1.0),
            ("wide-share", self.wide_share, 0.0, 1.0),
            ("abandon-share", self.abandon_share, 0.0, 1.0),
            ("warmup-s", self.warmup_s, 0.0, 86_400.0),
            ("phase-s", self.phase_s, 1.0, 86_400.0),
            ("control-s", self.control_s, 0.0, 86_400.0),
            ("burst-forks", self.burst_forks.into(), 0.0, 1e6),
            ("ramp-s", self.ramp_s, 0.0, 86_400.0),
            ("drain-s", self.drain_s, 0.0, 86_400.0),
            ("repeats", self.repeats.into(), 1.0, 1e3),
        ];
        for (flag, value, minimum, maximum) in checks {
            ensure!(
                (minimum..=maximum).contains(&value),
                "--{flag} must be from {minimum} to {maximum}, but is {value}"
            );
        }
        ensure!(
            self.record_bytes == 0 || RECORD_SIZE_RANGE.contains(&self.record_bytes),
            "--record-bytes must be 0 or in {RECORD_SIZE_RANGE:?}, but is {}",
            self.record_bytes
        );
        ensure!(
            self.record_bytes == 0 || self.record_content == RecordContent::Text,
            "--record-content shipment needs --record-bytes 0, but it is {}",
            self.record_bytes
        );
        crate::drivers::select_driver(self.client)?;
        if self.has_retention() {
            ensure!(
                RETENTION_MS_RANGE.contains(&self.retention_ms),
                "--retention-ms must be 0 or in {RETENTION_MS_RANGE:?}, but is {}",
                self.retention_ms
            );
            // The agents' forks would expire in a control phase that follows an agents' phase.
            ensure!(
                self.agents == 0 || (self.repeats == 1 && self.behavior == Behavior::Replay),
                "--retention-ms with agents needs --repeats 1 and --behavior replay"
            );
        }
        Ok(())
    }

    pub fn has_retention(&self) -> bool {
        self.retention_ms > 0
    }

    /// Returns whether the agents need forks whatever their behavior.
    pub fn has_fork_scenario(&self) -> bool {
        self.has_retention() || self.burst_forks > 0 || self.drop_idle_forks
    }

    pub fn get_control_s(&self) -> f64 {
        if self.control_s > 0.0 { self.control_s } else { self.phase_s }
    }

    /// Returns the relative frequency of a production key.
    pub fn get_key_weight(&self, key_index: u32) -> f64 {
        f64::from(key_index + 1).powf(-self.zipf_exponent)
    }

    /// A block is a range of partitions that `fan_out` groups of one process read.
    pub fn get_block_count(&self) -> u32 {
        self.partitions.div_ceil(self.partitions_per_group)
    }

    pub fn get_block_partitions(&self, block: u32) -> Range<u32> {
        let start = block * self.partitions_per_group;
        start..self.partitions.min(start + self.partitions_per_group)
    }

    /// Returns the replay rate that the agents request, in MB/s.
    pub fn get_replay_demand_mb_s(&self) -> f64 {
        if self.agents == 0 { 0.0 } else { self.replay_mb * self.forks_per_minute / 60.0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_profile_is_valid() {
        for profile in Profile::value_variants() {
            profile.get_workload().validate().unwrap();
        }
    }

    #[test]
    fn freight_has_400_groups_and_450_mb_s_of_replay() {
        assert_eq!(FREIGHT.get_block_count() * FREIGHT.fan_out, 400);
        assert_eq!(FREIGHT.get_replay_demand_mb_s(), 450.0);
    }

    #[test]
    fn invalid_override_is_named() {
        let overrides = WorkloadOverrides { wide_share: Some(f64::NAN), ..Default::default() };
        let error = overrides.apply(FREIGHT).validate().unwrap_err();
        assert_eq!(error.to_string(), "--wide-share must be from 0 to 1, but is NaN");
    }
}
