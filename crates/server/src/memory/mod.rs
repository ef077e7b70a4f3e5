//! Keeps the process within `memory_limit_mb`. It measures the whole process instead of adding up
//! estimates, so it also covers what no component accounts for.

mod account;
mod budget;
mod connections;
mod reservations;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use forklog_core::NodeId;
use forklog_env::Pool;
use forklog_kafka::protocol::ResponseError;
use tokio::time::sleep;

pub(crate) use self::account::{Component, register_metrics};
pub(crate) use self::budget::{MIB, MemoryBudget};
pub(crate) use self::connections::ConnectionMemory;
pub(crate) use self::reservations::{
    ByteBudget, BytePermit, MAX_UNRESERVED_BYTES, MIN_PROGRESS_BYTES,
};
pub use self::reservations::{MemoryPermit, MemoryUse};
use crate::cluster::ClusterView;
use crate::error::{RequestError, Result};
use crate::node::Node;

const MEASUREMENT_INTERVAL: Duration = Duration::from_millis(500);
const NEAR_TARGET_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) struct Memory {
    pub budget: MemoryBudget,
    /// Indexed by [`Component`].
    component_bytes: [AtomicU64; Component::NAMES.len()],
    fork_connection_bytes: AtomicU64,
    /// Indexed by [`MemoryUse`].
    budgets: [ByteBudget; MemoryUse::ALL.len()],
    is_under_pressure: AtomicBool,
    is_exhausted: AtomicBool,
}

impl Memory {
    pub fn new(budget: MemoryBudget) -> Self {
        Self {
            budget,
            component_bytes: Default::default(),
            fork_connection_bytes: 0.into(),
            budgets: MemoryUse::ALL.map(|memory_use| memory_use.create_budget(&budget)),
            is_under_pressure: false.into(),
            is_exhausted: false.into(),
        }
    }

    pub fn record(&self, component: Component, byte_count: u64) {
        self.component_bytes[component as usize].store(byte_count, Relaxed);
    }

    pub fn get_budget(&self, memory_use: MemoryUse) -> &ByteBudget {
        &self.budgets[memory_use as usize]
    }

    /// Whether the caches cannot shrink enough for a burst of responses.
    fn is_under_pressure(&self) -> bool {
        self.is_under_pressure.load(Relaxed)
    }

    /// While it is, the cluster refuses work that would add fork metadata to this node.
    pub fn is_exhausted(&self) -> bool {
        self.is_exhausted.load(Relaxed)
    }
}

/// Fails with `code` if one of `node_ids` has no memory for more fork metadata.
pub(crate) fn check_fork_memory(
    view: &ClusterView,
    node_ids: impl IntoIterator<Item = NodeId>,
    code: ResponseError,
) -> Result<()> {
    let is_exhausted = |node_id: &NodeId| {
        view.live_nodes.get(node_id).is_some_and(|report| report.is_memory_exhausted)
    };
    node_ids.into_iter().find(is_exhausted).map_or(Ok(()), |node_id| {
        let message = format!(
            "the memory of node {node_id} is exhausted: the rest of its memory_limit_mb is reserved for production. \
             Drop forks, close connections, or raise memory_limit_mb"
        );
        Err(RequestError::new(code, message))
    })
}

pub(crate) fn spawn_tasks(node: &Arc<Node>) {
    node.environment.spawn(Pool::Background, enforce_limit(node.clone()));
    node.environment.spawn(Pool::Background, account::measure_metadata(node.clone()));
}

async fn enforce_limit(node: Arc<Node>) {
    let (memory, statistics) = (&node.memory, node.shards.get_statistics());
    let mut is_near_target = false;
    loop {
        sleep(if is_near_target { NEAR_TARGET_INTERVAL } else { MEASUREMENT_INTERVAL }).await;
        let usage = node.environment.runtime.read_memory_usage().unwrap_or_default();
        is_near_target = memory.budget.is_near_target(usage.resident_bytes);
        if memory.budget.is_release_due(&usage) {
            node.environment.runtime.release_freed_pages();
        }
        let [_, replay_bytes] = node.segments.get_cache_bytes();
        // The write cache passes its budget only for entries that it must keep.
        let shrinkable_bytes =
            statistics.memory_bytes.load(Relaxed).min(memory.budget.write_cache) + replay_bytes;
        let allotment = memory.budget.allot_caches(
            usage.resident_bytes.saturating_sub(usage.freed_bytes + shrinkable_bytes),
            statistics.unflushed_bytes.load(Relaxed).min(memory.budget.write_cache),
            memory.is_exhausted(),
        );
        let withheld_bytes = memory.budget.write_cache.saturating_sub(allotment.write_cache);
        statistics.withheld_bytes.store(withheld_bytes, Relaxed);
        memory.is_under_pressure.store(withheld_bytes > memory.budget.write_cache / 2, Relaxed);
        node.segments.set_fork_cache_capacity(allotment.replay_cache);
        if memory.is_exhausted.swap(allotment.is_exhausted, Relaxed) != allotment.is_exhausted {
            tracing::warn!(
                are_forks_refused = allotment.is_exhausted,
                usage.resident_bytes,
                "the memory budget changed state"
            );
            node.gossip.report_changed.notify_one();
        }
    }
}
