//! Admits a principal's work. Its forks count as in use while it waits.

use forklog_admission::{ForkWork, MAX_UNRESERVED_BYTES, MemoryPermit, MemoryUse};
use forklog_cluster::TrafficClass;
use forklog_env::Pool;

use crate::log_access::LogAccess;
use crate::principal::Principal;

impl LogAccess {
    /// Every fork-class request passes this before it is decoded. Call it on the fork pool.
    pub async fn admit_fork_work(&self, principal: &Principal, work: ForkWork) {
        let _use = self.track_own_forks(principal);
        self.admission.pacer.admit_work(principal.key, work).await;
    }

    /// Waits until `byte_count` bytes may be allocated. Cancel-safe.
    pub async fn reserve_memory(
        &self,
        principal: &Principal,
        memory_use: MemoryUse,
        byte_count: usize,
    ) -> MemoryPermit {
        let reservation =
            Box::pin(self.admission.memory.reserve_bytes(principal.key, memory_use, byte_count));
        match memory_use.get_class() {
            TrafficClass::Production => reservation.await,
            TrafficClass::Fork => {
                let _use = self.track_own_forks(principal);
                let (admission, principal_key) = (self.admission.clone(), principal.key);
                let reservation = async move {
                    match memory_use {
                        // A burst of creations is no reason to refuse its own rest.
                        MemoryUse::AgentCall
                        | MemoryUse::ForkCreation
                        | MemoryUse::ForkParsedBody
                        | MemoryUse::PartitionQuery => reservation.await,
                        _ => admission.backlogs.track_wait(principal_key, reservation).await,
                    }
                };
                // Threads of idle priority hold the locks of a fork budget.
                self.cluster.environment.spawn_with_handle(Pool::Fork, reservation).await
            }
        }
    }

    /// Like [`Self::reserve_memory`], but returns `None` up to [`MAX_UNRESERVED_BYTES`].
    pub async fn reserve_memory_if_large(
        &self,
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
