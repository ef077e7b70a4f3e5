//! The connections that have not authenticated. They count for no user's share, so a full listener
//! closes the oldest of them for a new one.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::sync::Notify;
use tokio::time::Instant;

/// A connection has this long for its TLS handshake and its login before it can be evicted.
const MIN_EVICTION_AGE: Duration = Duration::from_secs(1);

#[derive(Default)]
struct EvictionTable {
    /// By sequence number: when each connection got its slot, and the signal that closes it.
    entries: BTreeMap<u64, (Instant, Arc<Notify>)>,
    last_sequence: u64,
}

#[derive(Clone, Default)]
pub struct AnonymousConnections(Arc<Mutex<EvictionTable>>);

impl AnonymousConnections {
    fn lock_table(&self) -> MutexGuard<'_, EvictionTable> {
        self.0.lock().expect("no holder panics")
    }

    pub fn register_connection(&self) -> AnonymousConnection {
        let (mut table, eviction) = (self.lock_table(), Arc::new(Notify::new()));
        table.last_sequence += 1;
        let sequence = table.last_sequence;
        table.entries.insert(sequence, (Instant::now(), eviction.clone()));
        AnonymousConnection { connections: self.clone(), sequence, eviction }
    }

    /// Returns whether a connection was old enough.
    pub fn evict_oldest(&self) -> bool {
        let mut table = self.lock_table();
        let entry = table.entries.first_entry();
        let entry = entry.filter(|entry| entry.get().0.elapsed() >= MIN_EVICTION_AGE);
        entry.map(|entry| entry.remove().1.notify_one()).is_some()
    }
}

pub struct AnonymousConnection {
    connections: AnonymousConnections,
    sequence: u64,
    eviction: Arc<Notify>,
}

impl AnonymousConnection {
    /// Returns false if it is too late.
    pub fn prevent_eviction(&self) -> bool {
        self.connections.lock_table().entries.remove(&self.sequence).is_some()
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

impl Drop for AnonymousConnection {
    fn drop(&mut self) {
        self.prevent_eviction();
    }
}
