//! Creates and drops forks for clients that do not send CreateTopics and DeleteTopics.

use std::sync::Arc;

use forklog_api::{CreatedFork, ForkRequest};
use forklog_kafka::protocol::ResponseError;

use super::forks::{resolve_fork, summarize_fork};
use crate::controller::TopicKey;
use crate::error::{RequestError, Result};
use crate::forks::{Access, Principal, Target, compute_request_digest};
use crate::node::Node;
use crate::topics::{check_name, drop_topic_or_fork};

/// A repeated request returns the same fork, even if its parent has changed or gone since.
pub(super) async fn create_fork(
    node: &Arc<Node>,
    principal: &Principal,
    request: ForkRequest,
) -> Result<CreatedFork> {
    let (name, configs) = (&request.name, request.to_configs());
    check_name(name)?;
    let created = crate::forks::create_fork(node, principal, name, None, &configs, false).await;
    let (fork_id, is_new) = match created {
        Ok((fork_id, _)) => {
            node.metrics.created_forks.inc();
            (fork_id, true)
        }
        Err(error) => match node.resolve_name(principal, name, Access::Inspect).await {
            Ok(Target::Fork { descriptor, .. })
                if descriptor.request_digest == compute_request_digest(principal, &configs) =>
            {
                node.confirm_fork_starts(principal, name, None).await?;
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
    let summary = summarize_fork(node, principal, fork_id).await?;
    Ok(CreatedFork { summary, is_new })
}

pub(super) async fn drop_fork(node: &Arc<Node>, principal: &Principal, name: &str) -> Result<()> {
    let fork_id = resolve_fork(node, principal, name, Access::Manage).await?.get_id();
    drop_topic_or_fork(node, principal, TopicKey::Id(fork_id)).await.map(drop)
}
