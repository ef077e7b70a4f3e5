//! Decides what a principal may do. `NameResolver::resolve` applies it to every name and ID.

use forklog_api::{Role, matches_any_pattern};
use forklog_cluster::protocol::TopicKey;
use forklog_cluster::{Identity, RequestError, Result};
use forklog_core::fork::ForkDescriptor;
use forklog_kafka::protocol::ResponseError;
use forklog_logs::Target;

use crate::principal::Principal;

/// What a request does with a topic or fork.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Permission {
    /// Reads its metadata.
    Inspect,
    /// Reads its start and end offsets. For a fork, that is like `Use`.
    ReadOffsets,
    /// Reads its records, or forks it.
    Use,
    /// Appends to it.
    Write,
    /// Creates, alters, trims, renews, shares or drops it.
    Manage,
}

impl Permission {
    /// Whether it counts as a use, which renews a fork's lease.
    pub fn is_use(self) -> bool {
        matches!(self, Self::ReadOffsets | Self::Use | Self::Write)
    }
}

impl Principal {
    /// A fork outside the principal's scope gets the error of one that does not exist.
    pub fn authorize(&self, permission: Permission, target: &Target) -> Result<()> {
        match target {
            Target::Topic(topic) => self.authorize_topic(permission, &topic.name),
            Target::Fork { descriptor, .. } if self.get_fork_scope().contains_fork(descriptor) => {
                self.check_acceptance(permission, descriptor)
            }
            Target::Fork { .. } => {
                Err(TopicKey::Name(self.get_visible_name(target).into()).create_missing_error())
            }
        }
    }

    /// Whether the principal can mean `fork` by its name.
    pub(crate) fn has_accepted(&self, fork: &ForkDescriptor) -> bool {
        let Identity::User(user) = &self.identity else { return true };
        user.get_reference().has_accepted(fork)
    }

    /// Any user can give a fork the name under which a client expects a topic or an earlier fork.
    /// That must neither divert the client's appends, nor supply a service's input.
    fn check_acceptance(&self, permission: Permission, fork: &ForkDescriptor) -> Result<()> {
        let needs_acceptance = match permission {
            Permission::Write => true,
            Permission::ReadOffsets | Permission::Use => {
                self.role == Role::Service && self.authorize_topic(permission, &fork.name).is_ok()
            }
            Permission::Inspect | Permission::Manage => false,
        };
        if needs_acceptance { self.require_acceptance(fork) } else { Ok(()) }
    }

    /// For a consumer, which reads whatever has its topic's name. An administrator can mean a topic
    /// by any name, except that of a branch's fork.
    pub fn authorize_consumer(&self, target: &Target) -> Result<()> {
        match target {
            Target::Fork { descriptor, .. }
                if self.role == Role::Admin && descriptor.branch_id.is_none() =>
            {
                self.require_acceptance(descriptor)
            }
            _ => Ok(()),
        }
    }

    fn require_acceptance(&self, fork: &ForkDescriptor) -> Result<()> {
        if self.has_accepted(fork) {
            return Ok(());
        }
        let ForkDescriptor { name, owner, .. } = fork;
        let message = format!(
            "{name} is a fork of the user {owner}; if {} means that fork, it must first run \
             `forklog fork accept {name} --owner {owner}`",
            self.name
        );
        Err(RequestError::new(ResponseError::TopicAuthorizationFailed, message))
    }

    /// The production topic `name` need not exist.
    pub fn authorize_topic(&self, permission: Permission, name: &str) -> Result<()> {
        let refuse =
            |message| Err(RequestError::new(ResponseError::TopicAuthorizationFailed, message));
        if self.is_agent() && matches!(permission, Permission::Write | Permission::Manage) {
            return refuse(format!(
                "the agent {} cannot change the production topic {name}; fork it",
                self.name
            ));
        }
        let grants = match &self.identity {
            Identity::Branch(_) => return Err(TopicKey::Name(name.into()).create_missing_error()),
            Identity::User(user) if self.role != Role::Admin => &user.settings.grants,
            _ => return Ok(()),
        };
        let (grant, pattern_lists): (_, &[_]) = match permission {
            Permission::Inspect | Permission::ReadOffsets => {
                ("any", &[&grants.read, &grants.write, &grants.manage])
            }
            Permission::Use => ("the read", &[&grants.read]),
            Permission::Write => ("the write", &[&grants.write]),
            Permission::Manage => ("the manage", &[&grants.manage]),
        };
        if !pattern_lists.iter().any(|patterns| matches_any_pattern(patterns, name)) {
            return refuse(format!(
                "{} does not have {grant} grant for the topic {name}",
                self.name
            ));
        }
        Ok(())
    }

    /// `group_id` is in the principal's own namespace, which is production's only for a service or
    /// an administrator.
    pub fn can_use_group(&self, group_id: &str) -> bool {
        match &self.identity {
            Identity::User(user) if self.role == Role::Service => {
                matches_any_pattern(&user.settings.grants.groups, group_id)
            }
            _ => true,
        }
    }

    pub fn authorize_group(&self, group_id: &str) -> Result<()> {
        if !self.can_use_group(group_id) {
            let message =
                format!("{} does not have a grant for the group {group_id:.249}", self.name);
            return Err(RequestError::new(ResponseError::GroupAuthorizationFailed, message));
        }
        Ok(())
    }

    /// Like a group, `transactional_id` is in the principal's own namespace.
    pub fn authorize_transactional_id(&self, transactional_id: &str) -> Result<()> {
        if let Identity::User(user) = &self.identity
            && self.role == Role::Service
            && !matches_any_pattern(&user.settings.grants.transactional_ids, transactional_id)
        {
            let message = format!(
                "{} does not have a grant for the transactional.id {transactional_id:.249}",
                self.name
            );
            return Err(RequestError::new(
                ResponseError::TransactionalIdAuthorizationFailed,
                message,
            ));
        }
        Ok(())
    }

    pub fn require_admin(&self) -> Result<()> {
        if self.role != Role::Admin {
            let message = format!("the request takes an administrator, which {} is not", self.name);
            return Err(RequestError::new(ResponseError::ClusterAuthorizationFailed, message));
        }
        Ok(())
    }
}
