//! Passes a replay node's group requests to the storage nodes that coordinate the groups. A storage
//! node does the same with a ListGroups request whose response must have all groups.
//!
//! The replay node's own coordinator leads no shard. So it builds the NOT_COORDINATOR response to any
//! request that cannot be passed on, after which the client looks for its coordinator again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::BytesMut;
use forklog_api::ALL_GROUPS_TAG;
use forklog_cluster::protocol::{ForwardGroupRequest, ForwardedClient};
use forklog_cluster::{ClientRoutes, Cluster, RequestError, Result, find_group_shard};
use forklog_core::catalog::{ExchangeId, RequestOrigin};
use forklog_core::{Feature, NodeId, ShardId};
use forklog_groups::GroupKey;
use forklog_kafka::protocol::ResponseError;
use forklog_kafka::protocol::messages::{self, ApiKey, GroupId};
use forklog_kafka::protocol::protocol::Decodable;
use forklog_replication::Channel;
use futures::future::join_all;
use tokio::time::Instant;

use crate::client::Client;
use crate::discovery::check_route;
use crate::group_caller::GroupCaller;
use crate::group_requests::GroupRequest;

/// The requests whose send time does not matter.
const READ_KEYS: [ApiKey; 5] = [
    ApiKey::Heartbeat,
    ApiKey::OffsetFetch,
    ApiKey::DescribeGroups,
    ApiKey::ConsumerGroupDescribe,
    ApiKey::ListGroups,
];

/// Where one principal's groups are.
pub(crate) struct GroupLocator {
    routes: ClientRoutes,
    namespace: String,
    own_id: NodeId,
    arrival_time: Instant,
    /// The client discards duplicates among the nodes' responses to ListGroups.
    lists_all_groups: bool,
}

impl GroupLocator {
    fn find_shard(&self, group_id: &GroupId) -> Option<ShardId> {
        let key = GroupKey { namespace: self.namespace.clone(), group_id: group_id.to_string() };
        find_group_shard(&self.routes.map, &key)
    }

    fn find_leader(&self, group_id: &GroupId) -> Option<NodeId> {
        self.routes.view.get_shard(self.find_shard(group_id)?).leader
    }

    /// Whether each shard with groups still has the leader and the term of `routes`.
    fn has_same_leaders(&self, cluster: &Cluster) -> bool {
        let view = cluster.gossip.get_view();
        self.routes.map.list_coordinator_shards().into_iter().all(|shard_id| {
            let (old, new) = (self.routes.view.get_shard(shard_id), view.get_shard(shard_id));
            (old.leader, old.term) == (new.leader, new.term)
        })
    }

    /// Divides `items` by leader, and builds a request from each part. There is at least one.
    fn split_items<T, R>(
        &self,
        items: Vec<T>,
        get_group_id: fn(&T) -> &GroupId,
        build_request: impl Fn(Vec<T>) -> R,
    ) -> Parts<R> {
        let mut parts = BTreeMap::from_iter(items.is_empty().then_some((None, Vec::new())));
        for item in items {
            parts.entry(self.find_leader(get_group_id(&item))).or_default().push(item);
        }
        parts.into_iter().map(|(leader, items)| (leader, build_request(items))).collect()
    }
}

/// Each part of a request, with the storage node that answers it.
type Parts<R> = Vec<(Option<NodeId>, R)>;

pub(crate) trait ProxiedRequest: GroupRequest {
    fn split_by_leader(self, locator: &GroupLocator, version: i16) -> Parts<Self>;

    fn requests_all_groups(&self) -> bool {
        false
    }

    fn merge_response(_merged: &mut Self::Response, _other: Self::Response) {}

    /// Corrects the response to one part. `is_forwarded` is false if no storage node answered it.
    fn adapt_response(
        _response: &mut Self::Response,
        _: &GroupLocator,
        _: &GroupCaller<'_>,
        _is_forwarded: bool,
    ) {
    }
}

macro_rules! implement_for_one_group {
    ($($request:ident),*) => {$(
        impl ProxiedRequest for messages::$request {
            fn split_by_leader(self, locator: &GroupLocator, _: i16) -> Parts<Self> {
                vec![(locator.find_leader(&self.group_id), self)]
            }
        }
    )*};
}

implement_for_one_group!(
    JoinGroupRequest,
    SyncGroupRequest,
    HeartbeatRequest,
    LeaveGroupRequest,
    ConsumerGroupHeartbeatRequest,
    OffsetCommitRequest,
    TxnOffsetCommitRequest,
    OffsetDeleteRequest
);

macro_rules! implement_for_group_list {
    ($request:ident, $group_ids:ident, $results:ident) => {
        impl ProxiedRequest for messages::$request {
            fn split_by_leader(mut self, locator: &GroupLocator, _: i16) -> Parts<Self> {
                let group_ids = std::mem::take(&mut self.$group_ids);
                let build_request = |group_ids| {
                    let mut request = self.clone();
                    request.$group_ids = group_ids;
                    request
                };
                locator.split_items(group_ids, |group_id| group_id, build_request)
            }

            fn merge_response(merged: &mut Self::Response, other: Self::Response) {
                merged.$results.extend(other.$results);
            }
        }
    };
}

implement_for_group_list!(DeleteGroupsRequest, groups_names, results);
implement_for_group_list!(DescribeGroupsRequest, groups, groups);
implement_for_group_list!(ConsumerGroupDescribeRequest, group_ids, groups);

