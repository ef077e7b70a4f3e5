//! Operations that examine many records and return a small result. The node that serves a
//! partition reduces its records, so they do not cross the network. All of it is fork work.

mod content_diff;
mod evaluation;
mod query;
mod reduction;
mod unmatched;

use std::time::Duration;

use forklog_access::{LogAccess, Principal};
use forklog_admission::{MemoryPermit, MemoryUse};
use forklog_api::MAX_ANALYSIS_TIME;
use forklog_cluster::{RequestError, Result};
use forklog_core::Feature;
use forklog_kafka::protocol::ResponseError;
use tokio::time::timeout;

pub(crate) use self::content_diff::diff_content;
pub(crate) use self::query::query_records;
pub(crate) use self::reduction::reduce_records;

const RESERVATION_TIMEOUT: Duration = Duration::from_secs(8);
/// An analysis gets this fraction of `memory_limit_mb`, and at least [`MIN_MEMORY_BYTES`].
const MEMORY_DIVISOR: usize = 20;
const MIN_MEMORY_BYTES: usize = 12 << 20;

/// Calls `analyze` with the bytes of memory that it may use, and their permit. `remedy` ends the error after the time limit.
async fn run_within_limits<T, F: Future<Output = Result<T>>>(
    access: &LogAccess,
    principal: &Principal,
    remedy: &str,
    analyze: impl FnOnce((usize, MemoryPermit)) -> F,
) -> Result<T> {
    access.cluster.require_feature(Feature::Analyses, "a content diff or a query")?;
    let limit_bytes = (access.cluster.config.memory_limit_mb as usize) << 20;
    let byte_count = (limit_bytes / MEMORY_DIVISOR).max(MIN_MEMORY_BYTES);
    let reservation =
        access.admission.memory.reserve_bytes(principal.key, MemoryUse::Analysis, byte_count);
    let permit = timeout(RESERVATION_TIMEOUT, reservation).await.map_err(|_| {
        let message = "other content diffs or queries hold this node's memory for them; retry";
        RequestError::new(ResponseError::ThrottlingQuotaExceeded, message)
    })?;
    timeout(MAX_ANALYSIS_TIME, analyze((byte_count, permit))).await.map_err(|_| {
        RequestError::refused(format!(
            "the time limit of {MAX_ANALYSIS_TIME:?} has passed; {remedy}"
        ))
    })?
}
