//! The audit log.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A change that was committed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AuditEvent {
    /// Rises by one with each event of the cluster, from 1. The controller's forced recovery leaves a gap.
    pub sequence: u64,
    pub time_ms: i64,
    /// Empty for the end of a lease, and for the effects of a forced recovery.
    pub principal: String,
    /// The kind of the resource and a verb, such as `fork.create`.
    pub action: String,
    /// The name of the fork, branch, topic or user.
    pub resource: String,
    pub detail: String,
}
