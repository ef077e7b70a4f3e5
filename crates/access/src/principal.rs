//! The sender of a request.

use std::fmt;
use std::hash::BuildHasher;
use std::sync::Arc;

use forklog_api::{BRANCH_SEPARATOR, BRANCH_USER_PREFIX, CONFIG_ADMIN_NAME, Role};
use forklog_cluster::protocol::{ForkUse, PartitionAddress, TopicKey, UsedForks};
use forklog_cluster::{
    Cluster, Identity, RequestError, Result, TrafficClass, get_role_of_client_id,
};
use forklog_core::ShardId;
use forklog_core::TopicId;
use forklog_core::catalog::{Branch, ForkScope, RequestOrigin};
use forklog_core::shard::LogSource;
use forklog_kafka::protocol::ResponseError;
use forklog_logs::Target;

use crate::accounts::Account;

/// What is known about a principal's current request.
#[derive(Clone, Copy, Default)]
pub struct RequestAttempt {
    /// Absent if the request cannot be late, or names its target by ID.
    pub origin: Option<RequestOrigin>,
    /// This node's time since boot, before which an HTTP request was not sent.
    pub min_send_time: Option<std::time::Duration>,
    /// The catalog index of the connection's handshake, if the request alters or deletes a log. It can
    /// have been pipelined, so no later response shows that it means the name's current log.
    pub handshake_index: Option<u64>,
    /// Whether the request stores the positions of a group's member. A position in an earlier log is
    /// harmless in one that does not repeat its offsets.
    pub is_member_commit: bool,
    /// The ID that the request's target must have, which for a creation is the parent.
    pub expected_id: Option<TopicId>,
    /// Whether an existing fork answers a creation only if the same request ID has created it.
    pub is_creation_exclusive: bool,
    /// The same for all attempts of a request with an ID.
    pub(crate) digest: Option<u64>,
    /// Whether a repetition can be answered from the result of the request's one command.
    pub(crate) is_deduplicated: bool,
}

impl RequestAttempt {
    /// The same for all attempts of a request with an ID.
    pub fn get_digest(&self) -> Option<u64> {
        self.digest
    }

    /// The attempt's commands then apply also after its request was closed.
    pub fn clear_digest(&mut self) {
        self.digest = None;
    }

    /// What tells this request's creation from an equal one.
    pub fn get_creation_digest(&self) -> Option<u64> {
        self.digest.filter(|_| self.is_creation_exclusive)
    }

    /// `id` is that of the topic, fork or branch that `name` denotes now.
    pub fn check_id(&self, name: &str, id: TopicId) -> Result<()> {
        let Some(expected_id) = self.expected_id.filter(|&expected_id| expected_id != id) else {
            return Ok(());
        };
        let message = format!(
            "{name} with the ID {expected_id} does not exist; the name now has the ID {id}"
        );
        Err(RequestError::new(ResponseError::UnknownTopicOrPartition, message))
    }
}

/// The sender of a request. Cloning is cheap.
#[derive(Clone)]
pub struct Principal {
    pub name: Arc<str>,
    pub role: Role,
    /// Fork capacity is shared fairly among these. A branch has its owner's.
    pub key: u64,
    pub identity: Identity,
    pub attempt: RequestAttempt,
    /// Absent for an administrator that did not authenticate.
    pub(crate) account: Option<Arc<Account>>,
}

