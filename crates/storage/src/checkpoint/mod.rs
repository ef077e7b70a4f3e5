//! A durable key-value map: a base followed by frames of changes, one commit each.

mod frames;

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use forklog_env::{Environment, File, HashMap};

use self::frames::{BaseWriter, Frame, FrameReader, Layout, decode_frame, encode_commit};
use crate::files::{
    CREATE_DIRECT, OPEN_DIRECT, TemporaryFile, add_path_to_error, allow_not_found, is_disk_full,
    sync_file, sync_parent_directory, write_in_pieces,
};
use crate::format::{Format, create_corruption_error, serialize_value};

/// Below this many bytes of deltas, a compaction costs more than it saves.
const MIN_COMPACTED_DELTA_LENGTH: u64 = 128 << 10;

/// A key and its new value. `None` deletes the key.
pub type Change = (Bytes, Option<Bytes>);

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Checkpoint {
    /// The opaque metadata of the last frame.
    pub metadata: Bytes,
    pub entries: BTreeMap<Bytes, Bytes>,
}

impl Checkpoint {
    pub fn from_changes(metadata: Bytes, changes: &[Change]) -> Self {
        let mut checkpoint = Self::default();
        checkpoint.apply_frame((Some(metadata), changes.to_vec()));
        checkpoint
    }

    /// Returns a versioned and checksummed encoding, to send to a peer.
    pub fn encode(&self) -> Bytes {
        let changes: Vec<_> = self.entries.iter().map(|(key, value)| (key, Some(value))).collect();
        Format::SNAPSHOT.encode_envelope(&serialize_value(&(Some(&self.metadata), changes)))
    }

    pub fn decode(bytes: Bytes) -> io::Result<Self> {
        let mut checkpoint = Self::default();
        checkpoint.apply_frame(decode_frame(&Format::SNAPSHOT.decode_envelope(&bytes)?)?);
        Ok(checkpoint)
    }

    fn apply_frame(&mut self, (metadata, changes): Frame) {
        self.metadata = metadata.unwrap_or_default();
        for (key, value) in changes {
            match value {
                Some(value) => self.entries.insert(key, value),
                None => self.entries.remove(&key),
            };
        }
    }
}

#[derive(Debug, Default)]
pub struct CheckpointRecovery {
    /// The result of the longest valid prefix of frames.
    pub checkpoint: Option<Checkpoint>,
    /// Set if anything follows that prefix that is not provably a torn append.
    pub damage: Option<String>,
}

async fn recover_checkpoint(mut reader: FrameReader) -> io::Result<(CheckpointRecovery, Layout)> {
    let mut checkpoint = Checkpoint::default();
    let damage = loop {
        match reader.read_frame().await {
            Ok(Some(frame)) => checkpoint.apply_frame(frame),
            Ok(None) => break None,
            Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                break Some(error.to_string());
            }
            Err(error) => return Err(error),
        }
    };
    let checkpoint = (reader.layout.end > 0).then_some(checkpoint);
    Ok((CheckpointRecovery { checkpoint, damage }, reader.layout))
}

/// The checkpoint of one Raft group. It keeps no entry in memory, and by default no file open. After
/// a write is cancelled, open the file again.
pub struct CheckpointFile {
    environment: Environment,
    path: PathBuf,
    layout: Layout,
    /// Whether damaged bytes follow `layout.end`, so that the next write must replace the file.
    is_damaged: bool,
    is_replaceable: bool,
    is_handle_retained: bool,
    /// The file that `layout` describes, if `is_handle_retained`.
    retained_handle: Option<Arc<dyn File>>,
}

impl CheckpointFile {
    /// A missing file is an empty one. What is returned is durable. Evidence of damage stays until
    /// the next `append` or `replace`.
    pub async fn open(
        environment: &Environment,
        path: PathBuf,
    ) -> io::Result<(Self, CheckpointRecovery)> {
        Self::open_replica(environment, path, false).await
    }

