//! Records whose every byte follows from their identity, so that a reader can check them alone.

use std::io::Write;
use std::ops::RangeInclusive;
use std::sync::LazyLock;

use bytes::{Buf, BufMut};
use forklog_kafka::records::{Compression, Record};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::shipment;

/// The limits of a fixed record size, key included.
pub const RECORD_SIZE_RANGE: RangeInclusive<usize> = 64..=500_000;

pub const KEY_SIZE: usize = 13;
const HEADER_SIZE: usize = 33;
const MEAN_RECORD_SIZE: usize = 1000;
/// Far larger than a batch, so that a codec finds few repetitions between records.
const BODY_POSITION_COUNT: usize = 4 << 20;

/// JSON-like text of which each body is a slice. Checking a body is one comparison.
static BODY_TEXT: LazyLock<Vec<u8>> = LazyLock::new(|| {
    const FIELDS: [&str; 6] = ["shipment", "sensor", "position", "temperature", "route", "seal"];
    let mut random = SmallRng::seed_from_u64(0);
    let mut text = Vec::new();
    while text.len() < BODY_POSITION_COUNT + RECORD_SIZE_RANGE.end() {
        let field = FIELDS[random.random_range(0..FIELDS.len())];
        write!(text, "\"{field}\":\"{:x}\",", random.random::<u64>()).expect("a Vec grows");
    }
    text
});

/// Who wrote a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Source {
    History,
    /// A production producer, by its index among those that write the partition.
    Producer(u32),
    /// The writer of one fork, by an ID that no other fork of the run has.
    Fork(u64),
}

