//! Runs SQL on the blocking threads of the current pool, which have that pool's priority.

use std::sync::Arc;

use forklog_admission::MemoryPermit;
use forklog_cluster::{RequestError, Result};
use forklog_query::{Limits, QueryError};

/// Dropping it interrupts the statements that have its limits.
#[derive(Default)]
pub(super) struct CancellationGuard(Arc<()>);

impl CancellationGuard {
    /// `permit` lasts as long as a statement has the limits, which can be after the cancellation.
    pub fn create_limits(&self, memory_bytes: usize, permit: MemoryPermit) -> Limits {
        let guard = Arc::downgrade(&self.0);
        let is_expired = move || {
            let _ = &permit;
            guard.strong_count() == 0
        };
        Limits { memory_bytes, is_expired: Arc::new(is_expired) }
    }
}

pub(super) async fn run_sql<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, QueryError> + Send + 'static,
) -> Result<T> {
    let result = tokio::task::spawn_blocking(work).await;
    result
        .map_err(|_| RequestError::timed_out("the node is stopping"))?
        .map_err(convert_query_error)
}

pub(super) fn convert_query_error(error: QueryError) -> RequestError {
    match error {
        QueryError::Invalid(message) => RequestError::invalid_request(message),
        QueryError::LimitExceeded(message) | QueryError::MemoryExceeded(message) => {
            RequestError::refused(message)
        }
    }
}
