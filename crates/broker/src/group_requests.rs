//! The requests that a group's coordinator answers.

use forklog_groups::FIRST_TOPIC_ID_VERSION;
use forklog_kafka::protocol::messages;
use forklog_kafka::protocol::protocol::Request;
use futures::future::BoxFuture;

use crate::group_caller::GroupCaller;

pub(crate) trait GroupRequest: Request {
    /// Passes the request to this node's coordinator.
    fn coordinate<'a>(self, caller: &'a GroupCaller<'_>) -> BoxFuture<'a, Self::Response>;
}

macro_rules! implement_group_requests {
    (changes_offsets_by_name: $changes_offsets_by_name:expr, $($request:ident => $method:ident,)*) => {$(
        impl GroupRequest for messages::$request {
            fn coordinate<'a>(self, caller: &'a GroupCaller<'_>) -> BoxFuture<'a, Self::Response> {
                let context = caller.create_context($changes_offsets_by_name);
                let coordinator = caller.broker.coordinators.select(caller.principal);
                Box::pin(async move { coordinator.$method(&context, self).await })
            }
        }
    )*};
}

impl GroupRequest for messages::OffsetCommitRequest {
    fn coordinate<'a>(self, caller: &'a GroupCaller<'_>) -> BoxFuture<'a, Self::Response> {
        let mut context = caller.create_context(caller.version < FIRST_TOPIC_ID_VERSION);
        context.principal.attempt.is_member_commit = self.generation_id_or_member_epoch >= 0;
        let coordinator = caller.broker.coordinators.select(caller.principal);
        Box::pin(async move { coordinator.commit_offsets(&context, self).await })
    }
}

implement_group_requests! {
    changes_offsets_by_name: true,
    OffsetDeleteRequest => delete_offsets,
    DeleteGroupsRequest => delete_groups,
}

implement_group_requests! {
    changes_offsets_by_name: false,
    OffsetFetchRequest => fetch_offsets,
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
            ApiKey::TxnOffsetCommit => $handler!(TxnOffsetCommitRequest),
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
