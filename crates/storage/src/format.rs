//! The header that starts every file, and the checksummed envelope of small values.

use std::io;

use bytes::{BufMut, Bytes};
use forklog_env::{DIRECT_IO_ALIGNMENT, allocate_aligned};

/// The unit of direct I/O and of file system allocation.
pub(crate) const PAGE_SIZE: usize = DIRECT_IO_ALIGNMENT;
pub(crate) const HEADER_LENGTH: usize = 16;
const MAX_FILE_POSITION: u64 = 1 << 48;

pub(crate) fn compute_checksum(bytes: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(bytes)
}

/// Panics if `bytes` ends before `position + 4`.
pub(crate) fn read_u32(bytes: &[u8], position: usize) -> u32 {
    u32::from_le_bytes(bytes[position..position + 4].try_into().expect("the slice has 4 bytes"))
}

/// Refuses a position that no file has, so that sums of positions and lengths cannot overflow.
pub(crate) fn deserialize_position<'de, D: serde::Deserializer<'de>>(
    deserializer: D,
) -> Result<u64, D::Error> {
    let position = serde::Deserialize::deserialize(deserializer)?;
    if position > MAX_FILE_POSITION {
        return Err(serde::de::Error::custom(format!(
            "the position {position} is beyond any file"
        )));
    }
    Ok(position)
}

pub(crate) fn create_corruption_error(message: impl ToString) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message.to_string())
}

pub(crate) fn serialize_value(value: &impl serde::Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("every stored type has a known length")
}

/// A kind of file, and the version of it that this build writes. `docs/internals/formats.md` says what a
/// change of a version requires.
pub(crate) struct Format {
    pub name: &'static str,
    pub magic: &'static [u8; 8],
    pub version: u32,
}

impl Format {
    /// Versions 2 to 5 have the layout of version 1. See [`crate::raise_checked_file_version`].
    pub const STATE_FILE: Self = Self { name: "state file", magic: b"FLOGSTAT", version: 5 };
    pub const STATE_FILE_V1: Self = Self { version: 1, ..Self::STATE_FILE };
    pub const WAL: Self = Self { name: "WAL file", magic: b"FLOG_WAL", version: 1 };
    pub const CHECKPOINT: Self = Self { name: "checkpoint file", magic: b"FLOGCKPT", version: 1 };
    pub const SNAPSHOT: Self = Self { name: "snapshot", magic: b"FLOGSNAP", version: 1 };
    pub const SEGMENT: Self = Self { name: "segment", magic: b"FLOG_SEG", version: 1 };
    pub const BLOB: Self = Self { name: "blob file", magic: b"FLOGBLOB", version: 1 };
    pub const SUMMARY: Self = Self { name: "summary file", magic: b"FLOGSUMM", version: 1 };
    pub const CHUNK_INDEX: Self = Self { name: "chunk index", magic: b"FLOGCIDX", version: 1 };
    pub const CACHE_TABLE: Self = Self { name: "cache table", magic: b"FLOGCTBL", version: 2 };
    pub const CHUNK_HEADER: Self = Self { name: "chunk header", magic: b"FLOGCHNK", version: 2 };
    /// That of a chunk without a compressed block.
    pub const CHUNK_HEADER_V1: Self = Self { version: 1, ..Self::CHUNK_HEADER };
    pub const MANIFEST: Self = Self { name: "manifest", magic: b"FLOGMNFT", version: 1 };
    pub const MARKER: Self = Self { name: "owner object", magic: b"FLOGOWNR", version: 1 };
    /// A snapshot is only sent, and never stored. A summary file of a newer version is ignored.
    pub const ALL_FILES: [Self; 5] =
        [Self::STATE_FILE, Self::WAL, Self::CHECKPOINT, Self::SEGMENT, Self::BLOB];

    pub fn encode_header(&self) -> [u8; HEADER_LENGTH] {
        let mut header = [0; HEADER_LENGTH];
        header[..8].copy_from_slice(self.magic);
        header[8..12].copy_from_slice(&self.version.to_le_bytes());
        let checksum = compute_checksum(&header[..12]);
        header[12..].copy_from_slice(&checksum.to_le_bytes());
        header
    }

    /// Returns the header, padded to an aligned page.
    pub fn encode_header_page(&self) -> Bytes {
        let mut page = allocate_aligned(PAGE_SIZE);
        page.put_slice(&self.encode_header());
        page.resize(PAGE_SIZE, 0);
        page.freeze()
    }

    /// Fails with `InvalidData` for a damaged header and `Unsupported` for a newer version. The
    /// header has its own checksum so that a flipped bit is not taken for a newer version.
    pub fn check_header(&self, bytes: &[u8]) -> io::Result<()> {
        let Self { name, version: supported_version, .. } = self;
        if bytes.len() < HEADER_LENGTH
            || !bytes.starts_with(self.magic)
            || read_u32(bytes, 12) != compute_checksum(&bytes[..12])
        {
            return Err(create_corruption_error(format!("the {name} header is invalid")));
        }
        let version = read_u32(bytes, 8);
        if version > self.version {
            let message = format!(
                "the {name} has format version {version}, and this build of forklog reads versions \
                 up to {supported_version}"
            );
            return Err(io::Error::new(io::ErrorKind::Unsupported, message));
        }
        Ok(())
    }

    pub fn encode_envelope(&self, payload: &[u8]) -> Bytes {
        let checksum = compute_checksum(payload).to_le_bytes();
        [&self.encode_header()[..], &checksum, payload].concat().into()
    }

    pub fn decode_envelope(&self, bytes: &Bytes) -> io::Result<Bytes> {
        self.check_header(bytes)?;
        match bytes.get(HEADER_LENGTH + 4..) {
            Some(payload) if compute_checksum(payload) == read_u32(bytes, HEADER_LENGTH) => {
                Ok(bytes.slice_ref(payload))
            }
            _ => Err(create_corruption_error(format!("the {} checksum is invalid", self.name))),
        }
    }
}
