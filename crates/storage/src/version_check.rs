//! Finds files of a later release before recovery changes anything.

use std::io;
use std::path::{Path, PathBuf};

use forklog_env::Environment;
use futures::{StreamExt, TryStreamExt};

use crate::files::{OPEN_DIRECT, add_path_to_error, read_unaligned};
use crate::format::{Format, HEADER_LENGTH};

/// Bounds the startup time of a node with many segments. Their names sort by age.
const MAX_FILES_PER_DIRECTORY: usize = 256;
/// That of `segments/<shard ID>/<file>`.
const MAX_DEPTH: usize = 3;
const CONCURRENT_READS: usize = 16;

/// Fails with `Unsupported` if a file under `directory` has a newer format version. It writes
/// nothing, and leaves unreadable and corrupt files to recovery.
pub async fn check_format_versions(environment: &Environment, directory: &Path) -> io::Result<()> {
    let mut paths = vec![directory.to_owned()];
    for _ in 0..=MAX_DEPTH {
        let checks = futures::stream::iter(paths).map(|path| check_entry(environment, path));
        paths = checks.buffered(CONCURRENT_READS).try_concat().await?;
    }
    Ok(())
}

/// Checks a file, or returns the entries of a directory.
async fn check_entry(environment: &Environment, path: PathBuf) -> io::Result<Vec<PathBuf>> {
    if let Ok(names) = environment.disk.list_directory(&path).await {
        let last_names = names.iter().rev().take(MAX_FILES_PER_DIRECTORY);
        return Ok(last_names.map(|name| path.join(name)).collect());
    }
    if let Ok(file) = environment.disk.open(&path, OPEN_DIRECT).await
        && let Ok(header) = read_unaligned(&*file, 0, HEADER_LENGTH).await
        && let Some(format) = Format::ALL_FILES.iter().find(|kind| header.starts_with(kind.magic))
        && let Err(error) = format.check_header(&header)
        && error.kind() == io::ErrorKind::Unsupported
    {
        return Err(add_path_to_error(&path, error));
    }
    Ok(Vec::new())
}
