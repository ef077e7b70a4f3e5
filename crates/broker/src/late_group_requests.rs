//! Finds an OffsetCommit, OffsetDelete or DeleteGroups that a request of another connection has
//! replaced. Groups work without the catalog, so their coordinator keeps this history in memory.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, Hash};
use std::time::Duration;

use forklog_cluster::find_group_shard;
use forklog_env::HashMap;
use forklog_groups::GroupKey;
use forklog_kafka::protocol::messages::{
    DeleteGroupsRequest, GroupId, OffsetCommitRequest, OffsetDeleteRequest,
};

use crate::group_caller::GroupCaller;

/// Above the retry backoff of clients.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Hash)]
pub(crate) enum GroupChange<'a> {
    DeleteGroup,
    DeleteOffsets,
    MemberCommit(&'a str),
    /// Consumers outside the group's membership differ only in their partitions.
    PartitionCommit(BTreeSet<(&'a str, i32)>),
}

pub(crate) trait GroupMutation {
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

fn compute_hash(value: impl Hash) -> u64 {
    HashMap::<(), ()>::default().hasher().hash_one(value)
}

impl GroupCaller<'_> {
    /// Returns false if the sender of `request` may have given up. Otherwise it records the request.
    pub(crate) fn admit_group_mutation(&self, request: &impl GroupMutation) -> bool {
        let (access, principal) = (&self.broker.operations.access, self.principal);
        let (connection_id, min_send_instant) = (self.origin.connection_id, self.min_send_instant);
        let history = &self.broker.group_histories[usize::from(principal.is_agent())];
        let mut hashes = Vec::new();
        let changes = request.list_changes().into_iter();
        for (group_id, change) in changes.filter(|(id, _)| principal.can_use_group(id)) {
            let key = GroupKey {
                namespace: principal.get_group_namespace(),
                group_id: group_id.to_string(),
            };
            // Another node can have been the coordinator in between, and has taken the retry. That takes
            // two elections, or one if a replay node has chosen this node after the request's delay.
            let term_index = usize::from(!self.is_forwarded);
            let find_term_start =
                |id| access.cluster.gossip.get_view().get_shard(id).term_starts[term_index];
            if find_group_shard(&access.cluster.map.load().topology, &key).and_then(find_term_start)
                > Some(min_send_instant)
            {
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
