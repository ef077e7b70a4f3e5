//! Keeps the cache's reads as few and as short as their lasting demand allows. A burst of large reads
//! delays every other user of the device. See `journal/measurements/agents-on-one-host.md`.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::Instant;

const MIN_DEPTH: usize = 2;
const MAX_DEPTH: usize = 32;
const ADJUSTMENT_INTERVAL: Duration = Duration::from_millis(50);
const UTILIZATION_TIME_CONSTANT: Duration = Duration::from_millis(300);
/// The depth rises above the second of these shares of it, and falls below the first.
const UTILIZATION_BOUNDS: [f64; 2] = [0.4, 0.8];

struct State {
    depth: usize,
    adjustment_time: Instant,
    /// The summed duration of the reads since `adjustment_time`.
    busy_time: Duration,
    utilization: f64,
}

pub(super) struct ReadDepth {
    permits: Semaphore,
    state: Mutex<State>,
}

impl ReadDepth {
    pub fn new() -> Self {
        let (depth, busy_time) = (MIN_DEPTH, Duration::ZERO);
        let state = State { depth, adjustment_time: Instant::now(), busy_time, utilization: 0.0 };
        Self { permits: Semaphore::new(depth), state: Mutex::new(state) }
    }

    /// The most blocks that one read may have.
    pub fn get_max_block_count(&self) -> usize {
        self.state.lock().depth / MIN_DEPTH
    }

    pub async fn run_read<T>(&self, read: impl Future<Output = T>) -> T {
        let permit = self.permits.acquire().await;
        let start_time = Instant::now();
        let output = read.await;
        drop(permit);
        self.record_read(start_time.elapsed());
        output
    }

    fn record_read(&self, duration: Duration) {
        let state = &mut *self.state.lock();
        state.busy_time += duration;
        let elapsed = state.adjustment_time.elapsed();
        if elapsed < ADJUSTMENT_INTERVAL {
            return;
        }
        state.adjustment_time += elapsed;
        let capacity = elapsed * state.depth as u32;
        let utilization = std::mem::take(&mut state.busy_time).div_duration_f64(capacity).min(1.0);
        let weight = 1.0 - (-elapsed.div_duration_f64(UTILIZATION_TIME_CONSTANT)).exp();
        state.utilization += weight * (utilization - state.utilization);
        let [low, high] = UTILIZATION_BOUNDS;
        if state.utilization.min(utilization) > high {
            let added_count = state.depth.div_ceil(2).min(MAX_DEPTH - state.depth);
            self.permits.add_permits(added_count);
            state.depth += added_count;
        } else if state.utilization < low {
            let step_count = elapsed.div_duration_f64(ADJUSTMENT_INTERVAL) as usize;
            let removed_count = state.depth.div_ceil(8) * step_count;
            state.depth -= self.permits.forget_permits(removed_count.min(state.depth - MIN_DEPTH));
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::{sleep, timeout};

    use super::*;

    /// Returns the depth after 32 readers have read for `duration`.
    async fn saturate_depth(depth: &ReadDepth, duration: Duration) -> usize {
        let read_forever = async |_| loop {
            depth.run_read(sleep(Duration::from_millis(1))).await;
        };
        assert!(timeout(duration, join_all((0..32).map(read_forever))).await.is_err());
        depth.state.lock().depth
    }

    #[test]
    fn rises_only_under_lasting_demand_and_falls_after_it() {
        forklog_simenv::run_test(1, async |_| {
            let depth = ReadDepth::new();
            for _ in 0..20 {
                assert_eq!(saturate_depth(&depth, Duration::from_millis(200)).await, MIN_DEPTH);
                sleep(Duration::from_millis(200)).await;
            }
            assert_eq!(saturate_depth(&depth, Duration::from_secs(1)).await, MAX_DEPTH);
            sleep(Duration::from_secs(1)).await;
            assert_eq!(saturate_depth(&depth, Duration::from_millis(10)).await, MIN_DEPTH);
        });
    }
}
