//! Keeps stock clients away from a node that cannot serve them. `journal/decisions/client-failover.md` has
//! each client's behaviour.

use std::io;
use std::mem::replace;
use std::time::Duration;

use forklog_cluster::{Cluster, RequestError, Result};
use forklog_core::replay::ReplayNode;
use forklog_core::{LogId, TopicId};
use forklog_kafka::protocol::ResponseError;
use forklog_kafka::protocol::messages::{ApiKey, FindCoordinatorResponse, ListOffsetsResponse};
use tokio::time::Instant;

use crate::client::Client;
use crate::client_profile::ClientLibrary;

/// A node in a minority serves the shards that it knows, but then makes an idle client try another.
const MINORITY_DISCOVERY_TIME: Duration = Duration::from_secs(1);
/// A client that refreshes its metadata leaves a former leader within this time.
const MISROUTED_LOOKUP_TIMEOUT: Duration = Duration::from_secs(1);
/// librdkafka sends a FindCoordinator request at most this often.
const MAX_COORDINATOR_LOOKUP_COUNT: u8 = 3;

/// What the checks of this module remember of a connection.
#[derive(Clone)]
pub(crate) struct DiscoveryState {
    /// Since when each of aiokafka's ListOffsets has named a partition that this node does not lead.
    misrouted_lookup_time: Option<Instant>,
    /// The last silent loss of a node that needs no further error on this connection.
    reported_loss_time: Option<Instant>,
    /// Likewise, the last version of the set of replay nodes.
    reported_replay_version: u32,
    /// A digest of the serving nodes of that version.
    reported_replay_digest: u64,
    /// The lookups of a group's coordinator that have found none.
    failed_lookup_count: u8,
    pub has_produced: bool,
}

impl DiscoveryState {
    pub fn new(cluster: &Cluster) -> Self {
        let replay_set = &cluster.map.load().replay;
        Self {
            misrouted_lookup_time: None,
            reported_loss_time: cluster.gossip.get_view().silent_loss_time,
            reported_replay_version: replay_set.version,
            reported_replay_digest: replay_set.create_router().compute_node_digest(),
            failed_lookup_count: 0,
            has_produced: false,
        }
    }
}

/// Fails once after a change of the serving replay nodes. A change of the hot partitions concerns only
/// the client that reads one of `logs` here, and should now read it elsewhere.
fn check_replay_routes(
    client: &mut Client,
    mut logs: impl Iterator<Item = (TopicId, LogId)>,
) -> Result<()> {
    let (cluster, state) = (&client.access.cluster, &mut client.discovery);
    let replay_set = &cluster.map.load().replay;
    if replace(&mut state.reported_replay_version, replay_set.version) == replay_set.version {
        return Ok(());
    }
    let (router, node_id) = (replay_set.create_router(), cluster.config.node_id);
    let digest = router.compute_node_digest();
    if replace(&mut state.reported_replay_digest, digest) == digest
        && logs.all(|(root_id, log_id)| router.find_leader(root_id, log_id) == Some(node_id))
    {
        return Ok(());
    }
    Err(RequestError::not_leader("the replay nodes have changed; refresh the metadata, and retry"))
}

/// Fails while the client's routes do not lead to this node, or it has no lease on its map.
pub(crate) fn check_route(client: &Client) -> Result<()> {
    let cluster = &client.access.cluster;
    if cluster.config.is_replay_node() {
        cluster.check_map_lease()?;
        let map = cluster.map.load();
        if !map.replay.nodes.get(&cluster.config.node_id).is_some_and(ReplayNode::is_serving) {
            return Err(RequestError::not_leader("this replay node is out of service; retry"));
        }
    } else if client.principal.is_agent() && cluster.map.load().replay.is_in_use() {
        return Err(RequestError::not_leader("the replay nodes serve agents; retry"));
    }
    Ok(())
}

