//! Authorizes an administration request, and passes it to its operation.

use forklog_access::{GuardedRequest, MapDependence, Principal, classify_request};
use forklog_api::{AdminError, AdminRequest, AdminResponse};
use forklog_cluster::Result;
use forklog_cluster::protocol::ListAuditEvents;
use forklog_core::membership::NodeState;
use forklog_env::Pool;

use super::cluster::get_cluster_status;
use super::fork_lifecycle::{create_or_find_fork, drop_fork, drop_fork_tree};
use super::membership::{confirm_disks, recover_cluster, set_node_state, split_shard};
use super::object_store::{claim_objects, move_store};
use super::topics::{describe_append_configs, describe_partitions, describe_topic, list_topics};
use super::users::{
    accept_fork, alter_user, create_user, describe_user, drop_user, list_users, reset_password,
    share_fork,
};
use crate::analysis::{diff_content, query_records};
use crate::branches::{create_branch, describe_branch, drop_branch, list_branches, renew_branch};
use crate::forks::{describe_fork, list_forks, measure_forks, renew_fork};
use crate::lag::get_group_lag;
use crate::operations::Operations;
use crate::promotion::promote_fork;
use crate::records::{
    append_keyed_records, append_records, diff_fork, read_records, search_records, wait_for_records,
};
use crate::throughput::get_throughput;
use crate::traffic::get_traffic;

