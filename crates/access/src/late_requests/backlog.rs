//! Finds the catalog index that precedes a new connection. The kernel completes connections while the
//! process is paused, so one can be older than its accept.

use std::pin::pin;
use std::time::Duration;

use forklog_env::Stream;
use futures::FutureExt;
use tokio::time::{Instant, timeout};

const BACKLOG_CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// A listener that has not seen its backlog empty for this long was paused or is saturated.
const MAX_BACKLOG_AGE: Duration = Duration::from_millis(250);

pub struct BacklogMonitor<F> {
    get_catalog_index: F,
    /// When the backlog was last empty, and the catalog index then.
    empty_at: (Instant, u64),
}

impl<F: Fn() -> u64> BacklogMonitor<F> {
    /// The listener exists since `bind_time`.
    pub fn new(bind_time: Instant, get_catalog_index: F) -> Self {
        Self { get_catalog_index, empty_at: (bind_time, 0) }
    }

    fn take_sample(&self) -> (Instant, u64) {
        (Instant::now(), (self.get_catalog_index)())
    }

    /// How long the last accepted connection can have waited in the backlog of a stalled listener.
    pub fn get_stall_duration(&self) -> Duration {
        Some(self.empty_at.0.elapsed()).filter(|age| *age > MAX_BACKLOG_AGE).unwrap_or_default()
    }

    /// When the last accepted connection was completed, if the listener has stalled. The catalog index
    /// of that time can be above the one that [`Self::observe_accept`] has returned.
    pub fn find_connect_time(&self, stream: &dyn Stream) -> Option<Instant> {
        let has_stalled = !self.get_stall_duration().is_zero();
        has_stalled.then(|| stream.get_window_monitor().get_connect_time())?
    }

    /// Returns the result of `accept`, and a catalog index from before that connection.
    pub async fn observe_accept<T>(&mut self, accept: impl Future<Output = T>) -> (T, u64) {
        let (mut accept, mut start) =
            (pin!(tokio::task::unconstrained(accept)), self.take_sample());
        let mut connection = accept.as_mut().now_or_never();
        let connection = loop {
            if let Some(connection) = connection {
                break connection;
            }
            // After a pause a timer can fire before I/O is polled, so only the wait's start counts.
            self.empty_at = std::mem::replace(&mut start, self.take_sample());
            connection = timeout(BACKLOG_CHECK_INTERVAL, &mut accept).await.ok();
        };
        let index = (self.get_catalog_index)();
        (connection, if self.get_stall_duration().is_zero() { index } else { self.empty_at.1 })
    }
}
