//! Finds out whether any node can still act on an earlier cluster map.

use std::time::Duration;

use forklog_core::NodeId;
use forklog_core::catalog::ClusterMap;
use futures::future::{join, join_all};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::cluster::Cluster;
use crate::error::Result;
use crate::map::wait_for_map;
use crate::map_lease::{REPLAY_MAP_LEASE, STORAGE_MAP_LEASE, can_serve};
use crate::protocol::{AwaitMap, GetMapState};
use crate::traffic_class::TrafficClass;

const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(2);
/// For a node whose reports have ceased.
const ABSENT_NODE_TIMEOUT: Duration = Duration::from_millis(500);
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(2);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Returns those of `node_ids` for which `has_map` does not become true in time.
async fn list_lagging_nodes<F: Future<Output = bool>>(
    cluster: &Cluster,
    node_ids: Vec<NodeId>,
    has_map: impl Fn(NodeId) -> F,
) -> Vec<NodeId> {
    let has_map = &has_map;
    let check_node = |node_id| async move {
        let poll_node = async {
            let mut interval = MIN_POLL_INTERVAL;
            while !has_map(node_id).await {
                sleep(interval).await;
                interval = MAX_POLL_INTERVAL.min(2 * interval);
            }
        };
        let is_absent = cluster.gossip.get_view().absent_nodes.contains_key(&node_id);
        let duration = if is_absent { ABSENT_NODE_TIMEOUT } else { CONFIRMATION_TIMEOUT };
        timeout(duration, poll_node).await.is_err().then_some(node_id)
    };
    join_all(Vec::from_iter(node_ids.into_iter().map(check_node)))
        .await
        .into_iter()
        .flatten()
        .collect()
}

async fn has_map(cluster: &Cluster, node_id: NodeId, version: u64) -> bool {
    cluster.call(node_id, TrafficClass::Production, AwaitMap { version }).await.is_ok()
}

/// Returns the storage nodes that do not confirm in time that they have stored the map `version`.
async fn list_lagging_storage_nodes(
    cluster: &Cluster,
    map: &ClusterMap,
    version: u64,
) -> Vec<NodeId> {
    let has_stored_map = |node_id| async move {
        let state = cluster.call(node_id, TrafficClass::Production, GetMapState).await;
        state.is_ok_and(|state| state.stored_version >= version)
    };
    let storage_ids = Vec::from_iter(map.topology.iter_members().map(|(node_id, _)| node_id));
    let mut lagging_ids = list_lagging_nodes(cluster, storage_ids.clone(), has_stored_map).await;
    // A node can lose its disk after its confirmation, and then take its map from nodes that confirm
    // only later. After a second confirmation, all of those have the map before such a loss.
    let confirmed_ids = storage_ids.into_iter().filter(|id| !lagging_ids.contains(id)).collect();
    lagging_ids.extend(list_lagging_nodes(cluster, confirmed_ids, has_stored_map).await);
    lagging_ids.sort_unstable();
    lagging_ids
}

/// The members that have not confirmed a map.
struct LaggingNodes {
    storage_ids: Vec<NodeId>,
    replay_ids: Vec<NodeId>,
    /// After it, the other storage nodes grant no lease on an earlier map.
    confirmation_time: Instant,
}

impl LaggingNodes {
    async fn query(cluster: &Cluster, map: &ClusterMap, version: u64) -> Self {
        let has_map = |node_id| has_map(cluster, node_id, version);
        let replay_ids = Vec::from_iter(map.replay.iter_members().map(|(node_id, _)| node_id));
        let check_storage_nodes =
            async { (list_lagging_storage_nodes(cluster, map, version).await, Instant::now()) };
        let ((storage_ids, confirmation_time), replay_ids) =
            join(check_storage_nodes, list_lagging_nodes(cluster, replay_ids, has_map)).await;
        Self { storage_ids, replay_ids, confirmation_time }
    }

    async fn wait_for_lease_expiry(&self) {
        for (node_ids, lease) in
            [(&self.storage_ids, STORAGE_MAP_LEASE), (&self.replay_ids, REPLAY_MAP_LEASE)]
        {
            if !node_ids.is_empty() {
                sleep_until(self.confirmation_time + lease.get_grantor_duration()).await;
            }
        }
    }
}

/// Returns the storage nodes without the map `version` if they can grant leases among themselves.
pub async fn find_side_without_map(cluster: &Cluster, version: u64) -> Result<Option<Vec<NodeId>>> {
    wait_for_map(cluster, version).await?;
    let map = cluster.map.load_full();
    let node_ids = list_lagging_storage_nodes(cluster, &map, version).await;
    Ok(can_serve(&map.topology, |id| node_ids.contains(&id)).then_some(node_ids))
}

/// Like [`find_side_without_map`]. Once it returns `None`, no node has a lease on an earlier map.
pub async fn enforce_map(cluster: &Cluster, version: u64) -> Result<Option<Vec<NodeId>>> {
    wait_for_map(cluster, version).await?;
    let map = cluster.map.load_full();
    let lagging = LaggingNodes::query(cluster, &map, version).await;
    if can_serve(&map.topology, |id| lagging.storage_ids.contains(&id)) {
        return Ok(Some(lagging.storage_ids));
    }
    lagging.wait_for_lease_expiry().await;
    Ok(None)
}

/// Returns the members that may still serve clients by a map below `version`, now or after a restart.
pub async fn list_nodes_without_map(cluster: &Cluster, version: u64) -> Result<Vec<NodeId>> {
    wait_for_map(cluster, version).await?;
    let map = cluster.map.load_full();
    let lagging = LaggingNodes::query(cluster, &map, version).await;
    // Those that have not learned of their removal still grant leases on their last map.
    let has_removed_node = map.topology.iter_members().count() < map.topology.nodes.len();
    if !lagging.storage_ids.is_empty() || has_removed_node {
        return Ok([lagging.storage_ids, lagging.replay_ids].concat());
    }
    lagging.wait_for_lease_expiry().await;
    Ok(Vec::new())
}
