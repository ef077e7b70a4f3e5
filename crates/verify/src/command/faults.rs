//! Injects faults into a local cluster, one at a time, and waits for full recovery after each.
//!
//! The guarantees hold while one replica of three has lost data. So a fault that makes a node
//! forget must not begin before the previous one is repaired.

use std::fs;
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use forklog_api::{AdminRequest, NodeRole, execute_admin};
use forklog_client::Client;
use forklog_launcher::{LocalCluster, Signal};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use serde::Serialize;
use tokio::runtime::Handle;

use super::disk_faults::{copy_directory, corrupt_files, flip_bit};
use super::proxy::{Link, PeerProxy, list_links};
use crate::{Generator, LinkCutRecorder};

/// Short, so that a flipped bit is repaired before another replica loses its copy.
pub const SCRUB_INTERVAL: Duration = Duration::from_secs(3);
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(120);
const TERMINATION_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum FaultKind {
    /// SIGKILL to one node.
    Kill,
    /// SIGKILL to all nodes.
    KillAll,
    /// SIGSTOP to one node.
    Pause,
    /// SIGTERM to one node.
    Terminate,
    /// One node restarts with an empty data directory.
    Erase,
    /// One node restarts from a copy that was made while it ran.
    Restore,
    /// One node restarts with flipped bits in its files.
    FlipBits,
    /// One node is cut off from its peers, but not from clients.
    Isolate,
    /// One node can only send to its peers, or only receive from them.
    OneWayPartition,
    /// Two nodes cannot reach each other, but both reach the others.
    PartialPartition,
    /// The controller's leader and one other node cannot reach each other for two fork leases.
    LongLinkCut,
    /// One replay node is drained and resumed.
    DrainReplayNode,
    /// Bits flip in the cache of a running replay node.
    CorruptCache,
    /// No fault.
    None,
}

#[derive(Clone, Debug, Serialize)]
pub struct Fault {
    pub kind: FaultKind,
    pub node_id: u32,
    /// Since the start of the workload, like the times in the history.
    pub start_ms: u64,
    pub detail: String,
    /// From the end of the fault until every replica was in sync.
    pub recovery_ms: Option<u64>,
}

pub struct FaultInjector<'a> {
    pub cluster: &'a mut LocalCluster,
    pub proxy: Arc<PeerProxy>,
    pub link_cut_recorder: LinkCutRecorder,
    pub client: Client,
    pub runtime: &'a Handle,
    pub random: SmallRng,
    pub start: Instant,
    pub faults: Vec<Fault>,
}

