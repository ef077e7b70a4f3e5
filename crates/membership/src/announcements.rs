//! A node's new address enters the map through the controller, whose majority can need that node.
//! Until then, the node announces the address to each peer, and afterwards to each absent one.

use std::collections::BTreeSet;
use std::time::Duration;

use forklog_cluster::protocol::AnnounceAddress;
use forklog_cluster::{Cluster, PeerVerification, RequestError, Result};
use forklog_core::NodeId;
use forklog_replication::ProcessIdentity;
use futures::future::join_all;
use tokio::time::timeout;

use crate::contacts::list_contacts;

/// The receiver can wait 2 s for an answer from the outdated address.
const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_secs(4);

fn list_addresses(cluster: &Cluster) -> Vec<String> {
    cluster.peers.list_addresses(&cluster.config, &cluster.map.load()).into_values().collect()
}

/// Uses `address` for `node_id` if the sender answers there, and no member answers at the old one.
pub(crate) async fn accept_announcement(
    cluster: &Cluster,
    node_id: NodeId,
    identity: ProcessIdentity,
    address: String,
) -> Result<Vec<String>> {
    let (config, map) = (&cluster.config, cluster.map.load_full());
    let is_same_cluster = identity.cluster_uid == map.cluster_uid;
    let Some(entry) = map.topology.nodes.get(&node_id).filter(|_| is_same_cluster) else {
        return Err(RequestError::not_leader(format!("this cluster has no node {node_id}")));
    };
    if config.initial_nodes.iter().all(|initial| initial.node_id != node_id)
        && let PeerVerification::Unconfirmed(_) =
            cluster.peers.verify_process(node_id, identity).await
        && cluster.peers.dialer.probe_address(&address).await.is_ok_and(|found| found == identity)
    {
        cluster.peers.record_announcement(node_id, entry.peer_address.clone(), address);
        cluster.gossip.map_changed.notify_one();
    }
    Ok(list_addresses(cluster))
}

/// Returns the addresses that the node at `address` knows, or none if it does not answer.
pub(crate) async fn send_announcement(cluster: &Cluster, address: &str) -> Vec<String> {
    let peer_address = cluster.config.get_advertised_peer_address().into();
    let call = cluster.peers.call_address(address, AnnounceAddress { peer_address });
    timeout(ANNOUNCEMENT_TIMEOUT, call).await.ok().and_then(Result::ok).unwrap_or_default()
}

/// Announces this node's address to its contacts, its peers and `further_addresses`. Returns the
/// addresses that they know, which can be those of other nodes that have moved.
pub(crate) async fn announce_address(
    cluster: &Cluster,
    mut further_addresses: BTreeSet<String>,
) -> BTreeSet<String> {
    let own_address = cluster.config.get_advertised_peer_address();
    further_addresses.extend(list_contacts(&cluster.config).into_iter().map(str::to_owned));
    further_addresses.extend(list_addresses(cluster));
    further_addresses.remove(own_address);
    let announcements = further_addresses.iter().map(|address| send_announcement(cluster, address));
    join_all(announcements).await.into_iter().flatten().collect()
}
