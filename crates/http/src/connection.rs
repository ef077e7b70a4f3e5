//! Accepts connections, and keeps each on the threads of its traffic class.

use std::convert::Infallible;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, Weak};
use std::task::Poll;
use std::time::Duration;

use axum::Router;
use axum::extract::Request;
use axum::http::{HeaderValue, StatusCode, header};
use forklog_api::AdminError;
use forklog_env::{Environment, Pool, Stream};
use forklog_security::NodeTls;
use forklog_server::{
    BacklogMonitor, Listener, NodeHandle, OriginTracker, Principal, PrincipalSlot, TrafficClass,
};
use futures::future::{BoxFuture, poll_fn};
use futures::{FutureExt, TryFutureExt};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::net::TcpListener;
use tokio::time::{Instant, timeout};
use tokio_io_timeout::TimeoutStream;
use tokio_util::io::InspectReader;
use tower_service::Service;

use crate::SharedNode;
use crate::connection_slots::{ConnectionSlot, ConnectionSlots};

const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
const TLS_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// It also ends an idle connection. Clients' pools and load balancers give up earlier.
const HEADER_TIMEOUT: Duration = Duration::from_secs(120);
/// A client that accepts no byte for this long gives back the memory of its response.
const WRITE_TIMEOUT: Duration = Duration::from_secs(20);
/// It also limits a request's line and headers.
const MAX_BUFFER_SIZE: usize = 64 << 10;

/// What a connection has carried.
#[derive(Clone, Default)]
pub(crate) struct ConnectionUse {
    /// Indexed by [`TrafficClass`].
    classes: Arc<[AtomicBool; 2]>,
    /// Of the sender of the latest request, if that is an agent.
    agent_slot: Arc<Mutex<Option<PrincipalSlot>>>,
    /// A request's work can outlive its connection, and must not keep the slot.
    listener_slot: Weak<ConnectionSlot>,
}

impl ConnectionUse {
    pub fn from_request(request: &Request) -> Self {
        request.extensions().get::<Self>().expect("the connection adds it to each request").clone()
    }

    /// Call it on the connection's task.
    pub fn record_use(&self, class: TrafficClass) {
        self.classes[class as usize].store(true, Ordering::Relaxed);
    }

    /// Counts the connection for the sender of its latest request, since a proxy can mix senders.
    /// After an error, the connection must be closed.
    pub fn assign_principal(
        &self,
        node: &NodeHandle,
        principal: &Principal,
    ) -> Result<(), AdminError> {
        let mut slot = self.agent_slot.lock().expect("no holder panics");
        slot.take_if(|slot| !principal.is_agent() || !slot.covers(principal));
        if principal.is_agent() && slot.is_none() {
            *slot = Some(node.reserve_http_slot(principal)?);
        }
        if let Some(listener_slot) = self.listener_slot.upgrade() {
            listener_slot.anonymous.prevent_eviction();
        }
        Ok(())
    }

    /// As with Kafka, a connection is on the fork pool while it has carried only fork work.
    fn get_pool(&self) -> Pool {
        match self.classes.each_ref().map(|is_used| is_used.load(Ordering::Relaxed)) {
            [false, true] => TrafficClass::Fork.get_worker_pool(),
            _ => TrafficClass::Production.get_worker_pool(),
        }
    }
}

/// The node's time since boot, before which a request was not sent.
#[derive(Clone, Copy)]
pub(crate) struct MinSendTime(pub Duration);

