//! One server process on a simulated host.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use forklog_api::{
    AdminRequest, AdminResponse, CLUSTER_MAP_FILE_NAME, ClusterStatus, FORMATION_REQUEST_FILE_NAME,
    NodeConfig, execute_admin,
};
use forklog_env::{Environment, OpenMode, Pool};
use forklog_server::{NodeHandle, Principal};
use forklog_simenv::{Host, INJECTED_SYNC_ERROR};
use parking_lot::Mutex;
use tokio::sync::oneshot;

const CALL_TIMEOUT: Duration = Duration::from_secs(10);

/// Why a node stops once it learns of its removal.
const REMOVAL_REASON: &str = "was removed";

#[derive(Default)]
struct NodeState {
    /// The node has not joined yet, or is gone permanently. Nothing starts it.
    is_outside_cluster: bool,

    start_count: u64,
    /// The server of the latest process, once it has recovered.
    server: Option<(Environment, NodeHandle)>,
}

#[derive(Clone)]
pub struct Node {
    pub host: Host,
    pub config: NodeConfig,
    state: Arc<Mutex<NodeState>>,
    /// Each start leaves the file with which a launcher forms a cluster.
    pub(crate) requests_formation: Arc<AtomicBool>,
}

impl Node {
    pub(crate) fn new(host: Host, config: NodeConfig) -> Self {
        Self { host, config, state: Arc::default(), requests_formation: Arc::default() }
    }

    /// Whether the node is expected to run, apart from faults.
    pub fn is_member(&self) -> bool {
        let is_removed = self.host.get_stop_reason().is_some_and(|r| r.contains(REMOVAL_REASON));
        !self.state.lock().is_outside_cluster && !is_removed
    }

    pub(crate) fn is_spare(&self) -> bool {
        let state = self.state.lock();
        state.is_outside_cluster && state.start_count == 0
    }

    pub(crate) fn set_membership(&self, is_member: bool) {
        self.state.lock().is_outside_cluster = !is_member;
    }

    /// Loses the machine and its disk permanently.
    pub fn destroy(&self) {
        self.set_membership(false);
        self.host.erase_disk();
    }

    pub fn get_id(&self) -> u32 {
        self.config.node_id
    }

    /// Returns the path of an entry of the data directory, such as `shards/wal`.
    pub fn get_data_path(&self, entry: impl AsRef<Path>) -> PathBuf {
        self.config.data_dir.join(entry)
    }

    pub fn get_segment_bytes(&self) -> u64 {
        self.host.get_disk().get_used_bytes(self.get_data_path("segments"))
    }

    /// Identifies the current process, or returns `None` if the node is stopped.
    pub fn get_process_id(&self) -> Option<u64> {
        self.host.is_running().then(|| self.state.lock().start_count)
    }

    /// Fails if the latest process stopped itself for any reason but an injected sync failure or
    /// its removal.
    pub fn check_stop_reason(&self) -> Result<()> {
        match self.host.get_stop_reason() {
            Some(reason) if !reason.contains(INJECTED_SYNC_ERROR) && self.is_member() => {
                bail!("node {} stopped: {reason}", self.get_id())
            }
            _ => Ok(()),
        }
    }

    /// Starts the server unless it is running or no member, and returns before it has recovered.
    pub fn start_server(&self) -> Result<()> {
        if self.host.is_running() || !self.is_member() {
            return Ok(());
        }
        self.check_stop_reason()?;
        tracing::info!(node_id = self.get_id(), "starting node");
        let environment = self.host.start_process();
        let start_count = self.state.lock().start_count + 1;
        *self.state.lock() = NodeState { start_count, ..NodeState::default() };
        let node = self.clone();
        environment.clone().spawn(Pool::Background, async move {
            match node.launch_server(&environment).await {
                Ok(handle) => {
                    node.state.lock().server = Some((environment.clone(), handle.clone()));
                    tokio::select! {
                        biased;
                        () = handle.wait_until_removed() => environment.runtime.stop_node(REMOVAL_REASON),
                        () = handle.wait_until_restart_is_required() => {
                            node.host.kill_process();
                            node.start_server().expect("the process did not stop itself");
                        }
                    }
                }
                Err(error) => environment.runtime.stop_node(&format!("cannot start: {error:#}")),
            }
        });
        Ok(())
    }

    pub(crate) fn has_stored_map(&self) -> bool {
        self.host.get_disk().get_used_bytes(self.get_data_path(CLUSTER_MAP_FILE_NAME)) > 0
    }

    async fn launch_server(&self, environment: &Environment) -> Result<NodeHandle> {
        if self.requests_formation.load(Ordering::Relaxed) && !self.has_stored_map() {
            let path = self.get_data_path(FORMATION_REQUEST_FILE_NAME);
            environment.disk.create_directory(&self.config.data_dir).await?;
            environment.disk.open(&path, OpenMode { create: true, direct: false }).await?;
        }
        let tls = forklog_server::load_tls(&self.config)?;
        forklog_server::start_node(environment.clone(), self.config.clone(), tls).await
    }

    pub fn get_server(&self) -> Result<(Environment, NodeHandle)> {
        let server = self.state.lock().server.clone().filter(|_| self.host.is_running());
        server.with_context(|| format!("node {} has not started", self.get_id()))
    }

    /// Runs `call` as a task of the node, so that a pause or a kill applies to it.
    pub async fn call_server<F>(&self, call: impl FnOnce(NodeHandle) -> F) -> Result<F::Output>
    where
        F: Future<Output: Send> + Send + 'static,
    {
        let (environment, handle) = self.get_server()?;
        let (sender, receiver) = oneshot::channel();
        let call = call(handle);
        environment.spawn(Pool::Background, async move { drop(sender.send(call.await)) });
        let result = tokio::time::timeout(CALL_TIMEOUT, receiver).await;
        (result.ok().and_then(Result::ok))
            .with_context(|| format!("node {} did not answer in {CALL_TIMEOUT:?}", self.get_id()))
    }

    pub fn check_readiness(&self) -> Result<()> {
        (self.get_server()?.1.check_readiness().map_err(anyhow::Error::msg))
            .with_context(|| format!("node {} is not ready", self.get_id()))
    }

    /// Returns one series of `forklog_memory_bytes`.
    pub fn get_memory_bytes(&self, component: &str) -> Result<u64> {
        self.get_metric(&format!("memory_bytes{{component=\"{component}\"}}"))
    }

    /// `series` is the name after `forklog_`, with its labels.
    pub fn get_metric(&self, series: &str) -> Result<u64> {
        let text = self.get_server()?.1.encode_metrics(&Principal::create_local_admin());
        let prefix = format!("forklog_{series} ");
        let value = text.lines().find_map(|line| line.strip_prefix(&prefix));
        Ok(value.with_context(|| format!("the metrics lack {prefix}"))?.parse()?)
    }

    pub async fn execute_admin(&self, request: AdminRequest) -> Result<AdminResponse> {
        Ok(self
            .call_server(|handle| async move {
                handle.execute_admin(&Principal::create_local_admin(), request).await
            })
            .await??)
    }

    pub async fn get_cluster_status(&self) -> Result<ClusterStatus> {
        execute_admin!(self, ClusterStatus)
    }

    /// Like SIGTERM, followed by SIGKILL if the server does not finish in time.
    pub async fn shut_down(&self) {
        let _ = self.call_server(|handle| async move { handle.shut_down().await }).await;
        self.host.kill_process();
    }
}
