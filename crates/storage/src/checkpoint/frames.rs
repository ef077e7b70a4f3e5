//! Reads and writes a checkpoint file's frames one at a time, so that neither holds the file in memory.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, Bytes};
use forklog_env::{Environment, File, allocate_aligned};

use super::Change;
use crate::commit::{CommitEncoder, CommitTag, DecodedCommit, decode_first_commit};
use crate::files::write_in_pieces;
use crate::format::{Format, PAGE_SIZE, create_corruption_error, serialize_value};

/// Checkpoint files are never recycled.
const GENERATION: u32 = 1;
/// A frame of the base ends at the first entry past this many bytes of keys and values.
const BASE_FRAME_LENGTH: usize = 512 << 10;
const READ_ATTEMPTS: usize = 3;
const READ_RETRY_DELAY: Duration = Duration::from_millis(200);
const MIN_READ_LENGTH: usize = 2 << 20;

/// The metadata and the changes. Each frame of the base but its last has no metadata.
pub(super) type Frame = (Option<Bytes>, Vec<Change>);

pub(super) fn decode_frame(payload: &[u8]) -> io::Result<Frame> {
    postcard::from_bytes(payload)
        .map_err(|error| create_corruption_error(format!("a frame is malformed: {error}")))
}

pub(super) fn encode_commit(
    environment: &Environment,
    position: u64,
    metadata: Option<&Bytes>,
    changes: &[Change],
) -> Bytes {
    let frame = serialize_value(&(metadata, changes));
    let tag =
        CommitTag::new(GENERATION, environment.generate_random_u64() as u32, position, frame.len());
    let mut encoder = CommitEncoder::new(tag, allocate_aligned(tag.get_length()));
    encoder.put_payload(&frame);
    encoder.finish()
}

/// The end positions of a file's base and of its valid frames. Both are 0 without a whole base.
#[derive(Clone, Copy, Default)]
pub(super) struct Layout {
    pub base_end: u64,
    pub end: u64,
}

pub(super) struct FrameReader {
    file: Arc<dyn File>,
    /// The file from `position`.
    window: Bytes,
    position: u64,
    /// Later bytes are ignored.
    end_position: u64,
    /// A peer has the same state, so a range that stays unreadable counts as damage.
    is_replaceable: bool,
    /// Of the frames so far.
    pub layout: Layout,
}

impl FrameReader {
    pub async fn new(
        file: Arc<dyn File>,
        max_length: u64,
        is_replaceable: bool,
    ) -> io::Result<Self> {
        let end_position = max_length.min(file.get_length().await?);
        Ok(Self {
            file,
            window: Bytes::new(),
            position: 0,
            end_position,
            is_replaceable,
            layout: Layout::default(),
        })
    }

    /// Continues after the base, which must be known to end at `base_end`.
    pub fn skip_base(&mut self, base_end: u64) {
        (self.window, self.position) = (Bytes::new(), base_end);
        self.layout = Layout { base_end, end: base_end };
    }

    async fn read_window(&self, length: usize) -> io::Result<Bytes> {
        let mut result = self.file.read_at(self.position, length).await;
        if !self.is_replaceable {
            return result;
        }
        for _ in 1..READ_ATTEMPTS {
            if result.is_err() {
                tokio::time::sleep(READ_RETRY_DELAY).await;
                result = self.file.read_at(self.position, length).await;
            }
        }
        result.map_err(|error| {
            create_corruption_error(format!("position {} is unreadable: {error}", self.position))
        })
    }

    /// Returns false if the window already reaches `end_position`.
    async fn extend_window(&mut self) -> io::Result<bool> {
        let remaining_length = self.end_position.saturating_sub(self.position) as usize;
        let (old_length, length) =
            (self.window.len(), (2 * self.window.len()).max(MIN_READ_LENGTH).min(remaining_length));
        if length > old_length {
            self.window = self.read_window(length.next_multiple_of(PAGE_SIZE)).await?;
            self.window.truncate(length);
        }
        Ok(self.window.len() > old_length)
    }

    fn advance_to(&mut self, position: u64) {
        self.window.advance(((position - self.position) as usize).min(self.window.len()));
        self.position = position;
    }

    /// Returns `None` at the end or at a torn append, and fails with `InvalidData` at damage.
    pub async fn read_frame(&mut self) -> io::Result<Option<Frame>> {
        if self.position == 0 {
            self.extend_window().await?;
            Format::CHECKPOINT.check_header(&self.window)?;
            self.advance_to(PAGE_SIZE as u64);
        }
        loop {
            match decode_first_commit(&self.window, self.position as usize, GENERATION) {
                DecodedCommit::Complete { payload, end_position } => {
                    let frame = decode_frame(&payload)?;
                    self.advance_to(end_position as u64);
                    if frame.0.is_some() {
                        let base_end =
                            if self.layout.end == 0 { self.position } else { self.layout.base_end };
                        self.layout = Layout { base_end, end: self.position };
                    }
                    return Ok(Some(frame));
                }
                _ if self.extend_window().await? => {}
                // The base is synced before the file takes its name, so it cannot be torn.
                DecodedCommit::Absent if self.layout.end == 0 => {
                    return Err(create_corruption_error("the base is incomplete"));
                }
                DecodedCommit::Absent => return Ok(None),
                DecodedCommit::Corrupt(reason) => return Err(create_corruption_error(reason)),
            }
        }
    }
}

/// Writes a base into an empty file.
pub(super) struct BaseWriter<'a> {
    environment: &'a Environment,
    file: &'a dyn File,
    position: u64,
    changes: Vec<Change>,
    pending_length: usize,
}

impl<'a> BaseWriter<'a> {
    pub async fn new(environment: &'a Environment, file: &'a dyn File) -> io::Result<Self> {
        file.write_at(0, Format::CHECKPOINT.encode_header_page()).await?;
        Ok(Self {
            environment,
            file,
            position: PAGE_SIZE as u64,
            changes: Vec::new(),
            pending_length: 0,
        })
    }

    pub async fn write_entry(&mut self, key: Bytes, value: Bytes) -> io::Result<()> {
        self.pending_length += key.len() + value.len();
        self.changes.push((key, Some(value)));
        if self.pending_length >= BASE_FRAME_LENGTH {
            self.write_frame(None).await?;
        }
        Ok(())
    }

    pub async fn finish(mut self, metadata: &Bytes) -> io::Result<Layout> {
        self.write_frame(Some(metadata)).await?;
        Ok(Layout { base_end: self.position, end: self.position })
    }

    async fn write_frame(&mut self, metadata: Option<&Bytes>) -> io::Result<()> {
        let (position, changes) = (self.position, std::mem::take(&mut self.changes));
        let commit = encode_commit(self.environment, position, metadata, &changes);
        (self.position, self.pending_length) = (position + commit.len() as u64, 0);
        write_in_pieces(self.file, position, commit).await
    }
}
