use kafka_protocol::ResponseError;

use super::{Compression, MAX_DECOMPRESSED_BATCH_SIZE};

/// Why a record batch was refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BatchError {
    #[error("record batch is truncated: {actual} of {expected} bytes")]
    Truncated { expected: usize, actual: usize },
    #[error("record batch length {0} is less than the length of a batch header")]
    InvalidLength(i32),
    #[error("record format v{0} is not supported; only v2 (Kafka 0.11 and later) is")]
    UnsupportedMagic(i8),
    #[error("compression codec {0} is unknown")]
    UnknownCompression(i16),
    #[error("record batch CRC is {stored:#010x}, but its contents give {computed:#010x}")]
    CrcMismatch { stored: u32, computed: u32 },
    #[error("{0} bytes follow the record batch; a request holds exactly one batch per partition")]
    TrailingBytes(usize),
    #[error("the batch is a control batch, or is transactional outside a Produce request")]
    Transactional,
    #[error("record batch header is invalid: {field} is {value}")]
    InvalidHeaderField { field: &'static str, value: i64 },
    #[error("record batch header states {expected} records, but the batch holds {actual}")]
    RecordCountMismatch { expected: i32, actual: i32 },
    #[error("record {index} of the batch is malformed: {reason}")]
    MalformedRecord { index: i32, reason: &'static str },
    #[error("{compression} decompression failed: {reason}")]
    Decompression { compression: Compression, reason: String },
    #[error("records exceed {MAX_DECOMPRESSED_BATCH_SIZE} bytes after decompression")]
    TooLarge,
}

impl BatchError {
    /// Returns the error for a Produce response. Some clients retry `CorruptMessage`, so it is
    /// used only for damage that can have happened in transit.
    pub fn get_error_code(&self) -> ResponseError {
        match self {
            Self::Truncated { .. } | Self::InvalidLength(_) | Self::CrcMismatch { .. } => {
                ResponseError::CorruptMessage
            }
            Self::UnsupportedMagic(_) => ResponseError::UnsupportedForMessageFormat,
            Self::UnknownCompression(_) => ResponseError::UnsupportedCompressionType,
            Self::TooLarge => ResponseError::MessageTooLarge,
            Self::TrailingBytes(_)
            | Self::Transactional
            | Self::InvalidHeaderField { .. }
            | Self::RecordCountMismatch { .. }
            | Self::MalformedRecord { .. }
            | Self::Decompression { .. } => ResponseError::InvalidRecord,
        }
    }
}
