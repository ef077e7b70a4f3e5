//! Closes the Kafka connections that are idle or whose credential has ended.
//!
//! Closing makes the stream fail, so it reaches a connection in any state. An open connection costs
//! its thread no lock and no timer.

use std::collections::BTreeMap;
use std::io;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::task::{Context, Poll};
use std::time::Duration;

use forklog_core::TopicId;
use forklog_env::{Stream, forward_writes};
use futures::task::AtomicWaker;
use tokio::io::{AsyncRead, ReadBuf};
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout_at};

use super::Principal;
use super::connections::ConnectionSlot;
use super::principal::Identity;
use crate::controller::CatalogQuery;
use crate::node::Node;

const REVOCATION_INTERVAL: Duration = Duration::from_millis(250);
const MAX_IDLE_CHECK_INTERVAL: Duration = Duration::from_secs(10);

pub(super) struct ConnectionState {
    identity: Identity,
    close_reason: OnceLock<&'static str>,
    /// One task both reads and writes the stream.
    waker: AtomicWaker,
    /// The stream was read or written since the last check.
    was_active: AtomicBool,
}

impl ConnectionState {
    pub fn new(principal: &Principal) -> Arc<Self> {
        Arc::new(ConnectionState {
            identity: principal.identity.clone(),
            close_reason: OnceLock::new(),
            waker: AtomicWaker::new(),
            was_active: AtomicBool::new(true),
        })
    }

    fn close_connection(&self, reason: &'static str) {
        let _ = self.close_reason.set(reason);
        self.waker.wake();
    }
}

pub(super) struct GuardedStream {
    stream: Box<dyn Stream>,
    state: Arc<ConnectionState>,
    _slot: ConnectionSlot,
}

impl GuardedStream {
    pub fn new(stream: Box<dyn Stream>, state: Arc<ConnectionState>, slot: ConnectionSlot) -> Self {
        Self { stream, state, _slot: slot }
    }

    fn get_open_stream(&mut self, context: &Context<'_>) -> io::Result<&mut Box<dyn Stream>> {
        self.state.waker.register(context.waker());
        if let Some(reason) = self.state.close_reason.get() {
            return Err(io::Error::new(io::ErrorKind::ConnectionAborted, *reason));
        }
        self.state.was_active.store(true, Ordering::Relaxed);
        Ok(&mut self.stream)
    }
}

impl AsyncRead for GuardedStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        target: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(self.get_open_stream(context)?).poll_read(context, target)
    }
}

forward_writes!(GuardedStream, |stream, context| stream.get_open_stream(context)?);

impl Stream for GuardedStream {
    fn move_to_current_pool(mut self: Box<Self>) -> io::Result<Box<dyn Stream>> {
        self.stream = self.stream.move_to_current_pool()?;
        Ok(self)
    }
}

pub(super) async fn watch_connections(
    node: Arc<Node>,
    mut new_connections: mpsc::UnboundedReceiver<Weak<ConnectionState>>,
) {
    let idle_timeout = Duration::from_millis(node.config.connection_idle_timeout_ms);
    let check_revocation = |connection: &Weak<ConnectionState>| {
        if let Some(state) = connection.upgrade().filter(|state| node.is_revoked(&state.identity)) {
            state.close_connection("the user was changed or dropped");
        }
    };
    // Each connection with the time at which it was last found active.
    let mut connections = Vec::new();
    let (mut checked_version, mut last_idle_check) = (0, Instant::now());
    loop {
        let deadline = Instant::now() + REVOCATION_INTERVAL;
        while let Ok(Some(connection)) = timeout_at(deadline, new_connections.recv()).await {
            check_revocation(&connection);
            connections.push((connection, Instant::now()));
        }
        let (version, now) = (node.map.load().version, Instant::now());
        if std::mem::replace(&mut checked_version, version) != version {
            connections.iter().for_each(|(connection, _)| check_revocation(connection));
        }
        if now - last_idle_check < MAX_IDLE_CHECK_INTERVAL.min(idle_timeout / 4) {
            continue;
        }
        last_idle_check = now;
        connections.retain_mut(|(connection, active_time)| {
            let Some(state) = connection.upgrade() else { return false };
            if state.was_active.swap(false, Ordering::Relaxed) {
                *active_time = now;
            } else if now - *active_time >= idle_timeout {
                state.close_connection("the connection was idle for connection_idle_timeout_ms");
            }
            true
        });
        node.security.accounts.remove_unused();
    }
}

/// A dropped branch's forks are gone at once, so its connections reach nothing until they close.
pub(super) async fn watch_branches(
    node: Arc<Node>,
    mut new_connections: mpsc::UnboundedReceiver<(TopicId, Weak<ConnectionState>)>,
) {
    let mut connections = BTreeMap::<TopicId, Vec<_>>::new();
    loop {
        let deadline = Instant::now() + REVOCATION_INTERVAL;
        if connections.is_empty() {
            connections.extend(
                new_connections.recv().await.map(|(id, connection)| (id, vec![connection])),
            );
        }
        while let Ok(Some((branch_id, connection))) =
            timeout_at(deadline, new_connections.recv()).await
        {
            connections.entry(branch_id).or_default().push(connection);
        }
        connections.retain(|_, connections| {
            connections.retain(|connection| connection.strong_count() > 0);
            !connections.is_empty()
        });
        let request =
            CatalogQuery::FindDroppedBranches { branch_ids: connections.keys().copied().collect() };
        let dropped_ids: Vec<TopicId> = node.query_catalog(request).await.unwrap_or_default();
        let dropped =
            dropped_ids.iter().filter_map(|branch_id| connections.remove(branch_id)).flatten();
        for state in dropped.filter_map(|connection| connection.upgrade()) {
            state.close_connection("the branch was dropped");
        }
    }
}
