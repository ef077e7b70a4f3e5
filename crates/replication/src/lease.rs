//! The holder's and the grantor's half of every lease: a leader's, and those on descriptors, the
//! cluster map and end offsets.
//!
//! The holder counts from before its request and the grantor from after it, so the lease ends first
//! for the holder. Times are those of `Environment::get_time_since_boot`, since `Instant` stops during
//! a suspend.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

/// A holder's clock can be this much slower than its grantor's.
pub const MAX_CLOCK_DRIFT_PERCENT: u128 = 10;

/// A lease's length on each side.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct LeaseDuration {
    holder: Duration,
    grantor: Duration,
}

impl LeaseDuration {
    pub const fn from_holder_duration(holder: Duration) -> Self {
        let nanoseconds = (holder.as_nanos() * 100).div_ceil(100 - MAX_CLOCK_DRIFT_PERCENT);
        Self { holder, grantor: Duration::from_nanos(nanoseconds as u64) }
    }

    pub const fn from_grantor_duration(grantor: Duration) -> Self {
        let nanoseconds = grantor.as_nanos() * (100 - MAX_CLOCK_DRIFT_PERCENT) / 100;
        Self { holder: Duration::from_nanos(nanoseconds as u64), grantor }
    }

    /// For how long after its request the holder may rely on the lease.
    pub const fn get_holder_duration(self) -> Duration {
        self.holder
    }

    /// How long after its grant the lease has certainly ended.
    pub const fn get_grantor_duration(self) -> Duration {
        self.grantor
    }
}

/// Its expiry time, in nanoseconds. It takes no lock.
#[derive(Default)]
pub struct HeldLease(AtomicU64);

impl HeldLease {
    /// Call it with the grant of a request that was sent at `request_time`.
    pub fn extend(&self, request_time: Duration, duration: LeaseDuration) {
        self.0.fetch_max((request_time + duration.holder).as_nanos() as u64, SeqCst);
    }

    pub fn revoke(&self) {
        self.0.store(0, SeqCst);
    }

    pub fn is_valid(&self, now: Duration) -> bool {
        (now.as_nanos() as u64) < self.0.load(SeqCst)
    }
}

/// The time by which it has ended for all holders, in nanoseconds. It takes no lock.
#[derive(Default)]
pub struct GrantedLease(AtomicU64);

impl GrantedLease {
    /// `grant_time` can be any time after the holder's request.
    pub fn extend(&self, grant_time: Duration, duration: LeaseDuration) {
        self.0.fetch_max((grant_time + duration.grantor).as_nanos() as u64, SeqCst);
    }

    pub fn get_expiry_time(&self) -> Duration {
        Duration::from_nanos(self.0.load(SeqCst))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lease_ends_first_for_a_holder_with_the_slowest_clock() {
        let length = Duration::from_millis(1500);
        for duration in [
            LeaseDuration::from_holder_duration(length),
            LeaseDuration::from_grantor_duration(length),
        ] {
            let lease = HeldLease::default();
            lease.extend(Duration::ZERO, duration);
            let holder_time = duration.get_grantor_duration() * 9 / 10;
            assert!(lease.is_valid(holder_time - Duration::from_micros(1)));
            assert!(!lease.is_valid(holder_time));
        }
    }
}
