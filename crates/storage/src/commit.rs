//! The unit of atomic append in the WAL and in checkpoint files.
//!
//! A commit is a run of whole pages. Each 512-byte sector has its own checksum and names its
//! commit. Power loss leaves each sector either old or new, so a commit that contains an intact
//! old sector was never synced, and one that fails for any other reason is corrupt.

use bytes::{BufMut, Bytes, BytesMut};

use crate::format::{PAGE_SIZE, compute_checksum, read_u32};

pub(crate) const SECTOR_SIZE: usize = 512;
const SECTOR_HEADER_LENGTH: usize = 20;
const SECTORS_PER_PAGE: usize = PAGE_SIZE / SECTOR_SIZE;
pub(crate) const PAYLOAD_PER_PAGE: usize = (SECTOR_SIZE - SECTOR_HEADER_LENGTH) * SECTORS_PER_PAGE;

/// What each sector of a commit says about that commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct CommitTag {
    /// Changes when a file is recycled.
    generation: u32,
    /// Tells apart two attempts to write a commit at one position.
    nonce: u32,
    first_page: u32,
    page_count: u32,
}

impl CommitTag {
    pub fn new(generation: u32, nonce: u32, position: u64, payload_length: usize) -> Self {
        let first_page = (position / PAGE_SIZE as u64) as u32;
        let page_count = payload_length.div_ceil(PAYLOAD_PER_PAGE) as u32;
        Self { generation, nonce, first_page, page_count }
    }

    pub fn get_length(&self) -> usize {
        self.page_count as usize * PAGE_SIZE
    }

    fn get_position(&self) -> usize {
        self.first_page as usize * PAGE_SIZE
    }
}

/// Covers the sector's index too, so that a misdirected write is not intact.
pub(crate) fn compute_sector_checksum(sector: &[u8], sector_index: usize) -> u32 {
    compute_checksum(&sector[4..]) ^ sector_index as u32
}

/// Copies a payload into sectors.
pub(crate) struct CommitEncoder {
    tag: CommitTag,
    buffer: BytesMut,
}

impl CommitEncoder {
    /// `buffer` is empty and aligned, with a capacity of at least the tag's length.
    pub fn new(tag: CommitTag, buffer: BytesMut) -> Self {
        assert!(buffer.is_empty() && buffer.capacity() >= tag.get_length());
        Self { tag, buffer }
    }

    pub fn put_payload(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            if self.buffer.len().is_multiple_of(SECTOR_SIZE) {
                self.buffer.put_bytes(0, SECTOR_HEADER_LENGTH);
            }
            let free_length = SECTOR_SIZE - self.buffer.len() % SECTOR_SIZE;
            let (piece, remainder) = bytes.split_at(free_length.min(bytes.len()));
            self.buffer.extend_from_slice(piece);
            bytes = remainder;
        }
    }

    /// Pads the payload with zeros and writes the sector headers.
    pub fn finish(self) -> Bytes {
        let Self { tag, mut buffer } = self;
        assert!(buffer.len() <= tag.get_length(), "the payload exceeds {tag:?}");
        buffer.resize(tag.get_length(), 0);
        let first_index = tag.get_position() / SECTOR_SIZE;
        for (sector_index, sector) in (first_index..).zip(buffer.chunks_exact_mut(SECTOR_SIZE)) {
            let mut header = &mut sector[4..];
            for field in [tag.generation, tag.nonce, tag.first_page, tag.page_count] {
                header.put_u32_le(field);
            }
            let checksum = compute_sector_checksum(sector, sector_index);
            sector[..4].copy_from_slice(&checksum.to_le_bytes());
        }
        buffer.freeze()
    }
}

#[derive(PartialEq, Eq)]
enum Sector {
    Tagged(CommitTag),
    /// All zeros, or past the end of the file.
    Unwritten,
    Damaged,
}

