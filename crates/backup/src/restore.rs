//! Writes one node's data directory from a backup, with the identity that a plan has chosen.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use forklog_api::CLUSTER_MAP_FILE_NAME;
use forklog_cluster::{CLUSTER_UID_FILE_NAME, INCOMPLETE_RESTORE_FILE_NAME, lock_data_directory};
use forklog_core::catalog::ClusterMap;
use forklog_core::{Feature, NodeId, encode};
use forklog_env::Environment;
use forklog_replication::mark_as_restored;
use forklog_storage::{raise_checked_file_version, write_checked_file};

use crate::archive::ArchiveReader;
use crate::creation::is_ignored;
use crate::manifest::{Manifest, read_value};
use crate::plan::RestorePlan;

/// Release 0.4 refuses a directory that has a file of this version.
const STATE_FILE_VERSION: u32 = 5;

async fn write_uid_file(environment: &Environment, path: &Path, cluster_uid: u64) -> Result<()> {
    write_checked_file(environment, path, &encode(&cluster_uid)).await?;
    Ok(raise_checked_file_version(environment, path, STATE_FILE_VERSION).await?)
}

async fn extract_node(
    environment: &Environment,
    (manifest, archive): (Manifest, ArchiveReader),
    plan: &RestorePlan,
    data_directory: &Path,
) -> Result<()> {
    let (disk, mut directories) = (&*environment.disk, BTreeSet::new());
    for entry in &manifest.files {
        let path = data_directory.join(&entry.path);
        let directory = path.parent().context("the manifest has an empty path")?;
        if directories.insert(directory.to_owned()) {
            disk.create_directory(directory).await?;
        }
        archive.extract_file(disk, entry, &path).await?;
    }
    for directory in directories {
        disk.sync_directory(&directory).await?;
    }
    let map_path = data_directory.join(CLUSTER_MAP_FILE_NAME);
    let mut map: ClusterMap =
        read_value(environment, &map_path).await?.context("the backup has no cluster map")?;
    map.protocol_version = map.protocol_version.max(Feature::RestoreIsolation.get_version());
    map.set_restored_identity(
        plan.cluster_uid,
        plan.predecessor_uids.clone(),
        plan.revokes_credentials,
    );
    write_checked_file(environment, &map_path, &encode(&map)).await?;
    for name in manifest.state.disks.keys() {
        mark_as_restored(environment, &data_directory.join(name)).await?;
    }
    Ok(())
}

/// Fills the empty `data_directory`. Returns false if an earlier call has finished that.
pub async fn restore_node(
    environment: &Environment,
    backup_directory: &Path,
    plan_path: &Path,
    node_id: NodeId,
    data_directory: &Path,
) -> Result<bool> {
    let (disk, plan_name) = (&*environment.disk, plan_path.display());
    let plan = read_value::<RestorePlan>(environment, plan_path).await?;
    let plan =
        plan.with_context(|| format!("{plan_name} does not exist; see `forklog restore plan`"))?;
    let digest = plan.manifest_digests.get(&node_id);
    let digest = *digest.with_context(|| format!("{plan_name} has no node {node_id}"))?;
    disk.create_directory(data_directory).await?;
    let _lock = lock_data_directory(environment, data_directory).await?;

    let has_plan_uid = async |path: &Path| {
        anyhow::Ok(read_value(environment, path).await? == Some(plan.cluster_uid))
    };
    let marker_path = data_directory.join(INCOMPLETE_RESTORE_FILE_NAME);
    let uid_path = data_directory.join(CLUSTER_UID_FILE_NAME);
    // A second use of the plan would start a second history with the same identity.
    let receipt_path = plan_path.with_added_extension(format!("node-{node_id}.used"));
    if !has_plan_uid(&marker_path).await? {
        let is_plan_used = has_plan_uid(&receipt_path).await?;
        if is_plan_used && has_plan_uid(&uid_path).await? {
            return Ok(false);
        }
        ensure!(
            disk.list_directory(data_directory).await?.iter().all(|name| is_ignored(name)),
            "the data directory {} is not empty; move its content away, or erase it",
            data_directory.display()
        );
        ensure!(
            !is_plan_used,
            "{plan_name} has already restored node {node_id}; to restore the cluster again, make a \
             new plan, and to replace this node's disk, start it empty"
        );
    }
    let mut source = None;
    if digest.is_some() {
        let manifest = Manifest::read(environment, backup_directory, node_id).await?;
        let manifest = manifest.filter(|manifest| Some(manifest.compute_digest()) == digest);
        let manifest = manifest.with_context(|| {
            let directory = backup_directory.display();
            format!("{directory} lacks the backup of node {node_id} that {plan_name} was made for")
        })?;
        source = Some((manifest, ArchiveReader::open(disk, backup_directory, node_id).await?));
    }

    write_uid_file(environment, &marker_path, plan.cluster_uid).await?;
    if let Some(source) = source {
        extract_node(environment, source, &plan, data_directory).await?;
    }
    write_uid_file(environment, &uid_path, plan.cluster_uid).await?;
    let receipt = write_uid_file(environment, &receipt_path, plan.cluster_uid).await;
    receipt.context("cannot record the use of the plan; its directory must be writable")?;
    disk.remove_file(&marker_path).await?;
    disk.sync_directory(data_directory).await?;
    Ok(true)
}
