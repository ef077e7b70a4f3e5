//! A durable key-value map: a base frame followed by frames of changes, one commit each.

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;

use bytes::Bytes;
use forklog_env::{Environment, allocate_aligned};

use crate::commit::{CommitEncoder, CommitTag, DecodedCommit, decode_commit};
use crate::files::{
    CREATE_DIRECT, OPEN_DIRECT, TemporaryFile, add_path_to_error, allow_not_found, is_disk_full,
    read_prefix, sync_file, sync_parent_directory, write_in_pieces,
};
use crate::format::{Format, PAGE_SIZE, create_corruption_error, serialize_value};

const FILE_FORMAT: Format = Format { name: "checkpoint file", magic: b"FLOGCKPT", version: 1 };
const SNAPSHOT_FORMAT: Format = Format { name: "snapshot", magic: b"FLOGSNAP", version: 1 };
/// Checkpoint files are never recycled.
const GENERATION: u32 = 1;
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
    /// Returns a versioned and checksummed encoding, to send to a peer.
    pub fn encode(&self) -> Bytes {
        SNAPSHOT_FORMAT.encode_envelope(&self.serialize_frame())
    }

    pub fn decode(bytes: Bytes) -> io::Result<Self> {
        let mut checkpoint = Self::default();
        checkpoint.apply_frame(&SNAPSHOT_FORMAT.decode_envelope(&bytes)?)?;
        Ok(checkpoint)
    }

    fn serialize_frame(&self) -> Vec<u8> {
        let changes: Vec<_> = self.entries.iter().map(|(key, value)| (key, Some(value))).collect();
        serialize_value(&(&self.metadata, changes))
    }

    fn apply_frame(&mut self, frame: &[u8]) -> io::Result<()> {
        let (metadata, changes): (Bytes, Vec<Change>) = postcard::from_bytes(frame)
            .map_err(|error| create_corruption_error(format!("a frame is malformed: {error}")))?;
        self.metadata = metadata;
        for (key, value) in changes {
            match value {
                Some(value) => self.entries.insert(key, value),
                None => self.entries.remove(&key),
            };
        }
        Ok(())
    }
}

#[derive(Debug, Default)]
pub struct CheckpointRecovery {
    /// The result of the longest valid prefix of frames.
    pub checkpoint: Option<Checkpoint>,
    /// Set if anything follows that prefix that is not provably a torn append.
    pub damage: Option<String>,
}

/// The end positions of a file's valid frames. Both are 0 if there is no valid frame.
#[derive(Clone, Copy, Default)]
struct Layout {
    base_end: u64,
    end: u64,
}

fn decode_file(bytes: &[u8]) -> io::Result<(CheckpointRecovery, Layout)> {
    let mut layout = Layout::default();
    let mut checkpoint = Checkpoint::default();
    let damage = match decode_frames(bytes, &mut checkpoint, &mut layout) {
        Ok(()) => None,
        Err(error) if error.kind() == io::ErrorKind::InvalidData => Some(error.to_string()),
        Err(error) => return Err(error),
    };
    Ok((CheckpointRecovery { checkpoint: (layout.end > 0).then_some(checkpoint), damage }, layout))
}

fn decode_frames(bytes: &[u8], checkpoint: &mut Checkpoint, layout: &mut Layout) -> io::Result<()> {
    FILE_FORMAT.check_header(bytes)?;
    loop {
        match decode_commit(bytes, PAGE_SIZE.max(layout.end as usize), GENERATION) {
            DecodedCommit::Complete { payload, end_position } => {
                checkpoint.apply_frame(&payload)?;
                layout.end = end_position as u64;
                if layout.base_end == 0 {
                    layout.base_end = layout.end;
                }
            }
            // The base frame is synced before the file takes its name, so it cannot be torn.
            DecodedCommit::Absent if layout.end == 0 => {
                return Err(create_corruption_error("the base frame is incomplete"));
            }
            DecodedCommit::Absent => return Ok(()),
            DecodedCommit::Corrupt(reason) => return Err(create_corruption_error(reason)),
        }
    }
}

/// The checkpoint of one Raft group. It keeps no entry in memory and no file open. After a write
/// is cancelled, open the file again.
pub struct CheckpointFile {
    environment: Environment,
    path: PathBuf,
    layout: Layout,
    /// Whether damaged bytes follow `layout.end`, so that the next write must replace the file.
    is_damaged: bool,
}