/// `bytes` is the file from the sector `first_index`.
fn classify_sector(bytes: &[u8], first_index: usize, sector_index: usize) -> Sector {
    let Some(sector) = bytes.as_chunks::<SECTOR_SIZE>().0.get(sector_index - first_index) else {
        return Sector::Unwritten;
    };
    if *sector == [0; SECTOR_SIZE] {
        return Sector::Unwritten;
    }
    let [checksum, generation, nonce, first_page, page_count] =
        std::array::from_fn(|field_index| read_u32(sector, 4 * field_index));
    if page_count == 0 || checksum != compute_sector_checksum(sector, sector_index) {
        return Sector::Damaged;
    }
    Sector::Tagged(CommitTag { generation, nonce, first_page, page_count })
}

pub(crate) enum DecodedCommit {
    /// `payload` includes the zero padding.
    Complete {
        payload: Bytes,
        end_position: usize,
    },
    /// No commit was synced at this position or later in the file.
    Absent,
    Corrupt(String),
}

/// Decodes the commit at `position` of `file_bytes`, which is a file from its first byte.
pub(crate) fn decode_commit(file_bytes: &[u8], position: usize, generation: u32) -> DecodedCommit {
    decode_first_commit(file_bytes.get(position..).unwrap_or_default(), position, generation)
}

/// `bytes` is a file from `position`. Unless the commit is complete, the result holds only if `bytes`
/// reaches the end of the file.
pub(crate) fn decode_first_commit(bytes: &[u8], position: usize, generation: u32) -> DecodedCommit {
    let first_index = position / SECTOR_SIZE;
    let mut commit_tag = None;
    let mut damaged_position = None;
    let mut payload = Vec::new();
    let mut end_index = first_index + SECTORS_PER_PAGE;
    let mut sector_index = first_index;
    while sector_index < end_index {
        let sector_position = sector_index * SECTOR_SIZE;
        match classify_sector(bytes, first_index, sector_index) {
            Sector::Damaged => damaged_position = damaged_position.or(Some(sector_position)),
            Sector::Tagged(tag)
                if (tag.generation, tag.get_position()) == (generation, position)
                    && *commit_tag.get_or_insert(tag) == tag =>
            {
                end_index = first_index + tag.get_length() / SECTOR_SIZE;
                if payload.is_empty() {
                    payload.reserve(tag.get_length().min(bytes.len()));
                }
                let sector = &bytes[sector_position - position..][..SECTOR_SIZE];
                payload.extend_from_slice(&sector[SECTOR_HEADER_LENGTH..]);
            }
            Sector::Tagged(_) | Sector::Unwritten => {
                let later_bytes = bytes.get(PAGE_SIZE..).unwrap_or_default();
                return match find_commit_in(later_bytes, position + PAGE_SIZE, generation) {
                    Some(later_position) => DecodedCommit::Corrupt(format!(
                        "the commit at position {position} is incomplete, and a later commit \
                         exists at position {later_position}"
                    )),
                    None => DecodedCommit::Absent,
                };
            }
        }
        sector_index += 1;
    }
    match damaged_position {
        Some(position) => DecodedCommit::Corrupt(format!(
            "the sector at position {position} has an invalid checksum"
        )),
        None => DecodedCommit::Complete {
            payload: payload.into(),
            end_position: end_index * SECTOR_SIZE,
        },
    }
}

/// Returns the position of a commit that starts at or after `position`, if any sector names one.
pub(crate) fn find_commit_from(
    file_bytes: &[u8],
    position: usize,
    generation: u32,
) -> Option<usize> {
    find_commit_in(file_bytes.get(position..).unwrap_or_default(), position, generation)
}

/// `bytes` is a file from `position`.
fn find_commit_in(bytes: &[u8], position: usize, generation: u32) -> Option<usize> {
    let first_index = position / SECTOR_SIZE;
    (0..bytes.len() / SECTOR_SIZE)
        .filter(|index| read_u32(bytes, index * SECTOR_SIZE + 4) == generation)
        .find_map(|index| match classify_sector(bytes, first_index, first_index + index) {
            Sector::Tagged(tag) if tag.get_position() >= position => Some(tag.get_position()),
            _ => None,
        })
}
