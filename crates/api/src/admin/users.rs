//! Users, their roles and their grants.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// May do anything.
    Admin,
    /// A production application, limited by its grants.
    Service,
    /// Reads and forks what its grants allow, and never changes production.
    Agent,
}
