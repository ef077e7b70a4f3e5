//! The random generator, the virtual clock and the trace hash that all parts of a simulation share.

use std::hash::{BuildHasher, Hash};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::time::Instant;

/// A distribution of delays. Tokio's timer has a granularity of 1 ms, so a faster operation takes
/// no virtual time and only yields to other tasks.
#[derive(Clone, Copy, Debug, Default)]
pub struct Latency {
    /// The probability of a delay in `1..=max_delay_ms`.
    pub delay_probability: f64,
    pub max_delay_ms: u64,
    /// The probability of a delay in `1..=max_spike_ms`.
    pub spike_probability: f64,
    pub max_spike_ms: u64,
}

impl Latency {
    pub(crate) fn sample_delay(&self, random: &mut impl Rng) -> Duration {
        let sample: f64 = random.random();
        let max_ms = if sample < self.spike_probability {
            self.max_spike_ms
        } else if sample < self.spike_probability + self.delay_probability {
            self.max_delay_ms
        } else {
            return Duration::ZERO;
        };
        Duration::from_millis(random.random_range(max_ms.min(1)..=max_ms))
    }
}

pub(crate) struct Context {
    start_time: Instant,
    random: Mutex<SmallRng>,
    trace_hash: Mutex<u64>,
}

impl Context {
    pub fn new(seed: u64) -> Self {
        Self {
            start_time: Instant::now(),
            random: Mutex::new(SmallRng::seed_from_u64(seed)),
            trace_hash: Mutex::new(seed),
        }
    }

    pub fn lock_random(&self) -> MutexGuard<'_, SmallRng> {
        self.random.lock()
    }

    pub fn get_elapsed_time(&self) -> Duration {
        self.start_time.elapsed()
    }

    pub fn record_event(&self, event: impl Hash) {
        let mut trace_hash = self.trace_hash.lock();
        let hasher = foldhash::quality::FixedState::with_seed(*trace_hash);
        *trace_hash = hasher.hash_one((self.get_elapsed_time(), event));
    }

    pub fn get_trace_hash(&self) -> u64 {
        *self.trace_hash.lock()
    }

    pub async fn wait_for_latency(&self, latency: Latency) {
        let delay = latency.sample_delay(&mut *self.lock_random());
        if delay.is_zero() {
            tokio::task::yield_now().await
        } else {
            tokio::time::sleep(delay).await
        }
    }
}
