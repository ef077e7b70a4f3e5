//! The cluster under test: a temporary local one, or one that exists.

use std::path::PathBuf;

use anyhow::{Context, bail, ensure};
use clap::Args;
use forklog_api::{ClusterFile, NodeRole};
use forklog_client::{CredentialArguments, Credentials};
use forklog_launcher::{
    ClusterOptions, LocalCluster, PortSelection, get_node_core_count, listen_for_termination,
};
use parking_lot::Mutex;
use tempfile::TempDir;

use crate::resources::{MetricsEndpoint, ProcessSource, read_total_usage};
use crate::workload::BYTES_PER_MB;

const REPLICA_COUNT: u16 = 3;

#[derive(Args, Clone, Debug, Default)]
#[command(next_help_heading = "Cluster")]
pub struct TargetArguments {
    /// Use this Kafka-protocol cluster instead of a temporary local one
    #[arg(long, value_name = "HOST:PORT")]
    pub bootstrap_server: Option<String>,
    /// Replay nodes of that cluster, to which the agents connect
    #[arg(long, value_name = "HOST:PORT", requires = "bootstrap_server")]
    pub agent_bootstrap_server: Option<String>,
    /// Use the cluster and the process IDs in this cluster.json
    #[arg(long, value_name = "FILE", conflicts_with = "bootstrap_server")]
    pub cluster_file: Option<PathBuf>,
    /// Server processes whose CPU and memory are reported
    #[arg(long, value_name = "PID,...", value_delimiter = ',', requires = "bootstrap_server")]
    pub server_pids: Vec<u32>,
    /// Endpoints with the servers' process_* metrics
    #[arg(long, value_name = "URL,...", value_delimiter = ',', requires = "bootstrap_server",
        value_parser = MetricsEndpoint::parse_url)]
    pub metrics_urls: Vec<MetricsEndpoint>,
    /// The same for the replay nodes
    #[arg(long, value_name = "URL,...", value_delimiter = ',', requires = "agent_bootstrap_server",
        value_parser = MetricsEndpoint::parse_url)]
    pub replay_metrics_urls: Vec<MetricsEndpoint>,
    /// Where the local cluster's temporary directory is created [default: $TMPDIR]
    #[arg(long, value_name = "DIR", conflicts_with_all = ["bootstrap_server", "cluster_file"])]
    pub data_dir: Option<PathBuf>,
    /// First port of the local cluster [default: any free ports]
    #[arg(long, conflicts_with_all = ["bootstrap_server", "cluster_file"])]
    pub base_port: Option<u16>,
    /// A node setting of the local cluster
    #[arg(long = "set", value_name = "KEY=VALUE",
        conflicts_with_all = ["bootstrap_server", "cluster_file"])]
    pub settings: Vec<String>,
    /// Give the local cluster TLS and authentication, with a user for each agent
    #[arg(long = "secure", conflicts_with_all = ["bootstrap_server", "cluster_file"])]
    pub is_secure: bool,
    // An administrator's, for --bootstrap-server.
    #[command(flatten)]
    pub credentials: CredentialArguments,
}

/// What a local cluster must provide.
#[derive(Default)]
pub struct LocalRequirements {
    /// Printed if a local cluster is started.
    pub warning: Option<String>,
    pub node_count: u16,
    /// Each storage node has the threads of one that is alone on this machine.
    pub has_full_size_nodes: bool,
    /// `--set` overrides it. `None` leaves the launcher's default.
    pub memory_limit_mb: Option<u64>,
    /// Before replication.
    pub data_mb: f64,
    pub replay_node_count: u16,
    /// `--set` overrides these too.
    pub replay_memory_limit_mb: Option<u64>,
    pub replay_disk_limit_mb: Option<u64>,
}

