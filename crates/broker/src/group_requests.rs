//! The requests that a group's coordinator answers.

use std::collections::BTreeMap;
use std::time::Duration;

use forklog_cluster::protocol::TopicKey;
use forklog_core::compute_digest;
use forklog_groups::LogEpoch;
use forklog_kafka::protocol::messages;
use forklog_kafka::protocol::protocol::Request;
use futures::future::BoxFuture;
use tokio::time::Instant;

use crate::deadlines::finish_fork_work;
use crate::group_caller::GroupCaller;
use crate::lost_positions::{
    compute_client_digest, compute_reader_digest, is_epoch_of_other_name,
    withdraw_superseded_positions,
};

/// For all lookups of one OffsetCommit's epochs.
const FOREIGN_EPOCH_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) trait GroupRequest: Request {
    /// Passes the request to this node's coordinator.
    fn coordinate<'a>(self, caller: &'a GroupCaller<'_>) -> BoxFuture<'a, Self::Response>;
}

macro_rules! implement_group_requests {
    (changes_offsets: $changes_offsets:literal, $($request:ident => $method:ident,)*) => {$(
        impl GroupRequest for messages::$request {
            fn coordinate<'a>(self, caller: &'a GroupCaller<'_>) -> BoxFuture<'a, Self::Response> {
                let context = caller.create_context($changes_offsets);
                let coordinator = caller.broker.coordinators.select(caller.principal);
                Box::pin(async move { coordinator.$method(&context, self).await })
            }
        }
    )*};
}

impl GroupRequest for messages::OffsetCommitRequest {
    fn coordinate<'a>(mut self, caller: &'a GroupCaller<'_>) -> BoxFuture<'a, Self::Response> {
        Box::pin(async move {
            if self.generation_id_or_member_epoch < 0 {
                adopt_reader_logs(&self, caller).await;
            }
            replace_foreign_epochs(&mut self, caller).await;
            let coordinator = caller.broker.coordinators.select(caller.principal);
            coordinator.commit_offsets(&caller.create_context(true), self).await
        })
    }
}

impl GroupRequest for messages::OffsetFetchRequest {
    fn coordinate<'a>(self, caller: &'a GroupCaller<'_>) -> BoxFuture<'a, Self::Response> {
        Box::pin(async move {
            let coordinator = caller.broker.coordinators.select(caller.principal);
            let response = coordinator.fetch_offsets(&caller.create_context(false), self).await;
            withdraw_superseded_positions(&response, caller).await;
            response
        })
    }
}

/// An offset that is copied from a log of another name counts like one from a fork's parent. If a
/// lookup fails, the coordinator decides by the epoch alone.
async fn replace_foreign_epochs(
    request: &mut messages::OffsetCommitRequest,
    caller: &GroupCaller<'_>,
) {
    let access = &caller.broker.operations.access;
    let deadline = Instant::now() + FOREIGN_EPOCH_TIMEOUT;
    for topic in &mut request.topics {
        // The usual commit has the epoch of the log that its connection used last, and needs no lookup.
        let last_log_id = caller.connection_logs.get_log_id(&request.group_id, &topic.name);
        let may_be_foreign = |epoch| {
            LogEpoch::identifies_log(epoch)
                && last_log_id.is_none_or(|id| LogEpoch::decode_log_id(epoch, id) != id)
        };
        if !topic.partitions.iter().any(|entry| may_be_foreign(entry.committed_leader_epoch)) {
            continue;
        }
        let key = TopicKey::Name(caller.principal.get_stored_name(topic.name.to_string()));
        let lookup = finish_fork_work(deadline, access.directory.look_up(key, None));
        let Ok(target) = lookup.await else { continue };
        let Some(log_epoch) = target.get_log_epoch(&access.cluster.map.load()) else { continue };
        let mut replacements = BTreeMap::new();
        for epoch in topic.partitions.iter_mut().map(|entry| &mut entry.committed_leader_epoch) {
            if log_epoch.supersedes(*epoch) && !replacements.contains_key(epoch) {
                let check = is_epoch_of_other_name(access, &target, *epoch, deadline);
                let Ok(is_foreign) = check.await else { break };
                replacements
                    .insert(*epoch, if is_foreign { LogEpoch::FOREIGN_VALUE } else { *epoch });
            }
            *epoch = *replacements.get(epoch).unwrap_or(epoch);
        }
    }
}

/// Without a membership or an epoch, only the client's fetches show which log a new connection means.
async fn adopt_reader_logs(request: &messages::OffsetCommitRequest, caller: &GroupCaller<'_>) {
    let client_digest =
        compute_client_digest(caller.principal, caller.client_id, caller.remote_address);
    for topic in &request.topics {
        if caller.connection_logs.get_log_id(&request.group_id, &topic.name).is_some() {
            continue;
        }
        let name_hash = u64::from_le_bytes(compute_digest(&topic.name.as_str()));
        let (mut readers, mut offsets) = (Vec::new(), BTreeMap::new());
        for entry in topic.partitions.iter().filter(|entry| entry.committed_leader_epoch < 0) {
            let digest = compute_reader_digest(client_digest, (name_hash, entry.partition_index));
            readers.push((digest, u64::MAX));
            offsets.insert(digest, entry.committed_offset);
        }
        let cluster = &caller.broker.operations.access.cluster;
        let states = caller.broker.lost_positions.fetch_reader_states(cluster, &readers).await;
        let log_id = (states.into_iter().flatten())
            .filter(|(key, state)| state.copy.position.contains_offset(offsets[&key.digest]))
            .map(|(_, state)| state.copy.position.log_id)
            .max();
        if let Some(log_id) = log_id {
            caller.connection_logs.set_log_id(&request.group_id, &topic.name, log_id);
        }
    }
}

implement_group_requests! {
    changes_offsets: true,
    OffsetDeleteRequest => delete_offsets,
    DeleteGroupsRequest => delete_groups,
}

implement_group_requests! {
    changes_offsets: false,
    JoinGroupRequest => join_group,
    SyncGroupRequest => sync_group,
    HeartbeatRequest => heartbeat,
    LeaveGroupRequest => leave_group,
    ConsumerGroupHeartbeatRequest => heartbeat_consumer,
    DescribeGroupsRequest => describe_groups,
    ConsumerGroupDescribeRequest => describe_consumer_groups,
}

/// Evaluates `$handler!(Type)` with the request type of `$key`, or `$otherwise` for another API.
macro_rules! match_group_request {
    ($key:expr, $handler:ident, $otherwise:expr) => {{
        use forklog_kafka::protocol::messages::*;
        match $key {
            ApiKey::JoinGroup => $handler!(JoinGroupRequest),
            ApiKey::SyncGroup => $handler!(SyncGroupRequest),
            ApiKey::Heartbeat => $handler!(HeartbeatRequest),
            ApiKey::LeaveGroup => $handler!(LeaveGroupRequest),
            ApiKey::ConsumerGroupHeartbeat => $handler!(ConsumerGroupHeartbeatRequest),
            ApiKey::OffsetCommit => $handler!(OffsetCommitRequest),
            ApiKey::OffsetDelete => $handler!(OffsetDeleteRequest),
            ApiKey::DeleteGroups => $handler!(DeleteGroupsRequest),
            ApiKey::OffsetFetch => $handler!(OffsetFetchRequest),
            ApiKey::ListGroups => $handler!(ListGroupsRequest),
            ApiKey::DescribeGroups => $handler!(DescribeGroupsRequest),
            ApiKey::ConsumerGroupDescribe => $handler!(ConsumerGroupDescribeRequest),
            _ => $otherwise,
        }
    }};
}
pub(crate) use match_group_request;
