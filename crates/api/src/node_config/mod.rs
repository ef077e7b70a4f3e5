//! The settings of one node. `docs/reference/configuration.md` describes each.

mod sources;
mod validation;

use std::fmt::{self, Display};
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

pub use self::sources::VARIABLE_PREFIX;
use crate::Quotas;
use crate::address::check_connectable;

pub const NODE_ID_RANGE: RangeInclusive<u32> = 1..=65_535;
/// The versions of the peer protocol that this build speaks. `docs/operations/operations.md` lists them.
pub const PROTOCOL_VERSION_RANGE: RangeInclusive<u32> = 5..=7;

/// The administrator whose password is that of `admin_password_hash`.
pub const CONFIG_ADMIN_NAME: &str = "admin";

const HOUR_MS: u64 = 3_600_000;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeRole {
    /// Holds replicas, and serves production.
    #[default]
    Storage,
    /// Serves agents from a cache, and holds no replica.
    Replay,
}

impl Display for NodeRole {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&format!("{self:?}").to_lowercase())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NodeConfig {
    /// Also the Kafka broker ID.
    pub node_id: u32,
    pub role: NodeRole,
    pub cluster_id: String,
    pub data_dir: PathBuf,
    pub kafka_address: String,
    /// The address that clients are told to connect to. Required if `kafka_address` is a wildcard.
    pub advertised_kafka_address: Option<String>,
    pub peer_address: String,
    /// The address that peers are told to connect to. Required to join if `peer_address` is a wildcard.
    pub advertised_peer_address: Option<String>,
    pub http_address: String,
    /// The nodes that form the cluster, the same on all of them. Empty means this node alone, unless it
    /// has `seed_addresses`.
    pub initial_nodes: Vec<InitialNode>,
    /// Peer addresses of members of the cluster that this node joins.
    pub seed_addresses: Vec<String>,
    pub rack: Option<String>,
    /// For how long a node is down before its replicas are rebuilt on others.
    pub rebuild_timeout_ms: u64,
    /// MiB a second that a node sends, and that it receives, for replicas that move.
    pub move_rate_mb: u64,
    pub balancing_enabled: bool,
    /// Sends Java's producers back to `bootstrap.servers` when a node goes silent, which takes their
    /// wait from 30 s to 1.4 s. It is off because a producer that then selects the silent node stops for
    /// all partitions. Turn it on if every producer bootstraps from a load balancer with health checks.
    /// See "Rebootstrapping" in `journal/decisions/client-failover.md`.
    pub rebootstrap_enabled: bool,
    /// Whether this node directs the consumers of the partitions that it leads to other replicas.
    pub follower_reads_enabled: bool,
    /// The time over which a shard's append rate is averaged for balancing.
    pub load_window_ms: u64,
    /// A shard with more tails is not split, since its last step takes time for each.
    pub max_split_tails: u64,
    pub memory_limit_mb: u64,
    pub disk_limit_mb: Option<u64>,
    /// `s3://BUCKET/PREFIX` or `file:///DIRECTORY`. With it, history burdens neither disks nor
    /// recovery. It is unset because it needs a bucket, and cannot be undone. Set it once history
    /// outgrows the disks. See `journal/decisions/object-store.md`.
    pub object_store_url: Option<String>,
    /// The grace period before an unused object is deleted.
    pub object_deletion_delay_ms: u64,
    /// The chunks that one manifest lists.
    pub object_manifest_chunks: usize,
    /// The default of the topic config `local.retention.ms`.
    pub local_retention_ms: i64,
    pub production_threads: usize,
    pub fork_threads: usize,
    /// For a librdkafka producer that fills its request window. 8 saves it up to 2 ms more than 4, but its threads
    /// then slow a client that lacks CPU time: see `journal/decisions/broker-aliases.md`.
    pub max_broker_ids_per_node: usize,
    /// How much fork work may add to the tail latency of production appends.
    pub max_fork_delay_us: u64,
    /// See [`NodeConfig::get_initial_shard_count`].
    pub initial_shard_count: Option<u32>,
    /// Derived from `memory_limit_mb` by default.
    pub segment_size_kb: Option<u64>,
    pub wal_file_size_kb: Option<u64>,
    /// Batches of this size are written once, while they arrive faster than `blob_min_rate_mb_s`.
    pub blob_min_batch_bytes: usize,
    pub blob_min_rate_mb_s: u64,
    pub election_timeout_ms: u64,
    /// Keeps the cluster from using a later protocol version, so that an upgrade can be undone. It is
    /// unset because it disables the commands of later versions. Set it for the duration of an
    /// upgrade. See "Protocol versions" in `journal/decisions/failover.md`.
    pub max_protocol_version: Option<u32>,
    pub max_fork_lease_ms: i64,
    pub scrub_interval_ms: u64,
    /// The time within which dropped records leave all files.
    pub erasure_deadline_ms: u64,
    /// For tests on one machine: it is added to this node's wall clock.
    pub clock_offset_ms: Option<i32>,
    /// For consumers with `group.protocol=consumer`, which cannot choose these themselves.
    pub group_consumer_heartbeat_interval_ms: u64,
    pub group_consumer_session_timeout_ms: u64,
    /// The default of the topic config `producer.idempotence.required`.
    pub producer_idempotence_required: bool,
    /// The default of the creation config `name.reuse`: anybody can take a dropped name at once, and a
    /// recreated topic starts at offset 0. It is off because a consumer of the old log can then skip
    /// records of the new one. Turn it on for programs that need fixed names, and stop their consumers
    /// before each drop. See `journal/decisions/retired-names.md`.
    pub name_reuse: bool,
    /// Allows a listener off loopback without TLS and authentication, which saves the certificates
    /// and the CPU time of TLS. It is off because any host that reaches a port could then read and
    /// change all data. Turn it on only on a trusted, isolated network, such as for a benchmark. See
    /// `journal/decisions/authentication.md`.
    pub insecure: bool,
    pub tls_certificate_file: Option<PathBuf>,
    pub tls_key_file: Option<PathBuf>,
    pub tls_ca_file: Option<PathBuf>,
    /// Defines the user `admin`, and makes every client authenticate.
    pub admin_password_hash: Option<crate::Secret>,
    pub max_connections: u64,
    pub connection_idle_timeout_ms: u64,
    pub quota_live_forks: u64,
    pub quota_forks_per_minute: u64,
    pub quota_tails: u64,
    pub quota_tail_mb: u64,
    pub quota_replay_mb_per_second: u64,
    pub quota_connections: u64,
}