#[derive(Default)]
pub struct Target {
    pub bootstrap_servers: String,
    /// An administrator's, if the cluster requires authentication.
    pub credentials: Credentials,
    pub server_processes: Vec<ProcessSource>,
    pub metrics_endpoints: Vec<MetricsEndpoint>,
    /// The fields above describe only the storage nodes.
    pub replay_bootstrap_servers: Option<String>,
    pub replay_processes: Vec<ProcessSource>,
    pub replay_metrics_endpoints: Vec<MetricsEndpoint>,
    /// The cluster is declared first, so that it ends before its directory is removed.
    local: Option<(Mutex<LocalCluster>, TempDir)>,
}

impl Target {
    fn open(arguments: &TargetArguments, requirements: &LocalRequirements) -> anyhow::Result<Self> {
        let target = if let Some(address) = &arguments.bootstrap_server {
            let pids = arguments.server_pids.iter().copied().map(ProcessSource::Pid);
            let metrics_endpoints = arguments.metrics_urls.clone();
            let server_processes =
                pids.chain(metrics_endpoints.iter().cloned().map(ProcessSource::Metrics)).collect();
            Self {
                bootstrap_servers: address.clone(),
                credentials: arguments.credentials.read_credentials()?,
                server_processes,
                metrics_endpoints,
                replay_bootstrap_servers: arguments.agent_bootstrap_server.clone(),
                replay_processes: arguments
                    .replay_metrics_urls
                    .iter()
                    .cloned()
                    .map(ProcessSource::Metrics)
                    .collect(),
                replay_metrics_endpoints: arguments.replay_metrics_urls.clone(),
                local: None,
            }
        } else if let Some(path) = &arguments.cluster_file {
            Self::from_description(&crate::read_json_file(path)?)?
        } else {
            Self::start_local(arguments, requirements)?
        };
        read_total_usage(&target.server_processes)?;
        Ok(target)
    }

    fn from_description(description: &ClusterFile) -> anyhow::Result<Self> {
        let files = CredentialArguments {
            token_file: description.admin_token_file.clone(),
            ca_file: description.ca_file.clone(),
        };
        let list_nodes = |role| description.nodes.iter().filter(move |node| node.role == role);
        let list_processes =
            |role| list_nodes(role).map(|node| ProcessSource::Pid(node.pid)).collect();
        let list_endpoints = |role| {
            // The sampler speaks plain HTTP.
            let nodes = list_nodes(role).filter(|_| files.ca_file.is_none());
            let addresses = nodes.map(|node| node.http_address.clone());
            addresses.map(|address| MetricsEndpoint { address, path: "/metrics".into() }).collect()
        };
        let has_replay_nodes = list_nodes(NodeRole::Replay).next().is_some();
        Ok(Self {
            bootstrap_servers: description.bootstrap_servers.clone(),
            credentials: files.read_files()?,
            server_processes: list_processes(NodeRole::Storage),
            metrics_endpoints: list_endpoints(NodeRole::Storage),
            replay_bootstrap_servers: has_replay_nodes
                .then(|| description.agent_bootstrap_servers.clone()),
            replay_processes: list_processes(NodeRole::Replay),
            replay_metrics_endpoints: list_endpoints(NodeRole::Replay),
            local: None,
        })
    }

