//! Retry with exponential backoff until a deadline.

use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::Client;
use crate::{ClientError, ResponseError, Result};

/// The retry state of one operation.
pub(crate) struct Retry<'a> {
    client: &'a Client,
    deadline: Instant,
    failure_count: u32,
    unknown_topic_timeout: Duration,
    unknown_topic_since: Option<Instant>,
    was_outcome_unknown: bool,
    is_throttling_final: bool,
}

impl<'a> Retry<'a> {
    pub fn new(client: &'a Client) -> Self {
        let config = client.get_config();
        Self {
            client,
            deadline: Instant::now() + config.operation_timeout,
            failure_count: 0,
            unknown_topic_timeout: config.unknown_topic_timeout,
            unknown_topic_since: None,
            was_outcome_unknown: false,
            is_throttling_final: false,
        }
    }

    /// Makes the first `UnknownTopicOrPartition` final, for requests that the controller answers.
    pub fn without_unknown_topic_retries(self) -> Self {
        Self { unknown_topic_timeout: Duration::ZERO, ..self }
    }

    /// Makes `ThrottlingQuotaExceeded` final, unless an earlier attempt may have taken effect.
    pub fn without_throttling_retries(self) -> Self {
        Self { is_throttling_final: true, ..self }
    }

    pub async fn run<T, F: Future<Output = Result<T>>>(
        mut self,
        mut attempt: impl FnMut() -> F,
    ) -> Result<T> {
        loop {
            match attempt().await {
                Ok(value) => return Ok(value),
                Err(error) => self.back_off(error).await?,
            }
        }
    }

    /// Waits for the next attempt, or returns the operation's final error.
    pub async fn back_off(&mut self, error: ClientError) -> Result<()> {
        let now = Instant::now();
        self.unknown_topic_since =
            error.is_unknown_topic().then(|| self.unknown_topic_since.unwrap_or(now));
        let is_topic_missing =
            self.unknown_topic_since.is_some_and(|time| now - time >= self.unknown_topic_timeout);
        let delay = self.client.compute_backoff(self.failure_count);
        let is_refused = self.is_throttling_final
            && !self.was_outcome_unknown
            && error.get_code() == Some(ResponseError::ThrottlingQuotaExceeded);
        if !error.is_retriable() || is_refused || is_topic_missing || now + delay >= self.deadline {
            return Err(error.with_earlier_outcome(self.was_outcome_unknown));
        }
        self.was_outcome_unknown |= error.is_outcome_unknown();
        self.failure_count += 1;
        sleep(delay).await;
        Ok(())
    }
}

impl Client {
    /// Returns the delay after `failure_count` earlier failures, less up to a quarter of jitter.
    pub(crate) fn compute_backoff(&self, failure_count: u32) -> Duration {
        let config = self.get_config();
        let delay = config.min_backoff.saturating_mul(1 << failure_count.min(20));
        let jitter = (self.get_environment().generate_random_u64() % 256) as u32;
        delay.min(config.max_backoff) * (1024 - jitter) / 1024
    }
}
