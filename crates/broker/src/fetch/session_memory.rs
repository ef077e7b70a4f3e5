//! The memory of production's wide fetch sessions. A session is only a cache, so a connection drops
//! its own after a response if others wait, and its next fetch waits in turn.
//!
//! An idle session's turn lasts a whole long poll. So one that returns records becomes resident: it
//! moves to a budget that has no queue. Small idle sessions may use half of that budget.

use std::sync::Arc;
use std::time::Duration;

use forklog_admission::MemoryUse::{FetchSession, ResidentFetchSession};
use forklog_admission::{
    ByteBudget, MAX_UNRESERVED_PARTITIONS, Memory, MemoryPermit, SESSION_PARTITION_BYTES,
};
use tokio::time::{Instant, sleep};

/// How long a long poll may last while others wait. It is the clients' default, and a shorter
/// one would make idle consumers spin.
pub(super) const MAX_CONTENDED_WAIT: Duration = Duration::from_millis(500);
/// A resident session counts as idle this long after its last records.
const IDLE_TIMEOUT: Duration = Duration::from_secs(2);
/// A session is small up to this part of the budget of resident sessions.
const SMALL_SESSION_DIVISOR: usize = 4;
/// This part of a session's reservation covers a full request for its partitions.
const REQUEST_SIZE_DIVISOR: usize = 8;

pub(crate) struct SessionMemory {
    memory: Arc<Memory>,
    permit: Option<MemoryPermit>,
    /// The last response that qualified the session as resident.
    last_active_time: Option<Instant>,
}

impl SessionMemory {
    pub(super) fn new(memory: Arc<Memory>) -> Self {
        Self { memory, permit: None, last_active_time: None }
    }

    fn get_resident_budget(&self) -> &ByteBudget {
        self.memory.get_budget(ResidentFetchSession)
    }

    fn is_small(&self, byte_count: usize) -> bool {
        byte_count <= self.get_resident_budget().get_capacity() / SMALL_SESSION_DIVISOR
    }

    fn try_reserve_resident(&self, byte_count: usize) -> Option<MemoryPermit> {
        let bytes = self.get_resident_budget().try_reserve_bytes(byte_count)?;
        Some(MemoryPermit { memory_use: ResidentFetchSession, bytes })
    }

    /// Changes the reservation to `partition_count`. Returns false if that would need a wait.
    pub(super) fn try_resize(&mut self, partition_count: usize) -> bool {
        if partition_count <= MAX_UNRESERVED_PARTITIONS {
            self.permit = None;
            return true;
        }
        let byte_count = partition_count * SESSION_PARTITION_BYTES as usize;
        if let Some(permit) = &mut self.permit {
            let added_bytes = byte_count.saturating_sub(permit.get_byte_count());
            if added_bytes == 0 {
                permit.shrink_to(byte_count);
                return true;
            }
            let bytes = self.memory.get_budget(permit.memory_use).try_reserve_bytes(added_bytes);
            return bytes.map(|bytes| permit.merge_bytes(bytes)).is_some();
        }
        self.permit = match self.memory.get_budget(FetchSession).try_reserve_bytes(byte_count) {
            Some(bytes) => Some(MemoryPermit { memory_use: FetchSession, bytes }),
            None if self.is_small(byte_count) && !self.get_resident_budget().is_half_used() => {
                self.try_reserve_resident(byte_count)
            }
            None => None,
        };
        self.permit.is_some()
    }

    /// Call it after [`Self::release_bytes`], so that waiters hold nothing of this budget.
    pub(super) async fn reserve_partitions(&mut self, principal_key: u64, partition_count: usize) {
        let byte_count = partition_count * SESSION_PARTITION_BYTES as usize;
        self.permit =
            Some(self.memory.reserve_bytes(principal_key, FetchSession, byte_count).await);
    }

    pub(super) fn release_bytes(&mut self) {
        self.permit = None;
    }

    /// A large session is active only if `record_bytes` reaches its own size, so that occasional
    /// records do not let a few such sessions take the budget of resident ones.
    pub(super) fn record_response(&mut self, record_bytes: usize) {
        let Some(permit) = &self.permit else { return };
        let byte_count = permit.get_byte_count();
        if record_bytes < if self.is_small(byte_count) { 1 } else { byte_count } {
            return;
        }
        self.last_active_time = Some(Instant::now());
        if permit.memory_use == FetchSession
            && self.is_contended()
            && let Some(permit) = self.try_reserve_resident(byte_count)
        {
            self.permit = Some(permit);
        }
    }

    /// A fetch request up to this size needs no reservation of its own. Waiting sessions hold the
    /// budget of such requests, so a resident one must not wait for it.
    pub fn get_reserved_request_size(&self) -> usize {
        let permit = self.permit.as_ref().filter(|permit| permit.memory_use != FetchSession);
        permit.map_or(0, |permit| permit.get_byte_count() / REQUEST_SIZE_DIVISOR)
    }

    /// Whether another fetch waits for memory that this session must yield.
    pub(super) fn is_contended(&self) -> bool {
        let Some(permit) = &self.permit else { return false };
        let is_idle = || self.last_active_time.is_none_or(|time| time.elapsed() >= IDLE_TIMEOUT);
        self.memory.get_budget(FetchSession).has_waiters()
            && (permit.memory_use == FetchSession
                || (self.get_resident_budget().is_half_used() && is_idle()))
    }

    /// Never ends without a reservation, and not before [`MAX_CONTENDED_WAIT`].
    pub async fn wait_for_contention(&self) {
        while self.permit.is_some() {
            Box::pin(sleep(MAX_CONTENDED_WAIT)).await;
            if self.is_contended() {
                return;
            }
        }
        std::future::pending().await
    }
}
