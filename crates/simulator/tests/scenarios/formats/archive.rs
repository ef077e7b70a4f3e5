//! A cluster's data directories as a `.tar.zst` file, in the layout of `forklog dev`.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use bytes::Bytes;
use forklog_env::OpenMode;
use forklog_simenv::SimulatedObjectStore;
use forklog_simulator::{Node, OBJECT_STORE_URL};

const COMPRESSION_LEVEL: i32 = 19;
const OBJECT_DIRECTORY: &str = "objects";

/// File contents by their paths in the archive. Those of a node start with its host name.
pub type Files = BTreeMap<PathBuf, Bytes>;

pub fn read_archive(path: &Path) -> Result<Files> {
    let mut files = Files::new();
    for entry in tar::Archive::new(zstd::Decoder::new(File::open(path)?)?).entries()? {
        let (mut entry, mut content) = (entry?, Vec::new());
        entry.read_to_end(&mut content)?;
        files.insert(entry.path()?.into_owned(), content.into());
    }
    Ok(files)
}

pub fn write_archive(path: &Path, files: &Files) -> Result<()> {
    let mut builder = tar::Builder::new(Vec::new());
    for (entry_path, content) in files {
        let mut header = tar::Header::new_gnu();
        header.set_size(content.len() as u64);
        header.set_mode(0o600);
        builder.append_data(&mut header, entry_path, &content[..])?;
    }
    Ok(std::fs::write(path, zstd::encode_all(&builder.into_inner()?[..], COMPRESSION_LEVEL)?)?)
}

pub fn read_node_files(node: &Node) -> Result<Files> {
    let (disk, directory) = (node.host.get_disk(), &node.config.data_dir);
    let read_file = |path: PathBuf| {
        let entry_path = Path::new(node.host.get_name()).join(path.strip_prefix(directory)?);
        Ok((entry_path, disk.read_file(path)?))
    };
    disk.list_files(directory).into_iter().map(read_file).collect()
}

/// Stops `node`, and replaces its data directory with its part of `files`.
pub async fn install_node_files(node: &Node, files: &Files) -> Result<()> {
    node.host.erase_disk();
    let disk = node.host.start_process().disk;
    for (entry_path, content) in files {
        let Ok(relative_path) = entry_path.strip_prefix(node.host.get_name()) else { continue };
        let path = node.get_data_path(relative_path);
        let directory = path.parent().context("a file has no parent directory")?;
        disk.create_directory(directory).await?;
        let file = disk.open(&path, OpenMode { create: true, direct: false }).await?;
        file.write_durably(0, content.clone()).await?;
        disk.sync_directory(directory).await?;
    }
    node.host.kill_process();
    Ok(())
}

pub fn read_objects(store: &SimulatedObjectStore) -> Files {
    let get_path = |url: String| url.replacen(OBJECT_STORE_URL, OBJECT_DIRECTORY, 1).into();
    store.list_objects().into_iter().map(|(url, content)| (get_path(url), content)).collect()
}

pub fn has_objects(files: &Files) -> bool {
    files.keys().any(|path| path.starts_with(OBJECT_DIRECTORY))
}

pub fn install_objects(store: &SimulatedObjectStore, files: &Files) {
    for (entry_path, content) in files {
        let Ok(key) = entry_path.strip_prefix(OBJECT_DIRECTORY) else { continue };
        let url = format!("{OBJECT_STORE_URL}/{}", key.display());
        store.replace_object(&url, Some(content.clone()));
    }
}
