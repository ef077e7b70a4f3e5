//! `LocalFileSystem` writes the object `KEY` to a file `KEY#1`, and renames that. It neither lists nor
//! deletes the file that a killed process leaves.

use std::collections::BTreeSet;
use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use tokio::task::spawn_blocking;

/// No key of a shard's object is written twice, so the number is always 1.
const STAGED_SUFFIX: &str = "#1";

/// Returns the name of each object in `directory`, staged or complete.
pub(super) async fn list_names_with_staged(directory: PathBuf) -> io::Result<BTreeSet<String>> {
    let get_name = |entry: io::Result<fs::DirEntry>| {
        Ok(entry?.file_name().to_string_lossy().trim_end_matches(STAGED_SUFFIX).to_owned())
    };
    let list = move || match fs::read_dir(directory) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(BTreeSet::new()),
        entries => entries?.map(get_name).collect(),
    };
    spawn_blocking(list).await?
}

pub(super) async fn delete_staged_file(root: &Path, key: &str) -> io::Result<()> {
    let path = root.join(format!("{key}{STAGED_SUFFIX}"));
    match spawn_blocking(|| fs::remove_file(path)).await? {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}