impl Default for NodeConfig {
    fn default() -> Self {
        Self {
            node_id: 1,
            role: NodeRole::Storage,
            cluster_id: Self::DEFAULT_CLUSTER_ID.into(),
            data_dir: "forklog-data".into(),
            kafka_address: "127.0.0.1:9092".into(),
            advertised_kafka_address: None,
            peer_address: "127.0.0.1:9094".into(),
            http_address: "127.0.0.1:9093".into(),
            advertised_peer_address: None,
            initial_nodes: Vec::new(),
            seed_addresses: Vec::new(),
            rack: None,
            rebuild_timeout_ms: 300_000,
            move_rate_mb: 64,
            max_fork_delay_us: 2000,
            balancing_enabled: true,
            rebootstrap_enabled: false,
            follower_reads_enabled: true,
            load_window_ms: 600_000,
            max_split_tails: 20_000,
            memory_limit_mb: 1024,
            disk_limit_mb: None,
            object_store_url: None,
            object_deletion_delay_ms: 24 * HOUR_MS,
            object_manifest_chunks: 128,
            local_retention_ms: HOUR_MS as i64,
            production_threads: 1,
            fork_threads: 2,
            max_broker_ids_per_node: 4,
            initial_shard_count: None,
            segment_size_kb: None,
            wal_file_size_kb: None,
            blob_min_batch_bytes: 12 << 10,
            blob_min_rate_mb_s: 100,
            election_timeout_ms: 600,
            max_protocol_version: None,
            max_fork_lease_ms: 24 * HOUR_MS as i64,
            scrub_interval_ms: 7 * 24 * HOUR_MS,
            erasure_deadline_ms: 600_000,
            clock_offset_ms: None,
            group_consumer_heartbeat_interval_ms: 3_000,
            group_consumer_session_timeout_ms: 45_000,
            producer_idempotence_required: true,
            name_reuse: false,
            insecure: false,
            tls_certificate_file: None,
            tls_key_file: None,
            tls_ca_file: None,
            admin_password_hash: None,
            max_connections: 50_000,
            connection_idle_timeout_ms: 600_000,
            quota_live_forks: 100_000,
            quota_forks_per_minute: 120_000,
            quota_tails: 5_000_000,
            quota_tail_mb: 64 << 10,
            quota_replay_mb_per_second: 4096,
            quota_connections: 10_000,
        }
    }
}

