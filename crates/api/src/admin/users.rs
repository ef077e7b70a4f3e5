//! Users, their roles, their grants and their quotas.

use std::fmt;

use forklog_encoding::wire_format;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[wire_format(json)]
#[derive(Clone, Copy, Debug, PartialEq, Eq, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// May do anything.
    Admin = 0,
    /// A production application, limited by its grants.
    Service = 1,
    /// Reads and forks what its grants allow, and never changes production.
    Agent = 2,
}

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Admin => "admin",
            Self::Service => "service",
            Self::Agent => "agent",
        })
    }
}

/// A password, a token or a password's hash. `Debug` does not show it.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(transparent)]
pub struct Secret(pub String);

impl fmt::Debug for Secret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Secret(..)")
    }
}

/// Lists of patterns. A pattern is a name, or a prefix that is followed by `*`.
#[wire_format]
#[derive(Clone, Debug, Default, PartialEq, Eq, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Grants {
    /// Topics that the user may read, fork and branch.
    pub read: Vec<String>,
    /// Topics that a service may append to.
    pub write: Vec<String>,
    /// Topics that a service may create, alter, trim and delete.
    pub manage: Vec<String>,
    /// Production groups that a service may use.
    pub groups: Vec<String>,
    /// Production's values of `transactional.id` that a service may use.
    #[tag(100)]
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub transactional_ids: Vec<String>,
}

pub fn matches_any_pattern(patterns: &[String], name: &str) -> bool {
    patterns.iter().any(|pattern| match pattern.strip_suffix('*') {
        Some(prefix) => name.starts_with(prefix),
        None => name == pattern,
    })
}

/// Limits on one principal and its branches together.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Quotas {
    /// A branch counts as one more than its topics.
    pub live_forks: Option<u64>,
    pub forks_per_minute: Option<u64>,
    /// Partitions of its forks that have been appended to.
    pub tails: Option<u64>,
    /// MiB appended to its live forks.
    pub tail_mb: Option<u64>,
    /// MiB a second that it reads as fork traffic from each node.
    pub replay_mb_per_second: Option<u64>,
    /// Kafka connections to each node.
    pub connections: Option<u64>,
}

impl Quotas {
    /// Takes each absent quota from `defaults`.
    pub fn or(self, defaults: Self) -> Self {
        Self {
            live_forks: self.live_forks.or(defaults.live_forks),
            forks_per_minute: self.forks_per_minute.or(defaults.forks_per_minute),
            tails: self.tails.or(defaults.tails),
            tail_mb: self.tail_mb.or(defaults.tail_mb),
            replay_mb_per_second: self.replay_mb_per_second.or(defaults.replay_mb_per_second),
            connections: self.connections.or(defaults.connections),
        }
    }

    /// Each quota with its name.
    pub fn list_entries(&mut self) -> [(&'static str, &mut Option<u64>); 6] {
        [
            ("live_forks", &mut self.live_forks),
            ("forks_per_minute", &mut self.forks_per_minute),
            ("tails", &mut self.tails),
            ("tail_mb", &mut self.tail_mb),
            ("replay_mb_per_second", &mut self.replay_mb_per_second),
            ("connections", &mut self.connections),
        ]
    }
}

/// What an administrator sets for a user, apart from its password.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct UserSettings {
    pub name: String,
    pub role: Role,
    #[serde(default)]
    pub grants: Grants,
    /// An absent quota has the node's default, and no limit for an administrator.
    #[serde(default)]
    pub quotas: Quotas,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct UserDescription {
    pub settings: UserSettings,
    /// Changes with each change of the user.
    pub version: u64,
    /// The quotas in force. An absent one is no limit.
    pub effective_quotas: Quotas,
    pub usage: QuotaUsage,
}

/// What a principal's live forks count against its quotas.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct QuotaUsage {
    pub live_forks: u64,
    pub tails: u64,
    pub tail_bytes: u64,
}

/// The cluster keeps only a hash of the password, so it cannot show a credential again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Credential {
    pub user_name: String,
    pub password: Secret,
    /// For the HTTP header `Authorization: Bearer`.
    pub token: Secret,
    /// The librdkafka properties that connect with this credential.
    pub kafka_config: std::collections::BTreeMap<String, Secret>,
}

/// The new credential is in force even if some nodes may still accept the earlier one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PasswordReset {
    #[serde(flatten)]
    pub credential: Credential,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unconfirmed_node_ids: Vec<u32>,
}

/// The message for a revocation that is committed, but that `node_ids` have not confirmed.
pub fn describe_unconfirmed_revocation(user_name: &str, node_ids: &[u32]) -> String {
    format!(
        "the change is committed, but the nodes {node_ids:?} have not confirmed it, and may still \
         accept the earlier password or grants of {user_name}; repeat the command once they are \
         back or removed"
    )
}
