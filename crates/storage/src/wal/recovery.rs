//! Replays the WAL and finds its end. It changes no file's content.

use std::collections::VecDeque;
use std::io;
use std::path::Path;

use bytes::Bytes;
use forklog_env::Environment;

use super::fragment::RecordAssembler;
use super::manifest::{FILE_SUFFIX, FileEntry, Manifest};
use super::writer::ActiveFile;
use super::{FIRST_COMMIT_POSITION, OpenFile, SealedFile, Wal};
use crate::commit::{DecodedCommit, decode_commit, find_commit_from};
use crate::files::{OPEN_DIRECT, add_path_to_error, allow_not_found, read_prefix, sync_file};
use crate::format::{Format, create_corruption_error};

/// How much of a spare file is searched for commits. A used file has them from its start.
const SPARE_SCAN_LENGTH: u64 = 256 << 10;

#[derive(Default)]
pub(super) struct RecoveredLog {
    /// After corruption, it lists only the valid prefix.
    pub manifest: Manifest,
    pub is_manifest_durable: bool,
    pub sealed_files: VecDeque<SealedFile>,
    pub active_file: Option<ActiveFile>,
    pub spare_files: VecDeque<OpenFile>,
    pub next_sequence: u64,
    pub last_commit_time_ms: i64,
    pub corruption: Option<String>,
    is_read_only: bool,
}

impl Wal {
    /// Calls `on_record` with each record of a closed WAL, and returns the last sequence. It opens no
    /// file for writing, and fails on corruption.
    pub async fn read_records(
        environment: &Environment,
        directory: &Path,
        on_record: impl FnMut(u64, Bytes) + Send,
    ) -> io::Result<u64> {
        let mut log = RecoveredLog { is_read_only: true, ..RecoveredLog::default() };
        log.load_manifest(environment, directory).await?;
        let mut assembler = RecordAssembler::new(log.manifest.first_sequence, on_record);
        log.replay_files(environment, directory, &mut assembler).await?;
        Ok(assembler.next_sequence - 1)
    }
}

pub(super) async fn recover_log(
    environment: &Environment,
    directory: &Path,
    on_record: impl FnMut(u64, Bytes) + Send,
) -> io::Result<RecoveredLog> {
    environment.disk.create_directory(directory).await?;
    let mut log = RecoveredLog::default();
    let manifest_result = log.load_manifest(environment, directory).await;
    let mut assembler = RecordAssembler::new(log.manifest.first_sequence, on_record);
    let result = match manifest_result {
        Ok(()) => log.replay_files(environment, directory, &mut assembler).await,
        error => error,
    };
    match result {
        Err(error) if error.kind() == io::ErrorKind::InvalidData => {
            log.omit_corrupt_suffix();
            log.corruption = Some(error.to_string());
        }
        result => result?,
    }
    log.next_sequence = assembler.next_sequence;
    log.last_commit_time_ms = assembler.last_commit_time_ms;
    // The fragments of an incomplete last record must not keep their files.
    let active_end = log.active_file.iter_mut().map(|file| &mut file.end_sequence);
    for end in log.sealed_files.iter_mut().map(|file| &mut file.end_sequence).chain(active_end) {
        *end = log.next_sequence.min(*end);
    }
    Ok(log)
}

impl RecoveredLog {
    async fn load_manifest(
        &mut self,
        environment: &Environment,
        directory: &Path,
    ) -> io::Result<()> {
        if let Some(manifest) = Manifest::read(environment, directory).await? {
            self.manifest = manifest;
            self.is_manifest_durable = true;
            return Ok(());
        }
        let names = environment.disk.list_directory(directory).await?;
        if names.iter().any(|name| name.ends_with(FILE_SUFFIX)) {
            let error = create_corruption_error("the WAL manifest is missing");
            return Err(add_path_to_error(directory, error));
        }
        Ok(())
    }

