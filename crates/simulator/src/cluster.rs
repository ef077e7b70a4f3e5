//! The nodes of one run, and the conditions that a run waits for.

use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use forklog_api::{AdminRequest, InitialNode, NodeConfig, NodeRole, NodeState};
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
    /// The storage nodes, in the order of their IDs, which start at 1.
    pub nodes: Vec<Node>,
    /// They have the next IDs.
    pub replay_nodes: Vec<Node>,
}

/// Starts the first of `nodes` that has never run, and returns before it has joined.
fn start_first_spare(nodes: &[Node]) -> Result<Option<&Node>> {
    let Some(node) = nodes.iter().find(|node| node.is_spare()) else { return Ok(None) };
    node.set_membership(true);
    node.start_server().map(|()| Some(node))
}

impl Cluster {
    /// Adds the hosts, starts their servers, and initializes the cluster in the background.
    pub fn start(simulation: Simulation, settings: &ClusterSettings) -> Result<Self> {
        let cluster = Self::start_uninitialized(simulation, settings)?;
        // `InitCluster` forms no cluster while the spare nodes, which are seeds, are down.
        if settings.spare_node_count > 0 {
            request_formation_by_file(cluster.nodes[..settings.node_count as usize].to_vec());
            return Ok(cluster);
        }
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
        let create_entry =
            |node_id| InitialNode { node_id, peer_address: format!("node-{node_id}:{PEER_PORT}") };
        let last_storage_id = settings.node_count + settings.spare_node_count;
        let last_replay_id = last_storage_id + settings.replay_node_count;
        let storage_entries = Vec::from_iter((1..=last_storage_id).map(create_entry));
        let initial_nodes = &storage_entries[..settings.node_count as usize];
        let create_node = |node_id| {
            let is_replay_node = node_id > last_storage_id;
            let seeds =
                storage_entries.iter().filter(|_| is_replay_node || settings.spare_node_count > 0);
            let host = simulation.add_host(&format!("node-{node_id}"));
            host.set_scheduling_profile(settings.scheduling_profile);
            let offsets_ms = &settings.clock_offsets_ms;
            host.set_clock_offset_ms(offsets_ms[(node_id as usize - 1) % offsets_ms.len()]);
            host.get_disk().set_latency(settings.disk_latency);
            let is_initial = node_id <= settings.node_count;
            let config = NodeConfig {
                node_id,
                data_dir: "/data".into(),
                kafka_address: format!("{}:{KAFKA_PORT}", host.get_name()),
                peer_address: create_entry(node_id).peer_address,
                role: if is_replay_node { NodeRole::Replay } else { NodeRole::Storage },
                insecure: true,
                initial_nodes: if is_initial { initial_nodes.to_vec() } else { Vec::new() },
                seed_addresses: seeds.map(|node| node.peer_address.clone()).collect(),
                rack: node_id.checked_rem(settings.rack_count).map(|rack| format!("rack-{rack}")),
                ..settings.node_config.clone()
            };
            let node = Node::new(host, config);
            node.set_membership(is_initial || (is_replay_node && node_id <= last_replay_id));
            node
        };
        let nodes = (1..=last_storage_id).map(create_node).collect();
        let replay_ids = last_storage_id + 1..=last_replay_id + settings.spare_replay_node_count;
        let replay_nodes = replay_ids.map(create_node).collect();
        let cluster = Self { simulation, nodes, replay_nodes };
        cluster.start_servers()?;
        Ok(cluster)
    }

    pub fn get_network(&self) -> &SimulatedNetwork {
        self.simulation.get_network()
    }

    pub fn iter_all_nodes(&self) -> impl Iterator<Item = &Node> {
        self.nodes.iter().chain(&self.replay_nodes)
    }

    pub fn get_node(&self, node_id: u32) -> &Node {
        self.iter_all_nodes().nth(node_id as usize - 1).expect("the cluster has `node_id`")
    }

