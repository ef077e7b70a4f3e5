//! Limits the listener's connections. Those that have sent no authenticated request count for no
//! user's share, so a full listener closes the oldest of them for a new one.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout};

/// A connection has this long for its TLS handshake and its first request before it can be evicted.
const MIN_EVICTION_AGE: Duration = Duration::from_secs(1);
const EVICTION_RETRY_DELAY: Duration = Duration::from_millis(100);

/// By sequence number: when each anonymous connection got its slot, and the signal that closes it.
type EvictionTable = BTreeMap<u64, (Instant, Arc<Notify>)>;

#[derive(Clone, Default)]
struct AnonymousConnections(Arc<Mutex<EvictionTable>>);

impl AnonymousConnections {
    fn lock_table(&self) -> MutexGuard<'_, EvictionTable> {
        self.0.lock().expect("no holder panics")
    }

    fn evict_oldest(&self) {
        let mut table = self.lock_table();
        if let Some(entry) = table.first_entry()
            && entry.get().0.elapsed() >= MIN_EVICTION_AGE
        {
            entry.remove().1.notify_one();
        }
    }
}

pub(crate) struct ConnectionSlots {
    permits: Arc<Semaphore>,
    anonymous: AnonymousConnections,
    last_sequence: u64,
}

impl ConnectionSlots {
    pub fn new(max_count: usize) -> Self {
        let permits = Arc::new(Semaphore::new(max_count));
        Self { permits, anonymous: AnonymousConnections::default(), last_sequence: 0 }
    }

    /// Call it for an accepted connection. It waits while no slot is free or can be freed.
    pub async fn acquire_slot(&mut self) -> ConnectionSlot {
        let permit = loop {
            if self.permits.available_permits() == 0 {
                self.anonymous.evict_oldest();
            }
            let acquisition = self.permits.clone().acquire_owned();
            if let Ok(permit) = timeout(EVICTION_RETRY_DELAY, acquisition).await {
                break permit.expect("the semaphore is never closed");
            }
        };
        self.last_sequence += 1;
        let (sequence, eviction) = (self.last_sequence, Arc::new(Notify::new()));
        self.anonymous.lock_table().insert(sequence, (Instant::now(), eviction.clone()));
        ConnectionSlot { _permit: permit, anonymous: self.anonymous.clone(), sequence, eviction }
    }
}

pub(crate) struct ConnectionSlot {
    _permit: OwnedSemaphorePermit,
    anonymous: AnonymousConnections,
    sequence: u64,
    eviction: Arc<Notify>,
}

impl ConnectionSlot {
    pub fn prevent_eviction(&self) {
        self.anonymous.lock_table().remove(&self.sequence);
    }

    /// Returns `None` if the connection is evicted before `work` ends.
    pub async fn run_until_evicted<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            () = self.eviction.notified() => None,
            output = work => Some(output),
        }
    }
}

impl Drop for ConnectionSlot {
    fn drop(&mut self) {
        self.prevent_eviction();
    }
}
