//! The files of a node's archive as a read-only disk, whose root is the empty path.

use std::any::Any;
use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use forklog_env::{ChangeTime, Disk, DiskSpace, File, OpenMode};

use crate::manifest::Manifest;

pub(crate) struct ArchivedDisk {
    archive: Arc<dyn File>,
    ranges: BTreeMap<PathBuf, Range<u64>>,
}

struct ArchivedFile {
    archive: Arc<dyn File>,
    range: Range<u64>,
}

fn refuse_operation<T>() -> io::Result<T> {
    Err(ErrorKind::Unsupported.into())
}

impl ArchivedDisk {
    pub fn new(archive: Arc<dyn File>, manifest: &Manifest) -> Self {
        let files = manifest.files.iter();
        let ranges =
            files.map(|f| (f.path.clone(), f.position..f.position.saturating_add(f.length)));
        Self { archive, ranges: ranges.collect() }
    }
}

#[async_trait]
impl Disk for ArchivedDisk {
    async fn open(&self, path: &Path, _: OpenMode) -> io::Result<Arc<dyn File>> {
        let range = self.ranges.get(path).ok_or(ErrorKind::NotFound)?.clone();
        Ok(Arc::new(ArchivedFile { archive: self.archive.clone(), range }))
    }

    async fn list_directory(&self, directory: &Path) -> io::Result<Vec<String>> {
        let get_name = |path: &PathBuf| {
            Some(path.strip_prefix(directory).ok()?.iter().next()?.to_str()?.to_owned())
        };
        Ok(Vec::from_iter(BTreeSet::from_iter(self.ranges.keys().filter_map(get_name))))
    }

    async fn create_directory(&self, _: &Path) -> io::Result<()> {
        refuse_operation()
    }

    async fn sync_directory(&self, _: &Path) -> io::Result<()> {
        Ok(())
    }

    async fn rename(&self, _: &Path, _: &Path) -> io::Result<()> {
        refuse_operation()
    }

    async fn remove_file(&self, _: &Path) -> io::Result<()> {
        refuse_operation()
    }

    async fn get_file_identity(&self, _: &Path) -> io::Result<u64> {
        refuse_operation()
    }

    async fn get_change_time(&self, _: &Path) -> io::Result<ChangeTime> {
        refuse_operation()
    }

    async fn get_space(&self, _: &Path) -> io::Result<DiskSpace> {
        refuse_operation()
    }

    async fn measure_directory(&self, _: &Path) -> io::Result<u64> {
        refuse_operation()
    }

    async fn lock_directory(&self, _: &Path) -> io::Result<Box<dyn Any + Send + Sync>> {
        refuse_operation()
    }
}

#[async_trait]
impl File for ArchivedFile {
    async fn read_at(&self, position: u64, length: usize) -> io::Result<Bytes> {
        let start = self.range.start.saturating_add(position).min(self.range.end);
        self.archive.read_at(start, (self.range.end - start).min(length as u64) as usize).await
    }

    async fn get_length(&self) -> io::Result<u64> {
        Ok(self.range.end - self.range.start)
    }

    async fn write_at(&self, _: u64, _: Bytes) -> io::Result<()> {
        refuse_operation()
    }

    async fn sync(&self) -> io::Result<()> {
        Ok(())
    }

    async fn set_length(&self, _: u64) -> io::Result<()> {
        refuse_operation()
    }

    async fn punch_hole(&self, _: u64, _: u64) -> io::Result<()> {
        refuse_operation()
    }
}
