//! `forklog backup`, `forklog restore` and `cluster confirm-disks`.

mod commands;
mod copied_disks;
pub mod old_cluster;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use forklog_backup::{BackupOptions, create_backup, plan_restore, restore_node};
use forklog_client::{Client, ClientConfig};
use forklog_env::{Environment, replace_file};
use forklog_simulator::{ClusterSettings, Node, wait_until};
use tokio::time::sleep;

use crate::scenario::*;

const BACKUP_DIRECTORY: &str = "/backup";
const PLAN_PATH: &str = "/backup/plan";

/// The content of [`BACKUP_DIRECTORY`], by absolute path.
pub type Backup = BTreeMap<PathBuf, Bytes>;

/// Moves the content of [`BACKUP_DIRECTORY`] off the node's disk, and ends the process of `environment`.
async fn take_files(node: &Node, environment: &Environment) -> Result<Backup> {
    let (disk, mut files) = (node.host.get_disk(), Backup::new());
    for path in disk.list_files(BACKUP_DIRECTORY) {
        files.insert(path.clone(), disk.read_file(&path)?);
        environment.disk.remove_file(&path).await?;
    }
    environment.disk.sync_directory(BACKUP_DIRECTORY.as_ref()).await?;
    node.host.kill_process();
    Ok(files)
}

/// Erases the node, gives it `backup`, and starts a process for a command.
async fn install_files(node: &Node, backup: &Backup) -> Result<Environment> {
    node.host.erase_disk();
    let environment = node.host.start_process();
    environment.disk.create_directory(BACKUP_DIRECTORY.as_ref()).await?;
    for (path, content) in backup {
        replace_file(&*environment.disk, path, content.clone()).await?;
    }
    Ok(environment)
}

async fn run_backup(environment: &Environment, node: &Node) -> Result<()> {
    create_backup(environment, &node.config.data_dir, BACKUP_DIRECTORY.as_ref()).await.map(drop)
}

async fn run_restore(environment: &Environment, node: &Node) -> Result<bool> {
    let (directory, plan_path) = (Path::new(BACKUP_DIRECTORY), Path::new(PLAN_PATH));
    restore_node(environment, directory, plan_path, node.get_id(), &node.config.data_dir).await
}

/// Stops the node, and returns its part of a backup.
async fn back_up_node(node: &Node) -> Result<Backup> {
    let environment = node.host.start_process();
    run_backup(&environment, node).await?;
    take_files(node, &environment).await
}

/// Erases `node`. Returns `backup` with a new plan, and the plan's nodes.
async fn add_plan(
    node: &Node,
    backup: &Backup,
    excluded_ids: &[u32],
) -> Result<(Backup, Vec<u32>)> {
    let excluded_ids = BTreeSet::from_iter(excluded_ids.iter().copied());
    add_plan_with(node, backup, &BackupOptions { excluded_ids, accepts_data_loss: false }).await
}

async fn add_plan_with(
    node: &Node,
    backup: &Backup,
    options: &BackupOptions,
) -> Result<(Backup, Vec<u32>)> {
    let environment = install_files(node, backup).await?;
    let plan =
        plan_restore(&environment, BACKUP_DIRECTORY.as_ref(), options, PLAN_PATH.as_ref(), false);
    let node_ids = plan.await?.node_ids;
    Ok((take_files(node, &environment).await?, node_ids))
}

/// `backup` has a plan. The node does not start.
async fn restore_from_plan(node: &Node, backup: &Backup) -> Result<()> {
    ensure!(run_restore(&install_files(node, backup).await?, node).await?);
    node.host.cut_power();
    take_files(node, &node.host.start_process()).await.map(drop)
}

fn expect_error<T: std::fmt::Debug>(result: Result<T>, expected: &str) {
    let message = format!("{:#}", result.expect_err(expected));
    assert!(message.contains(expected), "{message}");
}

async fn wait_for_stop_reason(node: &Node, expected: &str) -> Result<()> {
    let reason =
        wait_until(TIMEOUT, async || node.host.get_stop_reason().context("it runs")).await?;
    ensure!(reason.contains(expected), "node {} stopped: {reason}", node.get_id());
    Ok(())
}

impl Scenario {
    /// Stops all storage nodes, and backs up the members.
    pub async fn back_up_cluster(&self) -> Result<Backup> {
        let mut backup = Backup::new();
        self.cluster.nodes.iter().for_each(|node| node.host.kill_process());
        for node in self.cluster.list_members() {
            backup.append(&mut back_up_node(node).await?);
        }
        Ok(backup)
    }

    /// Stops all storage nodes, and restores those of `backup`. It starts none.
    pub async fn restore_cluster(&self, backup: &Backup) -> Result<()> {
        self.restore_cluster_without(backup, &[]).await
    }

    async fn restore_cluster_without(&self, backup: &Backup, excluded_ids: &[u32]) -> Result<()> {
        self.cluster.nodes.iter().for_each(|node| node.host.kill_process());
        let (backup, node_ids) = add_plan(&self.cluster.nodes[0], backup, excluded_ids).await?;
        for node_id in node_ids {
            restore_from_plan(self.cluster.get_node(node_id), &backup).await?;
        }
        Ok(())
    }

    /// Returns the scenario with a client that knows only node 1.
    pub fn restart_client(&self) -> Self {
        let config = ClientConfig::new(&self.cluster.nodes[0].config.kafka_address, "service");
        let client = Client::new(self.client.get_environment().clone(), config);
        Self { cluster: self.cluster.clone(), client }
    }
}
