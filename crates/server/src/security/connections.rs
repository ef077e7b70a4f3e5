//! Counts Kafka connections against the limits of the node and of their principals.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};

use forklog_core::TopicId;
use forklog_env::{Pool, Stream};
use forklog_kafka::protocol::ResponseError;
use tokio::sync::mpsc;

use super::Principal;
use super::connection_guard::{ConnectionState, GuardedStream, watch_branches, watch_connections};
use super::quotas::Account;
use crate::error::Result;
use crate::node::Node;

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
        let state = ConnectionState::new(principal);
        let table = &self.node.security.connections;
        let _ = table.all_connections.send(Arc::downgrade(&state));
        if let Some(branch) = principal.get_branch() {
            let _ = table.branch_connections.send((branch.id, Arc::downgrade(&state)));
        }
        Box::new(GuardedStream::new(stream, state, self))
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

impl ConnectionWatcher {
    pub fn spawn_tasks(self, node: &Arc<Node>) {
        node.environment
            .spawn(Pool::Background, watch_connections(node.clone(), self.all_connections));
        node.environment.spawn(Pool::Fork, watch_branches(node.clone(), self.branch_connections));
    }
}
