//! The uploaded records that one traffic class has lately failed to read from every origin.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;
use std::{fmt, io};

use forklog_core::LogId;
use forklog_storage::SegmentError;
use parking_lot::Mutex;
use tokio::time::Instant;

/// A retry that succeeds within this time leaves no report.
const REPORT_DELAY: Duration = Duration::from_secs(2);
/// Three times the timeout of a read. The records can have been deleted, or have no reader any more.
const FAILURE_LIFETIME: Duration = Duration::from_secs(30);
const MAX_FAILURE_COUNT: usize = 256;

/// A store's errors name its endpoint, its bucket and its access key, so this prints only the kind.
pub(crate) struct RedactedError(pub io::Error);

impl fmt::Display for RedactedError {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let kind = self.0.kind();
        write!(
            formatter,
            "a read from the object store failed ({kind}); the node's log has the cause"
        )
    }
}

impl fmt::Debug for RedactedError {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl std::error::Error for RedactedError {}

#[derive(Clone, Copy)]
pub enum ReadPurpose {
    /// A client waits for the result.
    Request,
    /// Retention, repacking or a listing. Its failure refuses no traffic, and is not recorded.
    Maintenance,
}

struct Failure {
    first_time: Instant,
    last_time: Instant,
    cause: String,
}

/// By log and first offset.
#[derive(Default)]
pub struct ReadFailures(Mutex<BTreeMap<(LogId, i64), Failure>>);

impl ReadFailures {
    /// A success clears the earlier failures in `offsets`.
    pub(crate) fn record_result<T>(
        &self,
        purpose: ReadPurpose,
        log_id: LogId,
        offsets: Range<i64>,
        result: &Result<T, SegmentError>,
    ) {
        let cause = match result {
            Ok(_) => {
                let keys = (log_id, offsets.start)..(log_id, offsets.end);
                return self.0.lock().extract_if(keys, |_, _| true).for_each(drop);
            }
            Err(_) if matches!(purpose, ReadPurpose::Maintenance) => return,
            Err(SegmentError::Missing | SegmentError::Overloaded) => return,
            Err(SegmentError::Io(error)) => {
                let redacted = error.get_ref().and_then(|inner| inner.downcast_ref());
                redacted.map_or(error, |RedactedError(original)| original).to_string()
            }
            Err(error) => error.to_string(),
        };
        let (mut failures, now, key) = (self.0.lock(), Instant::now(), (log_id, offsets.start));
        failures.retain(|_, failure| now - failure.last_time < FAILURE_LIFETIME);
        let first_time = failures.remove(&key).map_or(now, |failure| failure.first_time);
        if failures.len() < MAX_FAILURE_COUNT {
            failures.insert(key, Failure { first_time, last_time: now, cause });
        }
    }

    /// Returns the log, the offset and the cause of the last failure. Only an administrator may see
    /// the cause.
    pub fn find_last_failure(&self) -> Option<(LogId, i64, String)> {
        let failures = self.0.lock();
        let lasting = failures.iter().filter(|(_, failure)| {
            failure.first_time.elapsed() >= REPORT_DELAY
                && failure.last_time.elapsed() < FAILURE_LIFETIME
        });
        let (&(log_id, offset), failure) = lasting.max_by_key(|(_, failure)| failure.last_time)?;
        Some((log_id, offset, failure.cause.clone()))
    }
}
