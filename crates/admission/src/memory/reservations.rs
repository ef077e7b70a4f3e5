//! The memory of work in progress. Work reserves its bytes before it allocates them, and waits while
//! their budget is in use. See `journal/decisions/admission-path.md`.

use std::sync::Arc;

use forklog_cluster::TrafficClass;
use forklog_isolation::{FairQueue, KeyedSemaphore};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::budget::MemoryBudget;
use super::uses::MemoryUse;

/// Work of this size needs no reservation: one read from a socket can return as much.
pub const MAX_UNRESERVED_BYTES: usize = 32 << 10;
/// While others wait for its memory, a client must transfer this much in each progress interval.
pub const MIN_PROGRESS_BYTES: usize = 128 << 10;
/// One principal, with any number of stalled connections, holds at most this part of a fork budget.
const PRINCIPAL_SHARE_DIVISOR: usize = 4;
const BUDGET_CREDIT: u64 = 256 << 10;

/// Reserved bytes, which return to their budget on drop.
pub struct BytePermit {
    total: OwnedSemaphorePermit,
    principal_share: Option<OwnedSemaphorePermit>,
}

/// A reservation above the capacity takes all of it.
pub struct ByteBudget {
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

    pub(crate) fn for_use(memory_use: MemoryUse, budget: &MemoryBudget) -> Self {
        let capacity = budget.get_capacity(memory_use) as usize;
        let mut budget = Self::new(capacity);
        if memory_use.get_class() == TrafficClass::Production {
            budget.turns = None;
        } else if memory_use != MemoryUse::ServiceForkRequest {
            let principal_share = (budget.capacity / PRINCIPAL_SHARE_DIVISOR) as u32;
            budget.principal_shares = Some(KeyedSemaphore::new(principal_share));
        }
        // A peer's connection does not poll its reservation while its output is blocked.
        budget.turns.take_if(|_| memory_use == MemoryUse::PeerRequest);
        budget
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

    /// Ignores the principals' shares and turns.
    pub fn try_reserve_bytes(&self, byte_count: usize) -> Option<BytePermit> {
        let total = self.semaphore.clone().try_acquire_many_owned(byte_count.try_into().ok()?);
        Some(BytePermit { total: total.ok()?, principal_share: None })
    }

    pub fn get_capacity(&self) -> usize {
        self.capacity
    }

    /// Takes no lock.
    pub fn is_half_used(&self) -> bool {
        self.get_available_bytes() < self.capacity / 2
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
    pub memory_use: MemoryUse,
    pub bytes: BytePermit,
}

impl MemoryPermit {
    pub fn get_byte_count(&self) -> usize {
        self.bytes.total.num_permits()
    }

    /// Adds `other`, which is from [`ByteBudget::try_reserve_bytes`] of the same budget.
    pub fn merge_bytes(&mut self, other: BytePermit) {
        self.bytes.total.merge(other.total);
    }

    /// Returns the bytes above `byte_count` to their budget.
    pub fn shrink_to(&mut self, byte_count: usize) {
        for permit in self.bytes.principal_share.iter_mut().chain([&mut self.bytes.total]) {
            drop(permit.split(permit.num_permits().saturating_sub(byte_count)));
        }
    }
}
