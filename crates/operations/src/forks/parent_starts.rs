//! The catalog commits a topic's start before its shard does, and starts a new fork there. The
//! creation is answered only once the topic reports that start too.

use std::collections::BTreeMap;

use forklog_access::{LogAccess, Permission, Principal};
use forklog_api::FORK_HISTORY_MS;
use forklog_cluster::{RequestError, Result};
use forklog_core::catalog::NewFork;
use forklog_logs::Target;

use super::points::{query_offsets, retry_on_target};

/// The fork `name` was committed, so an error leaves the outcome of the creation unknown.
/// A request that finds the fork of an earlier attempt has no `proposal`.
pub(crate) async fn confirm_fork_starts(
    access: &LogAccess,
    principal: &Principal,
    name: &str,
    proposal: Option<&NewFork>,
) -> Result<()> {
    match wait_for_raised_starts(access, principal, name, proposal).await {
        Err(error) if error.is_retriable() && !error.is_not_found() => {
            Err(RequestError::timed_out(error.message))
        }
        // Without access to the fork or to its parent, the principal cannot compare them.
        _ => Ok(()),
    }
}

async fn wait_for_raised_starts(
    access: &LogAccess,
    principal: &Principal,
    name: &str,
    proposal: Option<&NewFork>,
) -> Result<()> {
    let fork = access.names.resolve_name(principal, name, Permission::Inspect).await?;
    let Target::Fork { descriptor, .. } = fork else { return Ok(()) };
    let proposal = proposal.filter(|fork| fork.created_at_ms == descriptor.created_at_ms);
    // A history limit can give a start that the parent never reaches.
    if proposal.is_none() && descriptor.configs.iter().any(|(key, _)| key == FORK_HISTORY_MS) {
        return Ok(());
    }
    let mut raised_starts = BTreeMap::new();
    descriptor.prefixes.visit_rows(|partition, prefix| {
        if prefix.start > proposal.map_or(0, |fork| fork.prefixes.get(partition).start) {
            raised_starts.insert(partition, prefix.start);
        }
    });
    // Only a topic's start advances.
    if raised_starts.is_empty() || descriptor.parent_id != descriptor.placement.root_id {
        return Ok(());
    }
    let raised_starts = &raised_starts;
    let check_starts = |parent| async move {
        let partitions = Vec::from_iter(raised_starts.keys().copied());
        let ranges = query_offsets(access, principal, &parent, partitions).await?;
        match ranges.iter().find(|(partition, range)| range.start < raised_starts[partition]) {
            Some((partition, _)) => Err(RequestError::timed_out(format!(
                "partition {partition} of the parent has not applied its new start offset; retry"
            ))),
            None => Ok(()),
        }
    };
    retry_on_target(
        &access.directory,
        &access.directory.revalidate(descriptor.parent_id).await?,
        check_starts,
    )
    .await
}
