//! Round-robin among principals, then among each principal's forks.
//!
//! A read takes its fork's lock and then its principal's lock before it joins the class's queue.
//! The locks are FIFO, so that queue holds at most one read of each principal.

use std::sync::{Arc, Weak};

use forklog_env::HashMap;
use tokio::sync::{Mutex, OwnedMutexGuard};

use super::QueueFull;
use super::policy::MAX_QUEUE_LENGTH_PER_PRINCIPAL;

#[derive(Default)]
struct LockTable {
    /// Keyed by principal and fork ID; a principal's own lock has no fork ID.
    locks: HashMap<(u64, Option<u64>), Weak<Mutex<()>>>,
    /// The length at which unused entries are next removed.
    cleanup_length: usize,
}

impl LockTable {
    fn get_lock(&mut self, key: (u64, Option<u64>)) -> Arc<Mutex<()>> {
        if let Some(lock) = self.locks.get(&key).and_then(Weak::upgrade) {
            return lock;
        }
        if self.locks.len() >= self.cleanup_length {
            self.locks.retain(|_, lock| lock.strong_count() > 0);
            self.cleanup_length = 2 * self.locks.len() + 64;
        }
        let lock = Arc::default();
        self.locks.insert(key, Arc::downgrade(&lock));
        lock
    }
}

#[derive(Default)]
pub(super) struct FairQueue(parking_lot::Mutex<LockTable>);

impl FairQueue {
    /// Returns guards to hold until the read is admitted.
    pub async fn wait_for_turn(
        &self,
        principal: u64,
        fork_id: u64,
    ) -> Result<[OwnedMutexGuard<()>; 2], QueueFull> {
        let [fork_lock, principal_lock] = {
            let mut table = self.0.lock();
            [Some(fork_id), None].map(|fork_id| table.get_lock((principal, fork_id)))
        };
        // Each queued read of the principal holds one reference.
        if Arc::strong_count(&principal_lock) > MAX_QUEUE_LENGTH_PER_PRINCIPAL {
            return Err(QueueFull);
        }
        Ok([fork_lock.lock_owned().await, principal_lock.lock_owned().await])
    }
}
