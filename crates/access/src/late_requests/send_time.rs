//! Bounds the time at which a request was sent. One that was not pipelined is no older than its
//! connection's last response, and the first is no older than the connection.

use std::future::poll_fn;
use std::pin::pin;
use std::time::Duration;

use forklog_cluster::Cluster;
use forklog_core::catalog::{CatalogTime, RequestOrigin};
use forklog_env::Environment;
use futures::FutureExt;
use tokio::time::{Instant, timeout};

const BACKLOG_CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// A listener that has not seen its backlog empty for this long was paused or is saturated.
const MAX_BACKLOG_AGE: Duration = Duration::from_millis(250);

/// The origin of one connection's next request.
pub struct OriginTracker {
    origin: RequestOrigin,
    min_send_instant: Instant,
    /// How often the connection has had all of its requests answered.
    exchange_count: u64,
    /// Of the last response, while requests that preceded it can still be in the socket.
    response_time: Option<(Instant, CatalogTime)>,
}

impl OriginTracker {
    pub fn new(environment: &Environment, min_connect_time: CatalogTime) -> Self {
        let connection_id = environment.generate_random_u64();
        let origin = RequestOrigin { connection_id, min_send_time: min_connect_time };
        Self { origin, min_send_instant: Instant::now(), exchange_count: 0, response_time: None }
    }

    /// Call it before the connection's first change.
    pub fn set_client(&mut self, client_digest: u64) {
        self.origin.set_client(client_digest);
    }

    pub fn get_origin(&self) -> RequestOrigin {
        self.origin
    }

    /// The origin for the catalog. A command can outlive its request's timeout, so the requests after
    /// a response supersede it, as those of another connection would. They are not superseded by a
    /// command that was answered, since `min_send_time` has its index.
    pub fn get_catalog_origin(&self) -> RequestOrigin {
        let connection_id = self.origin.connection_id ^ self.exchange_count.rotate_left(32);
        RequestOrigin { connection_id, ..self.origin }
    }

    /// Call it after answering a request that can still arrive at another node. The later requests
    /// then replace it, as those of another connection would.
    pub fn change_connection_id(&mut self) {
        self.origin.connection_id = self.origin.connection_id.wrapping_add(1);
    }

    /// For comparisons with what this process has done.
    pub fn get_min_send_instant(&self) -> Instant {
        self.min_send_instant
    }

    /// Call it before the response is written, since the process can be paused just after.
    pub fn record_response(&mut self, cluster: &Cluster) {
        self.record_response_time(cluster.get_catalog_time());
    }

    /// Like [`Self::record_response`], with the current `time`.
    pub fn record_response_time(&mut self, time: CatalogTime) {
        self.response_time = Some((Instant::now(), time));
    }

    /// Call it once the requests that preceded the last response have been read.
    pub fn finish_exchange(&mut self) {
        if let Some(time) = self.response_time.take() {
            (self.min_send_instant, self.origin.min_send_time) = time;
            self.exchange_count += 1;
        }
    }

    /// Runs `read`. If that has to wait, all requests that were pipelined have been read.
    pub async fn observe_read<T>(&mut self, read: impl Future<Output = T>) -> T {
        let mut read = pin!(read);
        poll_fn(|context| {
            let poll = read.as_mut().poll(context);
            if poll.is_pending() {
                self.finish_exchange();
            }
            poll
        })
        .await
    }
}

/// The kernel completes connections while the process is paused, so one can be older than its accept.
pub struct BacklogMonitor<F> {
    get_time: F,
    /// When the backlog was last empty.
    empty_at: (Instant, CatalogTime),
}

impl<F: Fn() -> CatalogTime> BacklogMonitor<F> {
    /// The listener exists since `bind_time`.
    pub fn new(bind_time: Instant, get_time: F) -> Self {
        Self { get_time, empty_at: (bind_time, CatalogTime::default()) }
    }

    fn read_clocks(&self) -> (Instant, CatalogTime) {
        (Instant::now(), (self.get_time)())
    }

    /// Returns the result of `accept`, and a time before which that connection did not exist.
    pub async fn observe_accept<T>(&mut self, accept: impl Future<Output = T>) -> (T, CatalogTime) {
        let (mut accept, mut start) =
            (pin!(tokio::task::unconstrained(accept)), self.read_clocks());
        let mut connection = accept.as_mut().now_or_never();
        let connection = loop {
            if let Some(connection) = connection {
                break connection;
            }
            // After a pause a timer can fire before I/O is polled, so only the wait's start counts.
            self.empty_at = std::mem::replace(&mut start, self.read_clocks());
            connection = timeout(BACKLOG_CHECK_INTERVAL, &mut accept).await.ok();
        };
        let (now, (empty_instant, empty_time)) = ((self.get_time)(), self.empty_at);
        (connection, if empty_instant.elapsed() > MAX_BACKLOG_AGE { empty_time } else { now })
    }
}
