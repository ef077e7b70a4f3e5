//! Describes, lists, renews and drops branches.

use forklog_access::{AuditedAction, LogAccess, Principal};
use forklog_api::{BranchPage, BranchSummary};
use forklog_cluster::protocol::{DescribeBranch, ListBranches};
use forklog_cluster::{Cluster, RequestError, Result, TrafficClass, commit_command};
use forklog_core::catalog::CatalogCommand;
use forklog_kafka::protocol::ResponseError;

use crate::forks::renew_lease;

/// A branch outside the principal's scope gets the error of one that does not exist.
pub(crate) async fn describe_branch(
    cluster: &Cluster,
    principal: &Principal,
    name: &str,
) -> Result<BranchSummary> {
    let request = DescribeBranch { scope: principal.get_fork_scope(), name: name.into() };
    let branch = cluster.query_catalog(request).await?.ok_or_else(|| {
        RequestError::new(
            ResponseError::UnknownTopicOrPartition,
            format!("no branch is named {name:.249}"),
        )
    })?;
    principal.attempt.check_id(name, branch.id).map(|()| branch)
}

pub(crate) async fn list_branches(
    cluster: &Cluster,
    principal: &Principal,
    after_name: Option<String>,
    limit: u32,
) -> Result<BranchPage> {
    let (scope, after_name) = (principal.get_fork_scope(), after_name.unwrap_or_default());
    cluster.query_catalog(ListBranches { scope, after_name, limit }).await
}

pub(crate) async fn renew_branch(
    access: &LogAccess,
    principal: &Principal,
    name: &str,
    lease_ms: Option<i64>,
) -> Result<BranchSummary> {
    let branch = describe_branch(&access.cluster, principal, name).await?;
    renew_lease(
        access,
        principal,
        AuditedAction::new("branch.renew", name),
        (branch.id, branch.mode),
        lease_ms,
    )
    .await?;
    describe_branch(&access.cluster, principal, name).await
}

/// Returns what was dropped.
pub(crate) async fn drop_branch(
    access: &LogAccess,
    principal: &Principal,
    name: &str,
) -> Result<BranchSummary> {
    let branch = describe_branch(&access.cluster, principal, name).await?;
    let command = access.guards.audit_command(
        principal,
        AuditedAction::new("branch.drop", name),
        CatalogCommand::DropBranch { branch_id: branch.id },
    );
    commit_command(&access.cluster, TrafficClass::Fork, command).await?.result?;
    Ok(branch)
}
