//! Bounds the fork work that a node has in progress, and shares it fairly among principals.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use forklog_core::NodeId;
use forklog_isolation::{FairQueue, KeyedSemaphore};
use forklog_kafka::protocol::ResponseError;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::{ForkWork, WorkPacer};
use crate::error::RequestError;
use crate::memory::MemoryBudget;

/// Fork appends share the WAL's group commit with production, so this bounds how much longer they
/// can make one sync.
const MAX_APPEND_BYTES_IN_FLIGHT: usize = 256 << 10;
/// Appends that have passed the queue, and are validated or wait for an in-flight permit. It covers a
/// round of the controller at the rate that `MAX_APPEND_BYTES_IN_FLIGHT` allows.
const MAX_STAGED_APPEND_BYTES: usize = 8 * MAX_APPEND_BYTES_IN_FLIGHT;
/// What a batch costs beside its bytes: an entry, a tail, a producer's state.
const APPEND_OVERHEAD_BYTES: usize = 256;
/// One principal, with any number of stalled connections, holds at most this part of a buffer budget.
const PRINCIPAL_SHARE_DIVISOR: usize = 4;
/// Under memory pressure, responses get this part of their budget.
const PRESSURE_DIVISOR: usize = 3;
const BUDGET_CREDIT: u64 = 256 << 10;

/// A request above the budget takes all of it.
struct ByteBudget {
    turns: FairQueue,
    semaphore: Arc<Semaphore>,
    capacity: usize,
}

impl ByteBudget {
    fn new(capacity: usize) -> Self {
        let capacity = capacity.min(u32::MAX as usize);
        let semaphore = Arc::new(Semaphore::new(capacity));
        Self { turns: FairQueue::new(BUDGET_CREDIT), semaphore, capacity }
    }

    async fn reserve_bytes(&self, principal_key: u64, byte_count: usize) -> OwnedSemaphorePermit {
        let _turn = self.turns.wait_for_turn(principal_key, byte_count as u64).await;
        let permit_count = byte_count.min(self.capacity) as u32;
        let acquisition = self.semaphore.clone().acquire_many_owned(permit_count);
        acquisition.await.expect("the semaphore is never closed")
    }
}

/// The memory of one request or response.
pub(crate) type MemoryPermit = [OwnedSemaphorePermit; 2];

/// Memory that a client can hold by not sending or not reading.
pub(crate) struct BufferBudget {
    total: ByteBudget,
    principal_shares: KeyedSemaphore<u64>,
}

impl BufferBudget {
    fn new(capacity: u64) -> Self {
        let total = ByteBudget::new(capacity as usize);
        let principal_share = (total.capacity / PRINCIPAL_SHARE_DIVISOR) as u32;
        Self { total, principal_shares: KeyedSemaphore::new(principal_share) }
    }

    pub async fn reserve_bytes(&self, principal_key: u64, byte_count: usize) -> MemoryPermit {
        [
            self.principal_shares.acquire_permits(principal_key, byte_count).await,
            self.total.reserve_bytes(principal_key, byte_count).await,
        ]
    }

    /// A waiter takes all the bytes that are left. Takes no lock.
    pub fn is_exhausted(&self) -> bool {
        self.total.semaphore.available_permits() == 0
    }
}

pub(crate) struct StagedAppend {
    principal_key: u64,
    byte_count: usize,
    _permit: OwnedSemaphorePermit,
}

/// Its methods take locks that threads of idle priority hold, so call them on the fork pool.
pub(crate) struct ForkAdmission {
    pub pacer: WorkPacer,
    staged_appends: ByteBudget,
    appends: ByteBudget,
    pub requests: BufferBudget,
    responses: BufferBudget,
    /// How many bytes of `responses` each byte takes.
    response_weight: AtomicUsize,
}

impl ForkAdmission {
    pub fn new(budget: &MemoryBudget, pacer: WorkPacer) -> Self {
        Self {
            pacer,
            staged_appends: ByteBudget::new(MAX_STAGED_APPEND_BYTES),
            appends: ByteBudget::new(MAX_APPEND_BYTES_IN_FLIGHT),
            requests: BufferBudget::new(budget.fork_requests),
            responses: BufferBudget::new(budget.fork_responses),
            response_weight: 1.into(),
        }
    }

    /// The long wait of an append. Do whatever else it waits for before [`Self::admit_append`].
    pub async fn stage_append(
        &self,
        principal_key: u64,
        batch_count: usize,
        byte_count: usize,
    ) -> StagedAppend {
        let byte_count = byte_count + batch_count * APPEND_OVERHEAD_BYTES;
        self.pacer.admit_work(principal_key, ForkWork::Append { byte_count }).await;
        let _permit = self.staged_appends.reserve_bytes(principal_key, byte_count).await;
        StagedAppend { principal_key, byte_count, _permit }
    }

    /// Hold the permit until the append is applied.
    pub async fn admit_append(&self, append: StagedAppend) -> OwnedSemaphorePermit {
        self.appends.reserve_bytes(append.principal_key, append.byte_count).await
    }

    /// Hold the permit until the response is written.
    pub async fn admit_response(&self, principal_key: u64, byte_count: usize) -> MemoryPermit {
        let weight = self.response_weight.load(Ordering::Relaxed);
        self.responses.reserve_bytes(principal_key, byte_count * weight).await
    }

    /// Set it while the caches cannot shrink enough for a burst of responses. Takes no lock.
    pub fn set_memory_pressure(&self, is_under_pressure: bool) {
        self.response_weight
            .store(if is_under_pressure { PRESSURE_DIVISOR } else { 1 }, Ordering::Relaxed);
    }

    pub fn is_response_memory_exhausted(&self) -> bool {
        self.responses.total.turns.has_waiters()
    }
}

pub(crate) fn create_pin_budget_error(error: ResponseError, node_id: NodeId) -> RequestError {
    let message = format!(
        "the pin budget of node {node_id} is exhausted: its remaining disk space is reserved for production. \
         Drop forks (see `forklog fork usage`), shorten retention, or add disk space"
    );
    RequestError::new(error, message)
}
