//! Counts connections against the limits of the node and of their principals, and makes the
//! stream of a closed one fail.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::task::{Context, Poll};

use forklog_cluster::Result;
use forklog_env::{Stream, WindowMonitor, forward_writes};
use forklog_kafka::protocol::ResponseError;
use tokio::io::{AsyncRead, ReadBuf};

use super::AnonymousConnection;
use super::connection_table::ConnectionState;
use super::state::Security;
use crate::accounts::Account;
use crate::principal::Principal;

fn try_increment(count: &AtomicU64, limit: u64) -> bool {
    count
        .fetch_update(Ordering::Relaxed, Ordering::Relaxed, |count| {
            (count < limit).then(|| count + 1)
        })
        .is_ok()
}

/// The connections of each are counted separately.
#[derive(Clone, Copy)]
pub enum Listener {
    Kafka,
    Http,
}

impl Listener {
    pub fn get_connection_limit(self, max_connections: u64) -> u64 {
        match self {
            Self::Kafka => max_connections,
            Self::Http => max_connections / 4,
        }
    }

    pub(crate) fn get_agent_connection_limit(self, max_connections: u64) -> u64 {
        self.get_connection_limit(max_connections) / 4 * 3
    }
}

/// A connection's part of its owner's quota and of the agents' share, until it is dropped.
pub struct PrincipalSlot {
    security: Arc<Security>,
    listener: Listener,
    is_agent: bool,
    account: Option<Arc<Account>>,
}

impl PrincipalSlot {
    pub fn reserve(
        security: &Arc<Security>,
        principal: &Principal,
        listener: Listener,
    ) -> Result<Self> {
        let owner = principal.get_owner_name();
        let refuse = |message: String| {
            security.metrics.record_refused_connection(&message);
            let error = match listener {
                Listener::Kafka => ResponseError::SaslAuthenticationFailed,
                Listener::Http => ResponseError::ThrottlingQuotaExceeded,
            };
            Err(security.admission.record_quota_error(error, message))
        };
        let node_limit = listener.get_connection_limit(security.cluster.config.max_connections);
        let mut slot =
            Self { security: security.clone(), listener, is_agent: false, account: None };
        if principal.is_agent() {
            let limit =
                listener.get_agent_connection_limit(security.cluster.config.max_connections);
            if !try_increment(
                &security.connections.agent_connection_counts[listener as usize],
                limit,
            ) {
                return refuse(format!(
                    "agents have {limit} connections to this node, their share of max_connections"
                ));
            }
            slot.is_agent = true;
        }
        if let Some(account) = &principal.account {
            let quota = security.cluster.get_quotas(owner).connections.unwrap_or(u64::MAX);
            let limit = if slot.is_agent { quota.min(node_limit * 5 / 8) } else { quota };
            if !try_increment(&account.connection_counts[listener as usize], limit) {
                return refuse(if limit == quota {
                    format!("{owner:.100} would exceed its quota connections={limit} on this node")
                } else {
                    format!(
                        "{owner:.100} has {limit} connections to this node, one agent's share of \
                         max_connections"
                    )
                });
            }
            slot.account = Some(account.clone());
        }
        Ok(slot)
    }

    /// Whether the slot is counted for the owner of `principal`.
    pub fn covers(&self, principal: &Principal) -> bool {
        self.account.as_ref().map(Arc::as_ptr) == principal.account.as_ref().map(Arc::as_ptr)
    }
}

impl Drop for PrincipalSlot {
    fn drop(&mut self) {
        let (table, index) = (&self.security.connections, self.listener as usize);
        table.agent_connection_counts[index].fetch_sub(self.is_agent.into(), Ordering::Relaxed);
        if let Some(account) = &self.account {
            account.connection_counts[index].fetch_sub(1, Ordering::Relaxed);
        }
    }
}

/// A Kafka connection's share of the limits, until it is dropped.
pub struct ConnectionSlot {
    security: Arc<Security>,
    principal_slot: Option<PrincipalSlot>,
}

impl ConnectionSlot {
    /// Returns `None` if the node has `max_connections`, and can evict none. The second result is set
    /// if the client must authenticate. Until then, it must close the connection once it is evicted.
    pub fn reserve(security: &Arc<Security>) -> Option<(Self, Option<AnonymousConnection>)> {
        let (table, limit) = (&security.connections, security.cluster.config.max_connections);
        if !try_increment(&table.connection_count, limit) {
            security
                .metrics
                .record_refused_connection(&format!("the node has max_connections={limit}"));
            if !table.anonymous.evict_oldest() {
                return None;
            }
            // The evicted connection counts until its task runs.
            table.connection_count.fetch_add(1, Ordering::Relaxed);
        }
        let anonymous = (security.cluster.is_authentication_required())
            .then(|| table.anonymous.register_connection());
        Some((Self { security: security.clone(), principal_slot: None }, anonymous))
    }

    /// Counts the connection against the limits of `principal`. Call it once.
    pub fn assign_principal(&mut self, principal: &Principal) -> Result<()> {
        self.principal_slot =
            Some(PrincipalSlot::reserve(&self.security, principal, Listener::Kafka)?);
        Ok(())
    }

    /// Returns `stream`, which fails once it is idle or the credential of `principal` has ended.
    /// Once `has_own_password_reset` is set, the stream outlives the credential, so that it delivers
    /// the new one. The caller must refuse the next request. `min_idle_timeout_ms` can extend
    /// `connection_idle_timeout_ms`.
    pub fn guard_stream(
        self,
        principal: &Principal,
        has_own_password_reset: Arc<AtomicBool>,
        min_idle_timeout_ms: Arc<AtomicU64>,
        stream: Box<dyn Stream>,
    ) -> Box<dyn Stream> {
        let state = ConnectionState::new(principal, has_own_password_reset, min_idle_timeout_ms);
        let table = &self.security.connections;
        let _ = table.all_connections.send(Arc::downgrade(&state));
        if let Some(branch) = principal.get_branch() {
            let _ = table.branch_connections.send((branch.id, Arc::downgrade(&state)));
        }
        Box::new(GuardedStream::new(stream, state, self))
    }
}

impl Drop for ConnectionSlot {
    fn drop(&mut self) {
        self.security.connections.connection_count.fetch_sub(1, Ordering::Relaxed);
    }
}

pub(crate) struct GuardedStream {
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

impl Stream for GuardedStream {
    fn get_window_monitor(&self) -> WindowMonitor {
        self.stream.get_window_monitor()
    }

    fn move_to_current_pool(mut self: Box<Self>) -> io::Result<Box<dyn Stream>> {
        self.stream = self.stream.move_to_current_pool()?;
        Ok(self)
    }
}

forward_writes!(GuardedStream, |stream, context| stream.get_open_stream(context)?);
