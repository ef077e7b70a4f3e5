//! Tracks what had happened before a connection's next request was sent. A request that was not
//! pipelined is no older than the last response, and the first is no older than the connection.

use std::future::poll_fn;
use std::pin::pin;
use std::time::Duration;

use forklog_core::catalog::{ExchangeId, RequestOrigin};
use forklog_env::Environment;
use tokio::time::Instant;

/// A moment before which a request was not sent.
#[derive(Clone, Copy)]
pub struct SendBound {
    pub catalog_index: u64,
    /// For consumer groups, which work without the catalog.
    pub instant: Instant,
    /// For the groups of other nodes, since `instant` omits a suspend.
    pub time_since_boot: Duration,
}

impl SendBound {
    fn read_clocks(environment: &Environment, catalog_index: u64) -> Self {
        let time_since_boot = environment.get_time_since_boot();
        Self { catalog_index, instant: Instant::now(), time_since_boot }
    }
}

pub struct OriginTracker {
    environment: Environment,
    connection_id: u64,
    response_count: u32,
    send_bound: SendBound,
    /// Of the last response, while requests that preceded it can still be in the socket.
    next_send_bound: Option<SendBound>,
}

impl OriginTracker {
    /// `catalog_index` is from before the connection.
    pub fn new(environment: &Environment, catalog_index: u64) -> Self {
        Self {
            environment: environment.clone(),
            connection_id: environment.generate_random_u64(),
            response_count: 0,
            send_bound: SendBound::read_clocks(environment, catalog_index),
            next_send_bound: None,
        }
    }

    /// The connection can be older than this tracker by `age`.
    pub fn with_age(mut self, age: Duration) -> Self {
        let SendBound { instant, time_since_boot, .. } = &mut self.send_bound;
        (*instant, *time_since_boot) = (*instant - age, time_since_boot.saturating_sub(age));
        self
    }

    pub fn get_connection_id(&self) -> u64 {
        self.connection_id
    }

    pub fn get_send_bound(&self) -> SendBound {
        self.send_bound
    }

    pub fn get_origin(&self) -> RequestOrigin {
        let exchange_id = ExchangeId::new(self.connection_id as u32, self.response_count);
        RequestOrigin::new(exchange_id, self.send_bound.catalog_index)
    }

    /// Call it after answering a group request that can still arrive at another node. The later
    /// requests then replace it, as those of another connection would. It keeps the [`ExchangeId`].
    pub fn change_connection_id(&mut self) {
        self.connection_id = self.connection_id.wrapping_add(1 << 32);
    }

    /// Call it before the response is written, since the process can be paused just after.
    pub fn record_response(&mut self, catalog_index: u64) {
        self.response_count = self.response_count.wrapping_add(1);
        self.next_send_bound = Some(SendBound::read_clocks(&self.environment, catalog_index));
    }

    /// Call it once the requests that preceded the last response have been read.
    pub fn finish_exchange(&mut self) {
        self.send_bound = self.next_send_bound.take().unwrap_or(self.send_bound);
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
