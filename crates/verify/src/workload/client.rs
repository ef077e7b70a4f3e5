//! One sequential client: its randomness, its connections, and its choice of nodes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use forklog_api::NodeRole;
use forklog_env::Environment;
use kafka_protocol::ResponseError;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};

use super::connection::NodeConnection;
use super::shared::{Shared, Topic};
use crate::history::{Outcome, is_librdkafka_client};

const RETRY_DELAY: Duration = Duration::from_millis(40);
/// One request in this many goes to a node that is probably not the leader.
const MISDIRECTION_PERIOD: u32 = 20;
/// All known nodes can have left the cluster, so a client bootstraps again, as stock clients do.
const FAILURES_PER_BOOTSTRAP: u32 = 20;
/// Without authentication, a client whose ID starts with this is an agent.
const AGENT_ID_PREFIX: &str = "agent-";

pub struct Client {
    pub shared: Arc<Shared>,
    pub id: Arc<str>,
    pub random: SmallRng,
    pub timeout: Duration,
    /// See [`MISDIRECTION_PERIOD`].
    pub misdirects_requests: bool,
    /// The role of the nodes to which this client sends its requests.
    pub node_role: NodeRole,
    connections: BTreeMap<i32, NodeConnection>,
}

pub fn is_absent(outcome: &Outcome) -> bool {
    outcome.has_error(ResponseError::UnknownTopicOrPartition)
}

impl Client {
    pub fn new(shared: &Arc<Shared>, id: String, seeds: &mut SmallRng) -> Self {
        let mut client = Self {
            shared: shared.clone(),
            id: id.into(),
            random: SmallRng::from_rng(seeds),
            node_role: NodeRole::Storage,
            timeout: shared.options.request_timeout,
            misdirects_requests: true,
            connections: BTreeMap::new(),
        };
        client.choose_node_role();
        client
    }

    /// Only a client that is no agent has a choice.
    pub fn choose_node_role(&mut self) {
        let uses_replay_nodes = self.shared.options.replay_node_count > 0
            && (self.id.starts_with(AGENT_ID_PREFIX)
                || (self.random.random() && self.shared.registry.lock().has_replay_nodes()));
        self.node_role = if uses_replay_nodes { NodeRole::Replay } else { NodeRole::Storage };
    }

    /// Sleeps between two steps. Returns false once the workload is stopping.
    pub async fn wait_for_next_step(&mut self) -> bool {
        let factor = self.random.random_range(0.0..2.0);
        tokio::time::sleep(self.shared.options.step_interval.mul_f64(factor)).await;
        !self.shared.is_stopping()
    }

    pub async fn wait_before_retry(&mut self) {
        let delay = RETRY_DELAY.max(self.shared.options.step_interval);
        tokio::time::sleep(delay.mul_f64(self.random.random_range(0.5..1.5))).await;
    }

    pub fn choose_partition(&mut self) -> i32 {
        self.random.random_range(0..self.shared.options.partition_count)
    }

    pub fn choose_topic(&mut self) -> Arc<Topic> {
        let registry = self.shared.registry.lock();
        registry.topics.choose(&mut self.random).expect("the setup created topics").clone()
    }

    pub fn choose_fork(&mut self) -> Option<Arc<Topic>> {
        self.shared.registry.lock().forks.values().choose(&mut self.random).cloned()
    }

    pub fn choose_topic_or_fork(&mut self) -> Arc<Topic> {
        let fork = self.choose_fork().filter(|_| self.random.random_ratio(1, 3));
        fork.unwrap_or_else(|| self.choose_topic())
    }

    /// Mostly near one end of the readable range, where retention and appends race with it.
    pub fn choose_offset(&mut self, topic: &Topic, partition: i32) -> i64 {
        let range = topic.get_range(partition);
        let distance = self.random.random_range(0..12);
        match self.random.random_range(0..3) {
            0 => range.start.saturating_add(distance).min(range.end),
            1 => (range.end - distance).max(range.start),
            _ => self.random.random_range(range.start..=range.end),
        }
    }

    /// Retries until some node has reported the addresses of the nodes.
    pub async fn discover_nodes(&mut self) {
        while self.shared.registry.lock().get_nodes(self.node_role).is_empty() {
            if !self.query_bootstrap_server().await {
                self.wait_before_retry().await;
            }
        }
    }

    pub async fn open_connection(
        &self,
        environment: &Environment,
        node_id: i32,
        address: &str,
    ) -> Option<NodeConnection> {
        NodeConnection::connect(
            environment,
            &self.shared,
            &self.id,
            node_id,
            self.node_role,
            address,
            self.timeout,
        )
        .await
    }

    /// Later requests use new connections. Handles of the old ones stay usable.
    pub fn forget_connections(&mut self) {
        self.connections.clear();
    }

    /// Returns whether a random bootstrap server reported the address of any node.
    async fn query_bootstrap_server(&mut self) -> bool {
        let address =
            self.shared.bootstrap_servers.choose(&mut self.random).cloned().unwrap_or_default();
        // A storage node lists the replay nodes only to an agent.
        let (shared, role) = (&self.shared, self.node_role);
        let id = match role {
            NodeRole::Storage => self.id.clone(),
            NodeRole::Replay => format!("{AGENT_ID_PREFIX}bootstrap").into(),
        };
        match NodeConnection::connect(
            &shared.environment,
            shared,
            &id,
            -1,
            role,
            &address,
            self.timeout,
        )
        .await
        {
            Some(connection) => connection
                .send_metadata(None)
                .await
                .is_ok_and(|response| !response.brokers.is_empty()),
            None => false,
        }
    }

