//! The counts and the state of the open Kafka connections.

use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock, Weak};

use forklog_cluster::Identity;
use forklog_core::TopicId;
use futures::task::AtomicWaker;
use tokio::sync::mpsc;

use super::AnonymousConnections;
use crate::principal::Principal;

pub(crate) struct ConnectionState {
    pub(crate) identity: Identity,
    pub(crate) close_reason: OnceLock<&'static str>,
    /// One task both reads and writes the stream.
    pub(crate) waker: AtomicWaker,
    /// The stream was read or written since the last check.
    pub(crate) was_active: AtomicBool,
    /// See [`ConnectionSlot::guard_stream`](crate::ConnectionSlot::guard_stream).
    pub(crate) has_own_password_reset: Arc<AtomicBool>,
    /// See [`ConnectionSlot::guard_stream`](crate::ConnectionSlot::guard_stream).
    pub(crate) min_idle_timeout_ms: Arc<AtomicU64>,
}

impl ConnectionState {
    pub fn new(
        principal: &Principal,
        has_own_password_reset: Arc<AtomicBool>,
        min_idle_timeout_ms: Arc<AtomicU64>,
    ) -> Arc<Self> {
        Arc::new(ConnectionState {
            identity: principal.identity.clone(),
            close_reason: OnceLock::new(),
            waker: AtomicWaker::new(),
            was_active: AtomicBool::new(true),
            has_own_password_reset,
            min_idle_timeout_ms,
        })
    }

    pub(crate) fn close_connection(&self, reason: &'static str) {
        let _ = self.close_reason.set(reason);
        self.waker.wake();
    }
}

pub(crate) struct ConnectionTable {
    /// Includes connections that have not authenticated yet.
    pub(crate) connection_count: AtomicU64,
    pub(crate) anonymous: AnonymousConnections,
    /// Indexed by [`Listener`](crate::Listener).
    pub(crate) agent_connection_counts: [AtomicU64; 2],
    pub(crate) all_connections: mpsc::UnboundedSender<Weak<ConnectionState>>,
    pub(crate) branch_connections: mpsc::UnboundedSender<(TopicId, Weak<ConnectionState>)>,
}

pub(crate) struct ConnectionWatcher {
    pub(crate) all_connections: mpsc::UnboundedReceiver<Weak<ConnectionState>>,
    pub(crate) branch_connections: mpsc::UnboundedReceiver<(TopicId, Weak<ConnectionState>)>,
}

impl ConnectionTable {
    pub fn new() -> (Self, ConnectionWatcher) {
        let (all, branches) = (mpsc::unbounded_channel(), mpsc::unbounded_channel());
        let table = Self {
            connection_count: 0.into(),
            anonymous: AnonymousConnections::default(),
            agent_connection_counts: Default::default(),
            all_connections: all.0,
            branch_connections: branches.0,
        };
        (table, ConnectionWatcher { all_connections: all.1, branch_connections: branches.1 })
    }
}
