//! Tells the catalog where a request comes from, and how it ended.

use std::sync::Arc;
use std::time::Duration;

use forklog_api::{AdminError, AdminErrorKind};
use forklog_cluster::protocol::CheckNameNotReused;
use forklog_cluster::{Cluster, RequestError, Result, TrafficClass, commit_command};
use forklog_core::catalog::{CatalogCommand, CatalogError, CatalogResult, RequestGuard, Subject};
use forklog_logs::Target;
use tokio::time::timeout;

use crate::principal::Principal;

/// After this long without the controller, a request for a topic is refused. Its retry needs no check.
const TOPIC_CHECK_TIMEOUT: Duration = Duration::from_millis(200);

pub struct RequestGuards {
    pub(crate) cluster: Arc<Cluster>,
}

impl RequestGuards {
    pub(crate) fn new(cluster: Arc<Cluster>) -> Self {
        Self { cluster }
    }

    pub fn create_guard(&self, principal: &Principal, class: TrafficClass) -> RequestGuard {
        RequestGuard {
            origin: principal.attempt.origin,
            is_bound_to_id: principal.attempt.expected_id.is_some(),
            request_digest: principal.attempt.digest,
            is_production: class == TrafficClass::Production,
            ..RequestGuard::default()
        }
    }

    /// Returns `command` with the condition that the principal's request is not late.
    pub(crate) fn guard_command(
        &self,
        principal: &Principal,
        class: TrafficClass,
        command: CatalogCommand,
    ) -> CatalogCommand {
        let guard = self.create_guard(principal, class);
        CatalogCommand::Guarded { guard, command: Box::new(command) }
    }

    /// Commits that the principal's request has its final answer. Send that only afterwards.
    pub async fn close_request(
        &self,
        principal: &Principal,
        class: TrafficClass,
        subject: Option<Subject>,
        outcome: Result<(), AdminErrorKind>,
    ) -> Result<CatalogResult> {
        if subject.is_none() && principal.attempt.digest.is_none() {
            return Ok(Ok(0));
        }
        let class = if principal.is_agent() { TrafficClass::Fork } else { class };
        let guard = self.create_guard(principal, class);
        let command = CatalogCommand::CloseRequest { guard, subject, outcome };
        Ok(commit_command(&self.cluster, class, command).await?.result)
    }

    /// Returns `result` of a request that needs `name` to exist. If that is a final refusal, no other
    /// attempt of the request can succeed afterwards.
    pub async fn commit_refusal<T, E: Clone + Into<AdminError> + From<RequestError>>(
        &self,
        principal: &Principal,
        class: TrafficClass,
        name: Option<Subject>,
        result: Result<T, E>,
    ) -> Result<T, E> {
        let kind = result.as_ref().err().map(|error| error.clone().into().kind);
        if let Some(kind) = kind.filter(|kind| !kind.is_retriable()) {
            let missing_name = name.filter(|_| kind == AdminErrorKind::NotFound);
            // The only refusal is that another attempt has closed the request.
            let _ = self.close_request(principal, class, missing_name, Err(kind)).await?;
        }
        result
    }

    /// Fails if another connection may have reused the name of `target` after the request was sent.
    pub async fn check_name_not_reused(
        &self,
        principal: &Principal,
        target: &Target,
    ) -> Result<()> {
        let Some(mut origin) = principal.attempt.origin else { return Ok(()) };
        origin.catalog_index = principal.attempt.handshake_index.unwrap_or(origin.catalog_index);
        let is_ambiguous = match principal.attempt.is_member_commit {
            true => target.may_repeat_offsets(),
            false => target.may_have_predecessor(),
        };
        if !is_ambiguous || self.is_known_at(target, origin.catalog_index) {
            return Ok(());
        }
        let class = principal.get_class(target);
        let query = CheckNameNotReused { origin, name: target.get_name().into() };
        let call = Box::pin(self.cluster.call_controller(class, query));
        let is_data_path =
            class == TrafficClass::Production && principal.attempt.handshake_index.is_none();
        let response: Result<(Result<(), CatalogError>, u64)> = match is_data_path {
            true => Box::pin(async { timeout(TOPIC_CHECK_TIMEOUT, call).await? }).await,
            false => call.await,
        };
        let (result, index) = response.map_err(|error| RequestError::not_leader(error.message))?;
        self.cluster.record_catalog_index(index);
        Ok(result?)
    }

    /// Whether this node knows that `target` existed at the catalog index `index`.
    fn is_known_at(&self, target: &Target, index: u64) -> bool {
        if target.is_fork() {
            return target.get_catalog_index() <= index;
        }
        let map = self.cluster.map.load();
        map.version <= index && map.get_topic_by_id(target.get_id()).is_some()
    }
}
