//! The nodes of one run, and the conditions that a run waits for.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use forklog_api::{AdminRequest, InitialNode, NodeConfig, NodeState};
use forklog_simenv::{Host, SimulatedNetwork, Simulation};
use tokio::time::{Instant, sleep};

use crate::{ClusterSettings, Node};

const KAFKA_PORT: u16 = 9092;
const PEER_PORT: u16 = 9094;
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The virtual time in which a cluster without faults must recover from the earlier ones.
pub const RECOVERY_TIMEOUT: Duration = Duration::from_secs(120);

/// Repeats `check` until it succeeds. After `timeout`, returns its last error.
pub async fn wait_until<T>(timeout: Duration, check: impl AsyncFn() -> Result<T>) -> Result<T> {
    let deadline = Instant::now() + timeout;
    loop {
        match check().await {
            Err(_) if Instant::now() < deadline => sleep(POLL_INTERVAL).await,
            result => return result.with_context(|| format!("timeout after {timeout:?}")),
        }
    }
}

pub struct Cluster {
    pub simulation: Simulation,
    /// In the order of their IDs, which start at 1.
    pub nodes: Vec<Node>,
}

impl Cluster {
    /// Adds the hosts, starts their servers, and initializes the cluster in the background.
    pub fn start(simulation: Simulation, settings: &ClusterSettings) -> Result<Self> {
        let cluster = Self::start_uninitialized(simulation, settings)?;
        let node = cluster.nodes[0].clone();
        tokio::spawn(async move {
            while node.execute_admin(AdminRequest::InitCluster).await.is_err() {
                sleep(POLL_INTERVAL).await;
            }
        });
        Ok(cluster)
    }

    pub fn start_uninitialized(simulation: Simulation, settings: &ClusterSettings) -> Result<Self> {
        simulation.get_network().set_profile(settings.network_profile);
        simulation.get_network().mark_framed_port(PEER_PORT);
        let all_nodes: Vec<_> = (1..=settings.node_count + settings.spare_node_count)
            .map(|node_id| InitialNode {
                node_id,
                peer_address: format!("node-{node_id}:{PEER_PORT}"),
            })
            .collect();
        let (initial_nodes, spare_nodes) = all_nodes.split_at(settings.node_count as usize);
        let seeds = all_nodes.iter().filter(|_| !spare_nodes.is_empty());
        let seed_addresses: Vec<_> = seeds.map(|node| node.peer_address.clone()).collect();
        let create_node = |InitialNode { node_id, peer_address }| {
            let host = simulation.add_host(&format!("node-{node_id}"));
            host.set_scheduling_profile(settings.scheduling_profile);
            host.get_disk().set_latency(settings.disk_latency);
            let is_initial = node_id <= settings.node_count;
            let config = NodeConfig {
                node_id,
                data_dir: "/data".into(),
                kafka_address: format!("{}:{KAFKA_PORT}", host.get_name()),
                peer_address,
                insecure: true,
                initial_nodes: if is_initial { initial_nodes.to_vec() } else { Vec::new() },
                seed_addresses: seed_addresses.clone(),
                rack: node_id.checked_rem(settings.rack_count).map(|rack| format!("rack-{rack}")),
                ..settings.node_config.clone()
            };
            let node = Node::new(host, config);
            node.set_membership(is_initial);
            node
        };
        let nodes = all_nodes.iter().cloned().map(create_node).collect();
        let cluster = Self { simulation, nodes };
        cluster.start_servers()?;
        Ok(cluster)
    }

    pub fn get_network(&self) -> &SimulatedNetwork {
        self.simulation.get_network()
    }

    pub fn get_node(&self, node_id: u32) -> &Node {
        &self.nodes[node_id as usize - 1]
    }

    pub fn list_members(&self) -> Vec<&Node> {
        self.nodes.iter().filter(|node| node.is_member()).collect()
    }