/// The requests that do not take an administrator. The handler of each must reach topics and forks
/// only through `NameResolver::resolve`, and list only what the principal may see.
fn is_open_to_all_roles(request: &AdminRequest) -> bool {
    matches!(
        request,
        AdminRequest::ClusterStatus
            | AdminRequest::ListTopics { .. }
            | AdminRequest::DescribeTopic { .. }
            | AdminRequest::DescribePartitions { .. }
            | AdminRequest::DescribeAppendConfigs { .. }
            | AdminRequest::GetTraffic { .. }
            | AdminRequest::ReadRecords(_)
            | AdminRequest::WaitForRecords { .. }
            | AdminRequest::SearchRecords(_)
            | AdminRequest::AppendRecords(_)
            | AdminRequest::AppendKeyedRecords(_)
            | AdminRequest::CreateFork(_)
            | AdminRequest::DiffContent(_)
            | AdminRequest::QueryRecords(_)
            | AdminRequest::DiffFork(_)
            | AdminRequest::PromoteFork(_)
            | AdminRequest::DropFork { .. }
            | AdminRequest::DropForkTree { .. }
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

pub async fn execute_admin(
    operations: &Operations,
    principal: &Principal,
    request: AdminRequest,
) -> Result<AdminResponse, AdminError> {
    let access = &operations.access;
    let dependence = MapDependence::from_request(&request);
    if dependence != MapDependence::None {
        access.cluster.wait_for_first_map().await?;
        access.cluster.wait_for_map_lease().await?;
    }
    match request {
        // These explain an outage.
        AdminRequest::ClusterStatus
        | AdminRequest::GetThroughput { .. }
        | AdminRequest::GetTraffic { .. } => principal.check_unchanged(&access.cluster)?,
        _ => principal.confirm_unchanged(&access.cluster).await?,
    }
    let _uses = access.track_admin_request(principal, &request);
    if !is_open_to_all_roles(&request) {
        let check_role = || async { principal.require_admin() };
        access
            .confirmer
            .run_on_confirmed_map(principal, MapDependence::Refusal, check_role)
            .await?;
    }
    let guarded_request = classify_request(principal, &request);
    let attempt = || Box::pin(dispatch_request(operations, principal, request.clone()));
    let result = access.confirmer.run_on_confirmed_map(principal, dependence, attempt).await;
    let Some(GuardedRequest { class, name, .. }) = guarded_request else { return result };
    access.guards.commit_refusal(principal, class, name, result).await
}

async fn dispatch_request(
    operations: &Operations,
    principal: &Principal,
    request: AdminRequest,
) -> Result<AdminResponse, AdminError> {
    let access = &operations.access;
    Ok(match request {
        AdminRequest::ClusterStatus => {
            AdminResponse::ClusterStatus(get_cluster_status(access, principal).await)
        }
        AdminRequest::InitCluster => {
            AdminResponse::InitCluster(operations.control.initialize_cluster().await?)
        }
        AdminRequest::ClaimObjects => {
            AdminResponse::ClaimObjects(claim_objects(access, principal).await?)
        }
        AdminRequest::DrainNode { node_id } => AdminResponse::DrainNode(
            set_node_state(access, principal, node_id, NodeState::Draining).await?,
        ),
        AdminRequest::ResumeNode { node_id } => AdminResponse::ResumeNode(
            set_node_state(access, principal, node_id, NodeState::Active).await?,
        ),
        AdminRequest::RemoveNode { node_id } => AdminResponse::RemoveNode(
            set_node_state(access, principal, node_id, NodeState::Removing).await?,
        ),
        AdminRequest::SplitShard { shard_id, first_partition } => AdminResponse::SplitShard(
            split_shard(access, principal, shard_id, first_partition).await?,
        ),
        AdminRequest::RecoverCluster(request) => {
            AdminResponse::RecoverCluster(recover_cluster(operations, principal, request).await?)
        }
        AdminRequest::ConfirmDisks => {
            AdminResponse::ConfirmDisks(confirm_disks(operations, principal).await?)
        }
        AdminRequest::MoveStore { url } => {
            AdminResponse::MoveStore(move_store(access, principal, url).await?)
        }
        AdminRequest::ListTopics { after_name, limit } => {
            AdminResponse::ListTopics(list_topics(access, principal, after_name, limit).await?)
        }
        AdminRequest::DescribeAppendConfigs { name } => AdminResponse::DescribeAppendConfigs(
            describe_append_configs(access, principal, &name).await?,
        ),
        AdminRequest::DescribePartitions { name, partitions } => AdminResponse::DescribePartitions(
            describe_partitions(access, principal, &name, partitions).await?,
        ),
        AdminRequest::DescribeTopic { name } => {
            AdminResponse::DescribeTopic(describe_topic(access, principal, name).await?)
        }
        AdminRequest::GetThroughput { limit } => {
            AdminResponse::GetThroughput(get_throughput(&access.cluster, limit).await?)
        }
        AdminRequest::GetTraffic { after_ms } => {
            AdminResponse::GetTraffic(get_traffic(&access.cluster, after_ms).await)
        }
        AdminRequest::ReadRecords(request) => {
            AdminResponse::ReadRecords(read_records(access, principal, request).await?)
        }
        AdminRequest::WaitForRecords { name, partition, offset, wait_ms } => {
            AdminResponse::WaitForRecords(
                wait_for_records(access, principal, (&name, partition), offset, wait_ms).await?,
            )
        }
        AdminRequest::SearchRecords(request) => {
            AdminResponse::SearchRecords(search_records(access, principal, request).await?)
        }
        AdminRequest::AppendRecords(request) => {
            AdminResponse::AppendRecords(append_records(access, principal, request).await?)
        }
        AdminRequest::AppendKeyedRecords(request) => AdminResponse::AppendKeyedRecords(
            Box::pin(append_keyed_records(access, principal, request)).await?,
        ),
        AdminRequest::CreateFork(request) => {
            AdminResponse::CreateFork(create_or_find_fork(operations, principal, request).await?)
        }
        AdminRequest::QueryRecords(request) => {
            let (task_access, principal) = (access.clone(), principal.clone());
            let task =
                Box::pin(async move { query_records(&task_access, &principal, request).await });
            AdminResponse::QueryRecords(
                access.cluster.environment.spawn_with_handle(Pool::Fork, task).await?,
            )
        }
        AdminRequest::DiffContent(request) => {
            let (task_access, principal) = (access.clone(), principal.clone());
            let task = async move { diff_content(&task_access, &principal, request).await };
            AdminResponse::DiffContent(
                access.cluster.environment.spawn_with_handle(Pool::Fork, task).await?,
            )
        }
        AdminRequest::DiffFork(request) => {
            AdminResponse::DiffFork(diff_fork(access, principal, request).await?)
        }
        AdminRequest::PromoteFork(request) => {
            AdminResponse::PromoteFork(promote_fork(access, principal, request).await?)
        }
        AdminRequest::DropFork { name } => {
            AdminResponse::DropFork(drop_fork(access, principal, &name).await?)
        }
        AdminRequest::DropForkTree { name } => {
            AdminResponse::DropForkTree(drop_fork_tree(access, principal, &name).await?)
        }
        AdminRequest::GetGroupLag { group_id } => {
            AdminResponse::GetGroupLag(get_group_lag(access, principal, group_id).await?)
        }
        AdminRequest::ListForks { root_topic, after_name, limit } => AdminResponse::ListForks(
            list_forks(access, principal, root_topic, after_name, limit).await?,
        ),
        AdminRequest::DescribeFork { name } => {
            AdminResponse::DescribeFork(describe_fork(access, principal, &name).await?)
        }
        AdminRequest::GetForkUsage { limit } => AdminResponse::GetForkUsage(
            measure_forks(&access.cluster, principal, None, limit).await?,
        ),
        AdminRequest::RenewFork { name, lease_ms } => {
            AdminResponse::RenewFork(renew_fork(access, principal, &name, lease_ms).await?)
        }
        AdminRequest::ShareFork { name, added_users, removed_users } => AdminResponse::ShareFork(
            share_fork(access, principal, &name, added_users, removed_users).await?,
        ),
        AdminRequest::AcceptFork { name, owner } => {
            AdminResponse::AcceptFork(accept_fork(access, principal, &name, &owner).await?)
        }
        AdminRequest::CreateBranch(options) => {
            AdminResponse::CreateBranch(create_branch(access, principal, options).await?)
        }
        AdminRequest::ListBranches { after_name, limit } => AdminResponse::ListBranches(
            list_branches(&access.cluster, principal, after_name, limit).await?,
        ),
        AdminRequest::DescribeBranch { name } => {
            AdminResponse::DescribeBranch(describe_branch(&access.cluster, principal, &name).await?)
        }
        AdminRequest::RenewBranch { name, lease_ms } => {
            AdminResponse::RenewBranch(renew_branch(access, principal, &name, lease_ms).await?)
        }
        AdminRequest::DropBranch { name } => {
            AdminResponse::DropBranch(drop_branch(access, principal, &name).await?)
        }
        AdminRequest::CreateUser { settings, password } => {
            AdminResponse::CreateUser(create_user(access, principal, settings, password).await?)
        }
        AdminRequest::ListUsers => AdminResponse::ListUsers(list_users(&access.cluster)),
        AdminRequest::DescribeUser { name } => {
            AdminResponse::DescribeUser(describe_user(&access.cluster, principal, name).await?)
        }
        AdminRequest::AlterUser { settings, expected_version } => AdminResponse::AlterUser(
            alter_user(access, principal, settings, expected_version).await?,
        ),
        AdminRequest::ResetPassword { name, password } => {
            AdminResponse::ResetPassword(reset_password(access, principal, name, password).await?)
        }
        AdminRequest::DropUser { name } => {
            AdminResponse::DropUser(drop_user(access, principal, name).await?)
        }
        AdminRequest::ListAuditEvents { after_sequence, limit } => AdminResponse::ListAuditEvents(
            access.cluster.query_catalog(ListAuditEvents { after_sequence, limit }).await?,
        ),
    })
}
