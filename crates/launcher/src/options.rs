//! The options of a local cluster, and the node configurations that follow from them.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{anyhow, bail};
use forklog_api::{InitialNode, NodeConfig, NodeRole};

use crate::PortSelection;

/// Kafka, HTTP and peer.
pub(crate) const PORTS_PER_NODE: u16 = 3;
const FULL_SIZE_NODE_COUNT: u16 = 3;

pub type NodeCustomizer = Arc<dyn Fn(&mut NodeConfig) + Send + Sync>;

#[derive(Clone)]
pub struct ClusterOptions {
    /// Holds `node-N/`, `node-N.toml`, `node-N.log` and `cluster.json`. It can exist already.
    pub directory: PathBuf,
    /// The number of storage nodes.
    pub node_count: u16,
    /// The replay nodes take the IDs after the storage nodes'.
    pub replay_node_count: u16,
    /// Of `n` storage nodes, the one with index `i` (ID `i + 1`) has the Kafka port `base + i`, the HTTP
    /// port `base + n + i` and the peer port `base + 2n + i`. Each replay node takes the next
    /// three ports, in that order.
    pub ports: PortSelection,
    /// The `forklog` binary. `None` means the current executable.
    pub binary: Option<PathBuf>,
    /// Each storage node has the threads that `forklog server` starts on this many cores.
    pub node_core_count: usize,
    /// `KEY=VALUE` node settings for every node.
    pub settings: Vec<String>,
    /// `KEY=VALUE` settings for the replay nodes, which override `settings`.
    pub replay_settings: Vec<String>,
    /// Changes each node's configuration last, for example to route its peers through a proxy.
    pub customize_node: Option<NodeCustomizer>,
    pub ready_timeout: Duration,
    /// Requires TLS and authentication, with files in `security/`. A directory that has them stays so.
    pub is_secure: bool,
}

impl ClusterOptions {
    /// Returns options for the current executable on any free ports, with the fewest threads.
    pub fn new(directory: impl Into<PathBuf>, node_count: u16) -> Self {
        Self {
            directory: directory.into(),
            node_count,
            replay_node_count: 0,
            ports: PortSelection::default(),
            binary: None,
            node_core_count: 1,
            settings: Vec::new(),
            replay_settings: Vec::new(),
            customize_node: None,
            is_secure: false,
            ready_timeout: Duration::from_secs(120 + 2 * u64::from(node_count)),
        }
    }

    pub(crate) fn get_total_node_count(&self) -> u16 {
        self.node_count.saturating_add(self.replay_node_count)
    }

    /// Returns the settings that the nodes of `role` share: the defaults, then the `FORKLOG_*`
    /// variables, then `settings` and `replay_settings`.
    pub(crate) fn resolve_shared_config(&self, role: NodeRole) -> anyhow::Result<NodeConfig> {
        let defaults = NodeConfig::default();
        let memory_limit_mb =
            get_memory_share_mb(self.get_total_node_count()).clamp(32, defaults.memory_limit_mb);
        let mut config = NodeConfig { memory_limit_mb, ..defaults.clone() };
        if role == NodeRole::Replay {
            // The replay nodes share half of the cores.
            let core_count = std::thread::available_parallelism()?.get() / 2;
            let core_share = core_count / usize::from(self.replay_node_count.max(1));
            config.fork_threads = core_share.max(defaults.fork_threads);
        } else {
            config.size_storage_threads(self.node_core_count);
        }
        config.apply_variables(|name| std::env::var_os(name)).map_err(|error| anyhow!(error))?;
        let replay_settings = self.replay_settings.iter().filter(|_| role == NodeRole::Replay);
        for assignment in self.settings.iter().chain(replay_settings) {
            config.apply_assignment(assignment).map_err(|error| anyhow!(error))?;
        }
        let is_changed_by_key = [
            ("node_id", config.node_id != defaults.node_id),
            ("role", config.role != defaults.role),
            ("data_dir", config.data_dir != defaults.data_dir),
            ("kafka_address", config.kafka_address != defaults.kafka_address),
            ("advertised_kafka_address", config.advertised_kafka_address.is_some()),
            ("http_address", config.http_address != defaults.http_address),
            ("peer_address", config.peer_address != defaults.peer_address),
            ("initial_nodes", config.initial_nodes != defaults.initial_nodes),
        ];
        if let Some((key, _)) = is_changed_by_key.iter().find(|(_, is_changed)| *is_changed) {
            bail!("{key} cannot be set: a local cluster assigns it to each node");
        }
        config.validate().map_err(|error| anyhow!(error))?;
        Ok(config)
    }

    pub(crate) fn create_node_configs(
        &self,
        [storage_config, replay_config]: &[NodeConfig; 2],
        directory: &Path,
        base_port: u16,
    ) -> Vec<NodeConfig> {
        let format_address = |block: u16, index: u16| {
            format!("127.0.0.1:{}", base_port + block * self.node_count + index)
        };
        let initial_nodes: Vec<_> = (0..self.node_count)
            .map(|index| InitialNode {
                node_id: u32::from(index) + 1,
                peer_address: format_address(2, index),
            })
            .collect();
        let create_storage_config = |index: u16| NodeConfig {
            kafka_address: format_address(0, index),
            http_address: format_address(1, index),
            peer_address: format_address(2, index),
            initial_nodes: initial_nodes.clone(),
            ..storage_config.clone()
        };
        let create_replay_config = |index: u16| NodeConfig {
            role: NodeRole::Replay,
            kafka_address: format_address(PORTS_PER_NODE, PORTS_PER_NODE * index),
            http_address: format_address(PORTS_PER_NODE, PORTS_PER_NODE * index + 1),
            peer_address: format_address(PORTS_PER_NODE, PORTS_PER_NODE * index + 2),
            seed_addresses: initial_nodes.iter().map(|node| node.peer_address.clone()).collect(),
            ..replay_config.clone()
        };
        let mut configs = Vec::from_iter((0..self.node_count).map(create_storage_config));
        configs.extend((0..self.replay_node_count).map(create_replay_config));
        for (node_id, config) in (1..).zip(&mut configs) {
            config.node_id = node_id;
            config.data_dir = directory.join(format!("node-{node_id}"));
            if let Some(customize_node) = &self.customize_node {
                customize_node(config);
            }
        }
        configs
    }
}

/// Returns the cores for which each of `node_count` storage nodes on this machine is sized: all of
/// them up to `FULL_SIZE_NODE_COUNT` nodes. More nodes divide them.
pub fn get_node_core_count(node_count: u16) -> std::io::Result<usize> {
    let divisor = if node_count <= FULL_SIZE_NODE_COUNT { 1 } else { usize::from(node_count) };
    Ok(std::thread::available_parallelism()?.get() / divisor)
}

/// Divides half of the machine's memory among the nodes.
fn get_memory_share_mb(node_count: u16) -> u64 {
    let system = rustix::system::sysinfo();
    let total_bytes = system.totalram * u64::from(system.mem_unit);
    (total_bytes >> 21) / u64::from(node_count)
}
