//! Checks that the nodes' backups in one directory are one state of one cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use forklog_core::NodeId;
use forklog_core::membership::Group;
use forklog_env::Environment;
use serde::Serialize;

use crate::archive::ArchiveReader;
use crate::creation::describe_directory;
use crate::manifest::{
    CONTROLLER_DIRECTORY, DirectoryState, Manifest, NodeSummary, SHARDS_DIRECTORY,
    parse_manifest_name,
};

/// It is not empty.
pub(crate) struct BackupSet(pub BTreeMap<NodeId, Manifest>);

/// Which parts of a backup may be missing.
#[derive(Default)]
pub struct BackupOptions {
    pub excluded_ids: BTreeSet<NodeId>,
    /// Accepts a group that will need a forced recovery, because its replicas were catching up.
    pub accepts_data_loss: bool,
}

#[derive(Debug, Serialize)]
pub struct BackupSummary {
    /// The latest time that a node has recorded.
    pub time_ms: i64,
    pub nodes: Vec<NodeSummary>,
}

async fn read_recovering_groups(
    environment: &Environment,
    directory: &Path,
    manifest: &Manifest,
) -> Result<Vec<Group>> {
    let archive =
        ArchiveReader::open(&*environment.disk, directory, manifest.state.node_id).await?;
    let environment = archive.mount_files(environment, manifest);
    Ok(describe_directory(&environment, Path::new("")).await?.recovering_groups)
}

impl BackupSet {
    /// Reads the manifests, except those of `excluded_ids`. Fails unless they can be restored together.
    pub async fn load(
        environment: &Environment,
        directory: &Path,
        BackupOptions { excluded_ids, accepts_data_loss }: &BackupOptions,
    ) -> Result<Self> {
        let mut manifests = BTreeMap::new();
        for name in environment.disk.list_directory(directory).await? {
            if let Some(id) = parse_manifest_name(&name).filter(|id| !excluded_ids.contains(id))
                && let Some(manifest) = Manifest::read(environment, directory, id).await?
            {
                manifests.insert(id, manifest);
            }
        }
        ensure!(
            !manifests.is_empty(),
            "{} has no backup; `forklog backup create` makes one from copies of data directories too",
            directory.display()
        );
        let mut set = Self(manifests);
        set.check_one_cluster()?;
        set.check_completeness(excluded_ids)?;
        set.check_one_time()?;
        // Such a node has no replica, and its map can be later than the backup's catalog.
        let map_version = set.get_latest_state().map_version;
        set.0.retain(|_, manifest| manifest.state.map_version <= map_version);
        let mut recovering_groups = BTreeMap::new();
        for (&node_id, manifest) in &set.0 {
            let mut groups = manifest.recovering_groups.clone();
            // Without an omitted node, the backup has the same majorities as its cluster had.
            if !manifest.lists_recovering_groups && !excluded_ids.is_empty() && !accepts_data_loss {
                let result = read_recovering_groups(environment, directory, manifest).await;
                groups = result.with_context(|| {
                    format!(
                        "the manifest of node {node_id} does not show whether it was catching up, \
                         so --without-nodes needs its intact archive, or --accept-data-loss"
                    )
                })?;
            }
            recovering_groups.insert(node_id, groups);
        }
        set.check_quorums(&recovering_groups, *accepts_data_loss)?;
        Ok(set)
    }

    /// Returns the state with the latest cluster map among the nodes with replicas. Only their disks
    /// show whether they were backed up at one time.
    pub fn get_latest_state(&self) -> &DirectoryState {
        let states = self.0.values().map(|manifest| &manifest.state);
        let latest = states.max_by_key(|state| (state.has_replicas(), state.map_version));
        latest.expect("the set is not empty")
    }

    pub fn get_summary(&self) -> BackupSummary {
        let disks = self.0.values().flat_map(|manifest| manifest.state.disks.values());
        BackupSummary {
            time_ms: disks.map(|disk| disk.last_wall_time_ms).max().unwrap_or(0),
            nodes: self.0.values().map(Manifest::get_summary).collect(),
        }
    }

    fn check_one_cluster(&self) -> Result<()> {
        let latest = self.get_latest_state();
        for (node_id, manifest) in &self.0 {
            ensure!(
                manifest.state.cluster_uid == latest.cluster_uid,
                "the backup is mixed: the nodes {node_id} and {} are of different clusters",
                latest.node_id
            );
        }
        Ok(())
    }

    fn check_completeness(&self, excluded_ids: &BTreeSet<NodeId>) -> Result<()> {
        let topology = &self.get_latest_state().topology;
        for node_id in excluded_ids {
            ensure!(topology.nodes.contains_key(node_id), "the cluster has no node {node_id}");
        }
        let members = topology.iter_groups().flat_map(|(_, a)| a.configuration.iter_members());
        let missing_ids = BTreeSet::from_iter(
            members.filter(|id| !self.0.contains_key(id) && !excluded_ids.contains(id)),
        );
        ensure!(
            missing_ids.is_empty(),
            "the backup is incomplete: it lacks the manifests of the nodes {:?}; add them, or name \
             those nodes in --without-nodes",
            Vec::from_iter(missing_ids)
        );
        Ok(())
    }

    fn check_quorums(
        &self,
        recovering_groups: &BTreeMap<NodeId, Vec<Group>>,
        accepts_data_loss: bool,
    ) -> Result<()> {
        for (group, assignment) in self.get_latest_state().topology.iter_groups() {
            ensure!(
                assignment.configuration.has_quorum(|node_id| self.0.contains_key(&node_id)),
                "the backup is incomplete: {group} needs a majority of the nodes {:?}",
                assignment.configuration.voters
            );
            let lacks_data = |node_id| {
                recovering_groups.get(&node_id).is_none_or(|groups| groups.contains(&group))
            };
            let voters = assignment.configuration.voters.iter().copied();
            ensure!(
                accepts_data_loss || !assignment.configuration.has_quorum(lacks_data),
                "the backup is incomplete: {group} can lack records, because its nodes {:?} are \
                 left out or were still catching up; to restore it anyway, add --accept-data-loss, \
                 and run `forklog cluster recover` in the restored cluster",
                Vec::from_iter(voters.filter(|node_id| lacks_data(*node_id)))
            );
        }
        Ok(())
    }

    /// A state in which no node has heard from another's future is one that crashes could have left.
    fn check_one_time(&self) -> Result<()> {
        for (group, assignment) in self.get_latest_state().topology.iter_groups() {
            let name =
                if group == Group::Controller { CONTROLLER_DIRECTORY } else { SHARDS_DIRECTORY };
            let find_disk = |id| Some((id, self.0.get(&id)?.state.disks.get(name)?));
            let disks =
                Vec::from_iter(assignment.configuration.iter_members().filter_map(find_disk));
            for (node_id, disk) in &disks {
                for (peer, peer_disk) in &disks {
                    ensure!(
                        !disk.has_seen_past(*peer, peer_disk),
                        "the backup is mixed: node {node_id} has seen a later state of node {peer} \
                         than the backup has; all nodes must be stopped at the same time"
                    );
                }
            }
        }
        Ok(())
    }
}

/// Checks the manifests as a restore does, and reads all archives.
pub async fn verify_backup(
    environment: &Environment,
    backup_directory: &Path,
    options: &BackupOptions,
) -> Result<BackupSummary> {
    let set = BackupSet::load(environment, backup_directory, options).await?;
    for (&node_id, manifest) in &set.0 {
        let archive = ArchiveReader::open(&*environment.disk, backup_directory, node_id).await?;
        archive.verify_files(manifest).await?;
    }
    Ok(set.get_summary())
}