impl CheckpointFile {
    /// A missing file is an empty one. What is returned is durable. Evidence of damage stays until
    /// the next `append` or `replace`.
    pub async fn open(
        environment: &Environment,
        path: PathBuf,
    ) -> io::Result<(Self, CheckpointRecovery)> {
        let disk = &environment.disk;
        allow_not_found(disk.remove_file(&TemporaryFile::get_path(&path)).await)?;
        let (mut recovery, layout) = match allow_not_found(disk.open(&path, OPEN_DIRECT).await)? {
            Some(file) => {
                sync_file(environment, &*file, &path).await;
                sync_parent_directory(environment, &path).await;
                decode_file(&read_prefix(&*file, u64::MAX).await?)
                    .map_err(|error| add_path_to_error(&path, error))?
            }
            None => Default::default(),
        };
        recovery.damage = recovery.damage.map(|reason| format!("{}: {reason}", path.display()));
        let is_damaged = recovery.damage.is_some();
        Ok((Self { environment: environment.clone(), path, layout, is_damaged }, recovery))
    }

    /// Applies `changes` atomically and durably, and may be retried after `StorageFull`.
    ///
    /// Fails with `InvalidData` or `NotFound` if earlier frames are found to be lost. Then only
    /// [`Self::replace`] makes the file whole again.
    pub async fn append(&mut self, metadata: Bytes, changes: &[Change]) -> io::Result<()> {
        let frame = serialize_value(&(metadata, changes));
        let Layout { base_end, end } = self.layout;
        if end == 0 || self.is_damaged {
            return self.compact_with_frame(&frame).await;
        }
        if end - base_end > base_end.max(MIN_COMPACTED_DELTA_LENGTH) {
            match self.compact_with_frame(&frame).await {
                // The frame alone may still fit.
                Err(error) if is_disk_full(&error) => {}
                result => return result,
            }
        }
        let commit = self.encode_commit(end, &frame);
        let new_end = end + commit.len() as u64;
        let file = self.environment.disk.open(&self.path, OPEN_DIRECT).await?;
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
        if self.layout.end == 0 {
            return Ok(None);
        }
        let create_error =
            |reason: &str| add_path_to_error(&self.path, create_corruption_error(reason));
        let file = allow_not_found(self.environment.disk.open(&self.path, OPEN_DIRECT).await)?
            .ok_or_else(|| create_error("the file is missing"))?;
        let (recovery, layout) = decode_file(&read_prefix(&*file, self.layout.end).await?)?;
        if layout.end != self.layout.end {
            return Err(create_error(recovery.damage.as_deref().unwrap_or("a frame is missing")));
        }
        Ok(recovery.checkpoint)
    }

    /// Replaces all content atomically and durably.
    pub async fn replace(&mut self, checkpoint: &Checkpoint) -> io::Result<()> {
        let commit = self.encode_commit(PAGE_SIZE as u64, &checkpoint.serialize_frame());
        let end = (PAGE_SIZE + commit.len()) as u64;
        let temporary = TemporaryFile::create(&self.environment, &self.path, CREATE_DIRECT).await?;
        let result = async {
            temporary.file.write_at(0, FILE_FORMAT.encode_header_page()).await?;
            write_in_pieces(&*temporary.file, PAGE_SIZE as u64, commit).await
        }
        .await;
        temporary.finish(&self.environment, &self.path, result).await?;
        self.layout = Layout { base_end: end, end };
        self.is_damaged = false;
        Ok(())
    }

    /// Removes the file at `path` durably, with what a cancelled write left of its replacement.
    pub async fn remove(environment: &Environment, path: &std::path::Path) -> io::Result<()> {
        allow_not_found(environment.disk.remove_file(&TemporaryFile::get_path(path)).await)?;
        if allow_not_found(environment.disk.remove_file(path).await)?.is_some() {
            sync_parent_directory(environment, path).await;
        }
        Ok(())
    }

    async fn compact_with_frame(&mut self, frame: &[u8]) -> io::Result<()> {
        let mut checkpoint = self.read().await?.unwrap_or_default();
        checkpoint.apply_frame(frame)?;
        self.replace(&checkpoint).await
    }

    fn encode_commit(&self, position: u64, frame: &[u8]) -> Bytes {
        let nonce = self.environment.generate_random_u64() as u32;
        let tag = CommitTag::new(GENERATION, nonce, position, frame.len());
        let mut encoder = CommitEncoder::new(tag, allocate_aligned(tag.get_length()));
        encoder.put_payload(frame);
        encoder.finish()
    }
}
