//! Keeps a server off a directory that is in use, a backup, partly restored, or of a replaced cluster.

use std::any::Any;
use std::io;
use std::path::Path;

use anyhow::{anyhow, ensure};
use forklog_api::NodeConfig;
use forklog_core::{decode, encode};
use forklog_env::Environment;
use forklog_storage::{read_checked_file, write_checked_file};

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

/// The successor's UID, and the `object_store_url` at which the node has found its claim, if any.
type SupersededMark = (u64, Option<String>);

fn describe_superseded_directory(config: &NodeConfig, store_url: Option<&str>) -> String {
    let condition = store_url.map_or(String::new(), |url| {
        format!(", unless {url} is the prefix of a drill, and object_store_url must be corrected")
    });
    format!(
        "a cluster that was restored from a backup has replaced this node's cluster{condition}; erase the data \
         directory to join it, or, if that restore was abandoned, delete {}, and the object \
         \"owner\" if it has claimed an object store",
        config.data_dir.join(SUPERSEDED_FILE_NAME).display()
    )
}

/// Makes the next starts fail, and returns their error. If only the prefix at `store_url` shows the
/// successor, a start with another one succeeds: that prefix can be a copy of the cluster's.
pub async fn mark_as_superseded(
    environment: &Environment,
    config: &NodeConfig,
    successor_uid: u64,
    store_url: Option<String>,
) -> String {
    let mark: SupersededMark = (successor_uid, store_url);
    let path = config.data_dir.join(SUPERSEDED_FILE_NAME);
    if let Err(error) = write_checked_file(environment, &path, &encode(&mark)).await {
        tracing::error!(%error, "cannot mark the data directory as superseded");
    }
    describe_superseded_directory(config, mark.1.as_deref())
}

/// Deletes the mark if it does not apply to `config`.
async fn check_superseded_mark(
    environment: &Environment,
    config: &NodeConfig,
) -> anyhow::Result<()> {
    let path = config.data_dir.join(SUPERSEDED_FILE_NAME);
    // Release 0.4 has stored only the UID.
    let content = read_checked_file(environment, &path).await.ok().flatten();
    let store_url = content.and_then(|content| decode::<SupersededMark>(&content).ok()?.1);
    let urls = store_url.as_ref().zip(config.object_store_url.as_ref());
    ensure!(
        urls.is_some_and(|(marked, current)| marked != current.trim_end_matches('/')),
        describe_superseded_directory(config, store_url.as_deref())
    );
    Ok(environment.disk.remove_file(&path).await?)
}

pub async fn check_directory_is_usable(
    environment: &Environment,
    config: &NodeConfig,
) -> anyhow::Result<()> {
    let directory = config.data_dir.display();
    for name in environment.disk.list_directory(&config.data_dir).await? {
        if name == SUPERSEDED_FILE_NAME {
            check_superseded_mark(environment, config).await?;
        }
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
