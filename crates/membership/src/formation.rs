//! Forms a new cluster, only on request: an empty disk can also be an erased one.
//!
//! The request starts the controller's Raft group, whose leader then commits the first map. Gating
//! only that entry would let erased voters form a second group and trust their empty logs.

use std::io;
use std::sync::atomic::Ordering;
use std::time::Duration;

use forklog_api::{ClusterFormation, FORMATION_REQUEST_FILE_NAME, NodeConfig};
use forklog_cluster::protocol::{
    FormationState, GetFormationState, MembershipRequest, PeerRequest, StartFormation,
};
use forklog_cluster::{Cluster, RequestError, Result, TrafficClass, wait_for_map};
use forklog_core::NodeId;
use futures::future::join_all;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::contacts::list_contacts;
use crate::membership::Membership;
use crate::offers::MEMBER_TIMEOUT;

/// The members of an existing cluster contact a started node within three report intervals.
pub(crate) const DISCOVERY_DURATION: Duration = Duration::from_secs(3);
const PEER_TIMEOUT: Duration = Duration::from_secs(2);
const FORMATION_TIMEOUT: Duration = Duration::from_secs(8);
/// A replay node's response to a guest's membership request.
pub const REPLAY_NODE_REFUSAL: &str = "this node admits no other";

pub(crate) fn list_initial_node_ids(config: &NodeConfig) -> Vec<NodeId> {
    config.get_initial_nodes().iter().map(|initial| initial.node_id).collect()
}

pub(crate) fn get_formation_state(membership: &Membership) -> Result<FormationState> {
    let is_cluster_known = membership.cluster.get_process_identity().cluster_uid != 0
        || membership.cluster.gossip.get_view().highest_catalog_index > 0;
    if !is_cluster_known {
        membership.formation.declined_offers.lock().check_formation()?;
    }
    Ok(FormationState {
        is_cluster_known,
        initial_node_ids: list_initial_node_ids(&membership.cluster.config),
        uptime: membership.formation.start_time.elapsed(),
        boot_id: membership.formation.boot_id,
    })
}

/// Answers the initial node that has got `cluster init`. It forms a cluster only from states with an
/// `uptime` of `DISCOVERY_DURATION`, so the seeds have that long to start.
pub(crate) async fn verify_formation_state(membership: &Membership) -> Result<FormationState> {
    let state = get_formation_state(membership)?;
    if !state.is_cluster_known && state.uptime >= DISCOVERY_DURATION {
        check_seeds(&membership.cluster).await?;
    }
    Ok(state)
}

/// Returns `None` if that is unknown. A replay node tells it only in its handshake.
async fn is_seed_in_cluster(cluster: &Cluster, address: &str) -> Option<bool> {
    let query = async {
        Some(match cluster.peers.call_address(address, GetFormationState).await {
            Ok(state) => state.is_cluster_known,
            Err(error) if error.message == REPLAY_NODE_REFUSAL => {
                cluster.peers.dialer.probe_address(address).await.ok()?.cluster_uid != 0
            }
            Err(_) => return None,
        })
    };
    timeout(MEMBER_TIMEOUT, query).await.ok()?
}

/// Fails unless each seed answers that it has no cluster. One that does not answer can have the data
/// of a cluster whose initial nodes were erased. The sender of the request asks the initial nodes.
async fn check_seeds(cluster: &Cluster) -> Result<()> {
    let mut addresses = list_contacts(&cluster.config);
    for node in &cluster.config.initial_nodes {
        addresses.remove(node.peer_address.as_str());
    }
    let queries = addresses.iter().map(|address| is_seed_in_cluster(cluster, address));
    let states = join_all(Vec::from_iter(queries)).await;
    for (address, state) in addresses.iter().zip(states) {
        let problem = match state {
            Some(false) => continue,
            Some(true) => "is in a cluster already; for a separate cluster,",
            None => {
                "does not answer, and can have the cluster's data; start it, or, if it has none,"
            }
        };
        return Err(RequestError::not_leader(format!(
            "its seed {address} {problem} remove it from seed_addresses"
        )));
    }
    Ok(())
}

/// `boot_id` keeps a delayed request from reaching a node that was erased since.
pub(crate) fn start_formation(membership: &Membership, boot_id: u64) -> Result<()> {
    let state = get_formation_state(membership)?;
    if state.boot_id != boot_id {
        return Err(RequestError::not_leader("it has restarted; retry"));
    }
    membership.formation.is_requested.fetch_or(!state.is_cluster_known, Ordering::Relaxed);
    membership.cluster.gossip.map_changed.notify_one();
    Ok(())
}

