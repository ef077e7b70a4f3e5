//! Administration requests, and the node's health.

mod cluster;
mod fork_lifecycle;
mod forks;
mod membership;
mod problems;
mod readiness;
mod topics;
mod users;

use std::sync::Arc;

use forklog_api::{AdminError, AdminErrorKind, AdminRequest, AdminResponse};
use forklog_core::membership::NodeState;
use forklog_kafka::protocol::ResponseError;
use serde::de::DeserializeOwned;

pub(crate) use self::cluster::describe_cluster;
pub(crate) use self::forks::{renew_lease, resolve_fork, summarize_fork};
pub(crate) use self::readiness::check_readiness;
pub(crate) use self::users::check_patterns;
use crate::controller::{CatalogQuery, ControllerRequest};
use crate::error::{RequestError, Result};
use crate::fork_uses::ForkUse;
use crate::late_requests::{GuardedRequest, classify_request};
use crate::map_confirmation::MapDependence;
use crate::membership::{initialize_cluster, recover_groups};
use crate::node::{Node, TrafficClass};
use crate::security::Principal;
use crate::{branches, records};

impl From<RequestError> for AdminError {
    fn from(error: RequestError) -> Self {
        let kind = match ResponseError::try_from_code(error.code) {
            Some(ResponseError::UnknownTopicOrPartition | ResponseError::UnknownTopicId) => {
                AdminErrorKind::NotFound
            }
            Some(ResponseError::PolicyViolation) => AdminErrorKind::Refused,
            Some(
                ResponseError::TopicAuthorizationFailed
                | ResponseError::GroupAuthorizationFailed
                | ResponseError::ClusterAuthorizationFailed,
            ) => AdminErrorKind::Forbidden,
            Some(ResponseError::SaslAuthenticationFailed) => AdminErrorKind::Unauthenticated,
            Some(ResponseError::TopicAlreadyExists) => AdminErrorKind::AlreadyExists,
            Some(ResponseError::OffsetOutOfRange) => AdminErrorKind::OutOfRange,
            Some(ResponseError::MessageTooLarge) => AdminErrorKind::TooLarge,
            Some(ResponseError::NotEnoughReplicas | ResponseError::ThrottlingQuotaExceeded) => {
                AdminErrorKind::Throttled
            }
            _ if error.is_retriable() => AdminErrorKind::Unavailable,
            _ => AdminErrorKind::InvalidArgument,
        };
        Self::new(kind, error.message)
    }
}

async fn call_controller<T: DeserializeOwned>(
    node: &Arc<Node>,
    request: ControllerRequest,
) -> Result<T> {
    node.call_controller(TrafficClass::Fork, request).await
}

/// The requests that do not take an administrator. The handler of each must reach topics and forks
/// only through [`Node::resolve`], and list only what the principal may see.
fn is_open_to_all_roles(request: &AdminRequest) -> bool {
    matches!(
        request,
        AdminRequest::ClusterStatus
            | AdminRequest::ListTopics { .. }
            | AdminRequest::DescribeTopic { .. }
            | AdminRequest::GetTraffic { .. }
            | AdminRequest::ReadRecords(_)
            | AdminRequest::WaitForRecords { .. }
            | AdminRequest::SearchRecords(_)
            | AdminRequest::AppendRecords(_)
            | AdminRequest::CreateFork(_)
            | AdminRequest::DiffFork(_)
            | AdminRequest::PromoteFork(_)
            | AdminRequest::DropFork { .. }
            | AdminRequest::GetGroupLag { .. }
            | AdminRequest::ListForks { .. }
            | AdminRequest::DescribeFork { .. }
            | AdminRequest::GetForkUsage { .. }
            | AdminRequest::RenewFork { .. }
            | AdminRequest::ShareFork { .. }
            | AdminRequest::AcceptFork { .. }
            | AdminRequest::CreateBranch(_)
            | AdminRequest::ListBranches { .. }
            | AdminRequest::DescribeBranch { .. }
            | AdminRequest::RenewBranch { .. }
            | AdminRequest::DropBranch { .. }
            | AdminRequest::DescribeUser { .. }
    )
}

