//! Distributes the cluster map and keeps a copy on disk. Every version is committed state, so a node
//! may take it from any peer.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use forklog_api::{CLUSTER_MAP_FILE_NAME, NodeConfig};
use forklog_core::catalog::ClusterMap;
use forklog_core::{NodeId, decode, encode};
use forklog_env::Environment;
use forklog_replication::Channel;
use forklog_storage::{
    raise_checked_file_version, read_checked_file, retry_while_full, write_checked_file,
};
use serde::de::DeserializeOwned;
use tokio::time::{sleep, timeout};

use super::Request;
use crate::node::{Node, TrafficClass};

const RETRY_DELAY: Duration = Duration::from_millis(200);
const PROPAGATION_TIMEOUT: Duration = Duration::from_secs(1);

fn get_map_path(config: &NodeConfig) -> PathBuf {
    config.data_dir.join(CLUSTER_MAP_FILE_NAME)
}

/// A corrupt file counts as missing, since its content can be had again.
async fn read_replaceable_file<T: DeserializeOwned>(
    environment: &Environment,
    path: &std::path::Path,
) -> io::Result<Option<T>> {
    match read_checked_file(environment, path).await {
        Err(error) if error.kind() == io::ErrorKind::InvalidData => Ok(None),
        result => result?.map(|bytes| decode(&bytes)).transpose(),
    }
}

/// Refuses a data directory that belongs to another node, whose votes this one would repeat.
pub(crate) async fn check_directory_owner(
    environment: &Environment,
    config: &NodeConfig,
) -> anyhow::Result<()> {
    let node_ids: Vec<_> = config.get_initial_nodes().iter().map(|node| node.node_id).collect();
    let is_joining = node_ids.is_empty();
    let (path, expected) =
        (config.data_dir.join("node"), (config.cluster_id.clone(), config.node_id, node_ids));
    match read_replaceable_file::<(String, NodeId, Vec<NodeId>)>(environment, &path).await? {
        Some(owner) => ensure!(
            // An initial node may switch to `seed_addresses` alone.
            (&owner.0, owner.1) == (&expected.0, expected.1)
                && (is_joining || owner.2 == expected.2),
            "the data directory {} belongs to (cluster_id, node_id, IDs of initial_nodes) {owner:?}, not {expected:?}",
            config.data_dir.display()
        ),
        None => {
            let payload = encode(&expected);
            retry_while_full(|| write_checked_file(environment, &path, &payload)).await?;
        }
    }
    // An entry of a new version can reach the WAL before the map that announces the version.
    if config.get_max_protocol_version() >= super::RELEASE_0_2_VERSION {
        retry_while_full(|| raise_checked_file_version(environment, &path)).await?;
    }
    Ok(())
}

pub(crate) async fn load_map(
    environment: &Environment,
    config: &NodeConfig,
) -> io::Result<ClusterMap> {
    Ok(read_replaceable_file(environment, &get_map_path(config)).await?.unwrap_or_default())
}

pub(crate) async fn store_map(node: &Node, map: &ClusterMap) -> io::Result<()> {
    write_checked_file(&node.environment, &get_map_path(&node.config), &encode(map)).await
}

/// Adopts `map` if it is newer than this node's, and its cluster has formed.
pub(crate) fn publish_map(node: &Node, map: Arc<ClusterMap>) {
    if map.cluster_uid == 0 {
        return;
    }
    let is_successor = |current: &ClusterMap| {
        map.version > current.version
            && (current.version == 0 || map.cluster_uid == current.cluster_uid)
    };
    let previous =
        node.map.rcu(|current| if is_successor(current) { map.clone() } else { current.clone() });
    if is_successor(&previous) {
        node.gossip.map_changed.notify_one();
        node.gossip.report_changed.notify_one();
    } else if map.version > previous.version {
        tracing::error!("a peer has the map of another cluster with the same cluster_id");
    }
}

pub(super) async fn fetch_newer_maps(node: Arc<Node>) {
    loop {
        let view_changed = node.gossip.view_changed.notified();
        let version = node.map.load().version;
        let newest = node
            .gossip
            .get_view()
            .live_nodes
            .iter()
            // A node that joined after this node's map has no known address.
            .filter(|(id, _)| node.peers.has_address(**id))
            .map(|(id, report)| (report.map_version, *id))
            .max();
        let Some((_, source)) = newest.filter(|(newest_version, _)| *newest_version > version)
        else {
            view_changed.await;
            continue;
        };
        if let Ok(map) = node.peers.call(source, Channel::ControlRpc, &Request::GetMap).await {
            publish_map(&node, map);
        }
        if node.map.load().version == version {
            sleep(RETRY_DELAY).await;
        }
    }
}

pub(crate) async fn wait_for_map(node: &Node, version: u64) -> crate::error::Result<()> {
    let poll_version = async {
        while node.map.load().version < version {
            sleep(Duration::from_millis(2)).await;
        }
    };
    Ok(timeout(PROPAGATION_TIMEOUT, poll_version).await?)
}

/// Waits briefly until all live nodes have `version`, so that a client sees its change on any node.
pub(crate) async fn wait_for_map_everywhere(node: &Arc<Node>, version: u64) {
    let (view, request) = (node.gossip.get_view().clone(), Request::AwaitMap { version });
    let node_ids = view.live_nodes.keys();
    let calls =
        node_ids.map(|&node_id| node.call::<()>(node_id, TrafficClass::Production, &request));
    let _ = timeout(PROPAGATION_TIMEOUT, futures::future::join_all(calls)).await;
}