/// Requests the formation for a standalone node, and for one whose launcher has left its file.
pub async fn load_formation_request(membership: &Membership) -> io::Result<()> {
    let (disk, data_dir) =
        (&membership.cluster.environment.disk, &membership.cluster.config.data_dir);
    let has_file =
        disk.list_directory(data_dir).await?.iter().any(|name| name == FORMATION_REQUEST_FILE_NAME);
    if has_file {
        disk.remove_file(&data_dir.join(FORMATION_REQUEST_FILE_NAME)).await?;
    }
    let (map, is_requested) =
        (membership.cluster.map.load(), has_file || membership.cluster.config.is_standalone());
    membership.formation.is_requested.store(is_requested, Ordering::Relaxed);
    if map.version == 0 {
        tracing::info!("{}", explain_missing_map(membership));
    } else if membership.cluster.config.is_standalone()
        && map.topology.iter_members().nth(1).is_some()
    {
        return Err(io::Error::other(
            "its cluster has other nodes: set seed_addresses, since without them this node would \
             form a second cluster after an erasure of its disk",
        ));
    }
    Ok(())
}

/// Returns when the node may serve clients. The only member of a cluster elects itself at once, but
/// its disk can be a block snapshot from before a growth, which only the later members can show.
pub async fn wait_for_later_members(membership: &Membership) {
    if membership.formation.has_started_alone {
        sleep_until(membership.formation.start_time + DISCOVERY_DURATION).await;
    }
}

/// Returns what a node without a cluster map waits for.
pub fn explain_missing_map(membership: &Membership) -> &'static str {
    if membership.cluster.config.get_initial_nodes().is_empty() {
        "the node has not joined: it waits for one of seed_addresses"
    } else if membership.formation.is_requested() {
        "the cluster has not formed: it waits for all initial nodes"
    } else {
        "the node has no cluster: it waits for a peer that has one, or for `forklog cluster init` \
         if the cluster is new"
    }
}

async fn call_initial_node<R: PeerRequest<Service = MembershipRequest>>(
    cluster: &Cluster,
    node_id: NodeId,
    request: R,
) -> Result<R::Response> {
    let result = async {
        timeout(PEER_TIMEOUT, cluster.call(node_id, TrafficClass::Production, request)).await?
    }
    .await;
    result.map_err(|RequestError { message, .. }| {
        RequestError::not_leader(format!(
            "a new cluster needs all of initial_nodes, but node {node_id} failed: {message}"
        ))
    })
}

/// Returns false if an initial node knows of a cluster.
async fn start_formation_everywhere(cluster: &Cluster, node_ids: &[NodeId]) -> Result<bool> {
    let states = loop {
        let start_time = Instant::now();
        let query = |&id| call_initial_node(cluster, id, GetFormationState);
        let results: Vec<Result<FormationState>> = join_all(node_ids.iter().map(query)).await;
        if results.iter().flatten().any(|state| state.is_cluster_known) {
            return Ok(false);
        }
        let states = results.into_iter().collect::<Result<Vec<_>>>()?;
        for (node_id, FormationState { initial_node_ids, .. }) in node_ids.iter().zip(&states) {
            if initial_node_ids != node_ids {
                return Err(RequestError::refused(format!(
                    "initial_nodes has the IDs {initial_node_ids:?} on node {node_id}, but \
                     {node_ids:?} on node {}",
                    cluster.config.node_id
                )));
            }
        }
        let uptime = states.iter().map(|state| state.uptime).min().unwrap_or_default();
        match DISCOVERY_DURATION.checked_sub(uptime.saturating_sub(start_time.elapsed())) {
            Some(remaining_time) => sleep(remaining_time).await,
            None => break states,
        }
    };
    let start = |(&node_id, FormationState { boot_id, .. })| {
        call_initial_node(cluster, node_id, StartFormation { boot_id })
    };
    futures::future::try_join_all(node_ids.iter().zip(states).map(start)).await?;
    Ok(true)
}

/// Forms a cluster of the initial nodes unless one exists. It can be repeated, also concurrently.
pub async fn initialize_cluster(cluster: &Cluster) -> Result<ClusterFormation> {
    let node_ids = list_initial_node_ids(&cluster.config);
    let form_cluster = async {
        if cluster.map.load().version > 0 {
            return Ok(false);
        }
        if node_ids.is_empty() {
            return Err(RequestError::refused(format!(
                "node {} has no initial_nodes; send the request to an initial node",
                cluster.config.node_id
            )));
        }
        let is_new = start_formation_everywhere(cluster, &node_ids).await?;
        while wait_for_map(cluster, 1).await.is_err() {}
        Ok(is_new)
    };
    let is_new = timeout(FORMATION_TIMEOUT, form_cluster).await??;
    let node_ids = cluster.map.load().topology.iter_members().map(|(node_id, _)| node_id).collect();
    Ok(ClusterFormation { is_new, node_ids })
}
