//! Limits the network bandwidth of replica moves.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

/// Spaces transfers evenly. Idle time earns no burst.
pub(crate) struct Pacer {
    bytes_per_second: f64,
    next_start_time: Mutex<Instant>,
}

impl Pacer {
    pub fn new(bytes_per_second: u64) -> Self {
        let next_start_time = Mutex::new(Instant::now());
        Self { bytes_per_second: bytes_per_second as f64, next_start_time }
    }

    /// Waits until a transfer of `byte_count` bytes may start.
    pub async fn admit_transfer(&self, byte_count: u32) {
        if byte_count == 0 {
            return;
        }
        let duration = Duration::from_secs_f64(f64::from(byte_count) / self.bytes_per_second);
        let start_time = {
            let mut next_start_time = self.next_start_time.lock();
            let start_time = Instant::now().max(*next_start_time);
            *next_start_time = start_time + duration;
            start_time
        };
        sleep_until(start_time).await;
    }
}
