//! How a replay node finds the cluster map, enters it, and follows it.

use std::sync::Arc;
use std::time::Duration;

use forklog_api::{NodeConfig, NodeRole};
use forklog_cluster::protocol::{GetMap, GetMapForReplayNode, RegisterReplayNode};
use forklog_cluster::{
    Cluster, RequestError, Result, TrafficClass, check_protocol_version, list_peer_addresses,
    publish_map, read_stored_map, store_map,
};
use forklog_core::membership::NodeState;
use forklog_core::replay::ReplayAddresses;
use forklog_env::Pool;
use forklog_kafka::protocol::ResponseError;
use tokio::time::{Instant, sleep, timeout};

pub const MISSING_MAP_REASON: &str =
    "this replay node has not joined a cluster through its seed_addresses yet; see its log";

const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// A failure is logged at every so many attempts.
const ATTEMPTS_PER_WARNING: usize = 40;
/// After a restart at another address, the ID is in use until the controller misses the heartbeats.
const MAX_REFUSAL_DURATION: Duration = Duration::from_secs(5);
const STORE_RETRY_DELAY: Duration = Duration::from_secs(1);

fn get_addresses(config: &NodeConfig) -> ReplayAddresses {
    ReplayAddresses {
        peer_address: config.get_advertised_peer_address().into(),
        kafka_address: config.get_advertised_kafka_address().into(),
        http_address: config.get_advertised_http_address(),
        rack: config.rack.clone(),
    }
}

pub(crate) fn is_registered(cluster: &Cluster) -> bool {
    let (map, config) = (cluster.map.load(), &cluster.config);
    map.replay
        .nodes
        .get(&config.node_id)
        .is_some_and(|node| node.addresses == get_addresses(config))
}

/// A replay node is ready while clients are routed to it, and it reaches the storage nodes.
/// A map below `routed_version` can precede the failure of the node's previous process.
pub(crate) fn check_readiness(cluster: &Cluster, routed_version: u64) -> Result<(), String> {
    let map = cluster.map.load();
    match map.replay.nodes.get(&cluster.config.node_id) {
        None => Err(MISSING_MAP_REASON.into()),
        Some(node) if node.state != NodeState::Active => Err(format!("the node is {}", node.state)),
        Some(_) if !cluster.gossip.get_view().has_majority => {
            Err("the node reaches no majority of the storage nodes".into())
        }
        Some(node)
            if !node.is_available || map.version < routed_version || !is_registered(cluster) =>
        {
            Err("the controller does not route clients to this node yet".into())
        }
        Some(_) if !cluster.has_map_lease() => {
            Err("no storage node has confirmed the node's cluster map".into())
        }
        Some(_) => Ok(()),
    }
}

/// Asks the seeds and the known storage nodes in turn. Until this succeeds, the node has no map and
/// no peers, so it serves nothing.
async fn fetch_map(cluster: &Cluster, turn: usize) -> Result<()> {
    let (config, mut own_map) = (&cluster.config, cluster.map.load_full());
    if own_map.version == 0 {
        own_map = read_stored_map(&cluster.environment, config).await.unwrap_or_default().into();
    }
    let peers = list_peer_addresses(config, &own_map.topology);
    let contacts = Vec::from_iter(config.seed_addresses.iter().chain(peers.values()));
    let contact = contacts[turn % contacts.len()];
    let create_error = |cause: &str| RequestError::not_leader(format!("{contact}: {cause}"));
    let result = cluster.peers.call_address(contact, GetMap).await;
    let map = result.map_err(|error| create_error(&error.message))?;
    if map.version == 0 {
        return Err(create_error("it is not in a cluster yet"));
    }
    if own_map.predecessor_uids.contains(&map.cluster_uid) {
        return Err(create_error("a restore has replaced its cluster"));
    }
    if ![0, map.get_origin_uid()].contains(&own_map.get_origin_uid()) {
        let message = format!("data_dir is of another cluster than {contact}; erase it");
        return Err(RequestError::refused(message));
    }
    if ![0, map.cluster_uid].contains(&cluster.get_process_identity().cluster_uid) {
        let message = format!("{contact} was restored from a backup");
        return Err(RequestError::new(ResponseError::InconsistentClusterId, message));
    }
    map.check_node_role(config.node_id, NodeRole::Replay).map_err(RequestError::refused)?;
    let request =
        GetMapForReplayNode { requires_authentication: config.is_authentication_required() };
    match cluster.peers.call_address(contact, request).await {
        Err(error) if error.is_retriable() => return Err(create_error(&error.message)),
        result => publish_map(cluster, result?),
    }
    Ok(())
}

