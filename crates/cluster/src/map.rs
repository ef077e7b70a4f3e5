//! Distributes the cluster map and keeps a copy on disk. Every version is committed state, so a node
//! may take it from any peer. So is an announced split, which a child has committed.

use std::sync::Arc;
use std::time::Duration;

use forklog_api::NodeConfig;
use forklog_core::catalog::ClusterMap;
use forklog_core::{NodeId, ShardId, ShardSplit};
use forklog_replication::Channel;
use tokio::time::{Instant, sleep, timeout};

use crate::cluster::Cluster;
use crate::error::{RequestError, Result};
use crate::protocol::{AnnounceSplit, AwaitMap, GetMap};
use crate::traffic_class::TrafficClass;

const RETRY_DELAY: Duration = Duration::from_millis(200);
pub(crate) const PROPAGATION_TIMEOUT: Duration = Duration::from_secs(1);

/// Adopts `map` if it is newer than this node's, and its cluster has formed.
pub fn publish_map(cluster: &Cluster, map: Arc<ClusterMap>) {
    // A restored catalog has its predecessor's UID at first.
    if map.cluster_uid == 0 || cluster.map.load().predecessor_uids.contains(&map.cluster_uid) {
        return;
    }
    if !cluster.peers.dialer.process.bind_to_cluster(map.cluster_uid) {
        return tracing::error!("a peer has the map of another cluster with the same cluster_id");
    }
    update_map(cluster, |current| {
        let announced = current.iter_announced_splits();
        // A restore can undo an import.
        let announced = announced.filter(|_| map.cluster_uid == current.cluster_uid);
        let keep_split = |map: Arc<ClusterMap>, (parent_id, split)| {
            map.with_announced_split(parent_id, split).map_or(map, Arc::new)
        };
        (map.version > current.version).then(|| announced.fold(map.clone(), keep_split))
    });
}

fn update_map(
    cluster: &Cluster,
    create_successor: impl Fn(&ClusterMap) -> Option<Arc<ClusterMap>>,
) {
    let mut is_updated = false;
    cluster.map.rcu(|current| {
        let successor = create_successor(current);
        is_updated = successor.is_some();
        let Some(map) = successor else { return current.clone() };
        // The time is recorded first, so that a reader of the new map never has an older one.
        if current.replay.iter_serving_ids().ne(map.replay.iter_serving_ids()) {
            *cluster.last_replay_move.lock() = Some(Instant::now());
        }
        let is_serving = |node_id| map.replay.iter_serving_ids().any(|id| id == node_id);
        if !current.replay.iter_serving_ids().all(is_serving) {
            *cluster.last_replay_departure.lock() = Some(Instant::now());
        }
        if current.shard_table != map.shard_table {
            *cluster.last_split_time.lock() = Some(Instant::now());
        }
        map
    });
    if is_updated {
        cluster.gossip.map_changed.notify_one();
        cluster.gossip.report_changed.notify_one();
    }
}

/// Sends this node's clients to the child of a pending split.
pub fn accept_announced_split(cluster: &Cluster, announcement: AnnounceSplit) {
    let AnnounceSplit { cluster_uid, parent_id, split } = announcement;
    update_map(cluster, |current| {
        let map = current.with_announced_split(parent_id, split);
        map.filter(|map| map.cluster_uid == cluster_uid).map(Arc::new)
    });
}

/// Tells all nodes that the child of `split` has committed its import. No node stores that.
pub async fn announce_split(cluster: &Cluster, parent_id: ShardId, split: ShardSplit) {
    let map = cluster.map.load_full();
    let storage_ids = map.topology.iter_members().map(|(node_id, _)| node_id);
    let replay_ids = map.replay.iter_registered_members().map(|(node_id, _)| node_id);
    let call_node = |node_id| {
        let request = AnnounceSplit { cluster_uid: map.cluster_uid, parent_id, split };
        cluster.call(node_id, TrafficClass::Production, request)
    };
    let calls = Vec::from_iter(storage_ids.chain(replay_ids).map(call_node));
    let _ = timeout(PROPAGATION_TIMEOUT, futures::future::join_all(calls)).await;
}

