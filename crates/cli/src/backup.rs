//! `forklog backup` and `forklog restore`. They work on files, and contact no node.

use std::collections::BTreeSet;
use std::path::PathBuf;

use forklog_backup::{
    BackupOptions, BackupSummary, create_backup, plan_restore, restore_node, verify_backup,
};
use forklog_env::system::create_client_environment;
use serde_json::json;

use crate::output::{Output, format_list};
use crate::process::block_on;
use crate::values::{format_size, format_time_ms};

#[derive(clap::Args)]
pub struct FileCommand<T: clap::Subcommand> {
    #[command(subcommand)]
    command: T,
    /// Print JSON
    #[arg(long, global = true)]
    json: bool,
}

#[derive(clap::Args)]
pub struct BackupSelection {
    /// The backup's directory
    #[arg(long = "from", value_name = "DIR")]
    directory: PathBuf,
    /// Nodes whose part of the backup is lost or damaged; they copy their replicas from the others
    #[arg(long = "without-nodes", value_name = "NODE_ID,...", value_delimiter = ',')]
    excluded_ids: Vec<u32>,
    /// Accept a backup whose nodes were still catching up, so that it needs `forklog cluster recover`
    #[arg(long = "accept-data-loss")]
    accepts_data_loss: bool,
}

impl BackupSelection {
    fn create_options(&self) -> BackupOptions {
        let excluded_ids = BTreeSet::from_iter(self.excluded_ids.iter().copied());
        BackupOptions { excluded_ids, accepts_data_loss: self.accepts_data_loss }
    }
}

#[derive(clap::Subcommand)]
pub enum BackupCommand {
    /// Add one storage node to a backup
    #[command(after_help = "\
All nodes must have been stopped at the same time. Run it for each storage node.

Example:
  forklog backup create --data-dir /var/lib/forklog --to /mnt/backups/monday")]
    Create {
        /// The data directory of the stopped node, or a copy of it
        #[arg(long, value_name = "DIR")]
        data_dir: PathBuf,
        /// The backup's directory, which the nodes can share
        #[arg(long = "to", value_name = "DIR")]
        backup_directory: PathBuf,
    },
    /// Check that a backup has all nodes' files, of one time and undamaged
    #[command(after_help = "\
It does not read the object store, which keeps a backup's objects for object_deletion_delay_ms.

Example:
  forklog backup verify --from /mnt/backups/monday")]
    Verify(BackupSelection),
}

#[derive(clap::Subcommand)]
pub enum RestoreCommand {
    /// Check a backup's manifests, and choose the new cluster's identity
    #[command(after_help = "\
Run it once for each restore, and give its file to `forklog restore node` on every storage node.

Example:
  forklog restore plan --from /mnt/backups/monday --plan restore.plan")]
    Plan {
        #[command(flatten)]
        backup: BackupSelection,
        /// The file to write
        #[arg(long = "plan", value_name = "FILE")]
        plan_path: PathBuf,
        /// Keep the backup's passwords and shares, including any that were revoked after it
        #[arg(long = "keep-credentials")]
        keeps_credentials: bool,
    },
    /// Write one storage node's data directory
    #[command(after_help = "Example:
  forklog restore node --from /mnt/backups/monday --plan restore.plan --node-id 1 --data-dir data")]
    Node {
        /// A directory with this node's part of the backup
        #[arg(long = "from", value_name = "DIR")]
        backup_directory: PathBuf,
        /// The file of `forklog restore plan`, in a writable directory
        #[arg(long = "plan", value_name = "FILE")]
        plan_path: PathBuf,
        /// The node's ID
        #[arg(long, value_name = "ID")]
        node_id: u32,
        /// An empty or new directory
        #[arg(long, value_name = "DIR")]
        data_dir: PathBuf,
    },
}

const REVOCATION_NOTICE: &str = "\nThe restore revokes all shares, and all passwords but that of admin. \
    Run `forklog user reset-password` for each user afterwards, or make a plan with --keep-credentials.";

fn describe_backup(backup: &BackupSummary) -> String {
    let size = format_size(backup.nodes.iter().map(|node| node.byte_count).sum());
    let (time, node_count) = (format_time_ms(backup.time_ms), backup.nodes.len());
    format!("The backup of {time} has {node_count} nodes and {size}")
}

pub fn run_backup(arguments: FileCommand<BackupCommand>) -> anyhow::Result<()> {
    block_on(async {
        let (environment, mut output) = (create_client_environment(), Output::new(arguments.json));
        match arguments.command {
            BackupCommand::Create { data_dir, backup_directory } => {
                let node = create_backup(&environment, &data_dir, &backup_directory).await?;
                let size = format_size(node.byte_count);
                output.print_result(&node, || format!("Backed up node {}: {size}.", node.node_id))
            }
            BackupCommand::Verify(selection) => {
                let options = selection.create_options();
                let backup = verify_backup(&environment, &selection.directory, &options).await?;
                output.print_result(&backup, || describe_backup(&backup) + ", and is intact.")
            }
        }
    })
}

pub fn run_restore(arguments: FileCommand<RestoreCommand>) -> anyhow::Result<()> {
    block_on(async {
        let (environment, mut output) = (create_client_environment(), Output::new(arguments.json));
        match arguments.command {
            RestoreCommand::Plan { backup, plan_path, keeps_credentials } => {
                let plan = plan_restore(
                    &environment,
                    &backup.directory,
                    &backup.create_options(),
                    &plan_path,
                    keeps_credentials,
                )
                .await?;
                let revocation = match plan.revokes_credentials {
                    true => REVOCATION_NOTICE,
                    false => "",
                };
                output.print_result(&plan, || {
                    format!(
                        "{}.\nThe new cluster's UID is {}. Run `forklog restore node` for the nodes {}.{revocation}",
                        describe_backup(&plan.backup),
                        plan.cluster_uid,
                        format_list(&plan.node_ids)
                    )
                })
            }
            RestoreCommand::Node { backup_directory, plan_path, node_id, data_dir } => {
                let is_new =
                    restore_node(&environment, &backup_directory, &plan_path, node_id, &data_dir)
                        .await?;
                output.print_result(&json!({ "node_id": node_id, "is_new": is_new }), || {
                    match is_new {
                        true => format!("Restored node {node_id}."),
                        false => {
                            format!("Node {node_id} is already restored, so nothing was changed.")
                        }
                    }
                })
            }
        }
    })
}
