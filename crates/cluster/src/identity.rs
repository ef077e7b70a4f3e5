//! What a client has proved about itself. Replay nodes send it with each group request.

use std::sync::Arc;

use forklog_core::catalog::{Branch, User};
use forklog_encoding::wire_format;

#[wire_format]
#[derive(Clone)]
pub enum Identity {
    /// The name is a `client.id`, which proves nothing. So it has every grant and reaches every fork.
    Unauthenticated = 0,
    User(Arc<User>) = 1,
    Branch(Arc<Branch>) = 2,
}
