//! Decides what a principal may do. [`Node::resolve`](crate::node::Node::resolve) applies it to every
//! name and ID.

use forklog_api::Role;
use forklog_kafka::protocol::ResponseError;

use super::Principal;
use crate::error::{RequestError, Result};
use crate::forks::Target;

/// What a request does with a topic or fork.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Access {
    /// Reads its metadata.
    Inspect,
    /// Reads its records or offsets, or forks it.
    Use,
    /// Appends to it.
    Write,
    /// Creates, alters, trims, renews, shares or drops it.
    Manage,
}

impl Access {
    /// Whether it counts as a use, which renews a fork's lease.
    pub fn is_use(self) -> bool {
        matches!(self, Self::Use | Self::Write)
    }
}

impl Principal {
    pub(crate) fn authorize(&self, access: Access, target: &Target) -> Result<()> {
        match target {
            Target::Topic(topic) => self.authorize_topic(access, &topic.name),
            Target::Fork { .. } => Ok(()),
        }
    }

    /// The production topic `name` need not exist.
    pub(crate) fn authorize_topic(&self, access: Access, name: &str) -> Result<()> {
        if self.is_agent() && matches!(access, Access::Write | Access::Manage) {
            let message = format!(
                "the agent {} cannot change the production topic {name}; fork it",
                self.name
            );
            return Err(RequestError::new(ResponseError::TopicAuthorizationFailed, message));
        }
        Ok(())
    }

    pub(crate) fn require_admin(&self) -> Result<()> {
        if self.role != Role::Admin {
            let message = format!("the request takes an administrator, which {} is not", self.name);
            return Err(RequestError::new(ResponseError::ClusterAuthorizationFailed, message));
        }
        Ok(())
    }
}
