//! Bounds the memory that request and response bodies hold, and the requests that wait for records.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use forklog_api::{AdminError, AdminErrorKind};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use crate::connection::WorkClass;

/// Each class gets this fraction of `memory_limit_mb`.
const MEMORY_DIVISOR: u64 = 32;
const MIN_BODY_BYTES: u64 = 16 << 20;
const ADMISSION_TIMEOUT: Duration = Duration::from_secs(8);
/// Each takes a slot of a peer connection, which has 4,096.
const MAX_WAITING_READ_COUNT: usize = 2048;

pub(crate) struct Budgets {
    body_bytes: [Arc<Semaphore>; 2],
    waiting_reads: [Arc<Semaphore>; 2],
}

pub(crate) struct Reservation(OwnedSemaphorePermit);

impl Budgets {
    pub fn new(memory_limit_mb: u64) -> Self {
        let byte_count = ((memory_limit_mb << 20) / MEMORY_DIVISOR).max(MIN_BODY_BYTES);
        let create = |count| std::array::from_fn(|_| Arc::new(Semaphore::new(count)));
        Self {
            body_bytes: create(byte_count as usize),
            waiting_reads: create(MAX_WAITING_READ_COUNT),
        }
    }

    /// Requests are admitted in order.
    pub async fn reserve_bytes(
        &self,
        class: WorkClass,
        byte_count: u32,
    ) -> Result<Reservation, AdminError> {
        let semaphore = self.body_bytes[class as usize].clone();
        let permit = semaphore.acquire_many_owned(byte_count.min(MIN_BODY_BYTES as u32));
        let permit = timeout(ADMISSION_TIMEOUT, permit).await.ok().and_then(Result::ok);
        permit.map(Reservation).ok_or_else(|| {
            AdminError::new(AdminErrorKind::Throttled, "the node has too many requests in progress")
        })
    }

    pub fn reserve_wait(&self, class: WorkClass) -> Result<Reservation, AdminError> {
        let permit = self.waiting_reads[class as usize].clone().try_acquire_owned();
        permit.map(Reservation).map_err(|_| {
            let message = format!("{MAX_WAITING_READ_COUNT} reads already wait on this node");
            AdminError::new(AdminErrorKind::Throttled, message)
        })
    }
}

impl Reservation {
    /// Keeps as much as `body` needs until its last byte is written.
    pub fn attach_to(mut self, body: Vec<u8>) -> Bytes {
        struct ReservedBody {
            body: Vec<u8>,
            _permit: OwnedSemaphorePermit,
        }
        impl AsRef<[u8]> for ReservedBody {
            fn as_ref(&self) -> &[u8] {
                &self.body
            }
        }
        drop(self.0.split(self.0.num_permits().saturating_sub(body.len())));
        Bytes::from_owner(ReservedBody { body, _permit: self.0 })
    }
}
