//! The memory of production's wide fetch sessions. A session is only a cache, so a connection drops
//! its own after a response if others wait, and its next fetch waits in turn.

use std::sync::Arc;
use std::time::Duration;

use forklog_admission::{
    ByteBudget, MAX_UNRESERVED_PARTITIONS, Memory, MemoryPermit, MemoryUse, SESSION_PARTITION_BYTES,
};
use tokio::time::sleep;

/// How long a long poll may last while others wait. It is the clients' default, and a shorter
/// one would make idle consumers spin.
pub(super) const MAX_CONTENDED_WAIT: Duration = Duration::from_millis(500);

pub(crate) struct SessionMemory {
    memory: Arc<Memory>,
    permit: Option<MemoryPermit>,
}

impl SessionMemory {
    pub(super) fn new(memory: Arc<Memory>) -> Self {
        Self { memory, permit: None }
    }

    fn get_budget(&self) -> &ByteBudget {
        self.memory.get_budget(MemoryUse::FetchSession)
    }

    /// Changes the reservation to `partition_count`. Returns false if that would need a wait.
    pub(super) fn try_resize(&mut self, partition_count: usize) -> bool {
        if partition_count <= MAX_UNRESERVED_PARTITIONS {
            self.permit = None;
            return true;
        }
        let byte_count = partition_count * SESSION_PARTITION_BYTES as usize;
        if let Some(permit) =
            self.permit.as_mut().filter(|permit| permit.get_byte_count() >= byte_count)
        {
            permit.shrink_to(byte_count);
            return true;
        }
        let added_bytes = byte_count - self.permit.as_ref().map_or(0, MemoryPermit::get_byte_count);
        let Some(bytes) = self.get_budget().try_reserve_bytes(added_bytes) else { return false };
        match &mut self.permit {
            Some(permit) => permit.merge_bytes(bytes),
            None => self.permit = Some(MemoryPermit { memory_use: MemoryUse::FetchSession, bytes }),
        }
        true
    }

    /// Call it after [`Self::release_bytes`], so that waiters hold nothing of this budget.
    pub(super) async fn reserve_partitions(&mut self, principal_key: u64, partition_count: usize) {
        let byte_count = partition_count * SESSION_PARTITION_BYTES as usize;
        self.permit = Some(
            self.memory.reserve_bytes(principal_key, MemoryUse::FetchSession, byte_count).await,
        );
    }

    pub(super) fn release_bytes(&mut self) {
        self.permit = None;
    }

    /// Whether another fetch waits for memory that this session holds.
    pub(super) fn is_contended(&self) -> bool {
        self.permit.is_some() && self.get_budget().has_waiters()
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