/// The topic or fork whose lease the request renews.
fn get_used_name(request: &AdminRequest) -> Option<&str> {
    match request {
        AdminRequest::ReadRecords(request) => Some(&request.name),
        AdminRequest::WaitForRecords { name, .. } => Some(name),
        AdminRequest::SearchRecords(request) => Some(&request.name),
        AdminRequest::AppendRecords(request) => Some(&request.name),
        AdminRequest::CreateFork(request) => Some(&request.parent),
        AdminRequest::DiffFork(request) => Some(&request.name),
        AdminRequest::PromoteFork(request) => Some(&request.name),
        AdminRequest::RenewFork { name, .. } => Some(name),
        _ => None,
    }
}

pub(crate) async fn execute(
    node: &Arc<Node>,
    principal: &Principal,
    request: AdminRequest,
) -> Result<AdminResponse, AdminError> {
    let track_use =
        |name| node.resolver.uses.track_request(ForkUse::from_name(principal, Some(name)));
    let _use = get_used_name(&request).map(track_use);
    if !is_open_to_all_roles(&request) {
        let check_role = || async { principal.require_admin() };
        node.run_on_confirmed_map(principal, MapDependence::Refusal, check_role).await?;
    }
    let guarded_request = classify_request(principal, &request);
    let attempt = || Box::pin(dispatch_request(node, principal, request.clone()));
    let result =
        node.run_on_confirmed_map(principal, MapDependence::from_request(&request), attempt).await;
    let Some(GuardedRequest { class, name, .. }) = guarded_request else { return result };
    node.commit_refusal(principal, class, name, result).await
}

