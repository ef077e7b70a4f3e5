//! Bounds the fork work that a node has in progress.

use std::sync::Arc;

use forklog_core::NodeId;
use forklog_kafka::protocol::ResponseError;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::error::RequestError;

/// Fork appends share the WAL's group commit with production, so this bounds how much longer they
/// can make one sync.
const MAX_APPEND_BYTES_IN_FLIGHT: usize = 256 << 10;
/// What a batch costs beside its bytes: an entry, a tail, a producer's state.
const APPEND_OVERHEAD_BYTES: usize = 1 << 10;

/// A byte budget that serves its waiters in order. A request above the budget takes all of it.
struct ByteBudget {
    semaphore: Arc<Semaphore>,
    capacity: usize,
}

impl ByteBudget {
    fn new(capacity: usize) -> Self {
        Self { semaphore: Arc::new(Semaphore::new(capacity)), capacity }
    }

    async fn reserve(&self, byte_count: usize) -> OwnedSemaphorePermit {
        let permit_count = byte_count.min(self.capacity).min(u32::MAX as usize) as u32;
        self.semaphore
            .clone()
            .acquire_many_owned(permit_count)
            .await
            .expect("the semaphore is never closed")
    }
}

pub(crate) struct ForkAdmission {
    appends: ByteBudget,
    responses: ByteBudget,
}

impl ForkAdmission {
    pub fn new(response_bytes: u64) -> Self {
        Self {
            appends: ByteBudget::new(MAX_APPEND_BYTES_IN_FLIGHT),
            responses: ByteBudget::new(response_bytes as usize),
        }
    }

    /// Hold the permit until the append is applied.
    pub async fn admit_append(
        &self,
        batch_count: usize,
        byte_count: usize,
    ) -> OwnedSemaphorePermit {
        self.appends.reserve(byte_count + batch_count * APPEND_OVERHEAD_BYTES).await
    }

    /// Hold the permit until the response is written.
    pub async fn admit_response(&self, byte_count: usize) -> OwnedSemaphorePermit {
        self.responses.reserve(byte_count).await
    }
}

pub(crate) fn create_pin_budget_error(error: ResponseError, node_id: NodeId) -> RequestError {
    let message = format!(
        "the pin budget of node {node_id} is exhausted: its remaining disk space is reserved for production. \
         Drop forks (see `forklog fork usage`), shorten retention, or add disk space"
    );
    RequestError::new(error, message)
}
