//! The cluster-level client: connections, metadata and operations with retries.

mod admin;
mod group_offsets;
mod groups;
mod leader_hint;
mod liveness;
mod metadata;
mod offset_changes;
mod offsets;
mod retry;
mod router;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use forklog_env::{Environment, HashMap};
use forklog_kafka::protocol::ResponseError;
use parking_lot::Mutex;
use tokio::time::Instant;

pub use admin::{ConfigEntry, ForkOptions};
pub(crate) use group_offsets::{Membership, commit_offsets, fetch_snapshot};
pub use groups::{GroupDescription, GroupListing, GroupMember};
pub(crate) use leader_hint::LeaderHint;
pub use metadata::{ClusterMetadata, PartitionMetadata, TopicMetadata};
pub use offset_changes::OffsetSnapshot;
pub(crate) use retry::Retry;
pub(crate) use router::Router;

use crate::{ClientConfig, ClientError, Connection, Result};

/// A node that returns errors or stale metadata is replaced at most this often.
const MIN_ROTATION_INTERVAL: Duration = Duration::from_secs(1);

/// A client of one cluster. Clones share its connections and metadata.
///
/// It connects on first use. Its operations retry until
/// [`ClientConfig::operation_timeout`]; for single attempts, call the methods of the
/// [`Connection`] that [`get_connection`](Self::get_connection) returns.
#[derive(Clone)]
pub struct Client(Arc<Inner>);

struct Inner {
    environment: Environment,
    config: Arc<ClientConfig>,
    /// Addresses by node ID. A node stays here when a Metadata response omits it.
    nodes: Mutex<BTreeMap<i32, String>>,
    connections: Mutex<HashMap<String, Arc<ConnectionSlot>>>,
    /// The node for metadata and administration requests.
    selected_node: Mutex<SelectedNode>,
    topics: Mutex<metadata::TopicCache>,
    liveness: liveness::LivenessMonitor,
}

/// The result of the last connection attempt, and when that ended.
type ConnectionSlot = tokio::sync::Mutex<Option<(Result<Connection>, Instant)>>;

struct SelectedNode {
    /// Cycles through the bootstrap servers and then the other known nodes.
    index: usize,
    address: Option<String>,
    selection_time: Instant,
}

impl Client {
    pub fn new(environment: Environment, config: ClientConfig) -> Self {
        // A random start spreads many clients over the bootstrap servers.
        let index =
            environment.generate_random_u64() as usize % config.bootstrap_servers.len().max(1);
        let address = config.bootstrap_servers.get(index).cloned();
        Self(Arc::new(Inner {
            environment,
            config: Arc::new(config),
            nodes: Mutex::default(),
            connections: Mutex::default(),
            selected_node: Mutex::new(SelectedNode {
                index,
                address,
                selection_time: Instant::now(),
            }),
            topics: Mutex::default(),
            liveness: Default::default(),
        }))
    }

    pub fn get_environment(&self) -> &Environment {
        &self.0.environment
    }

    pub fn get_config(&self) -> &ClientConfig {
        &self.0.config
    }

    /// Returns the shared connection to `node_id`, after one attempt to open it if necessary.
    pub async fn get_connection(&self, node_id: i32) -> Result<Connection> {
        self.get_connection_to(&self.resolve_node(node_id).await?).await
    }

    /// Like [`get_connection`](Self::get_connection), for a `HOST:PORT` address.
    pub async fn get_connection_to(&self, address: &str) -> Result<Connection> {
        let start_time = Instant::now();
        let slot = self.0.connections.lock().entry(address.into()).or_default().clone();
        let mut slot = slot.lock().await;
        match &*slot {
            Some((Ok(connection), _)) if !connection.is_closed() => return Ok(connection.clone()),
            // Callers that waited for a failed attempt share its error instead of repeating it in turn.
            Some((Err(error), end_time)) if *end_time > start_time => return Err(error.clone()),
            _ => {}
        }
        let result = self.open_connection_to(address).await;
        *slot = Some((result.clone(), Instant::now()));
        result
    }

