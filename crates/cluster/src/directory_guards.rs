//! Keeps a server off a directory that is in use, a backup, partly restored, or of a replaced cluster.

use std::any::Any;
use std::io;
use std::path::Path;

use anyhow::{anyhow, ensure};
use forklog_api::NodeConfig;
use forklog_core::encode;
use forklog_env::Environment;
use forklog_storage::write_checked_file;

pub const BACKUP_MANIFEST_SUFFIX: &str = ".manifest";
pub const INCOMPLETE_RESTORE_FILE_NAME: &str = "restore-incomplete";
pub const SUPERSEDED_FILE_NAME: &str = "superseded";

/// Locks `directory` until the result is dropped.
pub async fn lock_data_directory(
    environment: &Environment,
    directory: &Path,
) -> anyhow::Result<Box<dyn Any + Send + Sync>> {
    let name = directory.display();
    environment.disk.lock_directory(directory).await.map_err(|error| match error.kind() {
        io::ErrorKind::WouldBlock => {
            anyhow!("the data directory {name} is in use by another process")
        }
        _ => anyhow!("cannot lock the data directory {name}: {error}"),
    })
}

fn describe_superseded_directory(config: &NodeConfig) -> String {
    format!(
        "a cluster that was restored from a backup has replaced this node's cluster; erase the data \
         directory to join it, or, if that restore was abandoned, delete {}, and the object \
         \"owner\" if it has claimed an object store",
        config.data_dir.join(SUPERSEDED_FILE_NAME).display()
    )
}

/// Makes the next starts fail, and returns their error.
pub async fn mark_as_superseded(
    environment: &Environment,
    config: &NodeConfig,
    successor_uid: u64,
) -> String {
    let path = config.data_dir.join(SUPERSEDED_FILE_NAME);
    if let Err(error) = write_checked_file(environment, &path, &encode(&successor_uid)).await {
        tracing::error!(%error, "cannot mark the data directory as superseded");
    }
    describe_superseded_directory(config)
}

pub async fn check_directory_is_usable(
    environment: &Environment,
    config: &NodeConfig,
) -> anyhow::Result<()> {
    let directory = config.data_dir.display();
    for name in environment.disk.list_directory(&config.data_dir).await? {
        ensure!(name != SUPERSEDED_FILE_NAME, describe_superseded_directory(config));
        ensure!(
            name != INCOMPLETE_RESTORE_FILE_NAME,
            "the restore of {directory} has not finished; repeat `forklog restore node`"
        );
        ensure!(
            !name.ends_with(BACKUP_MANIFEST_SUFFIX),
            "{directory} is a backup; `forklog restore` makes a data directory from it"
        );
    }
    Ok(())
}
