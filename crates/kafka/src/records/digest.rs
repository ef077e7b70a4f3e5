//! Digests by which a log recognizes records that it has already stored.
//!
//! They are in Raft entries and checkpoints, so their definitions are part of the format. They are
//! compared only among the batches of one producer, which can mislead nobody but itself.

use std::num::NonZeroU64;

use forklog_encoding::wire_format;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::BatchHeader;

/// Bounds an entry's size. librdkafka puts at most 10,000 records into a batch by default.
const MAX_FINGERPRINT_COUNT: usize = 1 << 16;

/// Covers a record's timestamp, key, value and headers.
pub type Fingerprint = [u8; 4];

/// Independent of a batch's compression and producer fields.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchDigest {
    /// Covers all keys, values and headers, in order. Timestamps are left out, because kafkajs and
    /// sarama give a retry new ones.
    pub records: NonZeroU64,
    /// Covers the key, value and headers of the first record.
    pub first_record: [u8; 4],
    pub first_fingerprint: Fingerprint,
    pub last_fingerprint: Fingerprint,
}

#[wire_format]
#[derive(Clone, Debug)]
pub struct BatchContent {
    pub digest: BatchDigest,
    /// Those of the leading records, if the batch starts a producer epoch other than the first.
    pub fingerprints: Vec<Fingerprint>,
    /// The header has the maximum. `None` below protocol version 6.
    #[tag(90)]
    pub min_timestamp: Option<i64>,
    /// The maximum that the header had before it got `LogAppendTime`. `None` below protocol version 7.
    #[tag(183)]
    pub max_create_time: Option<i64>,
}

#[derive(Default)]
pub(super) struct ContentHasher {
    records_hash: u64,
    first_record: Option<(u64, Fingerprint)>,
    last_fingerprint: Fingerprint,
    fingerprints: Vec<Fingerprint>,
    min_timestamp: Option<i64>,
}

/// Bijective in each argument, so a change of one record's hash always changes the result.
fn combine_hashes(state: u64, hash: u64) -> u64 {
    let product = (state ^ hash).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    product ^ (product >> 32)
}

fn truncate_hash(hash: u64) -> [u8; 4] {
    (hash as u32).to_le_bytes()
}

impl ContentHasher {
    #[inline]
    pub fn add_record(&mut self, header: &BatchHeader, timestamp: i64, content: &[u8]) {
        if header.producer_id < 0 {
            return;
        }
        let hash = xxh3_64(content);
        self.records_hash = combine_hashes(self.records_hash, hash);
        self.last_fingerprint = truncate_hash(combine_hashes(hash, timestamp as u64));
        self.first_record.get_or_insert((hash, self.last_fingerprint));
        self.min_timestamp = Some(self.min_timestamp.unwrap_or(timestamp).min(timestamp));
        if header.starts_later_epoch() && self.fingerprints.len() < MAX_FINGERPRINT_COUNT {
            self.fingerprints.push(self.last_fingerprint);
        }
    }

    /// Returns `None` for a batch without a producer ID.
    pub fn finish(self) -> Option<BatchContent> {
        let (first_hash, first_fingerprint) = self.first_record?;
        let digest = BatchDigest {
            records: NonZeroU64::new(self.records_hash).unwrap_or(NonZeroU64::MIN),
            first_record: truncate_hash(first_hash),
            first_fingerprint,
            last_fingerprint: self.last_fingerprint,
        };
        Some(BatchContent {
            digest,
            fingerprints: self.fingerprints,
            min_timestamp: self.min_timestamp,
            max_create_time: None,
        })
    }
}
