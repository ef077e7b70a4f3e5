//! Writes one node's part of a backup.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::path::{self, Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use forklog_api::CLUSTER_MAP_FILE_NAME;
use forklog_cluster::{
    DirectoryOwner, INCOMPLETE_RESTORE_FILE_NAME, OWNER_FILE_NAME, SUPERSEDED_FILE_NAME,
    lock_data_directory,
};
use forklog_core::catalog::ClusterMap;
use forklog_core::membership::Group;
use forklog_core::{Feature, encode};
use forklog_env::{Disk, Environment};
use forklog_replication::DiskSummary;
use forklog_storage::write_checked_file;

use crate::archive::{ArchiveReader, write_archive};
use crate::manifest::{
    CONTROLLER_DIRECTORY, DirectoryState, Manifest, NodeSummary, SHARDS_DIRECTORY,
    get_manifest_path, read_value,
};

/// Whether the entry `name` of a data directory holds none of the node's state.
pub(crate) fn is_ignored(name: &str) -> bool {
    name == "lost+found" || name.starts_with('.') || name.ends_with(".tmp")
}

/// Returns the relative path of each file to back up.
async fn list_files(disk: &dyn Disk, data_directory: &Path) -> Result<Vec<PathBuf>> {
    let (mut pending_paths, mut file_paths) = (vec![PathBuf::new()], Vec::new());
    while let Some(path) = pending_paths.pop() {
        match disk.list_directory(&data_directory.join(&path)).await {
            Ok(mut names) => {
                names.retain(|name| !is_ignored(name) && name != SUPERSEDED_FILE_NAME);
                pending_paths.extend(names.iter().map(|name| path.join(name)));
            }
            Err(error) if error.kind() == ErrorKind::NotADirectory => file_paths.push(path),
            Err(error) => return Err(error.into()),
        }
    }
    Ok(file_paths)
}

/// Returns the manifest of `data_directory`, without its files.
pub(crate) async fn describe_directory(
    environment: &Environment,
    data_directory: &Path,
) -> Result<Manifest> {
    let names = environment.disk.list_directory(data_directory).await?;
    let has_entry = |expected: &str| names.iter().any(|name| name == expected);
    ensure!(!has_entry(INCOMPLETE_RESTORE_FILE_NAME), "its restore has not finished");
    let owner: Option<DirectoryOwner> =
        read_value(environment, &data_directory.join(OWNER_FILE_NAME)).await?;
    let map: Option<ClusterMap> =
        read_value(environment, &data_directory.join(CLUSTER_MAP_FILE_NAME)).await?;
    let (Some((_, node_id, _)), Some(map), true) = (owner, map, has_entry(SHARDS_DIRECTORY)) else {
        bail!("it is not the data directory of a storage node that is in a cluster");
    };
    let (mut disks, mut intact_groups) = (BTreeMap::new(), BTreeSet::new());
    for name in [SHARDS_DIRECTORY, CONTROLLER_DIRECTORY] {
        if has_entry(name) {
            let result = DiskSummary::read(environment, &data_directory.join(name)).await;
            // A node can stop while it creates its replica of the controller.
            let is_unfinished = name == CONTROLLER_DIRECTORY
                && !map.topology.controller.configuration.voters.contains(&node_id)
                && result.as_ref().is_err_and(|error| error.kind() == ErrorKind::NotFound);
            if !is_unfinished {
                let (summary, group_ids) = result?;
                disks.insert(name.to_owned(), summary);
                intact_groups.extend(group_ids.into_iter().map(|id| match name {
                    CONTROLLER_DIRECTORY => Group::Controller,
                    _ => Group::Shard(id),
                }));
            }
        }
    }
    let lists_recovering_groups = map.supports(Feature::RestoreIsolation);
    let ClusterMap { version: map_version, cluster_uid, predecessor_uids, topology, .. } = map;
    // A group at version 0 has not had a leader, so none of its replicas has lost anything.
    let recovering_groups =
        Vec::from_iter(topology.iter_groups().filter_map(|(group, assignment)| {
            let configuration = &assignment.configuration;
            let is_expected = configuration.version > 0 && configuration.is_voter(node_id);
            (is_expected && !intact_groups.contains(&group)).then_some(group)
        }));
    let state =
        DirectoryState { node_id, cluster_uid, predecessor_uids, map_version, topology, disks };
    Ok(Manifest { recovering_groups, lists_recovering_groups, state, files: Vec::new() })
}

/// Adds the stopped node in `data_directory`, which it only reads, to `backup_directory`. A repetition
/// verifies the result.
pub async fn create_backup(
    environment: &Environment,
    data_directory: &Path,
    backup_directory: &Path,
) -> Result<NodeSummary> {
    let disk = &*environment.disk;
    ensure!(
        !path::absolute(backup_directory)?.starts_with(path::absolute(data_directory)?),
        "the backup directory must be outside the data directory"
    );
    let _lock = lock_data_directory(environment, data_directory).await?;
    let description = describe_directory(environment, data_directory).await;
    let description =
        description.with_context(|| format!("cannot back up {}", data_directory.display()))?;
    let node_id = description.state.node_id;
    disk.create_directory(backup_directory).await?;
    if let Some(manifest) = Manifest::read(environment, backup_directory, node_id).await? {
        ensure!(
            manifest.state == description.state,
            "{} has another backup of node {node_id}; give each backup its own directory",
            backup_directory.display()
        );
        ArchiveReader::open(disk, backup_directory, node_id).await?.verify_files(&manifest).await?;
        return Ok(manifest.get_summary());
    }
    let paths = list_files(disk, data_directory).await?;
    let files = write_archive(disk, (backup_directory, node_id), data_directory, paths).await?;
    let (manifest, path) =
        (Manifest { files, ..description }, get_manifest_path(backup_directory, node_id));
    write_checked_file(environment, &path, &encode(&manifest)).await?;
    Ok(manifest.get_summary())
}