pub(crate) async fn accept_connections(
    environment: Environment,
    listener: TcpListener,
    tls: Option<NodeTls>,
    max_connections: u64,
    node: SharedNode,
    router: Router,
) -> Infallible {
    let mut slots =
        ConnectionSlots::new(Listener::Http.get_connection_limit(max_connections) as usize);
    let index_node = node.clone();
    let get_index = move || index_node.get().map(NodeHandle::get_catalog_index).unwrap_or_default();
    let mut backlog = BacklogMonitor::new(Instant::now(), get_index.clone());
    loop {
        let (result, catalog_index) = backlog.observe_accept(listener.accept()).await;
        match result {
            Ok((stream, _)) => {
                let _ = stream.set_nodelay(true);
                let connect_index = (node.get().zip(backlog.find_connect_time(&stream)))
                    .map_or(0, |(node, time)| node.find_catalog_index(time));
                let origin = OriginTracker::new(&environment, catalog_index.max(connect_index))
                    .with_age(backlog.get_stall_duration());
                // Further connections wait in the listener's backlog.
                let slot = Arc::new(slots.acquire_slot().await);
                let (tls, router, get_index, task_environment) =
                    (tls.clone(), router.clone(), get_index.clone(), environment.clone());
                environment.spawn(Pool::Background, async move {
                    let handshake = accept_tls(tls, Box::new(stream));
                    if let Some(Some(stream)) = slot.anonymous.run_until_evicted(handshake).await {
                        serve_connection(task_environment, stream, slot, router, origin, get_index);
                    }
                });
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept an HTTP connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

/// Returns `stream` itself without `tls`, and `None` if the handshake fails.
async fn accept_tls(tls: Option<NodeTls>, stream: Box<dyn Stream>) -> Option<Box<dyn Stream>> {
    let Some(tls) = tls else { return Some(stream) };
    let result = timeout(TLS_HANDSHAKE_TIMEOUT, tls.accept_client(stream)).await.ok()?;
    result.inspect_err(|error| tracing::debug!(%error, "TLS for HTTP failed")).ok()
}

fn serve_connection(
    environment: Environment,
    stream: Box<dyn Stream>,
    slot: Arc<ConnectionSlot>,
    router: Router,
    origin: OriginTracker,
    get_index: impl Fn() -> u64 + Clone + Send + 'static,
) {
    let mut stream = TimeoutStream::new(stream);
    stream.set_write_timeout(Some(WRITE_TIMEOUT));
    let origin = Arc::new(Mutex::new(origin));
    let reader_origin = origin.clone();
    // hyper reads ahead while a request runs, so it parses a pipelined one without another read.
    let finish_exchange =
        move |_: &[u8]| reader_origin.lock().expect("no holder panics").finish_exchange();
    let stream: Pin<Box<_>> = Box::pin(InspectReader::new(stream, finish_exchange));
    let connection_use =
        ConnectionUse { listener_slot: Arc::downgrade(&slot), ..Default::default() };
    let extension = connection_use.clone();
    let service = service_fn(move |mut request: Request<hyper::body::Incoming>| {
        request.extensions_mut().insert(extension.clone());
        let tracker = origin.lock().expect("no holder panics");
        request.extensions_mut().insert(tracker.get_origin());
        request.extensions_mut().insert(MinSendTime(tracker.get_send_bound().time_since_boot));
        drop(tracker);
        let (origin, get_index) = (origin.clone(), get_index.clone());
        router.clone().call(request).map_ok(move |mut response| {
            origin.lock().expect("no holder panics").record_response(get_index());
            // On this connection, a request that is still in the link would look like the retry.
            if response.status() == StatusCode::SERVICE_UNAVAILABLE {
                response
                    .headers_mut()
                    .insert(header::CONNECTION, HeaderValue::from_static("close"));
            }
            response
        })
    });
    let connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(HEADER_TIMEOUT)
        .max_buf_size(MAX_BUFFER_SIZE)
        .serve_connection(TokioIo::new(stream), service);
    let connection = async move {
        if let Some(Err(error)) = slot.anonymous.run_until_evicted(connection).await {
            tracing::debug!(%error, "HTTP failed");
        }
    };
    drive_connection(environment, connection_use, connection.boxed());
}

/// Polls `connection` on the pool for its use, and moves it when that changes.
fn drive_connection(
    environment: Environment,
    connection_use: ConnectionUse,
    mut connection: BoxFuture<'static, ()>,
) {
    let pool = connection_use.get_pool();
    environment.clone().spawn(pool, async move {
        let is_open = poll_fn(|context| match connection.poll_unpin(context) {
            Poll::Ready(()) => Poll::Ready(false),
            Poll::Pending if connection_use.get_pool() != pool => Poll::Ready(true),
            Poll::Pending => Poll::Pending,
        });
        if is_open.await {
            drive_connection(environment, connection_use, connection);
        }
    });
}
