//! An offset that OffsetFetch returns belongs to the current log, so the copies of other readers'
//! positions in earlier logs must not refuse its fetch. The request also ends its sender's refusals.

use std::collections::BTreeMap;

use forklog_cluster::TrafficClass;
use forklog_cluster::protocol::{PositionChanges, TopicKey};
use forklog_core::compute_digest;
use forklog_kafka::protocol::messages::{OffsetFetchResponse, TopicName};
use tokio::time::timeout;

use super::{compute_client_digest, compute_reader_digest, compute_refusal_digest, select_keys};
use crate::deadlines::SHARED_METADATA_TIMEOUT;
use crate::group_caller::GroupCaller;
use crate::session::broadcast_position_changes;

/// The partition index and the offset of each commit in `response`, by topic.
fn list_commits(response: &OffsetFetchResponse) -> BTreeMap<&TopicName, Vec<(i32, i64)>> {
    let mut commits = BTreeMap::<_, Vec<_>>::new();
    for topic in &response.topics {
        let entries = topic.partitions.iter().map(|p| (p.partition_index, p.committed_offset));
        commits.entry(&topic.name).or_default().extend(entries);
    }
    for topic in response.groups.iter().flat_map(|group| &group.topics) {
        let entries = topic.partitions.iter().map(|p| (p.partition_index, p.committed_offset));
        commits.entry(&topic.name).or_default().extend(entries);
    }
    commits
}

/// Call it before `response` is sent.
pub(crate) async fn withdraw_superseded_positions(
    response: &OffsetFetchResponse,
    caller: &GroupCaller<'_>,
) {
    let (access, principal) = (&caller.broker.operations.access, caller.principal);
    let client_digest = compute_client_digest(principal, caller.client_id, caller.remote_address);
    let mut entries = Vec::new();
    for (name, commits) in list_commits(response) {
        let name_hash = u64::from_le_bytes(compute_digest(&name.as_str()));
        let positions = &caller.broker.lost_positions;
        let mut commits = Vec::from_iter(commits.into_iter().map(|(partition, offset)| {
            (compute_reader_digest(client_digest, (name_hash, partition)), offset)
        }));
        {
            let copies = positions.copies.lock().await;
            for &(digest, _) in &commits {
                let refusals = copies.range(select_keys(compute_refusal_digest(digest)));
                entries.extend(refusals.map(|(key, _)| (*key, None)));
            }
            commits.retain(|&(digest, offset)| {
                offset > 0 && copies.range(select_keys(digest)).next().is_some()
            });
        }
        if commits.is_empty() {
            continue;
        }
        let key = TopicKey::Name(principal.get_stored_name(name.to_string()));
        let Ok(target) = access.directory.look_up(key, None).await else { continue };
        let readers = Vec::from_iter(commits.iter().map(|&(digest, _)| (digest, target.get_id())));
        let Ok(states) = positions.fetch_reader_states(&access.cluster, &readers).await else {
            continue;
        };
        for (digest, offset) in commits {
            let matches = states.range(select_keys(digest));
            let matches = matches.filter(|(_, state)| {
                state.copy.position.is_outdated_at(offset, target.get_id(), None)
            });
            entries.extend(matches.map(|(key, _)| (*key, None)));
        }
    }
    if !entries.is_empty() {
        let changes = PositionChanges { client_digest, entries };
        // This class reaches the nodes of both roles.
        let class = TrafficClass::Fork;
        let mut task = broadcast_position_changes(&access.cluster, class, changes);
        let _ = timeout(SHARED_METADATA_TIMEOUT, &mut task).await;
        task.forget();
    }
}
