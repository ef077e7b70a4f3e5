//! How a node enters the cluster map, and finds the map again when no peer contacts it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use forklog_api::NodeRole;
use forklog_cluster::protocol::{GetMap, JoinCluster};
use forklog_cluster::{
    Cluster, Freshness, PeerVerification, RequestError, Result, TrafficClass, change_topology,
    describe_duplicate, list_peer_addresses, publish_map, wait_for_map_everywhere,
};
use forklog_core::NodeId;
use forklog_core::catalog::{CatalogError, ClusterMap};
use forklog_core::membership::{NodeState, Topology, TopologyCommand};
use forklog_replication::ProcessIdentity;
use tokio::time::{Instant, sleep, timeout};

use crate::announcements::{announce_address, send_announcement};
use crate::contacts::{
    are_contacts_in_different_clusters, detect_foreign_directory, is_own_address_taken,
    list_contacts,
};
use crate::formation::DISCOVERY_DURATION;
use crate::membership::Membership;
use crate::offers::consider_offer;
use crate::succession::stop_if_superseded;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
const CONTACT_TIMEOUT: Duration = Duration::from_secs(2);
const FOREIGN_CONTACT_MESSAGE: &str = "the contacted node has no map of this cluster";
/// A failure is logged at every so many attempts.
const ATTEMPTS_PER_WARNING: usize = 20;

/// A removed node counts as registered, so that it gets the map and learns of its removal.
fn is_registered(
    topology: &Topology,
    node_id: NodeId,
    address: &str,
    rack: &Option<String>,
) -> bool {
    topology.nodes.get(&node_id).is_some_and(|entry| {
        entry.state == NodeState::Removed || (entry.peer_address == address && entry.rack == *rack)
    })
}

/// Refuses the `request` of a process that is not the node `node_id` of this cluster.
pub(crate) async fn check_guest(
    cluster: &Cluster,
    node_id: NodeId,
    identity: ProcessIdentity,
    request: &JoinCluster,
) -> Result<()> {
    let (map, own_identity) = (cluster.map.load_full(), cluster.get_process_identity());
    let cluster_uid = identity.cluster_uid;
    if own_identity.is_foreign_to(&identity) {
        return Err(RequestError::not_leader(FOREIGN_CONTACT_MESSAGE));
    }
    let has_other_setting =
        identity.requires_authentication != own_identity.requires_authentication;
    if map.version > 0 && request.is_new && has_other_setting {
        return Err(RequestError::refused(format!(
            "admin_password_hash must be set on all nodes or on none, but the new node and node {} \
             differ",
            own_identity.node_id
        )));
    }
    if map.version == 0 || request.is_new && cluster_uid == 0 && !cluster.peers.has_address(node_id)
    {
        return Ok(());
    }
    map.check_node_role(node_id, NodeRole::Storage).map_err(RequestError::refused)?;
    let entry = map.topology.nodes.get(&node_id);
    match cluster.peers.verify_process(node_id, identity).await {
        PeerVerification::Verified => Ok(()),
        PeerVerification::Duplicate(address) => {
            Err(RequestError::refused(describe_duplicate(node_id, &address)))
        }
        // Only a node with its data may change its address. `admit_node` checks that of a new node.
        _ if cluster_uid != 0 || request.is_new => Ok(()),
        _ if entry.is_some_and(|entry| entry.peer_address == request.peer_address) => Ok(()),
        _ => Err(RequestError::not_leader(format!(
            "the contacted node's cluster has no node {node_id} at {}",
            request.peer_address
        ))),
    }
}

/// Returns this node's map if it is newer than the sender's.
pub(crate) async fn answer_join(
    membership: &Membership,
    node_id: NodeId,
    request: JoinCluster,
) -> Result<Option<Arc<ClusterMap>>> {
    let map = membership.cluster.map.load_full();
    // The map can be from an old copy of this node, or all of its other members can have left. It
    // then has no address to ask.
    let has_no_peer = map.topology.iter_members().nth(1).is_none();
    let is_sender_unknown = !map.topology.nodes.contains_key(&node_id);
    if request.map_version > map.version && (has_no_peer || is_sender_unknown) {
        consider_offer(membership, &request.peer_address, request.cluster_uid).await?;
        if has_no_peer {
            // `check_guest` needs a map, so the sender is not verified.
            return Err(RequestError::not_leader(FOREIGN_CONTACT_MESSAGE));
        }
    }
    if request.map_version > 0 && is_sender_unknown {
        confirm_membership(&membership.cluster, node_id).await?;
    }
    admit_node(&membership.cluster, node_id, request).await
}

