//! Finds an OffsetCommit, OffsetDelete or DeleteGroups that a request of another connection has
//! replaced. Groups work without the catalog, so their coordinator keeps this history in memory.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, Hash};
use std::time::Duration;

use forklog_env::HashMap;
use forklog_groups::GroupKey;
use forklog_kafka::protocol::messages::{
    DeleteGroupsRequest, GroupId, OffsetCommitRequest, OffsetDeleteRequest,
};
use tokio::time::Instant;

use super::connection::Connection;
use super::find_group_shard;

/// For each of the two generations of a history.
const MAX_ENTRY_COUNT: usize = 16_384;
/// Above the retry backoff of clients.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Hash)]
pub(super) enum GroupChange<'a> {
    DeleteGroup,
    DeleteOffsets,
    MemberCommit(&'a str),
    /// Consumers outside the group's membership differ only in their partitions.
    PartitionCommit(BTreeSet<(&'a str, i32)>),
}

pub(super) trait GroupMutation {
    fn list_changes(&self) -> Vec<(&GroupId, GroupChange<'_>)>;
}

impl GroupMutation for DeleteGroupsRequest {
    fn list_changes(&self) -> Vec<(&GroupId, GroupChange<'_>)> {
        self.groups_names.iter().map(|group_id| (group_id, GroupChange::DeleteGroup)).collect()
    }
}

impl GroupMutation for OffsetDeleteRequest {
    fn list_changes(&self) -> Vec<(&GroupId, GroupChange<'_>)> {
        vec![(&self.group_id, GroupChange::DeleteOffsets)]
    }
}

impl GroupMutation for OffsetCommitRequest {
    fn list_changes(&self) -> Vec<(&GroupId, GroupChange<'_>)> {
        let partitions = self.topics.iter().flat_map(|topic| {
            topic.partitions.iter().map(|entry| (topic.name.as_str(), entry.partition_index))
        });
        let change = match self.generation_id_or_member_epoch {
            ..0 => GroupChange::PartitionCommit(partitions.collect()),
            _ => GroupChange::MemberCommit(&self.member_id),
        };
        vec![(&self.group_id, change)]
    }
}

/// By the hash of a change: the connection that requested it last, and when. The newer generation is first.
#[derive(Default)]
pub(super) struct GroupRequestHistory([HashMap<u64, (u64, Instant)>; 2]);

impl GroupRequestHistory {
    fn find_entry(&self, hash: u64) -> Option<(u64, Instant)> {
        self.0.iter().find_map(|generation| generation.get(&hash)).copied()
    }

    fn insert_entry(&mut self, hash: u64, connection_id: u64) {
        if self.0[0].len() >= MAX_ENTRY_COUNT {
            self.0[1] = std::mem::take(&mut self.0[0]);
        }
        self.0[0].insert(hash, (connection_id, Instant::now()));
    }
}

fn compute_hash(value: impl Hash) -> u64 {
    HashMap::<(), ()>::default().hasher().hash_one(value)
}

impl Connection {
    /// Returns false if the sender of `request` may have given up. Otherwise it records the request.
    pub(super) fn admit_group_mutation(&self, request: &impl GroupMutation) -> bool {
        let (node, principal) = (&self.client.node, &self.client.principal);
        let connection_id = self.origin_tracker.get_origin().connection_id;
        let min_send_instant = self.origin_tracker.get_min_send_instant();
        let history = &self.broker.group_histories[usize::from(principal.is_agent())];
        let mut hashes = Vec::new();
        let changes = request.list_changes().into_iter();
        for (group_id, change) in changes.filter(|(id, _)| principal.can_use_group(id)) {
            let key = GroupKey {
                namespace: principal.get_group_namespace(),
                group_id: group_id.to_string(),
            };
            // Another node can have been the coordinator in between, and has taken the retry.
            let find_term_start = |id| node.gossip.get_view().get_shard(id).term_starts[1];
            if find_group_shard(node, &key).and_then(find_term_start) > Some(min_send_instant) {
                return false;
            }
            hashes.push(compute_hash((key, change)));
        }
        let mut history = history.lock().expect("no holder panics");
        let is_superseded = |hash: &u64| {
            history
                .find_entry(*hash)
                .is_some_and(|(id, time)| id != connection_id && time >= min_send_instant)
        };
        // A prompt answer to a refusal passes, so that a busier connection cannot starve this one.
        let refusal_hash = compute_hash((&hashes, connection_id));
        let is_confirmed = history.find_entry(refusal_hash).is_some_and(|(_, time)| {
            time <= min_send_instant && time.elapsed() < CONFIRMATION_TIMEOUT
        });
        let is_admitted = is_confirmed || !hashes.iter().any(is_superseded);
        for hash in if is_admitted { hashes } else { vec![refusal_hash] } {
            history.insert_entry(hash, connection_id);
        }
        is_admitted
    }
}
