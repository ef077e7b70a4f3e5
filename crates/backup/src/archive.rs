//! One node's files, concatenated at page boundaries. It is no data directory, so no server starts on it.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use crc_fast::{CrcAlgorithm, Digest};
use forklog_core::NodeId;
use forklog_env::{DIRECT_IO_ALIGNMENT as PAGE_SIZE, Disk, Environment, File, OpenMode};

use crate::archived_disk::ArchivedDisk;
use crate::manifest::{FileEntry, Manifest};

const COPY_STEP_LENGTH: usize = 4 << 20;
const CREATE: OpenMode = OpenMode { create: true, direct: false };

struct CopyTarget<'file> {
    file: &'file dyn File,
    position: u64,
    /// Pages of zeros are not written.
    is_sparse: bool,
}

/// Returns the checksum of `length` bytes of `source` from `position`, and writes them to `target`.
async fn copy_range(
    source: &dyn File,
    (position, length): (u64, u64),
    target: Option<CopyTarget<'_>>,
) -> Result<u64> {
    let mut digest = Digest::new(CrcAlgorithm::Crc64Nvme);
    for mut offset in (0..length).step_by(COPY_STEP_LENGTH) {
        let step_length = (length - offset).min(COPY_STEP_LENGTH as u64) as usize;
        let mut bytes = source.read_at(position + offset, step_length).await?;
        ensure!(bytes.len() == step_length, "the file is truncated");
        digest.update(&bytes);
        let Some(target) = &target else { continue };
        let is_hole = |page: &[u8]| target.is_sparse && page == [0; PAGE_SIZE];
        while let Some(is_skipped) = bytes.chunks(PAGE_SIZE).next().map(is_hole) {
            let pages = bytes.chunks(PAGE_SIZE).take_while(|page| is_hole(page) == is_skipped);
            let run_length: usize = pages.map(<[u8]>::len).sum();
            let run = bytes.split_to(run_length);
            if !is_skipped {
                target.file.write_at(target.position + offset, run).await?;
            }
            offset += run_length as u64;
        }
    }
    Ok(digest.finalize())
}

fn get_archive_path(backup_directory: &Path, node_id: NodeId) -> PathBuf {
    backup_directory.join(format!("node-{node_id}.archive"))
}

/// Durably writes the files of `data_directory` that have the relative `paths`.
pub(crate) async fn write_archive(
    disk: &dyn Disk,
    (backup_directory, node_id): (&Path, NodeId),
    data_directory: &Path,
    paths: Vec<PathBuf>,
) -> Result<Vec<FileEntry>> {
    let archive = disk.open(&get_archive_path(backup_directory, node_id), CREATE).await?;
    let (mut entries, mut position) = (Vec::new(), 0);
    for path in paths {
        let source = disk.open_buffered_read_only(&data_directory.join(&path)).await?;
        let length = source.get_length().await?;
        let target = CopyTarget { file: &*archive, position, is_sparse: true };
        let result = copy_range(&*source, (0, length), Some(target)).await;
        let checksum = result.with_context(|| format!("cannot copy {}", path.display()))?;
        entries.push(FileEntry { path, position, length, checksum });
        position += length.next_multiple_of(PAGE_SIZE as u64);
    }
    archive.set_length(position).await?;
    archive.sync().await?;
    disk.sync_directory(backup_directory).await?;
    Ok(entries)
}

pub(crate) struct ArchiveReader {
    path: PathBuf,
    file: Arc<dyn File>,
}

impl ArchiveReader {
    pub async fn open(disk: &dyn Disk, backup_directory: &Path, node_id: NodeId) -> Result<Self> {
        let path = get_archive_path(backup_directory, node_id);
        let file = disk.open_buffered_read_only(&path).await;
        Ok(Self { file: file.context("cannot open the node's archive")?, path })
    }

    async fn read_entry(&self, entry: &FileEntry, target: Option<CopyTarget<'_>>) -> Result<()> {
        let (archive, file) = (self.path.display(), entry.path.display());
        let result = copy_range(&*self.file, (entry.position, entry.length), target).await;
        let checksum = result.with_context(|| format!("cannot copy {file} from {archive}"))?;
        ensure!(checksum == entry.checksum, "{archive} is damaged: {file} has a wrong checksum");
        Ok(())
    }

    /// Returns `environment` with the archived files as its disk.
    pub fn mount_files(&self, environment: &Environment, manifest: &Manifest) -> Environment {
        let disk = Arc::new(ArchivedDisk::new(self.file.clone(), manifest));
        Environment { disk, ..environment.clone() }
    }

    pub async fn verify_files(&self, manifest: &Manifest) -> Result<()> {
        for entry in &manifest.files {
            self.read_entry(entry, None).await?;
        }
        Ok(())
    }

    /// The caller creates and syncs the directory of `path`.
    pub async fn extract_file(
        &self,
        disk: &dyn Disk,
        entry: &FileEntry,
        path: &Path,
    ) -> Result<()> {
        let file = disk.open(path, CREATE).await?;
        // Deleted chunks are holes, but the zeros of a WAL file reserve its space.
        let is_sparse = entry.path.starts_with("segments");
        self.read_entry(entry, Some(CopyTarget { file: &*file, position: 0, is_sparse })).await?;
        file.set_length(entry.length).await?;
        Ok(file.sync().await?)
    }
}
