//! Expires records whose append times are in the future, because a wrong clock has dated them. The
//! time since boot shows their age without any wall clock.

use std::time::Duration;

use forklog_replication::MAX_CLOCK_DRIFT_PERCENT;

/// A log's committed end, and a time since boot by which it had been reached.
#[derive(Clone, Copy)]
pub(crate) struct ObservedEnd {
    pub end_offset: i64,
    pub time_since_boot: Duration,
}

impl ObservedEnd {
    /// Whether all records below `end_offset` are older than `retention_ms`.
    pub fn has_expired(&self, retention_ms: i64, time_since_boot: Duration) -> bool {
        let age_ms = (time_since_boot - self.time_since_boot).as_millis();
        age_ms * (100 - MAX_CLOCK_DRIFT_PERCENT) / 100 > retention_ms as u128
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn observed_end_expires_after_the_retention_even_on_a_fast_clock() {
        let end = ObservedEnd { end_offset: 1, time_since_boot: Duration::from_secs(100) };
        assert!(!end.has_expired(9000, Duration::from_secs(110)));
        assert!(end.has_expired(9000, Duration::from_secs(111)));
        assert!(!end.has_expired(i64::MAX, Duration::from_secs(1 << 40)));
    }
}
