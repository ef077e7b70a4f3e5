//! The sender of a request.

use std::fmt;
use std::hash::BuildHasher;
use std::sync::Arc;

use forklog_api::{BRANCH_SEPARATOR, BRANCH_USER_PREFIX, Role};
use forklog_core::catalog::{Branch, ForkScope, User};

use super::quotas::Account;
use crate::error::RequestError;
use crate::forks::Target;
use crate::late_requests::RequestAttempt;
use crate::node::{Node, TrafficClass};

const AGENT_CLIENT_ID_PREFIX: &str = "agent-";

#[derive(Clone)]
pub(super) enum Identity {
    /// The name is a `client.id`, which proves nothing. So it has every grant and reaches every fork.
    Unauthenticated,
    User(Arc<User>),
    Branch(Arc<Branch>),
}

/// The sender of a request. Cloning is cheap.
#[derive(Clone)]
pub struct Principal {
    pub name: Arc<str>,
    pub role: Role,
    /// Fork capacity is shared fairly among these. A branch has its owner's.
    pub(crate) key: u64,
    pub(super) identity: Identity,
    pub attempt: RequestAttempt,
    /// Absent for an administrator that did not authenticate.
    pub(super) account: Option<Arc<Account>>,
}

pub(super) fn get_role_of_client_id(client_id: &str) -> Role {
    if client_id.starts_with(AGENT_CLIENT_ID_PREFIX) { Role::Agent } else { Role::Admin }
}

impl Node {
    /// Returns the principal of a client of a cluster that does not require authentication.
    pub(crate) fn identify_client(&self, client_id: &str) -> Principal {
        let principal = Principal::from_client_id(client_id);
        if principal.is_agent() { self.attach_account(principal) } else { principal }
    }

    pub(super) fn create_principal(&self, identity: Identity) -> Principal {
        let (name, role) = match &identity {
            Identity::User(user) => (user.settings.name.clone(), user.settings.role),
            Identity::Branch(branch) => {
                (format!("{BRANCH_USER_PREFIX}{}", branch.name), Role::Agent)
            }
            Identity::Unauthenticated => {
                unreachable!("a client without a credential has a client ID")
            }
        };
        self.attach_account(Principal::new(&name, role, identity))
    }

    fn attach_account(&self, principal: Principal) -> Principal {
        Principal {
            account: Some(self.security.accounts.open_account(principal.get_owner_name())),
            ..principal
        }
    }
}

impl Principal {
    pub(super) fn new(name: &str, role: Role, identity: Identity) -> Self {
        let mut principal = Self {
            name: name.into(),
            role,
            key: 0,
            identity,
            attempt: RequestAttempt::default(),
            account: None,
        };
        principal.key =
            forklog_env::HashSet::<()>::default().hasher().hash_one(principal.get_owner_name());
        principal
    }

    fn from_client_id(client_id: &str) -> Self {
        Self::new(client_id, get_role_of_client_id(client_id), Identity::Unauthenticated)
    }

    /// An administrator for code that runs in the node's own process.
    pub fn create_local_admin() -> Self {
        Self::from_client_id("")
    }

    /// A branch's credential is an agent too.
    pub fn is_agent(&self) -> bool {
        self.role == Role::Agent
    }

    pub fn is_authenticated(&self) -> bool {
        !matches!(self.identity, Identity::Unauthenticated)
    }

    pub(crate) fn get_branch(&self) -> Option<&Arc<Branch>> {
        match &self.identity {
            Identity::Branch(branch) => Some(branch),
            _ => None,
        }
    }

    /// Who owns what this principal creates, and whose quotas it uses.
    pub(crate) fn get_owner_name(&self) -> &str {
        self.get_branch().map_or(&self.name, |branch| &branch.owner)
    }

    /// The ID of the user of [`Self::get_owner_name`], if that has authenticated.
    pub(crate) fn get_owner_id(&self) -> Option<u64> {
        match &self.identity {
            Identity::Unauthenticated => None,
            Identity::User(user) => Some(user.id),
            Identity::Branch(branch) => branch.owner_id,
        }
    }

    pub(crate) fn get_fork_scope(&self) -> ForkScope {
        match &self.identity {
            Identity::Branch(branch) => ForkScope::Branch(branch.id),
            Identity::User(user) if self.role != Role::Admin => {
                ForkScope::User(user.get_reference())
            }
            _ => ForkScope::All,
        }
    }

    /// The namespace of its consumer groups, which is empty for production.
    pub(crate) fn get_group_namespace(&self) -> String {
        match &self.identity {
            Identity::Branch(branch) => Self::format_branch_namespace(branch.id),
            _ if !self.is_agent() => String::new(),
            // By ID, so that a later user of the same name does not inherit the groups.
            Identity::User(user) => format!("user/{}", user.id),
            Identity::Unauthenticated => self.name.to_string(),
        }
    }

    pub(crate) fn format_branch_namespace(branch_id: u64) -> String {
        format!("{BRANCH_USER_PREFIX}{branch_id}")
    }

    /// The name in the catalog of what this principal calls `name`.
    pub(crate) fn get_stored_name(&self, name: String) -> String {
        match self.get_branch() {
            Some(branch) => format!("{}{BRANCH_SEPARATOR}{name}", branch.name),
            None => name,
        }
    }

    /// The inverse of [`Self::get_stored_name`]. A name from outside the branch is unchanged.
    pub(crate) fn strip_branch_name<'a>(&self, stored_name: &'a str) -> &'a str {
        let strip = |branch: &Arc<Branch>| {
            stored_name.strip_prefix(&branch.name)?.strip_prefix(BRANCH_SEPARATOR)
        };
        self.get_branch().and_then(strip).unwrap_or(stored_name)
    }

    /// For an `error` whose message has one name, which [`Self::get_stored_name`] returned.
    pub(crate) fn strip_branch_name_from(&self, error: RequestError) -> RequestError {
        let prefix = self.get_stored_name(String::new());
        RequestError { message: error.message.replacen(&prefix, "", 1), ..error }
    }

    /// The name under which this principal addresses `target`. Use it in every response.
    pub(crate) fn get_visible_name<'a>(&self, target: &'a Target) -> &'a str {
        self.strip_branch_name(target.get_name())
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

impl fmt::Debug for Principal {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} {:?}", self.role, self.name)
    }
}