    /// Like [`Self::open`]. With `is_replaceable`, a peer has the same state, and a range that stays
    /// unreadable is damage instead of an error.
    pub async fn open_replica(
        environment: &Environment,
        path: PathBuf,
        is_replaceable: bool,
    ) -> io::Result<(Self, CheckpointRecovery)> {
        let disk = &environment.disk;
        allow_not_found(disk.remove_file(&TemporaryFile::get_path(&path)).await)?;
        let (mut recovery, layout) = match allow_not_found(disk.open(&path, OPEN_DIRECT).await)? {
            Some(file) => {
                sync_file(environment, &*file, &path).await;
                sync_parent_directory(environment, &path).await;
                recover_checkpoint(FrameReader::new(file, u64::MAX, is_replaceable).await?)
                    .await
                    .map_err(|error| add_path_to_error(&path, error))?
            }
            None => Default::default(),
        };
        recovery.damage = recovery.damage.map(|reason| format!("{}: {reason}", path.display()));
        let is_damaged = recovery.damage.is_some();
        let file = Self {
            environment: environment.clone(),
            path,
            layout,
            is_damaged,
            is_replaceable,
            is_handle_retained: false,
            retained_handle: None,
        };
        Ok((file, recovery))
    }

    /// Keeps the file open from now on, so that `append` writes it again if it has been deleted.
    pub async fn retain_handle(&mut self) -> io::Result<()> {
        self.is_handle_retained = true;
        self.retained_handle =
            allow_not_found(self.environment.disk.open(&self.path, OPEN_DIRECT).await)?;
        Ok(())
    }

    /// Applies `changes` atomically and durably, and may be retried after `StorageFull`.
    ///
    /// Fails with `InvalidData` or `NotFound` if earlier frames are found to be lost. Then only
    /// [`Self::replace`] makes the file whole again.
    pub async fn append(&mut self, metadata: Bytes, changes: &[Change]) -> io::Result<()> {
        let Layout { base_end, end } = self.layout;
        if end == 0 || self.is_damaged {
            return self.compact(&metadata, changes).await;
        }
        if end - base_end > base_end.max(MIN_COMPACTED_DELTA_LENGTH) {
            match self.compact(&metadata, changes).await {
                // The frame alone may still fit.
                Err(error) if is_disk_full(&error) => {}
                result => return result,
            }
        }
        let commit = encode_commit(&self.environment, end, Some(&metadata), changes);
        let new_end = end + commit.len() as u64;
        let file = match allow_not_found(self.environment.disk.open(&self.path, OPEN_DIRECT).await)?
        {
            Some(file) if !file.has_other_links().await? => file,
            _ => return self.compact(&metadata, changes).await,
        };
        if file.get_length().await? > end {
            // A torn or failed append left these bytes.
            file.set_length(end).await?;
        }
        write_in_pieces(&*file, end, commit).await?;
        sync_file(&self.environment, &*file, &self.path).await;
        self.layout.end = new_end;
        Ok(())
    }

    /// Reads the checkpoint from disk. Fails with `InvalidData` if it is no longer whole.
    pub async fn read(&self) -> io::Result<Option<Checkpoint>> {
        let Some(mut reader) = self.open_reader().await? else { return Ok(None) };
        let mut checkpoint = Checkpoint::default();
        while let Some(frame) = self.read_frame(&mut reader).await? {
            checkpoint.apply_frame(frame);
        }
        Ok(Some(checkpoint))
    }

    /// Fails like [`Self::read`], and holds one frame in memory at a time.
    pub async fn verify(&self) -> io::Result<()> {
        let Some(mut reader) = self.open_reader().await? else { return Ok(()) };
        while self.read_frame(&mut reader).await?.is_some() {}
        Ok(())
    }

    /// Replaces all content atomically and durably.
    pub async fn replace(&mut self, checkpoint: &Checkpoint) -> io::Result<()> {
        let temporary = self.create_temporary_file().await?;
        let result = async {
            let mut writer = BaseWriter::new(&self.environment, &*temporary.file).await?;
            for (key, value) in &checkpoint.entries {
                writer.write_entry(key.clone(), value.clone()).await?;
            }
            writer.finish(&checkpoint.metadata).await
        }
        .await;
        self.install_file(temporary, result).await
    }

    /// Removes the file at `path` durably, with what a cancelled write left of its replacement.
    pub async fn remove(environment: &Environment, path: &std::path::Path) -> io::Result<()> {
        allow_not_found(environment.disk.remove_file(&TemporaryFile::get_path(path)).await)?;
        if allow_not_found(environment.disk.remove_file(path).await)?.is_some() {
            sync_parent_directory(environment, path).await;
        }
        Ok(())
    }

