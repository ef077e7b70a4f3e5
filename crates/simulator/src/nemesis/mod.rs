//! Injects faults in concurrent lanes. A lane runs one fault at a time, and ends it before the next.

mod data_loss;
mod long;
mod membership;
mod network;
mod node;
mod replay;

use std::cell::RefCell;
use std::fmt;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use tokio::sync::RwLock;
use tokio::time::{Instant, sleep, sleep_until};

pub use self::data_loss::DataLossFault;
pub use self::long::LongFault;
pub use self::membership::MembershipFault;
pub use self::network::NetworkFault;
pub use self::node::NodeFault;
pub use self::replay::ReplayFault;
use crate::settings::choose_value;
use crate::{Cluster, FaultSettings, Node};

const DAY_MS: i64 = 24 * 3_600_000;
/// Enough for an election, and for most clients to time out and append through the new leader.
const FAILOVER_DURATION: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fault {
    Network(NetworkFault),
    Node(NodeFault),
    DataLoss(DataLossFault),
    Membership(MembershipFault),
    ClockJump,
    Replay(ReplayFault),
    Long(LongFault),
}

impl Fault {
    pub fn list_all() -> impl Iterator<Item = Self> {
        (NetworkFault::ALL.map(Self::Network).into_iter())
            .chain(NodeFault::ALL.map(Self::Node))
            .chain(DataLossFault::ALL.map(Self::DataLoss))
            .chain(MembershipFault::ALL.map(Self::Membership))
            .chain([Self::ClockJump])
            .chain(LongFault::ALL.map(Self::Long))
            .chain(ReplayFault::ALL.map(Self::Replay))
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Network(fault) => write!(formatter, "{fault:?}"),
            Self::Node(fault) => write!(formatter, "{fault:?}"),
            Self::DataLoss(fault) => write!(formatter, "{fault:?}"),
            Self::Membership(fault) => write!(formatter, "{fault:?}"),
            Self::Long(fault) => write!(formatter, "{fault:?}"),
            Self::Replay(fault) => write!(formatter, "Replay{fault:?}"),
            Self::ClockJump => write!(formatter, "{self:?}"),
        }
    }
}

pub struct Nemesis<'a> {
    cluster: &'a Cluster,
    settings: &'a FaultSettings,
    random: RefCell<SmallRng>,
    /// Each fault holds a read lock, so the write lock gives a time without faults.
    fault_lock: RwLock<()>,
    injected_faults: RefCell<Vec<Fault>>,
}

impl<'a> Nemesis<'a> {
    pub fn new(cluster: &'a Cluster, settings: &'a FaultSettings) -> Self {
        Self {
            cluster,
            settings,
            random: RefCell::new(cluster.simulation.create_random_generator()),
            fault_lock: RwLock::new(()),
            injected_faults: RefCell::default(),
        }
    }

    /// Returns the injected faults once all have ended and all servers have been started.
    pub async fn inject_faults(&self) -> Result<Vec<Fault>> {
        let mut faults = self.settings.enabled_faults.clone();
        faults.retain(|fault| !matches!(fault, Fault::Long(_)));
        faults.sort_unstable();
        let lanes = faults
            .chunk_by(|left, right| std::mem::discriminant(left) == std::mem::discriminant(right))
            .flat_map(|faults| match faults[0] {
                Fault::Node(_) | Fault::Replay(_) => vec![faults; self.settings.node_lane_count],
                _ => vec![faults],
            });
        let end_time = Instant::now() + self.settings.injection_duration;
        try_join_all(lanes.map(|faults| self.run_lane(faults, end_time))).await?;
        sleep_until(end_time).await;
        if faults.contains(&Fault::Replay(ReplayFault::Drain)) {
            self.resume_replay_nodes().await?;
        }
        Ok(self.injected_faults.take())
    }

    async fn run_lane(&self, faults: &[Fault], end_time: Instant) -> Result<()> {
        loop {
            self.sleep_up_to(self.settings.max_interval_ms).await;
            if Instant::now() >= end_time {
                return Ok(());
            }
            let fault = self.choose_value(faults);
            self.inject_fault(fault).await.with_context(|| format!("during {fault}"))?;
            self.injected_faults.borrow_mut().push(fault);
        }
    }

    async fn inject_fault(&self, fault: Fault) -> Result<()> {
        let _guard = match fault {
            Fault::DataLoss(_) => None,
            _ => Some(self.fault_lock.read().await),
        };
        let node = match fault {
            Fault::Network(
                NetworkFault::IsolatedPause
                | NetworkFault::IsolatedSuspend
                | NetworkFault::UnconfirmedHandover,
            ) => self.choose_leader().await,
            Fault::Replay(_) => self.choose_replay_node().unwrap_or_else(|| self.choose_node()),
            _ => self.choose_node(),
        };
        tracing::warn!(%fault, node_id = node.get_id(), "fault starts");
        match fault {
            Fault::Network(fault) => self.inject_network_fault(fault, node).await?,
            Fault::Node(fault) => self.inject_node_fault(fault, node).await?,
            Fault::DataLoss(fault) => self.inject_data_loss(fault, node).await?,
            Fault::Membership(fault) => self.change_membership(fault, node).await?,
            Fault::ClockJump => self.inject_clock_jump(node).await,
            Fault::Replay(fault) => self.inject_replay_fault(fault, node).await?,
            Fault::Long(_) => unreachable!("a long fault has no lane"),
        }
        tracing::warn!(%fault, node_id = node.get_id(), "fault ends");
        Ok(())
    }

    async fn inject_clock_jump(&self, node: &Node) {
        let limit_ms = self.choose_value(&[2000, 60_000, 30 * DAY_MS, 3650 * DAY_MS]);
        let offset_ms = self.random.borrow_mut().random_range(-limit_ms..=limit_ms);
        tracing::warn!(offset_ms, "clock jumps");
        let original_offset_ms = node.host.get_clock_offset_ms();
        node.host.set_clock_offset_ms(offset_ms);
        self.wait_for_fault_duration().await;
        node.host.set_clock_offset_ms(original_offset_ms);
    }

    fn choose_value<T: Copy>(&self, values: &[T]) -> T {
        choose_value(&mut *self.random.borrow_mut(), values)
    }

    fn choose_node(&self) -> &'a Node {
        self.choose_value(&self.cluster.list_members())
    }

    /// Returns a shard leader that a random node knows, or else that node.
    async fn choose_leader(&self) -> &'a Node {
        let observer = self.choose_node();
        let shards = observer.get_cluster_status().await.unwrap_or_default().shards;
        let leader_id =
            shards.iter().filter_map(|shard| shard.leader).choose(&mut *self.random.borrow_mut());
        leader_id.map_or(observer, |node_id| self.cluster.get_node(node_id))
    }

    async fn sleep_up_to(&self, max_duration_ms: u64) {
        let duration_ms = self.random.borrow_mut().random_range(1..=max_duration_ms);
        sleep(Duration::from_millis(duration_ms)).await;
    }

    /// Some faults are brief, so that the cluster has not yet reacted when they end.
    async fn wait_for_fault_duration(&self) {
        let max_duration_ms = self.settings.max_fault_duration_ms;
        self.sleep_up_to(self.choose_value(&[50, max_duration_ms, max_duration_ms])).await;
    }
}
