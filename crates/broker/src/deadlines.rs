//! How long a request waits for fork work.

use std::time::Duration;

use forklog_cluster::{RequestError, Result};
use tokio::time::Instant;

/// Kafka answers in order, so production waits this long at most for fork work on its connection.
pub(crate) const SHARED_CONNECTION_TIMEOUT: Duration = Duration::from_millis(25);

/// A request for a topic's leaders waits this long at most for the forks that it also names.
pub(crate) const SHARED_METADATA_TIMEOUT: Duration = Duration::from_millis(200);

/// The longest wait for memory. Under overload each request is admitted just before this timeout, and
/// its work is lost unless time remains for it.
pub(crate) const FORK_ADMISSION_TIMEOUT: Duration = Duration::from_secs(4);

/// Gives up on work that has no effect yet, with an error that every client retries.
pub(crate) async fn finish_fork_work<T>(
    deadline: Instant,
    work: impl Future<Output = Result<T>>,
) -> Result<T> {
    let result = tokio::time::timeout_at(deadline, work).await;
    result.unwrap_or_else(|_| Err(create_delay_error()))
}

pub(crate) fn create_delay_error() -> RequestError {
    RequestError::not_leader("fork work is delayed by load; retry")
}