    async fn create_temporary_file(&self) -> io::Result<TemporaryFile> {
        let create_file = || TemporaryFile::create(&self.environment, &self.path, CREATE_DIRECT);
        match (create_file().await, self.path.parent()) {
            // It can have been deleted with the file.
            (Err(error), Some(directory)) if error.kind() == io::ErrorKind::NotFound => {
                self.environment.disk.create_directory(directory).await?;
                create_file().await
            }
            (result, _) => result,
        }
    }

    /// Returns `None` if no frame is valid.
    async fn open_reader(&self) -> io::Result<Option<FrameReader>> {
        if self.layout.end == 0 {
            return Ok(None);
        }
        let file = allow_not_found(self.environment.disk.open(&self.path, OPEN_DIRECT).await)?
            .or_else(|| self.retained_handle.clone())
            .ok_or_else(|| {
                add_path_to_error(&self.path, create_corruption_error("the file is missing"))
            })?;
        FrameReader::new(file, self.layout.end, self.is_replaceable).await.map(Some)
    }

    /// Returns `None` only after all frames that this file is known to have.
    async fn read_frame(&self, reader: &mut FrameReader) -> io::Result<Option<Frame>> {
        let result = match reader.read_frame().await {
            Ok(None) if reader.layout.end != self.layout.end => {
                Err(create_corruption_error("a frame is missing"))
            }
            result => result,
        };
        result.map_err(|error| add_path_to_error(&self.path, error))
    }

    async fn install_file(
        &mut self,
        temporary: TemporaryFile,
        result: io::Result<Layout>,
    ) -> io::Result<()> {
        let layout = result.as_ref().copied().unwrap_or_default();
        let handle = self.is_handle_retained.then(|| temporary.file.clone());
        temporary.finish(&self.environment, &self.path, result.map(drop)).await?;
        (self.layout, self.is_damaged, self.retained_handle) = (layout, false, handle);
        Ok(())
    }

    /// Merges all frames and `changes` into a new base.
    async fn compact(&mut self, metadata: &Bytes, changes: &[Change]) -> io::Result<()> {
        let change_counts = self.count_changes(changes).await?;
        let temporary = self.create_temporary_file().await?;
        let result = self.write_last_changes(&temporary, change_counts, metadata, changes).await;
        self.install_file(temporary, result).await
    }

    /// Returns how often each key changes after the base.
    async fn count_changes(&self, new_changes: &[Change]) -> io::Result<HashMap<Bytes, u32>> {
        let mut change_counts = HashMap::default();
        let mut count_change =
            |(key, _): &Change| *change_counts.entry(key.clone()).or_default() += 1;
        if let Some(mut reader) = self.open_reader().await? {
            reader.skip_base(self.layout.base_end);
            while let Some((_, changes)) = self.read_frame(&mut reader).await? {
                changes.iter().for_each(&mut count_change);
            }
        }
        new_changes.iter().for_each(count_change);
        Ok(change_counts)
    }

    async fn write_last_changes(
        &self,
        temporary: &TemporaryFile,
        mut change_counts: HashMap<Bytes, u32>,
        metadata: &Bytes,
        new_changes: &[Change],
    ) -> io::Result<Layout> {
        let mut writer = BaseWriter::new(&self.environment, &*temporary.file).await?;
        let (mut reader, mut new_changes) = (self.open_reader().await?, Some(new_changes));
        loop {
            let is_base = reader.as_ref().is_some_and(|reader| reader.layout.end == 0);
            let frame = match &mut reader {
                Some(reader) => self.read_frame(reader).await?,
                None => None,
            };
            let changes =
                frame.map(|(_, changes)| changes).or_else(|| new_changes.take().map(<[_]>::to_vec));
            let Some(changes) = changes else { return writer.finish(metadata).await };
            for (key, value) in changes {
                let later_count = change_counts.get_mut(&key).map_or(0, |count| {
                    *count -= u32::from(!is_base);
                    *count
                });
                if let (0, Some(value)) = (later_count, value) {
                    writer.write_entry(key, value).await?;
                }
            }
        }
    }
}
