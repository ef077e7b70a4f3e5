//! The description of one node's backup. It is written last, so a backup without one is incomplete.

use std::collections::BTreeMap;
use std::path::{Component, Path, PathBuf};

use anyhow::{Context, Result, ensure};
use forklog_cluster::BACKUP_MANIFEST_SUFFIX;
use forklog_core::membership::{Group, Topology};
use forklog_core::{NodeId, decode};
use forklog_encoding::wire_format;
use forklog_env::Environment;
use forklog_replication::DiskSummary;
use forklog_storage::read_checked_file;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub(crate) const SHARDS_DIRECTORY: &str = "shards";
pub(crate) const CONTROLLER_DIRECTORY: &str = "controller";

#[derive(Serialize, Deserialize)]
pub(crate) struct FileEntry {
    /// Relative to the data directory.
    pub path: PathBuf,
    /// In the archive.
    pub position: u64,
    pub length: u64,
    pub checksum: u64,
}

/// Identifies the state of a data directory.
#[derive(PartialEq, Serialize, Deserialize)]
pub(crate) struct DirectoryState {
    pub node_id: NodeId,
    pub cluster_uid: u64,
    pub predecessor_uids: Vec<u64>,
    pub map_version: u64,
    pub topology: Topology,
    /// By the directory of the Raft host.
    pub disks: BTreeMap<String, DiskSummary>,
}

impl DirectoryState {
    /// Whether the node's own map has it as a member of a group.
    pub fn has_replicas(&self) -> bool {
        let mut groups = self.topology.iter_groups();
        groups.any(|(_, group)| group.configuration.iter_members().any(|id| id == self.node_id))
    }
}

#[wire_format]
pub(crate) struct Manifest {
    /// The groups in which the node is a voter that has lost its data, and has not caught up.
    #[tag(1)]
    pub recovering_groups: Vec<Group>,
    /// Release 0.4 lists no such group. It is false below protocol version 7, so that 0.4 can read it.
    #[tag(2)]
    pub lists_recovering_groups: bool,
    pub state: DirectoryState,
    pub files: Vec<FileEntry>,
}

#[derive(Debug, Serialize)]
pub struct NodeSummary {
    pub node_id: NodeId,
    pub file_count: usize,
    pub byte_count: u64,
}

/// Returns the value in a state file, or `None` if the file does not exist.
pub(crate) async fn read_value<T: DeserializeOwned>(
    environment: &Environment,
    path: &Path,
) -> Result<Option<T>> {
    let value = read_checked_file(environment, path).await?.map(|bytes| decode(&bytes));
    value.transpose().with_context(|| format!("{} is another kind of file", path.display()))
}

pub(crate) fn get_manifest_path(backup_directory: &Path, node_id: NodeId) -> PathBuf {
    backup_directory.join(format!("node-{node_id}{BACKUP_MANIFEST_SUFFIX}"))
}

pub(crate) fn parse_manifest_name(name: &str) -> Option<NodeId> {
    name.strip_prefix("node-")?.strip_suffix(BACKUP_MANIFEST_SUFFIX)?.parse().ok()
}

impl Manifest {
    pub async fn read(
        environment: &Environment,
        backup_directory: &Path,
        node_id: NodeId,
    ) -> Result<Option<Self>> {
        let path = get_manifest_path(backup_directory, node_id);
        let Some(manifest) = read_value::<Self>(environment, &path).await? else { return Ok(None) };
        let (path, stored_id) = (path.display(), manifest.state.node_id);
        ensure!(stored_id == node_id, "{path} is the manifest of node {stored_id}");
        let mut components = manifest.files.iter().flat_map(|file| file.path.components());
        ensure!(
            components.all(|component| matches!(component, Component::Normal(_))),
            "{path} names a file outside the data directory"
        );
        Ok(Some(manifest))
    }

    pub fn compute_digest(&self) -> u64 {
        crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Nvme, &forklog_core::encode(self))
    }

    pub fn get_summary(&self) -> NodeSummary {
        NodeSummary {
            node_id: self.state.node_id,
            file_count: self.files.len(),
            byte_count: self.files.iter().map(|file| file.length).sum(),
        }
    }
}
