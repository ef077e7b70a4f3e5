//! `LocalFileSystem` writes the object `KEY` to a file `KEY#1`, and renames that. It neither lists nor
//! deletes the file that a killed process leaves.

use std::collections::BTreeMap;
use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use tokio::task::spawn_blocking;

/// No key of a shard's object is written twice, so the number is always 1.
const STAGED_SUFFIX: &str = "#1";

/// Returns the name and the length of each object in `directory`. One that is only staged has the length 0.
pub(super) async fn list_names_with_staged(
    directory: PathBuf,
) -> io::Result<BTreeMap<String, u64>> {
    let list = move || {
        let mut lengths = BTreeMap::new();
        let entries = match fs::read_dir(directory) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(lengths),
            entries => entries?,
        };
        for entry in entries {
            let entry = entry?;
            let name = entry.file_name().to_string_lossy().into_owned();
            if let Some(name) = name.strip_suffix(STAGED_SUFFIX) {
                lengths.entry(name.to_owned()).or_insert(0);
                continue;
            }
            match fs::metadata(entry.path()) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                metadata => _ = lengths.insert(name, metadata?.len()),
            }
        }
        Ok(lengths)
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