/// A node gets its first map after its registration. If the current map lacks it nevertheless, its
/// own map and replicas are of a history that a forced recovery has abandoned.
async fn confirm_membership(cluster: &Cluster, node_id: NodeId) -> Result<()> {
    if cluster.map.load().version == 0 {
        return Err(RequestError::not_leader("the contacted node has no cluster map yet"));
    }
    cluster.read_map(Freshness::Linearizable(TrafficClass::Production)).await?;
    if !cluster.map.load().topology.nodes.contains_key(&node_id) {
        return Err(RequestError::refused(format!(
            "node {node_id} has data of this cluster, but is no member of it, as after a forced \
             recovery; erase its data_dir to add it again"
        )));
    }
    Ok(())
}

/// Returns this node's map if it is newer. A node that is registered already needs no controller.
async fn admit_node(
    cluster: &Cluster,
    node_id: NodeId,
    request: JoinCluster,
) -> Result<Option<Arc<ClusterMap>>> {
    let JoinCluster { peer_address, rack, is_new, cluster_uid, map_version } = request;
    let map = cluster.map.load_full();
    // Another cluster with the same `cluster_id` can have taken over a former peer's address.
    if map.version == 0 || ![0, map.cluster_uid].contains(&cluster_uid) {
        return Err(RequestError::not_leader(FOREIGN_CONTACT_MESSAGE));
    }
    // After an erasure or a restore of `data_dir`, only the settings show that the cluster has grown.
    if map.topology.iter_members().nth(1).is_none()
        && list_contacts(&cluster.config).is_empty()
        && !map.topology.nodes.contains_key(&node_id)
    {
        return Err(RequestError::not_leader(format!(
            "node {} admits no other node until it runs with seed_addresses={peer_address}",
            cluster.config.node_id
        )));
    }
    if is_new {
        let check = map.topology.check_registration(node_id, &peer_address, is_new);
        check.map_err(CatalogError::from)?;
    }
    if !is_registered(&map.topology, node_id, &peer_address, &rack) {
        let command = TopologyCommand::RegisterNode { node_id, peer_address, rack, is_new };
        wait_for_map_everywhere(cluster, change_topology(cluster, command).await?).await;
    }
    Ok(Some(cluster.map.load_full()).filter(|map| map.version > map_version))
}

/// No peer reports to a removed node, or to one whose address it lacks. And this node cannot fetch
/// a newer map from a controller whose address it lacks.
fn is_possibly_cut_off(cluster: &Cluster, map: &ClusterMap) -> bool {
    let (view, entry) =
        (cluster.gossip.get_view(), map.topology.nodes.get(&cluster.config.node_id));
    entry.is_some_and(|entry| entry.state == NodeState::Removing)
        || view.controller_leader.is_none_or(|node_id| !map.topology.nodes.contains_key(&node_id))
}

/// Asks the seeds and the known peers in turn, or this node itself if it has none, and takes a newer
/// map from the answer.
async fn send_request(
    cluster: &Cluster,
    map: &ClusterMap,
    request: JoinCluster,
    turn: usize,
) -> Result<()> {
    let peers = cluster.peers.list_addresses(&cluster.config, map);
    let addresses = cluster.config.seed_addresses.iter().chain(peers.values());
    let contacts: Vec<_> = addresses.filter(|&address| *address != request.peer_address).collect();
    let Some(index) = turn.checked_rem(contacts.len()) else {
        return admit_node(cluster, cluster.config.node_id, request).await.map(drop);
    };
    if request.is_new && are_contacts_in_different_clusters(cluster).await {
        return Err(RequestError::not_leader("seed_addresses has nodes of different clusters"));
    }
    let (contact, own_uid) = (contacts[index], cluster.get_process_identity().cluster_uid);
    // A member that was restored without a backup has only the UID. With the map, it can announce
    // another address like the other members.
    if map.version == 0 && own_uid != 0 {
        let other = cluster.peers.call_address(contact, GetMap).await?;
        if other.cluster_uid == own_uid
            && other.topology.nodes.contains_key(&cluster.config.node_id)
        {
            publish_map(cluster, other);
            return Ok(());
        }
    }
    let result = cluster.peers.call_address(contact, request).await;
    let newer_map = result.map_err(|error| RequestError {
        message: format!("{contact}: {}", error.message),
        ..error
    })?;
    if let Some(newer_map) = newer_map {
        publish_map(cluster, newer_map);
    }
    Ok(())
}