/// Takes the map of `source`, unless this node has `version`.
pub(crate) async fn fetch_map(cluster: &Cluster, source: NodeId, version: u64) -> Result<()> {
    if cluster.map.load().version < version {
        let call = cluster.peers.call(source, Channel::ControlRpc, GetMap);
        publish_map(cluster, call.await?);
    }
    let create_error =
        || RequestError::not_leader(format!("this node lacks map version {version}"));
    (cluster.map.load().version >= version).then_some(()).ok_or_else(create_error)
}

pub(crate) async fn fetch_newer_maps(cluster: Arc<Cluster>) {
    loop {
        let view_changed = cluster.gossip.view_changed.notified();
        let version = cluster.map.load().version;
        let newest = cluster
            .gossip
            .get_view()
            .live_nodes
            .iter()
            // A node that joined after this node's map has no known address.
            .filter(|(id, _)| cluster.peers.has_address(**id))
            .map(|(id, report)| (report.map_version, *id))
            .max();
        let Some((newest_version, source)) =
            newest.filter(|(newest_version, _)| *newest_version > version)
        else {
            view_changed.await;
            continue;
        };
        if fetch_map(&cluster, source, newest_version).await.is_err() {
            sleep(RETRY_DELAY).await;
        }
    }
}

pub async fn wait_for_map(cluster: &Cluster, version: u64) -> Result<()> {
    let poll_version = async {
        while cluster.map.load().version < version {
            sleep(Duration::from_millis(2)).await;
        }
    };
    Ok(timeout(PROPAGATION_TIMEOUT, poll_version).await?)
}

async fn wait_for_map_on_nodes(cluster: &Cluster, version: u64, node_ids: Vec<NodeId>) {
    let call_node = |node_id| cluster.call(node_id, TrafficClass::Production, AwaitMap { version });
    let calls = futures::future::join_all(node_ids.into_iter().map(call_node));
    let _ = timeout(PROPAGATION_TIMEOUT, calls).await;
}

/// Waits briefly until the live nodes have `version`, so that a client sees its change on any node.
/// A storage node's clients do not wait for replay nodes.
pub async fn wait_for_map_everywhere(cluster: &Cluster, version: u64) {
    let mut node_ids = Vec::from_iter(cluster.gossip.get_view().live_nodes.keys().copied());
    if cluster.config.is_replay_node() {
        node_ids
            .extend(cluster.map.load().replay.iter_serving_ids().chain([cluster.config.node_id]));
    }
    wait_for_map_on_nodes(cluster, version, node_ids).await;
}

/// Waits briefly until the available replay nodes have this node's map.
pub async fn wait_for_map_on_replay_nodes(cluster: &Cluster) {
    let map = cluster.map.load_full();
    wait_for_map_on_nodes(cluster, map.version, map.replay.iter_available_ids().collect()).await;
}

impl Cluster {
    /// When this node last learned that a split has finished.
    pub fn get_last_split_time(&self) -> Option<Instant> {
        *self.last_split_time.lock()
    }

    /// When this node last learned of a change of the serving replay nodes.
    pub fn get_last_replay_move(&self) -> Option<Instant> {
        *self.last_replay_move.lock()
    }

    /// The ID that Kafka clients see. A cluster keeps it across upgrades and restores.
    pub fn format_kafka_cluster_id(&self) -> String {
        let (map, cluster_id) = (self.map.load(), &self.config.cluster_id);
        match map.has_unique_id && cluster_id == NodeConfig::DEFAULT_CLUSTER_ID {
            true => format!("{cluster_id}-{:016x}", map.get_origin_uid()),
            false => cluster_id.clone(),
        }
    }

    /// A replay node without `object_store_url` knows it from the map.
    pub fn has_object_store(&self) -> bool {
        self.config.object_store_url.is_some() || self.map.load().object_store.is_some()
    }
}