    pub async fn connect_to_node(&mut self, node_id: i32) -> Option<NodeConnection> {
        if !self.connections.get(&node_id).is_some_and(NodeConnection::is_usable) {
            self.connections.remove(&node_id);
            let address =
                self.shared.registry.lock().get_nodes(self.node_role).get(&node_id)?.clone();
            let connection =
                self.open_connection(&self.shared.environment, node_id, &address).await;
            if connection.is_none() && self.shared.is_stopping() {
                // The faults have ended, so it has left the cluster, or Metadata will list it again.
                self.shared.registry.lock().get_nodes(self.node_role).remove(&node_id);
                self.discover_nodes().await;
            }
            self.connections.insert(node_id, connection?);
        }
        let mut connection = self.connections.get(&node_id)?.clone();
        // Without replay nodes, a storage node has both roles, and each role has its own routes.
        connection.node_role = self.node_role;
        Some(connection)
    }

    /// The replay nodes have the indexes below `replay_node_count`, and the storage nodes the next.
    pub async fn connect_to_node_at(&mut self, node_index: usize) -> Option<NodeConnection> {
        let storage_index = node_index.checked_sub(self.shared.options.replay_node_count);
        self.node_role = storage_index.map_or(NodeRole::Replay, |_| NodeRole::Storage);
        let index = storage_index.unwrap_or(node_index);
        let node_id = *self.shared.registry.lock().get_nodes(self.node_role).keys().nth(index)?;
        self.connect_to_node(node_id).await
    }

    /// Retries until a node accepts the connection.
    pub async fn connect_to_any_node(&mut self) -> NodeConnection {
        let mut failure_count = 0_u32;
        loop {
            self.discover_nodes().await;
            let node_id = self
                .shared
                .registry
                .lock()
                .get_nodes(self.node_role)
                .keys()
                .choose(&mut self.random)
                .copied();
            if let Some(connection) = self.connect_to_node(node_id.unwrap_or(-1)).await {
                return connection;
            }
            failure_count += 1;
            if failure_count.is_multiple_of(FAILURES_PER_BOOTSTRAP) {
                self.query_bootstrap_server().await;
            }
            self.wait_before_retry().await;
        }
    }

    /// Usually connects to the leader. If that fails, any node gets the request.
    pub async fn connect_to_leader(&mut self, topic: &Topic, partition: i32) -> NodeConnection {
        if is_librdkafka_client(&self.id) && self.random.random() {
            return self.connect_to_any_node().await;
        }
        let role = self.node_role;
        let get_route = || topic.lock_routes(role)[partition as usize];
        if get_route().is_stale || get_route().leader.is_none() {
            self.connect_to_any_node().await.get_metadata(topic).await;
        }
        let is_misdirected =
            self.misdirects_requests && self.random.random_ratio(1, MISDIRECTION_PERIOD);
        let node_id = if is_misdirected { get_route().previous_leader } else { get_route().leader };
        if let Some(node_id) = node_id
            && let Some(connection) = self.connect_to_node(node_id).await
        {
            return connection;
        }
        topic.lock_routes(role)[partition as usize].is_stale |= !is_misdirected;
        self.connect_to_any_node().await
    }

    /// Makes one attempt of `operation`, usually on the leader.
    async fn send_to_leader<F: Future<Output = Outcome>>(
        &mut self,
        topic: &Topic,
        partition: i32,
        operation: impl FnOnce(NodeConnection) -> F,
    ) -> Outcome {
        let connection = self.connect_to_leader(topic, partition).await;
        let node_id = connection.node_id;
        let outcome = operation(connection).await;
        topic.update_route(self.node_role, partition, node_id, &outcome);
        outcome
    }

    pub async fn read(
        &mut self,
        topic: &Topic,
        partition: i32,
        offset: i64,
        max_bytes: i32,
    ) -> Outcome {
        let read = |node: NodeConnection| async move {
            node.read(topic, partition, offset, max_bytes).await
        };
        self.send_to_leader(topic, partition, read).await
    }

    pub async fn get_start_offset(&mut self, topic: &Topic, partition: i32) -> Outcome {
        let query =
            |node: NodeConnection| async move { node.get_start_offset(topic, partition).await };
        self.send_to_leader(topic, partition, query).await
    }

    pub async fn get_end_offset(&mut self, topic: &Topic, partition: i32) -> Outcome {
        let query =
            |node: NodeConnection| async move { node.get_end_offset(topic, partition).await };
        self.send_to_leader(topic, partition, query).await
    }

    pub async fn delete_records(&mut self, topic: &Topic, partition: i32, offset: i64) {
        let delete = |node: NodeConnection| async move {
            node.delete_records(topic, partition, offset).await
        };
        self.send_to_leader(topic, partition, delete).await;
    }

    pub async fn connect_to_coordinator(&mut self, group: &str) -> Option<NodeConnection> {
        let (node_id, address) =
            self.connect_to_any_node().await.find_coordinator(group).await.ok()?;
        // The coordinator can be newer than the last Metadata response.
        self.shared.registry.lock().get_nodes(self.node_role).insert(node_id, address);
        self.connect_to_node(node_id).await
    }
}
