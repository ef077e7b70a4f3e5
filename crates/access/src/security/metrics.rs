//! Counts what the node has refused, and logs examples.

use std::time::Duration;

use forklog_admission::RateLimiter;
use forklog_cluster::RequestError;
use forklog_kafka::protocol::ResponseError;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::registry::Registry;

const MAX_LOG_LINES_PER_MINUTE: u64 = 10;

#[derive(Default)]
pub struct SecurityMetrics {
    failed_logins: Counter,
    refused_connections: Counter,
    pub replay_delays: Counter,
    log_limiter: RateLimiter,
}

impl SecurityMetrics {
    fn can_log(&self) -> bool {
        self.log_limiter.try_acquire(1, MAX_LOG_LINES_PER_MINUTE, Duration::from_secs(60)).is_ok()
    }

    /// The user name is left out, because clients put passwords there by mistake.
    pub fn record_failed_login(&self, source: &str, error: &RequestError) {
        if error.is(ResponseError::SaslAuthenticationFailed) {
            self.failed_logins.inc();
            if self.can_log() {
                tracing::warn!(source, reason = error.message, "a client failed to authenticate");
            }
        }
    }

    pub fn record_refused_connection(&self, reason: &str) {
        self.refused_connections.inc();
        if self.can_log() {
            tracing::warn!(reason, "refused a connection");
        }
    }

    pub fn register_metrics(&self, registry: &mut Registry) {
        for (name, help, counter) in [
            (
                "failed_logins",
                "Connections and HTTP requests with a missing or wrong credential",
                &self.failed_logins,
            ),
            (
                "refused_connections",
                "Kafka connections that a limit, a failed TLS handshake or another cluster's producer ID closed",
                &self.refused_connections,
            ),
            (
                "replay_quota_delays",
                "Waits of reads for the quota replay_mb_per_second",
                &self.replay_delays,
            ),
        ] {
            registry.register(name, help, counter.clone());
        }
    }
}