async fn dispatch_request(
    node: &Arc<Node>,
    principal: &Principal,
    request: AdminRequest,
) -> Result<AdminResponse, AdminError> {
    Ok(match request {
        AdminRequest::ClusterStatus => {
            AdminResponse::ClusterStatus(cluster::get_cluster_status(node, principal).await)
        }
        AdminRequest::InitCluster => AdminResponse::InitCluster(initialize_cluster(node).await?),
        AdminRequest::DrainNode { node_id } => AdminResponse::DrainNode(
            membership::set_node_state(node, principal, node_id, NodeState::Draining).await?,
        ),
        AdminRequest::ResumeNode { node_id } => AdminResponse::ResumeNode(
            membership::set_node_state(node, principal, node_id, NodeState::Active).await?,
        ),
        AdminRequest::RemoveNode { node_id } => AdminResponse::RemoveNode(
            membership::set_node_state(node, principal, node_id, NodeState::Removing).await?,
        ),
        AdminRequest::RecoverCluster { lost_node_ids, accepts_data_loss } => {
            let lost_ids = lost_node_ids.into_iter().collect();
            AdminResponse::RecoverCluster(
                recover_groups(node, principal, lost_ids, accepts_data_loss).await?,
            )
        }
        AdminRequest::ListTopics { after_name, limit } => AdminResponse::ListTopics(
            topics::list_topics(node, principal, after_name, limit).await?,
        ),
        AdminRequest::DescribeTopic { name } => {
            AdminResponse::DescribeTopic(topics::describe_topic(node, principal, name).await?)
        }
        AdminRequest::GetTraffic { after_ms } => {
            AdminResponse::GetTraffic(crate::metrics::get_traffic(node, after_ms).await)
        }
        AdminRequest::ReadRecords(request) => {
            AdminResponse::ReadRecords(records::read_records(node, principal, request).await?)
        }
        AdminRequest::WaitForRecords { name, partition, offset, wait_ms } => {
            AdminResponse::WaitForRecords(
                records::wait_for_records(node, principal, (&name, partition), offset, wait_ms)
                    .await?,
            )
        }
        AdminRequest::SearchRecords(request) => {
            AdminResponse::SearchRecords(records::search_records(node, principal, request).await?)
        }
        AdminRequest::AppendRecords(request) => {
            AdminResponse::AppendRecords(records::append_records(node, principal, request).await?)
        }
        AdminRequest::CreateFork(request) => {
            AdminResponse::CreateFork(fork_lifecycle::create_fork(node, principal, request).await?)
        }
        AdminRequest::DiffFork(request) => {
            AdminResponse::DiffFork(records::diff_fork(node, principal, request).await?)
        }
        AdminRequest::PromoteFork(request) => AdminResponse::PromoteFork(
            crate::promotion::promote_fork(node, principal, request).await?,
        ),
        AdminRequest::DropFork { name } => {
            AdminResponse::DropFork(fork_lifecycle::drop_fork(node, principal, &name).await?)
        }
        AdminRequest::GetGroupLag { group_id } => {
            AdminResponse::GetGroupLag(crate::lag::get_group_lag(node, principal, group_id).await?)
        }
        AdminRequest::ListForks { root_topic, after_name, limit } => AdminResponse::ListForks(
            forks::list_forks(node, principal, root_topic, after_name, limit).await?,
        ),
        AdminRequest::DescribeFork { name } => {
            AdminResponse::DescribeFork(forks::describe_fork(node, principal, &name).await?)
        }
        AdminRequest::GetForkUsage { limit } => {
            AdminResponse::GetForkUsage(forks::measure_forks(node, principal, None, limit).await?)
        }
        AdminRequest::RenewFork { name, lease_ms } => {
            AdminResponse::RenewFork(forks::renew_fork(node, principal, &name, lease_ms).await?)
        }
        AdminRequest::ShareFork { name, added_users, removed_users } => AdminResponse::ShareFork(
            users::share_fork(node, principal, &name, added_users, removed_users).await?,
        ),
        AdminRequest::AcceptFork { name, owner } => {
            AdminResponse::AcceptFork(users::accept_fork(node, principal, &name, &owner).await?)
        }
        AdminRequest::CreateBranch(options) => {
            AdminResponse::CreateBranch(branches::create_branch(node, principal, options).await?)
        }
        AdminRequest::ListBranches { after_name, limit } => AdminResponse::ListBranches(
            branches::list_branches(node, principal, after_name, limit).await?,
        ),
        AdminRequest::DescribeBranch { name } => {
            AdminResponse::DescribeBranch(branches::describe_branch(node, principal, &name).await?)
        }
        AdminRequest::RenewBranch { name, lease_ms } => AdminResponse::RenewBranch(
            branches::renew_branch(node, principal, &name, lease_ms).await?,
        ),
        AdminRequest::DropBranch { name } => {
            AdminResponse::DropBranch(branches::drop_branch(node, principal, &name).await?)
        }
        AdminRequest::CreateUser { settings, password } => AdminResponse::CreateUser(
            users::create_user(node, principal, settings, password).await?,
        ),
        AdminRequest::ListUsers => AdminResponse::ListUsers(users::list_users(node)),
        AdminRequest::DescribeUser { name } => {
            AdminResponse::DescribeUser(users::describe_user(node, principal, name).await?)
        }
        AdminRequest::AlterUser { settings, expected_version } => AdminResponse::AlterUser(
            users::alter_user(node, principal, settings, expected_version).await?,
        ),
        AdminRequest::ResetPassword { name, password } => AdminResponse::ResetPassword(
            users::reset_password(node, principal, name, password).await?,
        ),
        AdminRequest::DropUser { name } => {
            AdminResponse::DropUser(users::drop_user(node, principal, name).await?)
        }
        AdminRequest::ListAuditEvents { after_sequence, limit } => AdminResponse::ListAuditEvents(
            node.query_catalog(CatalogQuery::ListAuditEvents { after_sequence, limit }).await?,
        ),
    })
}
