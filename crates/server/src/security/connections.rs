//! Counts Kafka connections, and closes those that are idle or whose credential has ended.
//!
//! Closing makes the stream fail, so it reaches a connection in any state. An open connection costs
//! its thread no lock and no timer.

use std::collections::BTreeMap;
use std::io;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::task::{Context, Poll};
use std::time::Duration;

use forklog_core::TopicId;
use forklog_env::{Pool, Stream, forward_writes};
use forklog_kafka::protocol::ResponseError;
use futures::task::AtomicWaker;
use tokio::io::{AsyncRead, ReadBuf};
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout_at};

use super::Principal;
use super::principal::Identity;
use super::quotas::Account;
use crate::controller::CatalogQuery;
use crate::error::Result;
use crate::node::Node;

const REVOCATION_INTERVAL: Duration = Duration::from_millis(250);
const MAX_IDLE_CHECK_INTERVAL: Duration = Duration::from_secs(10);

pub(super) struct ConnectionTable {
    /// Includes connections that have not authenticated yet.
    connection_count: AtomicU64,
    agent_connection_count: AtomicU64,
    all_connections: mpsc::UnboundedSender<Weak<ConnectionState>>,
    branch_connections: mpsc::UnboundedSender<(TopicId, Weak<ConnectionState>)>,
}

pub(super) struct ConnectionWatcher {
    all_connections: mpsc::UnboundedReceiver<Weak<ConnectionState>>,
    branch_connections: mpsc::UnboundedReceiver<(TopicId, Weak<ConnectionState>)>,
}

impl ConnectionTable {
    pub fn new() -> (Self, ConnectionWatcher) {
        let (all, branches) = (mpsc::unbounded_channel(), mpsc::unbounded_channel());
        let table = Self {
            connection_count: 0.into(),
            agent_connection_count: 0.into(),
            all_connections: all.0,
            branch_connections: branches.0,
        };
        (table, ConnectionWatcher { all_connections: all.1, branch_connections: branches.1 })
    }
}

fn try_increment(count: &AtomicU64, limit: u64) -> bool {
    count
        .fetch_update(Ordering::Relaxed, Ordering::Relaxed, |count| {
            (count < limit).then(|| count + 1)
        })
        .is_ok()
}

/// A connection's share of the limits, until it is dropped.
pub(crate) struct ConnectionSlot {
    node: Arc<Node>,
    is_agent: bool,
    account: Option<Arc<Account>>,
}

impl ConnectionSlot {
    /// Returns `None` if the node has `max_connections`.
    pub fn reserve(node: &Arc<Node>) -> Option<Self> {
        let limit = node.config.max_connections;
        if !try_increment(&node.security.connections.connection_count, limit) {
            node.metrics
                .security
                .record_refused_connection(&format!("the node has max_connections={limit}"));
            return None;
        }
        Some(Self { node: node.clone(), is_agent: false, account: None })
    }

    /// Counts the connection against the limits of `principal`. Call it once.
    pub fn assign_principal(&mut self, principal: &Principal) -> Result<()> {
        let (node, owner) = (&self.node, principal.get_owner_name());
        let refuse = |message: String| {
            node.metrics.security.record_refused_connection(&message);
            Err(node.record_quota_error(ResponseError::SaslAuthenticationFailed, message))
        };
        if let Some(account) = &principal.account {
            let limit = node.get_quotas(owner).connections.unwrap_or(u64::MAX);
            if !try_increment(&account.connection_count, limit) {
                return refuse(format!(
                    "{owner:.100} would exceed its quota connections={limit} on this node"
                ));
            }
            self.account = Some(account.clone());
        }
        if principal.is_agent() {
            let limit = node.config.max_connections / 4 * 3;
            if !try_increment(&node.security.connections.agent_connection_count, limit) {
                return refuse(format!(
                    "agents have {limit} connections to this node, their share of max_connections"
                ));
            }
            self.is_agent = true;
        }
        Ok(())
    }

    /// Returns `stream`, which fails once it is idle or the credential of `principal` has ended.
    pub fn guard_stream(self, principal: &Principal, stream: Box<dyn Stream>) -> Box<dyn Stream> {
        let state = Arc::new(ConnectionState {
            identity: principal.identity.clone(),
            close_reason: OnceLock::new(),
            waker: AtomicWaker::new(),
            was_active: AtomicBool::new(true),
        });
        let table = &self.node.security.connections;
        let _ = table.all_connections.send(Arc::downgrade(&state));
        if let Some(branch) = principal.get_branch() {
            let _ = table.branch_connections.send((branch.id, Arc::downgrade(&state)));
        }
        Box::new(GuardedStream { stream, state, _slot: self })
    }
}

impl Drop for ConnectionSlot {
    fn drop(&mut self) {
        let table = &self.node.security.connections;
        table.connection_count.fetch_sub(1, Ordering::Relaxed);
        table.agent_connection_count.fetch_sub(self.is_agent.into(), Ordering::Relaxed);
        if let Some(account) = &self.account {
            account.connection_count.fetch_sub(1, Ordering::Relaxed);
        }
    }
}

struct ConnectionState {
    identity: Identity,
    close_reason: OnceLock<&'static str>,
    /// One task both reads and writes the stream.
    waker: AtomicWaker,
    /// The stream was read or written since the last check.
    was_active: AtomicBool,
}

impl ConnectionState {
    fn close_connection(&self, reason: &'static str) {
        let _ = self.close_reason.set(reason);
        self.waker.wake();
    }
}

struct GuardedStream {
    stream: Box<dyn Stream>,
    state: Arc<ConnectionState>,
    _slot: ConnectionSlot,
}

impl GuardedStream {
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

impl ConnectionWatcher {
    pub fn spawn_tasks(self, node: &Arc<Node>) {
        node.environment
            .spawn(Pool::Background, watch_connections(node.clone(), self.all_connections));
        node.environment.spawn(Pool::Fork, watch_branches(node.clone(), self.branch_connections));
    }
}

async fn watch_connections(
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
async fn watch_branches(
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
