//! ListGroups. A client asks every node for the groups that it coordinates, so a shard without a leader,
//! or one that moves between two of these requests, would be in no response.

use std::time::Duration;

use forklog_kafka::protocol::ResponseError;
use forklog_kafka::protocol::messages::{ListGroupsRequest, ListGroupsResponse};
use futures::future::BoxFuture;
use tokio::time::Instant;

use crate::group_caller::GroupCaller;
use crate::group_requests::GroupRequest;

/// Above the time between a client's list of the nodes and the last of its requests.
const MIN_LEADERSHIP_AGE: Duration = Duration::from_secs(1);

impl GroupCaller<'_> {
    /// Whether each shard with groups has had its current leader since before the client's first request.
    /// `forklog-client` opens all its connections before that request, and repeats them all after an error.
    fn has_stable_coordinators(&self, arrival_time: Instant) -> bool {
        let cluster = &self.broker.operations.access.cluster;
        let (view, led_ids) = (cluster.gossip.get_view(), self.broker.replicas.list_led_shards());
        let is_old = |term_start: Instant| {
            term_start + MIN_LEADERSHIP_AGE <= arrival_time
                && (!self.is_forklog_client || term_start < self.min_send_instant)
        };
        (0..cluster.map.load().topology.initial_shard_count.max(1)).all(|shard_id| {
            let shard = view.get_shard(shard_id);
            let is_own = shard.leader.map(|leader| leader == cluster.config.node_id);
            is_own == Some(led_ids.contains(&shard_id)) && shard.term_starts[0].is_some_and(is_old)
        })
    }
}

impl GroupRequest for ListGroupsRequest {
    fn coordinate<'a>(self, caller: &'a GroupCaller<'_>) -> BoxFuture<'a, Self::Response> {
        Box::pin(async move {
            let (context, arrival_time) = (caller.create_context(false), Instant::now());
            let coordinator = caller.broker.coordinators.select(caller.principal);
            let response = coordinator.list_groups(&context, self).await;
            if caller.has_stable_coordinators(arrival_time) {
                return response;
            }
            let error = ResponseError::CoordinatorLoadInProgress;
            ListGroupsResponse::default().with_error_code(error.code())
        })
    }
}