/// Fails once after each silent loss of a node. That node sends its clients no error, so only an
/// error from a live one makes them refresh their metadata before a request times out. On a replay
/// node, it fails once after each change of the client's routes. `read_logs` has the root topic and
/// the ID of each log that the connection fetches.
pub(crate) fn check_metadata_age(
    client: &mut Client,
    read_logs: impl Iterator<Item = (TopicId, LogId)>,
) -> Result<()> {
    if client.access.cluster.config.is_replay_node() {
        return check_replay_routes(client, read_logs);
    }
    let loss_time = client.access.cluster.gossip.get_view().silent_loss_time;
    if replace(&mut client.discovery.reported_loss_time, loss_time) >= loss_time
        || client.profile.is_forklog_client()
    {
        return Ok(());
    }
    Err(RequestError::not_leader("a node has failed; refresh the metadata, and retry"))
}

/// Java's producer gives up a request to a silent node only at its timeout, or when it closes all
/// connections to start again from `bootstrap.servers`. Its new connections are not affected.
pub(crate) fn is_rebootstrap_due(client: &Client) -> bool {
    let cluster = &client.access.cluster;
    cluster.config.rebootstrap_enabled
        && client.profile.get_library() == ClientLibrary::Java
        && client.discovery.has_produced
        && cluster.gossip.get_view().silent_loss_time > Some(client.accept_time)
}

/// While aiokafka resets a position, it repeats a refused ListOffsets at the same node until its
/// metadata expires, after 5 minutes. Only a closed connection makes it refresh that earlier.
pub(crate) fn check_lookup_route(
    client: &mut Client,
    version: i16,
    response: &ListOffsetsResponse,
) -> io::Result<()> {
    let mut partitions = response.topics.iter().flat_map(|topic| &topic.partitions);
    let is_misrouted = client.profile.is_aiokafka_lookup(version)
        && partitions.any(|entry| entry.error_code == ResponseError::NotLeaderOrFollower.code());
    let start_time = client.discovery.misrouted_lookup_time.unwrap_or_else(Instant::now);
    client.discovery.misrouted_lookup_time = is_misrouted.then_some(start_time);
    if is_misrouted && start_time.elapsed() > MISROUTED_LOOKUP_TIMEOUT {
        return Err(io::Error::other("the client repeats ListOffsets at a former leader"));
    }
    Ok(())
}

/// Once librdkafka's producer has spent the retries of a lookup for a group, it waits without a timeout
/// until one of its connections opens or closes. Its consumer has a timer.
pub(crate) fn check_coordinator_lookup(
    client: &mut Client,
    response: &FindCoordinatorResponse,
) -> io::Result<()> {
    if response.error_code == ResponseError::CoordinatorNotAvailable.code()
        && client.profile.may_be_librdkafka_producer()
    {
        client.discovery.failed_lookup_count += 1;
        if client.discovery.failed_lookup_count == MAX_COORDINATOR_LOOKUP_COUNT {
            return Err(io::Error::other("the client has no retry of FindCoordinator left"));
        }
    }
    Ok(())
}

/// Clients send these requests to an idle node, which an isolated one is, and stay with it for
/// as long as it responds. Only a closed connection makes them select another.
pub(crate) fn check_discovery(client: &Client, key: ApiKey, version: i16) -> io::Result<()> {
    use ApiKey::*;
    let is_discovery = match key {
        Metadata | InitProducerId => true,
        // aiokafka selects a random node for each attempt.
        FindCoordinator => !client.profile.is_aiokafka_coordinator_lookup(version),
        // Each command starts with these two, and `cluster status` and `recover` must reach any node.
        DescribeCluster | ApiVersions => !client.profile.is_forklog_client(),
        _ => false,
    };
    let view = client.access.cluster.gossip.get_view();
    if !is_discovery || view.has_majority {
        return Ok(());
    }
    let is_idle = !client.has_production_traffic && !client.has_fork_traffic;
    if view.is_isolated || (is_idle && client.accept_time.elapsed() > MINORITY_DISCOVERY_TIME) {
        return Err(client.refuse_connection("this node reaches no majority of the nodes".into()));
    }
    Ok(())
}