    async fn replay_files(
        &mut self,
        environment: &Environment,
        directory: &Path,
        assembler: &mut RecordAssembler<impl FnMut(u64, Bytes)>,
    ) -> io::Result<()> {
        for entry in self.manifest.files.clone() {
            if self.active_file.as_ref().is_some_and(|file| file.position == file.file.entry.length)
            {
                self.seal_active_file();
            }
            let result = match self.active_file {
                None => self.replay_file(environment, directory, entry, assembler).await,
                Some(_) => self.check_spare_file(environment, directory, entry).await,
            };
            result.map_err(|error| add_path_to_error(&entry.get_path(directory), error))?;
        }
        Ok(())
    }

    async fn replay_file(
        &mut self,
        environment: &Environment,
        directory: &Path,
        entry: FileEntry,
        assembler: &mut RecordAssembler<impl FnMut(u64, Bytes)>,
    ) -> io::Result<()> {
        let (file, bytes) = self.load_file(environment, directory, entry, entry.length).await?;
        // A killed process may have written its last commit without syncing it.
        if !self.is_read_only {
            sync_file(environment, &*file.file, &file.path).await;
        }
        let active_file = self.active_file.insert(ActiveFile {
            file,
            position: FIRST_COMMIT_POSITION,
            end_sequence: assembler.get_end_sequence(),
        });
        while active_file.position < entry.length {
            let position = active_file.position as usize;
            match decode_commit(&bytes, position, entry.get_sector_generation()) {
                DecodedCommit::Complete { payload, end_position } => {
                    assembler.add_commit(payload)?;
                    active_file.position = end_position as u64;
                    active_file.end_sequence = assembler.get_end_sequence();
                }
                DecodedCommit::Absent => return check_file_length(&active_file.file).await,
                DecodedCommit::Corrupt(reason) => return Err(create_corruption_error(reason)),
            }
        }
        Ok(())
    }

    async fn check_spare_file(
        &mut self,
        environment: &Environment,
        directory: &Path,
        entry: FileEntry,
    ) -> io::Result<()> {
        let (file, bytes) =
            self.load_file(environment, directory, entry, SPARE_SCAN_LENGTH).await?;
        check_file_length(&file).await?;
        let generation = entry.get_sector_generation();
        if find_commit_from(&bytes, FIRST_COMMIT_POSITION as usize, generation).is_some() {
            return Err(create_corruption_error("it has commits, and an earlier file is not full"));
        }
        self.spare_files.push_back(file);
        Ok(())
    }

    fn seal_active_file(&mut self) {
        if let Some(file) = self.active_file.take() {
            self.manifest.files[self.sealed_files.len()].length = file.position;
            self.sealed_files.push_back(file.seal());
        }
    }

    /// Ends the log at the last valid commit. Later records go to new files, so that nothing
    /// after the damage can be replayed again.
    fn omit_corrupt_suffix(&mut self) {
        self.seal_active_file();
        self.manifest.files.truncate(self.sealed_files.len());
        self.spare_files.clear();
        self.is_manifest_durable = false;
    }

    async fn load_file(
        &self,
        environment: &Environment,
        directory: &Path,
        entry: FileEntry,
        length: u64,
    ) -> io::Result<(OpenFile, Bytes)> {
        let file = if self.is_read_only {
            let path = entry.get_path(directory);
            let file = environment.disk.open_buffered_read_only(&path).await;
            file.map(|file| OpenFile { entry, path, file, previous_generation: None })
        } else {
            OpenFile::open(environment, directory, entry, OPEN_DIRECT).await
        };
        let file =
            allow_not_found(file)?.ok_or_else(|| create_corruption_error("the file is missing"))?;
        let bytes = read_prefix(&*file.file, length).await?;
        Format::WAL.check_header(&bytes)?;
        Ok((file, bytes))
    }
}

async fn check_file_length(file: &OpenFile) -> io::Result<()> {
    let (length, expected_length) = (file.file.get_length().await?, file.entry.length);
    if length < expected_length {
        let message = format!("the file has {length} bytes; expected {expected_length}");
        return Err(create_corruption_error(message));
    }
    Ok(())
}
