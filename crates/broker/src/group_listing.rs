//! ListGroups. A client asks every node for the groups that it coordinates, so a shard without a leader,
//! or one that moves between two of these requests, would be in no response.

use std::io;
use std::time::Duration;

use forklog_cluster::{Cluster, ClusterView};
use forklog_core::catalog::ClusterMap;
use forklog_kafka::protocol::ResponseError;
use forklog_kafka::protocol::messages::{ListGroupsRequest, ListGroupsResponse};
use futures::future::BoxFuture;
use tokio::time::{Instant, sleep, timeout};

use crate::client::Client;
use crate::group_caller::GroupCaller;
use crate::group_requests::GroupRequest;

/// Above the time between a client's list of the nodes and the last of its requests.
const MIN_LEADERSHIP_AGE: Duration = Duration::from_secs(1);
/// Above the time that a disconnected client takes to reconnect and to receive Metadata.
const BROKER_REFRESH_DURATION: Duration = Duration::from_secs(2);
/// A node that is ready receives the first reports of all leaders within this time.
const FIRST_REPORT_TIMEOUT: Duration = Duration::from_secs(1);
const FIRST_REPORT_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// When the shard's leader replaced one that this node knew. Only the nodes that knew it must refuse.
fn find_last_move(view: &ClusterView, shard_id: u32) -> Option<Instant> {
    let [term_start, previous_term_start] = view.get_shard(shard_id).term_starts;
    previous_term_start.and(term_start)
}

/// Whether each coordinator's shard has a leader, and none has moved since a client can have begun the
/// listing whose request arrived at `arrival_time`.
pub(crate) fn has_old_coordinators(cluster: &Cluster, arrival_time: Instant) -> bool {
    let view = cluster.gossip.get_view();
    let is_old =
        |time: Option<Instant>| time.is_none_or(|time| time + MIN_LEADERSHIP_AGE <= arrival_time);
    let is_settled = |id| view.get_shard(id).leader.is_some() && is_old(find_last_move(&view, id));
    is_old(cluster.get_last_split_time())
        && is_old(cluster.get_last_replay_move())
        && cluster.map.load().list_coordinator_shards().into_iter().all(is_settled)
}

/// Returns once this node has known a leader of each shard with groups.
async fn wait_for_first_leaders(cluster: &Cluster) {
    let lacks_leader = |shard_id| cluster.gossip.get_view().get_shard(shard_id).term == 0;
    let is_waiting = |map: &ClusterMap| {
        map.version > 0 && map.list_coordinator_shards().into_iter().any(lacks_leader)
    };
    while is_waiting(&cluster.map.load()) {
        sleep(FIRST_REPORT_POLL_INTERVAL).await;
    }
}

/// Fails if a coordinator is newer than the connection. librdkafka drops a broker that one Metadata
/// response lacks, and asks only the others for their groups until a new connection refreshes its list.
pub(crate) fn check_broker_list(client: &Client) -> io::Result<()> {
    let cluster = &client.access.cluster;
    let view = cluster.gossip.get_view();
    let shard_ids = cluster.map.load().list_coordinator_shards().into_iter();
    let last_move = match cluster.config.is_replay_node() {
        true => cluster.get_last_replay_move(),
        false => shard_ids.filter_map(|id| find_last_move(&view, id)).max(),
    };
    let last_move = last_move.max(cluster.get_last_split_time());
    if client.profile.is_forklog_client() || last_move <= Some(client.accept_time) {
        return Ok(());
    }
    let mut times =
        client.broker.listing_disconnects[usize::from(client.principal.is_agent())].lock();
    times.retain(|_, time| time.elapsed() < BROKER_REFRESH_DURATION);
    times.insert(client.principal.key, Instant::now());
    Err(io::Error::other(
        "a group coordinator is newer than the connection of a ListGroups request",
    ))
}

impl GroupCaller<'_> {
    /// Whether [`check_broker_list`] has just disconnected the principal. Its next listing is
    /// addressed to the old brokers too, since only that listing makes it reconnect.
    fn may_have_old_broker_list(&self) -> bool {
        let times = self.broker.listing_disconnects[usize::from(self.principal.is_agent())].lock();
        let time = times.get(&self.principal.key).filter(|_| !self.is_forklog_client);
        time.is_some_and(|time| time.elapsed() < BROKER_REFRESH_DURATION)
    }

    /// Whether `move_time` precedes the first request of the client's listing. `forklog-client` opens
    /// all its connections before that request, and repeats them all after an error.
    fn precedes_listing(&self, move_time: Instant, arrival_time: Instant) -> bool {
        move_time + MIN_LEADERSHIP_AGE <= arrival_time
            && (!self.is_forklog_client || move_time < self.min_send_instant)
    }

    /// Whether the client also asks the other replay nodes, which list the groups that this one omits.
    pub(crate) fn has_stable_replay_nodes(&self, arrival_time: Instant) -> bool {
        let last_move = self.broker.operations.access.cluster.get_last_replay_move();
        last_move.is_none_or(|time| self.precedes_listing(time, arrival_time))
            && !self.may_have_old_broker_list()
    }

    /// Whether each shard with groups has a leader, and has not moved since the client's first request.
    fn has_stable_coordinators(&self, arrival_time: Instant) -> bool {
        let cluster = &self.broker.operations.access.cluster;
        let (view, led_ids) = (cluster.gossip.get_view(), self.broker.replicas.list_led_shards());
        let is_old = |term_start| self.precedes_listing(term_start, arrival_time);
        if !cluster.get_last_split_time().is_none_or(is_old) {
            return false;
        }
        cluster.map.load().list_coordinator_shards().into_iter().all(|shard_id| {
            let shard = view.get_shard(shard_id);
            let is_own = shard.leader.map(|leader| leader == cluster.config.node_id);
            is_own == Some(led_ids.contains(&shard_id))
                && find_last_move(&view, shard_id).is_none_or(is_old)
        })
    }
}

impl GroupRequest for ListGroupsRequest {
    fn coordinate<'a>(self, caller: &'a GroupCaller<'_>) -> BoxFuture<'a, Self::Response> {
        Box::pin(async move {
            let (context, arrival_time) = (caller.create_context(false), Instant::now());
            let cluster = &caller.broker.operations.access.cluster;
            let _ = timeout(FIRST_REPORT_TIMEOUT, wait_for_first_leaders(cluster)).await;
            let coordinator = caller.broker.coordinators.select(caller.principal);
            let response = coordinator.list_groups(&context, self).await;
            if caller.has_stable_coordinators(arrival_time) && !caller.may_have_old_broker_list() {
                return response;
            }
            let error = ResponseError::CoordinatorLoadInProgress;
            ListGroupsResponse::default().with_error_code(error.code())
        })
    }
}