impl Source {
    /// The inverse of [`RecordIdentity::encode_source`].
    pub fn decode(kind: u8, source_id: u64) -> Option<Self> {
        match (kind, source_id) {
            (0, 0) => Some(Self::History),
            (1, index) => index.try_into().ok().map(Self::Producer),
            (2, id) => Some(Self::Fork(id)),
            _ => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct RecordIdentity {
    pub source: Source,
    pub partition: u32,
    /// Counts the records of one source in one partition, from 0.
    pub sequence: u64,
    pub key_index: u32,
    /// The scheduled send time of a production record, since the start of the run.
    pub scheduled_ns: u64,
}

impl RecordIdentity {
    /// Returns the identity of a record that is not timed.
    pub fn new(source: Source, partition: u32, sequence: u64) -> Self {
        Self { source, partition, sequence, key_index: sequence as u32, scheduled_ns: 0 }
    }

    /// Returns a hash that every field affects, and that is the same in every process.
    pub fn compute_hash(&self) -> u64 {
        let (kind, source_id) = self.encode_source();
        let indexes = u64::from(self.partition) << 32 | u64::from(self.key_index);
        let fields = [source_id, indexes, self.sequence, self.scheduled_ns];
        fields.into_iter().fold(kind.into(), |hash, field| mix_bits(mix_bits(hash) ^ field))
    }

    pub fn encode_source(&self) -> (u8, u64) {
        match self.source {
            Source::History => (0, 0),
            Source::Producer(index) => (1, index.into()),
            Source::Fork(id) => (2, id),
        }
    }

    fn encode(&self, output: &mut Vec<u8>) {
        let (kind, source_id) = self.encode_source();
        output.put_u8(kind);
        output.put_u64(source_id);
        output.put_u32(self.partition);
        output.put_u64(self.sequence);
        output.put_u32(self.key_index);
        output.put_u64(self.scheduled_ns);
    }

    fn decode(header: &[u8; HEADER_SIZE]) -> Option<Self> {
        let mut input = &header[..];
        Some(Self {
            source: Source::decode(input.get_u8(), input.get_u64())?,
            partition: input.get_u32(),
            sequence: input.get_u64(),
            key_index: input.get_u32(),
            scheduled_ns: input.get_u64(),
        })
    }
}

#[derive(Clone, Copy, Debug)]
pub enum RecordFormat {
    /// `fixed_size` is that of the key and the value together, or 0 for the distribution.
    Text { fixed_size: usize },
    /// See [`shipment`].
    Shipment,
}

impl RecordFormat {
    pub fn get_mean_size(self) -> usize {
        match self {
            Self::Text { fixed_size: 0 } | Self::Shipment => MEAN_RECORD_SIZE,
            Self::Text { fixed_size } => fixed_size,
        }
    }

    pub fn get_size(self, identity: &RecordIdentity) -> u64 {
        let header_size = match self {
            Self::Text { .. } => HEADER_SIZE,
            Self::Shipment => shipment::format_header(identity).len(),
        };
        (KEY_SIZE + header_size + self.get_body(identity).len()) as u64
    }

    /// Replaces the content of `value`, and returns the key.
    pub fn encode(self, identity: &RecordIdentity, value: &mut Vec<u8>) -> [u8; KEY_SIZE] {
        value.clear();
        match self {
            Self::Text { .. } => identity.encode(value),
            Self::Shipment => value.extend(shipment::format_header(identity)),
        }
        value.extend_from_slice(self.get_body(identity));
        format_key(identity.key_index)
    }

    /// Returns the identity of a record, or `None` if any byte differs from what it implies.
    pub fn decode(self, record: &Record<'_>) -> Option<RecordIdentity> {
        let (identity, body) = match self {
            Self::Text { .. } => {
                let (header, body) = record.value?.split_first_chunk()?;
                (RecordIdentity::decode(header)?, body)
            }
            Self::Shipment => shipment::parse_header(record.value?)?,
        };
        let is_intact =
            record.key? == format_key(identity.key_index) && body == self.get_body(&identity);
        is_intact.then_some(identity)
    }

    fn get_body(self, identity: &RecordIdentity) -> &'static [u8] {
        let hash = identity.compute_hash();
        let size = match self {
            Self::Shipment => return shipment::get_body(hash).as_bytes(),
            Self::Text { fixed_size: 0 } => get_size_at((hash >> 32) as f64 / (1u64 << 32) as f64),
            Self::Text { fixed_size } => fixed_size,
        };
        &BODY_TEXT[hash as usize % BODY_POSITION_COUNT..][..size - KEY_SIZE - HEADER_SIZE]
    }
}

/// Returns a quantile of the log-logistic record sizes, whose mean is `MEAN_RECORD_SIZE`.
pub fn get_size_at(quantile: f64) -> usize {
    (200.0 + 528.0 * (quantile / (1.0 - quantile)).sqrt()).min(10_000.0) as usize
}

/// Returns the size that rates count: the key and the value.
pub fn get_payload_size(record: &Record<'_>) -> u64 {
    (record.key.unwrap_or_default().len() + record.value.unwrap_or_default().len()) as u64
}

pub fn get_key_partition(key_index: u32, partition_count: u32) -> u32 {
    (mix_bits(key_index.into()) % u64::from(partition_count)) as u32
}

/// Gives an evenly spread `compressed_share` of all indexes a codec.
pub fn select_compression(index: u32, compressed_share: f64) -> Compression {
    const CODECS: [Compression; 3] = [Compression::Lz4, Compression::Zstd, Compression::Snappy];
    let count_compressed = |count: u32| (f64::from(count) * compressed_share) as usize;
    match count_compressed(index) {
        count if count < count_compressed(index + 1) => CODECS[count % CODECS.len()],
        _ => Compression::None,
    }
}

/// The SplitMix64 output function.
pub fn mix_bits(value: u64) -> u64 {
    let value = value.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

pub fn format_key(key_index: u32) -> [u8; KEY_SIZE] {
    let mut key = *b"unit-00000000";
    for (position, digit) in key.iter_mut().rev().take(8).enumerate() {
        *digit = b"0123456789abcdef"[(key_index >> (4 * position)) as usize % 16];
    }
    key
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sizes_span_200_b_to_10_kb_with_a_mean_of_1_kb() {
        let format = RecordFormat::Text { fixed_size: 0 };
        let mut value = Vec::new();
        let get_size = |sequence| {
            let key = format.encode(&RecordIdentity::new(Source::History, 0, sequence), &mut value);
            key.len() + value.len()
        };
        let sizes: Vec<_> = (0..4_000_000).map(get_size).collect();
        assert!((200..210).contains(sizes.iter().min().unwrap()));
        assert_eq!(sizes.iter().max(), Some(&10_000));
        let mean = sizes.iter().sum::<usize>() / sizes.len();
        // The standard error of the mean is 0.5.
        assert!(mean.abs_diff(MEAN_RECORD_SIZE) <= 2, "the mean is {mean}");
    }

    #[test]
    fn compressed_share_is_exact() {
        let codecs = (0..100).map(|index| select_compression(index, 0.25));
        assert_eq!(codecs.filter(|codec| *codec != Compression::None).count(), 25);
    }
}
