//! Bounds the fork work that a node has in progress.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use forklog_core::NodeId;
use forklog_kafka::protocol::ResponseError;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use tokio::time::Instant;

use crate::error::RequestError;

/// Fork appends share the WAL's group commit with production, so this bounds how much longer they
/// can make one sync.
const MAX_APPEND_BYTES_IN_FLIGHT: usize = 256 << 10;
/// While production appends, a fork append keeps its share of that budget for this long, which limits
/// forks to 13 MB/s a node. Each of their bytes is written six times, on disks that production syncs.
const MIN_APPEND_HOLD_TIME: Duration = Duration::from_millis(20);
const PRODUCTION_IDLE_MS: u64 = 1000;
/// What a batch costs beside its bytes: an entry, a tail, a producer's state.
const APPEND_OVERHEAD_BYTES: usize = 256;

/// A byte budget that serves its waiters in order. A request above the budget takes all of it.
struct ByteBudget {
    semaphore: Arc<Semaphore>,
    capacity: usize,
}

impl ByteBudget {
    fn new(capacity: usize) -> Self {
        Self { semaphore: Arc::new(Semaphore::new(capacity)), capacity }
    }

    async fn reserve(&self, byte_count: usize) -> OwnedSemaphorePermit {
        let permit_count = byte_count.min(self.capacity).min(u32::MAX as usize) as u32;
        self.semaphore
            .clone()
            .acquire_many_owned(permit_count)
            .await
            .expect("the semaphore is never closed")
    }
}

pub(crate) struct ForkAdmission {
    appends: ByteBudget,
    responses: ByteBudget,
    start_time: Instant,
    /// Milliseconds after `start_time`.
    production_active_until_ms: AtomicU64,
}

impl ForkAdmission {
    pub fn new(response_bytes: u64) -> Self {
        Self {
            appends: ByteBudget::new(MAX_APPEND_BYTES_IN_FLIGHT),
            responses: ByteBudget::new(response_bytes as usize),
            start_time: Instant::now(),
            production_active_until_ms: AtomicU64::new(0),
        }
    }

    fn get_uptime_ms(&self) -> u64 {
        self.start_time.elapsed().as_millis() as u64
    }

    pub fn record_production_append(&self) {
        self.production_active_until_ms
            .store(self.get_uptime_ms() + PRODUCTION_IDLE_MS, Ordering::Relaxed);
    }

    /// The earliest time at which an append that is admitted now may return its permit.
    pub fn get_release_time(&self, byte_count: usize) -> Instant {
        let budget_count = byte_count.div_ceil(MAX_APPEND_BYTES_IN_FLIGHT) as u32;
        let is_production_active =
            self.get_uptime_ms() < self.production_active_until_ms.load(Ordering::Relaxed);
        Instant::now()
            + if is_production_active {
                MIN_APPEND_HOLD_TIME * budget_count
            } else {
                Duration::ZERO
            }
    }

    /// Hold the permit until the append is applied, and until [`Self::get_release_time`].
    pub async fn admit_append(
        &self,
        batch_count: usize,
        byte_count: usize,
    ) -> OwnedSemaphorePermit {
        self.appends.reserve(byte_count + batch_count * APPEND_OVERHEAD_BYTES).await
    }

    /// Hold the permit until the response is written.
    pub async fn admit_response(&self, byte_count: usize) -> OwnedSemaphorePermit {
        self.responses.reserve(byte_count).await
    }
}

pub(crate) fn create_pin_budget_error(error: ResponseError, node_id: NodeId) -> RequestError {
    let message = format!(
        "the pin budget of node {node_id} is exhausted: its remaining disk space is reserved for production. \
         Drop forks (see `forklog fork usage`), shorten retention, or add disk space"
    );
    RequestError::new(error, message)
}
