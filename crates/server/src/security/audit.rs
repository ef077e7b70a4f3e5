//! Attributes a change of the catalog to its principal.

use forklog_api::{AdminRequest, AuditEvent, BranchOptions};
use forklog_core::catalog::CatalogCommand;
use serde::Serialize;

use super::Principal;
use crate::node::Node;
use crate::records::compute_digest;

/// Keeps one client from pushing many events out of the log with a few long ones.
const MAX_FIELD_LENGTH: usize = 1000;

/// What a command does, in the terms of [`AuditEvent`].
pub(crate) struct AuditedAction<'a> {
    pub action: &'static str,
    pub resource: &'a str,
    pub detail: String,
}

impl<'a> AuditedAction<'a> {
    pub fn new(action: &'static str, resource: &'a str) -> Self {
        Self { action, resource, detail: String::new() }
    }

    pub fn with_detail(self, detail: String) -> Self {
        Self { detail, ..self }
    }
}

impl Node {
    /// Returns `command`, with an event that the catalog logs if the command succeeds.
    pub(crate) fn audit_command(
        &self,
        principal: &Principal,
        action: AuditedAction<'_>,
        command: CatalogCommand,
    ) -> CatalogCommand {
        let truncate = |text: &str| text[..text.floor_char_boundary(MAX_FIELD_LENGTH)].to_owned();
        let event = AuditEvent {
            sequence: 0,
            time_ms: self.gossip.get_view().clock.get_time_ms(),
            principal: truncate(&principal.name),
            action: action.action.into(),
            resource: action.resource.into(),
            detail: truncate(&action.detail),
        };
        CatalogCommand::Audited {
            event,
            request_digest: principal.request_digest,
            command: Box::new(command),
        }
    }
}

/// Whether `request` commits one command, and a repetition can be answered from its result. An
/// attempt that generates a password cannot.
fn is_deduplicated(request: &AdminRequest) -> bool {
    use AdminRequest::*;
    match request {
        CreateBranch(BranchOptions { password, .. })
        | CreateUser { password, .. }
        | ResetPassword { password, .. } => password.is_some(),
        CreateFork(_)
        | DropFork { .. }
        | RenewFork { .. }
        | ShareFork { .. }
        | AcceptFork { .. } => true,
        DropBranch { .. } | RenewBranch { .. } | AlterUser { .. } | DropUser { .. } => true,
        DrainNode { .. } | ResumeNode { .. } | RemoveNode { .. } => true,
        _ => false,
    }
}

impl Principal {
    /// Returns the principal with which to execute `request`, so that the catalog applies at most
    /// one of the attempts that carry `request_id`.
    pub fn for_request(&self, request: &AdminRequest, request_id: Option<&[u8]>) -> Self {
        let identity = request_id.filter(|_| is_deduplicated(request)).map(|request_id| {
            (request_id, serde_json::to_string(request).expect("a request is serializable"))
        });
        self.for_attempt_of(identity)
    }

    /// Likewise, for the attempts with an equal `identity`.
    pub(crate) fn for_attempt_of(&self, identity: Option<impl Serialize>) -> Self {
        let digest = identity.map(|identity| compute_digest(&(&self.name, identity)));
        Self { request_digest: digest.map(u64::from_le_bytes), ..self.clone() }
    }
}
