//! When the node ends its own direction of a connection: after a late request, or after a refusal
//! with `acks=0`.

use std::time::Duration;

use tokio::time::Instant;

use crate::client::Client;

/// After a late request, the connection ends once it has had no request in progress for this long.
pub(crate) const DRAIN_IDLE_TIMEOUT: Duration = Duration::from_millis(250);
/// It also ends after this long, since a client can send requests without waiting for any.
const MAX_DRAIN_DURATION: Duration = Duration::from_secs(1);
/// A client that never reads does not notice a shutdown of the node's direction.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Shutdown {
    start_time: Option<Instant>,
    drain_deadline: Option<Instant>,
}

impl Shutdown {
    /// Afterwards, the client receives no further response.
    pub fn start(&mut self) {
        self.start_time.get_or_insert_with(Instant::now);
    }

    pub fn has_started(&self) -> bool {
        self.start_time.is_some()
    }

    /// Whether the client has ignored the shutdown.
    pub fn has_timed_out(&self) -> bool {
        self.start_time.is_some_and(|time| time.elapsed() > SHUTDOWN_TIMEOUT)
    }

    /// Between a late request and the shutdown, the node serves requests but holds their responses.
    /// The client's callers then all wait, so the shutdown finds none of their requests unanswered.
    pub fn is_draining(&self, client: &Client) -> bool {
        !self.has_started() && client.has_late_refusal()
    }

    /// Call it while draining. The first call sets the deadline.
    pub fn check_drain_deadline(&mut self) -> bool {
        let now = Instant::now();
        *self.drain_deadline.get_or_insert(now + MAX_DRAIN_DURATION) <= now
    }

    pub fn end_draining(&mut self) {
        self.drain_deadline = Some(Instant::now());
    }
}
