//! Branches as a node serves them. Their credential reaches their forks through
//! [`Node::resolve`], like any principal.

mod creation;
mod group_offsets;

use std::sync::Arc;

use forklog_api::{BranchPage, BranchSummary};
use forklog_core::catalog::CatalogCommand;
use forklog_kafka::protocol::ResponseError;

pub(crate) use self::creation::{create_branch, create_private_topic};
pub(crate) use self::group_offsets::{get_initial_offsets, list_committed_offsets};
use crate::admin::renew_lease;
use crate::controller::{CatalogQuery, commit_command};
use crate::error::{RequestError, Result};
use crate::node::{Node, TrafficClass};
use crate::security::{AuditedAction, Principal};

/// A branch outside the principal's scope gets the error of one that does not exist.
pub(crate) async fn describe_branch(
    node: &Arc<Node>,
    principal: &Principal,
    name: &str,
) -> Result<BranchSummary> {
    let request =
        CatalogQuery::DescribeBranch { scope: principal.get_fork_scope(), name: name.into() };
    let branch = node.query_catalog::<Option<BranchSummary>>(request).await?.ok_or_else(|| {
        RequestError::new(
            ResponseError::UnknownTopicOrPartition,
            format!("no branch is named {name:.249}"),
        )
    })?;
    principal.attempt.check_id(name, branch.id).map(|()| branch)
}

pub(crate) async fn list_branches(
    node: &Arc<Node>,
    principal: &Principal,
    after_name: Option<String>,
    limit: u32,
) -> Result<BranchPage> {
    let (scope, after_name) = (principal.get_fork_scope(), after_name.unwrap_or_default());
    node.query_catalog(CatalogQuery::ListBranches { scope, after_name, limit }).await
}

pub(crate) async fn renew_branch(
    node: &Arc<Node>,
    principal: &Principal,
    name: &str,
    lease_ms: Option<i64>,
) -> Result<BranchSummary> {
    let branch = describe_branch(node, principal, name).await?;
    renew_lease(
        node,
        principal,
        AuditedAction::new("branch.renew", name),
        (branch.id, branch.mode),
        lease_ms,
    )
    .await?;
    describe_branch(node, principal, name).await
}

/// Returns what was dropped.
pub(crate) async fn drop_branch(
    node: &Arc<Node>,
    principal: &Principal,
    name: &str,
) -> Result<BranchSummary> {
    let branch = describe_branch(node, principal, name).await?;
    let command = node.audit_command(
        principal,
        AuditedAction::new("branch.drop", name),
        CatalogCommand::DropBranch { branch_id: branch.id },
    );
    commit_command(node, TrafficClass::Fork, command).await?.result?;
    Ok(branch)
}
