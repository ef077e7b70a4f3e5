//! The files that name a data directory's owner, and keep its copy of the cluster map.

use std::io;
use std::path::PathBuf;

use anyhow::ensure;
use forklog_api::{CLUSTER_MAP_FILE_NAME, NodeConfig};
use forklog_core::catalog::ClusterMap;
use forklog_core::{NodeId, decode, encode};
use forklog_env::Environment;
use forklog_storage::{
    raise_checked_file_version, read_checked_file, retry_while_full, write_checked_file,
};
use serde::de::DeserializeOwned;

/// The protocol version minus the version of the file `node`.
const FILE_VERSION_OFFSET: u32 = 2;
pub const OWNER_FILE_NAME: &str = "node";
pub const CLUSTER_UID_FILE_NAME: &str = "cluster-uid";
pub const AUTHENTICATION_FILE_NAME: &str = "authentication-required";
/// It exists while the controller has not confirmed the stored map of a node that had lost one.
const UNCONFIRMED_MAP_FILE_NAME: &str = "cluster-map-unconfirmed";

/// `cluster_id`, `node_id`, and the IDs of `initial_nodes`.
pub type DirectoryOwner = (String, NodeId, Vec<NodeId>);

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
pub async fn check_directory_owner(
    environment: &Environment,
    config: &NodeConfig,
) -> anyhow::Result<()> {
    let node_ids: Vec<_> = config.get_initial_nodes().iter().map(|node| node.node_id).collect();
    let is_joining = node_ids.is_empty();
    let (path, expected) = (
        config.data_dir.join(OWNER_FILE_NAME),
        (config.cluster_id.clone(), config.node_id, node_ids),
    );
    match read_replaceable_file::<DirectoryOwner>(environment, &path).await? {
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
    let file_version = config.get_max_protocol_version() - FILE_VERSION_OFFSET;
    retry_while_full(|| raise_checked_file_version(environment, &path, file_version)).await?;
    check_authentication(environment, config).await
}

/// Refuses to open the replicas of a node that has had `admin_password_hash` to anonymous clients.
async fn check_authentication(
    environment: &Environment,
    config: &NodeConfig,
) -> anyhow::Result<()> {
    if config.is_replay_node() {
        return Ok(());
    }
    let path = config.data_dir.join(AUTHENTICATION_FILE_NAME);
    let names = environment.disk.list_directory(&config.data_dir).await?;
    if names.iter().any(|name| name == AUTHENTICATION_FILE_NAME) {
        ensure!(
            config.is_authentication_required(),
            "admin_password_hash is not set, but this node has run with it: set it, or delete {} \
             to serve clients without a credential",
            path.display()
        );
    } else if config.is_authentication_required() {
        retry_while_full(|| write_checked_file(environment, &path, &[])).await?;
    }
    Ok(())
}

/// Returns the UID of the cluster that a storage node's replicas belong to, or 0 for none. It has a
/// file of its own, since `map` is stored only after the replicas exist, and can be lost.
pub(crate) async fn load_cluster_uid(
    environment: &Environment,
    config: &NodeConfig,
    map: &ClusterMap,
) -> io::Result<u64> {
    let path = config.data_dir.join(CLUSTER_UID_FILE_NAME);
    Ok(read_replaceable_file(environment, &path).await?.unwrap_or(map.cluster_uid))
}

/// Call it before a replica of that cluster is created.
pub async fn store_cluster_uid(
    environment: &Environment,
    config: &NodeConfig,
    cluster_uid: u64,
) -> io::Result<()> {
    let path = config.data_dir.join(CLUSTER_UID_FILE_NAME);
    if read_replaceable_file(environment, &path).await? == Some(cluster_uid) {
        return Ok(());
    }
    write_checked_file(environment, &path, &encode(&cluster_uid)).await
}

pub(crate) async fn load_map(
    environment: &Environment,
    config: &NodeConfig,
) -> io::Result<ClusterMap> {
    Ok(read_replaceable_file(environment, &get_map_path(config)).await?.unwrap_or_default())
}

/// Returns `None` unless the data directory is readable and belongs to a cluster.
pub async fn read_stored_map(environment: &Environment, config: &NodeConfig) -> Option<ClusterMap> {
    load_map(environment, config).await.ok().filter(|map| map.version > 0)
}

pub(crate) async fn is_stored_map_unconfirmed(
    environment: &Environment,
    config: &NodeConfig,
) -> io::Result<bool> {
    let names = environment.disk.list_directory(&config.data_dir).await?;
    Ok(names.iter().any(|name| name == UNCONFIRMED_MAP_FILE_NAME))
}

/// Set it before an unconfirmed map is stored, and clear it after a confirmed one is.
pub async fn set_stored_map_unconfirmed(
    environment: &Environment,
    config: &NodeConfig,
    is_unconfirmed: bool,
) -> io::Result<()> {
    let path = config.data_dir.join(UNCONFIRMED_MAP_FILE_NAME);
    match (is_stored_map_unconfirmed(environment, config).await?, is_unconfirmed) {
        (false, true) => write_checked_file(environment, &path, &[]).await,
        (true, false) => environment.disk.remove_file(&path).await,
        _ => Ok(()),
    }
}

pub async fn store_map(
    environment: &Environment,
    config: &NodeConfig,
    map: &ClusterMap,
) -> io::Result<()> {
    // A copy of the child's disk can be from before its import.
    let encoded = encode(&map.without_announced_splits());
    write_checked_file(environment, &get_map_path(config), &encoded).await
}