    /// Returns the shared connection to `node_id` if it is open.
    fn find_open_connection(&self, node_id: i32) -> Option<Connection> {
        let address = self.0.nodes.lock().get(&node_id)?.clone();
        let slot = self.0.connections.lock().get(&address)?.clone();
        let slot = slot.try_lock().ok()?;
        slot.as_ref()?.0.as_ref().ok().filter(|connection| !connection.is_closed()).cloned()
    }

    /// Opens a connection to `node_id` that is not shared, as long-polling fetches need.
    pub async fn open_connection(&self, node_id: i32) -> Result<Connection> {
        self.open_connection_to(&self.resolve_node(node_id).await?).await
    }

    pub(crate) async fn open_connection_to(&self, address: &str) -> Result<Connection> {
        let open = Connection::open(&self.0.environment, address, self.0.config.clone());
        match self.0.config.liveness_check_interval {
            Some(interval) => self.monitor_connection(address, interval, open).await,
            None => open.await,
        }
    }

    /// Closes the shared connections once their outstanding requests complete. They reopen on demand.
    pub fn close_connections(&self) {
        self.0.connections.lock().clear();
    }

    /// Returns the shared connection to the node that serves this client's metadata and
    /// administration requests. After an error, the next call tries another node.
    pub async fn get_any_connection(&self) -> Result<Connection> {
        let address = self.0.selected_node.lock().address.clone();
        let address = address
            .ok_or_else(|| ClientError::InvalidRequest("bootstrap_servers is empty".into()))?;
        self.get_connection_to(&address).await.inspect_err(|_| self.rotate_node(&address, true))
    }

    /// Runs one attempt on any node, and selects another node after a retriable error.
    pub(crate) async fn call_any_node<T, F: Future<Output = Result<T>>>(
        &self,
        attempt: impl FnOnce(Connection) -> F,
    ) -> Result<T> {
        let connection = self.get_any_connection().await?;
        attempt(connection.clone()).await.inspect_err(|error| {
            if error.is_retriable() && !error.is_unknown_topic() {
                self.rotate_node(connection.get_address(), connection.is_closed());
            }
        })
    }

    /// Call it after an error that stale metadata can have caused.
    pub fn select_next_node(&self) {
        let address = self.0.selected_node.lock().address.clone();
        address.inspect(|address| self.rotate_node(address, false));
    }

    /// Selects the next node if `address` is still selected. A node that is cut off from its
    /// cluster can answer with stale metadata indefinitely, so connection errors are not the only
    /// reason to leave it.
    fn rotate_node(&self, address: &str, is_disconnected: bool) {
        let mut selected = self.0.selected_node.lock();
        let is_recent = selected.selection_time.elapsed() < MIN_ROTATION_INTERVAL;
        if selected.address.as_deref() != Some(address) || (is_recent && !is_disconnected) {
            return;
        }
        let (nodes, bootstrap_servers) = (self.0.nodes.lock(), &self.0.config.bootstrap_servers);
        let other_nodes = nodes.values().filter(|address| !bootstrap_servers.contains(address));
        let addresses: Vec<_> = bootstrap_servers.iter().chain(other_nodes).collect();
        let mut indexes =
            (1..=addresses.len()).map(|step| (selected.index + step) % addresses.len());
        let index = indexes.find(|&index| !self.0.liveness.is_unlisted(addresses[index]));
        let index = index.unwrap_or((selected.index + 1) % addresses.len());
        let address = Some(addresses[index].clone());
        *selected = SelectedNode { index, address, selection_time: Instant::now() };
    }

    async fn resolve_node(&self, node_id: i32) -> Result<String> {
        if !self.0.nodes.lock().contains_key(&node_id) {
            self.request_metadata(Some(&[])).await?;
        }
        self.0.nodes.lock().get(&node_id).cloned().ok_or_else(|| {
            let message = format!("the cluster's metadata has no node {node_id}");
            ClientError::from_code(ResponseError::ReplicaNotAvailable, message)
        })
    }
}

fn format_address(host: &str, port: i32) -> String {
    if host.contains(':') && !host.starts_with('[') {
        return format!("[{host}]:{port}");
    }
    format!("{host}:{port}")
}
