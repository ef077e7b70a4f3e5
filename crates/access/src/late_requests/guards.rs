//! Tells the catalog where a request comes from, and how it ended.

use std::sync::Arc;
use std::time::Duration;

use forklog_api::{AdminError, AdminErrorKind};
use forklog_cluster::protocol::{CheckNameNotReused, RELEASE_0_2_VERSION, RELEASE_0_3_VERSION};
use forklog_cluster::{Cluster, RequestError, Result, TrafficClass, commit_command};
use forklog_core::TopicId;
use forklog_core::catalog::{
    CatalogCommand, CatalogError, CatalogResult, RequestGuard, RequestOrigin, Subject,
};
use forklog_logs::Target;
use tokio::time::timeout;

use super::refused_appends::RefusedAppends;
use super::refused_creations::RecentRefusals;
use crate::principal::Principal;

/// After this long without the controller, a request for a topic is refused. Its retry needs no check.
const TOPIC_CHECK_TIMEOUT: Duration = Duration::from_millis(200);

pub struct RequestGuards {
    pub(crate) cluster: Arc<Cluster>,
    pub(super) refused_appends: [RefusedAppends; 2],
    pub(super) refused_creations: [RecentRefusals; 2],
}

impl RequestGuards {
    pub(crate) fn new(cluster: Arc<Cluster>) -> Self {
        Self { cluster, refused_appends: Default::default(), refused_creations: Default::default() }
    }

    pub fn guards_requests(&self) -> bool {
        self.cluster.map.load().protocol_version >= RELEASE_0_2_VERSION
    }

    /// Returns `None` while the cluster has nodes that cannot apply a guard.
    pub fn create_guard(&self, principal: &Principal, class: TrafficClass) -> Option<RequestGuard> {
        self.guards_requests().then(|| RequestGuard {
            origin: principal.attempt.origin,
            is_bound_to_id: principal.attempt.expected_id.is_some(),
            request_digest: principal.attempt.digest,
            time_us: self.cluster.get_change_time_us(),
            is_production: class == TrafficClass::Production,
        })
    }

    /// Returns `command` with the condition that the principal's request is not late.
    pub(crate) fn guard_command(
        &self,
        principal: &Principal,
        class: TrafficClass,
        command: CatalogCommand,
    ) -> CatalogCommand {
        let Some(guard) = self.create_guard(principal, class) else { return command };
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
        let Some(guard) = self.create_guard(principal, class) else { return Ok(Ok(0)) };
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

    /// For a request that changes `target` outside the catalog. It asks the controller only about a
    /// target that is newer than the connection's last response.
    pub async fn check_name_not_reused(
        &self,
        principal: &Principal,
        target: &Target,
    ) -> Result<()> {
        match principal.attempt.origin.filter(|origin| self.is_target_newer(target, origin)) {
            Some(origin) if self.guards_requests() => {
                let class = principal.get_class(target);
                let time_limit = (class == TrafficClass::Production).then_some(TOPIC_CHECK_TIMEOUT);
                Box::pin(self.query_name_reuse(class, origin, target, time_limit)).await
            }
            Some(_) if self.has_peer_with_newer_map() => {
                Err(RequestError::not_leader("this node's cluster map is outdated; retry"))
            }
            _ => Ok(()),
        }
    }

    /// Fails if another client has reused the name of `target` since `attempt.handshake_time`. The
    /// connection's later responses do not show that a pipelined request was sent after them.
    pub async fn check_pipelined_change(
        &self,
        principal: &Principal,
        target: &Target,
    ) -> Result<()> {
        let origin = (principal.attempt.origin.zip(principal.attempt.handshake_time))
            // The catalog answers a request with an ID from the outcome of its retry.
            .filter(|_| principal.attempt.digest.is_none())
            .map(|(origin, handshake_time)| origin.to_client_origin(handshake_time));
        match origin.filter(|origin| self.is_target_newer(target, origin)) {
            // An earlier controller would count the client's own creations against it.
            Some(origin) if self.cluster.map.load().protocol_version >= RELEASE_0_3_VERSION => {
                Box::pin(self.query_name_reuse(principal.get_class(target), origin, target, None))
                    .await
            }
            _ => Ok(()),
        }
    }

    fn is_target_newer(
        &self,
        target: &Target,
        RequestOrigin { min_send_time, .. }: &RequestOrigin,
    ) -> bool {
        match target {
            // Reusing a name raises its epoch base.
            Target::Topic(topic) => {
                topic.epoch_base > 0
                    && topic.created_at_ms >= min_send_time.time_us / 1000
                    && !self.is_topic_known_at(topic.placement.root_id, min_send_time.index)
            }
            Target::Fork { descriptor, .. } => {
                descriptor.epoch_base > 0
                    && descriptor.created_at_ms >= min_send_time.time_us / 1000
            }
        }
    }

    /// That map can have a higher protocol version.
    fn has_peer_with_newer_map(&self) -> bool {
        let version = self.cluster.map.load().version;
        self.cluster.gossip.get_view().live_nodes.values().any(|node| node.map_version > version)
    }

    /// Whether this node's map shows that the topic existed at the catalog index `index`.
    fn is_topic_known_at(&self, topic_id: TopicId, index: u64) -> bool {
        let map = self.cluster.map.load();
        map.version <= index && map.get_topic_by_id(topic_id).is_some()
    }

    async fn query_name_reuse(
        &self,
        class: TrafficClass,
        origin: RequestOrigin,
        target: &Target,
        time_limit: Option<Duration>,
    ) -> Result<()> {
        let query = CheckNameNotReused { origin, name: target.get_name().into() };
        let call = self.cluster.call_controller(class, query);
        let response: Result<(Result<(), CatalogError>, u64)> = match time_limit {
            Some(time_limit) => async { timeout(time_limit, call).await? }.await,
            None => call.await,
        };
        let (result, index) = response.map_err(|error| RequestError::not_leader(error.message))?;
        self.cluster.record_catalog_index(index);
        Ok(result?)
    }
}