/// Whether a refusal shows that this process is no member. It can also come from another cluster
/// that has taken over a contact's address, or from a restored copy of this one.
async fn is_refusal_final(cluster: &Cluster, is_outdated: bool) -> bool {
    is_outdated
        || is_own_address_taken(cluster).await
        || (cluster.get_process_identity().cluster_uid == 0
            && !are_contacts_in_different_clusters(cluster).await)
}

/// Sends a [`JoinCluster`] while this node's entry is missing or outdated, and
/// while it may be cut off from the map.
pub(crate) async fn maintain_registration(cluster: Arc<Cluster>) {
    let config = &cluster.config;
    let (peer_address, rack) = (config.get_advertised_peer_address(), &config.rack);
    let is_initial_node = !config.get_initial_nodes().is_empty();
    let (mut attempt_count, start_time) = (0, Instant::now());
    let mut peer_addresses = BTreeSet::new();
    loop {
        let map = cluster.map.load_full();
        let is_outdated = !is_registered(&map.topology, config.node_id, peer_address, rack)
            && (map.version > 0 || !is_initial_node);
        if let Some(reason) = detect_foreign_directory(&cluster).await {
            // Until then, the members of the directory's cluster may not have reported.
            if start_time.elapsed() >= DISCOVERY_DURATION {
                return cluster.environment.stop_node(&reason).await;
            }
        } else if is_outdated || is_possibly_cut_off(&cluster, &map) {
            if is_outdated && map.version > 0 && start_time.elapsed() >= DISCOVERY_DURATION {
                peer_addresses = announce_address(&cluster, peer_addresses).await;
            }
            let request = JoinCluster::new(config, &map);
            let result = send_request(&cluster, &map, request, attempt_count).await;
            attempt_count += 1;
            match result {
                Err(error)
                    if !error.is_retriable() && is_refusal_final(&cluster, is_outdated).await =>
                {
                    let reason = format!("cannot join the cluster: {}", error.message);
                    return cluster.environment.stop_node(&reason).await;
                }
                Err(error)
                    if (is_outdated || !error.is_retriable())
                        && attempt_count % ATTEMPTS_PER_WARNING == 1 =>
                {
                    tracing::warn!(error.message, "cannot register this node; retrying");
                }
                _ => {}
            }
        }
        sleep(CHECK_INTERVAL).await;
    }
}

/// Sends a [`JoinCluster`] to the members that lack this map, in turn. An erased or restored one may
/// know no address of a node that has it, and learns this node's.
pub(crate) async fn contact_absent_members(cluster: Arc<Cluster>) {
    for turn in cluster.config.node_id as usize.. {
        sleep(CHECK_INTERVAL).await;
        let (map, view) = (cluster.map.load_full(), cluster.gossip.get_view().clone());
        let member_ids = map.topology.iter_members().map(|(node_id, _)| node_id);
        let lacks_map =
            |id: &u32| view.live_nodes.get(id).is_none_or(|r| r.map_version < map.version);
        let absent_ids = Vec::from_iter(member_ids.filter(lacks_map));
        let addresses = list_peer_addresses(&cluster.config, &map.topology);
        if let Some(index) = turn.checked_rem(absent_ids.len()) {
            let request = JoinCluster::new(&cluster.config, &map);
            let address = &addresses[&absent_ids[index]];
            match timeout(CONTACT_TIMEOUT, cluster.peers.call_address(address, request)).await {
                Ok(Ok(_)) => {}
                Ok(Err(error)) if error.message == FOREIGN_CONTACT_MESSAGE => {
                    stop_if_superseded(cluster.clone()).await
                }
                // A member whose map has this node's former address needs the controller to answer.
                _ if view.controller_leader.is_none() => {
                    send_announcement(&cluster, address).await;
                }
                _ => {}
            }
        }
    }
}
