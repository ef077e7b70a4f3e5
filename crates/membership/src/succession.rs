//! Stops a node whose cluster a restore has replaced, since whatever it acknowledged would be lost.

use std::sync::Arc;

use forklog_cluster::protocol::GetMap;
use forklog_cluster::{Cluster, list_peer_addresses, mark_as_superseded};
use forklog_core::catalog::ClusterMap;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use tokio::time::timeout;

use crate::offers::MEMBER_TIMEOUT;

/// Whether `other` was restored from a backup of the cluster of `map`, or of a predecessor of it.
fn can_be_successor(other: &ClusterMap, map: &ClusterMap) -> bool {
    other.get_origin_uid() == map.get_origin_uid()
        && !map.predecessor_uids.contains(&other.cluster_uid)
}

/// Whether the cluster `other_uid` answers at an address in this node's configuration.
async fn is_at_configured_address(cluster: &Cluster, other_uid: u64) -> bool {
    let initial_addresses = cluster.config.get_initial_nodes().into_iter().map(|n| n.peer_address);
    let probe_address = |address: String| async move {
        let probe = timeout(MEMBER_TIMEOUT, cluster.peers.dialer.probe_address(&address)).await;
        matches!(probe, Ok(Ok(identity)) if identity.cluster_uid == other_uid)
    };
    let addresses = initial_addresses.chain(cluster.config.seed_addresses.iter().cloned());
    join_all(addresses.map(probe_address)).await.contains(&true)
}

/// Returns the UID of a restored cluster that answers at the addresses of most members that both
/// clusters have. A single node of a drill that starts on a member's machine stops nothing.
async fn find_successor(cluster: &Cluster) -> Option<u64> {
    let (map, own_identity) = (cluster.map.load_full(), cluster.get_process_identity());
    let probe_member = |(node_id, address): (_, String)| async move {
        let probe = timeout(MEMBER_TIMEOUT, cluster.peers.dialer.probe_address(&address));
        let identity = probe.await.ok()?.ok()?;
        (identity.node_id == node_id && identity.is_foreign_to(&own_identity))
            .then_some((identity.cluster_uid, address))
    };
    let mut addresses = list_peer_addresses(&cluster.config, &map.topology);
    addresses.retain(|&node_id, _| node_id != own_identity.node_id && map.version > 0);
    let mut probes = FuturesUnordered::from_iter(addresses.into_iter().map(probe_member));
    let mut found_uids = Vec::new();
    while let Some(result) = probes.next().await {
        let Some((other_uid, address)) = result else { continue };
        found_uids.push(other_uid);
        let call = timeout(MEMBER_TIMEOUT, cluster.peers.call_address(&address, GetMap));
        let Ok(Ok(other)) = call.await else { continue };
        let is_in_other = |id| other.topology.iter_members().any(|(other_id, _)| other_id == id);
        let common_count = map.topology.iter_members().filter(|(id, _)| is_in_other(*id)).count();
        let found_count = found_uids.iter().filter(|&&uid| uid == other.cluster_uid).count();
        // Two restores from one predecessor both inherit its addresses, which a drill does not use.
        if can_be_successor(&other, &map)
            && 2 * found_count > common_count
            && (other.predecessor_uids.contains(&map.cluster_uid)
                || is_at_configured_address(cluster, other.cluster_uid).await)
        {
            return Some(other.cluster_uid);
        }
    }
    None
}

pub(crate) async fn stop_if_superseded(cluster: Arc<Cluster>) {
    if let Some(successor_uid) = find_successor(&cluster).await {
        let reason =
            mark_as_superseded(&cluster.environment, &cluster.config, successor_uid, None).await;
        cluster.environment.stop_node(&reason).await
    }
}
