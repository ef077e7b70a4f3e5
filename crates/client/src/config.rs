//! Settings that all layers of one client share.

use std::time::Duration;

#[derive(Clone, Debug)]
pub struct ClientConfig {
    /// `HOST:PORT` addresses.
    pub bootstrap_servers: Vec<String>,
    pub client_id: String,
    /// Default: no TLS.
    pub tls: Option<crate::ClientTls>,
    /// Authenticates with SCRAM-SHA-256. Default: no SASL.
    pub login: Option<crate::ClientLogin>,
    /// Limit on connecting and negotiating versions. Default: 5 s.
    pub connect_timeout: Duration,
    /// Limit on one attempt, not counting a fetch's `max_wait` or a rebalance. It restarts whenever
    /// bytes move. A timeout closes the connection. Default: 10 s.
    pub request_timeout: Duration,
    /// When a response or a connection is this late, a [`Client`](crate::Client) asks another node
    /// whether the cluster still lists the silent one, and disconnects if not. With `None`, a paused
    /// or unreachable node costs `request_timeout`. Default: 200 ms.
    pub liveness_check_interval: Option<Duration>,
    /// No retry of a [`Client`](crate::Client) operation starts after this time. Default: 30 s.
    pub operation_timeout: Duration,
    /// How long a topic must stay unknown before that error is final, because a new topic reaches
    /// brokers asynchronously. Default: 1 s.
    pub unknown_topic_timeout: Duration,
    /// A connection without outstanding requests closes after this time, and reopens on demand.
    /// Default: 30 s.
    pub idle_timeout: Duration,
    /// The first retry delay, which then doubles. Default: 10 ms.
    pub min_backoff: Duration,
    /// Default: 200 ms.
    pub max_backoff: Duration,
}

impl ClientConfig {
    /// `bootstrap_servers` is a comma-separated list of `HOST:PORT` addresses.
    pub fn new(bootstrap_servers: &str, client_id: &str) -> Self {
        let addresses = bootstrap_servers.split(',').map(str::trim);
        Self {
            bootstrap_servers: addresses.filter(|text| !text.is_empty()).map(Into::into).collect(),
            client_id: client_id.into(),
            tls: None,
            login: None,
            connect_timeout: Duration::from_secs(5),
            request_timeout: Duration::from_secs(10),
            liveness_check_interval: Some(Duration::from_millis(200)),
            operation_timeout: Duration::from_secs(30),
            unknown_topic_timeout: Duration::from_secs(1),
            idle_timeout: Duration::from_secs(30),
            min_backoff: Duration::from_millis(10),
            max_backoff: Duration::from_millis(200),
        }
    }

    /// Returns the time that a broker may spend on a request: less than `request_timeout`, so that
    /// its own timeout error arrives before the connection is closed.
    pub(crate) fn get_broker_timeout_ms(&self) -> i32 {
        crate::topic_partition::convert_to_ms(self.request_timeout - self.request_timeout / 10)
    }
}
