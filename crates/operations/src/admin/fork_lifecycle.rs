//! Creates and drops forks for clients that do not send CreateTopics and DeleteTopics.

use forklog_access::{AuditedAction, LogAccess, Permission, Principal, check_name};
use forklog_api::{CreatedFork, ForkRequest};
use forklog_cluster::protocol::TopicKey;
use forklog_cluster::{RequestError, Result, TrafficClass, commit_command};
use forklog_core::Feature;
use forklog_core::catalog::CatalogCommand;
use forklog_kafka::protocol::ResponseError;
use forklog_logs::Target;

use crate::forks::{
    compute_request_digest, confirm_fork_starts, create_edited_fork, resolve_fork, summarize_fork,
};
use crate::operations::Operations;
use crate::topics::drop_topic_or_fork;

/// A repeated request returns the same fork, even if its parent has changed or gone since.
pub(crate) async fn create_or_find_fork(
    operations: &Operations,
    principal: &Principal,
    request: ForkRequest,
) -> Result<CreatedFork> {
    let access = &operations.access;
    let (name, configs) = (&request.name, request.to_configs());
    check_name(name)?;
    let created =
        create_edited_fork(operations, principal, name, None, &configs, &request.edits, false)
            .await;
    let (fork_id, is_new) = match created {
        Ok((fork_id, _)) => (fork_id, true),
        Err(error) => match access.names.resolve_name(principal, name, Permission::Inspect).await {
            Ok(Target::Fork { descriptor, .. })
                if descriptor.request_digest
                    == compute_request_digest(principal, &configs, &request.edits)
                    && principal
                        .attempt
                        .check_id(&request.parent, descriptor.parent_id)
                        .is_ok() =>
            {
                confirm_fork_starts(access, principal, name, None).await?;
                (descriptor.id, false)
            }
            Err(cause) if cause.is_retriable() && !cause.is_not_found() => return Err(cause),
            _ if error.is(ResponseError::TopicAlreadyExists) => {
                let message = format!("{name} exists, and another request or principal created it");
                return Err(RequestError::new(ResponseError::TopicAlreadyExists, message));
            }
            _ => return Err(error),
        },
    };
    let summary = summarize_fork(access, principal, fork_id).await?;
    Ok(CreatedFork { summary, is_new })
}

pub(crate) async fn drop_fork(access: &LogAccess, principal: &Principal, name: &str) -> Result<()> {
    let fork_id = resolve_fork(&access.names, principal, name, Permission::Manage).await?.get_id();
    drop_topic_or_fork(access, principal, TopicKey::Id(fork_id)).await.map(drop)
}

/// Returns the number of dropped forks.
pub(crate) async fn drop_fork_tree(
    access: &LogAccess,
    principal: &Principal,
    name: &str,
) -> Result<u64> {
    let fork = resolve_fork(&access.names, principal, name, Permission::Manage).await?;
    access.cluster.require_feature(Feature::ForkTrees, "a recursive drop")?;
    let command =
        CatalogCommand::DropForkTree { fork_id: fork.get_id(), scope: principal.get_fork_scope() };
    let action =
        AuditedAction::new("fork.drop", fork.get_name()).with_detail("recursive=true".into());
    let command = access.guards.audit_command(principal, action, command);
    Ok(commit_command(&access.cluster, TrafficClass::Fork, command).await?.result?)
}
