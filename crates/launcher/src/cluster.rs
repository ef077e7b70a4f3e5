//! The life cycle of a local cluster.

use std::fmt::{self, Display};
use std::path::{Path, PathBuf};
use std::process::ExitStatus;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use forklog_api::{ClusterFile, ClusterFileNode, NodeRole};
use rustix::process::Signal;

use crate::directory::{ClusterDirectory, request_formation};
use crate::http::send_get_request;
use crate::options::PORTS_PER_NODE;
use crate::process::NodeProcess;
use crate::{ClusterOptions, PortRange, SecurityFiles};

const MAX_NODE_COUNT: u16 = 1000;
const CERTIFICATE_VALIDITY_DAYS: u32 = 825;
const POLL_INTERVAL: Duration = Duration::from_millis(25);
/// How long a node has between SIGTERM and SIGKILL.
const STOP_TIMEOUT: Duration = Duration::from_secs(8);

/// A cluster of child processes with node IDs from 1. Dropping it kills them, and so
/// does the end of this process.
pub struct LocalCluster {
    /// By node index. `None` once the node was killed or its exit was reported.
    processes: Vec<Option<NodeProcess>>,
    description: ClusterFile,
    ready_timeout: Duration,
    directory: ClusterDirectory,
    _ports: PortRange,
}

/// An exit that [`LocalCluster::kill_node`] or [`LocalCluster::stop`] did not cause.
#[derive(Clone, Debug)]
pub struct NodeExit {
    pub node_id: u32,
    pub status: ExitStatus,
    /// The fatal error that the node printed.
    pub error: Option<String>,
    pub log_path: PathBuf,
}

impl Display for NodeExit {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { node_id, status, error, log_path } = self;
        match error {
            Some(error) => write!(formatter, "node {node_id} failed: {error}"),
            None => {
                write!(formatter, "node {node_id} ended ({status}); see {}", log_path.display())
            }
        }
    }
}

impl LocalCluster {
    /// Starts the nodes, waits until all are ready, and writes `cluster.json`.
    pub fn start(options: &ClusterOptions) -> anyhow::Result<Self> {
        let mut cluster = Self::spawn(options)?;
        cluster.wait_until_ready()?;
        Ok(cluster)
    }

    /// Starts the nodes and does not wait for them.
    pub fn spawn(options: &ClusterOptions) -> anyhow::Result<Self> {
        let node_count = options.node_count;
        ensure!(
            (1..=MAX_NODE_COUNT).contains(&node_count),
            "the node count must be from 1 to {MAX_NODE_COUNT}, but is {node_count}"
        );
        let (replay_node_count, total_count) =
            (options.replay_node_count, options.get_total_node_count());
        ensure!(
            replay_node_count <= MAX_NODE_COUNT,
            "the replay node count must be from 0 to {MAX_NODE_COUNT}, but is {replay_node_count}"
        );
        let binary = match &options.binary {
            Some(binary) => std::path::absolute(binary)?,
            None => std::env::current_exe().context("cannot find the current executable")?,
        };
        let mut shared_configs = [
            options.resolve_shared_config(NodeRole::Storage)?,
            options.resolve_shared_config(NodeRole::Replay)?,
        ];
        let directory = ClusterDirectory::open(&options.directory, node_count, replay_node_count)?;
        let ports = PortRange::select(&options.ports, total_count * PORTS_PER_NODE)?;

        let security_path = directory.path.join("security");
        let is_secure = options.is_secure || security_path.exists();
        let security = is_secure.then(|| SecurityFiles::open(&security_path)).transpose()?;
        if let Some(security) = &security {
            let hosts = ["127.0.0.1", "localhost"].map(String::from);
            for config in &mut shared_configs {
                security.issue_node_files("local", &hosts, CERTIFICATE_VALIDITY_DAYS, config)?;
            }
        }

        let mut nodes = Vec::new();
        for config in options.create_node_configs(&shared_configs, &directory.path, ports.base_port)
        {
            let config_path = directory.write_node_config(&config)?;
            let command = [to_str(&binary)?, "server", "--config", to_str(&config_path)?];
            nodes.push(ClusterFileNode {
                node_id: config.node_id,
                role: config.role,
                pid: 0,
                kafka_address: config.kafka_address,
                http_address: config.http_address,
                data_dir: config.data_dir,
                command: command.map(String::from).into(),
            });
        }
        let (storage_nodes, replay_nodes) = nodes.split_at(node_count.into());
        request_formation(storage_nodes)?;
        let agent_nodes = if replay_nodes.is_empty() { storage_nodes } else { replay_nodes };
        let mut cluster = Self {
            processes: nodes.iter().map(|_| None).collect(),
            description: ClusterFile {
                bootstrap_servers: join_kafka_addresses(storage_nodes),
                agent_bootstrap_servers: join_kafka_addresses(agent_nodes),
                nodes,
                ca_file: shared_configs[0].tls_ca_file.clone(),
                admin_token_file: security.as_ref().map(SecurityFiles::get_admin_token_path),
            },
            ready_timeout: options.ready_timeout,
            directory,
            _ports: ports,
        };
        for node_id in 1..=total_count {
            cluster.restart_node(node_id.into())?;
        }
        Ok(cluster)
    }

