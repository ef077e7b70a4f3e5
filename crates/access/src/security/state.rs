//! The state of a node's logins, connections and quotas.

use std::sync::Arc;

use anyhow::anyhow;
use forklog_admission::Admission;
use forklog_api::NodeConfig;
use forklog_cluster::Cluster;
use forklog_env::HashSet;
use forklog_security::{NodeTls, PasswordHash};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::connection_table::{ConnectionTable, ConnectionWatcher};
use super::metrics::SecurityMetrics;
use crate::accounts::Accounts;
use crate::late_requests::RevokedPromotions;

/// Each traffic class has its own state, so agents cannot delay the login of a service.
pub(crate) struct PasswordVerifier {
    /// One hash at a time for each class, so wrong passwords take at most two cores.
    pub(crate) hashing: [Semaphore; 2],
    /// The fingerprints of passwords that were right.
    pub(crate) verified: [Mutex<HashSet<[u8; 32]>>; 2],
}

impl PasswordVerifier {
    pub fn new() -> Self {
        Self { hashing: [1, 1].map(Semaphore::new), verified: Default::default() }
    }
}

/// A node's validated security settings.
pub struct SecuritySettings {
    pub tls: Option<NodeTls>,
}

impl SecuritySettings {
    /// Validates `admin_password_hash`.
    pub fn new(config: &NodeConfig, tls: Option<NodeTls>) -> anyhow::Result<Self> {
        if let Some(hash) = &config.admin_password_hash {
            hash.0
                .parse::<PasswordHash>()
                .map_err(|error| anyhow!("admin_password_hash: {error}"))?;
        }
        Ok(Self { tls })
    }
}

/// Authenticates clients, and enforces their limits on connections and replay.
pub struct Security {
    pub tls: Option<NodeTls>,
    pub metrics: SecurityMetrics,
    pub(crate) cluster: Arc<Cluster>,
    pub(crate) admission: Arc<Admission>,
    pub(crate) passwords: PasswordVerifier,
    pub(crate) connections: ConnectionTable,
    pub(crate) accounts: Accounts,
    pub(crate) revoked_promotions: RevokedPromotions,
}

impl Security {
    pub(crate) fn new(
        cluster: Arc<Cluster>,
        admission: Arc<Admission>,
        SecuritySettings { tls }: SecuritySettings,
    ) -> (Arc<Self>, ConnectionWatcher) {
        let (connections, watcher) = ConnectionTable::new();
        let security = Self {
            tls,
            metrics: SecurityMetrics::default(),
            cluster,
            admission,
            passwords: PasswordVerifier::new(),
            connections,
            accounts: Accounts::default(),
            revoked_promotions: RevokedPromotions::default(),
        };
        (Arc::new(security), watcher)
    }
}