impl ProxiedRequest for messages::OffsetFetchRequest {
    fn split_by_leader(mut self, locator: &GroupLocator, version: i16) -> Parts<Self> {
        if version < 8 {
            return vec![(locator.find_leader(&self.group_id), self)];
        }
        let groups = std::mem::take(&mut self.groups);
        locator.split_items(groups, |group| &group.group_id, |part| self.clone().with_groups(part))
    }

    fn merge_response(merged: &mut Self::Response, other: Self::Response) {
        merged.groups.extend(other.groups);
    }
}

/// A client asks every broker, so each lists only the groups whose coordinator it appears to be,
/// unless `lists_all_groups`.
impl ProxiedRequest for messages::ListGroupsRequest {
    fn split_by_leader(self, locator: &GroupLocator, _: i16) -> Parts<Self> {
        let ClientRoutes { map, view, .. } = &locator.routes;
        let shard_ids = map.list_coordinator_shards().into_iter();
        let leaders =
            BTreeSet::from_iter(shard_ids.map(|shard_id| view.get_shard(shard_id).leader));
        leaders.into_iter().map(|leader| (leader, self.clone())).collect()
    }

    fn requests_all_groups(&self) -> bool {
        self.unknown_tagged_fields.contains_key(&ALL_GROUPS_TAG)
    }

    fn merge_response(merged: &mut Self::Response, other: Self::Response) {
        merged.error_code = merged.error_code.max(other.error_code);
        merged.groups.extend(other.groups);
    }

    fn adapt_response(
        response: &mut Self::Response,
        locator: &GroupLocator,
        caller: &GroupCaller<'_>,
        is_forwarded: bool,
    ) {
        if locator.lists_all_groups {
            if !is_forwarded || !locator.has_same_leaders(&caller.broker.operations.access.cluster)
            {
                response.error_code = ResponseError::CoordinatorLoadInProgress.code();
            }
            return;
        }
        let group_count = response.groups.len();
        response.groups.retain(|group| {
            let shard_id = locator.find_shard(&group.group_id);
            shard_id.and_then(|id| locator.routes.find_coordinator(id)) == Some(locator.own_id)
        });
        let omits_groups = response.groups.len() < group_count;
        if !is_forwarded || (omits_groups && !caller.has_stable_replay_nodes(locator.arrival_time))
        {
            response.error_code = ResponseError::CoordinatorLoadInProgress.code();
        }
    }
}

async fn forward_part<R: GroupRequest>(
    client: &Client,
    caller: &GroupCaller<'_>,
    min_send_time: Duration,
    leader: Option<NodeId>,
    request: &R,
) -> Result<R::Response> {
    check_route(client)?;
    let leader =
        leader.ok_or_else(|| RequestError::not_leader("the group's shard has no leader"))?;
    let (mut body, version) = (BytesMut::new(), caller.version);
    request.encode(&mut body, version).map_err(RequestError::invalid_request)?;
    let cluster = &client.access.cluster;
    // The coordinator identifies a connection by the whole ID.
    let mut origin =
        RequestOrigin::new(ExchangeId(caller.connection_id), caller.origin.catalog_index);
    let mut peer_time = None;
    if !cluster.map.load().supports(Feature::RequestOrder) {
        let age = cluster.environment.get_time_since_boot() - min_send_time;
        origin.legacy_time_us = cluster.environment.get_wall_time_us() - age.as_micros() as i64;
    } else if !READ_KEYS.map(|key| key as i16).contains(&R::KEY) {
        let (readings, channel) = (&client.peer_clock_readings, Channel::GroupRpc);
        peer_time =
            Some(cluster.convert_to_peer_time(readings, leader, channel, min_send_time).await?);
    }
    let request = ForwardGroupRequest {
        client: ForwardedClient {
            identity: caller.principal.identity.clone(),
            client_id: caller.client_id.into(),
            remote_address: caller.remote_address.into(),
            origin,
            min_send_time: peer_time,
            connection_flags: caller.connection_flags.list_entries(),
        },
        api_key: R::KEY,
        version,
        body: body.freeze(),
    };
    let (mut body, flags) = cluster.peers.call(leader, Channel::GroupRpc, request).await?;
    caller.connection_flags.merge_entries(flags);
    Decodable::decode(&mut body, version).map_err(RequestError::timed_out)
}

/// Also returns whether storage nodes have answered all parts. `min_send_time` is a time since boot.
pub(crate) async fn proxy_request<R: ProxiedRequest>(
    client: &Client,
    caller: &GroupCaller<'_>,
    min_send_time: Duration,
    request: R,
    lists_all_groups: bool,
) -> (R::Response, bool) {
    let locator = &GroupLocator {
        routes: client.create_routes(),
        namespace: caller.principal.get_group_namespace(),
        own_id: client.access.cluster.config.node_id,
        arrival_time: Instant::now(),
        lists_all_groups,
    };
    let answer_part = |(leader, part): (_, R)| async move {
        let (mut response, is_forwarded) = if leader == Some(locator.own_id) {
            (part.coordinate(caller).await, true)
        } else {
            match forward_part(client, caller, min_send_time, leader, &part).await {
                Ok(response) => (response, true),
                Err(error) => {
                    tracing::debug!(error.message, "cannot forward a group request");
                    (part.coordinate(caller).await, false)
                }
            }
        };
        R::adapt_response(&mut response, locator, caller, is_forwarded);
        (response, is_forwarded)
    };
    let parts = request.split_by_leader(locator, caller.version);
    let merge_parts = |(mut merged, are_all_forwarded), (response, is_forwarded)| {
        R::merge_response(&mut merged, response);
        (merged, are_all_forwarded && is_forwarded)
    };
    let responses = join_all(parts.into_iter().map(answer_part)).await;
    responses.into_iter().reduce(merge_parts).expect("a request has at least one part")
}