    /// Returns the content of `cluster.json`, with the current process IDs.
    pub fn get_description(&self) -> &ClusterFile {
        &self.description
    }

    pub fn get_bootstrap_servers(&self) -> &str {
        &self.description.bootstrap_servers
    }

    /// Returns the absolute path of the cluster's directory.
    pub fn get_directory(&self) -> &Path {
        &self.directory.path
    }

    pub fn get_log_path(&self, node_id: u32) -> PathBuf {
        self.directory.path.join(format!("node-{node_id}.log"))
    }

    /// Waits until `/readyz` succeeds on every running node, and writes `cluster.json`. Fails if a
    /// node fails meanwhile.
    pub fn wait_until_ready(&mut self) -> anyhow::Result<()> {
        self.wait_until_ready_or_cancelled(|| false, |_| Ok(()))
    }

    /// Like [`LocalCluster::wait_until_ready`], but also returns once `is_cancelled` is true. It calls
    /// `on_unready` with the reason whenever it finds a node that is not ready.
    pub fn wait_until_ready_or_cancelled(
        &mut self,
        is_cancelled: impl Fn() -> bool,
        on_unready: impl Fn(&str) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let deadline = Instant::now() + self.ready_timeout;
        let mut index = 0;
        loop {
            let exits = self.collect_exits();
            if is_cancelled() {
                return Ok(());
            }
            // A node that was removed from the cluster exits with success.
            if let Some(exit) = exits.iter().find(|exit| !exit.status.success()) {
                bail!("{exit}");
            }
            let Some(node) = self.description.nodes.get(index) else {
                return self.directory.write_cluster_file(&self.description);
            };
            let is_running = self.processes[index].is_some();
            match is_running.then(|| {
                send_get_request(&node.http_address, "/readyz", self.description.ca_file.as_deref())
            }) {
                None | Some(Ok(_)) => index += 1,
                Some(Err(error)) if Instant::now() >= deadline => bail!(
                    "node {} is not ready after {:?}: {error:#}; see {}",
                    node.node_id,
                    self.ready_timeout,
                    self.get_log_path(node.node_id).display()
                ),
                Some(Err(error)) => {
                    on_unready(&error.to_string())?;
                    std::thread::sleep(POLL_INTERVAL)
                }
            }
        }
    }

    /// Returns the nodes that have exited since the last call.
    pub fn collect_exits(&mut self) -> Vec<NodeExit> {
        let node_count = self.processes.len();
        let collect_exit = |index: usize| {
            let status = self.processes[index].as_mut()?.poll_exit()?;
            let error = self.processes[index].take()?.read_fatal_error();
            let node_id = self.description.nodes[index].node_id;
            Some(NodeExit { node_id, status, error, log_path: self.get_log_path(node_id) })
        };
        (0..node_count).filter_map(collect_exit).collect()
    }

    /// Sends a signal, such as `Signal::STOP`, to a node. Does nothing if the node is not running.
    pub fn signal_node(&mut self, node_id: u32, signal: Signal) -> anyhow::Result<()> {
        let index = self.get_node_index(node_id)?;
        if let Some(process) = &mut self.processes[index] {
            process.send_signal(signal).with_context(|| format!("cannot signal node {node_id}"))?;
        }
        Ok(())
    }

    /// Sends SIGKILL to a node and waits for its exit. Does nothing if the node is not running.
    pub fn kill_node(&mut self, node_id: u32) -> anyhow::Result<()> {
        let index = self.get_node_index(node_id)?;
        self.processes[index] = None;
        Ok(())
    }

    /// Kills a node if it is running, and starts it. Does not wait until it is ready.
    pub fn restart_node(&mut self, node_id: u32) -> anyhow::Result<()> {
        self.kill_node(node_id)?;
        let index = self.get_node_index(node_id)?;
        let log_path = self.get_log_path(node_id);
        let node = &mut self.description.nodes[index];
        let process = NodeProcess::spawn(&node.command, &log_path)?;
        node.pid = process.get_pid();
        self.processes[index] = Some(process);
        Ok(())
    }

    /// Stops the nodes with SIGTERM, and with SIGKILL after a timeout. Their data stays.
    pub fn stop(mut self) {
        for process in self.processes.iter_mut().flatten() {
            let _ = process.send_signal(Signal::TERM);
            // A paused process handles no signal.
            let _ = process.send_signal(Signal::CONT);
        }
        let deadline = Instant::now() + STOP_TIMEOUT;
        for process in self.processes.iter_mut().flatten() {
            while process.poll_exit().is_none() && Instant::now() < deadline {
                std::thread::sleep(POLL_INTERVAL);
            }
        }
    }

    fn get_node_index(&self, node_id: u32) -> anyhow::Result<usize> {
        let index = self.description.nodes.iter().position(|node| node.node_id == node_id);
        index.with_context(|| format!("the cluster has no node {node_id}"))
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        self.directory.remove_cluster_file();
    }
}

fn join_kafka_addresses(nodes: &[ClusterFileNode]) -> String {
    Vec::from_iter(nodes.iter().map(|node| node.kafka_address.as_str())).join(",")
}

fn to_str(path: &Path) -> anyhow::Result<&str> {
    path.to_str().with_context(|| format!("the path {} is not valid UTF-8", path.display()))
}
