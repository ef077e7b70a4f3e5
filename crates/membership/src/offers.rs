//! Members offer their map to an empty node at a member's address. That node is either the erased
//! member, or a node of a new cluster that has got its address.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use forklog_api::{InitialNode, NodeConfig};
use forklog_cluster::protocol::{FormationState, GetFormationState, GetMap};
use forklog_cluster::{Cluster, RequestError, Result, publish_map};
use forklog_core::catalog::ClusterMap;
use forklog_core::membership::Topology;
use futures::future::join_all;
use tokio::time::{Instant, timeout};

use crate::contacts::list_contacts;
use crate::formation::{DISCOVERY_DURATION, list_initial_node_ids};
use crate::membership::{Membership, list_replica_statuses};

pub(crate) const MEMBER_TIMEOUT: Duration = Duration::from_secs(1);
/// A member offers its map to one absent member every 500 ms, in turn.
const OFFER_VALIDITY: Duration = Duration::from_secs(10);

/// What this node has concluded from the offers that it has not adopted.
#[derive(Default)]
pub(crate) struct DeclinedOffers {
    foreign_cluster_uid: Option<u64>,
    /// The time and the sender's address of the last offer that can be of this node's cluster.
    last_undecided: Option<(Instant, String)>,
    /// The senders of the maps that can be of an abandoned history.
    logged_addresses: BTreeSet<String>,
    /// The time, the unknown sender's address and the version of the last offered map that descends
    /// from this node's.
    last_successor: Option<(Instant, String, u64)>,
}

impl DeclinedOffers {
    /// Fails while a cluster contacts this node, and can be the one that its settings mean.
    pub fn check_formation(&self) -> Result<()> {
        match &self.last_undecided {
            Some((time, address)) if time.elapsed() < DISCOVERY_DURATION => {
                Err(RequestError::not_leader(format!(
                    "the cluster at {address} has a member with its node_id and address; add that \
                     address to seed_addresses to rejoin, or set another cluster_id for a new cluster"
                )))
            }
            _ => Ok(()),
        }
    }

    /// Fails while a node that the map of `map_version` lacks offers a successor of that map.
    pub fn check_no_later_member(&self, map_version: u64) -> Result<()> {
        match &self.last_successor {
            Some((time, address, version))
                if *version > map_version && time.elapsed() < OFFER_VALIDITY =>
            {
                Err(RequestError::refused(describe_later_member(address)))
            }
            _ => Ok(()),
        }
    }
}

fn describe_later_member(address: &str) -> String {
    format!(
        "the node at {address} has joined after this node's cluster map, and can have later \
         records; restart this node with seed_addresses={address}, or, if the cluster was restored \
         from a backup, erase that node's data_dir"
    )
}

/// Whether `topology` has every address in `initial_nodes` and `seed_addresses`. A removed node
/// keeps its address.
fn has_configured_addresses(topology: &Topology, config: &NodeConfig) -> bool {
    let has_initial_node = |InitialNode { node_id, peer_address }: &InitialNode| {
        topology.nodes.get(node_id).is_some_and(|entry| entry.peer_address == *peer_address)
    };
    let has_seed = |seed: &String| topology.nodes.values().any(|entry| entry.peer_address == *seed);
    config.initial_nodes.iter().all(has_initial_node) && config.seed_addresses.iter().all(has_seed)
}

/// Whether a member in `topology` has other `initial_nodes`, or has the map and the ID of one of this
/// node's. If that one is in this node's cluster, it supplies the map at its configured address.
async fn has_contradicting_member(cluster: &Cluster, topology: &Topology) -> bool {
    let initial_ids = &list_initial_node_ids(&cluster.config);
    let is_contradicting = async |node_id, address| {
        let Some(state) = query_formation_state(cluster, address).await else { return false };
        let has_other_ids =
            !state.initial_node_ids.is_empty() && state.initial_node_ids != *initial_ids;
        state.is_cluster_known && (has_other_ids || initial_ids.contains(&node_id))
    };
    let members = topology
        .iter_members()
        .filter(|(node_id, _)| !initial_ids.is_empty() && *node_id != cluster.config.node_id);
    let checks = members.map(|(node_id, entry)| is_contradicting(node_id, &entry.peer_address));
    join_all(Vec::from_iter(checks)).await.contains(&true)
}

async fn query_formation_state(cluster: &Cluster, address: &str) -> Option<FormationState> {
    timeout(MEMBER_TIMEOUT, cluster.peers.call_address(address, GetFormationState)).await.ok()?.ok()
}

