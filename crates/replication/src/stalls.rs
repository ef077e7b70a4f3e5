//! Detects disk I/O that makes no progress.

use std::future::poll_fn;
use std::pin::pin;
use std::time::Duration;

use tokio::time::{Instant, sleep};

/// A stall lasts [`STALL_TICK_COUNT`] of these. A pause of the process counts as one, however long.
const TICK_INTERVAL: Duration = Duration::from_secs(1);
const STALL_TICK_COUNT: u32 = 5;

/// Calls `on_stall` once none of the disk operations of `job` has completed for 5 s, and also returns
/// whether it has. Each completion wakes the task, so a job may take any time in all.
pub(crate) async fn detect_stall<T>(
    job: impl Future<Output = T>,
    on_stall: impl FnOnce(),
) -> (T, bool) {
    let (mut job, mut timer) = (pin!(job), pin!(sleep(TICK_INTERVAL)));
    let (mut on_stall, mut tick_count) = (Some(on_stall), 0);
    let output = poll_fn(|context| {
        let (result, now) = (job.as_mut().poll(context), Instant::now());
        if result.is_pending() && on_stall.is_some() {
            tick_count = if now >= timer.deadline() { tick_count + 1 } else { 0 };
            if let Some(on_stall) = on_stall.take_if(|_| tick_count == STALL_TICK_COUNT) {
                on_stall();
            } else {
                timer.as_mut().reset(now + TICK_INTERVAL);
                let _ = timer.as_mut().poll(context);
            }
        }
        result
    })
    .await;
    (output, on_stall.is_none())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The process is paused for `pause_s` during the first of operations that take `durations_ms`.
    async fn is_stalled(pause_s: u64, durations_ms: &'static [u64]) -> bool {
        let (resume, resumption) = tokio::sync::oneshot::channel();
        let job = async move {
            resumption.await.unwrap();
            for &duration_ms in durations_ms {
                sleep(Duration::from_millis(duration_ms)).await;
            }
        };
        let task = tokio::spawn(detect_stall(job, || ()));
        tokio::task::yield_now().await;
        tokio::time::advance(Duration::from_secs(pause_s)).await;
        resume.send(()).unwrap();
        task.await.unwrap().1
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_slow_operation_is_a_stall() {
        assert!(!is_stalled(60, &[10, 10]).await);
        assert!(!is_stalled(0, &[4500; 4]).await);
        assert!(is_stalled(0, &[10, 5100]).await);
    }
}
