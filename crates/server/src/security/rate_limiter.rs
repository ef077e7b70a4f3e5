//! A token bucket without a lock.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tokio::time::Instant;

/// Holds the time at which the work that was charged so far is paid for. The rate is an argument, so
/// a change of a quota applies at once.
pub(crate) struct RateLimiter {
    start_time: Instant,
    /// Nanoseconds after `start_time`.
    paid_until_ns: AtomicU64,
}

impl Default for RateLimiter {
    fn default() -> Self {
        Self { start_time: Instant::now(), paid_until_ns: AtomicU64::new(0) }
    }
}

impl RateLimiter {
    fn get_time_ns(&self) -> u64 {
        self.start_time.elapsed().as_nanos() as u64
    }

    pub fn is_full(&self) -> bool {
        self.paid_until_ns.load(Ordering::Relaxed) <= self.get_time_ns()
    }

    /// Takes `amount` from a bucket that holds `limit` and refills in `period`, or returns the time
    /// until it can. An `amount` above `limit` takes a full bucket, and leaves a debt.
    pub fn try_acquire(&self, amount: u64, limit: u64, period: Duration) -> Result<(), Duration> {
        let cost_ns =
            (period.as_nanos() * u128::from(amount)).checked_div(limit.into()).ok_or(period)?;
        let (cost_ns, period_ns) =
            (u64::try_from(cost_ns).unwrap_or(u64::MAX), period.as_nanos() as u64);
        let now_ns = self.get_time_ns();
        let latest_ns = now_ns + period_ns.saturating_sub(cost_ns);
        let charge = |paid_until_ns: u64| {
            (paid_until_ns <= latest_ns).then(|| paid_until_ns.max(now_ns).saturating_add(cost_ns))
        };
        let result = self.paid_until_ns.fetch_update(Ordering::Relaxed, Ordering::Relaxed, charge);
        result.map(drop).map_err(|paid_until_ns| Duration::from_nanos(paid_until_ns - latest_ns))
    }
}
