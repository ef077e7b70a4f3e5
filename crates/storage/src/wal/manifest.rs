//! The ordered list of WAL files. With it a missing file is detected, also the oldest or the
//! newest, and a file is recycled by one atomic change that does not touch the file.

use std::collections::VecDeque;
use std::io;
use std::path::{Path, PathBuf};

use forklog_env::Environment;
use serde::{Deserialize, Serialize};

use crate::files::{add_path_to_error, read_checked_file, write_checked_file};
use crate::format::{Format, HEADER_LENGTH, create_corruption_error, serialize_value};

const MANIFEST_NAME: &str = "manifest";
pub(super) const FILE_SUFFIX: &str = ".wal";

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct FileEntry {
    /// Names the file. It is the file's first generation.
    pub id: u64,
    pub generation: u64,
    /// Commits fill the file exactly to this position.
    pub length: u64,
}

impl FileEntry {
    pub fn get_name(&self) -> String {
        format!("{:012}{FILE_SUFFIX}", self.id)
    }

    pub fn get_path(&self, directory: &Path) -> PathBuf {
        directory.join(self.get_name())
    }

    /// Each use of a file overwrites all of its sectors, so the low 32 bits are unambiguous.
    pub fn get_sector_generation(&self) -> u32 {
        self.generation as u32
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Manifest {
    /// Records below it were released.
    pub first_sequence: u64,
    pub next_generation: u64,
    pub files: VecDeque<FileEntry>,
}

impl Default for Manifest {
    fn default() -> Self {
        Self { first_sequence: 1, next_generation: 1, files: VecDeque::new() }
    }
}

impl Manifest {
    pub async fn read(environment: &Environment, directory: &Path) -> io::Result<Option<Self>> {
        let path = directory.join(MANIFEST_NAME);
        let Some(payload) = read_checked_file(environment, &path).await? else { return Ok(None) };
        Format::WAL
            .check_header(&payload)
            .and_then(|()| {
                postcard::from_bytes(&payload[HEADER_LENGTH..]).map_err(create_corruption_error)
            })
            .map(Some)
            .map_err(|error| add_path_to_error(&path, error))
    }

    pub async fn write(&self, environment: &Environment, directory: &Path) -> io::Result<()> {
        let payload = [&Format::WAL.encode_header()[..], &serialize_value(self)].concat();
        write_checked_file(environment, &directory.join(MANIFEST_NAME), &payload).await
    }

    /// Appends a file under a new generation.
    pub fn push_file(&mut self, id: u64, length: u64) -> FileEntry {
        let entry = FileEntry { id, generation: self.next_generation, length };
        self.next_generation += 1;
        self.files.push_back(entry);
        entry
    }
}
