//! The memory of work in progress. Work reserves its bytes before it allocates them, and waits while
//! their budget is in use. See `journal/admission-path.md`.

use std::sync::Arc;
use std::time::Duration;

use forklog_env::Pool;
use forklog_isolation::{FairQueue, KeyedSemaphore};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::MemoryBudget;
use crate::node::{Node, TrafficClass};
use crate::security::Principal;

/// Work of this size needs no reservation: one read from a socket can return as much.
pub(crate) const MAX_UNRESERVED_BYTES: usize = 32 << 10;
/// While others wait for its memory, a client must transfer this much in each progress interval.
pub(crate) const MIN_PROGRESS_BYTES: usize = 128 << 10;
/// One principal, with any number of stalled connections, holds at most this part of a fork budget.
const PRINCIPAL_SHARE_DIVISOR: usize = 4;
/// Under memory pressure, fork responses get this part of their budget.
const PRESSURE_DIVISOR: usize = 3;
const BUDGET_CREDIT: u64 = 256 << 10;

/// Each has its own budget. Work that holds one may wait only for a later one, so waits form no cycle.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MemoryUse {
    ProductionRequest,
    /// Separate, so that a flood of these does not delay requests of the clients' default size.
    LargeProductionRequest,
    /// Records that production reads from segments.
    ProductionResponse,
    ProductionHttpBody,
    AgentRequest,
    /// From a service whose connection has carried only fork traffic. It may be for a topic, so it
    /// does not wait for agents.
    ServiceForkRequest,
    /// Also the bodies of HTTP requests.
    ForkResponse,
    ForkCreation,
    /// Fork points, offsets or metadata of many partitions.
    PartitionQuery,
}

impl MemoryUse {
    /// In the order of the variants.
    pub(super) const ALL: [Self; 9] = [
        Self::ProductionRequest,
        Self::LargeProductionRequest,
        Self::ProductionResponse,
        Self::ProductionHttpBody,
        Self::AgentRequest,
        Self::ServiceForkRequest,
        Self::ForkResponse,
        Self::ForkCreation,
        Self::PartitionQuery,
    ];

    pub(crate) fn get_class(self) -> TrafficClass {
        let is_production = self as usize <= Self::ProductionHttpBody as usize;
        if is_production { TrafficClass::Production } else { TrafficClass::Fork }
    }

    pub(crate) fn get_progress_interval(self) -> Duration {
        match self {
            Self::AgentRequest | Self::ForkResponse => Duration::from_secs(1),
            _ => Duration::from_secs(2),
        }
    }

    pub(super) fn create_budget(self, budget: &MemoryBudget) -> ByteBudget {
        let capacity = budget.get_capacity(self) as usize;
        let mut budget = ByteBudget::new(capacity);
        if self.get_class() == TrafficClass::Production {
            budget.turns = None;
        } else if self != Self::ServiceForkRequest {
            let principal_share = (budget.capacity / PRINCIPAL_SHARE_DIVISOR) as u32;
            budget.principal_shares = Some(KeyedSemaphore::new(principal_share));
        }
        budget
    }
}

/// Reserved bytes, which return to their budget on drop.
pub(crate) struct BytePermit {
    total: OwnedSemaphorePermit,
    principal_share: Option<OwnedSemaphorePermit>,
}

/// A reservation above the capacity takes all of it.
pub(crate) struct ByteBudget {
    /// Without it, waiters are served in order of arrival.
    turns: Option<FairQueue>,
    principal_shares: Option<KeyedSemaphore<u64>>,
    semaphore: Arc<Semaphore>,
    /// Each waiter for `semaphore` holds a clone.
    waiter_token: Arc<()>,
    capacity: usize,
}

impl ByteBudget {
    pub fn new(capacity: usize) -> Self {
        let capacity = capacity.min(u32::MAX as usize);
        Self {
            turns: Some(FairQueue::new(BUDGET_CREDIT)),
            principal_shares: None,
            semaphore: Arc::new(Semaphore::new(capacity)),
            waiter_token: Arc::default(),
            capacity,
        }
    }

    /// Cancel-safe.
    pub async fn reserve_bytes(&self, principal_key: u64, byte_count: usize) -> BytePermit {
        let principal_share = match &self.principal_shares {
            Some(shares) => Some(shares.acquire_permits(principal_key, byte_count).await),
            None => None,
        };
        let _turn = match &self.turns {
            Some(turns) => Some(turns.wait_for_turn(principal_key, byte_count as u64).await),
            None => None,
        };
        let permit_count = byte_count.min(self.capacity) as u32;
        if let Ok(total) = self.semaphore.clone().try_acquire_many_owned(permit_count) {
            return BytePermit { total, principal_share };
        }
        let _waiter_token = self.waiter_token.clone();
        let total = self.semaphore.clone().acquire_many_owned(permit_count).await;
        BytePermit { total: total.expect("the semaphore is never closed"), principal_share }
    }

    /// Takes no lock.
    pub fn has_waiters(&self) -> bool {
        Arc::strong_count(&self.waiter_token) > 1
    }

    /// Takes no lock.
    pub fn get_available_bytes(&self) -> usize {
        self.semaphore.available_permits()
    }
}

/// The memory of one request, response or operation.
pub struct MemoryPermit {
    pub(crate) memory_use: MemoryUse,
    bytes: BytePermit,
}

impl MemoryPermit {
    /// Returns the bytes above `byte_count` to their budget.
    pub fn shrink_to(&mut self, byte_count: usize) {
        for permit in self.bytes.principal_share.iter_mut().chain([&mut self.bytes.total]) {
            drop(permit.split(permit.num_permits().saturating_sub(byte_count)));
        }
    }
}

impl Node {
    /// Waits until `byte_count` bytes may be allocated. Cancel-safe.
    pub(crate) async fn reserve_memory(
        self: &Arc<Self>,
        principal: &Principal,
        memory_use: MemoryUse,
        mut byte_count: usize,
    ) -> MemoryPermit {
        if memory_use == MemoryUse::ForkResponse && self.memory.is_under_pressure() {
            byte_count *= PRESSURE_DIVISOR;
        }
        let (node, principal_key) = (self.clone(), principal.key);
        let reservation = Box::pin(async move {
            node.memory.get_budget(memory_use).reserve_bytes(principal_key, byte_count).await
        });
        let bytes = match memory_use.get_class() {
            TrafficClass::Production => reservation.await,
            TrafficClass::Fork => {
                let _use = self.track_own_forks(principal);
                // Threads of idle priority hold the locks of a fork budget.
                self.environment.spawn_with_handle(Pool::Fork, reservation).await
            }
        };
        MemoryPermit { memory_use, bytes }
    }

    /// Like [`Self::reserve_memory`], but returns `None` up to [`MAX_UNRESERVED_BYTES`].
    pub(crate) async fn reserve_memory_if_large(
        self: &Arc<Self>,
        principal: &Principal,
        memory_use: MemoryUse,
        byte_count: usize,
    ) -> Option<MemoryPermit> {
        if byte_count <= MAX_UNRESERVED_BYTES {
            return None;
        }
        Some(self.reserve_memory(principal, memory_use, byte_count).await)
    }
}