async fn join_cluster(cluster: &Cluster, turn: usize) -> Result<()> {
    fetch_map(cluster, turn).await?;
    if is_registered(cluster) {
        return Ok(());
    }
    let request = RegisterReplayNode {
        cluster_uid: cluster.map.load().cluster_uid,
        node_id: cluster.config.node_id,
        addresses: get_addresses(&cluster.config),
    };
    cluster.call_controller(TrafficClass::Production, request).await
}

/// Joins whenever `is_connected` is false, since this node's map may then lack the current addresses.
async fn maintain_registration(
    cluster: Arc<Cluster>,
    is_connected: impl Fn() -> bool,
    require_restart: impl FnOnce(&str),
) {
    let (mut attempt_count, mut first_refusal_time) = (0, None);
    loop {
        if is_connected() && is_registered(&cluster) {
            first_refusal_time = None;
        } else {
            match join_cluster(&cluster, attempt_count).await {
                Ok(()) => first_refusal_time = None,
                Err(error) if error.is(ResponseError::InconsistentClusterId) => {
                    return require_restart(&error.message);
                }
                Err(error) if error.is_retriable() => {
                    if attempt_count % ATTEMPTS_PER_WARNING == 0 {
                        tracing::warn!(error.message, "cannot join the cluster; retrying");
                    }
                }
                Err(error) => {
                    let refusal_time = first_refusal_time.get_or_insert_with(Instant::now);
                    if refusal_time.elapsed() > MAX_REFUSAL_DURATION {
                        let reason = format!("cannot join the cluster: {}", error.message);
                        return cluster.environment.stop_node(&reason).await;
                    }
                }
            }
            attempt_count += 1;
        }
        sleep(CHECK_INTERVAL).await;
    }
}

async fn follow_maps(cluster: Arc<Cluster>) {
    let mut applied_version = 0;
    loop {
        check_protocol_version(&cluster).await;
        let map = cluster.map.load_full();
        if map.version > applied_version {
            cluster.peers.set_addresses(&cluster.config, &map);
            applied_version = map.version;
        }
        let _ = timeout(STORE_RETRY_DELAY, cluster.gossip.map_changed.notified()).await;
    }
}

/// The stored map only supplies addresses, for a restart after the seeds have left the cluster. It has
/// its own task, since the disk can hang.
async fn store_maps(cluster: Arc<Cluster>) {
    let mut stored_version = 0;
    loop {
        let map = cluster.map.load_full();
        if map.version > stored_version {
            match store_map(&cluster.environment, &cluster.config, &map).await {
                Ok(()) => stored_version = map.version,
                Err(error) => {
                    tracing::error!(%error, "cannot store the cluster map; retrying");
                    sleep(STORE_RETRY_DELAY).await;
                }
            }
        }
        sleep(CHECK_INTERVAL).await;
    }
}

/// `is_connected` tells whether the controller has accepted the last heartbeat.
pub(crate) fn spawn_membership_tasks(
    cluster: &Arc<Cluster>,
    is_connected: impl Fn() -> bool + Send + 'static,
    require_restart: impl FnOnce(&str) + Send + 'static,
) {
    let environment = &cluster.environment;
    environment.spawn(
        Pool::Background,
        maintain_registration(cluster.clone(), is_connected, require_restart),
    );
    environment.spawn(Pool::Background, follow_maps(cluster.clone()));
    environment.spawn(Pool::Background, store_maps(cluster.clone()));
}