    /// The storage nodes that are expected to run.
    pub fn list_members(&self) -> Vec<&Node> {
        self.nodes.iter().filter(|node| node.is_member()).collect()
    }

    /// Starts the next storage node that has never run, and returns before it has joined.
    pub fn start_spare_node(&self) -> Result<Option<&Node>> {
        start_first_spare(&self.nodes)
    }

    /// Like [`Self::start_spare_node`].
    pub fn start_spare_replay_node(&self) -> Result<Option<&Node>> {
        start_first_spare(&self.replay_nodes)
    }

    pub fn list_other_nodes(&self, node: &Node) -> Vec<&Node> {
        self.nodes.iter().filter(|other| other.get_id() != node.get_id()).collect()
    }

    pub fn list_kafka_addresses(&self) -> Vec<String> {
        self.nodes.iter().map(|node| node.config.kafka_address.clone()).collect()
    }

    /// Starts each server that is not running.
    pub fn start_servers(&self) -> Result<()> {
        self.iter_all_nodes().try_for_each(Node::start_server)
    }

    /// Blocks both directions between `node` and the other nodes. Clients still reach it.
    pub fn isolate_node(&self, node: &Node) {
        self.isolate_nodes(std::slice::from_ref(node));
    }

    /// Like [`Self::isolate_node`]. `nodes` still reach each other.
    pub fn isolate_nodes(&self, nodes: &[Node]) {
        let list_hosts = |is_isolated: bool| -> Vec<Host> {
            let is_listed = |other: &Node| nodes.iter().any(|node| node.get_id() == other.get_id());
            let side = self.iter_all_nodes().filter(|other| is_listed(other) == is_isolated);
            side.map(|node| node.host.clone()).collect()
        };
        self.get_network().partition_hosts(&list_hosts(true), &list_hosts(false));
    }

    /// Runs `task`, but fails as soon as a node stops itself without an injected cause.
    pub async fn supervise<T>(&self, task: impl Future<Output = Result<T>>) -> Result<T> {
        let mut task = std::pin::pin!(task);
        loop {
            let result = tokio::time::timeout(POLL_INTERVAL, &mut task).await;
            self.iter_all_nodes().try_for_each(Node::check_stop_reason)?;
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

    /// Waits until every storage node is ready and reports that all replicas are in sync and none moves.
    pub async fn wait_until_healthy(&self) -> Result<()> {
        (wait_until(RECOVERY_TIMEOUT, async || self.check_health().await).await)
            .context("the cluster is not healthy")
    }

    /// Does what an operator must after all nodes have started on current copies of their disks.
    pub async fn confirm_disks(&self) -> Result<()> {
        let confirm_all = async || {
            let members = self.list_members();
            let node_ids = forklog_api::execute_admin!(members[0], ConfirmDisks)?;
            ensure!(members.iter().all(|node| node_ids.contains(&node.get_id())), "{node_ids:?}");
            Ok(())
        };
        wait_until(RECOVERY_TIMEOUT, confirm_all).await
    }

    /// Waits until clients are routed to every replay node that is a member.
    pub async fn wait_for_replay_nodes(&self) -> Result<()> {
        let check_nodes = async || {
            self.replay_nodes
                .iter()
                .filter(|node| node.is_member())
                .try_for_each(Node::check_readiness)
        };
        wait_until(RECOVERY_TIMEOUT, check_nodes).await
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

/// Makes each start of `nodes` request the formation as a launcher does, until one has stored a map.
fn request_formation_by_file(nodes: Vec<Node>) {
    nodes.iter().for_each(|node| node.requests_formation.store(true, Ordering::Relaxed));
    tokio::spawn(async move {
        while !nodes.iter().any(Node::has_stored_map) {
            sleep(Duration::from_millis(1)).await;
        }
        nodes.iter().for_each(|node| node.requests_formation.store(false, Ordering::Relaxed));
    });
}
