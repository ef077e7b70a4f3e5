//! A token bucket without a lock.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tokio::time::{Instant, sleep_until};

/// Holds the time at which the bucket is full again. The rate is an argument, so a change of a quota
/// applies at once.
pub struct RateLimiter {
    start_time: Instant,
    /// Nanoseconds after `start_time`.
    refill_time_ns: AtomicU64,
}

impl Default for RateLimiter {
    fn default() -> Self {
        Self { start_time: Instant::now(), refill_time_ns: AtomicU64::new(0) }
    }
}

impl RateLimiter {
    fn get_time_ns(&self) -> u64 {
        self.start_time.elapsed().as_nanos() as u64
    }

    pub fn is_full(&self) -> bool {
        self.refill_time_ns.load(Ordering::Relaxed) <= self.get_time_ns()
    }

    /// Takes `amount` from a bucket that holds `limit` and refills in `period`, or returns the time
    /// until it can. An `amount` above `limit` takes a full bucket, and leaves a debt.
    pub fn try_acquire(&self, amount: u64, limit: u64, period: Duration) -> Result<(), Duration> {
        let cost_ns = compute_cost_ns(amount, limit, period).ok_or(period)?;
        let latest_ns = self.get_time_ns() + (period.as_nanos() as u64).saturating_sub(cost_ns);
        self.add_cost(cost_ns, latest_ns)
            .map(drop)
            .map_err(|refill_time_ns| Duration::from_nanos(refill_time_ns - latest_ns))
    }

    /// Takes `amount` whatever the bucket holds, for work whose size is known only afterwards.
    pub fn charge_amount(&self, amount: u64, limit: u64, period: Duration) {
        let _ = self.add_cost(compute_cost_ns(amount, limit, period).unwrap_or(0), u64::MAX);
    }

    /// Charges `amount`, and waits until all earlier charges have been refilled. This spaces the
    /// callers evenly, without a burst. An `amount` of 0 does not wait.
    pub async fn pace_amount(&self, amount: u64, limit: u64, period: Duration) {
        let cost_ns = compute_cost_ns(amount, limit, period).unwrap_or(0);
        if amount > 0
            && let Ok(refill_time_ns) = self.add_cost(cost_ns, u64::MAX)
        {
            sleep_until(self.start_time + Duration::from_nanos(refill_time_ns)).await;
        }
    }

    /// Returns the previous `refill_time_ns`, as an error if that is after `latest_ns`.
    fn add_cost(&self, cost_ns: u64, latest_ns: u64) -> Result<u64, u64> {
        let now_ns = self.get_time_ns();
        let add = |refill_time_ns: u64| {
            (refill_time_ns <= latest_ns)
                .then(|| refill_time_ns.max(now_ns).saturating_add(cost_ns))
        };
        self.refill_time_ns.fetch_update(Ordering::Relaxed, Ordering::Relaxed, add)
    }
}

/// Returns `None` if `limit` is 0.
fn compute_cost_ns(amount: u64, limit: u64, period: Duration) -> Option<u64> {
    let cost_ns = (period.as_nanos() * u128::from(amount)).checked_div(limit.into())?;
    Some(cost_ns.try_into().unwrap_or(u64::MAX))
}
