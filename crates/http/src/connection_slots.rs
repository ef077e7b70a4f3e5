//! Limits the listener's connections. A connection is anonymous until it sends an authenticated request.

use std::sync::Arc;
use std::time::Duration;

use forklog_server::{AnonymousConnection, AnonymousConnections};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

const EVICTION_RETRY_DELAY: Duration = Duration::from_millis(100);

pub(crate) struct ConnectionSlots {
    permits: Arc<Semaphore>,
    anonymous: AnonymousConnections,
}

impl ConnectionSlots {
    pub fn new(max_count: usize) -> Self {
        Self { permits: Arc::new(Semaphore::new(max_count)), anonymous: Default::default() }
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
        ConnectionSlot { anonymous: self.anonymous.register_connection(), _permit: permit }
    }
}

pub(crate) struct ConnectionSlot {
    pub anonymous: AnonymousConnection,
    _permit: OwnedSemaphorePermit,
}
