//! Stops a peer that does not speak the cluster's protocol version. Release 0.3 cannot learn that
//! version from the cluster map, since it cannot decode the map's tagged fields.

use std::time::Duration;

use forklog_cluster::{Cluster, RequestError, Result};
use forklog_core::NodeId;
use forklog_core::catalog::ClusterMap;

const CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// `connection_version` is the highest one that both nodes speak.
pub(super) fn check_peer_version(cluster: &Cluster, connection_version: u32) -> Result<()> {
    let version = cluster.map.load().protocol_version;
    if connection_version < version.min(cluster.config.get_max_protocol_version()) {
        return Err(RequestError::refused(format!(
            "the cluster uses protocol version {version}, but this node speaks \
             {connection_version} at most: upgrade it, or raise max_protocol_version"
        )));
    }
    Ok(())
}

/// A replay node of release 0.3 must decode a map before it accepts a refusal. No node adopts this
/// one, since it has no member.
pub(super) fn create_memberless_map(cluster: &Cluster) -> ClusterMap {
    let (current, mut map) = (cluster.map.load(), ClusterMap::default());
    map.version = current.version;
    map.cluster_uid = current.cluster_uid;
    map.protocol_version = current.protocol_version;
    map
}

/// Returns once `peer` is an outdated replay node. Without its connections, it joins again as a guest.
pub(super) async fn wait_for_outdated_replay_node(
    cluster: &Cluster,
    peer: NodeId,
    connection_version: u32,
) {
    if connection_version == cluster.config.get_max_protocol_version() {
        return std::future::pending().await;
    }
    while check_peer_version(cluster, connection_version).is_ok()
        || !cluster.map.load().replay.nodes.contains_key(&peer)
    {
        tokio::time::sleep(CHECK_INTERVAL).await;
    }
}
