//! The quotas that a node enforces. The controller enforces those on the creation of forks.

use std::time::Duration;

use forklog_admission::RateLimiter;
use forklog_cluster::Result;
use forklog_kafka::protocol::ResponseError;
use tokio::time::{Instant, sleep};

use super::state::Security;
use crate::principal::Principal;

const REPLAY_PERIOD: Duration = Duration::from_secs(1);

impl Security {
    /// Returns the bucket of `principal`, and its rate in MiB a second.
    fn find_replay_quota<'a>(&self, principal: &'a Principal) -> Option<(&'a RateLimiter, u64)> {
        let limiter = &principal.account.as_ref()?.replay;
        Some((limiter, self.cluster.get_quotas(principal.get_owner_name()).replay_mb_per_second?))
    }

    /// Counts the bytes that `principal` has read as fork traffic.
    pub fn charge_replay(&self, principal: &Principal, byte_count: u64) {
        if let Some((limiter, limit_mb)) = self.find_replay_quota(principal) {
            limiter.charge_amount(byte_count, limit_mb.saturating_mul(1 << 20), REPLAY_PERIOD);
        }
    }

    /// Waits until the earlier reads of `principal` are within its quota, at most until `deadline`.
    pub async fn admit_replay(&self, principal: &Principal, deadline: Instant) -> Result<()> {
        let Some((limiter, limit_mb)) = self.find_replay_quota(principal) else { return Ok(()) };
        let owner = principal.get_owner_name();
        while let Err(delay) = limiter.try_acquire(0, limit_mb, REPLAY_PERIOD) {
            self.metrics.replay_delays.inc();
            let remaining_time = deadline.saturating_duration_since(Instant::now());
            sleep(delay.min(remaining_time)).await;
            if delay >= remaining_time {
                let message =
                    format!("{owner} exceeds its quota replay_mb_per_second={limit_mb}; retry");
                return Err(self
                    .admission
                    .record_quota_error(ResponseError::ThrottlingQuotaExceeded, message));
            }
        }
        Ok(())
    }
}