impl Principal {
    pub(crate) fn new(name: &str, role: Role, identity: Identity) -> Self {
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

    pub(crate) fn from_client_id(client_id: &str) -> Self {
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

    /// Fails with a retriable error if the user has changed since it authenticated.
    pub fn check_unchanged(&self, cluster: &Cluster) -> Result<()> {
        if self.is_authenticated() && self.identity.is_revoked(cluster) {
            return Err(RequestError::not_leader(format!("{} has changed; retry", self.name)));
        }
        Ok(())
    }

    /// Like [`Self::check_unchanged`]. An agent or a stored administrator also needs the controller's
    /// lease, which bounds how long a node that is cut off can miss its revocation. Services must work
    /// without the controller.
    pub async fn confirm_unchanged(&self, cluster: &Cluster) -> Result<()> {
        match self.role {
            _ if !self.is_authenticated() => {}
            Role::Agent => cluster.wait_for_agent_lease(TrafficClass::Fork).await?,
            Role::Admin if &*self.name != CONFIG_ADMIN_NAME => {
                cluster.wait_for_agent_lease(TrafficClass::Production).await.map_err(|_| {
                    RequestError::not_leader(format!(
                        "the controller has not confirmed that {} is still an administrator; retry, \
                         or log in as {CONFIG_ADMIN_NAME}",
                        self.name
                    ))
                })?
            }
            Role::Admin | Role::Service => {}
        }
        self.check_unchanged(cluster)
    }

    /// Whether it can see the fork `fork_id` of `owner` only through a share.
    pub fn is_sharee_of(&self, fork_id: TopicId, owner: &str) -> bool {
        matches!(self.get_fork_scope(), ForkScope::User(user) if !user.is_owner(owner, fork_id))
    }

    /// Whether some forks are hidden from it.
    pub(crate) fn has_fork_scope(&self) -> bool {
        self.is_authenticated() && self.role != Role::Admin
    }

    pub fn get_branch(&self) -> Option<&Arc<Branch>> {
        match &self.identity {
            Identity::Branch(branch) => Some(branch),
            _ => None,
        }
    }

    /// Who owns what this principal creates, and whose quotas it uses.
    pub fn get_owner_name(&self) -> &str {
        self.get_branch().map_or(&self.name, |branch| &branch.owner)
    }

    /// The ID of the user of [`Self::get_owner_name`], if that has authenticated.
    pub fn get_owner_id(&self) -> Option<u64> {
        match &self.identity {
            Identity::Unauthenticated => None,
            Identity::User(user) => Some(user.id),
            Identity::Branch(branch) => branch.owner_id,
        }
    }

    pub fn get_fork_scope(&self) -> ForkScope {
        match &self.identity {
            Identity::Branch(branch) => ForkScope::Branch(branch.id),
            Identity::User(user) if self.role != Role::Admin => {
                ForkScope::User(user.get_reference())
            }
            _ => ForkScope::All,
        }
    }

    /// The namespace of its consumer groups, which is empty for production.
    pub fn get_group_namespace(&self) -> String {
        match &self.identity {
            Identity::Branch(branch) => Self::format_branch_namespace(branch.id),
            _ if !self.is_agent() => String::new(),
            // By ID, so that a later user of the same name does not inherit the groups.
            Identity::User(user) => format!("user/{}", user.id),
            Identity::Unauthenticated => self.name.to_string(),
        }
    }

    pub fn format_branch_namespace(branch_id: u64) -> String {
        format!("{BRANCH_USER_PREFIX}{branch_id}")
    }

    /// The name in the catalog of what this principal calls `name`.
    pub fn get_stored_name(&self, name: String) -> String {
        match self.get_branch() {
            Some(branch) => format!("{}{BRANCH_SEPARATOR}{name}", branch.name),
            None => name,
        }
    }

    /// The inverse of [`Self::get_stored_name`]. A name from outside the branch is unchanged.
    pub fn strip_branch_name<'a>(&self, stored_name: &'a str) -> &'a str {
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
    pub fn get_visible_name<'a>(&self, target: &'a Target) -> &'a str {
        self.strip_branch_name(target.get_name())
    }

    /// Without a `name`, as for a request that is not decoded yet, it uses all its forks.
    pub fn create_fork_use(&self, name: Option<&str>) -> ForkUse {
        let forks = match name {
            Some(name) => UsedForks::One(TopicKey::Name(self.get_stored_name(name.into()))),
            None => UsedForks::OwnedBy(self.name.to_string()),
        };
        ForkUse { forks, scope: self.get_fork_scope() }
    }

    /// `source` is a partition of `target`, which the principal is authorized to use.
    pub fn create_address(
        &self,
        target: &Target,
        shard_id: ShardId,
        source: Arc<LogSource>,
    ) -> PartitionAddress {
        PartitionAddress {
            class: self.get_class(target),
            principal_key: self.key,
            shard_id,
            source,
            catalog_index: target.get_catalog_index(),
        }
    }

    /// The class of its work on `target`.
    pub fn get_class(&self, target: &Target) -> TrafficClass {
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
