//! Closes the Kafka connections that are idle or whose credential has ended.
//!
//! Closing makes the stream fail, so it reaches a connection in any state. An open connection costs
//! its thread no lock and no timer.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::Duration;

use forklog_cluster::Cluster;
use forklog_cluster::protocol::FindDroppedBranches;
use forklog_core::TopicId;
use forklog_env::Pool;
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout_at};

use super::connection_table::{ConnectionState, ConnectionWatcher};
use super::state::Security;

const REVOCATION_INTERVAL: Duration = Duration::from_millis(250);
const MAX_IDLE_CHECK_INTERVAL: Duration = Duration::from_secs(10);

pub(crate) async fn watch_connections(
    security: Arc<Security>,
    mut new_connections: mpsc::UnboundedReceiver<Weak<ConnectionState>>,
) {
    let idle_timeout = Duration::from_millis(security.cluster.config.connection_idle_timeout_ms);
    let check_revocation = |connection: &Weak<ConnectionState>| {
        if let Some(state) =
            connection.upgrade().filter(|state| state.identity.is_revoked(&security.cluster))
            && !state.has_own_password_reset.load(Ordering::Acquire)
        {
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
        let (version, now) = (security.cluster.map.load().version, Instant::now());
        if std::mem::replace(&mut checked_version, version) != version {
            connections.iter().for_each(|(connection, _)| check_revocation(connection));
        }
        if now - last_idle_check < MAX_IDLE_CHECK_INTERVAL.min(idle_timeout / 4) {
            continue;
        }
        last_idle_check = now;
        connections.retain_mut(|(connection, active_time)| {
            let Some(state) = connection.upgrade() else { return false };
            let min_timeout =
                Duration::from_millis(state.min_idle_timeout_ms.load(Ordering::Relaxed));
            if state.was_active.swap(false, Ordering::Relaxed) {
                *active_time = now;
            } else if now - *active_time >= idle_timeout.max(min_timeout) {
                state.close_connection("the connection was idle for connection_idle_timeout_ms");
            }
            true
        });
        security.accounts.remove_unused();
    }
}

/// A dropped branch's forks are gone at once, so its connections reach nothing until they close.
pub(crate) async fn watch_branches(
    cluster: Arc<Cluster>,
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
        let request = FindDroppedBranches { branch_ids: connections.keys().copied().collect() };
        let dropped_ids: Vec<TopicId> = cluster.query_catalog(request).await.unwrap_or_default();
        let dropped =
            dropped_ids.iter().filter_map(|branch_id| connections.remove(branch_id)).flatten();
        for state in dropped.filter_map(|connection| connection.upgrade()) {
            state.close_connection("the branch was dropped, or its credential revoked");
        }
    }
}

impl ConnectionWatcher {
    pub fn spawn_tasks(self, security: &Arc<Security>) {
        security
            .cluster
            .environment
            .spawn(Pool::Background, watch_connections(security.clone(), self.all_connections));
        security
            .cluster
            .environment
            .spawn(Pool::Fork, watch_branches(security.cluster.clone(), self.branch_connections));
    }
}
