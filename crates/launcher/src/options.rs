//! The options of a local cluster, and the node configurations that follow from them.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{anyhow, bail};
use forklog_api::{InitialNode, NodeConfig};

use crate::PortSelection;

/// Kafka, HTTP and peer.
pub(crate) const PORTS_PER_NODE: u16 = 3;

pub type NodeCustomizer = Arc<dyn Fn(&mut NodeConfig) + Send + Sync>;

#[derive(Clone)]
pub struct ClusterOptions {
    /// Holds `node-N/`, `node-N.toml`, `node-N.log` and `cluster.json`. It can exist already.
    pub directory: PathBuf,
    pub node_count: u16,
    /// Of `n` nodes, the one with index `i` (ID `i + 1`) has the Kafka port `base + i`, the HTTP
    /// port `base + n + i` and the peer port `base + 2n + i`.
    pub ports: PortSelection,
    /// The `forklog` binary. `None` means the current executable.
    pub binary: Option<PathBuf>,
    /// `KEY=VALUE` node settings for every node.
    pub settings: Vec<String>,
    /// Changes each node's configuration last, for example to route its peers through a proxy.
    pub customize_node: Option<NodeCustomizer>,
    pub ready_timeout: Duration,
    /// Requires TLS and authentication, with files in `security/`. A directory that has them stays so.
    pub is_secure: bool,
}

impl ClusterOptions {
    /// Returns options for the current executable on any free ports.
    pub fn new(directory: impl Into<PathBuf>, node_count: u16) -> Self {
        Self {
            directory: directory.into(),
            node_count,
            ports: PortSelection::default(),
            binary: None,
            settings: Vec::new(),
            customize_node: None,
            is_secure: false,
            ready_timeout: Duration::from_secs(120 + 2 * u64::from(node_count)),
        }
    }

    /// Returns the settings that all nodes share: the defaults, then the `FORKLOG_*` variables,
    /// then `settings`.
    pub(crate) fn resolve_shared_config(&self) -> anyhow::Result<NodeConfig> {
        let defaults = NodeConfig::default();
        let memory_limit_mb =
            get_memory_share_mb(self.node_count).clamp(32, defaults.memory_limit_mb);
        let mut config = NodeConfig { memory_limit_mb, ..defaults.clone() };
        config.apply_variables(|name| std::env::var_os(name)).map_err(|error| anyhow!(error))?;
        for assignment in &self.settings {
            config.apply_assignment(assignment).map_err(|error| anyhow!(error))?;
        }
        let is_changed_by_key = [
            ("node_id", config.node_id != defaults.node_id),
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
        shared_config: &NodeConfig,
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
        let create_config = |(index, node): (u16, &InitialNode)| {
            let mut config = NodeConfig {
                node_id: node.node_id,
                data_dir: directory.join(format!("node-{}", node.node_id)),
                kafka_address: format_address(0, index),
                http_address: format_address(1, index),
                peer_address: node.peer_address.clone(),
                initial_nodes: initial_nodes.clone(),
                ..shared_config.clone()
            };
            if let Some(customize_node) = &self.customize_node {
                customize_node(&mut config);
            }
            config
        };
        (0..).zip(&initial_nodes).map(create_config).collect()
    }
}

/// Divides half of the machine's memory among the nodes.
fn get_memory_share_mb(node_count: u16) -> u64 {
    let system = rustix::system::sysinfo();
    let total_bytes = system.totalram * u64::from(system.mem_unit);
    (total_bytes >> 21) / u64::from(node_count)
}
