//! Spaces the responses to each production consumer while the node is loaded, so that a response carries
//! several batches. A response costs far more than a batch in it: see `journal/decisions/fetch-coalescing.md`.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);
/// Up to this rate of delivered batches for each production thread, no response waits. Such a thread is
/// half idle, so a wait would only add latency.
const MAX_LIGHT_BATCHES_PER_S: f64 = 30_000.0;
/// From this rate, the interval can reach [`MAX_INTERVAL`].
const MIN_HEAVY_BATCHES_PER_S: f64 = 70_000.0;
/// A node with few consumers needs only a short interval to reach it.
const TARGET_RESPONSES_PER_S: f64 = 8_000.0;
const MIN_INTERVAL: Duration = Duration::from_micros(250);
const MAX_INTERVAL: Duration = Duration::from_millis(5);

struct Sample {
    start_time: Instant,
    response_count: usize,
    batch_count: usize,
    /// The least time between two responses to one consumer.
    interval: Duration,
}

impl Sample {
    fn new(start_time: Instant, interval: Duration) -> Self {
        Self { start_time, response_count: 0, batch_count: 0, interval }
    }

    fn compute_next_interval(&self, now: Instant, thread_count: usize) -> Duration {
        let duration_s = (now - self.start_time).as_secs_f64();
        let thread_rate = self.batch_count as f64 / duration_s / thread_count as f64;
        let load = (thread_rate - MAX_LIGHT_BATCHES_PER_S)
            / (MIN_HEAVY_BATCHES_PER_S - MAX_LIGHT_BATCHES_PER_S);
        let excess = self.response_count as f64 / duration_s / TARGET_RESPONSES_PER_S;
        let interval = self.interval.max(MIN_INTERVAL).mul_f64(excess);
        let interval = interval.min(MAX_INTERVAL.mul_f64(load.clamp(0.0, 1.0)));
        if interval < MIN_INTERVAL { Duration::ZERO } else { interval }
    }
}

/// Only production's threads take its lock.
pub(crate) struct FetchCoalescer {
    sample: Mutex<Sample>,
    thread_count: usize,
}

impl FetchCoalescer {
    pub fn new(thread_count: usize) -> Self {
        Self { sample: Mutex::new(Sample::new(Instant::now(), Duration::ZERO)), thread_count }
    }

    /// Call it for a response that leaves its consumer at the end of its logs. Returns the time before
    /// which that consumer gets no other, if there is one.
    pub fn record_response(&self, batch_count: usize, now: Instant) -> Option<Instant> {
        let mut sample = self.sample.lock();
        if now >= sample.start_time + SAMPLE_INTERVAL {
            *sample = Sample::new(now, sample.compute_next_interval(now, self.thread_count));
        }
        sample.response_count += 1;
        sample.batch_count += batch_count;
        (!sample.interval.is_zero()).then(|| now + sample.interval)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_many_responses_of_a_loaded_node_wait() {
        let (coalescer, mut now) = (FetchCoalescer::new(4), Instant::now());
        for (responses_per_s, batch_count, expected) in [
            (12_000, 1, None),
            (2_000, 200, None),
            (25_000, 4, None),
            (25_000, 12, Some(MAX_INTERVAL)),
            (2, 1, None),
        ] {
            let mut interval = None;
            for _ in 0..responses_per_s {
                now += Duration::from_secs(1) / responses_per_s;
                interval = coalescer.record_response(batch_count, now).map(|time| time - now);
            }
            assert_eq!(interval, expected, "{responses_per_s} responses a second");
        }
    }
}