    fn start_local(
        arguments: &TargetArguments,
        requirements: &LocalRequirements,
    ) -> anyhow::Result<Self> {
        let parent = arguments.data_dir.clone().unwrap_or_else(std::env::temp_dir);
        let directory = std::fs::create_dir_all(&parent)
            .and_then(|()| TempDir::with_prefix_in("forklog-bench-", &parent))
            .with_context(|| format!("cannot create a directory in {}", parent.display()))?;
        let space = rustix::fs::statvfs(directory.path())?;
        let available_mb = (space.f_bavail * space.f_frsize) as f64 / BYTES_PER_MB;
        let node_count = requirements.node_count;
        // The replay nodes together cache one more copy.
        let copy_count = node_count.min(REPLICA_COUNT) + requirements.replay_node_count.min(1);
        let required_mb = requirements.data_mb * f64::from(copy_count);
        ensure!(
            required_mb < available_mb,
            "the run writes about {required_mb:.0} MB, but {} has {available_mb:.0} MB free; \
             change --data-dir or lower --history-mb",
            parent.display()
        );

        let mut options = ClusterOptions::new(directory.path(), node_count);
        options.node_core_count =
            get_node_core_count(if requirements.has_full_size_nodes { 1 } else { node_count })?;
        options.is_secure = arguments.is_secure;
        options.ports = arguments.base_port.map(PortSelection::Fixed).unwrap_or_default();
        let list_settings = |limits: &[(&str, Option<u64>)]| {
            let limits = limits.iter().filter_map(|(key, mb)| Some(format!("{key}={}", (*mb)?)));
            limits.chain(arguments.settings.clone()).collect()
        };
        options.settings = list_settings(&[("memory_limit_mb", requirements.memory_limit_mb)]);
        options.replay_node_count = requirements.replay_node_count;
        options.replay_settings = list_settings(&[
            ("memory_limit_mb", requirements.replay_memory_limit_mb),
            ("disk_limit_mb", requirements.replay_disk_limit_mb),
        ]);
        if let Some(warning) = &requirements.warning {
            eprintln!("warning: {warning}");
        }
        eprintln!("Starting {node_count} nodes in {}", directory.path().display());
        let cluster = LocalCluster::start(&options)?;
        let target = Self::from_description(cluster.get_description())?;
        Ok(Self { local: Some((cluster.into(), directory)), ..target })
    }

    pub fn get_agent_bootstrap_servers(&self) -> &str {
        self.replay_bootstrap_servers.as_ref().unwrap_or(&self.bootstrap_servers)
    }

    pub fn list_agent_http_addresses(&self) -> Vec<String> {
        let endpoints = match self.replay_bootstrap_servers {
            Some(_) => &self.replay_metrics_endpoints,
            None => &self.metrics_endpoints,
        };
        endpoints.iter().map(|endpoint| endpoint.address.clone()).collect()
    }

    pub fn is_secure(&self) -> bool {
        self.credentials.token.is_some() || self.credentials.authorities_pem.is_some()
    }

    pub fn is_local(&self) -> bool {
        self.local.is_some()
    }

    /// Restarts the replay nodes of a local cluster with empty disks.
    pub fn erase_replay_nodes(&self) -> anyhow::Result<()> {
        let mut cluster =
            self.local.as_ref().context("the cluster is not a temporary one")?.0.lock();
        let nodes = cluster.get_description().nodes.clone();
        for node in nodes.iter().filter(|node| node.role == NodeRole::Replay) {
            cluster.kill_node(node.node_id)?;
            std::fs::remove_dir_all(&node.data_dir)
                .with_context(|| format!("cannot remove {}", node.data_dir.display()))?;
            cluster.restart_node(node.node_id)?;
        }
        cluster.wait_until_ready()
    }

    /// Reports the nodes that ended by themselves. Their logs outlast the data after any failure.
    fn close(self, has_failed: bool) {
        let Some((cluster, directory)) = self.local else { return };
        let mut cluster = cluster.into_inner();
        let exits = cluster.collect_exits();
        exits.iter().for_each(|exit| eprintln!("warning: {exit}"));
        if has_failed || !exits.is_empty() {
            let nodes = cluster.get_description().nodes.clone();
            drop(cluster);
            nodes.iter().for_each(|node| drop(std::fs::remove_dir_all(&node.data_dir)));
            eprintln!("The nodes' logs are in {}", directory.keep().display());
        } else {
            drop(cluster);
        }
    }
}

/// Runs `body` against the cluster, and removes a local cluster afterwards, also on SIGINT or SIGTERM.
pub fn run_with_target(
    arguments: &TargetArguments,
    requirements: &LocalRequirements,
    body: impl AsyncFnOnce(&Target) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    tokio::runtime::Runtime::new()?.block_on(async {
        let interruption = listen_for_termination()?;
        let target = Target::open(arguments, requirements)?;
        let result = tokio::select! {
            biased;
            () = interruption => bail!("interrupted"),
            result = body(&target) => result,
        };
        target.close(result.is_err());
        result
    })
}
