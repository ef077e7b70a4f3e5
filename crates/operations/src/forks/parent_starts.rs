//! The catalog commits a topic's start before its shard does, and starts a new fork there. The
//! creation, or a rise of retention, is answered only once the topic reports that start too.

use std::collections::BTreeMap;
use std::ops::Range;

use forklog_access::{LogAccess, Permission, Principal};
use forklog_api::FORK_HISTORY_MS;
use forklog_cluster::protocol::GetStartOffsets;
use forklog_cluster::{RequestError, Result};
use forklog_core::TopicId;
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
    // A history limit can give a start that the parent never reaches.
    if proposal.is_none() && descriptor.configs.iter().any(|(key, _)| key == FORK_HISTORY_MS) {
        let committed_starts = query_committed_starts(access, descriptor.parent_id).await?;
        for (partition, start) in &mut raised_starts {
            *start = committed_starts.get(partition).map_or(0, |offset| (*start).min(*offset));
        }
    }
    wait_for_starts(access, principal, descriptor.parent_id, raised_starts).await
}

/// Returns once the topic reports each start that the catalog has committed. Call it after a change
/// of retention, since no trim under the earlier configs may follow the answer.
pub(crate) async fn confirm_topic_starts(
    access: &LogAccess,
    principal: &Principal,
    topic_id: TopicId,
) -> Result<()> {
    let wait = async {
        let starts = query_committed_starts(access, topic_id).await?;
        wait_for_starts(access, principal, topic_id, starts).await
    };
    match wait.await {
        Err(error) if !error.is_not_found() => Err(RequestError::timed_out(format!(
            "the configs are changed, but a trim under the earlier retention can still follow: {}",
            error.message
        ))),
        _ => Ok(()),
    }
}

async fn query_committed_starts(
    access: &LogAccess,
    topic_id: TopicId,
) -> Result<BTreeMap<u32, i64>> {
    Ok((0..).zip(access.cluster.query_catalog(GetStartOffsets { topic_id }).await?).collect())
}

async fn wait_for_starts(
    access: &LogAccess,
    principal: &Principal,
    topic_id: TopicId,
    mut starts: BTreeMap<u32, i64>,
) -> Result<()> {
    starts.retain(|_, start| *start > 0);
    if starts.is_empty() {
        return Ok(());
    }
    let starts = &starts;
    let check_starts = |topic| async move {
        let partitions = Vec::from_iter(starts.keys().copied());
        let ranges = query_offsets(access, principal, &topic, partitions).await?;
        let is_behind = |(partition, range): &(&u32, &Range<i64>)| {
            range.start < starts[partition].min(range.end)
        };
        match ranges.iter().find(is_behind) {
            Some((partition, _)) => Err(RequestError::timed_out(format!(
                "partition {partition} of the topic has not applied its new start offset; retry"
            ))),
            None => Ok(()),
        }
    };
    let directory = &access.directory;
    retry_on_target(directory, &directory.revalidate(topic_id).await?, check_starts).await
}
