//! The sender of a request.

use std::hash::BuildHasher;
use std::sync::Arc;

use forklog_api::Role;

use crate::forks::Target;
use crate::node::TrafficClass;

const AGENT_CLIENT_ID_PREFIX: &str = "agent-";

/// The sender of a request. Cloning is cheap.
#[derive(Clone, Debug)]
pub struct Principal {
    pub name: Arc<str>,
    pub role: Role,
    /// Fork capacity is shared fairly among these.
    pub(crate) key: u64,
}

impl Principal {
    /// A client of a cluster that does not require authentication.
    pub(crate) fn from_client_id(client_id: &str) -> Self {
        let key = forklog_env::HashSet::<()>::default().hasher().hash_one(client_id);
        let is_agent = client_id.starts_with(AGENT_CLIENT_ID_PREFIX);
        Self { name: client_id.into(), role: if is_agent { Role::Agent } else { Role::Admin }, key }
    }

    /// An administrator for code that runs in the node's own process.
    pub fn create_local_admin() -> Self {
        Self::from_client_id("")
    }

    pub fn is_agent(&self) -> bool {
        self.role == Role::Agent
    }

    /// The name under which this principal addresses `target`. Use it in every response.
    pub(crate) fn get_visible_name<'a>(&self, target: &'a Target) -> &'a str {
        target.get_name()
    }

    /// The class of its work on `target`.
    pub(crate) fn get_class(&self, target: &Target) -> TrafficClass {
        if self.is_agent() || target.is_fork() {
            TrafficClass::Fork
        } else {
            TrafficClass::Production
        }
    }
}