    /// Starts the next node that has never run, and returns before it has joined.
    pub fn start_spare_node(&self) -> Result<Option<&Node>> {
        let Some(node) = self.nodes.iter().find(|node| node.is_spare()) else { return Ok(None) };
        node.set_membership(true);
        node.start_server().map(|()| Some(node))
    }

    pub fn list_other_nodes(&self, node: &Node) -> Vec<&Node> {
        self.nodes.iter().filter(|other| other.get_id() != node.get_id()).collect()
    }

    pub fn list_kafka_addresses(&self) -> Vec<String> {
        self.nodes.iter().map(|node| node.config.kafka_address.clone()).collect()
    }

    /// Starts each server that is not running.
    pub fn start_servers(&self) -> Result<()> {
        self.nodes.iter().try_for_each(Node::start_server)
    }

    /// Blocks both directions between `node` and the other nodes. Clients still reach it.
    pub fn isolate_node(&self, node: &Node) {
        self.isolate_nodes(std::slice::from_ref(node));
    }

    /// Like [`Self::isolate_node`]. `nodes` still reach each other.
    pub fn isolate_nodes(&self, nodes: &[Node]) {
        let list_hosts = |is_isolated: bool| -> Vec<Host> {
            let is_listed = |other: &Node| nodes.iter().any(|node| node.get_id() == other.get_id());
            let side = self.nodes.iter().filter(|other| is_listed(other) == is_isolated);
            side.map(|node| node.host.clone()).collect()
        };
        self.get_network().partition_hosts(&list_hosts(true), &list_hosts(false));
    }

    /// Runs `task`, but fails as soon as a node stops itself without an injected cause.
    pub async fn supervise<T>(&self, task: impl Future<Output = Result<T>>) -> Result<T> {
        let mut task = std::pin::pin!(task);
        loop {
            let result = tokio::time::timeout(POLL_INTERVAL, &mut task).await;
            self.nodes.iter().try_for_each(Node::check_stop_reason)?;
            if let Ok(result) = result {
                return result;
            }
        }
    }

    async fn check_health(&self) -> Result<()> {
        self.list_members().into_iter().try_for_each(Node::check_readiness)?;
        for node in self.list_members() {
            let status = node.get_cluster_status().await?;
            let is_leaving = status.nodes.iter().any(|node| node.state == NodeState::Removing);
            ensure!(
                status.moves.is_empty() && !is_leaving,
                "node {} reports {status:?}",
                node.get_id()
            );
            for shard in status.shards {
                ensure!(shard.is_healthy(), "node {} reports {shard:?}", node.get_id());
            }
        }
        Ok(())
    }

    /// Waits until every node is ready and reports that all replicas are in sync and none moves.
    pub async fn wait_until_healthy(&self) -> Result<()> {
        (wait_until(RECOVERY_TIMEOUT, async || self.check_health().await).await)
            .context("the cluster is not healthy")
    }

    /// Waits until no node accounts any memory to `components`.
    pub async fn wait_until_memory_is_freed(&self, components: &[&str]) -> Result<()> {
        let check_nodes = async || {
            for node in self.list_members() {
                for component in components {
                    let (node_id, byte_count) = (node.get_id(), node.get_memory_bytes(component)?);
                    ensure!(
                        byte_count == 0,
                        "node {node_id} has {byte_count} bytes of {component}"
                    );
                }
            }
            Ok(())
        };
        wait_until(RECOVERY_TIMEOUT, check_nodes).await.context("memory remains in use")
    }

    pub async fn wait_until_segments_are_deleted(&self) -> Result<()> {
        let check_disks = async || {
            for node in self.list_members() {
                let (node_id, byte_count) = (node.get_id(), node.get_segment_bytes());
                let paths = node.host.get_disk().list_files(node.get_data_path("segments"));
                ensure!(byte_count == 0, "node {node_id} has {byte_count} bytes; files: {paths:?}");
            }
            Ok(())
        };
        (wait_until(RECOVERY_TIMEOUT, check_disks).await)
            .context("segments remain after all topics and forks were dropped")
    }
}
