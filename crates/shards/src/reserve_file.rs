//! Holds disk space that other programs cannot take. A follower evicts an uploaded chunk only after
//! it has installed a checkpoint that records the upload, so it needs space before it can free any.

use std::io;
use std::path::PathBuf;

use bytes::Bytes;
use forklog_cluster::{Cluster, DiskReport};
use forklog_env::OpenMode;

use crate::disk_account::get_reserve_bytes;

/// Backups ignore a name with this suffix.
const FILE_NAME: &str = "reserve.tmp";
/// The file grows only while this many times the reserve is used, and is free. So a nearly empty node
/// writes none.
const MIN_SPACE_FACTOR: u64 = 4;
/// Each write is synced, so this bounds how much longer it can make a sync of the WAL.
const WRITE_SIZE: usize = 256 << 10;
const MAX_WRITES_PER_CALL: usize = 64;

fn get_path(cluster: &Cluster) -> PathBuf {
    cluster.config.data_dir.join(FILE_NAME)
}

/// Extends the file towards the size of the reserve, unless the disk is short of space.
pub(crate) async fn extend_reserve_file(cluster: &Cluster, report: &DiskReport) -> io::Result<()> {
    let reserve_bytes = get_reserve_bytes(report.limit_bytes);
    let free_bytes = report.limit_bytes.saturating_sub(report.used_bytes);
    if report.is_full || free_bytes.min(report.used_bytes) <= MIN_SPACE_FACTOR * reserve_bytes {
        return Ok(());
    }
    let (disk, path) = (&cluster.environment.disk, get_path(cluster));
    let file = match disk.open(&path, OpenMode::default()).await {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            disk.open(&path, OpenMode { create: true, direct: false }).await?
        }
        result => result?,
    };
    let positions = (file.get_length().await?..reserve_bytes).step_by(WRITE_SIZE);
    for position in positions.take(MAX_WRITES_PER_CALL) {
        let length = WRITE_SIZE.min((reserve_bytes - position) as usize);
        file.write_durably(position, Bytes::from(vec![0; length])).await?;
    }
    Ok(())
}

/// Removes the file if other programs have taken a part of the reserve.
pub(crate) async fn release_reserve_file(cluster: &Cluster, report: &DiskReport) -> io::Result<()> {
    let disk = &cluster.environment.disk;
    let space = disk.get_space(&cluster.config.data_dir).await?;
    if space.available_bytes >= get_reserve_bytes(report.limit_bytes) {
        return Ok(());
    }
    disk.remove_file(&get_path(cluster)).await
}
