//! Attributes a change of the catalog to its principal.

use forklog_api::AuditEvent;
use forklog_cluster::TrafficClass;
use forklog_core::catalog::CatalogCommand;

use super::guards::RequestGuards;
use crate::principal::Principal;

/// Keeps one client from pushing many events out of the log with a few long ones.
const MAX_FIELD_LENGTH: usize = 1000;

fn truncate_field(text: &str) -> &str {
    &text[..text.floor_char_boundary(MAX_FIELD_LENGTH)]
}

/// What a command does, in the terms of [`AuditEvent`].
pub struct AuditedAction<'a> {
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

impl RequestGuards {
    /// Returns `command`, guarded, with an event that the catalog logs if the command succeeds.
    pub fn audit_command(
        &self,
        principal: &Principal,
        action: AuditedAction<'_>,
        command: CatalogCommand,
    ) -> CatalogCommand {
        let event = AuditEvent {
            sequence: 0,
            time_ms: self.cluster.get_current_time_ms(),
            principal: truncate_field(&principal.name).into(),
            action: action.action.into(),
            resource: action.resource.into(),
            detail: truncate_field(&action.detail).into(),
        };
        let class = match action.action.split_once('.') {
            Some(("fork" | "branch", _)) => TrafficClass::Fork,
            _ => TrafficClass::Production,
        };
        let request_digest = principal.attempt.digest.filter(|_| principal.attempt.is_deduplicated);
        let command = CatalogCommand::Audited { event, request_digest, command: Box::new(command) };
        self.guard_command(principal, class, command)
    }
}
