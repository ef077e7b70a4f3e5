//! Logs the errors of an operation that is retried without limit.

use std::fmt::Display;
use std::time::Duration;

use tokio::time::Instant;

const LOG_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct ErrorLog {
    log_time: Option<Instant>,
}

impl ErrorLog {
    pub fn log_error(&mut self, error: impl Display) {
        if self.log_time.is_none_or(|time| time.elapsed() >= LOG_INTERVAL) {
            self.log_time = Some(Instant::now());
            tracing::warn!("{error:#}; retrying");
        }
    }
}
