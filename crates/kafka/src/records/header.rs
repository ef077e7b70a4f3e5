//! The fixed-size header of a batch.

use std::marker::PhantomData;

use super::{BATCH_HEADER_SIZE, BatchError, Compression};

/// A big-endian integer at a fixed position in the header. Accessors panic on a shorter slice.
pub(super) struct Field<T>(pub usize, PhantomData<T>);

macro_rules! implement_field {
    ($($integer:ty),*) => {$(
        impl Field<$integer> {
            pub fn get(&self, batch: &[u8]) -> $integer {
                let bytes = batch[self.0..].first_chunk().expect("batch has a whole header");
                <$integer>::from_be_bytes(*bytes)
            }

            pub fn set(&self, batch: &mut [u8], value: $integer) {
                batch[self.0..][..size_of::<$integer>()].copy_from_slice(&value.to_be_bytes());
            }
        }
    )*};
}
implement_field!(i8, i16, i32, u32, i64);

pub(super) const BASE_OFFSET: Field<i64> = Field(0, PhantomData);
/// Counts the bytes from `LEADER_EPOCH` to the end of the batch.
pub(super) const LENGTH: Field<i32> = Field(8, PhantomData);
pub(super) const LEADER_EPOCH: Field<i32> = Field(12, PhantomData);
pub(super) const MAGIC: Field<i8> = Field(16, PhantomData);
/// Covers the bytes from `ATTRIBUTES` to the end of the batch.
const CRC: Field<u32> = Field(17, PhantomData);
pub(super) const ATTRIBUTES: Field<i16> = Field(21, PhantomData);
pub(super) const LAST_OFFSET_DELTA: Field<i32> = Field(23, PhantomData);
pub(super) const BASE_TIMESTAMP: Field<i64> = Field(27, PhantomData);
pub(super) const MAX_TIMESTAMP: Field<i64> = Field(35, PhantomData);
pub(super) const PRODUCER_ID: Field<i64> = Field(43, PhantomData);
pub(super) const PRODUCER_EPOCH: Field<i16> = Field(51, PhantomData);
pub(super) const BASE_SEQUENCE: Field<i32> = Field(53, PhantomData);
pub(super) const RECORD_COUNT: Field<i32> = Field(57, PhantomData);

pub(super) const MAGIC_V2: i8 = 2;
pub(super) const COMPRESSION_MASK: i16 = 0x07;
pub(super) const LOG_APPEND_TIME_FLAG: i16 = 0x08;
pub(super) const TRANSACTIONAL_FLAG: i16 = 0x10;
pub(super) const CONTROL_FLAG: i16 = 0x20;
/// The transactional flag and the control flag.
pub(super) const TRANSACTION_FLAGS: i16 = 0x30;

/// The header of a v2 record batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BatchHeader {
    pub base_offset: i64,
    /// Size of the whole batch in bytes, header included.
    pub size: usize,
    pub leader_epoch: i32,
    pub compression: Compression,
    pub record_count: i32,
    pub base_timestamp: i64,
    pub max_timestamp: i64,
    /// Negative if the producer is not idempotent.
    pub producer_id: i64,
    pub producer_epoch: i16,
    pub base_sequence: i32,
    /// It holds records of a transaction. It is false for a marker.
    pub is_transactional: bool,
}

impl BatchHeader {
    /// Parses the header at the start of `bytes`. It checks neither the CRC nor that `bytes` holds
    /// the rest of the batch.
    pub fn parse(bytes: &[u8]) -> Result<Self, BatchError> {
        // Older formats have the magic byte at the same position, and can be shorter than a v2 header.
        if bytes.len() > MAGIC.0 && MAGIC.get(bytes) != MAGIC_V2 {
            return Err(BatchError::UnsupportedMagic(MAGIC.get(bytes)));
        }
        if bytes.len() < BATCH_HEADER_SIZE {
            return Err(BatchError::Truncated { expected: BATCH_HEADER_SIZE, actual: bytes.len() });
        }
        let length = LENGTH.get(bytes);
        if length < (BATCH_HEADER_SIZE - LEADER_EPOCH.0) as i32 {
            return Err(BatchError::InvalidLength(length));
        }
        Ok(Self {
            base_offset: BASE_OFFSET.get(bytes),
            size: LEADER_EPOCH.0 + length as usize,
            leader_epoch: LEADER_EPOCH.get(bytes),
            compression: Compression::from_attributes(ATTRIBUTES.get(bytes))?,
            record_count: RECORD_COUNT.get(bytes),
            base_timestamp: BASE_TIMESTAMP.get(bytes),
            max_timestamp: MAX_TIMESTAMP.get(bytes),
            producer_id: PRODUCER_ID.get(bytes),
            producer_epoch: PRODUCER_EPOCH.get(bytes),
            base_sequence: BASE_SEQUENCE.get(bytes),
            is_transactional: ATTRIBUTES.get(bytes) & TRANSACTION_FLAGS == TRANSACTIONAL_FLAG,
        })
    }

    /// Whether this is the first batch of a producer epoch that can repeat records of an earlier
    /// epoch by accident. After an abort, that is intended.
    pub fn starts_later_epoch(&self) -> bool {
        self.producer_id >= 0
            && self.producer_epoch > 0
            && self.base_sequence == 0
            && !self.is_transactional
    }

    /// Like [`parse`](Self::parse), but `bytes` must be exactly one batch.
    pub(super) fn parse_exact(bytes: &[u8]) -> Result<Self, BatchError> {
        let header = Self::parse(bytes)?;
        match bytes.len().checked_sub(header.size) {
            Some(0) => Ok(header),
            Some(excess) => Err(BatchError::TrailingBytes(excess)),
            None => Err(BatchError::Truncated { expected: header.size, actual: bytes.len() }),
        }
    }
}

fn compute_crc(batch: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(&batch[ATTRIBUTES.0..])
}

pub(super) fn check_crc(batch: &[u8]) -> Result<(), BatchError> {
    let (stored, computed) = (CRC.get(batch), compute_crc(batch));
    if stored == computed { Ok(()) } else { Err(BatchError::CrcMismatch { stored, computed }) }
}

/// Sets the length and the CRC from the rest of `batch`.
pub(super) fn seal_batch(batch: &mut [u8]) {
    let length = i32::try_from(batch.len() - LEADER_EPOCH.0).expect("batch is less than 2 GiB");
    LENGTH.set(batch, length);
    let crc = compute_crc(batch);
    CRC.set(batch, crc);
}

/// Sets the fields that summarize the records.
pub(super) fn set_record_summary(
    batch: &mut [u8],
    record_count: i32,
    last_offset_delta: i32,
    max_timestamp: i64,
) {
    RECORD_COUNT.set(batch, record_count);
    LAST_OFFSET_DELTA.set(batch, last_offset_delta);
    MAX_TIMESTAMP.set(batch, max_timestamp);
}
