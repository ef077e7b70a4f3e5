//! The users of the cluster map, and the quotas in force for them.

use std::sync::Arc;

use forklog_api::{CONFIG_ADMIN_NAME, Quotas, Role};
use forklog_core::catalog::User;

use crate::cluster::Cluster;
use crate::error::{RequestError, Result};
use crate::identity::Identity;

const AGENT_CLIENT_ID_PREFIX: &str = "agent-";

impl Identity {
    /// Whether the user has changed or ended since it was found. A branch ends with its owner.
    pub fn is_revoked(&self, cluster: &Cluster) -> bool {
        match self {
            Self::Unauthenticated => cluster.is_authentication_required(),
            Self::User(user) => cluster
                .find_user(&user.settings.name)
                .is_none_or(|current| current.version != user.version),
            Self::Branch(branch) => match branch.owner_id {
                Some(id) => cluster.find_user(&branch.owner).is_none_or(|owner| owner.id != id),
                None => Self::Unauthenticated.is_revoked(cluster),
            },
        }
    }
}

pub fn get_role_of_client_id(client_id: &str) -> Role {
    if client_id.starts_with(AGENT_CLIENT_ID_PREFIX) { Role::Agent } else { Role::Admin }
}

impl Cluster {
    /// Whether this node or a peer has `admin_password_hash`. A node that lacks it would otherwise
    /// pass its anonymous clients' requests to its peers as an administrator's.
    pub fn is_authentication_required(&self) -> bool {
        self.config.is_authentication_required()
            || self.peers.dialer.process.has_authenticating_peer()
    }

    /// A replay node without authentication would serve everyone as an administrator.
    pub fn check_replay_authentication(&self, requires_authentication: bool) -> Result<()> {
        if requires_authentication == self.config.is_authentication_required() {
            return Ok(());
        }
        Err(RequestError::refused(format!(
            "admin_password_hash must be set on all nodes or on none, but the replay node and \
             storage node {} differ",
            self.config.node_id
        )))
    }

    pub fn find_user(&self, name: &str) -> Option<Arc<User>> {
        match name {
            CONFIG_ADMIN_NAME => self.config_admin.clone(),
            _ => self.map.load().users.get(name).cloned(),
        }
    }

    /// The quotas in force for `owner`. An absent one is no limit.
    pub fn get_quotas(&self, owner: &str) -> Quotas {
        let (role, quotas) = match self.find_user(owner) {
            Some(user) => (user.settings.role, user.settings.quotas),
            // Its forks can still be shared with others.
            None if self.is_authentication_required() => (Role::Agent, Quotas::default()),
            None => (get_role_of_client_id(owner), Quotas::default()),
        };
        if role == Role::Admin { quotas } else { quotas.or(self.config.get_default_quotas()) }
    }
}