impl NodeConfig {
    pub const DEFAULT_CLUSTER_ID: &str = "forklog";

    pub fn is_replay_node(&self) -> bool {
        self.role == NodeRole::Replay
    }

    /// Sets the thread counts of a storage node that has `core_count` cores.
    pub fn size_storage_threads(&mut self, core_count: usize) {
        self.production_threads = (core_count / 8).clamp(if core_count < 6 { 1 } else { 2 }, 4);
        self.fork_threads = (core_count / 2).clamp(2, 8);
    }

    pub fn get_advertised_kafka_address(&self) -> &str {
        self.advertised_kafka_address.as_deref().unwrap_or(&self.kafka_address)
    }

    pub fn get_advertised_peer_address(&self) -> &str {
        let own_entry = self.initial_nodes.iter().find(|node| node.node_id == self.node_id);
        let address = self.advertised_peer_address.as_ref();
        address.or(own_entry.map(|node| &node.peer_address)).unwrap_or(&self.peer_address)
    }

    /// The advertised Kafka host with the HTTP port, unless the HTTP listener has a host of its own.
    pub fn get_advertised_http_address(&self) -> String {
        let split_address = |address| str::rsplit_once(address, ':').unwrap_or_default();
        let (http_host, http_port) = split_address(&self.http_address);
        let is_shared_host = http_host == split_address(&self.kafka_address).0
            || check_connectable(&self.http_address).is_err();
        match is_shared_host {
            true => format!("{}:{http_port}", split_address(self.get_advertised_kafka_address()).0),
            false => self.http_address.clone(),
        }
    }

    /// Whether the node names no peer, so that it forms a cluster of its own without a request.
    pub fn is_standalone(&self) -> bool {
        self.initial_nodes.is_empty() && self.seed_addresses.is_empty()
    }

    /// Returns `initial_nodes` sorted by ID, or this node alone if it is standalone.
    pub fn get_initial_nodes(&self) -> Vec<InitialNode> {
        let mut nodes = self.initial_nodes.clone();
        if self.is_standalone() {
            nodes.push(InitialNode {
                node_id: self.node_id,
                peer_address: self.get_advertised_peer_address().into(),
            });
        }
        nodes.sort_by_key(|node| node.node_id);
        nodes
    }

    /// Returns `initial_shard_count`, by default 8 for each initial node and at least 48.
    pub fn get_initial_shard_count(&self) -> u32 {
        self.initial_shard_count.unwrap_or((8 * self.initial_nodes.len() as u32).max(48))
    }

    /// Returns `max_protocol_version`, by default the highest that this build speaks.
    pub fn get_max_protocol_version(&self) -> u32 {
        self.max_protocol_version.unwrap_or(*PROTOCOL_VERSION_RANGE.end())
    }

    pub fn is_authentication_required(&self) -> bool {
        self.admin_password_hash.is_some()
    }

    /// The quotas of a service or an agent that has none of its own.
    pub fn get_default_quotas(&self) -> Quotas {
        Quotas {
            live_forks: Some(self.quota_live_forks),
            forks_per_minute: Some(self.quota_forks_per_minute),
            tails: Some(self.quota_tails),
            tail_mb: Some(self.quota_tail_mb),
            replay_mb_per_second: Some(self.quota_replay_mb_per_second),
            connections: Some(self.quota_connections),
        }
    }
}

/// An initial member of the cluster, written as `NODE_ID@HOST:PORT`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct InitialNode {
    pub node_id: u32,
    pub peer_address: String,
}

impl FromStr for InitialNode {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse_parts = || {
            let (node_id, peer_address) = text.split_once('@')?;
            let node_id = node_id.trim().parse().ok()?;
            Some(Self { node_id, peer_address: peer_address.trim().into() })
        };
        parse_parts().ok_or_else(|| {
            format!("expected NODE_ID@HOST:PORT, such as 1@10.0.0.1:9094, but got {text:?}")
        })
    }
}

impl Display for InitialNode {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}@{}", self.node_id, self.peer_address)
    }
}

impl TryFrom<String> for InitialNode {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<InitialNode> for String {
    fn from(node: InitialNode) -> String {
        node.to_string()
    }
}
