//! Who is asking, what it may do, and how much of it.

mod audit;
mod authentication;
mod authorization;
mod connection_guard;
mod connections;
mod followed_sources;
mod metrics;
mod principal;
mod quotas;
mod tail_meter;
mod tls;

use std::sync::Arc;

use anyhow::anyhow;
use forklog_api::{CONFIG_ADMIN_NAME, Grants, NodeConfig, Quotas, Role, UserSettings};
use forklog_core::catalog::User;
use forklog_env::Pool;
use forklog_security::{NodeTls, PasswordHash};

pub(crate) use self::audit::AuditedAction;
pub(crate) use self::authentication::Login;
pub(crate) use self::authorization::Access;
pub(crate) use self::connections::ConnectionSlot;
pub(crate) use self::metrics::SecurityMetrics;
pub use self::principal::Principal;
pub(crate) use self::quotas::QuotaViolations;
pub(crate) use self::tail_meter::TailAppend;
pub use self::tls::load_tls;
use crate::node::Node;

pub(crate) struct Security {
    pub tls: Option<NodeTls>,
    /// What a client needs to verify the nodes.
    pub authorities_pem: Option<String>,
    /// The user of `admin_password_hash`, who is not in the catalog.
    config_admin: Option<Arc<User>>,
    passwords: authentication::PasswordVerifier,
    connections: connections::ConnectionTable,
    accounts: quotas::Accounts,
    tail_meter: tail_meter::TailMeter,
    pub owners_over_quota: Arc<quotas::OwnersOverQuota>,
}

/// The receiving ends of the queues of a [`Security`].
pub(crate) struct SecurityTasks {
    connections: connections::ConnectionWatcher,
    tail_reporter: tail_meter::TailReporter,
}

impl Security {
    pub fn open(config: &NodeConfig) -> anyhow::Result<(Self, SecurityTasks)> {
        let config_admin = config.admin_password_hash.clone().map(|password_hash| {
            password_hash
                .0
                .parse::<PasswordHash>()
                .map_err(|error| anyhow!("admin_password_hash: {error}"))?;
            let settings = UserSettings {
                name: CONFIG_ADMIN_NAME.into(),
                role: Role::Admin,
                grants: Grants::default(),
                quotas: Quotas::default(),
            };
            anyhow::Ok(Arc::new(User { id: 0, version: 0, settings, password_hash }))
        });
        let (connections, connection_watcher) = connections::ConnectionTable::new();
        let (tail_meter, tail_reporter) = tail_meter::TailMeter::new();
        let security = Self {
            tls: load_tls(config)?,
            authorities_pem: tls::read_authorities(config)?,
            config_admin: config_admin.transpose()?,
            passwords: authentication::PasswordVerifier::new(),
            connections,
            accounts: quotas::Accounts::default(),
            tail_meter,
            owners_over_quota: Arc::default(),
        };
        Ok((security, SecurityTasks { connections: connection_watcher, tail_reporter }))
    }
}

impl SecurityTasks {
    pub fn spawn_tasks(self, node: &Arc<Node>) {
        self.connections.spawn_tasks(node);
        node.environment.spawn(Pool::Fork, self.tail_reporter.report_usage(node.clone()));
    }
}
