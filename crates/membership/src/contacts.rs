//! Finds out which clusters run at the addresses in `seed_addresses` and `initial_nodes`. Another
//! cluster with the same `cluster_id` can have taken over any of them.

use std::collections::BTreeSet;
use std::time::Duration;

use forklog_api::NodeConfig;
use forklog_cluster::Cluster;
use futures::future::join_all;
use tokio::time::timeout;

const PROBE_TIMEOUT: Duration = Duration::from_secs(1);

/// The configured addresses of other nodes.
pub(crate) fn list_contacts(config: &NodeConfig) -> BTreeSet<&str> {
    let initial_addresses = config.initial_nodes.iter().map(|node| &node.peer_address);
    let addresses = config.seed_addresses.iter().chain(initial_addresses).map(String::as_str);
    addresses.filter(|address| *address != config.get_advertised_peer_address()).collect()
}

/// Returns the `cluster_uid` of each contact that answers and has one.
async fn list_contact_uids(cluster: &Cluster) -> Vec<u64> {
    let probe = |address| timeout(PROBE_TIMEOUT, cluster.peers.dialer.probe_address(address));
    let results = join_all(list_contacts(&cluster.config).into_iter().map(probe)).await;
    let identities = results.into_iter().filter_map(|result| result.ok()?.ok());
    identities.map(|identity| identity.cluster_uid).filter(|uid| *uid != 0).collect()
}

pub(crate) async fn are_contacts_in_different_clusters(cluster: &Cluster) -> bool {
    list_contacts(&cluster.config).len() > 1
        && BTreeSet::from_iter(list_contact_uids(cluster).await).len() > 1
}

/// Returns an error message if the settings, and the cluster that they name, contradict `data_dir`.
/// One foreign contact among several is no evidence: its own `data_dir` can be the wrong one.
pub(crate) async fn detect_foreign_directory(cluster: &Cluster) -> Option<String> {
    let (config, claiming_uid) = (&cluster.config, cluster.get_claiming_cluster_uid()?);
    if cluster.gossip.get_view().live_nodes.keys().any(|node_id| *node_id != config.node_id) {
        return None;
    }
    let (own_uid, uids) =
        (cluster.get_process_identity().cluster_uid, list_contact_uids(cluster).await);
    let claiming_count = uids.iter().filter(|uid| **uid == claiming_uid).count();
    let required_count = list_contacts(config).len().clamp(1, 2);
    (claiming_count >= required_count && !uids.contains(&own_uid)).then(|| {
        format!(
            "the data directory {} belongs to another cluster: its cluster UID is {own_uid:016x}, \
             but the nodes in initial_nodes and seed_addresses have {claiming_uid:016x}; start the \
             node with its own data directory, or with an empty one",
            config.data_dir.display()
        )
    })
}

/// Whether a process with this node's ID, other than this one, answers at its advertised address.
pub(crate) async fn is_own_address_taken(cluster: &Cluster) -> bool {
    let (own, address) =
        (cluster.get_process_identity(), cluster.config.get_advertised_peer_address());
    let identity = cluster.peers.dialer.probe_address(address).await;
    identity.is_ok_and(|other| other.node_id == own.node_id && other.boot_id != own.boot_id)
}
