//! What a client has proved about itself. Replay nodes send it with each group request.

use std::sync::Arc;

use forklog_core::catalog::{Branch, User};
use serde::{Deserialize, Serialize};

#[derive(Clone, Serialize, Deserialize)]
pub enum Identity {
    /// The name is a `client.id`, which proves nothing. So it has every grant and reaches every fork.
    Unauthenticated,
    User(Arc<User>),
    Branch(Arc<Branch>),
}