/// Whether the node at `address` can have joined after a backup from which a contact of this empty
/// node is restored. That contact is still a member in `topology`, so it can supply the map instead.
async fn can_be_later_node(cluster: &Cluster, topology: &Topology, address: &str) -> bool {
    let contacts = list_contacts(&cluster.config);
    if contacts.contains(address) {
        return false;
    }
    let addresses = topology.iter_members().map(|(_, entry)| entry.peer_address.as_str());
    let member_contacts = addresses.filter(|address| contacts.contains(address));
    let probe = |address| timeout(MEMBER_TIMEOUT, cluster.peers.dialer.probe_address(address));
    let results = join_all(Vec::from_iter(member_contacts.map(probe))).await;
    results.iter().any(|result| !matches!(result, Ok(Ok(peer)) if peer.cluster_uid == 0))
        && (query_formation_state(cluster, address).await)
            .is_none_or(|state| state.initial_node_ids.is_empty())
}

/// Adopts the map of the node at `address` if it lists this node, and agrees with its settings.
pub(crate) async fn consider_offer(
    membership: &Membership,
    address: &str,
    cluster_uid: u64,
) -> Result<()> {
    let (cluster, declined) = (&membership.cluster, &membership.formation.declined_offers);
    let own_uid = cluster.get_process_identity().cluster_uid;
    let is_declined = membership.formation.is_requested()
        || declined.lock().foreign_cluster_uid == Some(cluster_uid);
    if own_uid != cluster_uid && (own_uid != 0 || is_declined) {
        return Ok(());
    }
    let map: Arc<ClusterMap> = cluster.peers.call_address(address, GetMap).await?;
    if map.cluster_uid != cluster_uid || !map.topology.nodes.contains_key(&cluster.config.node_id) {
        return Ok(());
    }
    // While another known member remains, that one supplies the map. The sender can have joined
    // after the backup from which this cluster was restored.
    let own_map = cluster.map.load_full();
    let view = cluster.gossip.get_view().clone();
    let is_replaced = |id| {
        id == cluster.config.node_id
            || map.topology.is_removed(id) && !view.live_nodes.contains_key(&id)
    };
    if !own_map.topology.iter_members().all(|(node_id, _)| is_replaced(node_id)) {
        if !map.lineage.diverges_from(&own_map.lineage, own_map.version) {
            let mut declined = declined.lock();
            declined.last_successor = Some((Instant::now(), address.into(), map.version));
            if !view.has_majority
                && membership.formation.start_time.elapsed() >= DISCOVERY_DURATION
                && declined.logged_addresses.insert(address.into())
            {
                tracing::warn!("{}", describe_later_member(address));
            }
        }
        return Ok(());
    }
    if own_uid == 0 {
        let is_first =
            declined.lock().last_undecided.replace((Instant::now(), address.to_owned())).is_none();
        if has_contradicting_member(cluster, &map.topology).await {
            *declined.lock() =
                DeclinedOffers { foreign_cluster_uid: Some(cluster_uid), ..Default::default() };
            return Ok(());
        }
        if !has_configured_addresses(&map.topology, &cluster.config) {
            if is_first {
                tracing::warn!(
                    "the cluster at {address} has a member with this node_id, but not all of this \
                     node's seed_addresses and initial_nodes; to rejoin it, set seed_addresses={address}"
                );
            }
            return Ok(());
        }
        if can_be_later_node(cluster, &map.topology, address).await {
            if declined.lock().logged_addresses.insert(address.into()) {
                tracing::warn!(
                    "ignoring the cluster map of the node at {address} until a node in seed_addresses \
                     or initial_nodes answers; if the cluster was restored from a backup, erase that \
                     node's data_dir; otherwise set seed_addresses={address}"
                );
            }
            return Ok(());
        }
    }
    adopt_contact_map(membership, address, map).await;
    Ok(())
}

/// Adopts `map` of the node at `address`, unless that can have joined after the backup from which this
/// node's cluster was restored.
pub(crate) async fn adopt_contact_map(
    membership: &Membership,
    address: &str,
    map: Arc<ClusterMap>,
) {
    let (cluster, own_map) = (&membership.cluster, membership.cluster.map.load_full());
    let statuses = list_replica_statuses(membership);
    // A restored cluster has a lineage of its own only once its controller has recovered.
    let can_be_abandoned = map.lineage.diverges_from(&own_map.lineage, own_map.version)
        || !statuses.is_empty() && statuses.iter().all(|(_, status)| status.is_recovering);
    // A copy of a one-node cluster has no other source, and would go on leading beside its peers.
    let has_peer = own_map.topology.iter_members().nth(1).is_some();
    if can_be_abandoned && has_peer {
        let probe = timeout(MEMBER_TIMEOUT, cluster.peers.dialer.probe_address(address));
        let Ok(Ok(identity)) = probe.await else { return };
        if !own_map.topology.nodes.contains_key(&identity.node_id) {
            if membership.formation.declined_offers.lock().logged_addresses.insert(address.into()) {
                tracing::error!(
                    "ignoring the cluster map of the unknown node at {address}, since one of the two \
                     data directories can be outdated; if the cluster was restored from a backup, \
                     erase that node's data_dir; otherwise start an earlier peer of this node, or \
                     erase this node's data_dir"
                );
            }
            return;
        }
    }
    publish_map(cluster, map);
}
