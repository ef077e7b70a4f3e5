//! Limits the concurrent reads of objects. Responses share the link to the store, so with too many of
//! them each reaches its timeout, and all that was downloaded is discarded.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

/// A few hung requests do not block all others.
const MIN_READ_COUNT: f64 = 3.0;

struct State {
    limit: f64,
    running_count: usize,
}

/// A read that is cut off after half of `timeout` halves the limit, and a fast one raises it.
pub(crate) struct ReadWindow {
    max_count: usize,
    timeout: Duration,
    state: Mutex<State>,
    /// Its holder is the next to start.
    queue: tokio::sync::Mutex<()>,
    completion_event: Notify,
}

pub(crate) struct ReadSlot<'a> {
    window: &'a ReadWindow,
    start_time: Instant,
    /// The store has sent a whole response.
    pub is_complete: bool,
}

impl ReadWindow {
    pub fn new(max_count: usize, timeout: Duration) -> Self {
        let state = Mutex::new(State { limit: max_count as f64, running_count: 0 });
        Self {
            max_count,
            timeout,
            state,
            queue: Default::default(),
            completion_event: Notify::new(),
        }
    }

    fn try_start(&self) -> bool {
        let mut state = self.state.lock();
        let has_room = state.running_count < state.limit as usize;
        state.running_count += usize::from(has_room);
        has_room
    }

    /// Returns `None` after half of the timeout, since the read would have too little time left.
    pub async fn acquire_slot(&self) -> Option<ReadSlot<'_>> {
        let wait_for_room = async {
            let _head = self.queue.lock().await;
            while !self.try_start() {
                self.completion_event.notified().await;
            }
            ReadSlot { window: self, start_time: Instant::now(), is_complete: false }
        };
        tokio::time::timeout(self.timeout / 2, wait_for_room).await.ok()
    }
}

impl Drop for ReadSlot<'_> {
    fn drop(&mut self) {
        let window = self.window;
        let share = self.start_time.elapsed().div_duration_f64(window.timeout);
        let mut state = window.state.lock();
        let limit = match self.is_complete {
            true if share < 0.25 => state.limit + 1.0,
            true if share < 0.5 => state.limit + 1.0 / state.limit,
            false if share >= 0.5 => state.limit / 2.0,
            _ => state.limit,
        };
        state.limit = limit.clamp(MIN_READ_COUNT, window.max_count as f64);
        state.running_count -= 1;
        window.completion_event.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::{sleep, timeout};

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(10);

    /// Starts 96 reads, of which the link completes `reads_per_s`. Returns how many end in time.
    async fn count_completions(window: &ReadWindow, reads_per_s: u32) -> usize {
        let link = tokio::sync::Mutex::new(());
        let read = || async {
            let mut slot = window.acquire_slot().await?;
            for _ in 0..10 {
                let _turn = link.lock().await;
                sleep(Duration::from_millis(100) / reads_per_s).await;
            }
            slot.is_complete = true;
            Some(slot.is_complete)
        };
        let results = join_all((0..96).map(|_| timeout(TIMEOUT, read()))).await;
        results.into_iter().flatten().flatten().count()
    }

    #[tokio::test(start_paused = true)]
    async fn reads_adapt_to_a_slow_link_and_to_its_recovery() {
        let window = ReadWindow::new(128, TIMEOUT);
        assert_eq!(count_completions(&window, 2).await, 0);
        for _ in 0..5 {
            assert!(count_completions(&window, 2).await >= 8);
        }
        assert_eq!(count_completions(&window, 100).await, 96);
    }
}