impl FaultInjector<'_> {
    pub fn inject_fault(&mut self, kind: FaultKind) -> anyhow::Result<()> {
        self.sleep_randomly(500, 2500);
        let Some(node_id) = self.choose_node(kind) else { return self.check_exits() };
        let start = self.start.elapsed();
        eprintln!("{:7.1} s  {kind:?}, node {node_id}", start.as_secs_f64());
        let start_ms = start.as_millis() as u64;
        let mut fault = Fault { kind, node_id, start_ms, detail: String::new(), recovery_ms: None };
        let result = self.apply_fault(&mut fault).and_then(|()| {
            let fault_end = Instant::now();
            self.wait_for_recovery()?;
            fault.recovery_ms = Some(fault_end.elapsed().as_millis() as u64);
            if kind == FaultKind::FlipBits {
                sleep(2 * SCRUB_INTERVAL);
                self.wait_for_recovery()?;
            }
            Ok(())
        });
        let context = format!("after the fault {kind:?} on node {node_id}{}", fault.detail);
        self.faults.push(fault);
        result.context(context)
    }

    /// Selects each role equally often. Returns `None` if `kind` applies to no node.
    fn choose_node(&mut self, kind: FaultKind) -> Option<u32> {
        let nodes = &self.cluster.get_description().nodes;
        let has_replay_nodes = nodes.iter().any(|node| node.role == NodeRole::Replay);
        let role = match kind {
            FaultKind::None => return None,
            FaultKind::DrainReplayNode | FaultKind::CorruptCache => NodeRole::Replay,
            _ if has_replay_nodes && self.random.random() => NodeRole::Replay,
            _ => NodeRole::Storage,
        };
        let candidates = nodes.iter().filter(|node| node.role == role);
        candidates.map(|node| node.node_id).choose(&mut self.random)
    }

    fn get_node_count(&self) -> u32 {
        self.cluster.get_description().nodes.len() as u32
    }

    /// From less than an election timeout to more than a request timeout.
    fn sleep_during_fault(&mut self) {
        self.sleep_randomly(200, 4000);
    }

    fn sleep_randomly(&mut self, minimum_ms: u64, maximum_ms: u64) {
        sleep(Duration::from_millis(self.random.random_range(minimum_ms..maximum_ms)));
    }

    fn apply_fault(&mut self, fault: &mut Fault) -> anyhow::Result<()> {
        self.check_exits()?;
        let (node_id, node_count) = (fault.node_id, self.get_node_count());
        let directory = self.cluster.get_description().nodes[node_id as usize - 1].data_dir.clone();
        match fault.kind {
            FaultKind::None => return Ok(()),
            FaultKind::Pause => {
                self.cluster.signal_node(node_id, Signal::STOP)?;
                self.sleep_during_fault();
                return self.cluster.signal_node(node_id, Signal::CONT);
            }
            FaultKind::Isolate => {
                return self
                    .partition(|(sender, receiver)| sender == node_id || receiver == node_id);
            }
            FaultKind::OneWayPartition => {
                let is_outbound = self.random.random();
                fault.detail = if is_outbound { ", outbound" } else { ", inbound" }.into();
                return self.partition(|link| node_id == if is_outbound { link.0 } else { link.1 });
            }
            FaultKind::PartialPartition => {
                let other_id = node_id % node_count + 1;
                return self
                    .partition(|link| link == (node_id, other_id) || link == (other_id, node_id));
            }
            FaultKind::LongLinkCut => return self.cut_controller_link(fault),
            FaultKind::DrainReplayNode => {
                self.runtime
                    .block_on(self.client.execute_admin(AdminRequest::DrainNode { node_id }))?;
                self.sleep_during_fault();
                self.runtime
                    .block_on(self.client.execute_admin(AdminRequest::ResumeNode { node_id }))?;
                return Ok(());
            }
            FaultKind::CorruptCache => {
                let flip_count = corrupt_files(&directory.join("chunk-cache"), &mut self.random)?;
                fault.detail = format!(", {flip_count} bits");
                return Ok(());
            }
            FaultKind::KillAll => {
                // All signals precede all waits, so that no node outlives another by much.
                (1..=node_count).try_for_each(|id| self.cluster.signal_node(id, Signal::KILL))?;
                (1..=node_count).try_for_each(|id| self.cluster.kill_node(id))?;
                self.sleep_during_fault();
                return (1..=node_count).try_for_each(|id| self.cluster.restart_node(id));
            }
            FaultKind::Kill => self.cluster.kill_node(node_id)?,
            FaultKind::Terminate => self.terminate_node(node_id)?,
            FaultKind::Erase => {
                self.cluster.kill_node(node_id)?;
                fs::remove_dir_all(&directory)?;
            }
            FaultKind::Restore => {
                let copy = directory.with_added_extension("copy");
                copy_directory(&directory, &copy)?;
                self.sleep_during_fault();
                self.cluster.kill_node(node_id)?;
                fs::remove_dir_all(&directory)?;
                fs::rename(copy, &directory)?;
            }
            FaultKind::FlipBits => {
                self.cluster.kill_node(node_id)?;
                for _ in 0..self.random.random_range(1..=3) {
                    let (path, position) = flip_bit(&directory, &mut self.random)?;
                    fault.detail += &format!(", byte {position} of {}", path.display());
                }
            }
        }
        self.sleep_during_fault();
        self.cluster.restart_node(node_id)
    }

    fn partition(&mut self, is_blocked: impl Fn(Link) -> bool) -> anyhow::Result<()> {
        self.proxy.block_links(list_links(self.get_node_count()).filter(|link| is_blocked(*link)));
        self.sleep_during_fault();
        self.proxy.block_links([]);
        self.check_exits()
    }

    fn cut_controller_link(&mut self, fault: &mut Fault) -> anyhow::Result<()> {
        self.wait_for_recovery()?;
        let status = self.runtime.block_on(async { execute_admin!(self.client, ClusterStatus) })?;
        let node_id = fault.node_id;
        let leader_id = status.controller_leader.filter(|leader_id| *leader_id != node_id);
        let other_id = leader_id.unwrap_or(node_id % self.get_node_count() + 1);
        fault.detail = format!(", to node {other_id}");
        self.proxy.block_links([(node_id, other_id), (other_id, node_id)]);
        let cut = tokio::time::sleep(Generator::LONG_CUT_DURATION);
        self.runtime.block_on(self.link_cut_recorder.record_cut(cut));
        self.proxy.block_links([]);
        self.check_exits()
    }

    fn terminate_node(&mut self, node_id: u32) -> anyhow::Result<()> {
        self.cluster.signal_node(node_id, Signal::TERM)?;
        let deadline = Instant::now() + TERMINATION_TIMEOUT;
        loop {
            let exits = self.cluster.collect_exits();
            if let Some(exit) =
                exits.iter().find(|exit| exit.node_id != node_id || !exit.status.success())
            {
                bail!("{exit}");
            }
            if !exits.is_empty() {
                return Ok(());
            }
            ensure!(Instant::now() < deadline, "the node still runs after {TERMINATION_TIMEOUT:?}");
            sleep(POLL_INTERVAL);
        }
    }

    /// Fails if a node has exited by itself.
    pub fn check_exits(&mut self) -> anyhow::Result<()> {
        self.cluster.collect_exits().first().map_or(Ok(()), |exit| bail!("{exit}"))
    }

    fn wait_for_recovery(&mut self) -> anyhow::Result<()> {
        let deadline = Instant::now() + RECOVERY_TIMEOUT;
        self.cluster.wait_until_ready()?;
        while let Err(error) = self.runtime.block_on(check_replicas(&self.client)) {
            self.check_exits()?;
            ensure!(Instant::now() < deadline, "no recovery within {RECOVERY_TIMEOUT:?}: {error}");
            sleep(POLL_INTERVAL);
        }
        Ok(())
    }
}

async fn check_replicas(client: &Client) -> anyhow::Result<()> {
    let status = execute_admin!(client, ClusterStatus)?;
    ensure!(status.controller_leader.is_some(), "the controller has no leader");
    for shard in &status.shards {
        ensure!(shard.is_healthy(), "a shard has no leader or lacks an in-sync replica: {shard:?}");
    }
    Ok(())
}
