//! Bounds the work that a node has in progress, and shares fork work fairly among principals.

use std::sync::Arc;

use forklog_cluster::{Cluster, RequestError, TrafficClass};
use forklog_isolation::ReplayQueue;
use forklog_kafka::protocol::ResponseError;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};

use crate::backlog::ReplayBacklogs;
use crate::memory::{ByteBudget, BytePermit, Memory, MemoryBudget};
use crate::work_pacer::{ForkWork, WorkPacer};

/// Fork appends share the WAL's group commit with production, so this bounds how much longer they
/// can make one sync.
const MAX_APPEND_BYTES_IN_FLIGHT: usize = 256 << 10;
/// Appends that have passed the queue, and are validated or wait for an in-flight permit. It covers a
/// round of the controller at the rate that `MAX_APPEND_BYTES_IN_FLIGHT` allows.
const MAX_STAGED_APPEND_BYTES: usize = 8 * MAX_APPEND_BYTES_IN_FLIGHT;
/// What a batch costs beside its bytes: an entry, a tail, a producer's state.
const APPEND_OVERHEAD_BYTES: usize = 256;

/// For each traffic class.
const CONCURRENT_SCAN_STEP_COUNT: usize = 8;

/// Blocks that are read ahead must stay in the replay cache until they are fetched.
const READ_AHEAD_CACHE_DIVISOR: u64 = 4;
const MAX_READ_AHEAD_BYTES: u64 = 48 << 20;

pub struct StagedAppend {
    principal_key: u64,
    byte_count: usize,
    _permit: BytePermit,
}

/// Its append methods take locks that threads of idle priority hold, so call them on the fork pool.
pub struct Admission {
    pub pacer: WorkPacer,
    pub memory: Arc<Memory>,
    pub replays: ReplayQueue,
    pub backlogs: ReplayBacklogs,
    /// Indexed by [`TrafficClass`].
    scan_steps: [Semaphore; 2],
    quota_refusals: Counter,
    read_ahead_bytes: Arc<Semaphore>,
    staged_appends: ByteBudget,
    appends: ByteBudget,
}

impl Admission {
    pub fn new(pacer: WorkPacer, budget: MemoryBudget) -> Self {
        Self {
            pacer,
            memory: Arc::new(Memory::new(budget)),
            replays: ReplayQueue::default(),
            backlogs: ReplayBacklogs::default(),
            scan_steps: std::array::from_fn(|_| Semaphore::new(CONCURRENT_SCAN_STEP_COUNT)),
            quota_refusals: Counter::default(),
            read_ahead_bytes: Arc::new(Semaphore::new(
                (budget.replay_cache / READ_AHEAD_CACHE_DIVISOR).min(MAX_READ_AHEAD_BYTES) as usize,
            )),
            staged_appends: ByteBudget::new(MAX_STAGED_APPEND_BYTES),
            appends: ByteBudget::new(MAX_APPEND_BYTES_IN_FLIGHT),
        }
    }

    /// Returns `None` while other readers use the memory for read-ahead.
    pub fn admit_read_ahead(&self, byte_count: usize) -> Option<OwnedSemaphorePermit> {
        self.read_ahead_bytes.clone().try_acquire_many_owned(byte_count.try_into().ok()?).ok()
    }

    /// Runs forever. Spawn it on the fork pool.
    pub async fn exchange_backlogs(self: Arc<Self>, cluster: Arc<Cluster>) {
        self.backlogs.exchange_samples(&cluster, &self.replays).await;
    }

    /// The long wait of an append. Do whatever else it waits for before [`Self::admit_append`].
    pub async fn stage_append(
        &self,
        principal_key: u64,
        batch_count: usize,
        byte_count: usize,
    ) -> StagedAppend {
        let byte_count = byte_count + batch_count * APPEND_OVERHEAD_BYTES;
        let admission = async {
            self.pacer.admit_work(principal_key, ForkWork::Append { byte_count }).await;
            self.staged_appends.reserve_bytes(principal_key, byte_count).await
        };
        let _permit = self.backlogs.track_wait(principal_key, admission).await;
        StagedAppend { principal_key, byte_count, _permit }
    }

    /// Hold the permit until the append is applied.
    pub async fn admit_append(&self, append: StagedAppend) -> BytePermit {
        self.appends.reserve_bytes(append.principal_key, append.byte_count).await
    }

    /// Bounds the batches that scans hold in memory. A step waits in order, so a long scan delays a
    /// short one by one step at most.
    pub async fn admit_scan_step(&self, class: TrafficClass) -> SemaphorePermit<'_> {
        // A step on cached batches never waits, and other tasks share its thread.
        tokio::task::yield_now().await;
        self.scan_steps[class as usize].acquire().await.expect("the semaphore is never closed")
    }

    pub fn record_quota_error(&self, error: ResponseError, message: String) -> RequestError {
        self.quota_refusals.inc();
        RequestError::new(error, message)
    }

    pub fn register_metrics(&self, registry: &mut Registry) {
        self.backlogs.register_metrics(registry);
        registry.register(
            "quota_refusals",
            "Requests and connections that a quota refused",
            self.quota_refusals.clone(),
        );
        registry.register(
            "fork_work_limit",
            "Cost a second of fork work that production's latency allows, in response bytes",
            ConstGauge::new(self.pacer.get_rate() as i64),
        );
        registry.register(
            "fork_link_limit",
            "Bytes a second that fork work may send without congesting the node's link",
            ConstGauge::new(self.pacer.get_link_rate() as i64),
        );
        registry.register(
            "fork_work_cost",
            "Cost of the fork work that has asked for admission, in response bytes",
            ConstCounter::new(self.pacer.get_admitted_cost()),
        );
    }
}
